//! Ed25519 points and scalars: the SIMD batch verifier must agree with the single one.

#![no_main]

use cbb_crypto::{PublicKey, Signature, SignatureBackend, SignedMessage, SigningKey};
use cbb_fuzz::{join_parts, split_parts};

fn list_seeds() -> Vec<Vec<u8>> {
    let key = SigningKey::from_seed([1; 32]);
    let signed = [&key.get_public_key().0[..], &key.sign(b"message").0, b"message"].concat();
    // Points of small order with a zero scalar are valid for every message under ZIP-215.
    let small_order = vec![0; 96];
    vec![signed.clone(), small_order.clone(), join_parts([signed, small_order].iter().cycle().take(10))]
}

fn parse_item(bytes: &[u8]) -> Option<SignedMessage<'_>> {
    let (public_key, remaining) = bytes.split_first_chunk()?;
    let (signature, message) = remaining.split_first_chunk()?;
    Some(SignedMessage { public_key: PublicKey(*public_key), message, signature: Signature(*signature) })
}

fn check_input(input: &[u8]) -> Option<()> {
    let items: Vec<_> = split_parts(input).into_iter().filter_map(parse_item).collect();
    let expected: Vec<_> = items.iter().map(|item| item.public_key.verify(item.message, &item.signature)).collect();
    for backend in SignatureBackend::list_supported() {
        assert_eq!(backend.verify_batch(&items), expected, "backend={backend:?}");
    }
    expected.contains(&true).then_some(())
}

cbb_fuzz::define_target!(list_seeds, check_input);
