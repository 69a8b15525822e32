//! AES-128-GCM from the library that is faster on this processor (`journal/decisions/cipher-and-signature-cost.md`).
//!
//! aws-lc uses the VAES instructions only with AVX-512, and ring only with AVX2.

pub(super) const TAG_BYTES: usize = 16;
type NonceBytes = [u8; 12];

/// Evaluates `$body` with the library's key as `$inner`, and its `aead` module as `$aead`. The two have one interface.
macro_rules! with_library {
    ($key:expr, |$inner:ident, $aead:ident| $body:expr) => {
        match $key {
            AesGcmKey::AwsLc($inner) => {
                use aws_lc_rs::aead as $aead;
                $body
            }
            #[cfg(target_arch = "x86_64")]
            AesGcmKey::Ring($inner) => {
                use ring::aead as $aead;
                $body
            }
        }
    };
}

pub(super) enum AesGcmKey {
    AwsLc(aws_lc_rs::aead::LessSafeKey),
    #[cfg(target_arch = "x86_64")]
    Ring(Box<ring::aead::LessSafeKey>),
}

impl AesGcmKey {
    /// `key` must have 16 bytes.
    pub fn new(key: &[u8]) -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") {
            return Self::create_with_ring(key);
        }
        Self::create_with_aws_lc(key)
    }

    fn create_with_aws_lc(key: &[u8]) -> Self {
        use aws_lc_rs::aead::{AES_128_GCM, LessSafeKey, UnboundKey};
        Self::AwsLc(LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key).expect("the key has 16 bytes")))
    }

    #[cfg(target_arch = "x86_64")]
    fn create_with_ring(key: &[u8]) -> Self {
        use ring::aead::{AES_128_GCM, LessSafeKey, UnboundKey};
        Self::Ring(Box::new(LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key).expect("the key has 16 bytes"))))
    }

    /// Encrypts `body` in place, and returns the tag of `header` and `body`. A key must never repeat a `nonce`.
    pub fn seal_in_place(&self, nonce: NonceBytes, header: &[u8], body: &mut [u8]) -> [u8; TAG_BYTES] {
        with_library!(self, |key, aead| {
            let nonce = aead::Nonce::assume_unique_for_key(nonce);
            let tag = key.seal_in_place_separate_tag(nonce, aead::Aad::from(header), body);
            tag.expect("a record is below the cipher's size limit").as_ref().try_into().expect("a tag has 16 bytes")
        })
    }

    /// Decrypts `body`, which ends with its tag, in place. Returns the plaintext, or `None` if the tag is wrong.
    pub fn open_in_place<'a>(&self, nonce: NonceBytes, header: &[u8], body: &'a mut [u8]) -> Option<&'a mut [u8]> {
        with_library!(self, |key, aead| {
            key.open_in_place(aead::Nonce::assume_unique_for_key(nonce), aead::Aad::from(header), body).ok()
        })
    }
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;

    #[test]
    fn each_library_opens_only_unchanged_records_of_the_other() {
        let (aws_lc_key, ring_key) = (AesGcmKey::create_with_aws_lc(&[7; 16]), AesGcmKey::create_with_ring(&[7; 16]));
        for (sender, receiver) in [(&aws_lc_key, &ring_key), (&ring_key, &aws_lc_key)] {
            for length in [0, 1, 16, 255, 3200, 16_385] {
                let plaintext: Vec<u8> = (0..length).map(|index| index as u8).collect();
                let mut body = plaintext.clone();
                let tag = sender.seal_in_place([1; 12], b"header", &mut body);
                body.extend(tag);
                let mut changed_body = body.clone();
                changed_body[0] ^= 1;
                assert_eq!(receiver.open_in_place([1; 12], b"header", &mut changed_body), None);
                assert_eq!(receiver.open_in_place([2; 12], b"header", &mut body.clone()), None);
                assert_eq!(receiver.open_in_place([1; 12], b"Header", &mut body.clone()), None);
                assert_eq!(receiver.open_in_place([1; 12], b"header", &mut body).as_deref(), Some(&plaintext[..]));
            }
        }
    }
}
