//! A segment as a file in Arrow's streaming format, with the checksum of its bytes in its name.

use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::StreamWriter;
use skyweave_error::{Error, Result, contain, invalid};
use skyweave_store::{SegmentId, batch_bytes};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Place, blocking};

pub(crate) const FOLDER: &str = "segments";

/// The 64-bit XXH3 of `bytes`, in hexadecimal.
pub(crate) fn checksum(bytes: &[u8]) -> String {
    format!("{:016x}", xxh3_64(bytes))
}

/// How the name of any file of a segment begins.
pub(crate) fn stem(id: SegmentId) -> String {
    format!("{id}.")
}

fn name(id: SegmentId, bytes: &[u8]) -> String {
    format!("{}{}.arrows", stem(id), checksum(bytes))
}

/// Writes a segment, and gives its file's name and size.
pub(crate) async fn write(
    place: &Place,
    id: SegmentId,
    rows: RecordBatch,
) -> Result<(String, u64)> {
    let encode = move || {
        let bytes = encode(&rows).map_err(Error::internal)?;
        Ok((name(id, &bytes), bytes))
    };
    let (name, bytes) = blocking(encode).await?;
    let size = bytes.len() as u64;
    place.write(&format!("{FOLDER}/{name}"), bytes).await.map(|()| (name, size))
}

/// The rows in the file called `name`. If it is missing or damaged, the input is invalid.
pub(crate) async fn read(place: &Place, id: SegmentId, name: &str) -> Result<RecordBatch> {
    let path = format!("{FOLDER}/{name}");
    let refuse = |problem| {
        invalid!("{place}/{path} {problem}; back up to there again, or use another back-up")
    };
    let bytes = place.read(&path).await?.ok_or_else(|| refuse("is missing"))?;
    let name = name.to_owned();
    let decode = move || Ok((self::name(id, &bytes) == name).then(|| decode(bytes.into())));
    let sound = blocking(decode).await?.ok_or_else(|| refuse("fails its checksum"))?;
    sound.ok_or_else(|| refuse("holds no segment"))
}

fn encode(rows: &RecordBatch) -> Result<Vec<u8>, ArrowError> {
    let bytes = Vec::with_capacity(batch_bytes(rows) + batch_bytes(rows) / 16 + 4096);
    let mut writer = StreamWriter::try_new(bytes, rows.schema_ref())?;
    writer.write(rows)?;
    writer.into_inner()
}

fn decode(mut bytes: Buffer) -> Option<RecordBatch> {
    contain(|| StreamDecoder::new().decode(&mut bytes)).ok()?
}
