//! A parcel: a note, or an error in its place, and any Arrow batches that go with it.

use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::StreamWriter;
use arrow_flight::FlightData;
use serde::Serialize;
use serde::de::DeserializeOwned;
use skyweave_error::{Error, Result, invalid};
use skyweave_store::batch_bytes;

/// The first byte of every note. Two processes that differ in it refuse each other.
const PROTOCOL: u8 = 2;

/// Packs a note and its batches. Neighbouring batches with one schema share an Arrow stream.
pub(crate) fn pack(note: &impl Serialize, batches: &[RecordBatch]) -> Result<FlightData> {
    let mut body = Vec::with_capacity(batches.iter().map(|batch| batch_bytes(batch) + 2048).sum());
    let mut stream_ends = Vec::new();
    for alike in batches.chunk_by(|a, b| a.schema_ref() == b.schema_ref()) {
        let mut writer =
            StreamWriter::try_new(&mut body, alike[0].schema_ref()).map_err(Error::internal)?;
        alike.iter().try_for_each(|batch| writer.write(batch)).map_err(Error::internal)?;
        writer.finish().map_err(Error::internal)?;
        stream_ends.push(body.len());
    }
    let label = postcard::to_extend(&Result::<_>::Ok((stream_ends, note)), vec![PROTOCOL])
        .map_err(Error::internal)?;
    Ok(FlightData::new().with_app_metadata(label).with_data_body(body))
}

/// The parcel itself, or one that carries the error to the other end.
pub(crate) fn or_error(parcel: Result<FlightData>) -> FlightData {
    parcel.unwrap_or_else(|error| {
        let label = postcard::to_extend(&Result::<()>::Err(error), vec![PROTOCOL]);
        FlightData::new().with_app_metadata(label.unwrap_or_default())
    })
}

/// A parcel's note and batches, or the error that it carries.
type Contents<Note> = Result<(Note, Vec<RecordBatch>)>;

/// The contents of a parcel. One that cannot be read makes the call unavailable.
pub(crate) fn unpack<Note: DeserializeOwned>(parcel: FlightData) -> Contents<Note> {
    open(parcel).map_err(Error::Unavailable)?
}

/// The contents of a parcel, or why it cannot be read. That is no verdict of its sender's.
pub(crate) fn open<Note: DeserializeOwned>(parcel: FlightData) -> Result<Contents<Note>, String> {
    let [PROTOCOL, label @ ..] = &parcel.app_metadata[..] else {
        return Ok(Err(invalid!(
            "the other end does not speak protocol {PROTOCOL}; use the same release of Skyweave at both"
        )));
    };
    let (stream_ends, note): (Vec<usize>, Note) =
        match postcard::from_bytes(label).map_err(garbled)? {
            Ok(label) => label,
            Err(error) => return Ok(Err(error)),
        };
    let (body, mut batches, mut start) = (Buffer::from(parcel.data_body), Vec::new(), 0);
    for end in stream_ends {
        if end < start || end > body.len() {
            return Err(garbled("a stream lies outside its parcel"));
        }
        read_stream(body.slice_with_length(start, end - start), &mut batches).map_err(garbled)?;
        start = end;
    }
    Ok(Ok((note, batches)))
}

fn read_stream(mut stream: Buffer, batches: &mut Vec<RecordBatch>) -> Result<(), ArrowError> {
    let mut decoder = StreamDecoder::new();
    while !stream.is_empty() {
        batches.extend(decoder.decode(&mut stream)?);
    }
    decoder.finish()
}

fn garbled(cause: impl std::fmt::Display) -> String {
    format!("a message was garbled ({cause}); try again")
}
