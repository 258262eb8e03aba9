//! Reads the values that bear on a table's remarks, where only its sender can: those of each file of a
//! folder, those of a table for a statement, and those of a column that gives each row's frame.

use std::collections::HashSet;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{DataType, Field, Float64Type};
use skyweave_batch::{ColumnNames, RemarkedUnits, Remarks, VALUES_ALLOW, unit_of};
use skyweave_error::Result;

use super::position_in;
use super::sexagesimal::{as_numbers, as_type};
use crate::derived::Rule;
use crate::{Table, kind};

/// The names of columns that give each row's frame in words.
const FRAME_COLUMNS: [&str; 7] =
    ["frame", "radesys", "radecsys", "coordsys", "coosys", "system", "coordinates"];

/// Rules out the `units` that the `position` in a `batch` does not allow, and says if it saw any.
pub(crate) fn see_positions(
    units: &mut RemarkedUnits,
    batch: &RecordBatch,
    position: [usize; 2],
) -> Result<bool> {
    let [ra, dec] = position.map(|column| as_numbers(batch.column(column)));
    let (ra, dec, mut has_rows) = (ra?, dec?, false);
    let rows = ra.as_primitive::<Float64Type>().iter().zip(dec.as_primitive::<Float64Type>());
    // A value such as -999 stands for a missing one, and shows nothing.
    let rows = rows.filter_map(|(ra, dec)| ra.zip(dec));
    let rows = rows.filter(|(ra, dec)| ra.abs() <= 360.0 && dec.abs() <= 90.0);
    units.see(rows.inspect(|_| has_rows = true));
    Ok(has_rows)
}

impl Table {
    /// The same table, whose heading says all that its values show about its remarks. A statement needs that.
    pub fn judged(&self, names: &ColumnNames) -> Result<Self> {
        let position = position_in(&self.schema(), names);
        self.with_frame_columns_heard()?
            .with_remarked_units_judged(position.as_slice().as_flattened())
    }

    /// The same table, whose RA notes if the values of its `position` allow a unit that remarks speak
    /// of. Each file of a folder is judged alone, because one in degrees says nothing of the others.
    pub(crate) fn with_remarked_units_judged(&self, position: &[usize]) -> Result<Self> {
        let (schema, &[ra, dec]) = (self.schema(), position) else { return Ok(self.clone()) };
        let halves = [ra, dec].map(|column| schema.field(column));
        let remarked = RemarkedUnits::of(halves);
        if remarked.first().is_none()
            || halves[0].metadata().contains_key(VALUES_ALLOW)
            || !self.is_repeatable()
        {
            return Ok(self.clone());
        }
        let names = halves.map(|half| half.name().as_str());
        let mut left = RemarkedUnits::default();
        if self.source.files().len() < 2 {
            left = self.allowed_of(remarked, names)?;
        } else {
            for own in self.source.files() {
                let find =
                    |name| own.columns.iter().map(|it| &it.field).find(|it| it.name() == name);
                let Some((ra, dec)) = find(names[0]).zip(find(names[1])) else {
                    left = self.allowed_of(remarked, names)?;
                    break;
                };
                let remarked = RemarkedUnits::of([ra, dec]);
                if left.first().is_none() && remarked.first().is_some() {
                    let alone = Self::whole(kind::open(vec![own.file.clone()])?);
                    left = alone.allowed_of(remarked, names)?;
                }
            }
        }
        let mut field = halves[0].clone();
        left.note_on(&mut field);
        self.deriving(vec![Rule::relabelling(ra, field)])
    }

    /// Those of the `remarked` units that the position in these two columns allows, if it has any rows.
    fn allowed_of(&self, mut remarked: RemarkedUnits, names: [&str; 2]) -> Result<RemarkedUnits> {
        let mut has_rows = false;
        for batch in self.select(&names)?.read()? {
            has_rows |= see_positions(&mut remarked, &batch?, [0, 1])?;
            if remarked.first().is_none() {
                break;
            }
        }
        Ok(if has_rows { remarked } else { RemarkedUnits::default() })
    }

    /// The columns that may give each row's equinox or frame.
    pub(super) fn frame_columns(&self) -> Vec<usize> {
        let may_give = |field: &Field| {
            let name = field.name().to_lowercase().replace(['_', ' '], "");
            // Observers' lists call the equinox an epoch. A visit in memory has real ones, and cannot wait.
            (name == "epoch" && self.is_in_files())
                || (name.starts_with("equinox") && unit_of(field).is_none_or(|unit| unit == "yr"))
                || (FRAME_COLUMNS.contains(&&*name) && !field.data_type().is_numeric())
        };
        let schema = self.schema();
        (0..schema.fields().len()).filter(|&column| may_give(schema.field(column))).collect()
    }

    /// The same table, in which the values of a column such as `Equinox` count as remarks. A stream
    /// that has such a column is copied.
    pub(super) fn with_frame_columns_heard(&self) -> Result<Self> {
        let columns = self.frame_columns();
        if columns.is_empty() {
            return Ok(self.clone());
        }
        let (table, mut remarks) = (self.clone().repeatable()?, Remarks::default());
        let mut fields = Vec::from_iter(table.schema().fields().iter().map(|it| Field::clone(it)));
        for column in columns {
            // A column that cannot be read says nothing, and is refused if it is used.
            remarks.join(&table.frames_in(fields[column].name()).unwrap_or_default());
        }
        if remarks.frame().is_none() {
            return Ok(table);
        }
        remarks.mark_table(&mut fields);
        table.deriving((0..).zip(fields).map(|(at, field)| Rule::relabelling(at, field)).collect())
    }

    fn frames_in(&self, name: &str) -> Result<Remarks> {
        let (mut remarks, mut seen) = (Remarks::default(), HashSet::new());
        let is_epoch = name.eq_ignore_ascii_case("epoch");
        for batch in self.select(&[name])?.read()? {
            let values = as_type(batch?.column(0), &DataType::Utf8)?;
            for value in values.as_string::<i32>().iter().flatten() {
                let year = value.trim().trim_start_matches(['B', 'J']).parse::<f64>();
                if is_epoch && !matches!(year, Ok(1950.0 | 2000.0)) {
                    return Ok(Remarks::default());
                } else if seen.len() < 1000 && seen.insert(value.to_owned()) {
                    // A `system` may be TOI-1855, and a `frame` the name of an image.
                    let is_numbered = year.is_err()
                        && value.contains(char::is_numeric)
                        && FRAME_COLUMNS.contains(&&*name.to_lowercase());
                    remarks.hear(&if is_numbered {
                        value.into()
                    } else {
                        format!("{name}: {value}")
                    });
                }
            }
        }
        Ok(remarks.only_frames())
    }
}
