//! A multi-order coverage map in a FITS file, as versions 1 and 2 of the IVOA's standard have it.

use std::ops::Range;
use std::path::Path;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, UInt64Type};
use skyweave_error::{Error, Result, invalid};
use skyweave_sky::{Cell, Key};

use super::probability::other_frame;
use super::tables;
use crate::Table;
use crate::input::InputFile;

/// The ranges of order-29 indices that the MOC in a FITS file covers.
pub fn read_moc(path: &Path) -> Result<Vec<Range<Key>>> {
    let file = file_at(path)?;
    let refusal =
        |why: &str| invalid!("{file} is not a MOC of the sky in ICRS, for {why}; give one that is");
    let tables = tables::choose(&file)?;
    let keyword = |key| tables[0].header.text(key);
    // Some writers only say `MOC = T`. Cells in the NUNIQ order are always of the sky.
    let is_of_sky = |kind| kind == "SPACE" || (kind == "T" && keyword("ORDERING") == Some("NUNIQ"));
    if !keyword("MOCDIM").or(keyword("MOC")).is_none_or(is_of_sky) {
        return Err(refusal("it covers times or frequencies"));
    } else if let Some(why) = other_frame(&tables[0].header) {
        return Err(refusal(&why));
    } else if !matches!(keyword("ORDERING"), Some("NUNIQ" | "RANGE")) {
        return Err(refusal("its ORDERING is neither NUNIQ nor RANGE"));
    }
    let (table, mut numbers) = (Table::open(path)?, Vec::new());
    // A map of probabilities has cells too, but they cover the whole sky.
    if !matches!(&table.schema().fields()[..], [only] if only.data_type().is_integer()) {
        return Err(refusal("it has other columns than one of cells"));
    }
    for batch in table.read()? {
        let values = cast(batch?.column(0), &DataType::UInt64).map_err(Error::internal)?;
        for value in values.as_primitive::<UInt64Type>() {
            numbers.push(value.ok_or_else(|| refusal("a cell is negative or null"))?);
        }
    }
    if keyword("ORDERING") == Some("RANGE") {
        let (ranges, []) = numbers.as_chunks() else { return Err(refusal("a range has no end")) };
        // Ranges count the finest cells that their integers have room for.
        let order = match table.schema().field(0).data_type().primitive_width() {
            Some(8) => Cell::DEEPEST_ORDER,
            Some(4) => 13,
            Some(2) => 5,
            _ => return Err(refusal("its ranges do not have 16, 32 or 64 bits")),
        };
        let key = |cell: u64| cell.saturating_mul(Cell::containing(0, order).keys().end);
        return Ok(ranges.iter().map(|&[start, end]| key(start)..key(end)).collect());
    }
    // That library fills its table up with zeros. In any other file they may be a part that was lost.
    if keyword("MOCTOOL").is_some_and(|tool| tool.starts_with("CDSjavaAPI")) {
        numbers.retain(|&unique| unique != 0);
    }
    if numbers.iter().any(|&unique| unique < 4) {
        return Err(refusal("a cell is below 4"));
    }
    numbers.into_iter().map(|unique| Ok(cell_of_unique(unique)?.keys())).collect()
}

pub(super) fn file_at(path: &Path) -> Result<InputFile> {
    let file = InputFile::at(path)?;
    file.ok_or_else(|| invalid!("there is no file {}; check the path", path.display()))
}

/// The cell that has this number in the NUNIQ scheme.
pub(super) fn cell_of_unique(unique: u64) -> Result<Cell> {
    let order = (unique / 4).checked_ilog(4);
    let order = order.ok_or_else(|| invalid!("a UNIQ is {unique}; give numbers from 4 up"))?;
    Cell::new(order as u8, unique - (4 << (2 * order)))
}
