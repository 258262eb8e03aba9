//! A summary of how fast and how vague the rows of a catalog are, from which a match is planned.
//!
//! One bound for all the rows would let Barnard's star widen every search. So the most extreme rows
//! are listed by their keys, as **outliers**, and the bound is for the others. The summary knows nothing
//! of segments or cells, so no merge, split or flush changes it.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::astrometry::{Extents, ROWS_AT_ONCE};
use crate::{Astrometry, Extent, Key, Quantity, YEARS};

/// No more rows are listed, which takes 128 KiB. The least extreme give way, and raise the bound.
pub const MOST_OUTLIERS: usize = 1 << 14;

/// Rows are ranked by how far they would reach in a match over so many years, at so many sigma.
const TYPICAL_YEARS: f64 = 20.0;
const TYPICAL_SIGMA: f64 = 5.0;

/// A row that would reach no farther than this fits the usual margin easily, and is never listed.
const LEAST_OUTLIER_ARCSEC: f64 = 2.0;

/// This reaches across the whole sky in any match, and keeps all arithmetic finite.
const BOUNDLESS: f64 = 1e30;

/// Bounds on the epochs, speeds and errors of some rows. They are rounded outwards, so that few batches
/// change those of their catalog.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Extremes {
    /// No epoch is before the first of these or after the second.
    pub years: [f64; 2],
    /// This bounds every row that is not an outlier.
    pub usual: Extent,
    /// The outliers by their rank. Each rank reaches 1.4 times as far as the last.
    ranks: BTreeMap<u16, Outliers>,
}

/// Rows that are about as extreme as each other.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outliers {
    /// This bounds them all.
    pub extent: Extent,
    /// Where they are stored, in order.
    pub keys: Vec<Key>,
}

impl Default for Extremes {
    fn default() -> Self {
        let years = [*YEARS.end(), *YEARS.start()];
        Self { years, usual: Extent::default(), ranks: BTreeMap::new() }
    }
}

impl Extremes {
    /// The summary of rows that have these `keys`, with no more than `most_outliers`.
    pub fn of(astrometry: &Astrometry<'_>, keys: &[Key], most_outliers: usize) -> Self {
        let (mut all, mut extents) = (Self::default(), Extents::ZEROS);
        for start in (0..keys.len()).step_by(ROWS_AT_ONCE) {
            let rows = start..keys.len().min(start + ROWS_AT_ONCE);
            astrometry.write_extents(&rows, &mut extents);
            for row in rows {
                let mut extent = extents.of(row - start);
                match astrometry[Quantity::Epoch].get(row) {
                    Some(&epoch) if YEARS.contains(&epoch) => all.add_years([epoch; 2]),
                    // The row could be anywhere, so every match must read it, and will then refuse it.
                    Some(_) if extent.mas_per_year > 0.0 => extent.mas_per_year = BOUNDLESS,
                    _ => {}
                }
                all.add_row(keys[row], extent);
            }
        }
        all.years = [(all.years[0] * 8.0).floor() / 8.0, (all.years[1] * 8.0).ceil() / 8.0];
        all.tidy(most_outliers);
        all
    }

    /// A summary that is true of any rows.
    pub fn boundless() -> Self {
        let [mas_per_year, error_arcsec, error_mas_per_year] = [BOUNDLESS; 3];
        let usual = Extent { mas_per_year, error_arcsec, error_mas_per_year };
        Self { years: [*YEARS.start(), *YEARS.end()], usual, ranks: BTreeMap::new() }
    }

    /// Adds the summary of `more` rows, if there is one, to that of `all`.
    pub fn add_to(all: &mut Option<Arc<Self>>, more: Option<&Arc<Self>>) {
        match (all.as_mut(), more) {
            (Some(all), Some(more)) if !all.covers(more) => Arc::make_mut(all).add(more),
            (None, _) => *all = more.cloned(),
            _ => {}
        }
    }

    /// The listed rows.
    pub fn outliers(&self) -> impl Iterator<Item = &Outliers> {
        self.ranks.values()
    }

    /// This bounds every row, listed or not.
    pub fn greatest(&self) -> Extent {
        self.outliers().fold(self.usual, |most, outliers| most.with(outliers.extent))
    }

    /// Whether this is already a true summary of the rows of `other` too.
    pub fn covers(&self, other: &Self) -> bool {
        self.years[0] <= other.years[0]
            && self.years[1] >= other.years[1]
            && self.usual.covers(other.greatest())
    }

