//! A join whose radius depends on its rows: a statement's, as in `separation_arcsec(...) < 3 * a.error`,
//! or a match that names a column of the right side as its radius.
//!
//! Each row gets a radius of its own, which the join treats as it would an error. The ledger knows
//! nothing of such radii. So the nodes first **scout** the side: each unit gives its largest few, and the
//! gateway makes the side's [`Extremes`] of those.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::datatypes::{Field, Float64Type, UInt64Type};
use skyweave_batch::{in_unit, named_unit, scale_of, scaled_numbers, unit_for};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::Layout;
use skyweave_sky::{Astrometry, Extent, Extremes, Quantity, Radius};

use crate::filter::{AtHand, Filter};
use crate::pace::Cost;
use crate::{Binding, Find, Output, Plan, Pushdown, Query, Segments, Side, Task, Test, explain};

/// A unit of a scout gives this many rows. If it has more, the last one's radius is negated, and bounds them.
pub(crate) const ROWS_PER_SCOUT: usize = 256;

/// A statement may compute its limit in 32-bit floats, or in another order, and so a little higher.
const SLACK: f64 = 1.0 + 1e-5;

/// A column's radius may be ten degrees, give or take the rounding of its unit.
const WIDEST_ARCSEC: f64 = 36_000.0 * (1.0 + 1e-7);

/// The column of `layout` that a radius names, and the unit if it states one, as `size:arcmin` does.
fn find<'a>(radius: &'a str, layout: &Layout) -> Option<(usize, Option<&'a str>)> {
    let column = |name| layout.schema.fields().find(name).map(|(column, _)| column);
    column(radius).map(|column| (column, None)).or_else(|| {
        let (name, unit) = radius.rsplit_once(':')?;
        Some((column(name)?, Some(unit)))
    })
}

/// The column that a `radius` names, with the unit in which it is read.
fn with_unit(radius: &str, layout: &Layout) -> Result<Field> {
    let (column, stated) = find(radius, layout).ok_or_else(|| {
        invalid!(
            "the radius is '{radius:.80}', but the right side has no such column; give a number, or choose from {}",
            layout.column_names()
        )
    })?;
    let field = layout.schema.field(column);
    let unit =
        stated.map_or_else(|| unit_for(Quantity::Error, "radius", field), |it| Ok(it.into()))?;
    Ok(in_unit(field, &unit))
}

fn arcsec_per_unit(radius: &str, layout: &Layout) -> Result<f64> {
    scale_of(Quantity::Error, &with_unit(radius, layout)?)
}

impl Binding {
    /// Spells out a unit that only the name of the column of radii gives. A node of release 0.6 then
    /// refuses the match, where it would have taken those radii for arcseconds.
    pub(crate) fn state_unit_of_radii(&mut self) {
        let layout = self.layouts.get(self.holding(Side::Right) as usize);
        if let Some((radii, layout)) = self.query.own_radii.as_mut().zip(layout)
            && let Ok(field) = layout.schema.field_with_name(&radii.column)
            && let Some(unit) = named_unit(Quantity::Error, field).filter(|unit| unit != "arcsec")
        {
            radii.column = format!("{}:{unit}", radii.column);
        }
    }

    /// The column that has the radius of each row of a side, if the match names one. A scout of those
    /// has only a left side.
    pub(crate) fn radius_column(&self, side: Side) -> Option<usize> {
        let whose = if self.query.join.is_some() { self.holding(Side::Right) } else { Side::Left };
        let radii = self.query.own_radii.as_ref().filter(|_| side == whose)?;
        Some(find(&radii.column, self.layouts.get(side as usize)?)?.0)
    }

    /// The same for the right side, if partners are ranked by their separations over it.
    pub(crate) fn ranking_column(&self) -> Option<usize> {
        self.query.own_radii.as_ref().filter(|radii| radii.is_scaled)?;
        self.radius_column(Side::Right)
    }

    /// The `values` of a side's column of radii in arcseconds, with NaN for each that matches nothing.
    pub(crate) fn radii_in(&self, side: Side, values: &ArrayRef) -> Result<Vec<f64>> {
        let name = self.query.own_radii.as_ref().map_or("", |radii| &radii.column);
        let scale = arcsec_per_unit(name, &self.layouts[side as usize])?;
        let radii = scaled_numbers(values, scale);
        Ok(Vec::from_iter(radii.iter().map(|&it| if it >= 0.0 { it.abs() } else { f64::NAN })))
    }

