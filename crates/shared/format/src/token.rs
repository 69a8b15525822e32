//! Tokens, which robots attach to messages, and citations, which embed them in entries.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bytes::BufMut;
use serde::{Deserialize, Serialize};

use crate::codec::{Reader, write_option};
use crate::{ChainId, FormatError, Hash, Header, KeyId, Signature, SigningKey};

const TOKEN_VERSION: u8 = 1;

/// Names one entry. A citation is an edge only if every field matches its target.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Token {
    pub chain: ChainId,
    pub sequence: u64,
    pub boot: u32,
    pub hlc: u64,
    /// The number of the chain's entries that were durable when this entry was recorded.
    pub durable_count: u64,
    pub hash: Hash,
}

impl Token {
    /// The length of [`Token::to_bytes`].
    pub const LENGTH: usize = 92;

    /// Creates the token of the entry of `chain` that has `header` and `hash`.
    #[inline]
    pub fn new(chain: ChainId, header: &Header, hash: Hash) -> Self {
        let Header { sequence, boot, hlc, durable_count, .. } = *header;
        Self { chain, sequence, boot, hlc, durable_count, hash }
    }

    /// Returns the canonical encoding.
    #[inline]
    pub fn to_bytes(&self) -> [u8; Self::LENGTH] {
        let mut bytes = [0; Self::LENGTH];
        let mut output = &mut bytes[..];
        output.put_slice(&self.chain.0);
        output.put_u64_le(self.sequence);
        output.put_u32_le(self.boot);
        output.put_u64_le(self.hlc);
        output.put_u64_le(self.durable_count);
        output.put_slice(&self.hash.0);
        bytes
    }

    /// Returns the bytes that the signature of a signed token covers.
    pub fn get_signed_message(&self) -> Vec<u8> {
        [b"cbb token v1\0".as_slice(), &self.to_bytes()].concat()
    }

    /// Returns the short digest that nodes store for each entry. `secret` is unknown to robots, so
    /// a wrong token matches with probability 2^-32.
    #[inline]
    pub fn compute_digest(&self, secret: u64) -> u32 {
        xxhash_rust::xxh3::xxh3_64_with_seed(&self.to_bytes(), secret) as u32
    }
}

/// The sender's signature over a token.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TokenSignature {
    pub key_id: KeyId,
    pub signature: Signature,
}

impl TokenSignature {
    pub(crate) fn write(self, output: &mut impl BufMut) {
        output.put_slice(&self.key_id.0);
        output.put_slice(&self.signature.0);
    }

    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        Ok(Self { key_id: KeyId(reader.read_array()?), signature: Signature(reader.read_array()?) })
    }
}

/// A token as it travels between robots and as the receiver's entry embeds it.
/// Its text form is unpadded URL-safe base64.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Citation {
    pub token: Token,
    pub signature: Option<TokenSignature>,
}

impl From<Token> for Citation {
    fn from(token: Token) -> Self {
        Self { token, signature: None }
    }
}

impl Citation {
    /// Creates a signed token.
    pub fn sign(token: Token, key: &SigningKey) -> Self {
        let signature = key.sign(&token.get_signed_message());
        Self { token, signature: Some(TokenSignature { key_id: key.get_key_id(), signature }) }
    }

    /// Writes the form that the citing entry's hash covers.
    #[inline]
    pub(crate) fn write(&self, output: &mut impl BufMut) {
        output.put_slice(&self.token.to_bytes());
        write_option(output, self.signature, TokenSignature::write);
    }

    /// Returns the bytes to attach to a message: 94, or 166 with a signature.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(Token::LENGTH + 74);
        self.write_bytes(&mut bytes);
        bytes
    }

    /// Writes the result of [`Citation::to_bytes`] without allocating.
    #[inline]
    pub fn write_bytes(&self, output: &mut impl BufMut) {
        output.put_u8(TOKEN_VERSION);
        self.write(output);
    }

    /// Parses the result of [`Citation::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, FormatError> {
        let mut reader = Reader::new("token", bytes);
        reader.read_version("token version", TOKEN_VERSION)?;
        let token = Token {
            chain: ChainId(reader.read_array()?),
            sequence: reader.read_u64()?,
            boot: reader.read_u32()?,
            hlc: reader.read_u64()?,
            durable_count: reader.read_u64()?,
            hash: Hash(reader.read_array()?),
        };
        let signature = reader.read_option(TokenSignature::read)?;
        reader.finish()?;
        Ok(Self { token, signature })
    }
}

impl std::fmt::Display for Citation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&URL_SAFE_NO_PAD.encode(self.to_bytes()))
    }
}

impl std::str::FromStr for Citation {
    type Err = FormatError;

    fn from_str(text: &str) -> Result<Self, FormatError> {
        Self::from_bytes(&URL_SAFE_NO_PAD.decode(text).map_err(|error| FormatError::malformed("token", error))?)
    }
}
