//! The slices that a cell's units read, if rows move or have errors.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skyweave_ledger::{Segment, SegmentIndex};
use skyweave_sky::{Angle, Cell};

use crate::plan::home_keys;
use crate::reach::{Need, Reach, Widening};
use crate::{Find, Plan, Side, Slice, Usage};

/// Past this many outliers around one cell, naming them costs more than reading as far as they all reach.
const MOST_NEEDS: usize = 1024;

/// The same for a mutual match, in which each need has needs of its own.
const MOST_NEEDS_WITH_RIVALS: usize = 32;

/// To spread all the left rows this far for the sake of a few copies few of them, for cells are wider.
const HARMLESS_SPREAD: Angle = Angle::from_arcsec(600.0);

/// Margins err towards too much, most of all at the corner of a face, but never by this factor.
const WIDEST_MARGINS: f64 = 16.0;

impl Plan {
    /// Slices with every right row that may be the partner of a left row of `cell`.
    pub(crate) fn widened_right(&self, reach: &Reach, cell: Cell) -> Vec<Slice> {
        if self.task.is_spread() {
            let spread = Need::around(cell, reach.greatest().min(widest_spread(reach)));
            return widened(self.at_home(cell), reach, &reach.partners_of(Side::Left, spread));
        }
        let mut needs = partners_in(cell, reach);
        // A survey goes by these slices, and must find all that a spread match would read.
        let spread =
            self.spread_for_all(reach).filter(|_| self.can_spread() && !self.task.is_receipt());
        needs.extend(spread.map(|distance| Need::around(cell, distance)));
        let mut right = widened(self.slices_for(&needs, cell, Side::Right), reach, &needs);
        self.add_counted_slices(&mut right, cell);
        right
    }

    /// Slices with every left row that may be the partner of one of those. If the left rows were
    /// spread, they are all among those of the cell, which are its `own`.
    pub(crate) fn widened_rivals(&self, reach: &Reach, cell: Cell, own: &[Slice]) -> Vec<Slice> {
        if self.task.is_spread() {
            let needs = reach.partners_of(Side::Right, Need::around(cell, Angle::default()));
            return widened(own.to_vec(), reach, &needs);
        }
        let needs = rivals_in(cell, reach);
        widened(self.slices_for(&needs, cell, Side::Left), reach, &needs)
    }

    /// Whether such a match reads nothing for the left rows of `cell` but that cell and its margins.
    pub fn needs_only_margins(&self, cell: Cell) -> bool {
        let (Some(reach), query) = (self.reach(), &self.task.binding().query) else { return false };
        let are_served = |needs: &[Need], side| {
            needs.iter().all(|need| is_served(need, cell, self.task.layout(side).margin.angle()))
        };
        let is_mutual = query.join.as_ref().is_some_and(|join| join.find == Find::Mutual);
        are_served(&partners_in(cell, &reach), Side::Right)
            && (!is_mutual || are_served(&rivals_in(cell, &reach), Side::Left))
            && self.counted_areas(cell).is_none_or(|[_, widest]| widest == cell)
    }

    /// How far the left rows had better be spread, if at all.
    pub(crate) fn widened_spread(&self, reach: &Reach) -> Option<Angle> {
        let margin = self.task.layout(Side::Right).margin.angle();
        if !self.task.is_receipt() || reach.greatest() <= margin {
            return self.spread_for_all(reach);
        }
        // A visit has few cells, so it can afford to see which outliers are near.
        let (mut is_wide, mut all) = (false, Vec::new());
        for cell in self.cells() {
            let needs = partners_in(cell, reach);
            is_wide |= !needs.iter().all(|need| is_served(need, cell, margin));
            all.push(Need::around(cell, Need::farthest(&needs)));
        }
        Some(Need::farthest(&all)).filter(|&distance| is_wide && distance <= widest_spread(reach))
    }

    /// The same wherever the left rows are. They are spread only if the usual rows leave the margin.
    fn spread_for_all(&self, reach: &Reach) -> Option<Angle> {
        let is_wide = reach.usual() > self.task.layout(Side::Right).margin.angle();
        is_wide.then(|| reach.greatest()).filter(|&distance| distance <= widest_spread(reach))
    }

