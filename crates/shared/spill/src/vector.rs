//! The containers.

use std::io;
use std::ops::{Deref, DerefMut};

use allocator_api2::vec::{IntoIter, Vec};
use bytes::Bytes;

use crate::allocator::SpillAllocator;

/// A `Vec` that is on the heap while the process is below its limit, and otherwise in a temporary file.
#[derive(Clone, Debug)]
pub struct SpillVec<T>(Vec<T, SpillAllocator>);

impl<T> SpillVec<T> {
    /// Creates an empty vector.
    pub const fn new() -> Self {
        Self(Vec::new_in(SpillAllocator))
    }

    /// Creates an empty vector with room for `capacity` elements.
    pub fn with_capacity(capacity: usize) -> Self {
        Self(Vec::with_capacity_in(capacity, SpillAllocator))
    }
}

impl<T: Copy> SpillVec<T> {
    /// Appends `elements` with one copy.
    #[inline]
    pub fn extend_from_slice(&mut self, elements: &[T]) {
        self.0.reserve(elements.len());
        self.0.spare_capacity_mut()[..elements.len()].write_copy_of_slice(elements);
        // SAFETY: the line above has initialized these elements.
        unsafe { self.0.set_len(self.0.len() + elements.len()) };
    }
}

impl<T> Default for SpillVec<T> {
    fn default() -> Self {
        Self::new()
    }
}

impl<T> Deref for SpillVec<T> {
    type Target = Vec<T, SpillAllocator>;

    #[inline]
    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<T> DerefMut for SpillVec<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl<T> AsRef<[T]> for SpillVec<T> {
    fn as_ref(&self) -> &[T] {
        &self.0
    }
}

impl<T: PartialEq, Other: AsRef<[T]>> PartialEq<Other> for SpillVec<T> {
    fn eq(&self, other: &Other) -> bool {
        self.as_ref() == other.as_ref()
    }
}

impl<T: Eq> Eq for SpillVec<T> {}

impl<T> Extend<T> for SpillVec<T> {
    #[inline]
    fn extend<I: IntoIterator<Item = T>>(&mut self, elements: I) {
        self.0.extend(elements);
    }
}

impl<T> FromIterator<T> for SpillVec<T> {
    fn from_iter<I: IntoIterator<Item = T>>(elements: I) -> Self {
        let elements = elements.into_iter();
        let mut vector = Self::with_capacity(elements.size_hint().0);
        elements.for_each(|element| vector.push(element));
        vector
    }
}

impl<T> IntoIterator for SpillVec<T> {
    type Item = T;
    type IntoIter = IntoIter<T, SpillAllocator>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl<'a, T> IntoIterator for &'a SpillVec<T> {
    type Item = &'a T;
    type IntoIter = std::slice::Iter<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.iter()
    }
}

impl From<SpillVec<u8>> for Bytes {
    fn from(vector: SpillVec<u8>) -> Self {
        Self::from_owner(vector)
    }
}

impl io::Write for SpillVec<u8> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.extend_from_slice(bytes);
        crate::check_space().map(|()| bytes.len()).map_err(io::Error::other)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A `String` in a [`SpillVec`].
#[derive(Clone, Debug, Default)]
pub struct SpillString(SpillVec<u8>);

impl SpillString {
    /// Appends `text`.
    pub fn push_str(&mut self, text: &str) {
        self.0.extend_from_slice(text.as_bytes());
    }
}

impl Deref for SpillString {
    type Target = str;

    #[inline]
    fn deref(&self) -> &str {
        // SAFETY: only whole strings are appended.
        unsafe { str::from_utf8_unchecked(&self.0) }
    }
}
