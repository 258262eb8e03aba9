//! A pack: a file that holds some segments of one staging.
//!
//! ```text
//! column | column | ... | directory | its length | its checksum | "SKYWPK" | format
//! ```
//!
//! Each column of each segment has a checksum of its own, and so has each of its blocks (see
//! `stored.rs`). A match therefore reads and checks only what it needs, however large the catalog is.
//!
//! The directory has the columns' checksums and the segments' numbers, and its own checksum also
//! covers the span of segments that the file's name gives. So a file that has been given another
//! pack's bytes counts as damaged. `earlier.rs` reads the formats before this one.
//!
//! A pack of a newer format is never deleted, so a flipped bit must not pass for one. Each format
//! after 2 therefore repeats its number in the last two of the checksum's eight bytes.

use std::io::{self, BufWriter, ErrorKind, Write};
use std::ops::RangeInclusive;
use std::sync::atomic::AtomicBool;

use crate::earlier::{self, SIGNED_FORMAT, UNSIGNED_FORMAT};
use crate::open_segments::{self, OpenColumn, OpenSegment};
use crate::reader::Reader;
use crate::stored::{Entry, StoredColumn};
use crate::{DiskFile, Mapping, NewSegment, SegmentId, Stamp};

const MAGIC: &[u8; 6] = b"SKYWPK";
const FORMAT: u16 = 4;
const TRAILER_BYTES: u64 = 24;

/// What an open pack takes for each column, and for each byte of an index once it is decoded.
const MEMORY_PER_COLUMN: u64 = 256;
const MEMORY_PER_INDEX_BYTE: u64 = 4;

/// The segments that could be in a pack, which is how it is signed.
pub(crate) type Span = RangeInclusive<SegmentId>;

/// The error for bytes that were read, and are not what was written.
pub(crate) fn damaged(problem: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, problem)
}

/// Whether an error is proof of damage. Any other may pass, or comes of a newer format.
pub(crate) fn is_damage(cause: &io::Error) -> bool {
    cause.kind() == ErrorKind::InvalidData
}

#[derive(Default)]
pub(crate) struct Directory {
    /// In order of number.
    pub(crate) segments: Vec<Segment>,
    /// Whether the pack has an earlier format.
    pub(crate) is_outdated: bool,
}

pub(crate) struct Segment {
    pub(crate) number: u32,
    pub(crate) columns: Vec<StoredColumn>,
}

/// A directory as it is stored: each segment's number and its columns.
type Listing<E> = Vec<(u32, Vec<E>)>;

impl Directory {
    /// Reads the directory of a pack that `signer` must have signed, or else of one of format 2.
    pub(crate) fn read(reader: &mut Reader, signer: Option<Span>) -> io::Result<Self> {
        Self::read_with(reader, signer, Self::decode, |earlier| earlier)
    }

    /// What `decode` makes of a directory of today's format, or `convert` of an earlier one.
    fn read_with<T>(
        reader: &mut Reader,
        signer: Option<Span>,
        decode: fn(&[u8]) -> Option<T>,
        convert: fn(Self) -> T,
    ) -> io::Result<T> {
        let cut_short = || damaged("it is cut short");
        let end = reader.stamp.bytes.checked_sub(TRAILER_BYTES).ok_or_else(cut_short)?;
        let mut bytes = Vec::new();
        reader.pass(end..end + TRAILER_BYTES, |part| bytes.write_all(part))?;
        let [length, checksum, kind] = [0, 1, 2].map(|word| bytes.as_chunks::<8>().0[word]);
        if !kind.starts_with(MAGIC) {
            return Err(cut_short());
        }
        let format = u16::from_le_bytes([kind[6], kind[7]]);
        let expected = if signer.is_some() { FORMAT } else { UNSIGNED_FORMAT };
        if format != expected && (format, signer.is_some()) != (SIGNED_FORMAT, true) {
            let is_newer = format > FORMAT && checksum[6..] == kind[6..];
            return Err(io::Error::new(
                if is_newer { ErrorKind::Unsupported } else { ErrorKind::InvalidData },
                format!("it has format {format}, and this Skyweave expects {expected}"),
            ));
        }
        let start = end.checked_sub(u64::from_le_bytes(length)).ok_or_else(cut_short)?;
        bytes.clear();
        let found = reader.pass(start..end, |part| bytes.write_all(part))?;
        (checksum_word(found, signer, format) == checksum)
            .then(|| {
                if format == FORMAT {
                    decode(&bytes)
                } else {
                    earlier::directory(&bytes).map(convert)
                }
            })
            .flatten()
            .ok_or_else(|| damaged("its directory fails its checksum, or is another pack's"))
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let mut directory = Self::default();
        for (number, entries) in postcard::from_bytes::<Listing<Entry>>(bytes).ok()? {
            directory.add(number, entries);
        }
        Some(directory)
    }