    /// Succeeds if the match names no column as its radius, or one that it can use.
    pub(crate) fn check_radius_column(&self) -> Result<()> {
        let Some((radii, join)) = self.query.own_radii.as_ref().zip(self.query.join.as_ref())
        else {
            return Ok(());
        };
        let (name, layout) = (&radii.column, &self.layouts[self.holding(Side::Right) as usize]);
        let field = with_unit(name, layout)?;
        scale_of(Quantity::Error, &field)?;
        let problem = if !field.data_type().is_numeric() && !field.data_type().is_null() {
            "it does not hold numbers; name one that does"
        } else if join.radius != Radius::UNLIMITED || self.query.uncertainty.uses_errors() {
            "the match also has another radius, sigma or a prior; leave that out"
        } else if self.at_epoch().is_some() {
            "rows would be moved to an epoch, which only a fixed radius or sigma allows; give one of those"
        } else if radii.is_scaled && !matches!(join.find, Find::Nearest(_)) && !self.is_spread {
            "only the nearest can be ranked by it; find 'nearest', or leave out by"
        } else {
            return Ok(());
        };
        Err(invalid!("the radius is the column '{name:.80}', but {problem}"))
    }

    /// Whether the rows of a side have radii of their own.
    pub(crate) fn has_radii_on(&self, side: Side) -> bool {
        self.own_radius(side).is_some() || self.radius_column(side).is_some()
    }

    /// What gives the radius of each row of a side, in arcseconds.
    pub(crate) fn own_radius(&self, side: Side) -> Option<&Test> {
        let mut radii = self.pushdown.iter().flat_map(|pushdown| &pushdown.radii);
        radii.find_map(|(whose, radius)| (*whose == side).then_some(radius))
    }

    pub(crate) fn has_own_radii(&self) -> bool {
        self.has_radii_on(Side::Left) || self.has_radii_on(Side::Right)
    }

    /// The radius of each of so many `rows` of a side, if they have any. It means nothing unless a row is `selected`.
    pub(crate) fn own_radii(
        &self,
        side: Side,
        (rows, selected): (usize, Option<&[bool]>),
        read: impl Fn(usize) -> Result<ArrayRef>,
        segments: &dyn Segments,
    ) -> Result<Option<Vec<f64>>> {
        if let Some(column) = self.radius_column(side) {
            let radii = self.radii_in(side, &read(column)?)?;
            let counts = |row: &usize| selected.is_none_or(|selected| selected[*row]);
            let Some(row) = (0..rows).filter(counts).find(|&row| radii[row] > WIDEST_ARCSEC) else {
                return Ok(Some(radii));
            };
            return Err(invalid!(
                "column '{0}' has a radius of {1:.4} degrees, and 10 is the most; name it with its unit, as in '{0}:mas', if \
                 that is not arcseconds, or leave such rows out with where",
                self.layouts[side as usize].schema.field(column).name(),
                radii[row] / 3600.0
            ));
        }
        let Some(radius) = self.own_radius(side) else { return Ok(None) };
        let radius = Filter::decode(radius, &self.layouts)?;
        let columns = radius.columns.iter().map(|&column| read(column)).collect::<Result<_>>()?;
        let (inputs, mut radii) = (radius.batch(columns, rows)?, Vec::with_capacity(rows));
        let selected = BooleanArray::from(selected.map_or_else(|| vec![true; rows], <[_]>::to_vec));
        let step = Cost::of_row(&radius.test, &inputs).rows_per_slice()?;
        for start in (0..rows).step_by(step) {
            segments.check_wanted()?;
            let count = step.min(rows - start);
            let values = radius
                .test
                .evaluate_selection(&inputs.slice(start, count), &selected.slice(start, count));
            let values = values.and_then(|values| values.into_array(count)).map_err(explain)?;
            let values = values.as_primitive_opt::<Float64Type>();
            // A missing radius has been made 0. A NaN is what is left of zero times an infinite one.
            radii.extend(
                values.ok_or_else(|| Error::internal("a radius is no float"))?.iter().map(
                    |value| {
                        value.map_or(0.0, |value| {
                            if value.is_nan() { f64::INFINITY } else { value.abs() * SLACK }
                        })
                    },
                ),
            );
        }
        Ok(Some(radii))
    }
}

