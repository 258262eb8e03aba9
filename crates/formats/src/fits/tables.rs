//! Goes through all the headers of a file, and chooses the tables that hold its rows.
//!
//! A mosaic camera's catalog has a table for each CCD, all with the same columns, and these are read
//! as one. A catalog may also be followed by tables about something else, such as its exposures.
//! Those are passed over only if they plainly hold no sources.

use std::io::{self, Read};

use arrow::datatypes::{DataType, Field, Schema};
use skyweave_error::{Result, invalid};

use super::header::Header;
use super::{BLOCK_BYTES, MOST_COLUMNS, unsound};
use crate::input::{Contents, InputFile};
use crate::positions::count_axes;

/// In FITS_LDAC, a table of this name holds the header of an image, and comes before its sources.
const LDAC_CARDS: &str = "LDAC_IMHEAD";

/// An image's frame is looked for in so much of its header.
const LDAC_CARDS_BYTES: u64 = 8_000_000;

/// A table of a file, binary or not.
pub(super) struct Extension {
    /// Counted as astropy's `hdu` is, in which the primary header is 0.
    pub(super) number: usize,
    pub(super) header: Header,
    /// Where its data start.
    pub(super) start: u64,
}

/// The tables that the caller has named, or else the first that may hold sources, and every other
/// that has rows of the same columns.
pub(super) fn choose(file: &InputFile) -> Result<Vec<Extension>> {
    let mut tables = all_tables(file)?;
    let listed = Vec::from_iter(tables.iter().take(20).map(Extension::label)).join(", ");
    if tables.is_empty() {
        return Err(invalid!(
            "{file} has no binary table and no ASCII table; save its table as one"
        ));
    } else if let Some(hdu) = &file.opening.hdu {
        tables.retain(|table| {
            hdu.parse() == Ok(table.number) || hdu.eq_ignore_ascii_case(table.name())
        });
        return Some(tables).filter(|tables| !tables.is_empty()).ok_or_else(|| {
            invalid!("{file} has no table '{hdu:.70}'; set hdu to one of {listed}")
        });
    }
    let first = tables.remove(tables.iter().position(Extension::may_hold_sources).unwrap_or(0));
    let (first_number, names) = (first.number, first.names());
    let has_positions = first.count_axes() == 2;
    let mut chosen = vec![first];
    for table in tables.into_iter().filter(|table| table.has_rows() && table.name() != LDAC_CARDS) {
        if table.names() == names {
            chosen.push(table);
        } else if !has_positions || table.count_axes() > 0 {
            return Err(invalid!(
                "{file} has tables of different kinds in its extensions {first_number} and {}, \
                 and it is not clear which is meant; set hdu to one of {listed}",
                table.number
            ));
        }
    }
    Ok(chosen)
}

impl Extension {
    fn name(&self) -> &str {
        self.header.text("EXTNAME").unwrap_or_default()
    }

    /// Its number and its name, as messages list them.
    fn label(&self) -> String {
        match self.name() {
            "" => self.number.to_string(),
            name => format!("{} ({name:.40})", self.number),
        }
    }

    /// Any two columns of floats might be a position that the caller is going to name.
    fn may_hold_sources(&self) -> bool {
        let forms = self.of_columns("TFORM");
        self.count_axes() > 0 || forms.filter(|form| form.contains(['D', 'E', 'F'])).count() >= 2
    }

    /// A compressed image is kept in a binary table, but has no rows of its own.
    fn has_rows(&self) -> bool {
        self.header.text("ZIMAGE") != Some("T") && self.header.number("NAXIS2", None) != Some(0_u64)
    }

    /// The value of one keyword for each column, which is empty where there is none.
    fn of_columns(&self, stem: &str) -> impl Iterator<Item = &str> {
        let columns = self.header.number("TFIELDS", None).unwrap_or(0).min(MOST_COLUMNS);
        (1..=columns)
            .map(move |number| self.header.text(&format!("{stem}{number}")).unwrap_or_default())
    }

    /// The names of its columns, sorted.
    fn names(&self) -> Vec<String> {
        let mut names = Vec::from_iter(self.of_columns("TTYPE").map(str::to_owned));
        names.sort();
        names
    }

