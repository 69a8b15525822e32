//! Checks the log formats against Cloudflare's `tlog_tiles` and `signed_note` and the C2SP examples.

mod merkle;
mod notes;
mod openssl_authority;
mod proofs;
mod timestamps;
