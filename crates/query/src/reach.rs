//! Where the partners of a cell's rows may be stored, if rows move or have errors.
//!
//! Each side's [`Extremes`] bound its usual rows and list the others. The usual rows set one distance
//! for the whole match, which mostly fits the margin. An outlier adds only the sky that it can reach.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skyweave_ledger::AtEpoch;
use skyweave_sky::join::Limit;
use skyweave_sky::{Angle, Cell, Extent, Extremes, Key, Outliers, rows_in};

use crate::{Find, Plan, Side};

/// How far one match reaches.
pub(crate) struct Reach {
    limit: Limit,
    sides: [Bounds; 2],
}

/// What is known of the rows of one side.
struct Bounds {
    extremes: Arc<Extremes>,
    /// This bounds the usual rows, and the first `mild_ranks` of outliers, which do not matter to this match.
    usual: Extent,
    mild_ranks: usize,
    /// The first and the last year that its rows may be moved to, if they are moved.
    targets: Option<[f64; 2]>,
}

/// The rows within `distance` of `area` are needed.
#[derive(Clone, Copy)]
pub(crate) struct Need {
    pub(crate) area: Cell,
    pub(crate) distance: Angle,
    /// They are no farther than this from the cell that is being planned.
    pub(crate) from_cell: Angle,
    /// If they are needed because of an outlier at `area`, only rows this near to it need them.
    pub(crate) concerns: Option<Angle>,
}

impl Need {
    /// The rows within `distance` of the cell that is being planned.
    pub(crate) fn around(cell: Cell, distance: Angle) -> Self {
        Self { area: cell, distance, from_cell: distance, concerns: None }
    }

    /// How far from the cell any of `needs` reaches.
    pub(crate) fn farthest<'a>(needs: impl IntoIterator<Item = &'a Self>) -> Angle {
        Angle::from_arcsec(
            needs.into_iter().map(|need| need.from_cell.arcsec()).fold(0.0, f64::max),
        )
    }
}

/// What a node is told so that it can choose the blocks of a slice, and put its rows in classes.
#[derive(Clone, Debug, Serialize, Deserialize, PartialEq)]
pub struct Widening {
    /// Two usual rows of a pair are stored within this distance.
    pub(crate) usual: Angle,
    /// If any probing row is within the first distance of a key, the rows within the second are needed too.
    pub(crate) outliers: Vec<(Key, Angle, Angle)>,
    /// The first and the last year that the rows of each side may be moved to, if they are moved.
    pub(crate) targets: [Option<[f64; 2]>; 2],
    /// For a prior, the right rows that the ledger has counted, by the order of the smallest pixel that
    /// holds both them and the unit's own pixels. Only a first slice has any.
    pub(crate) rows_counted: Vec<u64>,
    /// For a prior, about how many rows the right table has. The count stops once they are many.
    pub(crate) table_rows: u64,
    /// For a prior, whether the slices go beyond order 5 if the right rows have a condition. Those
    /// that release 0.6 plans do not.
    #[serde(default)]
    pub(crate) counts_far_with_a_condition: bool,
}

impl Widening {
    /// No row that is needed is farther than this from every probing row.
    pub(crate) fn greatest(&self) -> Angle {
        let each = self.outliers.iter().map(|&(_, near, needed)| near + needed);
        each.fold(self.usual, |most, reach| if reach > most { reach } else { most })
    }
}

// None of its numbers is NaN.
impl Eq for Widening {}

impl Plan {
    /// None for a search, and for a match of stored positions at a fixed radius.
    pub(crate) fn reach(&self) -> Option<Reach> {
        let (binding, limit) = (self.task.binding(), self.task.binding().limit()?);
        let extremes = [Side::Left, Side::Right].map(|side| {
            let has_none = match limit {
                Limit::OwnRadii => !binding.has_radii_on(side),
                _ => self.task.layout(side).motion.columns.is_empty(),
            };
            match &self.sources[side as usize].shapes.extremes {
                _ if has_none => Arc::default(),
                Some(known) => known.clone(),
                // A path that forgets to pass them on is slow, and not wrong.
                None => Arc::new(Extremes::boundless()),
            }
        });
        let bounds = |side: Side| {
            let targets = binding.at_epoch().and_then(|at_epoch| match at_epoch {
                AtEpoch::Year(year) => Some([year; 2]),
                _ if binding.gives_epochs(side) => None,
                _ => Some(extremes[1 - side as usize].years),
            });
            let extremes = extremes[side as usize].clone();
            Bounds { usual: extremes.usual, mild_ranks: 0, extremes, targets }
        };
        let mut reach = Reach { limit, sides: [Side::Left, Side::Right].map(bounds) };
        // The rivals of a mutual match are twice as far away as the partners.
        let is_mutual = binding.query.join.as_ref()?.find == Find::Mutual;
        let margin = self.task.layout(Side::Right).margin.angle().arcsec();
        let (free, usual) =
            (Angle::from_arcsec(margin / if is_mutual { 2.0 } else { 1.0 }), reach.usual());
        reach.take_for_usual_up_to(if usual <= free { free } else { usual + usual });
        Some(reach)
    }
}

