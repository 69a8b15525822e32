//! Ed25519 verification by a random linear combination, for processors without AVX-512 IFMA.
//!
//! A signature `(R, S)` of the key `A` with the challenge `k` is valid if `[8](R + [k]A - [S]B)` is the identity.
//! One multiscalar multiplication checks the sum of these equations, each multiplied by a secret 128-bit weight.

use std::sync::LazyLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use quick_cache::sync::Cache;
use rand_core::{OsRng, RngCore};

use super::{MAX_CACHED_KEYS, SignedMessage};
use crate::PublicKey;

/// The most signatures in one combination, which bounds its memory.
const MAX_COMBINATION_SIZE: usize = 512;
/// A failed combination is repeated in groups of this size, so a bad signature leaves only its group undecided.
const RETRY_GROUP_SIZE: usize = 16;

/// Decompressed public keys, about 8 MiB in all.
static KEY_POINTS: LazyLock<Cache<PublicKey, EdwardsPoint>> = LazyLock::new(|| Cache::new(MAX_CACHED_KEYS));

/// The weighted verification equation of one signature.
struct Equation {
    item_index: usize,
    public_key: PublicKey,
    key_point: EdwardsPoint,
    commitment: EdwardsPoint,
    weight: Scalar,
    weighted_challenge: Scalar,
    weighted_response: Scalar,
}

impl Equation {
    /// Returns `None` if the key or the signature of `item` is malformed.
    fn parse(item_index: usize, item: &SignedMessage<'_>, weight: Scalar) -> Option<Self> {
        let [commitment, response]: [[u8; 32]; 2] = bytemuck::cast(item.signature.0);
        let decompress_key = || CompressedEdwardsY(item.public_key.0).decompress().ok_or(());
        Some(Self {
            item_index,
            public_key: item.public_key,
            key_point: KEY_POINTS.get_or_insert_with(&item.public_key, decompress_key).ok()?,
            commitment: CompressedEdwardsY(commitment).decompress()?,
            weight,
            weighted_challenge: weight * item.compute_challenge(),
            weighted_response: weight * Scalar::from_canonical_bytes(response).into_option()?,
        })
    }
}

/// Returns `true` for each item that is certainly valid, and `false` for each that is undecided.
pub fn confirm_signatures(items: &[SignedMessage<'_>]) -> Vec<bool> {
    items.chunks(MAX_COMBINATION_SIZE).flat_map(confirm_combination).collect()
}

fn confirm_combination(items: &[SignedMessage<'_>]) -> Vec<bool> {
    // The weights must be secret, so they do not come from the simulated generator.
    let mut weights = vec![0u128; items.len()];
    OsRng.fill_bytes(bytemuck::cast_slice_mut(&mut weights));
    let parse_item = |(index, item)| Equation::parse(index, item, weights[index].into());
    let mut equations: Vec<Equation> = items.iter().enumerate().filter_map(parse_item).collect();
    equations.sort_unstable_by_key(|equation| equation.public_key);

    let is_all_valid = is_sum_identity(&equations);
    let mut is_confirmed = vec![false; items.len()];
    for group in equations.chunks(RETRY_GROUP_SIZE) {
        if is_all_valid || (group.len() < equations.len() && is_sum_identity(group)) {
            group.iter().for_each(|equation| is_confirmed[equation.item_index] = true);
        }
    }
    is_confirmed
}

/// Whether the sum of `equations` holds. Adjacent equations of one key share the term of that key.
fn is_sum_identity(equations: &[Equation]) -> bool {
    let response_sum: Scalar = equations.iter().map(|equation| equation.weighted_response).sum();
    let mut terms = vec![(-response_sum, &ED25519_BASEPOINT_POINT)];
    for group in equations.chunk_by(|left, right| left.public_key == right.public_key) {
        terms.push((group.iter().map(|equation| equation.weighted_challenge).sum(), &group[0].key_point));
        terms.extend(group.iter().map(|equation| (equation.weight, &equation.commitment)));
    }
    let (scalars, points) = (terms.iter().map(|(scalar, _)| scalar), terms.iter().map(|(_, point)| *point));
    EdwardsPoint::vartime_multiscalar_mul(scalars, points).mul_by_cofactor().is_identity()
}
