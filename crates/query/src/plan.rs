//! Dividing a task into units, so that each pair belongs to the home cell of its left row.

use std::ops::Range;
use std::sync::Arc;

use skyweave_batch::Area;
use skyweave_ledger::{Merges, Segment, Snapshot, Tombstones};
use skyweave_sky::{Angle, Cell, EVERY_KEY, Key, Overlap, Radius, Tiling};

use crate::parts::add_nearest_of_mutual;
use crate::unit::{bundled, cell_of, naming_bytes};
use crate::widened::widened_for;
use crate::{Find, Hiding, Keep, Shown, Side, Slice, Task, Unit, Usage};

/// A cell that is so many orders deeper than another is a 256th of it.
const ORDERS_TO_A_TINY_PART: u8 = 4;

/// So much of a request is planned in some milliseconds, before its memory is asked for.
const MOST_NAMING_BYTES: usize = 4 << 20;

/// A wider match wants nearly all of any log segment that is near.
pub(crate) const WIDEST_RIM: Angle = Angle::from_arcsec(600.0);

/// A task, and the snapshot that it is to be answered from.
#[derive(Clone)]
pub struct Plan {
    /// What to do.
    pub task: Arc<Task>,
    /// A tiling at least as fine as the cells of all the segments.
    pub tiling: Tiling,
    /// The rows of each of the query's sources.
    pub sources: Vec<Snapshot>,
}

impl Plan {
    /// The cells that may have left rows in the region.
    pub fn cells(&self) -> Vec<Cell> {
        self.cells_but(|_| false)
    }

    /// The same, without those in any cell that `is_left_out`.
    pub fn cells_but(&self, is_left_out: impl Fn(Cell) -> bool) -> Vec<Cell> {
        self.each_cell(is_left_out).collect()
    }

    pub(crate) fn each_cell(
        &self,
        is_left_out: impl Fn(Cell) -> bool,
    ) -> impl Iterator<Item = Cell> {
        let region = self.task.binding().query.region.as_ref();
        let is_wanted = move |cell| {
            !is_left_out(cell)
                && region.is_none_or(|region| region.overlap(cell) != Overlap::None)
                && self.sources[Side::Left as usize].segments.overlaps(cell)
        };
        self.tiling
            .cells(is_wanted)
            .filter(move |&cell| region.is_none_or(|region| region.may_touch(cell)))
    }

    /// The units of `cell` in bundles, so that the many small ones of a night share a request.
    pub fn bundles(&self, cell: Cell) -> Vec<Vec<Unit>> {
        // A light curve takes a few rows from each segment, however large those are.
        let is_tiny = |part: &Cell| part.order() >= cell.order() + ORDERS_TO_A_TINY_PART;
        if self.task.binding().query.join.is_none() && self.task.focus(cell).iter().all(is_tiny) {
            return vec![self.units(cell)];
        }
        bundled(self.units(cell), usize::MAX)
    }

    /// The units of as many of the first `cells` as one request can name. With no radius, each cell
    /// may name every right segment.
    pub fn first_units(&self, cells: &mut impl Iterator<Item = Cell>) -> Vec<Unit> {
        let (mut all, mut bytes) = (Vec::new(), 0);
        while bytes < MOST_NAMING_BYTES
            && let Some(cell) = cells.next()
        {
            let units = self.units(cell);
            bytes += naming_bytes(&units);
            all.extend(units);
        }
        all
    }

    /// The units for the left rows that are at home in `cell`, or were spread to it.
    pub fn units(&self, cell: Cell) -> Vec<Unit> {
        self.units_with(cell, None)
    }

