use std::time::UNIX_EPOCH;

use base64::prelude::{BASE64_STANDARD, Engine};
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

#[test]
fn refuses_a_token_from_outside_the_validity_of_the_certificate() {
    let authority = OpensslAuthority::new(P256, "signer_digest = sha256");
    let token = extract_timestamp_token(&authority.answer_request(&build_timestamp_request(b"checkpoint"))).unwrap();
    let der = BASE64_STANDARD.decode(String::from(load_certificate(&authority))).unwrap();
    // The validity is a sequence of two UTCTime values, which start with their years. Nothing checks the certificate's signature.
    let start = der.windows(4).position(|bytes| bytes == b"\x30\x1e\x17\x0d").unwrap() + 4;
    for (first_year, last_year, is_valid) in [(b"00", b"49", true), (b"00", b"04", false), (b"48", b"49", false)] {
        let mut der = der.clone();
        der[start..start + 6].copy_from_slice(&[first_year, &b"0101"[..]].concat());
        der[start + 15..start + 21].copy_from_slice(&[last_year, &b"1231"[..]].concat());
        let certificate = TimestampAuthority::try_from(BASE64_STANDARD.encode(der)).unwrap();
        match certificate.verify_token(&token, b"checkpoint") {
            Ok(_) => assert!(is_valid),
            Err(error) => assert!(!is_valid && error.to_string().contains("is valid only from"), "{error}"),
        }
    }
}

#[test]
fn verifies_a_token_with_an_rsa_pss_signature() {
    let authority = OpensslAuthority::new("rsa:2048", "signer_digest = sha256");
    authority.answer_request(&build_timestamp_request(b"checkpoint"));
    authority.run_openssl("ts -reply -config tsa.cnf -queryfile request.der -token_out -out token");
    authority
        .run_openssl("cms -verify -noverify -inform DER -in token -certfile certificate.pem -binary -out statement");
    let other_certificate = load_certificate(&OpensslAuthority::new("rsa:2048", ""));
    for (digest, salt_length) in [("sha256", "max"), ("sha384", "digest"), ("sha512", "20")] {
        let token = authority.run_openssl(&format!(
            "cms -sign -binary -nodetach -nocerts -md {digest} -econtent_type 1.2.840.113549.1.9.16.1.4 -in statement -outform DER \
             -signer certificate.pem -inkey key.pem -keyopt rsa_padding_mode:pss -keyopt rsa_pss_saltlen:{salt_length}"
        ));
        load_certificate(&authority).verify_token(&token, b"checkpoint").unwrap();
        assert!(other_certificate.verify_token(&token, b"checkpoint").is_err());
    }
}