impl Test {
    /// The columns of its side that it reads.
    pub(crate) fn columns(&self) -> impl Iterator<Item = usize> {
        self.inputs.iter().filter_map(|input| match *input {
            Output::Column(_, column) => Some(column),
            _ => None,
        })
    }

    fn on_the_left(&self) -> (Side, Self) {
        let mut moved = self.clone();
        moved.inputs = self.columns().map(|column| Output::Column(Side::Left, column)).collect();
        (Side::Left, moved)
    }
}

impl Task {
    /// Succeeds unless this match would refuse the radius of some right rows, whose columns can be `read`.
    pub fn check_radii(&self, read: impl Fn(usize) -> Result<ArrayRef>) -> Result<()> {
        let (binding, side) = (self.binding(), self.binding().holding(Side::Right));
        let Some(column) = binding.radius_column(side) else { return Ok(()) };
        let rows = read(column)?.len();
        let selected = self.passing_on(side, rows, &read)?;
        binding.own_radii(side, (rows, Some(&selected)), read, &AtHand).map(drop)
    }

    /// What a search for the largest radii of a side asks, if its rows have their own.
    pub fn scout_of(&self, side: Side) -> Result<Option<Binding>> {
        let binding = self.binding();
        let source = binding.query.sources().nth(side as usize);
        let Some(source) = source.filter(|_| binding.has_radii_on(side)) else { return Ok(None) };
        let filters = self.filters(side).map(|filter| Ok(filter.encoded()?.on_the_left()));
        let filters = filters.collect::<Result<_>>()?;
        let radii = Vec::from_iter(binding.own_radius(side).map(Test::on_the_left));
        let region = binding.query.region.clone().filter(|_| side == Side::Left);
        let (own_radii, outputs) = (binding.query.own_radii.clone(), vec![Output::Separation]);
        let (is_of_batches, is_for_group, is_spread, is_count) = Default::default();
        Ok(Some(Binding {
            query: Query { region, own_radii, ..Query::search(source.clone()) },
            layouts: vec![binding.layouts[side as usize].clone()],
            is_of_batches,
            is_for_group,
            is_spread,
            is_count,
            pushdown: Some(Pushdown { filters, radii, outputs, ..Pushdown::default() }),
        }))
    }
}

impl Plan {
    /// That search, on the side's rows.
    pub fn scout(&self, side: Side) -> Result<Option<Self>> {
        let Some(binding) = self.task.scout_of(side)? else { return Ok(None) };
        let (task, sources) = (Task::new(binding)?, vec![self.sources[side as usize].clone()]);
        Ok(Some(Self { task: Arc::new(task), tiling: self.tiling.clone(), sources }))
    }

    /// Succeeds unless this scout's column of radii began with no unit and was later given one, which
    /// would change what its first values mean.
    pub fn check_unit_of_radii(&self) -> Result<()> {
        let Binding { query, layouts, .. } = self.task.binding();
        let (Some(radii), Some(rows)) = (&query.own_radii, self.sources.first()) else {
            return Ok(());
        };
        let (name, now) = (&radii.column, &layouts[0]);
        let scale_in =
            |layout: &Arc<Layout>| find(name, layout).map(|_| arcsec_per_unit(name, layout).ok());
        if rows.shapes.layouts(now).find_map(scale_in).is_none_or(|it| Some(it) == scale_in(now)) {
            return Ok(());
        }
        Err(invalid!(
            "column '{name}' has a unit in only some of the catalog's batches, and the others' radii \
             were taken to be arcseconds; store the rows in a new catalog, all with their unit"
        ))
    }

    /// Adds some rows that a [scout](Self::scout) has `found` to the extremes of its side.
    pub fn note_scouted(extremes: &mut Extremes, found: &RecordBatch) {
        let radii = found.column(0).as_primitive::<Float64Type>().values();
        let keys = found.column(1).as_primitive::<UInt64Type>().values();
        let mut more =
            Extremes::of(&Astrometry::from_iter([(Quantity::Error, &radii[..])]), keys, keys.len());
        let error_arcsec = radii.iter().fold(0.0, |most, radius| (-radius).max(most));
        more.usual = more.usual.with(Extent { error_arcsec, ..Extent::default() });
        if !extremes.covers(&more) {
            extremes.add(&more);
        }
    }
}
