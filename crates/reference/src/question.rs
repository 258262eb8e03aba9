//! What a match asks, and its true answer.

use rayon::prelude::*;

use crate::astrometry::Astrometry;
use crate::neighbours::Neighbours;
use crate::source::Source;

/// Which of a left row's neighbours are its partners.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Find {
    /// All of them. In a self-match each pair comes once, the smaller (id, index) on the left,
    /// unless it is a pair only the other way round. [`Keep::Left`] has both ways.
    All,
    /// The nearest so many. Ties go to the smaller (id, index).
    Nearest(usize),
    /// The nearest, if the left row is also that row's nearest.
    Mutual,
    /// The likeliest, by the errors of both rows. Ties go to the smaller (id, index).
    Best,
}

/// Which rows the answer holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keep {
    /// The pairs.
    Matched,
    /// The pairs and the unmatched rows.
    Left,
    /// The left rows with no partner; in a self-match, with none on either side.
    Unmatched,
}

/// How neighbours are found. The answer is the same either way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// Measure every pair.
    BruteForce,
    /// Measure only the pairs that a k-d tree cannot rule out.
    Tree,
}

/// A match. Start from [`Question::between`] or [`Question::within`] and change what differs.
#[derive(Clone, Copy, Debug)]
pub struct Question<'a> {
    /// The left rows.
    pub left: &'a [Source],
    /// The right rows, or `None` to match the left rows with each other.
    pub right: Option<&'a [Source]>,
    /// For each left row, whether it is asked about. The others are still partners and rivals.
    pub selected: Option<&'a [bool]>,
    /// For each left row, whether it lies on the boundary of what is asked about. An answer may
    /// leave out such a row, although it is selected.
    pub borderline: Option<&'a [bool]>,
    /// The greatest separation of a pair, inclusive.
    pub radius_arcsec: f64,
    /// Which neighbours are partners.
    pub find: Find,
    /// Which rows the answer holds.
    pub keep: Keep,
    /// How neighbours are found.
    pub method: Method,
    /// How the rows move and how well they are known, if that matters.
    pub astrometry: Option<Astrometry<'a>>,
}

/// A row of the true answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Row {
    /// The left row's index.
    pub left: usize,
    /// The right row's index, unless the left row is unmatched.
    pub right: Option<usize>,
    /// Their separation, unless the left row is unmatched.
    pub sep_arcsec: Option<f64>,
}

impl<'a> Question<'a> {
    /// All pairs between two catalogs.
    pub fn between(left: &'a [Source], right: &'a [Source], radius_arcsec: f64) -> Self {
        Self { right: Some(right), ..Self::within(left, radius_arcsec) }
    }

    /// All pairs within one catalog.
    pub fn within(rows: &'a [Source], radius_arcsec: f64) -> Self {
        let (find, keep, method) = (Find::All, Keep::Matched, Method::Tree);
        Self {
            left: rows,
            right: None,
            selected: None,
            borderline: None,
            radius_arcsec,
            find,
            keep,
            method,
            astrometry: None,
        }
    }

    /// The true answer, in the order of the left rows and then nearest first.
    pub fn answer(&self) -> Vec<Row> {
        let neighbours = Neighbours::new(*self);
        let asked = self.selected_rows();
        asked.flat_map_iter(|left| self.answer_for(left, &neighbours)).collect()
    }

    fn answer_for(&self, left: usize, neighbours: &Neighbours) -> Vec<Row> {
        let mut partners = neighbours.of_left(left);
        partners.retain(|partner| partner.sep_arcsec <= self.radius_arcsec);
        match self.find {
            Find::All => {}
            Find::Best => {
                partners
                    .sort_by(|a, b| b.offset.log_likelihood.total_cmp(&a.offset.log_likelihood));
                partners.truncate(1);
            }
            Find::Nearest(k) => partners.truncate(k),
            Find::Mutual => {
                partners.truncate(1);
                partners.retain(|partner| {
                    neighbours.of_right(partner.row).first().is_some_and(|back| back.row == left)
                });
            }
        }
        match (self.keep, partners.is_empty()) {
            (Keep::Left | Keep::Unmatched, true) => {
                vec![Row { left, right: None, sep_arcsec: None }]
            }
            (Keep::Unmatched, false) => Vec::new(),
            _ => partners
                .iter()
                .filter(|partner| {
                    let turned = neighbours.listed_instead(left, partner);
                    turned.is_none_or(|turned| turned.sep_arcsec > self.radius_arcsec)
                })
                .map(|partner| Row {
                    left,
                    right: Some(partner.row),
                    sep_arcsec: Some(partner.sep_arcsec),
                })
                .collect(),
        }
    }

    pub(crate) fn right_rows(&self) -> &'a [Source] {
        self.right.unwrap_or(self.left)
    }

    pub(crate) fn selected_rows(&self) -> impl ParallelIterator<Item = usize> {
        let rows = (0..self.left.len()).into_par_iter();
        rows.filter(|&row| self.selected.is_none_or(|selected| selected[row]))
    }

    /// Whether a pair is listed this way round even if it is a pair the other way too.
    pub(crate) fn reports(&self, left: usize, right: usize) -> bool {
        self.right.is_some()
            || self.find != Find::All
            || self.keep == Keep::Left
            || (&self.left[left].id, left) < (&self.left[right].id, right)
    }
}