    /// Adds a segment whose columns follow those of the last.
    fn add(&mut self, number: u32, entries: Vec<Entry>) {
        let last = self.segments.iter().rev().find_map(|segment| segment.columns.last());
        let mut end = last.map_or(0, |column| column.whole.bytes.end);
        let columns = entries.into_iter().map(|entry| {
            let column = StoredColumn::at(end, entry);
            end = column.whole.bytes.end;
            column
        });
        self.segments.push(Segment { number, columns: columns.collect() });
    }

    pub(crate) fn segment(&self, number: u32) -> Option<&Segment> {
        let found = self.segments.binary_search_by_key(&number, |segment| segment.number);
        found.ok().map(|at| &self.segments[at])
    }
}

/// The eight bytes that follow the length of a directory which has this checksum by itself.
fn checksum_word(checksum: u32, signer: Option<Span>, format: u16) -> [u8; 8] {
    let Some(span) = signer else { return u64::from(checksum).to_le_bytes() };
    let mut signed = crc32fast::Hasher::new_with_initial(checksum);
    signed.update(format!("{} {}", span.start(), span.end()).as_bytes());
    (u64::from(signed.finalize()) | u64::from(format) << 48).to_le_bytes()
}

impl Segment {
    pub(crate) fn bytes(&self) -> u64 {
        self.columns.iter().map(|column| column.entry.bytes).sum()
    }
}

/// Writes segments, in order of number, to a new file. The caller syncs it.
pub(crate) struct Writer<'a> {
    out: BufWriter<Appender<'a>>,
    directory: Directory,
}

struct Appender<'a> {
    file: &'a dyn DiskFile,
    end: u64,
}

impl Write for Appender<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write_at(bytes, self.end)?;
        self.end += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl<'a> Writer<'a> {
    pub(crate) fn new(file: &'a dyn DiskFile) -> Self {
        let out = BufWriter::with_capacity(1 << 18, Appender { file, end: 0 });
        Self { out, directory: Directory::default() }
    }

    pub(crate) fn encode(&mut self, number: u32, segment: &NewSegment) -> io::Result<()> {
        segment.write(&mut self.out).map(|entries| self.directory.add(number, entries))
    }

    /// Copies a segment of another pack as it is, and fails if it is damaged.
    pub(crate) fn copy(&mut self, segment: &Segment, from: &mut Reader) -> io::Result<()> {
        self.add(segment.number, &segment.columns, |out, column| {
            from.copy(&column.whole, |part| out.write_all(part)).map(|()| column.entry.clone())
        })
    }

    /// The same for a pack of an earlier format. It holds one column in memory at a time.
    pub(crate) fn convert(&mut self, segment: &Segment, from: &mut Reader) -> io::Result<()> {
        self.add(segment.number, &segment.columns, |out, column| {
            earlier::convert(column, from, out)
        })
    }

    fn add<C>(
        &mut self,
        number: u32,
        columns: &[C],
        mut write: impl FnMut(&mut dyn Write, &C) -> io::Result<Entry>,
    ) -> io::Result<()> {
        let entries = columns.iter().map(|column| write(&mut self.out, column));
        self.directory.add(number, entries.collect::<io::Result<_>>()?);
        Ok(())
    }

    pub(crate) fn finish(mut self, span: Span) -> io::Result<Directory> {
        let listing: Listing<&Entry> = (self.directory.segments.iter())
            .map(|segment| (segment.number, segment.columns.iter().map(|it| &it.entry).collect()))
            .collect();
        let directory = postcard::to_stdvec(&listing).map_err(io::Error::other)?;
        self.out.write_all(&directory)?;
        self.out.write_all(&(directory.len() as u64).to_le_bytes())?;
        self.out.write_all(&checksum_word(crc32fast::hash(&directory), Some(span), FORMAT))?;
        self.out.write_all(MAGIC)?;
        self.out.write_all(&FORMAT.to_le_bytes())?;
        self.out.flush().map(|()| self.directory)
    }
}

/// A pack that is mapped for reading.
pub(crate) struct Pack {
    pub(crate) stamp: Stamp,
    /// Its segments, if it has an earlier format.
    pub(crate) directory: Directory,
    /// Otherwise these are.
    pub(crate) segments: Vec<OpenSegment>,
    /// About what its directory and all its indexes would take, if every column were used.
    pub(crate) memory_bytes: u64,
    /// Whether it has been asked for since [the last look](crate::Store::close_idle_packs).
    pub(crate) is_in_use: AtomicBool,
    pub(crate) file: Mapping,
}

