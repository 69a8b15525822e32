//! RFC 3161 responses and tokens, and the certificates of their authorities.

#![no_main]

use cbb_fuzz::{join_parts, split_parts};
use cbb_merkle::{TimestampAuthority, extract_timestamp_token};

/// The message that `openssl ts -reply` timestamped for the seed.
const MESSAGE: &[u8] = b"message";

fn list_seeds() -> Vec<Vec<u8>> {
    vec![join_parts([&include_bytes!("../seeds/authority.pem")[..], include_bytes!("../seeds/timestamp-response.der")])]
}

fn check_input(input: &[u8]) -> Option<()> {
    let [certificate, response] = split_parts(input).try_into().ok()?;
    let authority = TimestampAuthority::from_pem(str::from_utf8(certificate).ok()?).ok()?;
    std::hint::black_box(authority.get_subject());
    authority.verify_token(&extract_timestamp_token(response).ok()?, MESSAGE).ok().map(drop)
}

cbb_fuzz::define_target!(list_seeds, check_input);
