//! The inputs of batched SHA-256.

use crate::Hash;

pub const BLOCK_BYTES: usize = 64;
/// The 0x80 byte and the 64-bit length.
const MIN_PADDING_BYTES: usize = 9;

pub type Block = [u8; BLOCK_BYTES];

#[inline]
pub(super) fn compress256(words: &mut [u32; 8], blocks: &[Block]) {
    // SAFETY: the `GenericArray<u8, U64>` that `sha2` takes has the layout of `[u8; 64]`.
    sha2::compress256(words, unsafe { std::slice::from_raw_parts(blocks.as_ptr().cast(), blocks.len()) });
}

/// The message `head || body`. `HEAD` is below 64.
#[derive(Debug, Clone, Copy)]
pub struct Message<'a, const HEAD: usize> {
    pub head: [u8; HEAD],
    pub body: &'a [u8],
}

/// Part of one padded message. Its last two blocks only receive surplus padding.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct Window([Block; Self::BLOCK_COUNT + 2]);

impl Window {
    /// Sixteen windows fit in the first-level cache.
    pub const BLOCK_COUNT: usize = 12;
    pub const EMPTY: Self = Self([[0; BLOCK_BYTES]; _]);
}

impl<const HEAD: usize> Message<'_, HEAD> {
    #[inline]
    pub(super) fn count_blocks(&self) -> usize {
        const { assert!(HEAD < BLOCK_BYTES) };
        (HEAD + self.body.len() + MIN_PADDING_BYTES).div_ceil(BLOCK_BYTES)
    }

    /// Copies the padded blocks from `first_block`, which must exist, into `window`, and returns those that fit.
    #[inline]
    pub(super) fn copy_blocks<'a>(&self, first_block: usize, window: &'a mut Window) -> &'a [Block] {
        let (offset, length) = (first_block * BLOCK_BYTES, HEAD + self.body.len());
        let (bytes, start) = (window.0.as_flattened_mut(), HEAD.saturating_sub(offset));
        bytes[..HEAD].copy_from_slice(&self.head);
        let body = self.body.get(offset.saturating_sub(HEAD)..).unwrap_or_default();
        let end = (start + body.len()).min(Window::BLOCK_COUNT * BLOCK_BYTES);
        if end > start {
            bytes[start..end].copy_from_slice(&body[..end - start]);
        }
        bytes[end] = if length < offset { 0 } else { 0x80 };
        bytes[end + 1..][..BLOCK_BYTES].fill(0);
        let block_count = self.count_blocks() - first_block;
        if block_count <= Window::BLOCK_COUNT {
            window.0[block_count - 1][56..].copy_from_slice(&(length as u64 * 8).to_be_bytes());
        }
        &window.0[..block_count.min(Window::BLOCK_COUNT)]
    }
}

/// The state of SHA-256 after a whole number of blocks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Midstate {
    pub(super) words: [u32; 8],
    /// The length in bits of the prefix and the 32 bytes that complete it in a chain.
    pub(super) final_bit_length: u32,
}

impl Midstate {
    pub(super) const INITIAL: Self = Self {
        words: [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19],
        final_bit_length: 0,
    };

    #[inline]
    pub(super) fn start_prefix(prefix_length: usize) -> Self {
        assert!(prefix_length.is_multiple_of(BLOCK_BYTES), "prefix_length={prefix_length} is not a multiple of 64");
        let final_bit_length =
            u32::try_from((prefix_length + size_of::<Hash>()) * 8).expect("a prefix is below 512 MiB");
        Self { final_bit_length, ..Self::INITIAL }
    }
}

#[inline]
pub fn convert_to_hash(words: [u32; 8]) -> Hash {
    Hash(bytemuck::cast(words.map(u32::to_be)))
}

/// One hash chain for [`HashBackend::finish_chains`](super::HashBackend::finish_chains), which
/// consumes `midstates` and advances `previous_hash`.
#[derive(Debug)]
pub struct ChainInput<'a> {
    pub previous_hash: Hash,
    pub midstates: &'a [Midstate],
    pub hashes: &'a mut Vec<Hash>,
}

impl ChainInput<'_> {
    /// Consumes the first midstate, whose result is `hash`.
    #[inline]
    pub(super) fn push_hash(&mut self, hash: Hash) {
        self.midstates = &self.midstates[1..];
        self.previous_hash = hash;
        self.hashes.push(hash);
    }

    pub(super) fn finish_portably(&mut self) {
        while let Some(&(mut state)) = self.midstates.first() {
            let mut block = [0; BLOCK_BYTES];
            block[..32].copy_from_slice(&self.previous_hash.0);
            block[32] = 0x80;
            block[60..].copy_from_slice(&state.final_bit_length.to_be_bytes());
            compress256(&mut state.words, &[block]);
            self.push_hash(convert_to_hash(state.words));
        }
    }
}
