//! Rows in classes by their leeway, so that a fast or vague row widens the search of its class only.

use super::{Leeway, Limit};
use crate::astrometry::{Extents, ROWS_AT_ONCE};
use crate::{Astrometry, Key, Points, Quantity, are_in_order, with_vectors};

/// The first class has rows with up to this much leeway. Those are nearly all of a catalog like Gaia,
/// so they are not copied. Each other class has up to four times the leeway of the last.
const FIRST_LIMIT_ARCSEC: f64 = 0.5;

/// The last of so many classes has every row with a leeway of over 36 degrees.
const CLASSES: usize = 11;

/// Rows with all that a [`Comparison`](super::Comparison) needs.
#[derive(Clone, Copy)]
pub struct Classed<'a> {
    /// Where they are stored.
    pub points: Points<'a>,
    /// Their epochs, motions and errors.
    pub astrometry: Astrometry<'a>,
    /// The classes of just those points.
    pub classes: &'a Classes,
}

/// The class of each selected row of some points.
pub struct Classes {
    /// Whether the points are in order of key, and so may be searched.
    pub(super) are_in_order: bool,
    is_in_first: Vec<bool>,
    /// The greatest leeway in the first class, unless that is empty.
    first: Option<Leeway>,
    others: Vec<Copied>,
}

#[derive(Clone, Default)]
struct Copied {
    leeway: Leeway,
    rows: Vec<u32>,
    keys: Vec<Key>,
    ra_deg: Vec<f64>,
    dec_deg: Vec<f64>,
}

/// The rows of one class, in their order.
#[derive(Clone, Copy)]
pub(super) struct Class<'a> {
    pub(super) leeway: Leeway,
    pub(super) points: Points<'a>,
    /// Which of all the rows each point is, unless they follow one another from `first_row`.
    rows: Option<&'a [u32]>,
    first_row: u32,
}

impl Classes {
    /// The classes of rows that are compared at any time between two `years`, or else where they are.
    pub fn of(
        points: Points<'_>,
        astrometry: &Astrometry<'_>,
        limit: Limit,
        years: Option<[f64; 2]>,
    ) -> Self {
        let count = points.keys.len();
        let mut is_in_first = points.selected.map_or_else(|| vec![true; count], <[_]>::to_vec);
        let (mut others, mut greatest) = (vec![Copied::default(); CLASSES - 1], [0; 2]);
        let have_leeway = !matches!(limit, Limit::Radius(_)) || astrometry.has_motion();
        let mut leeways = Leeways::ZEROS;
        for start in (0..count).step_by(ROWS_AT_ONCE).take_while(|_| have_leeway) {
            let rows = start..count.min(start + ROWS_AT_ONCE);
            let beyond = with_vectors(
                #[inline(always)]
                || leeways.work_out((astrometry, &rows), (limit, years), &mut greatest),
            );
            for (first, mut bits) in (0..).step_by(64).zip(beyond) {
                while bits != 0 {
                    let place = first + bits.trailing_zeros() as usize;
                    if is_in_first.get_mut(start + place).is_some_and(std::mem::take) {
                        let leeway = leeways.of(place);
                        others[number_among_others(leeway)].push(points, start + place, leeway);
                    }
                    bits &= bits - 1;
                }
            }
        }
        others.retain(|class| !class.rows.is_empty());
        let [drift_arcsec, blur_arcsec] = greatest.map(f64::from_bits);
        let first = is_in_first.contains(&true).then_some(Leeway { drift_arcsec, blur_arcsec });
        Self { are_in_order: are_in_order(points.keys), is_in_first, first, others }
    }
}

fn number_among_others(leeway: Leeway) -> usize {
    let ratio = (leeway.drift_arcsec + leeway.blur_arcsec) / FIRST_LIMIT_ARCSEC;
    ((ratio as u64).max(1).ilog2() as usize / 2).min(CLASSES - 2)
}

/// The leeways of [`ROWS_AT_ONCE`] rows, and what they are worked out from.
struct Leeways {
    extents: Extents,
    years: [f64; ROWS_AT_ONCE],
    drifts: [f64; ROWS_AT_ONCE],
    blurs: [f64; ROWS_AT_ONCE],
}

impl Leeways {
    const ZEROS: Self = {
        let [years, drifts, blurs] = [[0.0; ROWS_AT_ONCE]; 3];
        Self { extents: Extents::ZEROS, years, drifts, blurs }
    };

    fn of(&self, place: usize) -> Leeway {
        Leeway { drift_arcsec: self.drifts[place], blur_arcsec: self.blurs[place] }
    }

