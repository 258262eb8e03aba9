//! The blocks of an Avro file, each of which must hold just the records that it counts.
//!
//! The library's own reader of files checks neither that nor a block's marker, and never returns
//! from a block that has bytes to spare. So it is given each block as one message, a list of records.

use std::fmt::Display;
use std::io::{self, BufRead, BufReader, Read};

use arrow::array::{Array, AsArray, StructArray, new_null_array};
use arrow::datatypes::{DataType, Field, Fields};
use arrow_avro::compression::CompressionCodec;
use arrow_avro::reader::{Decoder, ReaderBuilder, read_header_info};
use arrow_avro::schema::{AvroSchema, Fingerprint, SchemaStore};
use flate2::read::DeflateDecoder;
use serde_json::{Value, json};
use skyweave_error::{Error, Result, contain, invalid};

use crate::batch::BATCH_BYTES;
use crate::input::{Contents, InputFile};

/// An alert with its images takes about 80 kB.
const ROWS_AT_ONCE: usize = 256;

/// How a message starts whose schema has the fingerprint 0.
const MESSAGE_START: &[u8] = b"\xc3\x01\0\0\0\0\0\0\0\0";

type Cause = Box<dyn std::error::Error>;

/// A file whose header has been read.
pub(super) struct Container {
    /// The fields of its records.
    pub(super) fields: Fields,
    /// Their schema.
    pub(super) record: Value,
    file: InputFile,
    contents: BufReader<Contents>,
    decoder: Decoder,
    codec: Option<CompressionCodec>,
    /// What each block ends in.
    marker: [u8; 16],
}

impl Container {
    pub(super) fn open(file: &InputFile) -> Result<Self> {
        let mut contents = BufReader::with_capacity(1 << 16, file.contents()?);
        let open = || -> Result<Self, Cause> {
            let header = read_header_info(&mut contents)?;
            let mut record: Value = serde_json::from_str(&header.writer_schema()?.json_string)?;
            divide_full_names(&mut record);
            let empty = take_empty_fields(&mut record);
            let list = json!({"name": "records", "type": {"type": "array", "items": record}});
            let block = json!({"type": "record", "name": "skyweave_block", "fields": [list]});
            let mut schemas = SchemaStore::new();
            schemas.set(Fingerprint::Rabin(0), AvroSchema::new(block.to_string()))?;
            let builder = ReaderBuilder::new().with_batch_size(ROWS_AT_ONCE);
            let decoder = builder.with_writer_schema_store(schemas).build_decoder()?;
            let mut fields = if let DataType::List(item) = decoder.schema().field(0).data_type()
                && let DataType::Struct(fields) = item.data_type()
                && !item.is_nullable()
            {
                fields.to_vec()
            } else {
                return Err("its values are not records".into());
            };
            for (at, name) in empty {
                fields.insert(at, Field::new(name, DataType::Null, true).into());
            }
            let fields = fields.into();
            let (codec, marker) = (header.compression()?, header.sync());
            Ok(Self { fields, record, file: file.clone(), contents, decoder, codec, marker })
        };
        contain(open).map_err(|cause| {
            invalid!(
                "{file} is not an Avro file with a sound schema ({cause:.200}); copy it again or, \
                 if it is a bare message from Kafka, write it to a file together with its schema"
            )
        })
    }

    /// The records of the next few blocks, unless the file has ended.
    pub(super) fn next_records(&mut self) -> Result<Option<StructArray>> {
        let (file, mut rows, mut bytes) = (&self.file.clone(), 0, 0);
        while rows < ROWS_AT_ONCE as u64
            && bytes < BATCH_BYTES
            && !self.decoder.batch_is_full()
            && let Some((count, message)) =
                self.next_block().map_err(|cause| file.unreadable(&cause))?
        {
            let used = contain(|| self.decoder.decode(&message));
            if used.ok() != Some(message.len()) {
                return Err(damaged(file, MISCOUNTED));
            }
            (rows, bytes) = (rows + count, bytes + message.len());
        }
        let blocks = contain(|| self.decoder.flush()).map_err(|cause| damaged(file, cause))?;
        let records = blocks.map(|all| all.column(0).as_list::<i32>().values().as_struct().clone());
        if records.as_ref().map_or(0, Array::len) as u64 != rows {
            return Err(damaged(file, MISCOUNTED));
        }
        let with_empty_fields = |records: StructArray| {
            let mut decoded = records.columns().iter().cloned();
            let columns = self.fields.iter().filter_map(|field| match field.data_type() {
                DataType::Null => Some(new_null_array(&DataType::Null, records.len())),
                _ => decoded.next(),
            });
            StructArray::try_new(self.fields.clone(), columns.collect(), None)
        };
        records.map(with_empty_fields).transpose().map_err(|cause| damaged(file, cause))
    }

