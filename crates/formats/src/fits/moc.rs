//! A multi-order coverage map in a FITS file, as versions 1 and 2 of the IVOA's standard have it.

use std::ops::Range;
use std::path::Path;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, UInt64Type};
use skyweave_error::{Error, Result, invalid};
use skyweave_sky::{Cell, Key};

use super::tables;
use crate::Table;
use crate::input::InputFile;

/// The ranges of order-29 indices that the MOC in a FITS file covers.
pub fn read_moc(path: &Path) -> Result<Vec<Range<Key>>> {
    let file = InputFile::at(path)?;
    let file =
        file.ok_or_else(|| invalid!("there is no file {}; check the path", path.display()))?;
    let refusal =
        |why: &str| invalid!("{file} is not a MOC of the sky in ICRS, for {why}; give one that is");
    let tables = tables::choose(&file)?;
    let keyword = |key| tables[0].header.text(key);
    // Some writers only say `MOC = T`. Cells in the NUNIQ order are always of the sky.
    let is_of_sky = |kind| kind == "SPACE" || (kind == "T" && keyword("ORDERING") == Some("NUNIQ"));
    if !keyword("MOCDIM").or(keyword("MOC")).is_none_or(is_of_sky) {
        return Err(refusal("it covers times or frequencies"));
    } else if keyword("COORDSYS").is_some_and(|frame| frame != "C") {
        return Err(refusal("its COORDSYS is not C"));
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
        return Ok(ranges.iter().map(|&[start, end]| start..end).collect());
    }
    let keys = |unique: u64| {
        let order = (unique / 4).checked_ilog(4).ok_or_else(|| refusal("a cell is below 4"))?;
        Ok(Cell::new(order as u8, unique - (4 << (2 * order)))?.keys())
    };
    numbers.into_iter().map(keys).collect()
}
