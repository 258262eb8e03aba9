//! Gives back the columns of a table that astropy has saved as ECSV, FITS or Parquet.
//!
//! In all three formats astropy adds the same YAML header. It lists each stored column with its
//! unit. Under `__serialized_columns__` it says which stored columns together make one masked
//! column, `SkyCoord` or `Time`. The columns made here are those that the Python package makes of
//! the table in memory, and one that only astropy could convert is refused when it is read.

mod fk5;
mod time;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use skyweave_batch::{MAY_BE_IN, OTHER_FRAME};
use yaml_rust2::Yaml;

pub use fk5::fk5_in_icrs;
pub(crate) use fk5::in_icrs;
pub(crate) use time::{TimeFormat, time_column};

use crate::columns::loosened;
use crate::ecsv::{Header, yaml_text};
use crate::frames::mark_epoch;
use crate::packed::Shape;
use crate::recipe::{Column, Recipe};

/// What a refusal says of a header that is there but cannot be understood.
pub(crate) const UNSOUND_HEADER: &str =
    "has an unsound astropy header, which may hold its masks and units; write it again";

const J2000_JULIAN_DATE: f64 = 2_451_545.0;

const LET_ASTROPY_READ: &str = "in Python, pass Table.read(path) in place of the path";

/// What a coordinate may have in each row besides its RA and declination, in the order of its columns.
const FURTHER_PARTS: [&str; 5] =
    ["distance", "pm_ra_cosdec", "pm_dec", "radial_velocity", "obstime"];

/// The columns of a file that stores those of `schema`, and has this `header`.
pub(crate) fn columns(schema: &Schema, header: &Header) -> Vec<Column> {
    let stored = Stored::new(schema, header);
    // Each entry takes the place of the first of the stored columns that it is made from.
    let (mut entries, mut used) = (HashMap::new(), HashSet::new());
    for (name, entry) in members(&header.serialized) {
        let positions = stored.positions_in(entry);
        entries.extend(positions.iter().min().map(|&first| (first, (name, entry))));
        used.extend(positions);
    }
    let mut taken: HashSet<&str> = stored.positions.keys().copied().collect();
    taken.extend(entries.values().map(|(name, _)| name.as_str()));
    let mut columns = Vec::new();
    for (position, column) in stored.columns.iter().enumerate() {
        match entries.get(&position) {
            Some((name, entry)) if is_coordinate(entry) => {
                columns.extend(stored.split_coordinate(name, entry, &mut taken));
            }
            Some((name, entry)) => columns.push(named(stored.restore(entry), name.clone())),
            None if used.contains(&position) => {}
            None => columns.push(column.clone()),
        }
    }
    columns
}

/// The stored columns, with what the header says of each.
struct Stored<'a> {
    columns: Vec<Column>,
    positions: HashMap<&'a str, usize>,
}

impl<'a> Stored<'a> {
    fn new(schema: &'a Schema, header: &Header) -> Self {
        let names = schema.fields().iter().map(|field| field.name().as_str());
        let positions: HashMap<_, _> = names.zip(0..).collect();
        let mut columns = Column::all_stored(schema);
        for declared in &header.fields {
            if let Some(&position) = positions.get(declared.name().as_str()) {
                describe(&mut columns[position], position, declared);
            }
        }
        if let Some(frame) = &header.frame {
            columns.iter_mut().for_each(|column| frame.mark_by_default(&mut column.field));
        }
        for column in &mut columns {
            mark_epoch(header.epoch.as_deref(), &mut column.field);
        }
        header.remarks.mark_table(columns.iter_mut().map(|column| &mut column.field));
        Self { columns, positions }
    }

    /// The positions of all the stored columns that `entry` names, however deep.
    fn positions_in(&self, entry: &Yaml) -> Vec<usize> {
        match yaml_text(&entry["name"]) {
            Some(name) => self.positions.get(name.as_str()).copied().into_iter().collect(),
            None => members(entry).flat_map(|(_, member)| self.positions_in(member)).collect(),
        }
    }

    fn restore(&self, entry: &Yaml) -> Column {
        let has = |key: &str| !entry[key].is_badvalue();
        match (class_of(entry), yaml_text(&entry["name"])) {
            (None, Some(name)) => match self.positions.get(name.as_str()) {
                Some(&position) => self.columns[position].clone(),
                None => refused(format!("needs `{name}`, which is missing; write the file again")),
            },
            (None, None) => self.structure(entry),
            (Some("Time"), _) => self.time(entry),
            (Some(class), _) if class != "TimeDelta" && has("value") => {
                self.restore(&entry["value"])
            }
            (Some(_), _) if has("data") && has("mask") => {
                let [values, mask] = ["data", "mask"].map(|key| self.restore(&entry[key]));
                let data_type = loosened(values.field.data_type());
                let field = values.field.clone().with_data_type(data_type).with_nullable(true);
                Column { field, recipe: Recipe::Masked(Box::new([values, mask])) }
            }
            (Some(_), _) if has("data") => self.restore(&entry["data"]),
            (Some(class), _) => refused(format!(
                "is an astropy {class}, which cannot be stored; make plain columns of it"
            )),
        }
    }

    fn structure(&self, entry: &Yaml) -> Column {
        let parts: Vec<_> =
            members(entry).map(|(name, member)| named(self.restore(member), name)).collect();
        let data_type = DataType::Struct(parts.iter().map(|part| part.field.clone()).collect());
        Column { field: Field::new("", data_type, true), recipe: Recipe::Structure(parts) }
    }

