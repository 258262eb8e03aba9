//! The bytes of entries, checkpoints and messages, to which a release can add fields.
//!
//! Values are written by `postcard`, with one addition: the fields of a struct or of a variant are
//! preceded by their length in bytes. A field's tag is its place in that frame. So a reader passes
//! over any later fields that it does not know, and gives those that are absent their `#[serde(default)]`.
//!
//! | change | may two releases differ so? |
//! |---|---|
//! | add a field with `#[serde(default)]` at the end | yes |
//! | add a variant at the end | yes, but a reader that does not know it fails |
//! | rename a field, a variant or a type | yes |
//! | remove or move either, or change its type | no |
//!
//! These have no frame, and so can never gain a field: a plain tuple, a variant without fields, a struct
//! with one unnamed field, and a struct with `#[serde(rename = "packed")]`. That saves a byte for each
//! of the small values that come by the million.
//!
//! journal/0751-fields-that-can-be-added.md compares this with the libraries that do the same.

pub mod golden;
mod reader;
#[cfg(test)]
mod tests;
mod writer;

pub use postcard::Error;
pub use reader::{from_bytes, take_from_bytes};
pub use writer::{to_bytes, to_extend, to_lasting_bytes};

type Result<T> = std::result::Result<T, Error>;

/// Whether the struct or the enum that serde calls `name` has frames. Those of `std` never change.
#[inline]
fn is_framed(name: &str) -> bool {
    !matches!(name, "packed" | "Duration" | "Range" | "RangeInclusive" | "Result")
}
