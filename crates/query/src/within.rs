//! Matching rows with a set of regions.
//!
//! A region may be as large as the sky, so this match is not divided among cells. The nodes only search
//! for the left rows, and a gateway that holds the [set](RegionSet) looks each of them up.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, RecordBatch, StringArray, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::{DataType, Field, Float64Type};
use skyweave_error::{Error, Result, invalid};
use skyweave_sky::{Position, Radius, Region, RegionSet};
use tokio_util::sync::CancellationToken;

use crate::pace::widest_bytes;
use crate::{Binding, Output, PIECE_BYTES, Piece, Query, Side, Source, Task};

/// One step of a [`Lookup`] ends after so many rows and tests, which take some tens of milliseconds.
const TESTS_IN_A_STEP: usize = 1 << 18;

pub(crate) fn level_field() -> Field {
    let metadata = [("ucd".to_owned(), "stat.probability".to_owned())];
    Field::new("credible_level", DataType::Float64, true).with_metadata(metadata.into())
}

impl Binding {
    /// Succeeds if a set of regions is on the right of a match that asks for one, and on no other side of any.
    pub(crate) fn check_regions(&self) -> Result<()> {
        let Self { query, layouts, .. } = self;
        let Some(join) = &query.join else {
            return query.within.map_or(Ok(()), |_| Err(invalid!("Within has no set; name one")));
        };
        for (number, (source, layout)) in query.sources().zip(layouts).enumerate() {
            let is_wanted = query.within.is_some() && number == Side::Right as usize;
            match source {
                Source::Catalog(name) if layout.is_set_of_regions() && !is_wanted => {
                    return Err(invalid!(
                        "'{name}' is a set of regions; put it on the right of a match, with Within() or --within in place of a radius"
                    ));
                }
                Source::Catalog(name) if is_wanted && !layout.is_set_of_regions() => {
                    return Err(invalid!(
                        "'{name}' is not a set of regions; match it with a radius, or name a set that put_regions has made"
                    ));
                }
                Source::Upload(_) if is_wanted => {
                    return Err(invalid!(
                        "a table is not a set of regions; store the regions with put_regions, and name their set"
                    ));
                }
                _ => {}
            }
        }
        let Some(level) = query.within.map(|within| within.level) else { return Ok(()) };
        let is_plain = join.is_every_pair()
            && join.radius == Radius::UNLIMITED
            && query.own_radii.is_none()
            && query.at_epoch.is_none()
            && !query.uncertainty.uses_errors()
            && self.pushdown.is_none();
        if !(level > 0.0 && level <= 1.0) {
            Err(invalid!(
                "the credible level is {level}; give one above 0 and up to 1, such as 0.9"
            ))
        } else if !is_plain {
            Err(invalid!(
                "a match with regions takes no radius, find, keep, at_epoch, sigma or prior; leave those out"
            ))
        } else if query.conditions.iter().any(|condition| condition.side == Some(Side::Right)) {
            Err(invalid!("a match with regions can filter only its left rows; leave the rest out"))
        } else {
            Ok(())
        }
    }
}

impl Task {
    /// The search for the left rows of this match with regions. It gives the columns that are [carried](Self::columns_carried).
    pub(crate) fn make_left_search(&self, stop: &CancellationToken) -> Result<Self> {
        let Binding { query, layouts, is_of_batches, .. } = self.binding();
        let name = |column| layouts[0].schema.field(column).name().clone();
        let columns = self.columns_carried().into_iter().map(name).collect();
        let search = Query { join: None, within: None, columns, ..query.clone() };
        let binding = Binding::of_search(search, &layouts[0]);
        Self::unless_stopped(Binding { is_of_batches: *is_of_batches, ..binding }, stop)
    }

    /// The same search in `region` alone.
    pub fn narrowed_to(&self, region: Region) -> Result<Arc<Self>> {
        let mut binding = self.binding().clone();
        binding.query.region = Some(region);
        self.varied(binding)
    }
}

