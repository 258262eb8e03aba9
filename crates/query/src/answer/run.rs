//! A run: the rows of a slice, or of a part of it, with those that fail a filter set aside.

use std::cell::{OnceCell, RefCell};
use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, NullArray, UInt32Array, UInt64Array};
use arrow::buffer::ScalarBuffer;
use arrow::compute::take;
use arrow::datatypes::{ArrowNativeType, ArrowPrimitiveType, Float64Type, UInt64Type};
use skyweave_error::{Error, Result};
use skyweave_sky::join::pairs_within;
use skyweave_sky::{Angle, Key, Points, Region, rows_in};
use skyweave_store::{BLOCK_ROWS, Outline, Selection, array_bytes};

use super::blocks::Choice;
use super::compared::Compared;
use super::rank::{Identities, Ids, Ranks};
use super::stored::Stored;
use super::{BYTES_PER_PAIR, PIECE_BYTES};
use crate::filter::Filter;
use crate::guarding::in_any_order;
use crate::{Segments, Side, Slice, Task};

/// The largest polygon takes under a second over this many rows, and the work can be stopped between them.
const ROWS_PER_COSTLY_TEST: usize = 4096;

const PAIRS_AT_ONCE: usize = PIECE_BYTES / BYTES_PER_PAIR;

/// Single rows are read in place of whole blocks only if they are at most one in this many.
pub(super) const ROWS_PER_PICKED: usize = 4;

pub(super) struct Run<'a> {
    pub(super) task: &'a Task,
    pub(super) side: Side,
    pub(super) slice: &'a Slice,
    pub(super) segments: &'a dyn Segments,
    /// Which part of the segment is read, if not all.
    part: Option<Selection>,
    /// Which of the rows that are read these are. Everything else counts from the first of them.
    pub(super) rows: Range<usize>,
    /// A saved result has no keys or positions, and is never asked for its points.
    keys: ScalarBuffer<Key>,
    ra_deg: ScalarBuffer<f64>,
    dec_deg: ScalarBuffer<f64>,
    pub(super) selected: Option<Vec<bool>>,
    known: Known,
}

/// What has been worked out of a run's rows, for it may be joined with many others.
#[derive(Default)]
struct Known {
    ranks: OnceCell<Ranks>,
    compared: OnceCell<Compared>,
    swappable: OnceCell<Option<Vec<bool>>>,
    output_bytes_per_row: OnceCell<usize>,
    /// The columns that the segment lacks, or has in another type than the query's version.
    converted: RefCell<HashMap<usize, ArrayRef>>,
}

impl<'a> Run<'a> {
    /// The rows of `slice` that are in `part`, selected by the filters of `side`.
    pub(super) fn load(
        task: &'a Task,
        side: Side,
        slice: &'a Slice,
        segments: &'a dyn Segments,
        part: Option<Selection>,
    ) -> Result<Self> {
        let mut run = Self::open(task, side, slice, segments, part)?;
        if !run.rows.is_empty() {
            run.selected = run.passing(side)?;
        }
        Ok(run)
    }

