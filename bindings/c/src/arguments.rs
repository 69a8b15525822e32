//! Checked conversion of pointer arguments.

use std::ffi::{CStr, c_char};
use std::fmt::Display;

use crate::status::{CbbStatus, Failure};

pub(crate) fn create_argument_error(name: &str, cause: impl Display) -> Failure {
    Failure::new(CbbStatus::InvalidArgument, format!("invalid argument {name}: {cause}"))
}

pub(crate) fn require_argument<T>(value: Option<T>, name: &str) -> Result<T, Failure> {
    value.ok_or_else(|| create_argument_error(name, "it is null"))
}

/// # Safety
/// `text` is null or a NUL-terminated string that lives for `'a`.
pub(crate) unsafe fn read_optional_text<'a>(text: *const c_char, name: &str) -> Result<Option<&'a str>, Failure> {
    if text.is_null() {
        return Ok(None);
    }
    // SAFETY: `text` is not null, and the caller guarantees the rest.
    let text = unsafe { CStr::from_ptr(text) };
    text.to_str().map(Some).map_err(|error| create_argument_error(name, error))
}

/// # Safety
/// As for [`read_optional_text`].
pub(crate) unsafe fn read_text<'a>(text: *const c_char, name: &str) -> Result<&'a str, Failure> {
    // SAFETY: the contract is the same.
    require_argument(unsafe { read_optional_text(text, name) }?, name)
}

/// # Safety
/// `items` is null or points to `item_count` values that live for `'a`.
pub(crate) unsafe fn read_slice<'a, T>(items: *const T, item_count: usize, name: &str) -> Result<&'a [T], Failure> {
    if item_count == 0 {
        return Ok(&[]);
    }
    if items.is_null() || item_count > isize::MAX as usize / size_of::<T>() {
        return Err(create_argument_error(name, format!("address={items:?}, count={item_count}")));
    }
    // SAFETY: `items` is not null, the size does not overflow, and the caller guarantees the rest.
    Ok(unsafe { std::slice::from_raw_parts(items, item_count) })
}
