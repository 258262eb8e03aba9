//! A parcel: a note, or an error in its place, and any Arrow batches that go with it.

use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::root_as_message;
use arrow::ipc::writer::StreamWriter;
use arrow_flight::FlightData;
use serde::Serialize;
use serde::de::DeserializeOwned;
use skyweave_error::{Error, Result, contain, invalid};
use skyweave_store::batch_bytes;

/// Far above the largest parcel that is ever made: a group of segments, or a piece of an answer.
pub(crate) const LARGEST_PARCEL_BYTES: usize = 1 << 30;

/// The first byte of every note. Two processes that differ in it refuse each other.
const PROTOCOL: u8 = 4;

/// Packs a note and its batches. Neighbouring batches with one schema share an Arrow stream.
pub(crate) fn pack(note: &impl Serialize, batches: &[RecordBatch]) -> Result<FlightData> {
    let bytes: usize = batches.iter().map(|batch| batch_bytes(batch) + 2048).sum();
    let mut body = Vec::with_capacity(bytes.min(LARGEST_PARCEL_BYTES));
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
    let (&protocol, label) =
        parcel.app_metadata.split_first().ok_or_else(|| garbled("it is empty"))?;
    if protocol != PROTOCOL {
        return Ok(Err(invalid!(
            "the other end speaks protocol {protocol}, and this Skyweave {PROTOCOL}; upgrade the older of the two"
        )));
    }
    let (stream_ends, note): (Vec<usize>, Note) =
        match contain(|| postcard::from_bytes(label)).map_err(garbled)? {
            Ok(label) => label,
            Err(error) => return Ok(Err(error)),
        };
    let (body, mut batches, mut start) = (Buffer::from(parcel.data_body), Vec::new(), 0);
    for end in stream_ends {
        if end < start || end > body.len() {
            return Err(garbled("a stream lies outside its parcel"));
        }
        let stream = body.slice_with_length(start, end - start);
        contain(|| read_stream(stream, &mut batches)).map_err(garbled)?;
        start = end;
    }
    Ok(Ok((note, batches)))
}

/// Adds the batches of a stranger's Arrow stream. It may panic, so it must be contained.
pub(crate) fn read_stream(
    mut stream: Buffer,
    batches: &mut Vec<RecordBatch>,
) -> Result<(), ArrowError> {
    check_sizes(&stream)?;
    let mut decoder = StreamDecoder::new();
    while !stream.is_empty() {
        batches.extend(decoder.decode(&mut stream)?);
    }
    decoder.finish()
}

/// The decoder allocates whatever a compressed buffer declares, copies each buffer that is out of
/// line even if all are the same bytes, and joins growing dictionaries. `pack` makes none of these.
fn check_sizes(mut stream: &[u8]) -> Result<(), ArrowError> {
    let refuse = |problem: &str| ArrowError::IpcError(problem.into());
    let mut take =
        |bytes: usize| stream.split_off(..bytes).ok_or_else(|| refuse("it is cut short"));
    loop {
        let &[0xff, 0xff, 0xff, 0xff, a, b, c, d] = take(8)? else {
            return Err(refuse("a mark is missing"));
        };
        let header = take(u32::from_le_bytes([a, b, c, d]) as usize)?;
        if header.is_empty() {
            return Ok(());
        }
        let message = root_as_message(header).map_err(|_| refuse("a header is malformed"))?;
        let (body, dictionary) =
            (take(message.bodyLength() as usize)?, message.header_as_dictionary_batch());
        let Some(batch) = message.header_as_record_batch().or_else(|| dictionary?.data()) else {
            continue;
        };
        let lengths = batch.buffers().into_iter().flatten().map(|buffer| buffer.length() as usize);
        if batch.compression().is_some()
            || dictionary.is_some_and(|dictionary| dictionary.isDelta())
            || lengths.fold(0, usize::saturating_add) > body.len()
        {
            return Err(refuse("a batch is compressed, or shares its bytes"));
        }
    }
}

fn garbled(cause: impl std::fmt::Display) -> String {
    format!("a message was garbled ({cause}); try again")
}
