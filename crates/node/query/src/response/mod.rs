//! The answers that a node holds until their responses end, and the encoding of those responses.

pub(crate) mod body;
pub(crate) mod event_list;
pub(crate) mod file_export;
pub(crate) mod render;
pub(crate) mod slots;
