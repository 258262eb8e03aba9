//! Every pair within a radius, once the rows have moved to a common epoch.
//!
//! The stored positions of such a pair are no farther apart than the radius plus the drift of both
//! rows. So the rows are put in classes by their drift, and each two classes are joined as they are
//! stored, at a radius that is wide enough for those two. The candidates are then moved and measured.
//! A fast row widens the search of its own class only.

use super::{MOST_MEASURED, Pairs, blocks_around, pairs_within};
use crate::{Angle, Key, Points, Radius, Track};

/// How far the rows of each class but the last may drift.
const LIMITS_ARCSEC: [f64; 7] = [1.0, 4.0, 16.0, 64.0, 256.0, 1024.0, 4096.0];
const CLASSES: usize = LIMITS_ARCSEC.len() + 1;

/// Rows are passed over in runs of so many, if they are out of reach of the whole other side.
const ROWS_PER_RUN: usize = 64;

/// This is far more than rounding can add to a separation.
const SLACK: Angle = Angle::from_arcsec(1e-6);

/// The epoch at which a pair is measured.
#[derive(Clone, Copy, Debug)]
pub enum When {
    /// This Julian year.
    Year(f64),
    /// The epoch of its probing row.
    Probing,
    /// The epoch of its searched row.
    Searched,
}

/// How the two sides of a join move.
#[derive(Clone, Copy)]
pub struct Moving<'a> {
    /// The track of each probing row.
    pub probing: &'a [Track],
    /// The track of each searched row.
    pub searched: &'a [Track],
    /// When they are compared.
    pub when: When,
    /// No two rows drift farther than this together.
    pub most_drift: Angle,
}

impl Moving<'_> {
    /// The same as [`pairs_within`], with each separation measured after the rows have moved.
    pub fn pairs_within(
        self,
        probing: Points<'_>,
        searched: Points<'_>,
        radius: Angle,
        enough: usize,
        wanted: impl Fn(usize, usize) -> bool,
    ) -> Pairs {
        let widest = radius + self.most_drift;
        let (our_rows, their_rows) =
            (rows_near(probing, searched, widest), rows_near(searched, probing, widest));
        let (our_years, their_years) = match self.when {
            When::Year(year) => (Some([year; 2]), Some([year; 2])),
            When::Probing => (None, epochs_of(&our_rows, self.probing)),
            When::Searched => (epochs_of(&their_rows, self.searched), None),
        };
        let mut pairs = Pairs { rows_done: probing.keys.len(), ..Pairs::default() };
        let their_classes = classes(searched, &their_rows, self.searched, their_years);
        for ours in classes(probing, &our_rows, self.probing, our_years) {
            for theirs in &their_classes {
                let count = ours.rows.partition_point(|&row| (row as usize) < pairs.rows_done);
                let reach = radius + ours.drift + theirs.drift + SLACK;
                let room = enough.saturating_sub(pairs.probing.len()).max(enough.div_ceil(CLASSES));
                let found = candidates(ours.first(count), theirs.all(), reach, room);
                pairs.measured += found.measured;
                if found.rows_done < count {
                    pairs.rows_done = ours.rows[found.rows_done] as usize;
                }
                for (&row, &other) in found.probing.iter().zip(&found.searched) {
                    let (row, other) = (ours.rows[row as usize], theirs.rows[other as usize]);
                    let rows = [row as usize, other as usize];
                    let separation = self.separation([probing, searched], rows);
                    if separation <= radius && wanted(rows[0], rows[1]) {
                        pairs.push(row, other, separation.arcsec());
                    }
                }
            }
        }
        without_unfinished_rows(pairs)
    }

    fn separation(self, [probing, searched]: [Points<'_>; 2], [row, other]: [usize; 2]) -> Angle {
        let (ours, theirs) = (self.probing[row], self.searched[other]);
        let year = match self.when {
            When::Year(year) => year,
            When::Probing => ours.epoch,
            When::Searched => theirs.epoch,
        };
        let moved = ours.position_in(year, probing.position(row));
        moved.separation(theirs.position_in(year, searched.position(other)))
    }
}

/// Rows of one side that drift about as far as each other, in their order.
#[derive(Clone, Default)]
struct Class {
    /// The greatest drift among them.
    drift: Angle,
    rows: Vec<u32>,
    keys: Vec<Key>,
    ra_deg: Vec<f64>,
    dec_deg: Vec<f64>,
}

impl Class {
    fn all(&self) -> Points<'_> {
        self.first(self.rows.len())
    }

    fn first(&self, count: usize) -> Points<'_> {
        let (ra_deg, dec_deg) = (&self.ra_deg[..count], &self.dec_deg[..count]);
        Points { keys: &self.keys[..count], ra_deg, dec_deg, selected: None }
    }
}

/// The selected rows of `points` that may be within `reach` of `others`. Between two cells that only
/// touch, these are few.
fn rows_near(points: Points<'_>, others: Points<'_>, reach: Angle) -> Vec<usize> {
    let keys = points.keys;
    if reach > Radius::WIDEST.angle() || !keys.is_sorted() || !others.keys.is_sorted() {
        return points.selected_rows().collect();
    }
    let (first, last): (Vec<_>, Vec<_>) =
        keys.chunks(ROWS_PER_RUN).map(|run| (run[0], run[run.len() - 1])).unzip();
    let mut rows = Vec::new();
    for (start, is_near) in
        (0..).step_by(ROWS_PER_RUN).zip(blocks_around(others.keys, reach, &first, &last))
    {
        if is_near {
            rows.extend(
                (start..keys.len().min(start + ROWS_PER_RUN))
                    .filter(|&row| points.is_selected(row)),
            );
        }
    }
    rows
}

