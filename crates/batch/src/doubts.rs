//! Refuses a table whose positions may not be ICRS degrees, or whose guessed ids identify nothing.
//!
//! Every way in passes here, by way of an [`Intake`](crate::Intake). A doubt is settled by what the
//! table declares, or by what its sender has [`Stated`](crate::Stated). A batch that is only
//! compared with a stored one is never doubted, so one that was once accepted keeps its receipt.

use std::f64::consts::{FRAC_PI_2, PI, TAU};
use std::sync::Mutex;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::datatypes::{Field, Float64Type, Schema};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::Layout;

use crate::frames::{STATED_FRAME, check_frame, check_implied_frame, implied_frame};
use crate::ids::{IdSurvey, may_name_a_group};
use crate::labels::{minutes_after, minutes_beside, minutes_between, unit_in_name};
use crate::motion_units::{Unsure, unsure_columns};
use crate::remarks::{RemarkedUnits, check_noted_unit, check_remarked_frame};
use crate::stated::{CONVERTED_FROM, PositionUnit, SEXAGESIMAL_IN};
use crate::units::{degrees_per_unit, unit_of};
use crate::{ColumnNames, EPOCH_OF_FILE, Purpose, column_of_epochs, scaled_numbers};

/// Fewer rows than this can fill any range by chance.
const LEAST_ROWS_TO_JUDGE: u64 = 100;

/// A field that is this tall and only 24 degrees wide is more likely to be the sky in hours.
const LEAST_HEIGHT_DEG: f64 = 40.0;

/// The key of a field's metadata that marks half of a position that has no unit. It names the unit
/// from which the other half was converted.
pub const OTHER_HALF_IN: &str = "other_half_in";

/// The key of a field's metadata that marks an RA which has no unit, in a table for a statement. It
/// names the unit in which the rows would just fill the sky.
pub const FILLS_SKY_IN: &str = "fills_sky_in";

/// That mark on a table for a match, if its rows are chosen from a catalog that is known to be in degrees.
pub const IN_DEGREES: &str = "deg";

/// What to put under [`FILLS_SKY_IN`] for these `chunks` of RA and declination. Most tables show in
/// their first chunk that there is nothing, and the rest are then not read.
pub fn unit_by_range(
    chunks: impl Iterator<Item = Result<[Float64Array; 2]>>,
) -> Result<Option<&'static str>> {
    let mut extent = Extent::default();
    for chunk in chunks {
        let [ra, dec] = chunk?;
        let (ra, dec): (Vec<_>, Vec<_>) =
            ra.iter().zip(&dec).filter_map(|(ra, dec)| ra.zip(dec)).unzip();
        extent.include(&Extent::of(&ra, &dec, (0, 0)));
        if extent.ra[0] < -25.0 || extent.ra[1] > 25.0 {
            break;
        }
    }
    Ok(extent.likely_unit().map(PositionUnit::option))
}

/// Refuses an `ra` in a statement that has that mark. Any other table has its own rows judged.
pub fn check_range_is_not_in_doubt(ra: &Field) -> Result<()> {
    let (Some(unit), None) = (ra.metadata().get(FILLS_SKY_IN), unit_of(ra)) else { return Ok(()) };
    let (name, unit) = (ra.name(), unit.parse::<PositionUnit>()?.plural());
    Err(invalid!("column '{name}' has no unit, and has just the range of the sky in {unit}"))
}

/// Refuses half of a position that may as well be in the unit of the other half as in degrees.
fn check_is_not_unsure(half: &Field) -> Result<()> {
    let other = half.metadata().get(OTHER_HALF_IN).filter(|_| unit_of(half).is_none());
    let Some(unit) = other else { return Ok(()) };
    Err(invalid!(
        "column '{}' has no unit, while the other half of the position is in '{unit:.40}'; \
         declare its unit too, or set unit to 'rad' if both are in radians",
        half.name()
    ))
}

/// Refuses two columns as a position if they are not in degrees, or are named as if they were not.
pub fn check_degrees(position: [&Field; 2]) -> Result<()> {
    position.into_iter().try_for_each(check_is_not_unsure)?;
    if let Some(field) = position.into_iter().find(|field| degrees_per_unit(field).is_some()) {
        let (name, unit) = (field.name(), unit_of(field).unwrap_or_default());
        return Err(invalid!("column '{name}' is in '{unit}'; convert it to degrees"));
    }
    check_noted_unit(position[0])?;
    let Some((field, unit)) = unit_in_name(position) else { return Ok(()) };
    Err(invalid!(
        "column '{}' has no unit, and is named as if it were in {}; {}",
        field.name(),
        unit.plural(),
        unit.remedy()
    ))
}

