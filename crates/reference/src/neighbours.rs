//! The rows near a row, nearest first.

use rayon::prelude::*;

use crate::allowance::TOLERANCE_ARCSEC;
use crate::geometry::{angle_arcsec, unit_vector};
use crate::question::{Find, Method, Question};
use crate::source::Source;
use crate::tree::{Point, Tree};

/// A row of the other side, and how far away it is.
#[derive(Clone, Copy)]
pub(crate) struct Neighbour {
    pub(crate) row: usize,
    pub(crate) sep_arcsec: f64,
}

/// Finds neighbours out to the radius and the tolerance beyond it, never a row itself.
pub(crate) struct Neighbours<'a> {
    question: Question<'a>,
    right: Index<'a>,
    /// Only a mutual match of two catalogs looks back at the left one.
    left: Option<Index<'a>>,
}

impl<'a> Neighbours<'a> {
    pub(crate) fn new(question: Question<'a>) -> Self {
        let looks_back = question.find == Find::Mutual && question.right.is_some();
        Self {
            question,
            right: Index::new(question.right_rows(), question.method),
            left: looks_back.then(|| Index::new(question.left, question.method)),
        }
    }

    /// The right rows near a left row.
    pub(crate) fn of_left(&self, row: usize) -> Vec<Neighbour> {
        self.around(self.question.left, row, &self.right)
    }

    /// The left rows near a right row, selected or not.
    pub(crate) fn of_right(&self, row: usize) -> Vec<Neighbour> {
        self.around(self.question.right_rows(), row, self.left.as_ref().unwrap_or(&self.right))
    }

    fn around(&self, side: &[Source], row: usize, other: &Index) -> Vec<Neighbour> {
        let mut found = other.within(&side[row], self.question.radius_arcsec + TOLERANCE_ARCSEC);
        found.retain(|neighbour| self.question.right.is_some() || neighbour.row != row);
        found
    }
}

struct Index<'a> {
    rows: &'a [Source],
    points: Vec<Point>,
    tree: Option<Tree>,
}

impl<'a> Index<'a> {
    fn new(rows: &'a [Source], method: Method) -> Self {
        let mut points: Vec<Point> =
            rows.par_iter().map(|row| unit_vector(row.position_deg())).enumerate().collect();
        let tree = (method == Method::Tree).then(|| Tree::arrange(&mut points, 0));
        Self { rows, points, tree }
    }

    fn within(&self, source: &Source, radius_arcsec: f64) -> Vec<Neighbour> {
        let centre = unit_vector(source.position_deg());
        let mut found = Vec::new();
        let mut consider = |&(row, vector): &Point| {
            let sep_arcsec = angle_arcsec(centre, vector);
            if sep_arcsec <= radius_arcsec {
                found.push(Neighbour { row, sep_arcsec });
            }
        };
        // A chord is shorter than its arc, and the slack is thousands of times any rounding.
        let reach = (radius_arcsec / 3600.0).to_radians() + 1e-12;
        match &self.tree {
            Some(tree) => tree.visit(&self.points, centre, reach, &mut consider),
            None => self.points.iter().for_each(consider),
        }
        found.sort_unstable_by(|a, b| {
            let by_identity = || (&self.rows[a.row].id, a.row).cmp(&(&self.rows[b.row].id, b.row));
            a.sep_arcsec.total_cmp(&b.sep_arcsec).then_with(by_identity)
        });
        found
    }
}
