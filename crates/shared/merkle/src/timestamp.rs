//! RFC 3161 timestamps. The trust root pins the authority's own signing certificate, so there is
//! no certificate path to build. A token's time must lie in the certificate's validity period, and
//! such a token stays verifiable after the certificate expires.

use aws_lc_rs::{digest, signature};
use base64::prelude::{BASE64_STANDARD, Engine};
use cms::content_info::ContentInfo;
use cms::signed_data::{SignedData, SignerInfo};
use der::asn1::{Int, ObjectIdentifier, OctetString};
use der::oid::db::{rfc5911, rfc5912};
use der::{Any, Decode, Encode, Reader, SliceReader, Tag, Tagged};
use rsa::pkcs1::DecodeRsaPublicKey;
use rsa::traits::PublicKeyParts;
use serde::{Deserialize, Serialize};
use x509_cert::Certificate;
use x509_cert::spki::AlgorithmIdentifier;
use x509_tsp::{Accuracy, MessageImprint, TimeStampReq, TimeStampResp, TspVersion};

const TST_INFO: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.2.840.113549.1.9.16.1.4");
const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;

/// Why a timestamp or an authority's certificate is invalid.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TimestampError {
    /// The bytes are not the expected ASN.1 structure.
    #[error("malformed RFC 3161 data: {0}")]
    Malformed(#[from] der::Error),
    /// The structure is well-formed but unacceptable.
    #[error("invalid RFC 3161 timestamp: {0}")]
    Invalid(&'static str),
    /// The time is outside the certificate's validity period.
    #[error("the timestamp authority's certificate is valid only from {not_before} to {not_after}")]
    OutsideValidity { not_before: String, not_after: String },
}

/// The signing certificate of a timestamp authority. Its text form is base64 DER.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TimestampAuthority(Box<Certificate>);

impl TryFrom<String> for TimestampAuthority {
    type Error = TimestampError;

    fn try_from(text: String) -> Result<Self, TimestampError> {
        let bytes =
            BASE64_STANDARD.decode(text).map_err(|_| TimestampError::Invalid("the certificate is not base64"))?;
        Ok(Self(Box::new(Certificate::from_der(&bytes)?)))
    }
}

impl From<TimestampAuthority> for String {
    fn from(authority: TimestampAuthority) -> Self {
        BASE64_STANDARD.encode(authority.0.to_der().expect("a decoded certificate can be encoded"))
    }
}

fn build_imprint(message: &[u8]) -> MessageImprint {
    MessageImprint {
        hash_algorithm: AlgorithmIdentifier { oid: rfc5912::ID_SHA_256, parameters: Some(Any::null()) },
        hashed_message: OctetString::new(cbb_crypto::sha256(&[message]).0).expect("32 bytes fit an octet string"),
    }
}

/// Returns the DER `TimeStampReq` for `message`. It needs no nonce: a checkpoint is never reused,
/// and an older token for it would only be stronger evidence.
pub fn build_timestamp_request(message: &[u8]) -> Vec<u8> {
    let request = TimeStampReq {
        version: TspVersion::V1,
        message_imprint: build_imprint(message),
        req_policy: None,
        nonce: None,
        cert_req: false,
        extensions: None,
    };
    request.to_der().expect("the request has a fixed size")
}

/// Returns the DER token of a `TimeStampResp`, without verifying it.
pub fn extract_timestamp_token(response: &[u8]) -> Result<Vec<u8>, TimestampError> {
    let token = TimeStampResp::from_der(response)?.time_stamp_token;
    Ok(token.ok_or(TimestampError::Invalid("the authority refused the request"))?.to_der()?)
}

impl TimestampAuthority {
    /// Parses the first certificate of a PEM file. Text around it is ignored.
    pub fn from_pem(text: &str) -> Result<Self, TimestampError> {
        const END: &str = "-----END CERTIFICATE-----";
        let pem = text
            .find("-----BEGIN CERTIFICATE-----")
            .and_then(|start| Some(&text[start..start + text[start..].find(END)? + END.len()]));
        let pem = pem.ok_or(TimestampError::Invalid("the file has no PEM certificate"))?;
        // `Certificate::from_pem` loops for ever on content that ends inside a DER length.
        let (_, der) = der::pem::decode_vec(pem.as_bytes()).map_err(der::Error::from)?;
        Ok(Self(Box::new(Certificate::from_der(&der)?)))
    }

    /// Returns the certificate's subject.
    pub fn get_subject(&self) -> String {
        self.0.tbs_certificate.subject.to_string()
    }

    /// Fails unless `time_s`, in POSIX seconds, is in the certificate's validity period (RFC 3161, appendix B).
    pub fn check_validity(&self, time_s: u64) -> Result<(), TimestampError> {
        let validity = &self.0.tbs_certificate.validity;
        let [first_s, last_s] = [validity.not_before, validity.not_after].map(|time| time.to_unix_duration().as_secs());
        if (first_s..=last_s).contains(&time_s) {
            return Ok(());
        }
        let (not_before, not_after) = (validity.not_before.to_string(), validity.not_after.to_string());
        Err(TimestampError::OutsideValidity { not_before, not_after })
    }

    /// Checks that this authority signed `token` over `message`. Returns the time before which the
    /// message existed, in nanoseconds since the Unix epoch, with the stated accuracy added.
    pub fn verify_token(&self, token: &[u8], message: &[u8]) -> Result<i64, TimestampError> {
        let signed_data: SignedData = ContentInfo::from_der(token)?.content.decode_as()?;
        let content = signed_data.encap_content_info;
        let (TST_INFO, Some(content), [signer]) =
            (content.econtent_type, content.econtent, signed_data.signer_infos.0.as_slice())
        else {
            return Err(TimestampError::Invalid("the token is not a TSTInfo with one signer"));
        };
        self.verify_signer(signer, content.value())?;
        let (imprint, stated_time_s, time_ns) = parse_statement(content.value())?;
        self.check_validity(stated_time_s)?;
        if imprint.hash_algorithm.oid != rfc5912::ID_SHA_256
            || imprint.hashed_message != build_imprint(message).hashed_message
        {
            return Err(TimestampError::Invalid("the token is for another message"));
        }
        Ok(time_ns)
    }

    /// Verifies the signature of RFC 5652, section 5.4: over attributes that hold the content's digest.
    fn verify_signer(&self, signer: &SignerInfo, content: &[u8]) -> Result<(), TimestampError> {
        let key = &self.0.tbs_certificate.subject_public_key_info;
        let curve =
            key.algorithm.parameters.as_ref().and_then(|parameters| parameters.decode_as::<ObjectIdentifier>().ok());
        let (digest_algorithm, [rsa, p256, p384]): (_, [&dyn signature::VerificationAlgorithm; 3]) =
            match signer.digest_alg.oid {
                rfc5912::ID_SHA_256 => (
                    &digest::SHA256,
                    [
                        &signature::RSA_PKCS1_2048_8192_SHA256,
                        &signature::ECDSA_P256_SHA256_ASN1,
                        &signature::ECDSA_P384_SHA256_ASN1,
                    ],
                ),
                rfc5912::ID_SHA_384 => (
                    &digest::SHA384,
                    [
                        &signature::RSA_PKCS1_2048_8192_SHA384,
                        &signature::ECDSA_P256_SHA384_ASN1,
                        &signature::ECDSA_P384_SHA384_ASN1,
                    ],
                ),
                rfc5912::ID_SHA_512 => (
                    &digest::SHA512,
                    [
                        &signature::RSA_PKCS1_2048_8192_SHA512,
                        &signature::ECDSA_P256_SHA512_ASN1,
                        &signature::ECDSA_P384_SHA512_ASN1,
                    ],
                ),
                _ => {
                    return Err(TimestampError::Invalid("the digest is not SHA-256, SHA-384 or SHA-512"));
                }
            };
        let algorithm = match (key.algorithm.oid, curve) {
            (rfc5912::RSA_ENCRYPTION | rfc5912::ID_RSASSA_PSS, _) => rsa,
            (rfc5912::ID_EC_PUBLIC_KEY, Some(rfc5912::SECP_256_R_1)) => p256,
            (rfc5912::ID_EC_PUBLIC_KEY, Some(rfc5912::SECP_384_R_1)) => p384,
            _ => {
                return Err(TimestampError::Invalid("the authority's key is not RSA, P-256 or P-384"));
            }
        };
        let attributes =
            signer.signed_attrs.as_ref().ok_or(TimestampError::Invalid("the token has no signed attributes"))?;
        let has_attribute = |oid, expected: &[u8]| {
            attributes
                .iter()
                .any(|attribute| attribute.oid == oid && attribute.values.iter().map(Any::value).eq([expected]))
        };
        if !has_attribute(rfc5911::ID_CONTENT_TYPE, TST_INFO.as_bytes())
            || !has_attribute(rfc5911::ID_MESSAGE_DIGEST, digest::digest(digest_algorithm, content).as_ref())
        {
            return Err(TimestampError::Invalid("the signed attributes do not describe the content"));
        }
        let (key_bytes, message) = (key.subject_public_key.raw_bytes(), attributes.to_der()?);
        let is_valid = if signer.signature_algorithm.oid == rfc5912::ID_RSASSA_PSS {
            verify_pss(signer, key_bytes, digest::digest(digest_algorithm, &message).as_ref())?
        } else {
            signature::UnparsedPublicKey::new(algorithm, key_bytes)
                .verify(&message, signer.signature.as_bytes())
                .is_ok()
        };
        is_valid.then_some(()).ok_or(TimestampError::Invalid("the signature is not the authority's"))
    }
}

/// The parameters of RFC 4055, section 3.1. The signature must use the signer's digest, also for its mask.
#[derive(der::Sequence)]
struct PssParameters {
    #[asn1(context_specific = "0")]
    hash_algorithm: AlgorithmIdentifier<Any>,
    #[asn1(context_specific = "1")]
    mask_algorithm: AlgorithmIdentifier<Any>,
    #[asn1(context_specific = "2", optional = "true")]
    salt_length: Option<u16>,
}

/// Returns whether the RSASSA-PSS signature of `signer` covers `digest`. `aws_lc_rs` accepts only a salt as long as the digest.
fn verify_pss(signer: &SignerInfo, key_bytes: &[u8], digest: &[u8]) -> Result<bool, TimestampError> {
    const DEFAULT_SALT_LENGTH: u16 = 20;
    const MIN_KEY_BYTES: usize = 256;
    let parameters = signer.signature_algorithm.parameters.as_ref();
    let parameters: PssParameters = parameters.ok_or(TimestampError::Invalid("PSS has no parameters"))?.decode_as()?;
    let salt_length = parameters.salt_length.unwrap_or(DEFAULT_SALT_LENGTH).into();
    let scheme = match digest.len() {
        32 => rsa::Pss::new_with_salt::<rsa::sha2::Sha256>(salt_length),
        48 => rsa::Pss::new_with_salt::<rsa::sha2::Sha384>(salt_length),
        _ => rsa::Pss::new_with_salt::<rsa::sha2::Sha512>(salt_length),
    };
    let key = rsa::RsaPublicKey::from_pkcs1_der(key_bytes).ok().filter(|key| key.size() >= MIN_KEY_BYTES);
    let key = key.ok_or(TimestampError::Invalid("PSS needs an RSA key of 2,048 to 4,096 bits"))?;
    Ok(key.verify(scheme, digest, signer.signature.as_bytes()).is_ok())
}

/// Returns the imprint, the stated POSIX second and the upper bound of a `TSTInfo`. `x509_tsp::TstInfo` is not
/// used because it rejects the fractional seconds that RFC 3161 allows.
fn parse_statement(content: &[u8]) -> Result<(MessageImprint, u64, i64), TimestampError> {
    let sequence = Any::from_der(content)?;
    let mut reader = SliceReader::new(sequence.value())?;
    let (_version, _policy): (TspVersion, ObjectIdentifier) = (reader.decode()?, reader.decode()?);
    let (imprint, _serial_number, time): (MessageImprint, Int, Any) =
        (reader.decode()?, reader.decode()?, reader.decode()?);
    let accuracy: Option<Accuracy> = reader.decode()?;
    let whole_seconds =
        time.value().first_chunk::<14>().filter(|_| time.tag() == Tag::GeneralizedTime && time.value().ends_with(b"Z"));
    let whole_seconds = whole_seconds.ok_or(TimestampError::Invalid("the time is not a GeneralizedTime in UTC"))?;
    let time: der::asn1::GeneralizedTime =
        Any::new(Tag::GeneralizedTime, [&whole_seconds[..], b"Z"].concat())?.decode_as()?;
    // Round up: one second for the dropped fraction, and one for an accuracy's milliseconds and microseconds.
    let accuracy_s = accuracy.map_or(0, |accuracy| {
        accuracy.seconds.unwrap_or(0).saturating_add(u64::from(accuracy.millis.or(accuracy.micros).is_some()))
    });
    let stated_time_s = time.to_unix_duration().as_secs();
    let time_s = (stated_time_s + 1).saturating_add(accuracy_s);
    Ok((imprint, stated_time_s, i64::try_from(time_s).unwrap_or(i64::MAX).saturating_mul(NANOSECONDS_PER_SECOND)))
}
