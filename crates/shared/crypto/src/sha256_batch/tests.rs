//! Compares every backend with the `sha2` crate.

use super::*;
use crate::sha256;

fn generate_bytes(length: usize) -> Vec<u8> {
    (0..length.div_ceil(32)).flat_map(|index| sha256(&[&index.to_le_bytes()]).0).collect()
}

/// Returns batches of lengths: every length around the padding boundaries, equal lengths in every
/// group size, and heavy-tailed lengths.
fn list_length_batches() -> Vec<Vec<usize>> {
    let mut batches = vec![(0..1700).collect()];
    batches.extend((0..200).map(|length| vec![length; length % 35]));
    for (batch_size, random_bytes) in generate_bytes(60 * 120).chunks(120).enumerate() {
        batches.push(
            random_bytes
                .chunks(2)
                .take(batch_size)
                .map(|pair| (usize::from(pair[0]) * 131) >> (pair[1] % 12))
                .collect(),
        );
    }
    batches
}

fn compare_messages<const HEAD: usize>() {
    let bytes = generate_bytes(40_000);
    for lengths in list_length_batches() {
        let build_message = |(index, &length): (usize, &usize)| Message::<HEAD> {
            head: *bytes[index * 3..].first_chunk().unwrap(),
            body: &bytes[index..][..length],
        };
        let messages: Vec<_> = lengths.iter().enumerate().map(build_message).collect();
        let expected: Vec<Hash> = messages.iter().map(|message| sha256(&[&message.head, message.body])).collect();
        for backend in HashBackend::list_supported() {
            assert_eq!(backend.hash_messages(&messages), expected, "{backend:?}, HEAD={HEAD}, lengths={lengths:?}");
        }
    }
}

#[test]
fn messages_of_uneven_lengths_match_the_reference() {
    compare_messages::<0>();
    compare_messages::<17>();
    compare_messages::<63>();
}

#[test]
fn chains_of_uneven_lengths_match_the_reference() {
    let bytes = generate_bytes(8192);
    let prefixes: Vec<_> =
        (0..300).map(|index| &bytes[index..][..64 * usize::from(bytes[index] % 5 + bytes[index] / 250 * 90)]).collect();
    for backend in HashBackend::list_supported() {
        let mut midstates = Vec::new();
        prefixes.chunks(37).for_each(|batch| backend.compress_prefixes(batch, &mut midstates));
        for chain_count in 0..40 {
            let get_range = |chain: usize| chain..chain + usize::from(bytes[chain + chain_count] % 23);
            let mut outputs = vec![Vec::new(); chain_count];
            let build_chain = |(chain, hashes)| ChainInput {
                previous_hash: Hash([chain as u8; 32]),
                midstates: &midstates[get_range(chain)],
                hashes,
            };
            backend.finish_chains(&mut outputs.iter_mut().enumerate().map(build_chain).collect::<Vec<_>>());
            for (chain, actual) in outputs.iter().enumerate() {
                let hash_next = |hash: &mut Hash, prefix: &&[u8]| {
                    *hash = sha256(&[prefix, &hash.0]);
                    Some(*hash)
                };
                let expected: Vec<Hash> =
                    prefixes[get_range(chain)].iter().scan(Hash([chain as u8; 32]), hash_next).collect();
                assert_eq!(actual, &expected, "{backend:?}, chain {chain} of {chain_count}");
            }
        }
    }
}
