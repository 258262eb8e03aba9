//! A short encoding for schemas whose columns are all numbers, flags, times or text.
//!
//! Arrow's own takes about 50 bytes a column, which is a quarter of a camera's batch. A pipeline sends
//! the same few schemas again and again, so each is decoded once and then shared. Only messages use
//! this, and nothing stores it. Use it with `#[serde(with = "plain_schema")]`, which takes any schema.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef, TimeUnit};
use parking_lot::Mutex;
use serde::de::value::SeqDeserializer;
use serde::{Deserialize, Deserializer, Serializer, de};
use skyweave_ledger::schema_bytes;

/// The first byte. Arrow's encoding begins with 0xff.
pub const MARK: u8 = 1;

/// A type is written as its place here.
static TYPES: [DataType; 17] = {
    use DataType::*;
    [
        Float32,
        Float64,
        Int64,
        UInt64,
        Boolean,
        Utf8,
        Int32,
        UInt32,
        Int16,
        UInt16,
        Int8,
        UInt8,
        Date32,
        Timestamp(TimeUnit::Nanosecond, None),
        Timestamp(TimeUnit::Microsecond, None),
        Timestamp(TimeUnit::Millisecond, None),
        Timestamp(TimeUnit::Second, None),
    ]
};

const MOST_BYTES: usize = 32 << 10;
const MOST_REMEMBERED: usize = 64;

/// A column, or an item of its metadata, takes some fifteen times this once it is decoded. A shorter
/// encoding is padded, so that a stranger's cannot grow by more.
const LEAST_BYTES_OF_AN_ITEM: usize = 10;

/// The schemas that were decoded lately, by their encodings.
static KNOWN: Mutex<BTreeMap<Box<[u8]>, SchemaRef>> = Mutex::new(BTreeMap::new());

/// A name, a type, whether it may be null, and the metadata in order.
type Column<'a> = (&'a str, u8, bool, Vec<(&'a str, &'a str)>);

fn least_bytes(columns: &[Column<'_>]) -> usize {
    LEAST_BYTES_OF_AN_ITEM * columns.iter().fold(1, |items, column| items + 1 + column.3.len())
}

fn column_of(field: &FieldRef) -> Option<Column<'_>> {
    let kind = TYPES.iter().position(|kind| kind == field.data_type())?;
    let mut metadata =
        Vec::from_iter(field.metadata().iter().map(|(key, value)| (key.as_str(), value.as_str())));
    metadata.sort_unstable();
    Some((field.name(), kind as u8, field.is_nullable(), metadata))
}

/// Whether a column of this type has a short encoding.
pub fn has_type(kind: &DataType) -> bool {
    TYPES.contains(kind)
}

/// The short encoding of `schema`, if it has one.
pub fn encode(schema: &Schema) -> Option<Vec<u8>> {
    let mut columns = Vec::with_capacity(schema.fields().len());
    for field in schema.fields() {
        columns.push(column_of(field)?);
    }
    let mut bytes = Vec::with_capacity(2 * least_bytes(&columns));
    bytes.push(MARK);
    let mut bytes = postcard::to_extend(&columns, bytes).ok()?;
    bytes.resize(bytes.len().max(least_bytes(&columns)), 0);
    (bytes.len() <= MOST_BYTES && schema.metadata().is_empty()).then_some(bytes)
}

/// The schema that a stranger's `bytes` stand for, unless they are malformed.
pub fn decode(bytes: &[u8]) -> Option<SchemaRef> {
    // Nobody waits for this lock, for a forked child may find it held for ever.
    if let Some(known) = KNOWN.try_lock().and_then(|known| known.get(bytes).cloned()) {
        return Some(known);
    }
    let encoded = bytes.strip_prefix(&[MARK]).filter(|_| bytes.len() <= MOST_BYTES)?;
    let columns: Vec<Column<'_>> = postcard::from_bytes(encoded).ok()?;
    if bytes.len() < least_bytes(&columns) {
        return None;
    }
    let field = |(name, kind, is_nullable, metadata): Column<'_>| {
        let metadata = metadata.into_iter().map(|(key, value)| (key.to_owned(), value.to_owned()));
        let field = Field::new(name, TYPES.get(usize::from(kind))?.clone(), is_nullable);
        Some(field.with_metadata(HashMap::from_iter(metadata)))
    };
    let schema = Arc::new(Schema::new(columns.into_iter().map(field).collect::<Option<Vec<_>>>()?));
    if let Some(mut known) = KNOWN.try_lock() {
        if known.len() == MOST_REMEMBERED {
            known.clear();
        }
        known.insert(bytes.into(), schema.clone());
    }
    Some(schema)
}

/// Writes a schema in the short encoding, or else in Arrow's.
pub(crate) fn serialize<S: Serializer>(schema: &SchemaRef, out: S) -> Result<S::Ok, S::Error> {
    match encode(schema) {
        Some(bytes) => out.serialize_bytes(&bytes),
        None => schema_bytes::serialize(schema, out),
    }
}

/// Reads a schema in either encoding.
pub(crate) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<SchemaRef, D::Error> {
    let bytes = <&[u8]>::deserialize(from)?;
    if bytes.first() == Some(&MARK) {
        return decode(bytes).ok_or_else(|| de::Error::custom("a schema is malformed"));
    }
    schema_bytes::deserialize(SeqDeserializer::<_, D::Error>::new(bytes.iter().copied()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Heading;

    #[test]
    fn a_schema_comes_back_whole_in_either_encoding() {
        let notes = HashMap::from([("unit".into(), "deg".into()), ("ucd".into(), String::new())]);
        let field = |kind: &DataType| Field::new("é", kind.clone(), kind.is_floating());
        let plain = Schema::new(Vec::from_iter(TYPES.iter().map(field)));
        let noted = Schema::new(vec![field(&DataType::Float64).with_metadata(notes.clone())]);
        let nested = Schema::new(vec![field(&DataType::new_list(DataType::Int8, true))]);
        let cases = [plain.clone(), noted, Schema::empty(), nested, plain.with_metadata(notes)];
        assert_eq!(
            cases.each_ref().map(|of| encode(of).is_some()),
            [true, true, true, false, false]
        );
        for schema in cases.map(Arc::new) {
            let heading = Heading { schema: schema.clone(), names: Default::default() };
            let bytes = postcard::to_stdvec(&heading).unwrap();
            assert_eq!(postcard::from_bytes::<Heading>(&bytes).unwrap().schema, schema);
        }
    }

    #[test]
    fn many_columns_in_few_bytes_are_refused() {
        let nameless = Schema::new(vec![Field::new("", DataType::Int8, true); 1000]);
        let padded = encode(&nameless).unwrap();
        assert!(decode(&padded).is_some() && decode(&padded[..5000]).is_none());
    }
}