    /// Makes this a summary of the rows of `other` too.
    pub fn add(&mut self, other: &Self) {
        self.add_years(other.years);
        self.usual = self.usual.with(other.usual);
        for (&rank, Outliers { extent, keys }) in &other.ranks {
            let ours = self.ranks.entry(rank).or_default();
            ours.extent = ours.extent.with(*extent);
            ours.keys.extend(keys);
        }
        self.tidy(MOST_OUTLIERS);
    }

    fn add_years(&mut self, [first, last]: [f64; 2]) {
        self.years = [self.years[0].min(first), self.years[1].max(last)];
    }

    #[inline]
    fn add_row(&mut self, key: Key, extent: Extent) {
        let error_arcsec = extent.error_arcsec + extent.error_mas_per_year * (TYPICAL_YEARS / 1e3);
        let arcsec = extent.mas_per_year * (TYPICAL_YEARS / 1e3) + TYPICAL_SIGMA * error_arcsec;
        if arcsec <= LEAST_OUTLIER_ARCSEC {
            self.usual = self.usual.with(extent);
            return;
        }
        let exponent = (arcsec * arcsec).to_bits() >> (f64::MANTISSA_DIGITS - 1);
        let outliers = self.ranks.entry(exponent as u16).or_default();
        outliers.extent = outliers.extent.with(extent);
        outliers.keys.push(key);
    }

    fn tidy(&mut self, most_outliers: usize) {
        while self.outliers().map(|outliers| outliers.keys.len()).sum::<usize>() > most_outliers
            && let Some((_, least)) = self.ranks.pop_first()
        {
            self.usual = self.usual.with(least.extent);
        }
        self.usual = self.usual.rounded_up();
        self.ranks.retain(|_, outliers| !self.usual.covers(outliers.extent));
        for Outliers { extent, keys } in self.ranks.values_mut() {
            *extent = extent.rounded_up();
            keys.sort();
            keys.dedup();
        }
    }
}

impl Extent {
    #[inline]
    fn combined(self, other: Self, each: impl Fn(f64, f64) -> f64) -> Self {
        Self {
            mas_per_year: each(self.mas_per_year, other.mas_per_year),
            error_arcsec: each(self.error_arcsec, other.error_arcsec),
            error_mas_per_year: each(self.error_mas_per_year, other.error_mas_per_year),
        }
    }

    /// A bound on both.
    #[inline]
    #[must_use]
    pub fn with(self, other: Self) -> Self {
        self.combined(other, f64::max)
    }

    fn covers(self, other: Self) -> bool {
        self.with(other) == self
    }

    /// Each part keeps four binary digits, and so grows by an eighth at most.
    fn rounded_up(self) -> Self {
        const SPARE_BITS: u64 = (1 << (f64::MANTISSA_DIGITS - 4)) - 1;
        let round = |value: f64| (value.abs().min(BOUNDLESS).to_bits() + SPARE_BITS) & !SPARE_BITS;
        self.combined(self, |value, _| f64::from_bits(round(value)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of_errors(errors: &[f64], first_key: Key) -> Extremes {
        let keys = Vec::from_iter((first_key..).take(errors.len()));
        Extremes::of(&Astrometry::from_iter([(Quantity::Error, errors)]), &keys, 1000)
    }

    #[test]
    fn one_vague_row_is_listed_and_leaves_the_bound_of_the_others_alone() {
        let mut all = of_errors(&[1.0; 5000], 0);
        assert!(all.covers(&of_errors(&[0.9, 1.0], 7000)));
        assert!(!all.covers(&of_errors(&[0.9, 3600.0], 7000)));
        all.add(&of_errors(&[0.9, 3600.0], 7000));
        assert_eq!(all.usual.error_arcsec, 1.0);
        assert_eq!(Vec::from_iter(all.outliers().flat_map(|outliers| &outliers.keys)), [&7001]);
    }

    #[test]
    fn every_row_stays_bounded_when_the_list_overflows() {
        let errors =
            Vec::from_iter((0..60_000).map(|row| 1e5 / f64::from(1 + row * 7919 % 60_000)));
        let mut all = Extremes::default();
        for (first_key, part) in (0..).step_by(500).zip(errors.chunks(500)) {
            all.add(&of_errors(part, first_key));
        }
        let listed: usize = all.outliers().map(|outliers| outliers.keys.len()).sum();
        assert!((MOST_OUTLIERS / 2..=MOST_OUTLIERS).contains(&listed), "{listed}");
        for (key, &error) in (0..).zip(&errors) {
            let own = all.outliers().filter(|outliers| outliers.keys.binary_search(&key).is_ok());
            let bound = own.fold(all.usual, |bound, outliers| bound.with(outliers.extent));
            assert!(error <= bound.error_arcsec, "row {key}");
        }
    }
}