    /// Gives a bit for each row that is beyond the first class. The others raise the `greatest` drift
    /// and blur, which are held as bits because positive floats are in the order of those.
    #[inline(always)]
    fn work_out(
        &mut self,
        (astrometry, rows): (&Astrometry<'_>, &std::ops::Range<usize>),
        (limit, years): (Limit, Option<[f64; 2]>),
        greatest: &mut [u64; 2],
    ) -> [u64; ROWS_AT_ONCE / 64] {
        astrometry.write_extents(rows, &mut self.extents);
        if let Some([first, last]) = years {
            let years_from = |epoch: f64| (last - epoch).max(epoch - first);
            let epochs = astrometry.part(Quantity::Epoch, rows);
            match astrometry.common_epoch() {
                Some(epoch) => self.years.fill(years_from(epoch)),
                None => {
                    for (years, &epoch) in self.years.iter_mut().zip(epochs) {
                        *years = years_from(epoch);
                    }
                }
            }
        }
        // Each loop does one thing, or the compiler would not give it vectors.
        let leeway = |place: usize| limit.leeway(self.extents.of(place), self.years[place]);
        for place in 0..ROWS_AT_ONCE {
            self.drifts[place] = leeway(place).drift_arcsec;
        }
        if !matches!(limit, Limit::Radius(_)) {
            for place in 0..ROWS_AT_ONCE {
                self.blurs[place] = leeway(place).blur_arcsec;
            }
        }
        let mut are_beyond = [0; ROWS_AT_ONCE];
        for (is_beyond, (drift, blur)) in
            are_beyond.iter_mut().zip(self.drifts.iter().zip(&self.blurs))
        {
            *is_beyond = u64::from(drift + blur > FIRST_LIMIT_ARCSEC);
        }
        for (greatest, all) in greatest.iter_mut().zip([&self.drifts, &self.blurs]) {
            let mut most = *greatest;
            for (arcsec, is_beyond) in all.iter().zip(&are_beyond) {
                most = most.max(arcsec.to_bits() & is_beyond.wrapping_sub(1));
            }
            *greatest = most;
        }
        let mut beyond = [0; ROWS_AT_ONCE / 64];
        for (bits, some) in beyond.iter_mut().zip(are_beyond.as_chunks::<64>().0) {
            for (bit, is_beyond) in some.iter().enumerate() {
                *bits |= is_beyond << bit;
            }
        }
        beyond
    }
}

impl Copied {
    fn push(&mut self, points: Points<'_>, row: usize, leeway: Leeway) {
        self.leeway.drift_arcsec = self.leeway.drift_arcsec.max(leeway.drift_arcsec);
        self.leeway.blur_arcsec = self.leeway.blur_arcsec.max(leeway.blur_arcsec);
        self.rows.push(row as u32);
        self.keys.push(points.keys[row]);
        self.ra_deg.push(points.ra_deg[row]);
        self.dec_deg.push(points.dec_deg[row]);
    }
}

impl<'a> Classed<'a> {
    /// The classes that have any rows, from the one with the most leeway.
    pub(super) fn each_class(&self) -> impl Iterator<Item = Class<'a>> {
        let Classes { is_in_first, first, others, .. } = self.classes;
        let copied = others.iter().rev().map(|Copied { leeway, rows, keys, ra_deg, dec_deg }| {
            let points = Points { keys, ra_deg, dec_deg, selected: None };
            Class { leeway: *leeway, points, rows: Some(rows), first_row: 0 }
        });
        let selected =
            if others.is_empty() { self.points.selected } else { Some(&is_in_first[..]) };
        let points = Points { selected, ..self.points };
        copied.chain(first.map(|leeway| Class { leeway, points, rows: None, first_row: 0 }))
    }
}

impl Class<'_> {
    /// Which of all the rows this one of its points is.
    #[inline]
    pub(super) fn row(&self, point: usize) -> u32 {
        self.rows.map_or(self.first_row + point as u32, |rows| rows[point])
    }

    /// Only those of a whole class that are from row `start` up to row `end` of all the rows.
    pub(super) fn between(self, start: usize, end: usize) -> Self {
        let before = |limit: usize| {
            self.rows.map_or(limit, |rows| rows.partition_point(|&row| (row as usize) < limit))
        };
        let kept = before(start)..before(end);
        let rows = self.rows.map(|rows| &rows[kept.clone()]);
        Self { points: self.points.part(kept), rows, first_row: start as u32, ..self }
    }
}