    /// Slices that hold every row of `needs`, and no row twice. The first need is around `cell`.
    fn slices_for(&self, needs: &[Need], cell: Cell, side: Side) -> Vec<Slice> {
        let roughly = [Need::around(cell, Need::farthest(needs))];
        let (index, margin) =
            (&self.sources[side as usize].segments, self.task.layout(side).margin.angle());
        let mut far = Vec::from_iter(needs.iter().filter(|need| !is_served(need, cell, margin)));
        if far.len() > MOST_NEEDS {
            far = Vec::from_iter(&roughly);
        }
        let copied = Angle::from_arcsec(WIDEST_MARGINS * margin.arcsec() + 1.0);
        let widest = index.containing(cell).map(|own| own.cell).next().unwrap_or(cell);
        // An outlier that reaches the cell from afar is needed by itself, and is in none of its margins.
        let is_lone = |need: &&Need| {
            let is_one_key = need.area.is_point() && need.distance == Angle::default();
            is_one_key && !widest.may_be_reached_from(need.area.keys().start, copied)
        };
        let (lone, far): (Vec<_>, Vec<_>) = far.into_iter().partition(is_lone);
        let near = far.into_iter().flat_map(|need| segments_near(index, need));
        let mut others = BTreeMap::from_iter(near.map(|segment| (segment.id, segment)));

        // The margins can be used unless they have copies of the other segments' rows.
        let is_copied = |other: &&Segment| {
            other.log.is_none()
                && !other.cell.contains(cell)
                && other.cell.may_be_within(copied, widest)
        };
        let distance = match others.values().any(is_copied) {
            true => Angle::from_arcsec(margin.arcsec().next_up()),
            false => Need::farthest(needs.iter().filter(|need| need.from_cell <= margin)),
        };
        let mut slices = self.within(distance, cell, side);
        let mut keys_wanted = BTreeMap::new();
        for Need { area, .. } in lone {
            others.extend(index.tail_overlapping(*area).map(|log| (log.id, log)));
            keys_wanted.extend(index.containing(*area).map(|home| ((home.id, *area), home)));
        }
        // More of these log segments is needed than lies within that distance.
        slices.retain(|slice| slice.numbering.is_none() || !others.contains_key(&slice.segment));
        slices.iter().for_each(|slice| _ = others.remove(&slice.segment));
        slices.extend(self.slices(side, others.into_values(), home_keys));
        let whole = BTreeSet::from_iter(slices.iter().map(|slice| slice.segment));
        for ((id, key), home) in keys_wanted {
            if home.home_rows > 0 && !whole.contains(&id) {
                slices.extend(self.slices(side, [home].into_iter(), |_| key.keys()));
            }
        }
        slices
    }
}

/// Tells each of some right `slices` how to find the partners of the left rows of `cell`.
pub(crate) fn widened_for(cell: Cell, slices: Vec<Slice>, reach: &Reach) -> Vec<Slice> {
    widened(slices, reach, &partners_in(cell, reach))
}

fn partners_in(cell: Cell, reach: &Reach) -> Vec<Need> {
    reach.partners_of(Side::Left, Need::around(cell, Angle::default()))
}

fn rivals_in(cell: Cell, reach: &Reach) -> Vec<Need> {
    let mut partners = partners_in(cell, reach);
    if partners.len() > MOST_NEEDS_WITH_RIVALS {
        partners = vec![Need::around(cell, Need::farthest(&partners))];
    }
    partners.into_iter().flat_map(|need| reach.partners_of(Side::Right, need)).collect()
}

fn widest_spread(reach: &Reach) -> Angle {
    reach.usual() + reach.usual() + HARMLESS_SPREAD
}

/// Whether `cell` and its margin have all the rows of `need`.
fn is_served(need: &Need, cell: Cell, margin: Angle) -> bool {
    need.from_cell <= margin
        || need.area.is_point() && cell.holds_all_around(need.area.keys().start, need.distance)
}

/// The segments that may have rows of `need` at home, some more than once.
fn segments_near<'a>(index: &'a SegmentIndex, need: &Need) -> Vec<&'a Segment> {
    let &Need { area, distance, .. } = need;
    let is_near = |home: &Cell| match area.is_point() {
        true => home.may_be_reached_from(area.keys().start, distance),
        false => home.may_be_within(distance, area),
    };
    let has_rows =
        |segment: &&Segment| segment.home_rows > 0 && segment.homes().iter().any(is_near);
    if distance > Angle::WIDEST_WINDOW {
        return index.iter().filter(has_rows).collect();
    }
    let cut = area.surroundings(distance).flat_map(|around| index.cut_overlapping(around));
    cut.filter(has_rows).chain(index.tail_near(area, distance)).collect()
}

/// Tells each of `slices` how to find the rows of `needs`.
fn widened(mut slices: Vec<Slice>, reach: &Reach, needs: &[Need]) -> Vec<Slice> {
    let exact = reach.widening(needs);
    let each = exact.outliers.iter().map(|&(_, concerns, distance)| (concerns + distance).arcsec());
    let usual = Angle::from_arcsec(each.fold(exact.usual.arcsec(), f64::max));
    let rough = Widening { usual, ..reach.widening([]) };
    let [exact, rough] = [exact, rough].map(|widening| Arc::new(Usage::Widened(widening)));
    for slice in &mut slices {
        let is_worth_naming = needs.len() <= MOST_NEEDS && slice.has_blocks_to_choose();
        slice.usage = Some(if is_worth_naming { &exact } else { &rough }.clone());
    }
    slices
}
