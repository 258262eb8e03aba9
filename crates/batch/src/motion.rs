//! Epochs and proper motions: finding their columns, reading their values, and noting their bounds.

use std::convert::Infallible;
use std::str::FromStr;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::ScalarBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Float64Type, Schema};
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Layout, Motion, Seen, YEARS, check_year};
use skyweave_sky::Track;

use crate::units::mas_per_year;

/// For the epoch and each half of a motion: its argument, its usual columns, and the column and the
/// unit that it is stored in if it is given as one number.
const ROLES: [(&str, &[&str], &str, &str); 3] = [
    ("epoch", &["ref_epoch", "epoch_jyear"], "epoch_jyear", "yr"),
    ("pm", &["pmra", "pmra_mas_yr"], "pmra_mas_yr", "mas/yr"),
    ("pm", &["pmdec", "pmde", "pmdec_mas_yr"], "pmdec_mas_yr", "mas/yr"),
];

/// This is over 250 degrees a year, and keeps all arithmetic on motions finite.
const MOST_MAS_PER_YEAR: f64 = 1e9;

/// Where a value of each row comes from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Declared {
    /// This column.
    Column(String),
    /// It is this number for every row, and is stored in a new column.
    Number(f64),
}

impl FromStr for Declared {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(text.trim().parse().map_or_else(|_| Self::Column(text.trim().into()), Self::Number))
    }
}

/// What a sender says of how the rows of a table move.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DeclaredMotion {
    /// The epoch of the positions, in Julian years.
    pub epoch: Option<Declared>,
    /// The motion to the east, already times cos dec, and to the north.
    pub pm: Option<[Declared; 2]>,
}

impl DeclaredMotion {
    fn each(&self) -> [Option<&Declared>; 3] {
        let half = |axis: usize| self.pm.as_ref().map(|pm| &pm[axis]);
        [self.epoch.as_ref(), half(0), half(1)]
    }

    /// The name of the column that each role is to be stored in, if it is declared.
    fn names(&self) -> [Option<&str>; 3] {
        std::array::from_fn(|role| match self.each()[role]? {
            Declared::Column(name) => Some(name.as_str()),
            Declared::Number(_) => Some(ROLES[role].2),
        })
    }

    /// The columns that are to be added to a table with the `given` ones, and the value of each.
    pub(crate) fn constants(&self, given: &Schema) -> Result<(Vec<Field>, Vec<f64>)> {
        let mut constants = Vec::new();
        for (declared, (argument, _, name, unit)) in self.each().into_iter().zip(ROLES) {
            let Some(&Declared::Number(number)) = declared else { continue };
            if argument == "epoch" {
                check_year(argument, number)?;
            }
            if given.fields().find(name).is_some() {
                return Err(invalid!(
                    "{argument} is a number, which would be stored as '{name}', but the table has that column; name the column instead"
                ));
            }
            let metadata = [("unit".to_owned(), unit.to_owned())].into();
            constants
                .push((Field::new(name, DataType::Float64, true).with_metadata(metadata), number));
        }
        Ok(constants.into_iter().unzip())
    }

    /// The columns of a new catalog that are declared here, or else have Gaia's names.
    pub fn find(&self, schema: &Schema) -> Result<Motion> {
        let is_number =
            |field: &Field| field.data_type().is_numeric() || field.data_type().is_null();
        let mut found = [None; 3];
        for (role, (name, (argument, usual, ..))) in self.names().into_iter().zip(ROLES).enumerate()
        {
            let Some(name) = name else {
                let is_usual = |name: &str| usual.iter().any(|it| it.eq_ignore_ascii_case(name));
                found[role] = schema
                    .fields()
                    .iter()
                    .position(|field| is_usual(field.name()) && is_number(field));
                continue;
            };
            let (column, field) = schema.fields().find(name).ok_or_else(|| {
                invalid!("{argument} names '{name}', but the table has no such column; name one that it has, or give a number")
            })?;
            if !is_number(field) {
                let kind = field.data_type();
                return Err(invalid!(
                    "column '{name}' is {kind}; {argument} needs numbers, so convert it"
                ));
            }
            found[role] = Some(column);
        }
        let [epoch, east, north] = found;
        let (pm, is_declared) = (east.zip(north).map(<[_; 2]>::from), *self != Self::default());
        if is_declared {
            if epoch.is_none() {
                return Err(invalid!(
                    "pm is given without an epoch; give the Julian year of the positions as epoch, or name its column"
                ));
            }
            if pm.is_some() && east == north {
                return Err(invalid!(
                    "pm names one column twice; name the motion to the east, and then to the north"
                ));
            }
            for column in pm.into_iter().flatten() {
                mas_per_year(schema.field(column))?;
            }
        }
        Ok(Motion { epoch, pm, is_declared })
    }

    /// Succeeds if this, said of a table with the `given` columns, agrees with the catalog's `layout`.
    pub(crate) fn check_fits(&self, given: &Schema, layout: &Layout) -> Result<()> {
        let known = layout.motion_names();
        for ((name, known), (argument, ..)) in self.names().into_iter().zip(known).zip(ROLES) {
            match (name, known) {
                (Some(_), None) => {
                    return Err(invalid!(
                        "{argument} is given, but the catalog was created without it, and it cannot be added later; leave it out, or use a new catalog"
                    ));
                }
                (Some(name), Some(known)) if name != known => {
                    return Err(invalid!(
                        "the catalog has its {argument} in '{known}'; give the table that column, and leave {argument} out"
                    ));
                }
                _ => {}
            }
        }
        match known[0] {
            Some(name) if layout.motion.is_declared && given.fields().find(name).is_none() => {
                Err(invalid!(
                    "every batch of this catalog needs an epoch; give epoch as its first batch did, or a column '{name}'"
                ))
            }
            _ => Ok(()),
        }
    }
}

