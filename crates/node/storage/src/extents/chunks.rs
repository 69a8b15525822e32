//! The bytes of an object, in the buffers in which they were encoded. One contiguous buffer would
//! take a copy and fresh pages for every object (`journal/decisions/archive-speed.md`).

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;

/// The concatenation of buffers, each stored with its offset.
#[derive(Debug, Clone, Default)]
pub struct Chunks(Vec<(usize, Bytes)>);

impl<T: Into<Bytes>> From<T> for Chunks {
    fn from(bytes: T) -> Self {
        Self(vec![(0, bytes.into())])
    }
}

impl Chunks {
    /// Appends `bytes`.
    pub fn push(&mut self, bytes: Bytes) {
        self.0.push((self.get_length(), bytes));
    }

    /// Returns the total length.
    pub fn get_length(&self) -> usize {
        self.0.last().map_or(0, |(offset, bytes)| offset + bytes.len())
    }

    /// Returns the buffers in order.
    pub fn iter(&self) -> impl Iterator<Item = &Bytes> {
        self.0.iter().map(|(_, bytes)| bytes)
    }

    /// Returns the parts of the buffers that lie in `range`.
    pub fn iter_range(&self, range: Range<usize>) -> impl Iterator<Item = &[u8]> {
        let Range { start, end } = range;
        let chunks = self.0[self.0.partition_point(|(offset, bytes)| offset + bytes.len() <= start)..].iter();
        (chunks.take_while(move |(offset, _)| *offset < end))
            .map(move |(offset, bytes)| &bytes[start.saturating_sub(*offset)..bytes.len().min(end - offset)])
    }

    /// Returns the bytes of `range` that exist. They are copied if they span buffers.
    pub fn read_range(&self, range: Range<usize>) -> Cow<'_, [u8]> {
        let mut parts = self.iter_range(range);
        let first = Cow::from(parts.next().unwrap_or_default());
        parts.fold(first, |mut bytes, part| {
            bytes.to_mut().extend_from_slice(part);
            bytes
        })
    }

    /// Whether the bytes of `range` are `expected`.
    pub fn matches_range(&self, range: Range<usize>, expected: &[u8]) -> bool {
        self.iter_range(range).try_fold(expected, |rest, part| rest.strip_prefix(part)).is_some_and(<[u8]>::is_empty)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_range_equals_that_of_the_concatenation() {
        let (mut chunks, whole) = (Chunks::default(), b"abcdefgh");
        ["", "abc", "", "d", "efgh"].into_iter().for_each(|part| chunks.push(part.into()));
        for (start, end) in (0..10).flat_map(|start| (start..10).map(move |end| (start, end))) {
            let expected = &whole[start.min(8)..end.min(8)];
            assert_eq!(chunks.read_range(start..end), expected);
            assert!(chunks.matches_range(start..end, expected));
            assert!(!chunks.matches_range(start..end, &[expected, b"x"].concat()));
            assert_eq!(chunks.matches_range(start..end, &expected.to_ascii_uppercase()), expected.is_empty());
        }
    }
}
