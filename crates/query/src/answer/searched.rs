//! The rows that units search. A few left rows get just the rows near them, or else the blocks near
//! them. Otherwise a slice is opened and filtered once for all the units that search alike.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;

use arrow::datatypes::UInt64Type;
use skyweave_error::{Error, Result};
use skyweave_sky::join::{rows_near, with_rows_near_outliers};
use skyweave_sky::{Angle, Points};
use skyweave_store::{BLOCK_ROWS, STRIP_ROWS, Selection};

use super::blocks::Choice;
use super::run::{ROWS_PER_PICKED, Run, once, values};
use crate::reach::Widening;
use crate::{Segments, Side, Slice, Task};

/// With fewer rows than this for each left row, picking out the near ones would cost more than it saves.
const LEAST_ROWS_PER_PROBE: usize = 8;

/// The same if only ids and positions are read. Those need no decoding, so whole strips of them are taken.
const LEAST_ROWS_PER_PROBE_FOR_STRIPS: usize = 32;

/// What picking costs for each left row, in rows of ids and positions. Each other column costs as much
/// as [`LEAST_ROWS_PER_PROBE`] times all of those.
const PLAIN_ROWS_PER_PICK: usize = 256;

/// Units pick their own rows until, between them, they have been through a slice's keys so many times.
const MOST_PASSES: usize = 4;

/// Some slices of one side. Each is loaded when it is first wanted.
pub(super) struct Searched<'a> {
    task: &'a Task,
    side: Side,
    pub(super) slices: &'a [Slice],
    pub(super) segments: &'a dyn Segments,
    opened: Vec<Opened<'a>>,
    /// How many units like the present one are still to search these slices, counting itself.
    units_to_come: Cell<usize>,
}

#[derive(Default)]
struct Opened<'a> {
    choice: OnceCell<Option<Choice>>,
    /// How many blocks units have asked for so far. Once those are many, they all share one run.
    blocks_asked_for: Cell<usize>,
    /// How many keys have been read in order to pick rows.
    keys_read: Cell<usize>,
    shared: OnceCell<Rc<Run<'a>>>,
}

impl<'a> Searched<'a> {
    pub(super) fn new(
        task: &'a Task,
        side: Side,
        slices: &'a [Slice],
        segments: &'a dyn Segments,
    ) -> Self {
        let opened = slices.iter().map(|_| Opened::default()).collect();
        Self { task, side, slices, segments, opened, units_to_come: Cell::new(1) }
    }

    /// Notes that the next unit has so many left `rows`, out of `all` that are still to search here.
    pub(super) fn expect(&self, rows: usize, all: usize) {
        self.units_to_come.set((all / rows.max(1)).max(1));
    }

