//! Notices Parquet files that were joined end to end, as by `cat`.
//!
//! Only the last footer would be read, and it counts its places from the start of its own file. So
//! there is a gap between the end of all that it describes and the footer itself, which is about as
//! long as the earlier files. Some writers leave gaps too, so the seam is looked for from that
//! length back to the start.

use std::fs::File;
use std::os::unix::fs::FileExt;

use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData};
use skyweave_error::{Result, invalid};

use crate::input::InputFile;

/// How much is searched at once.
const WINDOW_BYTES: u64 = 1 << 20;

const SHORTEST_FOOTER_BYTES: u32 = 16;

/// What a file starts and ends with.
const MARK: &[u8] = b"PAR1";

/// The zero that ends a footer, its length, and the mark.
const ENDING_BYTES: usize = 9;

/// `opened` has the footer of `file`, from which `metadata` was read.
pub(super) fn check_is_one_file(
    file: &InputFile,
    opened: &File,
    metadata: &ParquetMetaData,
) -> Result<()> {
    let failed = |cause| file.unreadable(&cause);
    let (end, mut length) = (file.size_bytes().saturating_sub(8), [0; 4]);
    opened.read_exact_at(&mut length, end).map_err(failed)?;
    let footer_start = end.saturating_sub(u32::from_le_bytes(length).into());
    let chunks = metadata.row_groups().iter().flat_map(|group| group.columns());
    let gap = footer_start.saturating_sub(chunks.map(end_of).fold(4, i64::max).unsigned_abs());
    if gap < SHORTEST_FOOTER_BYTES.into() {
        return Ok(());
    }
    let is_ending = |ending: &[u8]| match *ending {
        [0, a, b, c, d, ref mark @ ..] if mark == MARK => {
            let length = u32::from_le_bytes([a, b, c, d]);
            length >= SHORTEST_FOOTER_BYTES && u64::from(length) < gap
        }
        _ => false,
    };
    let mut is_before_a_start = false;
    for end in (0..=gap + 4).rev().step_by(WINDOW_BYTES as usize - ENDING_BYTES) {
        let start = end.saturating_sub(WINDOW_BYTES);
        let mut bytes = vec![0; (end - start) as usize];
        file.open_parts(Some(start..end))?.read_exact_at(&mut bytes, start).map_err(failed)?;
        // A line break or some padding may lie between the end of one file and the start of the next.
        if !is_before_a_start {
            let next_start = bytes.windows(MARK.len()).rposition(|mark| mark == MARK);
            is_before_a_start = next_start.is_some();
            bytes.truncate(next_start.unwrap_or(0));
        }
        if bytes.windows(ENDING_BYTES).any(is_ending) {
            return Err(invalid!(
                "{file} is several Parquet files in one; put them in a folder instead"
            ));
        }
    }
    Ok(())
}

/// Where the last of a column's pages, indexes and filters ends.
fn end_of(chunk: &ColumnChunkMetaData) -> i64 {
    let start = chunk.dictionary_page_offset().filter(|&start| start > 0);
    let others = [
        (chunk.column_index_offset(), chunk.column_index_length()),
        (chunk.offset_index_offset(), chunk.offset_index_length()),
        (chunk.bloom_filter_offset(), chunk.bloom_filter_length()),
    ];
    let ends = others
        .into_iter()
        .filter_map(|(start, length)| Some(start?.saturating_add(length.unwrap_or(0).into())));
    let pages = start.unwrap_or(chunk.data_page_offset()).saturating_add(chunk.compressed_size());
    ends.fold(pages, i64::max)
}