    /// All the rows of `slice`, of which only those within `reach` of `probing` are filtered and selected.
    pub(super) fn load_near(
        task: &'a Task,
        side: Side,
        slice: &'a Slice,
        segments: &'a dyn Segments,
        (probing, reach): (Points<'_>, Angle),
    ) -> Result<Self> {
        let mut run = Self::open(task, side, slice, segments, None)?;
        let is_wide = reach > Angle::WIDEST_WINDOW;
        let (mut are_near, mut done) = (vec![is_wide; run.rows.len()], 0);
        while !is_wide && done < probing.keys.len() {
            segments.check_wanted()?;
            let is_new = |_, row: usize| !are_near[row];
            let pairs =
                pairs_within(probing.after(done), run.points(), reach, PAIRS_AT_ONCE, is_new);
            pairs.searched.iter().for_each(|&row| are_near[row as usize] = true);
            done += pairs.rows_done;
        }
        run.selected = Some(are_near);
        run.selected = run.passing(side)?;
        Ok(run)
    }

    /// The rows of a left `slice` that may be in the region and pass the filters, which have yet to
    /// be applied.
    pub(super) fn unfiltered(
        task: &'a Task,
        slice: &'a Slice,
        segments: &'a dyn Segments,
    ) -> Result<Self> {
        let (choice, region) =
            (Choice::of(task, Side::Left, slice, segments)?, &task.binding().query.region);
        let part = choice.and_then(|choice| choice.within(region.as_ref()).part());
        Self::open(task, Side::Left, slice, segments, part)
    }

    fn open(
        task: &'a Task,
        side: Side,
        slice: &'a Slice,
        segments: &'a dyn Segments,
        part: Option<Selection>,
    ) -> Result<Self> {
        let layout = task.layout(side);
        let is_empty = part.as_ref().is_some_and(Selection::is_empty);
        if layout.is_saved() || is_empty {
            let rows =
                if is_empty { 0..0 } else { slice.rows.start as usize..slice.rows.end as usize };
            let (keys, ra_deg, dec_deg, selected, known) = Default::default();
            return Ok(Self {
                task,
                side,
                slice,
                segments,
                part,
                rows,
                keys,
                ra_deg,
                dec_deg,
                selected,
                known,
            });
        }
        let stored = |column| slice.stored(column, layout).unwrap_or(usize::MAX);
        let columns = [layout.key(), layout.ra, layout.dec].map(stored);
        let columns = read(segments, slice, part.as_ref(), &columns)?;
        let keys = values::<UInt64Type>(&columns[0])?;
        let in_keys = rows_in(&keys, slice.keys.clone());
        let before =
            |row: u32| part.as_ref().map_or(row as usize, |it| it.rows_before(row as usize));
        let end = in_keys.end.min(before(slice.rows.end));
        let rows = in_keys.start.max(before(slice.rows.start)).min(end)..end;
        let (ra_deg, dec_deg) =
            (values::<Float64Type>(&columns[1])?, values::<Float64Type>(&columns[2])?);
        Ok(Self {
            task,
            side,
            slice,
            segments,
            part,
            rows,
            keys,
            ra_deg,
            dec_deg,
            selected: None,
            known: Known::default(),
        })
    }

    /// Which of the selected rows are in the snapshot and pass the filters of `side`, unless that is
    /// sure to be all its rows.
    pub(super) fn passing(&self, side: Side) -> Result<Option<Vec<bool>>> {
        // Only its own side's filters can fail on a row.
        let narrow = if side == self.side { Filter::narrow } else { Filter::narrow_leniently };
        let mut passing = self.selected.clone();
        self.keep_shown(&mut passing)?;
        in_any_order(self.task.filters(side), |filter| {
            let passing = passing.get_or_insert_with(|| vec![true; self.rows.len()]);
            self.with_inputs(filter, |rows, inputs| match &mut passing[rows] {
                passing if passing.contains(&true) => {
                    narrow(filter, inputs?, passing, self.segments)
                }
                _ => Ok(()),
            })
        })?;
        Ok(passing)
    }

    /// In a self-match, which rows could be on the other side too, unless that is sure to be all.
    pub(super) fn swappable(&self) -> Result<Option<&[bool]>> {
        let other = if self.side == Side::Left { Side::Right } else { Side::Left };
        if self.task.filters(other).next().is_none() && self.slice.shown.is_none() {
            return Ok(None);
        }
        once(&self.known.swappable, || self.passing(other)).map(Option::as_deref)
    }

    /// About how many nanoseconds the filters of its own side could take.
    pub(super) fn filter_steps(&self) -> Result<usize> {
        let mut steps = 0_usize;
        for filter in self.task.filters(self.side) {
            self.with_inputs(filter, |rows, inputs| {
                // A row that is too large to convert may yet be ruled out by another filter.
                let more = inputs.map_or(Ok(0), |inputs| filter.steps(inputs, rows.len()))?;
                steps = steps.saturating_add(more);
                Ok(())
            })?;
        }
        Ok(steps)
    }

    /// Calls `each` with the inputs of `filter`, for as many rows at a time as fit once converted.
    fn with_inputs(
        &self,
        filter: &Filter,
        mut each: impl FnMut(Range<usize>, Result<Vec<ArrayRef>>) -> Result<()>,
    ) -> Result<()> {
        let stored =
            filter.columns.iter().map(|&it| self.stored(it)).collect::<Result<Vec<_>>>()?;
        let mut pending = Vec::from_iter(Some(0..self.rows.len()));
        while let Some(rows) = pending.pop() {
            let bytes: usize = stored.iter().map(|it| it.growth_bytes(rows.clone())).sum();
            if bytes > PIECE_BYTES && rows.len() > 1 {
                let middle = rows.start.midpoint(rows.end);
                pending.extend([middle..rows.end, rows.start..middle]);
                continue;
            }
            self.segments.check_wanted()?;
            let input = |it: &Stored<'_>| it.convert(it.values.slice(rows.start, rows.len()));
            each(rows.clone(), stored.iter().map(input).collect())?;
        }
        Ok(())
    }

    /// Only the rows in `region`.
    pub(super) fn within(self, region: &Region) -> Result<Self> {
        let (mut inside, Points { keys, ra_deg, dec_deg, .. }) = (Vec::new(), self.points());
        let step = if region.is_costly() { ROWS_PER_COSTLY_TEST } else { keys.len().max(1) };
        for start in (0..keys.len()).step_by(step) {
            self.segments.check_wanted()?;
            let these = start..keys.len().min(start + step);
            let (keys, ra_deg, dec_deg) =
                (&keys[these.clone()], &ra_deg[these.clone()], &dec_deg[these]);
            let found = region.select(Points { keys, ra_deg, dec_deg, selected: None });
            inside.extend(found.into_iter().map(|rows| start + rows.start..start + rows.end));
        }
        let span =
            inside.first().zip(inside.last()).map_or(0..0, |(first, last)| first.start..last.end);
        let mut run = self.only(span.clone());
        for pair in inside.windows(2) {
            let selected = run.selected.get_or_insert_with(|| vec![true; span.len()]);
            selected[pair[0].end - span.start..pair[1].start - span.start].fill(false);
        }
        Ok(run)
    }

    /// Only the selected rows, if they are few. Other columns are then read for no others.
    pub(super) fn compacted(self) -> Self {
        let is_whole_result = self.keys.is_empty() && self.selected.is_none();
        let rows_read = self.keys.len().max(self.rows.len());
        if is_whole_result || ROWS_PER_PICKED * self.selected_rows() > rows_read {
            return self;
        }
        let is_selected =
            |row: &usize| self.selected.as_ref().is_none_or(|is| is[row - self.rows.start]);
        let kept = Vec::from_iter(self.rows.clone().filter(is_selected));
        let in_segment = kept.iter().map(|&row| self.in_segment(row..row + 1).start as u32);
        Self {
            part: Some(Selection::Rows(in_segment.collect())),
            rows: 0..kept.len(),
            keys: picked(&self.keys, &kept),
            ra_deg: picked(&self.ra_deg, &kept),
            dec_deg: picked(&self.dec_deg, &kept),
            selected: None,
            known: Known::default(),
            ..self
        }
    }

    /// Only `rows` of this run.
    pub(super) fn only(mut self, rows: Range<usize>) -> Self {
        self.rows = self.rows.start + rows.start..self.rows.start + rows.end;
        self.selected = self.selected.map(|selected| selected[rows].to_vec());
        self.known = Known::default();
        self
    }

    /// The rows of the segment from the first to the last of `rows`, which count as `self.rows` does.
    pub(super) fn in_segment(&self, rows: Range<usize>) -> Range<usize> {
        match &self.part {
            None => rows,
            Some(_) if rows.is_empty() => 0..0,
            Some(part) => part.in_segment(rows.start)..part.in_segment(rows.end - 1) + 1,
        }
    }

    /// The rows of the segment from this run's first to its last.
    pub(super) fn span(&self) -> Range<usize> {
        self.in_segment(self.rows.clone())
    }

    pub(super) fn points(&self) -> Points<'_> {
        Points {
            keys: &self.keys[self.rows.clone()],
            ra_deg: &self.ra_deg[self.rows.clone()],
            dec_deg: &self.dec_deg[self.rows.clone()],
            selected: self.selected.as_deref(),
        }
    }