    fn count_axes(&self) -> usize {
        let field = |(name, unit): (&str, &str)| {
            Field::new(name, DataType::Null, true)
                .with_metadata([("unit".into(), unit.into())].into())
        };
        let fields = self.of_columns("TTYPE").zip(self.of_columns("TUNIT")).map(field);
        count_axes(&Schema::new(Vec::from_iter(fields)))
    }
}

fn all_tables(file: &InputFile) -> Result<Vec<Extension>> {
    let failed = |cause| file.unreadable(&cause);
    let mut contents = file.contents()?;
    let Some(primary) = Header::read(&mut contents).map_err(failed)?.filter(Header::is_primary)
    else {
        return Err(invalid!("{file} is not FITS; check its format"));
    };
    let (mut start, mut data_bytes) = (primary.bytes, primary.data_bytes());
    let (mut tables, mut are_cards) = (Vec::new(), false);
    for number in 1.. {
        let bytes = data_bytes.ok_or_else(|| unsound(file, "size"))?;
        let cards_bytes = if are_cards { bytes.min(LDAC_CARDS_BYTES) } else { 0 };
        let cards = read_up_to(cards_bytes, &mut contents).map_err(failed)?;
        if file.is_gzipped()? {
            file.skip(&mut contents, bytes - cards.len() as u64)?;
        } else if bytes > 0 {
            contents = file.contents_from(start + bytes)?;
        }
        let padding_bytes = bytes.next_multiple_of(BLOCK_BYTES as u64) - bytes;
        // Some writers leave out the padding at the end of a file, but none writes half of it.
        let padding = read_up_to(padding_bytes, &mut contents).map_err(failed)?;
        if (1..padding_bytes).contains(&(padding.len() as u64)) {
            return Err(file.cut_short());
        }
        let Some(mut header) = next_header(file, &mut contents, number)? else {
            check_none_is_missing(file, &primary, number - 1)?;
            break;
        };
        if header.is_primary() {
            return Err(invalid!(
                "{file} is several FITS files in one; put them in a folder instead"
            ));
        }
        start += bytes + padding_bytes + header.bytes;
        data_bytes = header.data_bytes();
        are_cards = header.text("EXTNAME") == Some(LDAC_CARDS);
        if matches!(header.text("XTENSION"), Some("BINTABLE" | "A3DTABLE" | "TABLE")) {
            header.inherit_frame(&Header::of_cards(&cards).map_err(failed)?);
            header.inherit_frame(&primary);
            header.inherit("COORDSYS", &primary);
            header.inherit_remarks(&primary);
            tables.push(Extension { number, header, start });
        }
    }
    Ok(tables)
}

/// Only the optional keyword NEXTEND shows that a file was cut between two extensions. That does not
/// matter to a caller who has chosen one of them by its number.
fn check_none_is_missing(file: &InputFile, primary: &Header, found: usize) -> Result<()> {
    let chosen = file.opening.hdu.as_ref().and_then(|hdu| hdu.parse::<usize>().ok());
    match primary.number::<usize>("NEXTEND", None) {
        Some(declared) if declared > found && chosen.is_none_or(|number| number > found) => {
            Err(invalid!(
                "{file} has {found} extensions but its NEXTEND says {declared}, so it may be truncated; \
             copy it again or, if it is whole, correct that keyword or set hdu to its table's number"
            ))
        }
        _ => Ok(()),
    }
}

/// The header of the extension with this `number`, unless nothing but filling is left of the file.
fn next_header(file: &InputFile, contents: &mut Contents, number: usize) -> Result<Option<Header>> {
    let failed = |cause| file.unreadable(&cause);
    let mut block = read_up_to(BLOCK_BYTES as u64, contents).map_err(failed)?;
    if let Some(header) = Header::read(&mut block.chain(&mut *contents)).map_err(failed)? {
        return Ok(Some(header));
    }
    // Less than a block cannot be a table.
    while block.len() == BLOCK_BYTES {
        if block.iter().any(|&byte| byte != 0 && !byte.is_ascii_whitespace()) {
            return Err(invalid!(
                "{file} is damaged where its extension {number} should start, so tables may be \
                 missing; copy it again or, in Python, pass Table.read(path, hdu=...)"
            ));
        }
        block = read_up_to(BLOCK_BYTES as u64, contents).map_err(failed)?;
    }
    Ok(None)
}

fn read_up_to(bytes: u64, contents: &mut Contents) -> io::Result<Vec<u8>> {
    let mut read = Vec::new();
    contents.take(bytes).read_to_end(&mut read).map(|_| read)
}