/// The answer of a match with regions for some left rows, a piece at a time.
pub struct Lookup {
    task: Arc<Task>,
    set: Arc<RegionSet>,
    rows: RecordBatch,
    next_row: usize,
    /// The row, the area and the level of each pair that is yet to be given.
    found: Vec<(u32, usize, Option<f64>)>,
}

impl Lookup {
    /// The `rows` begin with the columns that are [carried](Task::columns_carried). For a group they end with their versions.
    pub fn new(task: Arc<Task>, set: Arc<RegionSet>, rows: RecordBatch) -> Self {
        Self { task, set, rows, next_row: 0, found: Vec::new() }
    }

    /// Whether all of the answer has been given.
    pub fn is_done(&self) -> bool {
        self.next_row == self.rows.num_rows() && self.found.is_empty()
    }

    /// The next piece, which may be empty. Its size and the time that it takes are bounded.
    pub fn step(&mut self) -> Result<Piece> {
        if self.found.is_empty() {
            self.find_more()?;
        }
        if self.task.binding().is_count || self.found.is_empty() {
            let rows = std::mem::take(&mut self.found).len() as u64;
            return Ok(Piece { rows, ..Piece::default() });
        }
        let [first, last] = [0, self.found.len() - 1].map(|pair| self.found[pair].0 as usize);
        let shown = self.task.columns_built(Side::Left).map(|column| self.column(column));
        let widest = shown.map(|values| Ok(widest_bytes(&values?.slice(first, last + 1 - first))));
        let (row_bytes, mut bytes) = (widest.sum::<Result<usize>>()?, 0);
        let fit = self.found.iter().take_while(|(_, area, _)| {
            let has_room = bytes < PIECE_BYTES;
            bytes += row_bytes + self.set.name(*area).len() + 2 * size_of::<f64>();
            has_room
        });
        let rows = fit.count();
        let batch = self.build(&self.found[..rows])?;
        self.found.drain(..rows);
        Ok(Piece { rows: rows as u64, batches: vec![batch], ..Piece::default() })
    }

    fn find_more(&mut self) -> Result<()> {
        let layout = self.task.layout(Side::Left);
        let (ra, dec) = (self.column(layout.ra)?, self.column(layout.dec)?);
        let both = ra.as_primitive_opt::<Float64Type>().zip(dec.as_primitive_opt::<Float64Type>());
        let (ra, dec) = both.ok_or_else(|| Error::internal("a position is no float"))?;
        let mut tests = 0;
        while self.next_row < self.rows.num_rows() && tests < TESTS_IN_A_STEP {
            let row = self.next_row;
            let position = Position::new(ra.value(row), dec.value(row))?;
            let found = |area, level| self.found.push((row as u32, area, level));
            tests += 1 + self.set.holding(position, found);
            self.next_row += 1;
        }
        Ok(())
    }

    /// The values of a `column` of the left layout.
    fn column(&self, column: usize) -> Result<ArrayRef> {
        let place = match column == self.task.layout(Side::Left).version() {
            true => self.rows.num_columns().checked_sub(1),
            false => self.task.columns_carried().binary_search(&column).ok(),
        };
        let values = place.and_then(|place| self.rows.columns().get(place));
        values.cloned().ok_or_else(|| Error::internal("the left rows lack a column"))
    }

    fn build(&self, pairs: &[(u32, usize, Option<f64>)]) -> Result<RecordBatch> {
        let rows = UInt32Array::from_iter_values(pairs.iter().map(|pair| pair.0));
        let array = |output: &Output| match *output {
            Output::Column(Side::Left, column) => {
                take(&self.column(column)?, &rows, None).map_err(Error::internal)
            }
            Output::Column(Side::Right, _) => {
                let names = pairs.iter().map(|pair| self.set.name(pair.1));
                Ok(Arc::new(StringArray::from_iter_values(names)) as ArrayRef)
            }
            Output::Separation | Output::Score(_) => {
                Ok(Arc::new(Float64Array::from_iter(pairs.iter().map(|pair| pair.2))) as ArrayRef)
            }
        };
        let arrays = self.task.outputs.iter().map(array).collect::<Result<_>>()?;
        RecordBatch::try_new(self.task.schema().clone(), arrays).map_err(Error::internal)
    }
}