    pub(super) fn selected_rows(&self) -> usize {
        self.selected
            .as_ref()
            .map_or(self.rows.len(), |selected| selected.iter().filter(|&&is| is).count())
    }

    /// A column of all its rows. One that may be wide is better [taken](Self::take) in parts.
    pub(super) fn column(&self, column: usize) -> Result<ArrayRef> {
        if let Some(converted) = self.known.converted.borrow().get(&column) {
            return Ok(converted.clone());
        }
        let stored = self.stored(column)?;
        if stored.is_as_wanted() {
            return Ok(stored.values);
        }
        let converted = stored.convert(stored.values.clone())?;
        self.known.converted.borrow_mut().insert(column, converted.clone());
        Ok(converted)
    }

    pub(super) fn stored(&self, column: usize) -> Result<Stored<'a>> {
        let field = self.task.layout(self.side).schema.fields().get(column);
        let wanted = field.filter(|_| self.slice.places.is_some()).map(AsRef::as_ref);
        let values = match self.whole_column(column)? {
            Some(whole) => whole.slice(self.rows.start, self.rows.len()),
            None if wanted.is_some() => Arc::new(NullArray::new(self.rows.len())),
            None => return Err(Error::internal("a segment lacks its keys")),
        };
        Ok(Stored::new(values, wanted))
    }

    /// One row of a column that has no nulls, if the run is long and an outline shows that all are alike.
    pub(super) fn common_value(&self, column: usize) -> Result<Option<ArrayRef>> {
        let (layout, is_long) = (self.task.layout(self.side), self.rows.len() > BLOCK_ROWS);
        let stored = self.slice.stored(column, layout);
        let Some(stored) = stored.filter(|_| is_long && self.slice.has_blocks_to_choose()) else {
            return Ok(None);
        };
        let has_one_value = |outline: Arc<Outline>| {
            let Outline { data_type, least, greatest, .. } = &*outline;
            data_type == layout.schema.field(column).data_type()
                && least.iter().chain(greatest).all(|bound| *bound == least[0])
        };
        if !self.segments.outline(self.slice.segment, stored)?.is_some_and(has_one_value) {
            return Ok(None);
        }
        let first = Selection::Rows([self.span().start as u32].into());
        Ok(read(self.segments, self.slice, Some(&first), &[stored])?.pop())
    }

    /// All that is read of a column, as it is stored, unless the segment was written without it.
    fn whole_column(&self, column: usize) -> Result<Option<ArrayRef>> {
        let read = |stored| {
            Ok(read(self.segments, self.slice, self.part.as_ref(), &[stored])?.swap_remove(0))
        };
        self.slice.stored(column, self.task.layout(self.side)).map(read).transpose()
    }

    /// A column for the answer, of the rows that `choose` takes from it. Only those are converted.
    /// Every row has a version there, however its segment tells them.
    pub(super) fn output(
        &self,
        column: usize,
        choose: impl FnOnce(&ArrayRef) -> Result<ArrayRef>,
    ) -> Result<ArrayRef> {
        if column != self.task.layout(self.side).version() {
            let stored = self.stored(column)?;
            return stored.convert(choose(&stored.values)?);
        }
        let alike = || vec![self.slice.versions.oldest.0; self.rows.len()].into();
        choose(&(Arc::new(UInt64Array::new(self.versions()?.unwrap_or_else(alike), None)) as _))
    }

    /// The same of these `rows`.
    pub(super) fn take(&self, column: usize, rows: &UInt32Array) -> Result<ArrayRef> {
        self.output(column, |values| take(values, rows, None).map_err(Error::internal))
    }

    pub(super) fn ranks(&self) -> Result<&Ranks> {
        once(&self.known.ranks, || Ok(Ranks { ids: self.ids()?, identities: self.identities()? }))
    }

    /// Where its rows' motions, errors and classes are kept, once they are known.
    pub(super) fn compared(&self) -> &OnceCell<Compared> {
        &self.known.compared
    }

    /// Its identities if the match needs every row's, and otherwise none, for they must be decoded.
    /// The rows of a tie get theirs from [`Run::ranks`].
    pub(super) fn needed_identities(&self) -> Result<Identities> {
        if self.task.reads_identities() { self.identities() } else { Ok(Identities::default()) }
    }

    /// If both are read from the same columns, what to add to a row of this to get the same row of `other`.
    pub(super) fn shift_to(&self, other: &Run<'_>) -> Option<usize> {
        let is_same = std::ptr::addr_eq(self.segments, other.segments)
            && (self.slice.segment, &self.part) == (other.slice.segment, &other.part)
            && self.keys.ptr_eq(&other.keys);
        is_same.then(|| self.rows.start.wrapping_sub(other.rows.start))
    }

    pub(super) fn ids(&self) -> Result<Ids> {
        Ids::new(&self.column(self.task.layout(self.side).id)?)
    }

    pub(super) fn identities(&self) -> Result<Identities> {
        let places = values::<UInt64Type>(&self.column(self.task.layout(self.side).place())?)?;
        Ok(Identities { version: self.slice.versions.oldest, versions: self.versions()?, places })
    }

    /// Each row's version, if the segment has several batches. A row of a log segment whose batch
    /// was not committed gets version 0, which no slice of that segment shows.
    pub(super) fn versions(&self) -> Result<Option<ScalarBuffer<u64>>> {
        if !self.slice.has_version_column() {
            return Ok(None);
        }
        let stored = values::<UInt64Type>(&self.column(self.task.layout(self.side).version())?)?;
        let Some(numbering) = &self.slice.numbering else { return Ok(Some(stored)) };
        Ok(Some(
            stored.iter().map(|&number| numbering.version(number).unwrap_or_default().0).collect(),
        ))
    }

    /// The mean size of what one of these rows adds to a row of the answer.
    pub(super) fn output_bytes_per_row(&self) -> Result<usize> {
        let bytes = |column| {
            Ok(match self.fixed_width(column) {
                Some(width) => width as f64,
                None if self.slice.places.is_some() => {
                    self.stored(column)?.bytes() as f64 / self.rows.len().max(1) as f64
                }
                None => self.whole_column(column)?.map_or(0.0, |whole| mean_bytes(&whole)),
            })
        };
        let mean = || Ok(self.outputs().map(bytes).sum::<Result<f64>>()? as usize);
        once(&self.known.output_bytes_per_row, mean).copied()
    }

    /// The most that any of them adds. One long value may be repeated for each of many partners.
    pub(super) fn widest_output_bytes(&self) -> Result<usize> {
        let widest = |column| Ok(self.stored(column)?.widest_bytes());
        self.outputs().map(|it| self.fixed_width(it).map_or_else(|| widest(it), Ok)).sum()
    }

    /// The size of each value in a column of numbers, which is known without decoding any.
    fn fixed_width(&self, column: usize) -> Option<usize> {
        self.task.layout(self.side).schema.fields().get(column)?.data_type().primitive_width()
    }

    fn outputs(&self) -> impl Iterator<Item = usize> {
        self.task.columns_built(self.side)
    }
}

