//! Goes through all the headers of a file, and chooses the tables that hold its rows.
//!
//! A mosaic camera's catalog has a table for each CCD, all with the same columns, and these are read
//! as one. A catalog may also be followed by tables about something else, such as its exposures.
//! Those are passed over only if they plainly hold no sources.

use std::io::{self, Read};

use arrow::datatypes::{DataType, Field, Schema};
use skyweave_batch::ColumnNames;
use skyweave_error::{Result, invalid};

use super::header::Header;
use super::{BLOCK_BYTES, MOST_COLUMNS, unsound};
use crate::format::is_gzipped;
use crate::frames::FRAME_KEYWORDS;
use crate::input::InputFile;

/// A table of a file, binary or not.
pub(super) struct Extension {
    /// Counted as astropy's `hdu` is, in which the primary header is 0.
    pub(super) number: usize,
    pub(super) header: Header,
    /// Where its data start.
    pub(super) start: u64,
}

/// The first binary table, and every other that has rows of the same columns.
pub(super) fn choose(file: &InputFile) -> Result<Vec<Extension>> {
    let mut tables = all_tables(file)?;
    let Some(first) = tables.iter().position(Extension::is_binary) else {
        return Err(invalid!("{file} has no binary table; save its table as one"));
    };
    let first = tables.remove(first);
    let (first_number, names) = (first.number, first.names());
    let mut chosen = vec![first];
    for table in tables.into_iter().filter(Extension::has_rows) {
        let own_names = table.names();
        if table.is_binary() && own_names == names {
            chosen.push(table);
        } else if count_positions(&names) < 2 || count_positions(&own_names) > 0 {
            return Err(invalid!(
                "{file} has tables of different kinds in its extensions {first_number} and {}, \
                 and it is not clear which is meant; save the one that you want by itself or, \
                 in Python, pass Table.read(path, hdu=...) in place of the path",
                table.number
            ));
        }
    }
    Ok(chosen)
}

impl Extension {
    fn is_binary(&self) -> bool {
        self.header.text("XTENSION") == Some("BINTABLE")
    }

    /// A compressed image is kept in a binary table, but has no rows of its own.
    fn has_rows(&self) -> bool {
        self.header.text("ZIMAGE") != Some("T") && self.header.number("NAXIS2", None) != Some(0_u64)
    }

    /// The names of its columns, sorted.
    fn names(&self) -> Vec<String> {
        let columns = self.header.number("TFIELDS", None).unwrap_or(0).min(MOST_COLUMNS);
        let name = |number| self.header.text(&format!("TTYPE{number}")).unwrap_or_default().into();
        let mut names: Vec<String> = (1..=columns).map(name).collect();
        names.sort();
        names
    }
}

/// How many of RA and declination are found among these names.
fn count_positions(names: &[String]) -> usize {
    let fields: Vec<_> = names.iter().map(|name| Field::new(name, DataType::Null, true)).collect();
    ColumnNames::default().positions(&Schema::new(fields)).len()
}

fn all_tables(file: &InputFile) -> Result<Vec<Extension>> {
    let failed = |cause| file.unreadable(&cause);
    let mut contents = file.contents()?;
    let Some(primary) = Header::read(&mut contents).map_err(failed)?.filter(Header::is_primary)
    else {
        return Err(invalid!("{file} is not FITS; check its format"));
    };
    let (mut start, mut data_bytes) = (primary.bytes, primary.data_bytes());
    let mut tables = Vec::new();
    for number in 1.. {
        let bytes = data_bytes.ok_or_else(|| unsound(file, "size"))?;
        if is_gzipped(&file.path) {
            file.skip(&mut contents, bytes)?;
        } else if bytes > 0 {
            contents = file.contents_from(start + bytes)?;
        }
        // Some writers leave out the padding at the end of a file.
        let padding_bytes = bytes.next_multiple_of(BLOCK_BYTES as u64) - bytes;
        io::copy(&mut (&mut contents).take(padding_bytes), &mut io::sink()).map_err(failed)?;
        let Some(mut header) = Header::read(&mut contents).map_err(failed)? else { break };
        if header.is_primary() {
            return Err(invalid!(
                "{file} is several FITS files in one; put them in a folder instead"
            ));
        }
        start += bytes + padding_bytes + header.bytes;
        data_bytes = header.data_bytes();
        if matches!(header.text("XTENSION"), Some("BINTABLE" | "A3DTABLE" | "TABLE")) {
            header.inherit(&primary, &FRAME_KEYWORDS);
            tables.push(Extension { number, header, start });
        }
    }
    Ok(tables)
}
