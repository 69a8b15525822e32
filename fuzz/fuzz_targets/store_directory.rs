//! A node's store: log frames, blocks, index files and the manifest, through recovery, reads and a scrub.

#![no_main]

use cbb_fuzz::block_on;
use cbb_fuzz::directory::{pack_files, unpack_files};
use cbb_fuzz::store::{open_store, read_all_streams};
use cbb_platform::MemoryFileSystem;
use cbb_storage::Priority;
use cbb_storage::testing::TestChain;

fn list_seeds() -> Vec<Vec<u8>> {
    let chain = TestChain::generate(1, 52);
    let mut seeds = Vec::new();
    for priority in [Priority::Live, Priority::Bulk] {
        block_on(async {
            let disk = MemoryFileSystem::default();
            let store = open_store(&disk).await.unwrap();
            let mut records = [(0, 1), (2, 3), (49, 51)].map(|(first, last)| chain.build_record(first, last)).to_vec();
            records.push(chain.fork_at(3).build_record(3, 4));
            store.insert(records, priority).await.unwrap();
            seeds.push(pack_files(&disk));
            store.close().await;
            seeds.push(pack_files(&disk));
        });
    }
    seeds
}

fn check_input(input: &[u8]) -> Option<()> {
    block_on(async {
        let store = open_store(&unpack_files(input)?).await?;
        let result = read_all_streams(&store).await;
        _ = store.scrub(|_| ()).await;
        store.close().await;
        result
    })
}

cbb_fuzz::define_target!(list_seeds, check_input);
