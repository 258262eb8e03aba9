//! Every pair that passes a comparison, among rows that move or have errors.
//!
//! Each two [classes](super::Classes) go through the ordinary join as they are stored, at a radius that
//! is wide enough for just those two. The comparison then decides among the candidates.

use std::ops::Range;

use super::classes::Class;
use super::pairs::pairs_among;
use super::{Classed, Comparison, MOST_MEASURED, Pairs};
use crate::{Angle, Cell, rows_in};

/// A row that reaches too far for windows of keys tries the cells of this order, which are 2 degrees wide.
const ORDER_OF_A_FAR_SEARCH: u8 = 5;

impl Comparison {
    /// The `wanted` pairs of some probing `rows`, for as many of them as it takes to find `enough`.
    /// The rows before those count as done.
    pub fn pairs(
        self,
        sides @ [probing, searched]: [&Classed<'_>; 2],
        rows: Range<usize>,
        enough: usize,
        wanted: impl Fn(usize, usize) -> bool,
    ) -> Pairs {
        let mut all = Pairs { rows_done: rows.end, ..Pairs::default() };
        for whole in probing.each_class() {
            for theirs in searched.each_class() {
                let ours = whole.between(rows.start, all.rows_done);
                let room = enough.saturating_sub(all.probing.len()).max(enough.div_ceil(4));
                let join = TwoClasses { comparison: self, sides, classes: [ours, theirs], room };
                let mut found = join.pairs(&wanted);
                let is_cut_short = found.rows_done < ours.points.keys.len();
                found.rows_done = match is_cut_short {
                    true => ours.row(found.rows_done) as usize,
                    false => all.rows_done,
                };
                found.take_finished_rows_of(&all);
                all = found;
            }
        }
        all
    }
}

impl Pairs {
    fn take_finished_rows_of(&mut self, other: &Self) {
        self.measured += other.measured;
        for (pair, &row) in other.probing.iter().enumerate() {
            if (row as usize) < self.rows_done {
                self.probing.push(row);
                self.searched.push(other.searched[pair]);
                self.separation_arcsec.push(other.separation_arcsec[pair]);
            }
        }
    }
}

/// The join of a class of probing rows with a class of searched rows.
struct TwoClasses<'a> {
    comparison: Comparison,
    sides: [&'a Classed<'a>; 2],
    classes: [Class<'a>; 2],
    room: usize,
}

impl TwoClasses<'_> {
    /// The pairs have the numbers of all the rows, but `rows_done` counts those of the class.
    fn pairs(&self, wanted: &impl Fn(usize, usize) -> bool) -> Pairs {
        let [ours, theirs] = self.classes;
        let reach = self.comparison.limit.reach(ours.leeway, theirs.leeway);
        let (rows, others) = (ours.points.keys.len(), theirs.points.keys.len());
        // A few fast rows look for the many slow ones, and not the other way round.
        if others < rows / 2 && self.sides[0].classes.are_in_order {
            let found = self.search::<true>(reach, wanted);
            if found.rows_done == others && found.probing.len() <= self.room {
                let (probing, searched) = (found.searched, found.probing);
                return Pairs { probing, searched, rows_done: rows, ..found };
            }
        }
        self.search::<false>(reach, wanted)
    }

    fn search<const IS_TURNED: bool>(
        &self,
        reach: Angle,
        wanted: &impl Fn(usize, usize) -> bool,
    ) -> Pairs {
        let [first, second] = turned::<IS_TURNED, _>(self.classes);
        let is_wanted = |one, other| {
            let [row, other] = turned::<IS_TURNED, _>([first.row(one), second.row(other)]);
            wanted(row as usize, other as usize)
        };
        let turn = |pairs: &mut Pairs| {
            if IS_TURNED {
                std::mem::swap(&mut pairs.probing, &mut pairs.searched);
            }
        };
        let measure = |pairs: &mut Pairs| {
            let measured = pairs.separation_arcsec.len();
            for (class, points) in [(first, &mut pairs.probing), (second, &mut pairs.searched)] {
                points[measured..].iter_mut().for_each(|point| *point = class.row(*point as usize));
            }
            turn(pairs);
            self.comparison.measure(self.sides, pairs);
            turn(pairs);
        };
        if reach > Angle::WIDEST_WINDOW {
            return far_pairs([first, second], reach, self.room, is_wanted, measure);
        }
        pairs_among([first.points, second.points], reach, self.room, is_wanted, measure)
    }
}

fn turned<const IS_TURNED: bool, T>([one, other]: [T; 2]) -> [T; 2] {
    if IS_TURNED { [other, one] } else { [one, other] }
}