    fn time(&self, entry: &Yaml) -> Column {
        let scale = entry["scale"].as_str().unwrap_or_default();
        let (format, keys): (_, &[&str]) = match entry["format"].as_str().unwrap_or_default() {
            _ if entry["value"].is_badvalue() => (TimeFormat::JulianDate, &["jd1", "jd2"]),
            "jd" => (TimeFormat::JulianDate, &["value"]),
            "mjd" => (TimeFormat::ModifiedJulianDate, &["value"]),
            "iso" | "isot" | "fits" | "datetime64" => (TimeFormat::Calendar, &["value"]),
            other => {
                let reason = format!("is a Time in the format '{other}'; {LET_ASTROPY_READ}");
                return time::refused_time(reason);
            }
        };
        let parts: Vec<_> = keys.iter().map(|&key| self.restore(&entry[key])).collect();
        if parts.iter().any(|part| part.field.data_type().is_nested()) {
            return time::refused_time(format!(
                "has several times in each row; {LET_ASTROPY_READ}"
            ));
        }
        time_column(scale, format, parts, LET_ASTROPY_READ)
    }

    /// A column for each part of a coordinate. Its name starts with the coordinate's own if the
    /// plain one is `taken`, or if the table has other positions.
    fn split_coordinate(&self, name: &str, entry: &Yaml, taken: &mut HashSet<&str>) -> Vec<Column> {
        let is_stored = |part: &str| !self.positions_in(&entry[part]).is_empty();
        let mut parts = vec!["ra", "dec"];
        parts.extend(FURTHER_PARTS.into_iter().filter(|part| is_stored(part)));
        let has_positions = taken.contains("ra") || taken.contains("dec");
        let mut columns = Vec::new();
        for &part in &parts {
            let is_plain = !has_positions && taken.insert(part);
            let full_name = if is_plain { part.to_owned() } else { format!("{name}_{part}") };
            columns.push(named(self.coordinate(entry, part), full_name));
        }
        for (part, _) in members(entry) {
            if is_stored(&part) && !parts.contains(&part.as_str()) {
                let reason = format!(
                    "is part of a coordinate that only astropy can convert; {LET_ASTROPY_READ}"
                );
                columns.push(named(refused(reason), format!("{name}.{part}")));
            }
        }
        columns
    }

    /// One part of a coordinate, if that was saved with the RA and the declination of ICRS or FK5 J2000.
    fn coordinate(&self, entry: &Yaml, part: &str) -> Column {
        let frame = entry["frame"].as_str().or(class_of(entry)).unwrap_or_default();
        let equinox = ["jd1", "jd2"].iter().map(|&key| entry["equinox"][key].as_f64()).sum();
        let is_j2000 = frame.eq_ignore_ascii_case("fk5") && Some(J2000_JULIAN_DATE) == equinox;
        if (frame.eq_ignore_ascii_case("icrs") || is_j2000)
            && !entry["ra"].is_badvalue()
            && !entry[part].is_badvalue()
        {
            // A coordinate's own frame overrules one that is declared for the whole table.
            let mut column = self.restore(&entry[part]);
            column.field.metadata_mut().remove(OTHER_FRAME);
            column.field.metadata_mut().remove(MAY_BE_IN);
            if is_j2000 && let Some(axis) = ["ra", "dec"].iter().position(|&half| half == part) {
                let halves = ["ra", "dec"].map(|half| self.restore(&entry[half]));
                column.field = column.field.with_data_type(DataType::Float64).with_nullable(true);
                column.recipe = Recipe::FromFk5(axis, halves.into());
            }
            return column;
        }
        let representation = entry["representation_type"].as_str().unwrap_or_default();
        refused(format!(
            "comes from a {representation} coordinate in the frame '{frame}', which only astropy \
             can convert to RA and declination in ICRS; {LET_ASTROPY_READ}"
        ))
    }
}

/// Adds the unit and the description that the header declares, and undoes what Parquet has changed.
fn describe(column: &mut Column, position: usize, declared: &Field) {
    let field = &mut column.field;
    let metadata = declared.metadata().clone().into_iter().chain(field.metadata().clone());
    field.set_metadata(metadata.collect());
    let lengths = Shape::of(declared.data_type()).lengths;
    match field.data_type() {
        // NumPy's strings of bytes are text in every other format.
        DataType::Binary if *declared.data_type() == DataType::Utf8 => {
            field.set_data_type(DataType::Utf8);
        }
        DataType::FixedSizeList(item, length)
            if lengths.len() > 1
                && !item.data_type().is_nested()
                && lengths.iter().product::<usize>() == *length as usize =>
        {
            let nest = |inner, &length: &usize| {
                DataType::FixedSizeList(Arc::new(Field::new_list_field(inner, true)), length as i32)
            };
            field.set_data_type(lengths.iter().fold(item.data_type().clone(), nest));
            column.recipe = Recipe::Flattened(position);
        }
        _ => {}
    }
}

/// The keys and values of a map, less the one that holds a column's own free-form metadata.
fn members(entry: &Yaml) -> impl Iterator<Item = (String, &Yaml)> {
    let pairs = entry.as_hash().into_iter().flatten();
    pairs.filter_map(|(key, value)| Some((yaml_text(key).filter(|key| key != "__info__")?, value)))
}

/// The name of the Python class, without its module.
fn class_of(entry: &Yaml) -> Option<&str> {
    entry["__class__"].as_str()?.rsplit('.').next()
}

fn is_coordinate(entry: &Yaml) -> bool {
    class_of(entry).is_some() && entry["representation_type"].as_str().is_some()
}

fn named(column: Column, name: String) -> Column {
    Column { field: column.field.with_name(name), ..column }
}

fn refused(reason: String) -> Column {
    Column { field: Field::new("", DataType::Float64, true), recipe: Recipe::Refused(reason) }
}
