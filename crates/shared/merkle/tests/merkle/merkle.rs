use cbb_merkle::merkle::{
    MerkleTree, compute_root, hash_leaf, list_inclusion_nodes, verify_consistency, verify_inclusion,
};
use cbb_merkle::{Extension, Frontier, Hash};

#[derive(Default)]
struct ReferenceLog(Vec<tlog_tiles::Hash>);

impl tlog_tiles::HashReader for ReferenceLog {
    fn read_hashes(&self, indexes: &[u64]) -> Result<Vec<tlog_tiles::Hash>, tlog_tiles::Error> {
        Ok(indexes.iter().map(|&index| self.0[index as usize]).collect())
    }
}

fn convert_proof(proof: Vec<tlog_tiles::Hash>) -> Vec<Hash> {
    proof.into_iter().map(|hash| hash.0).collect()
}

fn build_leaf_hashes(size: u64) -> Vec<Hash> {
    (0..size).map(|index| hash_leaf(&index.to_le_bytes())).collect()
}

#[test]
fn roots_and_proofs_equal_the_reference_implementation() {
    let mut reference = ReferenceLog::default();
    for size in 1..=70u64 {
        let new_hashes = tlog_tiles::stored_hashes(size - 1, &(size - 1).to_le_bytes(), &reference).unwrap();
        reference.0.extend(new_hashes);
        let leaf_hashes = build_leaf_hashes(size);
        let tree = MerkleTree::new(leaf_hashes.clone());
        let root = tree.get_root();
        assert_eq!(root, tlog_tiles::tree_hash(size, &reference).unwrap().0);
        assert_eq!(root, compute_root(&leaf_hashes));
        for index in 0..size {
            let proof = tree.prove_inclusion(index).unwrap();
            assert_eq!(proof, convert_proof(tlog_tiles::prove_record(size, index, &reference).unwrap()));
            verify_inclusion(&leaf_hashes[index as usize], index, size, &proof, &root).unwrap();

            let old_size = index + 1;
            let proof = tree.prove_consistency(old_size).unwrap();
            assert_eq!(proof, convert_proof(tlog_tiles::prove_tree(size, old_size, &reference).unwrap()));
            verify_consistency(old_size, &compute_root(&leaf_hashes[..old_size as usize]), size, &root, &proof)
                .unwrap();
        }
    }
}

fn list_mutations(proof: &[Hash]) -> Vec<Vec<Hash>> {
    let mut mutations = vec![[proof, &[[0; 32]]].concat()];
    for index in 0..proof.len() {
        let mut edited = proof.to_vec();
        edited[index][0] ^= 1;
        mutations.extend([edited, [&proof[..index], &proof[index + 1..]].concat()]);
    }
    mutations
}

#[test]
fn rejects_mutated_proofs_and_rewritten_trees() {
    for size in 1..=20u64 {
        let leaf_hashes = build_leaf_hashes(size);
        let tree = MerkleTree::new(leaf_hashes.clone());
        let root = tree.get_root();
        for index in 0..size {
            let leaf_hash = &leaf_hashes[index as usize];
            let proof = tree.prove_inclusion(index).unwrap();
            assert!(verify_inclusion(leaf_hash, index + 1, size, &proof, &root).is_err());
            for mutation in list_mutations(&proof) {
                assert!(verify_inclusion(leaf_hash, index, size, &mutation, &root).is_err());
            }

            let old_size = index + 1;
            let old_root = compute_root(&leaf_hashes[..old_size as usize]);
            let proof = tree.prove_consistency(old_size).unwrap();
            assert!(verify_consistency(old_size, &[7; 32], size, &root, &proof).is_err());
            assert!(verify_consistency(old_size, &old_root, size, &[7; 32], &proof).is_err());
            for mutation in list_mutations(&proof) {
                assert!(verify_consistency(old_size, &old_root, size, &root, &mutation).is_err());
            }
        }
    }
}

#[test]
fn handles_empty_and_largest_trees() {
    let empty_root = MerkleTree::new(Vec::new()).get_root();
    assert_eq!(hex::encode(empty_root), "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855");
    verify_consistency(0, &empty_root, 5, &[1; 32], &[]).unwrap();
    assert!(verify_consistency(0, &empty_root, 0, &[1; 32], &[]).is_err());
    assert!(verify_inclusion(&[0; 32], 0, 0, &[], &empty_root).is_err());
    assert!(verify_inclusion(&[0; 32], u64::MAX - 1, u64::MAX, &[], &empty_root).is_err());
}

#[test]
fn extensions_yield_the_roots_and_proof_nodes_of_the_whole_tree() {
    let leaf_hashes = build_leaf_hashes(91);
    let mut extensions: Vec<Extension> = Vec::new();
    let mut frontier = Frontier::default();
    for leaf_count in 0..=13 {
        let appended = &leaf_hashes[frontier.get_size() as usize..][..leaf_count];
        extensions.push(Extension::new(frontier, appended.to_vec()));
        frontier = extensions[leaf_count].compute_frontier();
        let size = frontier.get_size();
        let tree = MerkleTree::new(leaf_hashes[..size as usize].to_vec());
        assert_eq!(frontier.compute_root(), tree.get_root());
        for index in 0..size {
            let hash_node = |node: std::ops::Range<u64>| {
                let extension = extensions.iter().find(|extension| extension.get_indexes().contains(&(node.end - 1)));
                extension.unwrap().hash_node(node).unwrap()
            };
            let proof: Vec<Hash> = list_inclusion_nodes(index, size).unwrap().into_iter().map(hash_node).collect();
            assert_eq!(proof, tree.prove_inclusion(index).unwrap());
        }
    }
}
