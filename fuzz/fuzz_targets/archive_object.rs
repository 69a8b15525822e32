//! An archive object's pages and blocks, read through the extents of its catalogue entry.

#![no_main]

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cbb_archive::BlockCodec;
use cbb_format::{FormatError, RobotId, StoredRecord};
use cbb_fuzz::store::{open_store, read_all_streams};
use cbb_fuzz::{block_on, join_parts, split_parts};
use cbb_platform::MemoryFileSystem;
use cbb_storage::cold::{ColdError, ColdTier, Extent, ImportBatch, ObjectBuilder, ObjectName};
use cbb_storage::testing::TestChain;
use cbb_storage::{DamageReport, StoreError};

/// A cold tier that answers every read from one object.
struct SingleObjectTier(Bytes);

#[async_trait::async_trait]
impl ColdTier for SingleObjectTier {
    fn is_shared(&self) -> bool {
        false
    }

    async fn read_bytes(&self, _: &ObjectName, range: Range<u64>) -> Result<Bytes, ColdError> {
        let bytes = self.0.get(range.start as usize..range.end as usize);
        bytes.map(|bytes| self.0.slice_ref(bytes)).ok_or_else(|| ColdError::Damaged("range is out of bounds".into()))
    }

    async fn has_object(&self, _: &ObjectName) -> Result<bool, StoreError> {
        Ok(true)
    }

    fn decode_block(&self, bytes: &Bytes) -> Result<Vec<StoredRecord>, FormatError> {
        BlockCodec::new(1).decode_block(bytes)
    }

    async fn handle_damage(&self, _: &Extent, _: String) -> DamageReport {
        unreachable!("the tier is not shared")
    }

    fn imports_robot(&self, _: RobotId) -> bool {
        true
    }

    fn needs_first_import(&self) -> bool {
        false
    }

    async fn import_catalog(&self, _: &[RobotId]) -> Result<(), StoreError> {
        Ok(())
    }
}

fn encode_object(records: Vec<StoredRecord>) -> Vec<u8> {
    // At its lowest level zstd stores literals, so a mutation changes a column and not the frame.
    let codec = BlockCodec { level: *zstd::compression_level_range().start(), ..BlockCodec::new(1) };
    let mut builder = ObjectBuilder::new(1);
    codec.encode_records(records).into_iter().for_each(|block| builder.push_block(block));
    builder.finish_extent(1, |_| 0);
    let (object, extents) = builder.finish();
    join_parts([postcard::to_stdvec(&extents).unwrap(), object.read_range(0..object.get_length()).into()])
}

fn list_seeds() -> Vec<Vec<u8>> {
    let mut chain = TestChain::generate(1, 52);
    for index in 0..40 {
        chain.append_event("imu", f64::from(index).sqrt().to_le_bytes().repeat(4));
    }
    vec![
        encode_object(vec![chain.build_record(0, 1), chain.build_record(2, 3)]),
        encode_object(vec![chain.build_record(49, 91)]),
        encode_object(vec![StoredRecord::new_tombstone(chain.build_record(1, 3).get_summary().clone())]),
    ]
}

fn check_input(input: &[u8]) -> Option<()> {
    let [extents, object] = split_parts(input).try_into().ok()?;
    let extents: Vec<Extent> = postcard::from_bytes(extents).ok()?;
    let tier: Arc<dyn ColdTier> = Arc::new(SingleObjectTier(Bytes::copy_from_slice(object)));
    block_on(async {
        let store = open_store(&MemoryFileSystem::default()).await?;
        store.attach_cold_tier(Arc::downgrade(&tier));
        let batch = ImportBatch { extents: extents.clone(), ..ImportBatch::default() };
        store.import_extents(batch, store.get_import_checkpoint()).await.ok()?;
        for extent in &extents {
            _ = store.scrub_extent(extent).await;
        }
        let result = read_all_streams(&store).await;
        store.close().await;
        result
    })
}

cbb_fuzz::define_target!(list_seeds, check_input);
