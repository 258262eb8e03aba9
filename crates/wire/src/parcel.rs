//! A parcel: a note, or an error in its place, and any Arrow batches that go with it.

use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use arrow::ipc::MetadataVersion;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use arrow_flight::FlightData;
use serde::Serialize;
use serde::de::DeserializeOwned;
use skyweave_encoding::{from_bytes, to_extend};
use skyweave_error::{Error, Result, contain, invalid};
use skyweave_store::batch_bytes;

use crate::declared::{Declared, Trust};
use crate::narrow::{Narrower, widen};
use crate::plain;

/// Far above the largest parcel that is ever made: a group of segments, or a piece of an answer.
pub(crate) const LARGEST_PARCEL_BYTES: usize = 1 << 30;

/// The first byte of every note. A release raises it by one if it only adds to the messages, as
/// [`skyweave_encoding`] allows, and by two if it changes them in any other way.
const PROTOCOL: u8 = 26;

/// So the release before this one and the release after it can both be understood.
fn is_understood(protocol: u8) -> bool {
    protocol.abs_diff(PROTOCOL) <= 1
}

/// Arrow's usual 64 would add about 600 bytes to every segment, however few its rows.
const ALIGNMENT_BYTES: usize = 8;

const USUAL_NOTE_BYTES: usize = 256;

/// Packs a note and its batches.
pub(crate) fn pack(note: &impl Serialize, batches: &[RecordBatch]) -> Result<FlightData> {
    pack_under(None, note, batches)
}

/// The same, for batches of a table whose `heading` the other end has had.
pub(crate) fn pack_under(
    heading: Option<&SchemaRef>,
    note: &impl Serialize,
    batches: &[RecordBatch],
) -> Result<FlightData> {
    let mut label = Vec::with_capacity(USUAL_NOTE_BYTES);
    label.push(PROTOCOL);
    let label = to_extend(&Result::<_>::Ok(note), label).map_err(Error::internal)?;
    let body = write_body(batches, heading).map_err(Error::internal)?;
    Ok(FlightData::new().with_app_metadata(label).with_data_body(body))
}

/// Unless all are [plain], neighbouring batches with one schema share an Arrow stream.
fn write_body(batches: &[RecordBatch], heading: Option<&SchemaRef>) -> Result<Vec<u8>, ArrowError> {
    if batches.is_empty() {
        return Ok(Vec::new());
    }
    let bytes: usize = batches.iter().map(|batch| batch_bytes(batch) * 33 / 32 + 2048).sum();
    let mut body = Narrower::with_capacity(bytes.min(LARGEST_PARCEL_BYTES));
    if let Some(schemas) = plain::schemas_of(batches, heading) {
        plain::write(batches, &schemas, &mut body)?;
        return Ok(body.finish());
    }
    for alike in batches.chunk_by(|a, b| a.schema_ref() == b.schema_ref()) {
        let options = IpcWriteOptions::try_new(ALIGNMENT_BYTES, false, MetadataVersion::V5)?;
        let mut writer =
            StreamWriter::try_new_with_options(&mut body, alike[0].schema_ref(), options)?;
        alike.iter().try_for_each(|batch| writer.write(batch))?;
        writer.finish()?;
    }
    Ok(body.finish())
}

/// The parcel itself, or one that carries the error to the other end.
pub(crate) fn or_error(parcel: Result<FlightData>) -> FlightData {
    parcel.unwrap_or_else(|error| {
        let label = to_extend(&Result::<()>::Err(error), vec![PROTOCOL]);
        FlightData::new().with_app_metadata(label.unwrap_or_default())
    })
}

/// A parcel's note and batches, or the error that it carries.
type Contents<Note> = Result<(Note, Vec<RecordBatch>)>;

/// The contents of a parcel, or why it cannot be read. That is no verdict of its sender's.
/// Its note may tell under which heading it was [packed](pack_under).
pub(crate) fn open<Note: DeserializeOwned>(
    parcel: FlightData,
    trust: Trust,
    heading_of: impl FnOnce(&Note) -> Option<SchemaRef>,
) -> Result<Contents<Note>, String> {
    let (&protocol, label) =
        parcel.app_metadata.split_first().ok_or_else(|| garbled("it is empty"))?;
    if !is_understood(protocol) {
        return Ok(Err(invalid!(
            "the other end speaks protocol {protocol}, and this Skyweave {PROTOCOL}; upgrade the older of the two"
        )));
    }
    let note = match contain(|| from_bytes(label)).map_err(garbled)? {
        Ok(note) => note,
        Err(error) => return Ok(Err(error)),
    };
    if parcel.data_body.is_empty() {
        return Ok(Ok((note, Vec::new())));
    }
    let streams = widen(&parcel.data_body, LARGEST_PARCEL_BYTES)
        .ok_or_else(|| garbled("its body is malformed or too large"))?;
    if plain::is_plain(&streams) {
        let heading = heading_of(&note);
        let batches =
            contain(|| plain::read(&streams, heading.as_ref()).ok_or("its rows are malformed"));
        return Ok(Ok((note, batches.map_err(garbled)?)));
    }
    Ok(read_streams(streams, trust).map_err(garbled)?.map(|batches| (note, batches)))
}