/// The same as [`pairs_among`], for a reach of any size.
fn far_pairs(
    [probing, searched]: [Class<'_>; 2],
    reach: Angle,
    enough: usize,
    wanted: impl Fn(usize, usize) -> bool,
    measure: impl Fn(&mut Pairs),
) -> Pairs {
    let (probing, searched) = (probing.points, searched.points);
    let (mut cells, mut next) = (Vec::new(), 0);
    while let Some(&key) = searched.keys.get(next) {
        let cell = Cell::containing(key, ORDER_OF_A_FAR_SEARCH);
        let rows = rows_in(searched.keys, cell.keys());
        next = rows.end;
        cells.push((cell.centre(), cell.radius() + reach, rows));
    }
    let mut pairs = Pairs { rows_done: probing.keys.len(), ..Pairs::default() };
    for row in probing.selected_rows() {
        for (centre, farthest, rows) in &cells {
            if probing.position(row).separation(*centre) <= *farthest {
                let is_candidate =
                    |&other: &usize| searched.is_selected(other) && wanted(row, other);
                pairs.searched.extend(rows.clone().filter(is_candidate).map(|other| other as u32));
                pairs.probing.resize(pairs.searched.len(), row as u32);
                pairs.measured += rows.len();
                measure(&mut pairs);
            }
        }
        pairs.measured += cells.len();
        if pairs.probing.len() >= enough || pairs.measured >= MOST_MEASURED {
            pairs.rows_done = row + 1;
            break;
        }
    }
    pairs
}

#[cfg(test)]
mod tests {
    use super::super::{Classes, Limit, When};
    use super::*;
    use crate::{Astrometry, Points, Position, Quantity};

    /// The pairs of a square of 60 by 60 rows, 20" apart, with itself. One row has the `odd` value.
    fn pairs(quantity: Quantity, usual: f64, odd: f64, limit: Limit, enough: usize) -> Vec<Pairs> {
        let at = |row: u32| [row % 60, row / 60].map(|step| 10.0 + f64::from(step) / 180.0);
        let mut all = Vec::from_iter((0..3600).map(|row| Position::try_from(at(row)).unwrap()));
        all.sort_by_key(|position| position.key());
        let points = Points {
            keys: &Vec::from_iter(all.iter().map(|position| position.key())),
            ra_deg: &Vec::from_iter(all.iter().map(|position| position.ra_deg)),
            dec_deg: &Vec::from_iter(all.iter().map(|position| position.dec_deg)),
            selected: None,
        };
        let [epochs, zeros, plain, mut mixed] =
            [2000.0, 0.0, usual, usual].map(|all| vec![all; 3600]);
        mixed[all.iter().position(|position| position.dec_deg == 10.0).unwrap()] = odd;
        let astrometries = [&plain, &mixed].map(|values| {
            let still = [(Quantity::PmEast, &zeros[..]), (Quantity::PmNorth, &zeros)];
            let own = [(Quantity::Epoch, &epochs[..]), (quantity, values)];
            Astrometry::from_iter(still.into_iter().chain(own))
        });
        let classes = astrometries.map(|side| Classes::of(points, &side, limit, Some([2020.0; 2])));
        let [ours, theirs] = [0, 1].map(|side| Classed {
            points,
            astrometry: astrometries[side],
            classes: &classes[side],
        });
        let comparison = Comparison { limit, when: Some(When::Year(2020.0)) };
        let from = |row| {
            (row < 3600).then(|| comparison.pairs([&ours, &theirs], row..3600, enough, |_, _| true))
        };
        std::iter::successors(from(0), |last| from(last.rows_done)).collect()
    }

    #[test]
    fn one_fast_row_is_found_and_widens_only_its_own_search() {
        let limit = Limit::Radius(Angle::from_arcsec(1.0));
        let [without, with] =
            [5.0, 30_000.0].map(|odd| pairs(Quantity::PmNorth, 5.0, odd, limit, 1 << 20).remove(0));
        let strangers = with.probing.iter().zip(&with.searched).filter(|(a, b)| a != b);
        assert_eq!((with.probing.len(), strangers.count()), (3600, 1));
        assert!(with.measured <= without.measured + 3600);
    }

    #[test]
    fn a_row_with_an_error_of_a_degree_has_each_of_its_pairs_once_in_small_pieces() {
        let limit = Limit::Sigma(5.0, Angle::from_arcsec(f64::INFINITY));
        let pieces = pairs(Quantity::Error, 0.05, 3600.0, limit, 100);
        assert!(pieces.iter().all(|piece| piece.probing.len() <= 300));
        let mut all = Vec::from_iter(
            pieces.iter().flat_map(|piece| piece.probing.iter().zip(&piece.searched)),
        );
        all.sort_unstable();
        assert_eq!(all.len(), 3600 + 3599);
        assert!(all.is_sorted_by(|a, b| a < b));
    }
}