/// The values of a column, with NaN for each that is null or no number.
fn numbers(values: Option<&ArrayRef>, rows: usize) -> ScalarBuffer<f64> {
    let Some(Ok(all)) = values.map(|values| cast(values, &DataType::Float64)) else {
        return vec![f64::NAN; rows].into();
    };
    let numbers = all.as_primitive::<Float64Type>().values();
    let Some(nulls) = all.nulls() else { return numbers.clone() };
    let mut numbers = numbers.to_vec();
    (!nulls.inner()).set_indices().for_each(|row| numbers[row] = f64::NAN);
    numbers.into()
}

/// The track of each of so many `rows`, in the columns' own units. A row that lacks either half of
/// its motion is still.
fn unscaled_tracks(columns: [Option<&ArrayRef>; 3], rows: usize) -> Vec<Track> {
    let [epochs, east, north] = columns.map(|it| numbers(it, rows));
    let (epochs, east, north) = (&epochs[..], &east[..], &north[..]);
    let track = |row: usize| {
        let is_known = !east[row].is_nan() && !north[row].is_nan();
        let mas_per_year = if is_known { [east[row], north[row]] } else { [0.0; 2] };
        Track { epoch: epochs[row], mas_per_year }
    };
    (0..rows).map(track).collect()
}

/// The track of each of so many `rows` of `layout`, whose columns `read` gives.
pub fn tracks_of(
    layout: &Layout,
    rows: usize,
    read: impl Fn(usize) -> Result<ArrayRef>,
) -> Result<Vec<Track>> {
    let [epochs, east, north] = layout.motion.columns().map(|it| it.map(&read).transpose());
    let mut tracks = unscaled_tracks([epochs?.as_ref(), east?.as_ref(), north?.as_ref()], rows);
    for (axis, column) in layout.motion.pm.into_iter().flatten().enumerate() {
        let scale = mas_per_year(layout.schema.field(column))?;
        tracks.iter_mut().for_each(|track| track.mas_per_year[axis] *= scale);
    }
    Ok(tracks)
}

/// Succeeds if a row of `layout` can be moved, and has an epoch if it `needs_epoch` even when still.
#[inline]
pub fn check_track(track: Track, needs_epoch: bool, layout: &Layout) -> Result<()> {
    let blame = |role: usize, error: Error| {
        error.within(format_args!("column '{}'", layout.motion_names()[role].unwrap_or_default()))
    };
    if let Some(axis) = track.mas_per_year.iter().position(|it| it.abs() > MOST_MAS_PER_YEAR) {
        let speed = track.mas_per_year[axis];
        let error = invalid!(
            "the proper motion is {speed:e} mas/yr; give at most 1e9, or a null if it is unknown"
        );
        return Err(blame(1 + axis, error));
    }
    if !YEARS.contains(&track.epoch) && (needs_epoch || !track.is_still()) {
        check_year("the epoch", track.epoch).map_err(|error| blame(0, error))?;
    }
    Ok(())
}

/// Adds to what has been `seen` in the `columns` of some rows the bounds of their epochs and speeds.
///
/// The bounds are whole years and powers of two, so that few batches change those of their catalog.
pub(crate) fn note_bounds(layout: &Layout, columns: &[ArrayRef], seen: &mut [Seen]) {
    let Some(of_epochs) = layout.motion.epoch else { return };
    let values = layout.motion.columns().map(|column| Some(&columns[column?]));
    let (mut years, mut speeds) = ([0.0_f64; 2], [0.0_f64; 2]);
    for track in unscaled_tracks(values, columns[of_epochs].len()) {
        if YEARS.contains(&track.epoch) {
            years = [years[0].max(YEARS.end() - track.epoch), years[1].max(track.epoch)];
        } else if !track.is_still() {
            // The row could be anywhere, so every match must read it, and will then refuse it.
            (years, speeds) = ([f64::INFINITY; 2], [f64::INFINITY; 2]);
        }
        speeds = [0, 1].map(|axis| speeds[axis].max(track.mas_per_year[axis].abs()));
    }
    seen[of_epochs].bounds = years.map(|bound| bound.ceil() as u16);
    for (column, speed) in layout.motion.pm.into_iter().flatten().zip(speeds) {
        // This is the exponent of the next power of two, as a float holds it.
        seen[column].bounds[1] = (speed.to_bits() >> EXPONENT_SHIFT) as u16 + 1;
    }
}

const EXPONENT_SHIFT: u32 = f64::MANTISSA_DIGITS - 1;
const EXPONENT_OF_INFINITY: u16 = 0x7ff;

/// A track as early as any row of a catalog and one as late, both at least as fast as any row.
/// Where nothing has been `seen`, they are infinitely fast.
pub fn extreme_tracks(layout: &Layout, seen: &[Seen]) -> [Track; 2] {
    let bounds = |column: Option<usize>| {
        column.and_then(|it| seen.get(it)).unwrap_or(&Seen::ANYTHING).bounds
    };
    let speed = |column: usize| {
        let exponent = bounds(Some(column))[1].min(EXPONENT_OF_INFINITY);
        let most = f64::from_bits(u64::from(exponent) << EXPONENT_SHIFT);
        mas_per_year(layout.schema.field(column)).map_or(f64::INFINITY, |scale| scale * most)
    };
    let mas_per_year = layout.motion.pm.map_or([0.0; 2], |pm| pm.map(speed));
    let [before_the_end, last] = bounds(layout.motion.epoch).map(f64::from);
    [YEARS.end() - before_the_end, last].map(|epoch| Track { epoch, mas_per_year })
}
