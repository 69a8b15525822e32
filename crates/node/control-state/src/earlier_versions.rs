//! Decodes the control state of the earlier format versions.

use cbb_expiry::Version3ExpirySet;
use serde::de::Visitor;
use serde::{Deserialize, Deserializer};

use crate::{ControlState, Imports, RevocationHeads};

/// The state of format version 1, which ends with `restorations`.
pub type Version1State = TruncatedState<14>;
/// The state of format version 2, which ends with `fixed_locations`.
pub type Version2State = TruncatedState<19>;

/// The state of format version 3, whose fields after `lineage` are `expiry_set`, `imports` and `revocation_heads`.
#[derive(Deserialize)]
pub struct Version3State(TruncatedState<21>, Version3ExpirySet, Imports, RevocationHeads);

impl From<Version3State> for ControlState {
    fn from(Version3State(state, Version3ExpirySet(expiry_set), imports, revocation_heads): Version3State) -> Self {
        Self { expiry_set, imports, revocation_heads, ..state.into() }
    }
}

/// A [`ControlState`] that is decoded from its first `FIELD_COUNT` fields. The others get their `#[serde(default)]`.
pub struct TruncatedState<const FIELD_COUNT: usize>(ControlState);

impl<const FIELD_COUNT: usize> From<TruncatedState<FIELD_COUNT>> for ControlState {
    fn from(state: TruncatedState<FIELD_COUNT>) -> Self {
        state.0
    }
}

impl<'de, const FIELD_COUNT: usize> Deserialize<'de> for TruncatedState<FIELD_COUNT> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        ControlState::deserialize(TruncatingDeserializer { deserializer, field_count: FIELD_COUNT }).map(Self)
    }
}

/// Ends a struct after `field_count` fields. Postcard stores no field count, so it cannot tell by itself.
struct TruncatingDeserializer<D> {
    deserializer: D,
    field_count: usize,
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for TruncatingDeserializer<D> {
    type Error = D::Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.deserializer.deserialize_tuple(self.field_count, visitor)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit unit_struct
        newtype_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}
