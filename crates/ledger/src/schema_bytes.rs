//! A schema in Arrow's own stable encoding, for `#[serde(with = "schema_bytes")]`.

use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use arrow::ipc::convert::fb_to_schema;
use arrow::ipc::writer::StreamWriter;
use arrow::ipc::{Message, root_as_message_with_opts};
use flatbuffers::VerifierOptions;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

/// The verifier counts some bytes more than once, such as the layouts that all fields share.
const MOST_GROWTH: usize = 6;

/// A field and its type are two tables, and no writer fits both in less than twice this.
const LEAST_TABLE_BYTES: usize = 12;

/// A mark, and then the length of the message.
const PREFIX_BYTES: usize = 8;

/// Writes a schema.
pub fn serialize<S: Serializer>(schema: &SchemaRef, out: S) -> Result<S::Ok, S::Error> {
    let bytes = StreamWriter::try_new(Vec::new(), schema).and_then(StreamWriter::into_inner);
    bytes.map_err(ser::Error::custom)?.serialize(out)
}

/// Reads a schema.
pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<SchemaRef, D::Error> {
    let bytes = Vec::<u8>::deserialize(from)?;
    let message = verified_message(bytes.get(PREFIX_BYTES..).unwrap_or_default());
    let schema = message.map_err(de::Error::custom)?.header_as_schema();
    Ok(fb_to_schema(schema.ok_or_else(|| de::Error::custom("it is not a schema"))?).into())
}

/// The header of an Arrow message, if decoding it takes memory in proportion to its length.
///
/// The parts of a header refer to one another, and each reference is decoded anew. A few kilobytes
/// that name the same field again and again would become gigabytes.
pub fn verified_message(header: &[u8]) -> Result<Message<'_>, ArrowError> {
    let limits = VerifierOptions {
        max_tables: header.len() / LEAST_TABLE_BYTES,
        max_apparent_size: header.len().saturating_mul(MOST_GROWTH),
        ..VerifierOptions::default()
    };
    root_as_message_with_opts(&limits, header)
        .map_err(|_| ArrowError::IpcError("a header is malformed, or repeats its own bytes".into()))
}