pub(crate) fn memory_of_a_column(entry: &Entry) -> u64 {
    MEMORY_PER_COLUMN + MEMORY_PER_INDEX_BYTE * entry.index.map_or(0, |(bytes, _)| bytes)
}

impl Pack {
    pub(crate) fn open(file: Box<dyn DiskFile>, signer: Option<Span>) -> io::Result<Self> {
        let mut reader = Reader::cached(file)?;
        let decode = |bytes: &[u8]| Some((Directory::default(), open_segments::list(bytes)?));
        let (directory, segments) =
            Directory::read_with(&mut reader, signer, decode, |all| (all, Vec::new()))?;
        let columns = directory.segments.iter().flat_map(|segment| &segment.columns);
        let memory_bytes = (columns.map(|column| memory_of_a_column(&column.entry)))
            .chain(segments.iter().map(OpenSegment::memory_bytes))
            .sum();
        let (stamp, is_in_use) = (reader.stamp, true.into());
        Ok(Self { stamp, directory, segments, memory_bytes, is_in_use, file: reader.file.map()? })
    }

    fn segment(&self, number: u32) -> Option<&OpenSegment> {
        self.segments
            .binary_search_by_key(&number, |it| it.number)
            .ok()
            .map(|at| &self.segments[at])
    }

    /// How many columns a segment has, if it is here.
    pub(crate) fn column_count(&self, number: u32) -> Option<usize> {
        let of_earlier = || Some(self.directory.segment(number)?.columns.len());
        self.segment(number).map(OpenSegment::column_count).or_else(of_earlier)
    }

    pub(crate) fn column(&self, number: u32, column: usize) -> Option<OpenColumn<'_>> {
        match self.segment(number) {
            Some(segment) => segment.column(column),
            None => self.large_column(number, column).map(OpenColumn::Kept),
        }
    }

    /// The same, unless the segment is a single block.
    pub(crate) fn large_column(&self, number: u32, column: usize) -> Option<&StoredColumn> {
        match self.segment(number) {
            Some(segment) => segment.kept(column),
            None => self.directory.segment(number)?.columns.get(column),
        }
    }

    /// The number and the bytes of each segment, in order.
    pub(crate) fn sizes(&self) -> Vec<(u32, u64)> {
        let earlier = self.directory.segments.iter().map(|it| (it.number, it.bytes()));
        let mut all =
            Vec::from_iter(earlier.chain(self.segments.iter().map(|it| (it.number, it.bytes))));
        all.sort_unstable();
        all
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Seek};
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};

    use super::*;
    use crate::Packing;
    use crate::folder::OpenFile;

    const SPAN: Span = SegmentId::LOWEST..=SegmentId::LOWEST;

    fn segments() -> [(u32, RecordBatch); 2] {
        let ids: ArrayRef = Arc::new(Int64Array::from(vec![1, 2, 3]));
        let names: ArrayRef = Arc::new(StringArray::from(vec![Some("Vega"), None, Some("Mira")]));
        let rows = RecordBatch::try_from_iter([("id", ids), ("name", names)]).unwrap();
        [(4, rows.slice(1, 2)), (7, rows)]
    }

    fn packed() -> Vec<u8> {
        let (mut file, mut bytes) = (tempfile::tempfile().unwrap(), Vec::new());
        let open = OpenFile { file: file.try_clone().unwrap(), syncs: false };
        let mut writer = Writer::new(&open);
        segments()
            .iter()
            .try_for_each(|(number, rows)| {
                writer.encode(*number, &NewSegment::Rows(rows.clone(), Packing::Quick))
            })
            .unwrap();
        writer.finish(SPAN).unwrap();
        file.rewind().and_then(|()| file.read_to_end(&mut bytes)).unwrap();
        bytes
    }

    /// Whether every column can be read. Any that can must be what was written.
    fn is_readable(bytes: &[u8]) -> bool {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(bytes).unwrap();
        let Ok(pack) = Pack::open(Box::new(OpenFile { file, syncs: false }), Some(SPAN)) else {
            return false;
        };
        assert!(pack.column_count(5).is_none());
        let mut is_whole = true;
        for (number, rows) in segments() {
            for (index, column) in rows.columns().iter().enumerate() {
                match pack.column(number, index).unwrap().view(&pack.file) {
                    Ok((found, _)) => assert_eq!(&found, column),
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