    /// The same, where `only` these whole log segments are searched, if that is set.
    pub(crate) fn units_with(&self, cell: Cell, only: Option<Vec<Slice>>) -> Vec<Unit> {
        // Left is home rows only. Their copies in other cells' margins own no pairs.
        let is_spread = self.task.is_spread();
        let left_keys = if is_spread { EVERY_KEY } else { cell.keys() };
        let left = self.slices(Side::Left, self.left_segments(cell), |_| left_keys.clone());
        let (mut right, mut rivals, mut kinds) = (Vec::new(), Vec::new(), &[false][..]);
        if let Some(join) = &self.task.binding().query.join {
            let (radius, reach) = (join.radius.angle(), self.reach());
            right = match (only, &reach, join.find) {
                (Some(logs), Some(reach), _) => widened_for(cell, logs, reach),
                (Some(logs), None, _) => logs,
                (_, Some(reach), _) => self.widened_right(reach, cell),
                _ if is_spread => self.at_home(cell),
                (.., Find::Nearest(k)) if self.task.binding().has_no_radius() => {
                    let segments = self.nearest_segments(cell, k.get());
                    self.slices(Side::Right, segments.into_iter(), home_keys)
                }
                _ => self.within(radius, cell, Side::Right),
            };
            if join.find == Find::Mutual {
                rivals = match &reach {
                    Some(reach) => self.widened_rivals(reach, cell, &left),
                    None if is_spread => left.clone(),
                    None => self.within(radius + radius, cell, Side::Left),
                };
            }
            kinds = match (join.find, join.keep) {
                (_, Keep::Matched) if right.is_empty() => &[],
                _ if self.task.binding().query.uncertainty.prior.is_some() => &[false],
                (Find::All, Keep::Left) => &[false, true],
                (Find::All, Keep::Unmatched | Keep::Exchanged) => &[true],
                _ => &[false],
            };
        }
        let (right, rivals) = (Arc::<[_]>::from(right), Arc::<[_]>::from(rivals));
        let unit = |left: &Slice, is_for_unmatched| Unit {
            left: left.clone(),
            right: right.clone(),
            rivals: rivals.clone(),
            is_for_unmatched,
        };
        let each = kinds.iter().flat_map(|&kind| left.iter().map(move |left| unit(left, kind)));
        let mut units = Vec::from_iter(each);
        if is_spread {
            add_nearest_of_mutual(&mut units);
        }
        units
    }

    /// Slices that hold just the right rows that are at home in `cell`.
    pub(crate) fn at_home(&self, cell: Cell) -> Vec<Slice> {
        let segments = self.sources[Side::Right as usize].segments.overlapping(cell);
        self.slices(Side::Right, segments.filter(|of| of.home_rows > 0), |_| cell.keys())
    }

    /// The segments that may have left rows at home in `cell`. A saved result's are points in it.
    pub(crate) fn left_segments(&self, cell: Cell) -> impl Iterator<Item = &Segment> {
        let left = &self.sources[Side::Left as usize];
        let focus = if left.segments.tail().len() > 0 { self.task.focus(cell) } else { Vec::new() };
        let mut logs =
            Vec::from_iter(focus.iter().flat_map(|&it| left.segments.tail_overlapping(it)));
        logs.sort_by_key(|log| log.key());
        logs.dedup_by_key(|log| log.id);
        let all = left.segments.cut_overlapping(cell).chain(logs);
        all.filter(|of| of.home_rows > 0 && left.may_show(of))
    }

    /// Slices that hold every row of a side within `distance` of `cell`, and no row twice.
    pub(crate) fn within(&self, distance: Angle, cell: Cell, side: Side) -> Vec<Slice> {
        let mut slices = self.around(distance, cell, side);
        let rim = Radius::from_arcsec(distance.arcsec()).ok().filter(|_| distance <= WIDEST_RIM);
        let near = rim.is_some().then(|| Arc::new(Area { cell, rim }));
        let logs = slices.iter_mut().filter(|slice| slice.numbering.is_some());
        logs.for_each(|log| log.near.clone_from(&near));
        slices
    }