    /// How many records the next block counts, and the block as a message.
    fn next_block(&mut self) -> io::Result<Option<(u64, Vec<u8>)>> {
        if self.contents.fill_buf()?.is_empty() {
            return Ok(None);
        }
        // A list is written as a block is: its count and its items. A count of zero ends it.
        let mut message = MESSAGE_START.to_vec();
        let count = self.read_count(&mut message)?;
        let (bytes, mut stored) = (self.read_count(&mut Vec::new())?, Vec::new());
        (&mut self.contents).take(bytes).read_to_end(&mut stored)?;
        let mut marker = [0; 16];
        self.contents.read_exact(&mut marker)?;
        if marker != self.marker {
            return Err(corrupt("a block does not end in the file's marker"));
        }
        unpack(self.codec, &stored, &mut message).map_err(corrupt)?;
        message.extend((count > 0).then_some(0));
        Ok(Some((count, message)))
    }

    /// Reads a number that may not be negative, and adds its bytes to `written`.
    fn read_count(&mut self, written: &mut Vec<u8>) -> io::Result<u64> {
        let (mut zigzag, mut byte) = (0, [0]);
        for shift in (0..63).step_by(7) {
            self.contents.read_exact(&mut byte)?;
            written.extend(byte);
            zigzag |= u64::from(byte[0] & 0x7f) << shift;
            if zigzag % 2 == 1 {
                break;
            } else if byte[0] < 0x80 {
                return Ok(zigzag / 2);
            }
        }
        Err(corrupt("a block has no sound length"))
    }
}

const MISCOUNTED: &str = "a block does not hold just the records that it counts";

/// Adds the records of a block that is `stored` with `codec` to `message`.
fn unpack(
    codec: Option<CompressionCodec>,
    stored: &[u8],
    message: &mut Vec<u8>,
) -> Result<(), Cause> {
    match codec {
        None => message.extend(stored),
        Some(CompressionCodec::Deflate) => _ = DeflateDecoder::new(stored).read_to_end(message)?,
        Some(CompressionCodec::ZStandard) => zstd::stream::copy_decode(stored, message)?,
        Some(CompressionCodec::Snappy) => {
            let (packed, sum) = stored.split_last_chunk().ok_or("a block has no checksum")?;
            let records = snap::raw::Decoder::new().decompress_vec(packed)?;
            if crc32fast::hash(&records) != u32::from_be_bytes(*sum) {
                return Err("a block does not agree with its checksum".into());
            }
            message.extend(records);
        }
        Some(other) => {
            return Err(
                format!("only deflate, snappy and zstandard are read, not {other:?}").into()
            );
        }
    }
    Ok(())
}

/// Takes out of a `record`'s schema the fields of the type `null`, and gives their places and names.
/// They have no bytes, and the library cannot put them in a structure.
fn take_empty_fields(record: &mut Value) -> Vec<(usize, String)> {
    let Some(fields) = record.get_mut("fields").and_then(Value::as_array_mut) else {
        return Vec::new();
    };
    let name_if_empty = |field: &Value| {
        let is_empty = field["type"] == "null" || field["type"]["type"] == "null";
        field["name"].as_str().filter(|_| is_empty).map(str::to_owned)
    };
    let empty = (0..).zip(&*fields).filter_map(|(at, field)| Some((at, name_if_empty(field)?)));
    let empty = empty.collect();
    fields.retain(|field| name_if_empty(field).is_none());
    empty
}

/// Gives each type that is defined under a full name, as Rubin's are, a namespace and a short name.
/// The standard makes those the same, but the library finds only the second again.
fn divide_full_names(schema: &mut Value) {
    match schema {
        Value::Array(parts) => parts.iter_mut().for_each(divide_full_names),
        Value::Object(members) => {
            let text = |key: &str| members.get(key).and_then(Value::as_str);
            if matches!(text("type"), Some("record" | "error" | "enum" | "fixed"))
                && let Some((space, name)) = text("name").and_then(|name| name.rsplit_once('.'))
            {
                let parts = [("namespace".into(), space.into()), ("name".into(), name.into())];
                members.extend(parts);
            }
            for key in ["type", "fields", "items", "values"] {
                members.get_mut(key).into_iter().for_each(divide_full_names);
            }
        }
        _ => {}
    }
}

fn corrupt(cause: impl Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, cause.to_string())
}

pub(super) fn damaged(file: &InputFile, cause: impl Display) -> Error {
    invalid!("cannot read the records of {file} ({:.200}); copy it again", cause.to_string())
}
