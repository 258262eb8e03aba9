//! Hands the decoder the pages of one row group, once their counts have been checked.
//!
//! The decoder fills a table of as many values as a page declares, before it reads any of them.

use std::fs::File;
use std::iter;
use std::sync::Arc;

use parquet::arrow::arrow_reader::RowGroups;
use parquet::basic::Encoding;
use parquet::column::page::{Page, PageIterator, PageMetadata, PageReader};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{ParquetMetaData, RowGroupMetaData};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::ColumnDescPtr;

use super::footer::varint;

pub(super) struct CheckedGroup<'a> {
    pub(super) file: Arc<File>,
    pub(super) footer: &'a ParquetMetaData,
    pub(super) index: usize,
}

impl RowGroups for CheckedGroup<'_> {
    fn num_rows(&self) -> usize {
        self.footer.row_group(self.index).num_rows() as usize
    }

    fn column_chunks(&self, leaf: usize) -> Result<Box<dyn PageIterator>> {
        let chunk = self.footer.row_group(self.index).column(leaf);
        let pages = SerializedPageReader::new(self.file.clone(), chunk, self.num_rows(), None)?;
        let pages = Pages { pages, column: chunk.column_descr_ptr(), values: chunk.num_values() };
        Ok(Box::new(OneChunk(Some(Box::new(pages)))))
    }

    fn row_groups(&self) -> Box<dyn Iterator<Item = &RowGroupMetaData> + '_> {
        Box::new(iter::once(self.footer.row_group(self.index)))
    }

    fn metadata(&self) -> &ParquetMetaData {
        self.footer
    }
}

struct OneChunk(Option<Box<dyn PageReader>>);

impl PageIterator for OneChunk {}

impl Iterator for OneChunk {
    type Item = Result<Box<dyn PageReader>>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.take().map(Ok)
    }
}

struct Pages {
    pages: SerializedPageReader<File>,
    column: ColumnDescPtr,
    /// How many values the footer gives all the pages together.
    values: i64,
}

impl Pages {
    fn is_plausible(&self, page: &Page) -> bool {
        let count = u64::from(page.num_values());
        if page.is_dictionary_page() {
            // Its values are plain, so each takes a bit at least.
            return count <= 8 * page.buffer().len() as u64;
        }
        let tables_of_lengths = match page.encoding() {
            Encoding::DELTA_LENGTH_BYTE_ARRAY => 1,
            Encoding::DELTA_BYTE_ARRAY => 2,
            _ => return true,
        };
        let Some(mut values) = self.after_levels(page) else { return false };
        // A page of only nulls may have no table at all.
        i64::from(page.num_values()) <= self.values
            && (0..tables_of_lengths)
                .all(|_| values.is_empty() || skip_deltas(&mut values, count).is_some())
    }

    fn after_levels<'a>(&self, page: &'a Page) -> Option<&'a [u8]> {
        let mut rest = &page.buffer()[..];
        match *page {
            Page::DataPageV2 { def_levels_byte_len, rep_levels_byte_len, .. } => {
                rest.get(def_levels_byte_len as usize + rep_levels_byte_len as usize..)
            }
            _ => {
                let levels = [self.column.max_rep_level(), self.column.max_def_level()];
                for _ in levels.into_iter().filter(|&highest| highest > 0) {
                    let (length, after) = rest.split_first_chunk()?;
                    rest = after.get(u32::from_le_bytes(*length) as usize..)?;
                }
                Some(rest)
            }
        }
    }
}

/// Passes over a run of `DELTA_BINARY_PACKED` numbers, unless they are more than `most`.
fn skip_deltas(bytes: &mut &[u8], most: u64) -> Option<()> {
    let [per_block, miniblocks, count, _first] = [(); 4].map(|()| varint(bytes));
    let per_miniblock = per_block?.checked_div(miniblocks?).filter(|&numbers| numbers > 0)?;
    let mut left = count.filter(|&count| count <= most)?.saturating_sub(1);
    while left > 0 {
        let _least = varint(bytes)?;
        for &bits in bytes.split_off(..miniblocks? as usize)? {
            if left > 0 {
                let length = per_miniblock.checked_mul(bits.into())? / 8;
                *bytes = bytes.get(length as usize..).unwrap_or_default();
                left = left.saturating_sub(per_miniblock);
            }
        }
    }
    Some(())
}

impl PageReader for Pages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        match self.pages.get_next_page()? {
            Some(page) if !self.is_plausible(&page) => {
                Err(ParquetError::General("a page declares more values than it has".into()))
            }
            page => Ok(page),
        }
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.pages.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.pages.skip_next_page()
    }

    fn at_record_boundary(&mut self) -> Result<bool> {
        self.pages.at_record_boundary()
    }
}

impl Iterator for Pages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}
