//! Stored records, as replicas receive them from each other, and their insertion into a store.

#![no_main]

use bytes::Bytes;
use cbb_format::{RecordMetadata, StoredRecord};
use cbb_fuzz::block_on;
use cbb_fuzz::store::{open_store, read_all_streams};
use cbb_platform::MemoryFileSystem;
use cbb_storage::Priority;
use cbb_storage::testing::TestChain;

fn list_seeds() -> Vec<Vec<u8>> {
    let chain = TestChain::generate(1, 52);
    let batches = [
        vec![chain.build_record(0, 1), chain.build_record(2, 3)],
        vec![chain.build_record(0, 3), chain.fork_at(2).build_record(1, 3)],
        vec![chain.build_record(49, 51), chain.build_record(50, 51)],
        vec![StoredRecord::new_tombstone(chain.build_record(1, 3).get_summary().clone())],
    ];
    batches.iter().map(|batch| batch.iter().flat_map(StoredRecord::get_parts).flatten().copied().collect()).collect()
}

fn check_input(input: &[u8]) -> Option<()> {
    let bytes = Bytes::copy_from_slice(input);
    let metadata = RecordMetadata::parse(&bytes).ok()?;
    std::hint::black_box((metadata.get_token_digests(), metadata.iter_citation_digests().last()));
    _ = metadata.parse_segment_prefix(&bytes);
    let records = StoredRecord::parse_all(&bytes).ok()?;
    assert_eq!(records.iter().map(StoredRecord::get_length).sum::<usize>(), input.len());
    block_on(async {
        let store = open_store(&MemoryFileSystem::default()).await?;
        store.insert(records, Priority::Live).await.ok()?;
        store.flush().await.ok()?;
        let result = read_all_streams(&store).await;
        store.close().await;
        result
    })
}

cbb_fuzz::define_target!(list_seeds, check_input);
