//! Has serde copy shared bytes whole, and not one at a time. Use it with `#[serde(with = "whole_bytes")]`.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serializer};

/// Writes them.
pub fn serialize<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(bytes)
}

/// Reads them. In JSON they are a list of numbers.
pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Arc<[u8]>, D::Error> {
    if from.is_human_readable() {
        return Arc::deserialize(from);
    }
    <&[u8]>::deserialize(from).map(Arc::from)
}
