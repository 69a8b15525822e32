//! The protection of TLS 1.3 records (RFC 8446, section 5.2), with keys that rustls has negotiated.

use std::io;

use rustls::crypto::cipher::{Iv, NONCE_LEN, Nonce};
use rustls::{ConnectionTrafficSecrets, ContentType, Error, InvalidMessage};

use super::aes_gcm::{AesGcmKey, TAG_BYTES};

pub(super) const HEADER_BYTES: usize = 5;
pub(super) const MAX_CONTENT_BYTES: usize = 16 << 10;
/// The header, the content type and the tag.
pub(super) const OVERHEAD_BYTES: usize = HEADER_BYTES + 1 + TAG_BYTES;

pub(super) fn create_protocol_error(error: impl Into<Error>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error.into())
}

/// Returns the length of the record that starts with `header`, including that header.
pub(super) fn parse_record_length(header: &[u8; HEADER_BYTES]) -> io::Result<usize> {
    let length = HEADER_BYTES + usize::from(u16::from_be_bytes([header[3], header[4]]));
    if length > MAX_CONTENT_BYTES + OVERHEAD_BYTES {
        return Err(create_protocol_error(Error::PeerSentOversizedRecord));
    }
    Ok(length)
}

/// The key of one direction of a connection.
pub(super) struct RecordCipher {
    key: AesGcmKey,
    iv: Iv,
    /// The number of records that `key` has protected.
    pub record_count: u64,
}

impl RecordCipher {
    pub fn new((record_count, secrets): (u64, ConnectionTrafficSecrets)) -> Self {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            unreachable!("the provider has only this cipher suite")
        };
        Self { key: AesGcmKey::new(key.as_ref()), iv, record_count }
    }

    fn take_nonce(&mut self) -> [u8; NONCE_LEN] {
        self.record_count += 1;
        Nonce::new(&self.iv, self.record_count - 1).0
    }

    /// Appends a record to `output`. `append_content` appends at most [`MAX_CONTENT_BYTES`].
    pub fn seal_record(
        &mut self,
        content_type: ContentType,
        output: &mut Vec<u8>,
        append_content: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = output.len();
        output.extend_from_slice(&[ContentType::ApplicationData.into(), 3, 3, 0, 0]);
        append_content(output);
        output.push(content_type.into());
        let (header, body) = output[start..].split_at_mut(HEADER_BYTES);
        header[3..].copy_from_slice(&((body.len() + TAG_BYTES) as u16).to_be_bytes());
        let nonce = self.take_nonce();
        let tag = self.key.seal_in_place(nonce, header, body);
        output.extend_from_slice(&tag);
    }

    /// Authenticates and decrypts `record` in place. Returns the type and length of its content,
    /// which follows the header.
    pub fn open_record(&mut self, record: &mut [u8]) -> io::Result<(ContentType, usize)> {
        let ((header, body), nonce) = (record.split_at_mut(HEADER_BYTES), self.take_nonce());
        let plaintext = self.key.open_in_place(nonce, header, body);
        let plaintext = plaintext.ok_or_else(|| create_protocol_error(Error::DecryptError))?;
        let length = plaintext.iter().rposition(|byte| *byte != 0);
        let length = length.ok_or_else(|| create_protocol_error(InvalidMessage::InvalidContentType))?;
        Ok((plaintext[length].into(), length))
    }
}