/// Refuses two of `schema`'s columns as the position of a new table, unless all that the table
/// says of them fits ICRS degrees.
pub fn check_position(schema: &Schema, position: [&Field; 2]) -> Result<()> {
    position.into_iter().try_for_each(check_frame)?;
    position.into_iter().try_for_each(check_implied_frame)?;
    position.into_iter().try_for_each(check_remarked_frame)?;
    check_is_whole(schema, position)?;
    check_degrees(position)
}

/// Refuses a position that is only the first of its sexagesimal parts.
fn check_is_whole(schema: &Schema, position: [&Field; 2]) -> Result<()> {
    for half in position {
        if let Some(minutes) = minutes_beside(half, schema)
            .or_else(|| minutes_between(position, schema))
            .or_else(|| minutes_after(position, schema))
        {
            return Err(invalid!(
                "column '{}' has only the hours or the degrees of a sexagesimal angle, and '{}' its \
                 minutes; add up the parts in decimal degrees, or call them RAh, RAm, RAs, DE-, DEd, \
                 DEm and DEs",
                half.name(),
                minutes.name()
            ));
        }
    }
    Ok(())
}

/// What only a table's rows can show, or what matters only if they are new.
pub(crate) struct Doubts {
    /// Why these rows may not be added to their catalog.
    refusal: Option<Error>,
    /// The columns whose unit is in doubt.
    unsure: Vec<Unsure>,
    /// Whether the ids were guessed by a name that may as well be that of a group of rows.
    has_weak_id: bool,
    /// How far the rows reach so far, if nothing else says what unit they are in.
    extent: Option<Mutex<Extent>>,
    /// The units that remarks speak of.
    remarked_of_heading: RemarkedUnits,
    /// Those of them that the rows allow so far, once there are any rows.
    remarked: Mutex<Option<RemarkedUnits>>,
}

/// A copy has seen none of the rows.
impl Clone for Doubts {
    fn clone(&self) -> Self {
        let Self { refusal, unsure, has_weak_id, extent, remarked_of_heading, .. } = self;
        Self {
            refusal: refusal.clone(),
            unsure: unsure.clone(),
            has_weak_id: *has_weak_id,
            extent: extent.as_ref().map(|_| Mutex::default()),
            remarked_of_heading: *remarked_of_heading,
            remarked: Mutex::default(),
        }
    }
}

impl Doubts {
    /// Checks the heading of a table that is to have `layout`.
    pub(crate) fn new(
        given: &Schema,
        names: &ColumnNames,
        layout: &Layout,
        purpose: Purpose<'_>,
    ) -> Result<Self> {
        let stored = [layout.ra, layout.dec].map(|column| layout.schema.field(column));
        let [ra, dec] = stored.map(|field| given.field_with_name(field.name()));
        let position = [ra.map_err(Error::internal)?, dec.map_err(Error::internal)?];
        let is_trusted =
            position[0].metadata().get(FILLS_SKY_IN).is_some_and(|it| it == IN_DEGREES);
        let extent = (unit_of(position[0]).is_none() && !is_trusted).then(Mutex::default);
        let (remarked_of_heading, remarked) = (RemarkedUnits::of(position), Mutex::default());
        let is_new = matches!(purpose, Purpose::Create(_) | Purpose::Upload(_));
        let unsure = unsure_columns(given, layout, is_new);
        if !is_new {
            let refusal = check_later_position(position, stored)
                .and_then(|()| check_epochs_are_kept(given, position[0], layout))
                .err();
            return Ok(Self {
                refusal,
                unsure,
                has_weak_id: false,
                extent,
                remarked_of_heading,
                remarked,
            });
        }
        check_position(given, position)?;
        let has_weak_id = matches!(purpose, Purpose::Create(_))
            && names.id.is_none()
            && may_name_a_group(layout.schema.field(layout.id).name());
        Ok(Self { refusal: None, unsure, has_weak_id, extent, remarked_of_heading, remarked })
    }

