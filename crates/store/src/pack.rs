//! A pack: the file that holds the segments of one request to stage.
//!
//! ```text
//! column | column | ... | directory | its length | its checksum | "SKYWPK" | format
//! ```
//!
//! Each column of each segment is an Arrow stream with a checksum of its own, so a match reads and
//! checks only the few columns that it needs, however wide the catalog is.

use std::fs::{File, Metadata};
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::sync::OnceLock;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::buffer::Buffer;
use serde::{Deserialize, Serialize};

use crate::mapped;

const MAGIC: &[u8; 6] = b"SKYWPK";
const FORMAT: u16 = 2;
const TRAILER_BYTES: usize = 24;

#[derive(Serialize, Deserialize)]
struct Segment {
    number: u32,
    columns: Vec<Column>,
}

#[derive(Serialize, Deserialize)]
struct Column {
    bytes: Range<usize>,
    checksum: u32,
    #[serde(skip)]
    decoded: OnceLock<ArrayRef>,
}

/// Writes numbered segments to a new `file`. The caller syncs it.
pub(crate) fn write(file: &File, segments: &[(u32, RecordBatch)]) -> io::Result<()> {
    let mut out = BufWriter::with_capacity(1 << 18, file);
    let mut directory = Vec::new();
    let mut end = 0;
    for (number, rows) in segments {
        let mut columns = Vec::new();
        for column in 0..rows.num_columns() {
            let (start, mut checksum) = (end, crc32fast::Hasher::new());
            for part in mapped::encode(&rows.project(&[column]).map_err(io::Error::other)?)? {
                checksum.update(&part);
                out.write_all(&part)?;
                end += part.len();
            }
            columns.push(Column {
                bytes: start..end,
                checksum: checksum.finalize(),
                decoded: OnceLock::new(),
            });
        }
        directory.push(Segment { number: *number, columns });
    }
    directory.sort_unstable_by_key(|segment| segment.number);
    let directory = postcard::to_stdvec(&directory).map_err(io::Error::other)?;
    out.write_all(&directory)?;
    out.write_all(&(directory.len() as u64).to_le_bytes())?;
    out.write_all(&u64::from(crc32fast::hash(&directory)).to_le_bytes())?;
    out.write_all(MAGIC)?;
    out.write_all(&FORMAT.to_le_bytes())?;
    out.flush()
}

/// When a column that has been read before is checked against its checksum.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Check {
    Now,
    /// The caller will ask again, once it has finished with the column.
    Later,
}

/// A pack that is open for reading.
pub(crate) struct Pack {
    inode: u64,
    bytes: Buffer,
    directory: Vec<Segment>,
}

impl Pack {
    pub(crate) fn open(file: &File) -> io::Result<Self> {
        let (inode, bytes) = (file.metadata()?.ino(), mapped::map(file)?);
        let cut_short = || io::Error::other("it is cut short");
        let (body, trailer) = bytes.split_last_chunk::<TRAILER_BYTES>().ok_or_else(cut_short)?;
        let [length, checksum, kind] = [0, 1, 2].map(|word| trailer.as_chunks::<8>().0[word]);
        if !kind.starts_with(MAGIC) {
            return Err(cut_short());
        }
        let format = u16::from_le_bytes([kind[6], kind[7]]);
        if format != FORMAT {
            return Err(io::Error::other(format!(
                "it has format {format}, and this Skyweave reads {FORMAT}"
            )));
        }
        let directory = (body.len().checked_sub(u64::from_le_bytes(length) as usize))
            .map(|start| &body[start..])
            .filter(|directory| {
                u64::from(crc32fast::hash(directory)) == u64::from_le_bytes(checksum)
            })
            .ok_or_else(|| io::Error::other("its directory fails its checksum"))?;
        let directory = postcard::from_bytes(directory).map_err(io::Error::other)?;
        Ok(Self { inode, bytes, directory })
    }