    /// The same, without saying which rows of the log segments matter.
    fn around(&self, distance: Angle, cell: Cell, side: Side) -> Vec<Slice> {
        let index = &self.sources[side as usize].segments;
        // A log segment has each of its rows once, wherever that is at home.
        let tail = index.tail_near(cell, distance);
        let has_margins = side == Side::Right || self.task.carried_places().is_none();
        if has_margins && distance <= self.task.layout(side).margin.angle() {
            return self.slices(side, index.containing(cell).chain(tail), |_| EVERY_KEY);
        }
        // The margins are too thin, so they are ignored: each row is read at its home instead.
        let mut segments: Vec<_> = (cell
            .surroundings(distance)
            .flat_map(|around| index.cut_overlapping(around)))
        .filter(|segment| segment.home_rows > 0 && segment.cell.may_be_within(distance, cell))
        .collect();
        // The cell's own segments go first, for they have most of the nearest neighbours.
        segments.sort_unstable_by_key(|segment| (!segment.cell.contains(cell), segment.id));
        segments.dedup_by_key(|segment| segment.id);
        self.slices(side, segments.into_iter().chain(tail), home_keys)
    }

    /// A slice of each segment that may have rows in the side's snapshot.
    pub(crate) fn slices<'a>(
        &self,
        side: Side,
        segments: impl Iterator<Item = &'a Segment>,
        keys: impl Fn(&Segment) -> Range<Key>,
    ) -> Vec<Slice> {
        let snapshot = &self.sources[side as usize];
        let carried = self.task.carried_places().filter(|_| side == Side::Left);
        let are_read = |merges: &&Merges| self.task.columns_read(side).contains(&merges.column);
        let merges = snapshot.merges.as_ref().filter(|_| carried.is_none()).filter(are_read);
        let slice = |segment: &Segment| {
            let (versions, keys) = (snapshot.versions_of(segment)?, keys(segment));
            let retracted = snapshot.retracted_among(versions);
            if retracted.first().is_some_and(|of| of.spanning(versions) == *of) {
                return None;
            }
            let tombstones = snapshot.tombstones.as_ref();
            let hiding = tombstones.and_then(|all| hiding(all, segment, &keys));
            // Whoever holds the segment may choose among all its rows, and not only those with these keys.
            let is_whole = versions == segment.versions
                && retracted.is_empty()
                && hiding.is_none()
                && !tombstones.is_some_and(|all| all.may_hide_some_of(segment))
                && segment.log.as_ref().is_none_or(|log| log.numbering.void.is_empty());
            let slice = Slice {
                shown: (!is_whole).then(|| Box::new(Shown { versions, retracted, hiding })),
                keys,
                places: carried.cloned().or_else(|| snapshot.shapes.places(segment.shape)),
                ..all_of(segment)
            };
            let merged = merges.and_then(|all| self.task.merges_for((side, &slice), segment, all));
            Some(Slice { merged, ..slice })
        };
        segments.filter_map(slice).collect()
    }
}

/// The slice that has every row of `segment`.
fn all_of(segment: &Segment) -> Slice {
    Slice {
        segment: segment.id,
        versions: segment.versions,
        shown: None,
        near: None,
        keys: EVERY_KEY,
        rows: 0..segment.rows(),
        holders: segment.holders.clone(),
        places: None,
        numbering: segment.log.as_ref().map(|log| Box::new(log.numbering.clone())),
        usage: None,
        merged: None,
    }
}

/// Those of `all` tombstones that may hide the rows of `segment` with these `keys`, if there are any.
fn hiding(all: &Tombstones, segment: &Segment, keys: &Range<Key>) -> Option<Arc<Hiding>> {
    let mut over = all.over(segment, (*keys != EVERY_KEY).then(|| cell_of(keys)));
    // The oldest hide most, and a reader stops once no row is left.
    over.sort_by_key(|tombstones| tombstones.versions.oldest);
    let usage = Some((!over.is_empty()).then(|| Arc::new(Usage::Tombstones))?);
    let tombstones = over.into_iter().map(|of| Slice { usage: usage.clone(), ..all_of(of) });
    Some(Arc::new(Hiding { through: all.through, tombstones: tombstones.collect() }))
}

/// The keys that select a segment's rows without its margin.
pub(crate) fn home_keys(segment: &Segment) -> Range<Key> {
    if segment.log.is_some() { EVERY_KEY } else { segment.cell.keys() }
}
