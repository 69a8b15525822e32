use std::time::UNIX_EPOCH;

use cbb_merkle::{TimestampAuthority, build_timestamp_request, extract_timestamp_token};

use crate::openssl_authority::OpensslAuthority;

const P256: &str = "ec -pkeyopt ec_paramgen_curve:P-256";

fn load_certificate(authority: &OpensslAuthority) -> TimestampAuthority {
    let pem = std::fs::read_to_string(authority.get_certificate_path()).unwrap();
    TimestampAuthority::from_pem(&format!("\u{feff}subject=authority\n{pem}\n").replace('\n', "\r\n")).unwrap()
}

#[test]
#[expect(clippy::disallowed_methods, reason = "openssl reads the real clock")]
fn verifies_openssl_tokens_only_for_their_message_and_authority() {
    let other_certificate = load_certificate(&OpensslAuthority::new(P256, ""));
    for (key_options, settings, slack_s) in [
        (P256, "signer_digest = sha256", 1),
        ("ec -pkeyopt ec_paramgen_curve:P-384", "signer_digest = sha512\nclock_precision_digits = 3", 1),
        ("rsa:2048", "signer_digest = sha384\naccuracy = secs:60, millisecs:500", 62),
    ] {
        let authority = OpensslAuthority::new(key_options, settings);
        let certificate = load_certificate(&authority);
        let read_bound_ns = || (UNIX_EPOCH.elapsed().unwrap().as_secs() as i64 + slack_s) * 1_000_000_000;
        let earliest_ns = read_bound_ns();
        let token =
            extract_timestamp_token(&authority.answer_request(&build_timestamp_request(b"checkpoint"))).unwrap();
        let time_ns = certificate.verify_token(&token, b"checkpoint").unwrap();
        assert!((earliest_ns..=read_bound_ns()).contains(&time_ns), "{settings}: {time_ns}");
        assert!(certificate.verify_token(&token, b"another checkpoint").is_err());
        assert!(other_certificate.verify_token(&token, b"checkpoint").is_err());
        for offset in 0..token.len() {
            let mut edited = token.clone();
            edited[offset] ^= 1;
            assert!(
                certificate.verify_token(&edited, b"checkpoint").ok().is_none_or(|actual| actual == time_ns),
                "offset {offset}"
            );
        }
    }
}

#[test]
fn refuses_a_certificate_that_ends_inside_its_length() {
    assert!(TimestampAuthority::from_pem("-----BEGIN CERTIFICATE-----\nMIIB\n-----END CERTIFICATE-----").is_err());
}