    /// A load may be cut into slices of RA, so a part's range says little. It is not judged if its
    /// catalog's `layout` declares degrees. Otherwise nothing tells a slice from a part in hours.
    pub(crate) fn allow_a_slice(&mut self, layout: &Layout) {
        if unit_of(layout.schema.field(layout.ra)).is_some() {
            self.extent = None;
        }
    }

    /// Refuses a heading that may be used to repeat a batch, but not to add one.
    pub(crate) fn check_may_add(&self) -> Result<()> {
        self.refusal.clone().map_or(Ok(()), Err)
    }

    /// Looks at a chunk's positions as they were given, before any RA is taken modulo 360.
    pub(crate) fn see_positions(&self, ra: &[f64], dec: &[f64]) -> Result<()> {
        if !ra.is_empty() {
            let mut remarked = self.remarked.lock().map_err(Error::internal)?;
            let units = remarked.get_or_insert(self.remarked_of_heading);
            units.see(ra.iter().copied().zip(dec.iter().copied()));
        }
        Ok(())
    }

    /// Looks at a chunk's checked `columns`, which start at a row of one of the call's tables.
    pub(crate) fn check_rows(
        &self,
        layout: &Layout,
        columns: &[ArrayRef],
        (table, first_row): (usize, u64),
    ) -> Result<()> {
        for Unsure { column, below, refusal } in &self.unsure {
            let values = &columns[*column];
            let is_any_below = |limit| scaled_numbers(values, 1.0).iter().any(|it| *it < limit);
            if values.logical_null_count() < values.len() && below.is_none_or(is_any_below) {
                return Err(refusal.clone());
            }
        }
        if let Some(extent) = &self.extent {
            let [ra, dec] = [layout.ra, layout.dec]
                .map(|column| &columns[column].as_primitive::<Float64Type>().values()[..]);
            let own = Extent::of(ra, dec, (table, first_row));
            extent.lock().map_err(Error::internal)?.include(&own);
        }
        if self.has_weak_id && !IdSurvey::are_distinct(&columns[layout.id])? {
            let name = layout.schema.field(layout.id).name();
            return Err(invalid!(
                "column '{name}' was taken for the ids by its name, but it does not tell the rows \
                 apart; set id to a column that does, or to '{name}' if ids are meant to repeat"
            ));
        }
        Ok(())
    }

    /// Refuses a table whose rows fill just the range of the sky in hours or in radians, or that
    /// only lie within it, if a remark speaks of that unit.
    pub(crate) fn check_ranges(&self, layout: &Layout) -> Result<()> {
        if let Some(units) = *self.remarked.lock().map_err(Error::internal)? {
            units.check(layout.schema.field(layout.ra).name())?;
        }
        let Some(extent) = &self.extent else { return Ok(()) };
        let extent = extent.lock().map_err(Error::internal)?;
        let Some(unit) = extent.likely_unit() else { return Ok(()) };
        let ([west, east], [south, north]) = (extent.ra, extent.dec);
        let refusal = invalid!(
            "column '{}' reaches its greatest value here. It runs from {west:.2} to {east:.2} while \
             declination runs from {south:.2} to {north:.2}, as the sky does in {}; {}",
            layout.schema.field(layout.ra).name(),
            unit.plural(),
            unit.remedy()
        );
        Err(refusal.at_row(extent.easternmost.0, extent.easternmost.1))
    }
}

/// Refuses files of several epochs that have no motions, and so have not been given a column for
/// those epochs, if their catalog would store the epoch of each alone. A client then sends that column.
fn check_epochs_are_kept(given: &Schema, ra: &Field, layout: &Layout) -> Result<()> {
    if ra.metadata().get(EPOCH_OF_FILE).is_some_and(|note| note.parse::<f64>().is_err())
        && let name = column_of_epochs().name()
        && layout.schema.index_of(name).is_ok()
        && given.index_of(name).is_err()
    {
        return Err(invalid!("the files declare different epochs; send each epoch's as a batch"));
    }
    Ok(())
}

/// Whether a table's position was sexagesimal, with nothing to say its unit. Only a catalog's latest
/// columns show whether that may be taken for hours, and its commit does not judge it again.
pub fn needs_latest_columns(given: &Schema) -> bool {
    let marks = || given.fields().iter().filter_map(|field| field.metadata().get(SEXAGESIMAL_IN));
    marks().next().is_some() && marks().all(String::is_empty)
}

