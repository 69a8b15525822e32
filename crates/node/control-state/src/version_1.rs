//! Decodes the control state of format version 1, which is a prefix of the current one's fields.

use serde::de::Visitor;
use serde::{Deserialize, Deserializer};

use crate::ControlState;

/// The number of fields of [`ControlState`] up to `restorations`.
const FIELD_COUNT: usize = 14;

/// A [`ControlState`] that is decoded from version 1. Its later fields get their `#[serde(default)]`.
pub struct Version1State(pub ControlState);

impl<'de> Deserialize<'de> for Version1State {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        ControlState::deserialize(TruncatingDeserializer(deserializer)).map(Self)
    }
}

/// Ends a struct after [`FIELD_COUNT`] fields. Postcard stores no field count, so it cannot tell by itself.
struct TruncatingDeserializer<D>(D);

impl<'de, D: Deserializer<'de>> Deserializer<'de> for TruncatingDeserializer<D> {
    type Error = D::Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.0.deserialize_tuple(FIELD_COUNT, visitor)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit unit_struct
        newtype_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}
