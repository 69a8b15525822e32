//! The inputs of batched SHA-256, and their portable processing one block at a time.

use sha2::block_api::compress256;

use crate::Hash;

pub const BLOCK_BYTES: usize = 64;
/// The 0x80 byte and the 64-bit length.
const MIN_PADDING_BYTES: usize = 9;

pub type Block = [u8; BLOCK_BYTES];

/// The message `head || body`, which is hashed without being concatenated. `HEAD` is below 64.
#[derive(Debug, Clone, Copy)]
pub struct Message<'a, const HEAD: usize> {
    pub head: [u8; HEAD],
    pub body: &'a [u8],
}

impl<const HEAD: usize> Message<'_, HEAD> {
    #[inline]
    pub(super) fn count_blocks<const IS_PADDED: bool>(&self) -> usize {
        const { assert!(HEAD < BLOCK_BYTES) };
        (HEAD + self.body.len() + if IS_PADDED { MIN_PADDING_BYTES } else { 0 }).div_ceil(BLOCK_BYTES)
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

    #[inline]
    pub(super) fn to_hash(self) -> Hash {
        Hash(bytemuck::cast(self.words.map(u32::to_be)))
    }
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
            self.push_hash(state.to_hash());
        }
    }
}

/// The remaining blocks of one message. Only the first block and the padded ones are copied.
pub struct Stream<'a> {
    pub words: [u32; 8],
    first: Option<Block>,
    middle: &'a [Block],
    last: [Block; 2],
    last_range: std::ops::Range<usize>,
}

impl<'a> Stream<'a> {
    /// Opens `message` at block `first_block`, where the state is `words`.
    #[inline]
    pub fn new<const HEAD: usize, const IS_PADDED: bool>(
        message: &Message<'a, HEAD>,
        first_block: usize,
        words: [u32; 8],
    ) -> Self {
        let length = HEAD + message.body.len();
        let whole_count = length / BLOCK_BYTES;
        let mut last = [[0; BLOCK_BYTES]; 2];
        let last_bytes = last.as_flattened_mut();
        let (mut first, mut middle) = (None, &[][..]);
        if whole_count == 0 {
            last_bytes[..HEAD].copy_from_slice(&message.head);
            last_bytes[HEAD..length].copy_from_slice(message.body);
        } else {
            let (first_part, rest) = message.body.split_at(BLOCK_BYTES - HEAD);
            let (blocks, remainder) = rest.as_chunks();
            if first_block == 0 {
                let block = first.insert([0; BLOCK_BYTES]);
                block[..HEAD].copy_from_slice(&message.head);
                block[HEAD..].copy_from_slice(first_part);
            }
            middle = blocks.get(first_block.saturating_sub(1)..).unwrap_or_default();
            last_bytes[..remainder.len()].copy_from_slice(remainder);
        }
        let last_count = message.count_blocks::<IS_PADDED>() - whole_count;
        if IS_PADDED {
            last_bytes[length % BLOCK_BYTES] = 0x80;
            last[last_count - 1][56..].copy_from_slice(&(length as u64 * 8).to_be_bytes());
        }
        Self { words, first, middle, last, last_range: first_block.saturating_sub(whole_count)..last_count }
    }

    /// Returns the remaining blocks, as three runs.
    #[inline]
    pub fn get_runs(&self) -> [&[Block]; 3] {
        [self.first.as_slice(), self.middle, &self.last[self.last_range.clone()]]
    }

    /// Drops the next `block_count` blocks, which the caller has compressed into `words`.
    #[cfg(target_arch = "x86_64")]
    pub fn skip_blocks(&mut self, mut block_count: usize) {
        block_count -= usize::from(block_count > 0 && self.first.take().is_some());
        let middle_count = block_count.min(self.middle.len());
        self.middle = &self.middle[middle_count..];
        self.last_range.start += block_count - middle_count;
    }

    /// Returns the state after the remaining blocks.
    #[inline]
    pub fn finish_portably(&self) -> [u32; 8] {
        let mut words = self.words;
        self.get_runs().into_iter().filter(|run| !run.is_empty()).for_each(|run| compress256(&mut words, run));
        words
    }
}
