//! Rows as the geometry sees them: columns of keys and coordinates, borrowed from wherever they lie.

use std::ops::Range;

use crate::{Key, Position, with_vectors};

/// Rows whose positions were checked when they entered, and of which some may be set aside.
#[derive(Clone, Copy, Debug)]
pub struct Points<'a> {
    /// Each row's key. Whatever is searched must be in order of key.
    pub keys: &'a [Key],
    /// Each row's right ascension.
    pub ra_deg: &'a [f64],
    /// Each row's declination.
    pub dec_deg: &'a [f64],
    /// Which rows take part, if not all.
    pub selected: Option<&'a [bool]>,
}

impl Points<'_> {
    /// The same without so many of the first `rows`.
    #[must_use]
    pub fn after(self, rows: usize) -> Self {
        Self {
            keys: &self.keys[rows..],
            ra_deg: &self.ra_deg[rows..],
            dec_deg: &self.dec_deg[rows..],
            selected: self.selected.map(|selected| &selected[rows..]),
        }
    }

    /// The position of `row`.
    #[inline]
    pub fn position(&self, row: usize) -> Position {
        Position { ra_deg: self.ra_deg[row], dec_deg: self.dec_deg[row] }
    }

    /// One row alone.
    pub(crate) fn only(&self, row: usize) -> Self {
        let (ra_deg, dec_deg) = (&self.ra_deg[row..=row], &self.dec_deg[row..=row]);
        Self { keys: &self.keys[row..=row], ra_deg, dec_deg, selected: None }
    }

    /// Only some `rows`.
    pub(crate) fn part(&self, rows: Range<usize>) -> Self {
        let (ra_deg, dec_deg) = (&self.ra_deg[rows.clone()], &self.dec_deg[rows.clone()]);
        let selected = self.selected.map(|selected| &selected[rows.clone()]);
        Self { keys: &self.keys[rows], ra_deg, dec_deg, selected }
    }

    /// Whether `row` takes part.
    #[inline]
    pub fn is_selected(&self, row: usize) -> bool {
        self.selected.is_none_or(|selected| selected[row])
    }

    /// The rows that take part.
    pub fn selected_rows(&self) -> impl Iterator<Item = usize> {
        (0..self.keys.len()).filter(|&row| self.is_selected(row))
    }
}

/// The rows of `sorted` whose keys are in `keys`.
pub fn rows_in(sorted: &[Key], keys: Range<Key>) -> Range<usize> {
    let first_from = |limit| sorted.partition_point(|&key| key < limit);
    first_from(keys.start)..first_from(keys.end)
}

/// Whether `keys` are sorted. They nearly always are, so this does not stop early, and uses vectors.
pub fn are_in_order(keys: &[Key]) -> bool {
    let neighbours = keys.iter().zip(keys.get(1..).unwrap_or_default());
    with_vectors(
        #[inline(always)]
        || neighbours.fold(true, |all, (key, next)| all & (key <= next)),
    )
}
