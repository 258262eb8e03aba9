//! A HEALPix map of probability in a FITS file, as gravitational-wave and gamma-ray observatories publish it.

use std::path::Path;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{ArrowPrimitiveType, DataType, Float64Type, UInt64Type};
use skyweave_error::{Error, Result, invalid};
use skyweave_sky::{Area, Cell, Densities, Region};

use super::header::Header;
use super::moc::{cell_of_unique, file_at};
use super::{read_moc, tables};
use crate::Table;
use crate::frames::{OtherFrame, left_open_by_keywords};

/// This is an NSIDE of 2048, the finest that is published. Reading such a map may take 2 GB.
const DEEPEST_FLAT_ORDER: u8 = 11;
const MOST_PIXELS: usize = 12 << (2 * DEEPEST_FLAT_ORDER);

/// The region in a FITS file: a flat or a multi-order map of probability, or else a coverage map.
pub fn read_area(path: &Path) -> Result<Area> {
    let file = file_at(path)?;
    let header = tables::choose(&file)?.swap_remove(0).header;
    let table = Table::open(path)?;
    let schema = table.schema();
    let column = |wanted: &str| {
        let mut names = schema.fields().iter().map(|field| field.name().as_str());
        names.find(|name| name.eq_ignore_ascii_case(wanted))
    };
    // Fermi's maps have the second name. The third is what healpy calls the only column of IceCube's.
    let unnamed = column("T").filter(|_| schema.fields().len() == 1);
    let flat = column("PROB").or(column("PROBABILITY")).or(unnamed);
    let densities = match (column("UNIQ").zip(column("PROBDENSITY")), flat) {
        (None, None) if matches!(&schema.fields()[..], [only] if only.data_type().is_integer()) => {
            return Region::moc(read_moc(path)?).map(Area::Plain);
        }
        (None, None) => Err(invalid!(
            "it has no column PROB, nor UNIQ with PROBDENSITY; give a map of probability, or a MOC"
        )),
        _ if let Some(why) = other_frame(&header) => Err(invalid!(
            "{why}; rotate it to equatorial coordinates or, if it is in those, set its table's COORDSYS to C"
        )),
        (Some((cells, densities)), _) => multi_order(&table, cells, densities),
        (None, Some(probabilities)) => flat_map(&table, probabilities, &header),
    };
    let map = densities.and_then(Densities::into_levels);
    map.map(Area::Map).map_err(|error| error.within(&file))
}

/// Why a map with this `header` may not be in equatorial coordinates.
pub(super) fn other_frame(header: &Header) -> Option<String> {
    let keyword = |key: &str| header.text(key).map(str::to_owned);
    if let Some(frame) = keyword("COORDSYS") {
        let is_equatorial =
            ["C", "Q", "CELESTIAL", "EQUATORIAL", "ICRS"].contains(&&*frame.to_ascii_uppercase());
        return (!is_equatorial).then(|| "its COORDSYS is not C".into());
    }
    let remarked = header
        .remarks
        .values()
        .filter_map(|it| left_open_by_keywords(it.clone(), keyword).frame())
        .min();
    let frame = OtherFrame::of_keywords(keyword).map(|it| it.topic()).or(remarked)?;
    Some(format!("its header speaks of {}", frame.name()))
}

fn multi_order(table: &Table, cells: &str, densities: &str) -> Result<Densities> {
    let schema = table.schema();
    let field = |name| schema.field_with_name(name).map_err(Error::internal);
    if !field(cells)?.data_type().is_integer() {
        return Err(invalid!("its column {cells} does not hold integers; write it again"));
    }
    let unit = field(densities)?.metadata().get("unit").map_or("", String::as_str);
    if !unit.is_empty() && !unit.contains("sr") && !unit.contains("steradian") {
        return Err(invalid!("its {densities} is in '{unit:.40}'; give it per steradian"));
    }
    let cells = numbers::<UInt64Type>(table, cells)?.into_iter().map(cell_of_unique);
    let cells: Vec<Cell> = cells.collect::<Result<_>>()?;
    let values = numbers::<Float64Type>(table, densities)?;
    if cells.len() != values.len() {
        return Err(invalid!("it does not have one {densities} for each pixel; write it again"));
    }
    let mut pixels = Vec::from_iter(cells.into_iter().zip(values));
    pixels.sort_unstable_by_key(|(cell, _)| cell.keys().start);
    let mut map = Densities::per_steradian();
    pixels.into_iter().try_for_each(|(cell, density)| map.add(cell, density))?;
    Ok(map)
}

fn flat_map(table: &Table, column: &str, header: &Header) -> Result<Densities> {
    let is_in_rings = match header.text("ORDERING").map(str::to_ascii_uppercase).as_deref() {
        Some("RING") => true,
        Some("NESTED" | "NEST") => false,
        _ => return Err(invalid!("its ORDERING is neither RING nor NESTED; write which it is")),
    };
    if header.text("INDXSCHM").is_some_and(|scheme| scheme.eq_ignore_ascii_case("EXPLICIT")) {
        return Err(invalid!("it lists only some pixels; write it as a map of the whole sky"));
    }
    let values = numbers::<Float64Type>(table, column)?;
    let fits = |order: &u8| {
        12 << (2 * order) == values.len()
            && header.number("NSIDE", Some(1_u64 << order)) == Some(1 << order)
    };
    let order = (0..=DEEPEST_FLAT_ORDER).find(fits).ok_or_else(|| {
        invalid!(
            "it has {} pixels; give 12 times the square of its NSIDE, which is a power of two",
            values.len()
        )
    })?;
    let mut map = Densities::per_pixel(order);
    for index in 0..values.len() {
        let cell = Cell::new(order, index as u64)?;
        map.add(cell, values[if is_in_rings { cell.ring_index() as usize } else { index }])?;
    }
    Ok(map)
}

/// All the numbers of a `column`. A flat map often has 1,024 of them in each row.
fn numbers<T: ArrowPrimitiveType>(table: &Table, column: &str) -> Result<Vec<T::Native>> {
    let mut all = Vec::new();
    for batch in table.select(&[column])?.read()? {
        let mut values: ArrayRef = batch?.column(0).clone();
        while let DataType::FixedSizeList(..) = values.data_type() {
            values = values.as_fixed_size_list().values().clone();
        }
        let numbers = values.data_type().is_numeric().then(|| cast(&values, &T::DATA_TYPE).ok());
        let numbers = numbers.flatten().filter(|numbers| numbers.null_count() == 0);
        let numbers = numbers.ok_or_else(|| {
            invalid!("its column {column} has a value that is missing or unfit; give each a number from 0 up")
        })?;
        all.extend_from_slice(numbers.as_primitive::<T>().values());
        if all.len() > MOST_PIXELS {
            return Err(invalid!(
                "it has over {MOST_PIXELS} pixels; give it as a multi-order map, or with an NSIDE of 2048"
            ));
        }
    }
    Ok(all)
}
