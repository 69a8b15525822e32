//! Compares every backend with ed25519-zebra's single verification.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

use super::*;
use crate::{SigningKey, sha256};

type Case = (PublicKey, Vec<u8>, Signature);

/// The order of the base point, little-endian.
const GROUP_ORDER: [u128; 2] = [0x14de_f9de_a2f7_9cd6_5812_631a_5cf5_d3ed, 1 << 124];

fn borrow_cases(cases: &[Case]) -> Vec<SignedMessage<'_>> {
    cases
        .iter()
        .map(|(public_key, message, signature)| SignedMessage {
            public_key: *public_key,
            message,
            signature: *signature,
        })
        .collect()
}

/// Asserts that all backends agree with the reference, and returns the number of valid cases.
fn compare_backends(cases: &[Case]) -> usize {
    let items = borrow_cases(cases);
    let expected: Vec<bool> = items.iter().map(|item| item.public_key.verify(item.message, &item.signature)).collect();
    for backend in SignatureBackend::list_supported() {
        for batch_size in [3, 8, 61, 600] {
            let actual: Vec<bool> = items.chunks(batch_size).flat_map(|batch| backend.verify_batch(batch)).collect();
            assert_eq!(actual, expected, "{backend:?}, batch_size={batch_size}");
        }
    }
    expected.iter().filter(|&&is_valid| is_valid).count()
}

fn build_valid_case(index: usize) -> Case {
    let key = SigningKey::from_seed(sha256(&[&(index % 700).to_le_bytes()]).0);
    let message = vec![index as u8; index % 300];
    let signature = key.sign(&message);
    (key.get_public_key(), message, signature)
}

/// Without this test, a broken kernel would pass through the fallback unnoticed.
#[cfg(target_arch = "x86_64")]
#[test]
fn lanes_confirm_every_honest_signature_without_the_fallback() {
    if lanes::is_supported() {
        let cases: Vec<Case> = (0..3001).map(build_valid_case).collect();
        // SAFETY: `is_supported` has detected the enabled features.
        let confirmed = unsafe { lanes::confirm_signatures(&borrow_cases(&cases)) };
        assert_eq!(confirmed, vec![true; cases.len()]);
    }
}

/// The fallback would also hide a combination that never holds. The cases repeat 700 keys, or 1 key.
#[test]
fn combination_confirms_every_honest_signature_without_the_fallback() {
    for key_step in [1, 350, 700] {
        let cases: Vec<Case> = (0..1100).map(|index| build_valid_case(index * key_step)).collect();
        assert_eq!(combination::confirm_signatures(&borrow_cases(&cases)), vec![true; cases.len()]);
    }
}

#[test]
fn bad_signature_leaves_only_its_group_of_a_combination_undecided() {
    let mut cases: Vec<Case> = (0..256).map(build_valid_case).collect();
    cases[100].1.push(0);
    let is_confirmed = combination::confirm_signatures(&borrow_cases(&cases));
    assert!(!is_confirmed[100]);
    assert_eq!(is_confirmed.iter().filter(|is_confirmed| !**is_confirmed).count(), 16);
}

/// An unweighted sum would accept the pair.
#[test]
fn rejects_two_signatures_whose_errors_cancel() {
    let shift_response = |index, offset: Scalar| {
        let (public_key, message, signature) = build_valid_case(index);
        let [commitment, response]: [[u8; 32]; 2] = bytemuck::cast(signature.0);
        let response = Scalar::from_bytes_mod_order(response) + offset;
        (public_key, message, Signature(bytemuck::cast([commitment, response.to_bytes()])))
    };
    assert_eq!(compare_backends(&[shift_response(1, Scalar::ONE), shift_response(2, -Scalar::ONE)]), 0);
}

#[test]
fn each_flipped_bit_fails_only_its_own_signature() {
    let mut cases = Vec::new();
    for bit in 0..8 * 97 {
        let (mut public_key, mut message, mut signature) = build_valid_case(299);
        let mut bytes = public_key.0.iter_mut().chain(&mut signature.0).chain(&mut message);
        *bytes.nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        cases.extend([(public_key, message, signature), build_valid_case(bit)]);
    }
    assert_eq!(compare_backends(&cases), cases.len() / 2);
}

#[test]
fn rejects_a_response_that_is_not_reduced() {
    let (public_key, message, mut signature) = build_valid_case(5);
    let response = signature.0[32..].as_chunks_mut::<16>().0;
    let (low, carry) = u128::from_le_bytes(response[0]).overflowing_add(GROUP_ORDER[0]);
    response[1] = (u128::from_le_bytes(response[1]) + GROUP_ORDER[1] + u128::from(carry)).to_le_bytes();
    response[0] = low.to_le_bytes();
    // With a neutral key and commitment, the equation holds for a response of 0 or the group order.
    let neutral = EIGHT_TORSION[0].compress().0;
    let neutral_signature =
        Signature([neutral, bytemuck::cast(GROUP_ORDER.map(u128::to_le_bytes))].concat().try_into().unwrap());
    assert_eq!(
        compare_backends(&[(public_key, message, signature), (PublicKey(neutral), Vec::new(), neutral_signature)]),
        0
    );
}

/// The 196 cases of ZIP-215: every pair of canonical and non-canonical small-order encodings.
#[test]
fn accepts_all_small_order_cases_of_zip_215() {
    let mut encodings: Vec<[u8; 32]> = EIGHT_TORSION.iter().map(|point| point.compress().0).collect();
    // y = p - 1, p and p + 1 with either sign, and y = 1 with the sign of a negative zero.
    for (first_byte, last_byte) in [(0xec, 0xff), (0xed, 0x7f), (0xed, 0xff), (0xee, 0x7f), (0xee, 0xff)] {
        encodings.push([&[first_byte][..], &[0xff; 30], &[last_byte]].concat().try_into().unwrap());
    }
    encodings.push([&[1][..], &[0; 30], &[0x80]].concat().try_into().unwrap());
    let build_case = |key: &[u8; 32], commitment: &[u8; 32]| {
        (PublicKey(*key), b"Zcash".to_vec(), Signature(bytemuck::cast([*commitment, [0; 32]])))
    };
    let cases: Vec<Case> =
        encodings.iter().flat_map(|key| encodings.iter().map(move |commitment| build_case(key, commitment))).collect();
    assert_eq!(compare_backends(&cases), 196);
}

#[test]
fn accepts_keys_and_commitments_with_a_small_order_component() {
    let mut cases = Vec::new();
    for (index, key_torsion) in (1u64..).zip(EIGHT_TORSION) {
        for commitment_torsion in EIGHT_TORSION {
            let (secret, nonce) = (Scalar::from(index).invert(), Scalar::from(index + 9).invert());
            let key = (EdwardsPoint::mul_base(&secret) + key_torsion).compress().0;
            let commitment = (EdwardsPoint::mul_base(&nonce) + commitment_torsion).compress().0;
            let challenge = Scalar::from_bytes_mod_order_wide(&Sha512::digest([commitment, key].concat()).into());
            let response = nonce + challenge * secret;
            cases.push((PublicKey(key), Vec::new(), Signature(bytemuck::cast([commitment, response.to_bytes()]))));
        }
    }
    assert_eq!(compare_backends(&cases), 64);
}