/// Some `rows` by their drift, if they are moved to any time between two `years`.
fn classes(
    points: Points<'_>,
    rows: &[usize],
    tracks: &[Track],
    years: Option<[f64; 2]>,
) -> Vec<Class> {
    let mut classes = vec![Class::default(); CLASSES];
    for &row in rows {
        let drift = years.map_or_else(Angle::default, |years| tracks[row].drift(years));
        let mut number = 0;
        while number < LIMITS_ARCSEC.len() && drift.arcsec() > LIMITS_ARCSEC[number] {
            number += 1;
        }
        let class = &mut classes[number];
        if drift > class.drift {
            class.drift = drift;
        }
        class.rows.push(row as u32);
        class.keys.push(points.keys[row]);
        class.ra_deg.push(points.ra_deg[row]);
        class.dec_deg.push(points.dec_deg[row]);
    }
    classes.retain(|class| !class.rows.is_empty());
    classes
}

/// The first and the last epoch of some `rows`.
fn epochs_of(rows: &[usize], tracks: &[Track]) -> Option<[f64; 2]> {
    let each = rows.iter().map(|&row| [tracks[row].epoch; 2]);
    each.reduce(|[first, last], [epoch, _]| [first.min(epoch), last.max(epoch)])
}

/// At least the pairs that are stored within `reach` of each other. Their separations are not needed.
fn candidates(probing: Points<'_>, searched: Points<'_>, reach: Angle, enough: usize) -> Pairs {
    let (rows, others) = (probing.keys.len(), searched.keys.len());
    if reach > Radius::WIDEST.angle() + Radius::WIDEST.angle() {
        // Windows of keys are proven only for a few degrees, so every row is a candidate.
        let rows_done = enough.min(MOST_MEASURED).div_ceil(others).max(1).min(rows);
        let each =
            (0..rows_done as u32).flat_map(|row| (0..others as u32).map(move |of| (row, of)));
        let (probing, searched) = each.unzip();
        let measured = rows_done * others;
        return Pairs { probing, searched, rows_done, measured, ..Pairs::default() };
    }
    // A few fast rows look for the many slow ones, and not the other way round.
    if others < rows / 2 && probing.keys.is_sorted() {
        let found = pairs_within(searched, probing, reach, enough, |_, _| true);
        if found.rows_done == others {
            let (probing, searched) = (found.searched, found.probing);
            return Pairs { probing, searched, rows_done: rows, ..found };
        }
    }
    pairs_within(probing, searched, reach, enough, |_, _| true)
}

/// Drops the pairs of the probing rows that some class has left for another call.
fn without_unfinished_rows(all: Pairs) -> Pairs {
    let is_done = |row: &u32| (*row as usize) < all.rows_done;
    if all.probing.iter().all(is_done) {
        return all;
    }
    let mut kept = Pairs { rows_done: all.rows_done, measured: all.measured, ..Pairs::default() };
    for (pair, &row) in all.probing.iter().enumerate().filter(|(_, row)| is_done(row)) {
        kept.push(row, all.searched[pair], all.separation_arcsec[pair]);
    }
    kept
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Position;

    /// A square of 60 by 60 rows, 20" apart.
    fn grid() -> Class {
        let at = |row: u32| [row % 60, row / 60].map(|step| 10.0 + f64::from(step) / 180.0);
        let mut all = Vec::from_iter((0..3600).map(|row| Position::try_from(at(row)).unwrap()));
        all.sort_by_key(|position| position.key());
        Class {
            rows: (0..3600).collect(),
            keys: all.iter().map(|position| position.key()).collect(),
            ra_deg: all.iter().map(|position| position.ra_deg).collect(),
            dec_deg: all.iter().map(|position| position.dec_deg).collect(),
            ..Class::default()
        }
    }

    #[test]
    fn one_fast_row_is_found_and_widens_only_its_own_search() {
        let (grid, slow) = (grid(), vec![Track { epoch: 2000.0, mas_per_year: [0.0, 5.0] }; 3600]);
        let (mut mixed, fast) = (slow.clone(), grid.dec_deg.iter().position(|&dec| dec == 10.0));
        mixed[fast.unwrap()].mas_per_year = [0.0, 30_000.0];
        let [without, with] = [&slow, &mixed].map(|searched| {
            let moving = Moving {
                probing: &slow,
                searched,
                when: When::Year(2020.0),
                most_drift: Angle::from_arcsec(601.0),
            };
            moving
                .pairs_within(grid.all(), grid.all(), Angle::from_arcsec(1.0), 1 << 20, |_, _| true)
        });
        let strangers = with.probing.iter().zip(&with.searched).filter(|(a, b)| a != b);
        assert_eq!((with.probing.len(), strangers.count()), (3600, 1));
        assert!(with.measured <= without.measured + 3600);
    }
}
