//! Primitive encodings: little-endian integers, LEB128 varints and length-prefixed names.

use bytes::BufMut;

use crate::FormatError;

/// The encodings that [`BufMut`] lacks.
pub trait WriteExt: BufMut {
    /// Writes an unsigned LEB128 integer.
    #[inline]
    fn put_varint(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.put_u8(value as u8 | 0x80);
            value >>= 7;
        }
        self.put_u8(value as u8);
    }

    /// Writes a signed integer as a zigzag-coded varint.
    #[inline]
    fn put_zigzag(&mut self, value: i64) {
        self.put_varint(((value << 1) ^ (value >> 63)) as u64);
    }

    /// Writes a one-byte length and the UTF-8 bytes.
    ///
    /// # Panics
    /// If `name` is longer than [`MAX_NAME_BYTES`](crate::limits::MAX_NAME_BYTES).
    #[inline]
    fn put_name(&mut self, name: &str) {
        self.put_u8(u8::try_from(name.len()).expect("name lengths are validated before encoding"));
        self.put_slice(name.as_bytes());
    }
}

impl<T: BufMut + ?Sized> WriteExt for T {}

/// A bounds-checked cursor. Errors name the structure that is being read.
#[derive(Debug, Clone)]
pub struct Reader<'a> {
    remaining: &'a [u8],
    field: &'static str,
}

macro_rules! define_integer_readers {
    ($($function:ident: $integer:ty),*) => {$(
        #[doc = concat!("Reads a little-endian `", stringify!($integer), "`.")]
        #[inline]
        pub fn $function(&mut self) -> Result<$integer, FormatError> {
            self.read_array().map(<$integer>::from_le_bytes)
        }
    )*};
}

impl<'a> Reader<'a> {
    /// Starts reading the structure named `field` from `bytes`.
    pub fn new(field: &'static str, bytes: &'a [u8]) -> Self {
        Self { remaining: bytes, field }
    }

    /// Returns the unread bytes.
    pub fn get_remaining(&self) -> &'a [u8] {
        self.remaining
    }

    /// Reads `length` bytes.
    #[inline]
    pub fn read_bytes(&mut self, length: usize) -> Result<&'a [u8], FormatError> {
        match self.remaining.split_off(..length) {
            Some(bytes) => Ok(bytes),
            None => Err(FormatError::Truncated { field: self.field }),
        }
    }

    /// Reads `N` bytes.
    #[inline]
    pub fn read_array<const N: usize>(&mut self) -> Result<[u8; N], FormatError> {
        Ok(self.read_bytes(N)?.try_into().expect("read_bytes returns N bytes"))
    }

    define_integer_readers!(read_u8: u8, read_u16: u16, read_u32: u32, read_u64: u64, read_i32: i32, read_i64: i64);

    /// Reads a byte that must be 0 or 1.
    pub fn read_bool(&mut self) -> Result<bool, FormatError> {
        match self.read_u8()? {
            0 => Ok(false),
            1 => Ok(true),
            other => Err(FormatError::malformed(self.field, format!("boolean byte is {other}"))),
        }
    }

    /// Reads a presence byte and then, if it is 1, a value.
    pub fn read_option<T>(
        &mut self,
        read_value: impl FnOnce(&mut Self) -> Result<T, FormatError>,
    ) -> Result<Option<T>, FormatError> {
        self.read_bool()?.then(|| read_value(self)).transpose()
    }

    /// Reads a version byte that must equal `supported`.
    pub fn read_version(&mut self, field: &'static str, supported: u8) -> Result<(), FormatError> {
        match self.read_u8()? {
            actual if actual == supported => Ok(()),
            actual => Err(FormatError::UnsupportedVersion { field, actual, supported }),
        }
    }

    /// Reads an unsigned LEB128 integer.
    #[inline(always)]
    pub fn read_varint(&mut self) -> Result<u64, FormatError> {
        const CONTINUATION_BITS: u64 = 0x8080_8080_8080_8080;
        let word = self.remaining.first_chunk().map_or(u64::MAX, |bytes| u64::from_le_bytes(*bytes));
        if word & 0x80 == 0 {
            self.remaining = &self.remaining[1..];
            return Ok(word & 0x7f);
        }
        // The lengths of longer values are unpredictable, so up to 8 bytes decode without a branch.
        let final_bits = !word & CONTINUATION_BITS;
        if final_bits == 0 {
            let mut reader = self.clone();
            let result = reader.read_varint_bytewise();
            *self = reader;
            return result;
        }
        self.remaining = &self.remaining[final_bits.trailing_zeros() as usize / 8 + 1..];
        let value = word & !CONTINUATION_BITS & (final_bits ^ (final_bits - 1));
        let value = (value & 0x007f_007f_007f_007f) | (value & 0x7f00_7f00_7f00_7f00) >> 1;
        let value = (value & 0x0000_3fff_0000_3fff) | (value & 0x3fff_0000_3fff_0000) >> 2;
        Ok((value & 0x0fff_ffff) | (value >> 32) << 28)
    }

    #[cold]
    fn read_varint_bytewise(&mut self) -> Result<u64, FormatError> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.read_u8()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 && (shift < 63 || byte <= 1) {
                return Ok(value);
            }
        }
        Err(FormatError::malformed(self.field, "varint exceeds 64 bits"))
    }

    /// Reads a zigzag-coded varint.
    #[inline(always)]
    pub fn read_zigzag(&mut self) -> Result<i64, FormatError> {
        self.read_varint().map(|value| (value >> 1) as i64 ^ -((value & 1) as i64))
    }

    /// Reads a varint that must not exceed `limit`.
    #[inline(always)]
    pub fn read_count(&mut self, field: &'static str, limit: usize) -> Result<usize, FormatError> {
        let count = usize::try_from(self.read_varint()?).unwrap_or(usize::MAX);
        FormatError::check_limit(field, count, limit)?;
        Ok(count)
    }

    /// Reads a one-byte length and that many UTF-8 bytes.
    pub fn read_name(&mut self) -> Result<&'a str, FormatError> {
        let length = self.read_u8()?;
        str::from_utf8(self.read_bytes(length.into())?).map_err(|error| FormatError::malformed(self.field, error))
    }

    /// Fails if bytes remain.
    pub fn finish(self) -> Result<(), FormatError> {
        match self.remaining.len() {
            0 => Ok(()),
            count => Err(FormatError::malformed(self.field, format!("{count} trailing bytes"))),
        }
    }
}

/// Writes a presence byte and then the value, if there is one.
pub fn write_option<B: BufMut, T>(output: &mut B, value: Option<T>, write_value: impl FnOnce(T, &mut B)) {
    output.put_u8(value.is_some().into());
    if let Some(value) = value {
        write_value(value, output);
    }
}

/// Returns the CRC-32C of `bytes`.
#[inline]
pub fn compute_checksum(bytes: &[u8]) -> u32 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, bytes) as u32
}

/// Fails unless the CRC-32C of `bytes` is `expected`.
pub fn verify_checksum(field: &'static str, bytes: &[u8], expected: u32) -> Result<(), FormatError> {
    match compute_checksum(bytes) {
        actual if actual == expected => Ok(()),
        actual => Err(FormatError::BadChecksum { field, expected, actual }),
    }
}