/// A catalog's names were judged with its first batch, so only what may differ is judged again.
fn check_later_position(given: [&Field; 2], stored: [&Field; 2]) -> Result<()> {
    for (given, stored) in given.into_iter().zip(stored) {
        check_frame(given)?;
        check_remarked_frame(given)?;
        check_is_not_unsure(given)?;
        // A frame that the first batch implied too was settled then.
        let unstated = Field::clone(stored).with_metadata(
            (stored.metadata().clone().into_iter())
                .filter(|(key, _)| key != STATED_FRAME)
                .collect(),
        );
        if implied_frame(&unstated).is_none() {
            check_implied_frame(given)?;
        }
        let first_unit = stored.metadata().get(CONVERTED_FROM);
        if first_unit.is_some_and(|unit| unit == "deg") {
            if given.metadata().get(SEXAGESIMAL_IN).is_some_and(String::is_empty) {
                return Err(invalid!(
                    "column '{}' is sexagesimal, as an RA in hours is, but an earlier batch \
                     had it in degrees; set unit to 'hour' or to 'deg' to say which it has",
                    given.name()
                ));
            }
        } else if let (None, Some(unit)) = (unit_of(given), first_unit) {
            let unit: PositionUnit = unit.parse()?;
            return Err(invalid!(
                "column '{}' has no unit, and the catalog's first batch had it in {}; {}",
                given.name(),
                unit.plural(),
                unit.remedy()
            ));
        }
    }
    if unit_in_name(stored).is_none() { check_degrees(given) } else { check_noted_unit(given[0]) }
}

/// A value may be so far outside the range of its unit, because files round π.
const ROUNDING: f64 = 1e-3;

/// The least and the greatest RA and declination of some rows, with RA from -180 to 180.
struct Extent {
    rows: u64,
    ra: [f64; 2],
    dec: [f64; 2],
    /// The table and the row that have the greatest RA.
    easternmost: (usize, u64),
}

impl Default for Extent {
    fn default() -> Self {
        let nothing = [f64::INFINITY, f64::NEG_INFINITY];
        Self { rows: 0, ra: nothing, dec: nothing, easternmost: (0, 0) }
    }
}

impl Extent {
    fn of(ra: &[f64], dec: &[f64], (table, first_row): (usize, u64)) -> Self {
        let mut all = Self::default();
        for ((&ra, &dec), row) in ra.iter().zip(dec).zip(first_row..) {
            let ra = if ra > 180.0 { ra - 360.0 } else { ra };
            all.include(&Self { rows: 1, ra: [ra; 2], dec: [dec; 2], easternmost: (table, row) });
            // Most tables show within a few rows that they are in degrees.
            if ra.abs() > 24.0 + ROUNDING {
                break;
            }
        }
        all
    }

    fn include(&mut self, other: &Self) {
        if other.ra[1] > self.ra[1] {
            self.easternmost = other.easternmost;
        }
        let join =
            |ours: [f64; 2], theirs: [f64; 2]| [ours[0].min(theirs[0]), ours[1].max(theirs[1])];
        (self.ra, self.dec) = (join(self.ra, other.ra), join(self.dec, other.dec));
        self.rows += other.rows;
    }

    /// A small field in degrees may lie anywhere, so to lie within a range is not enough. The rows
    /// must also go nearly all the way round it.
    fn likely_unit(&self) -> Option<PositionUnit> {
        let is_within = |[low, high]: [f64; 2], least: f64, most: f64| {
            low >= least - ROUNDING && high <= most + ROUNDING
        };
        let (width, height) = (self.ra[1] - self.ra[0], self.dec[1] - self.dec[0]);
        let is_hours =
            is_within(self.ra, 0.0, 24.0) && width >= 0.9 * 24.0 && height >= LEAST_HEIGHT_DEG;
        // A field in degrees can easily be 6 wide and 2 tall, so this must be filled more closely.
        let is_radians = (is_within(self.ra, 0.0, TAU) || is_within(self.ra, -PI, PI))
            && is_within(self.dec, -FRAC_PI_2, FRAC_PI_2)
            && width >= 0.96 * TAU
            && height >= LEAST_HEIGHT_DEG.to_radians();
        let unit = is_hours.then_some(PositionUnit::Hours);
        unit.or(is_radians.then_some(PositionUnit::Radians))
            .filter(|_| self.rows >= LEAST_ROWS_TO_JUDGE)
    }
}