impl Reach {
    /// How far apart two usual rows of a pair may be stored.
    pub(crate) fn usual(&self) -> Angle {
        self.between(Side::Left, self.sides[0].usual, self.sides[1].usual)
    }

    /// The same for any two rows.
    pub(crate) fn greatest(&self) -> Angle {
        let [left, right] = self.sides.each_ref().map(|side| side.extremes.greatest());
        self.between(Side::Left, left, right)
    }

    /// Where the partners may be of the rows of `side` that are `needed`.
    pub(crate) fn partners_of(&self, side: Side, needed: Need) -> Vec<Need> {
        let (ours, theirs) = (&self.sides[side as usize], &self.sides[1 - side as usize]);
        let (Need { area, distance, from_cell, .. }, usual) = (needed, self.usual());
        let mut needs = vec![Need {
            area,
            distance: distance + usual,
            from_cell: from_cell + usual,
            concerns: None,
        }];
        let mut add = |keys: Vec<Key>, concerns: Angle, distance: Angle| {
            let (from_cell, concerns) = (from_cell + concerns + distance, Some(concerns));
            let need = |key| Need { area: Cell::point(key), distance, from_cell, concerns };
            needs.extend(keys.into_iter().map(need));
        };
        let mut widest = ours.usual;
        for outliers in ours.outliers() {
            let keys = keys_near(outliers, area, distance);
            if !keys.is_empty() {
                widest = widest.with(outliers.extent);
                add(keys, Angle::default(), self.between(side, outliers.extent, theirs.usual));
            }
        }
        for outliers in theirs.outliers() {
            let reach = self.between(side, widest, outliers.extent);
            add(keys_near(outliers, area, distance + reach), reach, Angle::default());
        }
        needs
    }

    /// What a node must know to find the rows of `needs` in a slice.
    pub(crate) fn widening<'a>(&self, needs: impl IntoIterator<Item = &'a Need>) -> Widening {
        let listed = |need: &Need| Some((need.area.keys().start, need.concerns?, need.distance));
        let (outliers, targets) = (
            needs.into_iter().filter_map(listed).collect(),
            self.sides.each_ref().map(|side| side.targets),
        );
        let (rows_counted, table_rows, counts_far_with_a_condition) = Default::default();
        Widening {
            usual: self.usual(),
            outliers,
            targets,
            rows_counted,
            table_rows,
            counts_far_with_a_condition,
        }
    }

    /// How far apart a row of `side` with `our` extent and a partner with `their` extent may be stored.
    fn between(&self, side: Side, our: Extent, their: Extent) -> Angle {
        let leeway =
            |side: usize, extent| self.limit.leeway(extent, self.sides[side].years_moved());
        self.limit.reach(leeway(side as usize, our), leeway(1 - side as usize, their))
    }

    /// Stops listing the mildest outliers, for as long as the usual reach stays within `limit`.
    fn take_for_usual_up_to(&mut self, limit: Angle) {
        for side in [Side::Right, Side::Left] {
            let (ours, theirs) = (side as usize, self.sides[1 - side as usize].usual);
            for outliers in self.sides[ours].extremes.clone().outliers() {
                let wider = self.sides[ours].usual.with(outliers.extent);
                if self.between(side, wider, theirs) > limit {
                    break;
                }
                self.sides[ours].usual = wider;
                self.sides[ours].mild_ranks += 1;
            }
        }
    }
}

impl Bounds {
    fn outliers(&self) -> impl Iterator<Item = &Outliers> {
        self.extremes.outliers().skip(self.mild_ranks)
    }

    /// For how long at most a row is moved. It is never 0, so that a row with no epoch is always reached.
    fn years_moved(&self) -> f64 {
        let [first, last] = self.extremes.years;
        self.targets.map_or(0.0, |[early, late]| (late - first).max(last - early).max(1e-9))
    }
}

/// The keys of those `outliers` that may be within `distance` of `area`.
fn keys_near(Outliers { keys, .. }: &Outliers, area: Cell, distance: Angle) -> Vec<Key> {
    let is_near = |key: &Key| area.keys().contains(key) || area.may_be_reached_from(*key, distance);
    if distance > Angle::WIDEST_WINDOW {
        return keys.iter().copied().filter(is_near).collect();
    }
    let around = area.surroundings(distance).flat_map(|cell| &keys[rows_in(keys, cell.keys())]);
    around.copied().filter(is_near).collect()
}