    /// Whether this is still the whole of `file`. Reading past the end of a mapping is fatal.
    pub(crate) fn is(&self, file: &Metadata) -> bool {
        (self.inode, self.bytes.len() as u64) == (file.ino(), file.len())
    }

    /// The chosen columns of the segment with this `number`, if it is here.
    pub(crate) fn read(
        &self,
        number: u32,
        columns: &[usize],
        check: Check,
    ) -> io::Result<Option<Vec<ArrayRef>>> {
        let Ok(found) = self.directory.binary_search_by_key(&number, |segment| segment.number)
        else {
            return Ok(None);
        };
        let read = |&column: &usize| match self.directory[found].columns.get(column) {
            Some(column) => self.column(column, check),
            None => Err(io::Error::other(format!("it has no column {column}"))),
        };
        columns.iter().map(read).collect::<io::Result<_>>().map(Some)
    }

    fn column(&self, column: &Column, check: Check) -> io::Result<ArrayRef> {
        // Damaged numbers are only wrong. Damaged offsets, of text or lists, would lead anywhere.
        let is_harmless =
            |array: &&ArrayRef| check == Check::Later && array.data_type().is_primitive();
        if let Some(array) = column.decoded.get().filter(is_harmless) {
            return Ok(array.clone());
        }
        if self
            .bytes
            .get(column.bytes.clone())
            .is_none_or(|bytes| crc32fast::hash(bytes) != column.checksum)
        {
            return Err(io::Error::other("a column fails its checksum"));
        }
        if let Some(array) = column.decoded.get() {
            return Ok(array.clone());
        }
        let rows =
            mapped::decode(self.bytes.slice_with_length(column.bytes.start, column.bytes.len()))?;
        Ok(column.decoded.get_or_init(|| rows.column(0).clone()).clone())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Seek};
    use std::sync::Arc;

    use arrow::array::{Int64Array, StringArray};

    use super::*;

    fn segments() -> [(u32, RecordBatch); 2] {
        let ids: ArrayRef = Arc::new(Int64Array::from(vec![1, 2, 3]));
        let names: ArrayRef = Arc::new(StringArray::from(vec![Some("Vega"), None, Some("Mira")]));
        let rows = RecordBatch::try_from_iter([("id", ids), ("name", names)]).unwrap();
        [(7, rows.slice(1, 2)), (4, rows)]
    }

    fn packed() -> Vec<u8> {
        let (mut file, mut bytes) = (tempfile::tempfile().unwrap(), Vec::new());
        write(&file, &segments()).unwrap();
        file.rewind().and_then(|()| file.read_to_end(&mut bytes)).unwrap();
        bytes
    }

    /// Whether every column can be read. Any that can must be what was written.
    fn is_readable(bytes: &[u8]) -> bool {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(bytes).unwrap();
        let Ok(pack) = Pack::open(&file) else { return false };
        assert_eq!(pack.read(5, &[0], Check::Now).unwrap(), None);
        let mut is_whole = true;
        for (number, rows) in segments() {
            for (index, column) in rows.columns().iter().enumerate() {
                match pack.read(number, &[index], Check::Now) {
                    Ok(found) => assert_eq!(found, Some(vec![column.clone()])),
                    Err(_) => is_whole = false,
                }
            }
        }
        is_whole
    }

    #[test]
    fn a_pack_returns_what_it_was_given() {
        assert!(is_readable(&packed()));
    }

    #[test]
    fn any_flipped_byte_is_an_error_and_never_other_rows() {
        let whole = packed();
        for (place, bits) in (0..whole.len()).flat_map(|place| [(place, 1), (place, 0xff)]) {
            let mut damaged = whole.clone();
            damaged[place] ^= bits;
            assert!(!is_readable(&damaged), "byte {place}");
        }
    }

    #[test]
    fn any_truncation_is_an_error() {
        let whole = packed();
        assert!((0..whole.len()).all(|length| !is_readable(&whole[..length])));
    }
}