    /// A run with all the rows of the slice with this `number` that are within `radius` of `probing`.
    ///
    /// Which other rows are read depends on how they are stored, so those cannot make a filter fail.
    pub(super) fn run_near(
        &self,
        number: usize,
        probing: Points<'_>,
        radius: Angle,
    ) -> Result<Rc<Run<'a>>> {
        let Self { task, side, segments, slices, .. } = *self;
        match self.run_around(number, probing, radius) {
            Err(Error::InvalidInput { .. }) if !task.binding().has_no_radius() => {
                let reach = slices[number].widening().map_or(radius, Widening::greatest);
                Run::load_near(task, side, &slices[number], segments, (probing, reach)).map(Rc::new)
            }
            run => run,
        }
    }

    /// The same, with whichever other rows it is cheapest to read too.
    fn run_around(&self, number: usize, probing: Points<'_>, radius: Angle) -> Result<Rc<Run<'a>>> {
        let Self { task, side, segments, slices, .. } = *self;
        let slice = &slices[number];
        let Opened { choice, blocks_asked_for, shared, .. } = &self.opened[number];
        if let Some(shared) = shared.get() {
            return Ok(shared.clone());
        }
        let choice = once(choice, || Choice::of(task, side, slice, segments))?.as_ref();
        let load = |part| Run::load(task, side, slice, segments, part).map(Rc::new);
        if let Some(rows) = self.pick(number, probing, radius, choice)? {
            return load(Some(rows));
        }
        let near = choice.and_then(|choice| {
            let blocks = match slice.widening() {
                Some(widening) => choice.in_reach(probing, widening),
                None if task.binding().has_no_radius() => None,
                None => choice.near(probing, radius),
            }?;
            blocks_asked_for.set(blocks_asked_for.get() + blocks.len());
            choice.are_few(blocks_asked_for.get()).then_some(Selection::Blocks(blocks))
        });
        match near {
            Some(part) => load(Some(part)),
            None => once(shared, || load(choice.and_then(Choice::blocks))).cloned(),
        }
    }

    /// The rows or strips of a slice's chosen blocks whose keys are near `probing`, unless they are too many.
    fn pick(
        &self,
        number: usize,
        probing: Points<'_>,
        radius: Angle,
        choice: Option<&Choice>,
    ) -> Result<Option<Selection>> {
        let (slice, keys_read) = (&self.slices[number], &self.opened[number].keys_read);
        let (rows, layout) = (slice.rows.len(), self.task.layout(self.side));
        let others = self.task.columns_built(self.side).filter(|&it| it != layout.id).count()
            + self.task.binding().motion_columns(self.side).count()
            + self.task.filters(self.side).count()
            + usize::from(self.task.reads_identities());
        let least_rows = match others {
            0 => LEAST_ROWS_PER_PROBE_FOR_STRIPS,
            _ => PLAIN_ROWS_PER_PICK / (1 + LEAST_ROWS_PER_PROBE * others),
        };
        let (radius, outliers) =
            slice.widening().map_or((radius, &[][..]), |it| (it.usual, &it.outliers[..]));
        let is_worth_it = radius <= Angle::WIDEST_WINDOW
            && keys_read.get() < MOST_PASSES * rows
            && probing.keys.len() * self.units_to_come.get() * least_rows.max(LEAST_ROWS_PER_PROBE)
                <= rows;
        let Some(key) = slice.stored(layout.key(), layout).filter(|_| is_worth_it) else {
            return Ok(None);
        };
        let part = choice.map(|choice| choice.keys_near(probing, radius, outliers));
        let part = part.as_ref();
        if part.is_some_and(Selection::is_empty) {
            return Ok(part.cloned());
        }
        if let Some(Selection::Strips(strips)) = part.filter(|_| others == 0) {
            keys_read.set(keys_read.get() + strips.len() * STRIP_ROWS);
            // A wide radius may want nearly all the rows, and those are best read in place.
            return Ok(part.filter(|_| 4 * strips.len() * STRIP_ROWS <= 3 * rows).cloned());
        }
        let keys = match part {
            Some(part) => self.segments.read_once(slice.segment, &[key], part),
            None => self.segments.read(slice.segment, &[key]),
        };
        let keys = values::<UInt64Type>(&keys?[0])?;
        keys_read.set(keys_read.get() + keys.len());
        let in_segment = |row: u32| part.map_or(row, |it| it.in_segment(row as usize) as u32);
        let most = part.map_or(keys.len(), |it| it.blocks_touched() * BLOCK_ROWS) / ROWS_PER_PICKED;
        let mut near = rows_near(probing, radius, &keys, most);
        if !outliers.is_empty() {
            near = near.and_then(|rows| {
                with_rows_near_outliers(rows, probing.keys, outliers, &keys, most)
            });
        }
        Ok(near.map(|rows| Selection::Rows(rows.into_iter().map(in_segment).collect())))
    }

    pub(super) fn runs_near(&self, probing: Points<'_>, radius: Angle) -> Result<Vec<Rc<Run<'a>>>> {
        (0..self.slices.len()).map(|number| self.run_near(number, probing, radius)).collect()
    }
}
