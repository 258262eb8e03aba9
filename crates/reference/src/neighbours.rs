//! The rows near a row, nearest first.

use std::collections::BTreeMap;

use rayon::prelude::*;

use crate::allowance::TOLERANCE_ARCSEC;
use crate::astrometry::{Epoch, Offset, RELATIVE_TOLERANCE};
use crate::geometry::{Vector, angle_arcsec, unit_vector};
use crate::question::{Find, Method, Question};
use crate::source::Source;
use crate::tree::{Point, Tree};

/// A row of the other side, and how far away it is.
#[derive(Clone, Copy)]
pub(crate) struct Neighbour {
    pub(crate) row: usize,
    pub(crate) sep_arcsec: f64,
    /// Whether rounding cannot put it outside the limits.
    pub(crate) is_sure: bool,
    /// All zeros, unless the question has astrometry.
    pub(crate) offset: Offset,
}

/// Finds neighbours out to the radius and the tolerance beyond it, never a row itself.
pub(crate) struct Neighbours<'a> {
    question: Question<'a>,
    /// How far each left row and each right row reaches beyond the radius. They are empty if none does.
    reaches_arcsec: [Vec<f64>; 2],
    right: Vec<Index>,
    /// Only a mutual match of two catalogs looks back at the left one.
    left: Option<Vec<Index>>,
}

impl<'a> Neighbours<'a> {
    pub(crate) fn new(question: Question<'a>) -> Self {
        let looks_back = question.find == Find::Mutual && question.right.is_some();
        let reaches = [0, 1]
            .map(|side| question.astrometry.map(|it| it.reaches_arcsec(side)).unwrap_or_default());
        Self {
            question,
            right: Index::by_reach(question.right_rows(), &reaches[1], question.method),
            left: looks_back.then(|| Index::by_reach(question.left, &reaches[0], question.method)),
            reaches_arcsec: reaches,
        }
    }

    /// The right rows near a left row.
    pub(crate) fn of_left(&self, row: usize) -> Vec<Neighbour> {
        self.around(0, row, &self.right)
    }

    /// The left rows near a right row, selected or not.
    pub(crate) fn of_right(&self, row: usize) -> Vec<Neighbour> {
        self.around(1, row, self.left.as_ref().unwrap_or(&self.right))
    }

    /// The pair of `left` and `partner` turned round, if a self-match lists that in its place.
    pub(crate) fn listed_instead(&self, left: usize, partner: &Neighbour) -> Option<Neighbour> {
        if self.question.reports(left, partner.row) {
            return None;
        }
        match self.question.astrometry.and_then(|astrometry| astrometry.epoch) {
            Some(Epoch::Left | Epoch::Right) => {
                let rows = [partner.row, left];
                self.pair(
                    0,
                    rows,
                    rows.map(|it| unit_vector(self.question.left[it].position_deg())),
                )
            }
            // It is a pair both ways or neither way, however it is rounded.
            _ => Some(Neighbour { row: left, is_sure: true, ..*partner }),
        }
    }

    /// The `other` row as a neighbour of a `row` of this `side`, if it is one.
    fn pair(
        &self,
        side: usize,
        [row, other]: [usize; 2],
        stored: [Vector; 2],
    ) -> Option<Neighbour> {
        let Question { radius_arcsec, astrometry, .. } = &self.question;
        let [left, right] = if side == 0 { [row, other] } else { [other, row] };
        let sources = [&self.question.left[left], &self.question.right_rows()[right]];
        let offset = astrometry.as_ref().map(|it| it.offset(sources, [left, right]));
        let sep_arcsec =
            offset.map_or_else(|| angle_arcsec(stored[0], stored[1]), |offset| offset.arcsec);
        let (offset, sigma) = (offset.unwrap_or_default(), astrometry.and_then(|it| it.sigma));
        let is_within = |side: f64| {
            sep_arcsec <= radius_arcsec + side * TOLERANCE_ARCSEC
                && sigma
                    .is_none_or(|sigma| offset.sigma <= sigma * (1.0 + side * RELATIVE_TOLERANCE))
        };
        (is_within(1.0) && (self.question.right.is_some() || other != row)).then(|| {
            let is_same =
                sep_arcsec == 0.0 && sources[0].position_deg() == sources[1].position_deg();
            Neighbour { row: other, sep_arcsec, is_sure: is_same || is_within(-1.0), offset }
        })
    }

    fn around(&self, side: usize, row: usize, indexes: &[Index]) -> Vec<Neighbour> {
        let Question { radius_arcsec, astrometry, .. } = self.question;
        let sides = [self.question.left, self.question.right_rows()];
        let (source, others) = (&sides[side][row], sides[1 - side]);
        let (centre, sigma) =
            (unit_vector(source.position_deg()), astrometry.and_then(|it| it.sigma));
        let mut found = Vec::new();
        let mut consider = |&(other, vector): &Point| {
            found.extend(self.pair(side, [row, other], [centre, vector]));
        };
        let own_arcsec = self.reaches_arcsec[side].get(row).unwrap_or(&0.0)
            + sigma.map_or(radius_arcsec, |_| 0.0);
        for Index { reach_arcsec, points, tree } in indexes {
            // A chord is shorter than its arc, and the slack is thousands of times any rounding.
            let reach = ((own_arcsec + reach_arcsec) * (1.0 + RELATIVE_TOLERANCE) / 3600.0)
                .to_radians()
                + 1e-12;
            match tree {
                Some(tree) => tree.visit(points, centre, reach, &mut consider),
                None => points.iter().for_each(&mut consider),
            }
        }
        found.sort_unstable_by(|a, b| {
            let by_identity = || (&others[a.row].id, a.row).cmp(&(&others[b.row].id, b.row));
            a.sep_arcsec.total_cmp(&b.sep_arcsec).then_with(by_identity)
        });
        found
    }
}

/// Some rows of a side, none of which reaches farther than `reach_arcsec`.
struct Index {
    reach_arcsec: f64,
    points: Vec<Point>,
    tree: Option<Tree>,
}

impl Index {
    /// One for each power of two that any row reaches up to.
    fn by_reach(rows: &[Source], reaches_arcsec: &[f64], method: Method) -> Vec<Self> {
        let index = |(reach_arcsec, mut points): (u64, Vec<Point>)| {
            let tree = (method == Method::Tree).then(|| Tree::arrange(&mut points, 0));
            Self { reach_arcsec: reach_arcsec as f64, points, tree }
        };
        let points: Vec<Point> =
            rows.par_iter().map(|row| unit_vector(row.position_deg())).enumerate().collect();
        if reaches_arcsec.is_empty() {
            return vec![index((0, points))];
        }
        let mut tiers = BTreeMap::<_, Vec<_>>::new();
        for (point, reach) in points.into_iter().zip(reaches_arcsec) {
            tiers
                .entry((reach.min(1e6).ceil() as u64).next_power_of_two())
                .or_default()
                .push(point);
        }
        tiers.into_iter().map(index).collect()
    }
}