/// Some `rows` of `values`, or none if there are no values at all.
fn picked<T: ArrowNativeType>(values: &[T], rows: &[usize]) -> ScalarBuffer<T> {
    rows.iter().filter_map(|&row| values.get(row).copied()).collect()
}

fn mean_bytes(values: &dyn Array) -> f64 {
    array_bytes(values) as f64 / values.len().max(1) as f64
}

pub(super) fn read(
    segments: &dyn Segments,
    slice: &Slice,
    part: Option<&Selection>,
    columns: &[usize],
) -> Result<Vec<ArrayRef>> {
    match part {
        // Strips are large and serve one unit. Keeping them would cost the next unit fresh memory.
        Some(part @ Selection::Strips(_)) => segments.read_once(slice.segment, columns, part),
        Some(part) => segments.read_some(slice.segment, columns, part),
        None => segments.read(slice.segment, columns),
    }
}

/// What is in `cell`, which `make` fills if it is empty.
pub(super) fn once<T>(cell: &OnceCell<T>, make: impl FnOnce() -> Result<T>) -> Result<&T> {
    cell.get().map_or_else(|| make().map(|made| cell.get_or_init(|| made)), Ok)
}

pub(super) fn values<T: ArrowPrimitiveType>(column: &ArrayRef) -> Result<ScalarBuffer<T::Native>> {
    let wrong_type =
        || Error::internal(format!("a segment has {} for {}", column.data_type(), T::DATA_TYPE));
    Ok(column.as_primitive_opt::<T>().ok_or_else(wrong_type)?.values().clone())
}