/// The batches of a stranger's Arrow streams, or the refusal of their size, or why they cannot be read.
pub(crate) fn read_streams(
    mut streams: Buffer,
    trust: Trust,
) -> Result<Result<Vec<RecordBatch>>, String> {
    let (mut each, mut declared) = (Vec::new(), Declared::default());
    while !streams.is_empty() {
        let length = contain(|| declared.add_first(&streams))?;
        each.push(streams.slice_with_length(0, length));
        streams = streams.slice(length);
    }
    if let Err(refusal) = declared.check(trust) {
        return Ok(Err(refusal));
    }
    contain(|| decode(each)).map(Ok)
}

/// It may panic, so it must be contained.
fn decode(streams: Vec<Buffer>) -> Result<Vec<RecordBatch>, ArrowError> {
    let mut batches = Vec::new();
    for mut stream in streams {
        let mut decoder = StreamDecoder::new();
        while !stream.is_empty() {
            batches.extend(decoder.decode(&mut stream)?);
        }
        decoder.finish()?;
    }
    Ok(batches)
}

fn garbled(cause: impl std::fmt::Display) -> String {
    format!("a message was garbled ({cause}); try again")
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{
        ArrayRef, Decimal128Array, Float32Array, Float64Array, Int64Array, StringArray,
        StringViewArray,
    };

    use super::*;

    const ROWS: i64 = 10_000;

    fn noise() -> impl Iterator<Item = i64> {
        (1..=ROWS).map(|row| (row * row).wrapping_mul(0x5851_f42d_4c95_7f2d))
    }

    fn table(column: ArrayRef) -> RecordBatch {
        RecordBatch::try_from_iter([("x", column)]).unwrap()
    }

    fn bytes_a_row(column: ArrayRef) -> f64 {
        pack(&(), &[table(column)]).unwrap().data_body.len() as f64 / ROWS as f64
    }

    #[test]
    fn the_next_releases_note_is_read_and_that_of_the_one_after_is_refused() {
        #[derive(Serialize)]
        struct Later(u8, u8, &'static str);
        #[derive(Debug, PartialEq, serde::Deserialize)]
        struct Today(u8, u8);
        let read = |protocol| {
            let note = to_extend(&Result::<_>::Ok(Later(1, 2, "new")), vec![protocol]).unwrap();
            let parcel = FlightData::new().with_app_metadata(note);
            open::<Today>(parcel, Trust::None, |_| None).unwrap().map(|(note, _)| note)
        };
        assert_eq!(read(PROTOCOL + 1), Ok(Today(1, 2)));
        for other in [PROTOCOL - 2, PROTOCOL + 2] {
            assert!(read(other).unwrap_err().to_string().contains("upgrade the older"));
        }
    }

    #[test]
    fn a_column_takes_little_more_than_the_bits_in_which_its_values_differ() {
        let ids = noise().map(|noise| (7 << 44) + (noise >> 44));
        assert!(bytes_a_row(Arc::new(Int64Array::from_iter_values(ids))) < 2.7);
        let degrees = noise().map(|noise| 266.0 + noise as f64 / 1e20);
        assert!(bytes_a_row(Arc::new(Float64Array::from_iter_values(degrees))) < 5.5);
        let magnitudes = noise().map(|noise| 20.0 + noise as f32 / 1e19);
        assert!(bytes_a_row(Arc::new(Float32Array::from_iter_values(magnitudes))) < 2.7);
        assert!(bytes_a_row(Arc::new(Int64Array::from_iter_values(noise()))) < 8.1);
    }

    #[test]
    fn batches_of_any_type_come_back_whole_sliced_or_empty() {
        let some = || noise().map(|noise| (noise % 7 != 0).then_some(noise >> 40));
        let nans = noise().map(|noise| f64::from_bits(f64::NAN.to_bits() | noise as u64 >> 20));
        let texts = || some().map(|number| number.map(|number| format!("Gaia DR3 {number}")));
        let columns: [ArrayRef; 5] = [
            Arc::new(Int64Array::from_iter(some())),
            Arc::new(Float64Array::from_iter_values(nans)),
            Arc::new(Decimal128Array::from_iter(some().map(|number| number.map(i128::from)))),
            Arc::new(StringArray::from_iter(texts())),
            Arc::new(StringViewArray::from_iter(texts())),
        ];
        let parts = |whole: RecordBatch| [whole.slice(3, 777), whole.slice(5, 0), whole];
        let batches: Vec<_> = columns.into_iter().map(table).flat_map(parts).collect();
        assert_eq!(open(pack(&7, &batches).unwrap(), Trust::None, |_| None), Ok(Ok((7, batches))));
    }
}
