//! A schema in Arrow's own stable encoding, for `#[serde(with = "schema_bytes")]`.

use arrow::datatypes::SchemaRef;
use arrow::ipc::convert::try_schema_from_ipc_buffer;
use arrow::ipc::writer::StreamWriter;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

/// Writes a schema.
pub fn serialize<S: Serializer>(schema: &SchemaRef, out: S) -> Result<S::Ok, S::Error> {
    let bytes = StreamWriter::try_new(Vec::new(), schema).and_then(StreamWriter::into_inner);
    bytes.map_err(ser::Error::custom)?.serialize(out)
}

/// Reads a schema.
pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<SchemaRef, D::Error> {
    let bytes = Vec::<u8>::deserialize(from)?;
    try_schema_from_ipc_buffer(&bytes).map(SchemaRef::new).map_err(de::Error::custom)
}
