//! The `k` nearest rows within a radius, found without enumerating every candidate.

use std::cmp::Ordering;
use std::ops::ControlFlow;

use super::sweep::Sweep;
use super::tree::{BUILD_COST_PER_ROW, Tree};
use super::{Classed, Comparison, MOST_MEASURED, Pairs, pairs_within};
use crate::reach::Reach;
use crate::{Angle, Cell, Key, Points, Position};

/// These pairs take 16 MiB.
const PAIRS_AT_ONCE: usize = 1 << 20;

/// A row of one of the runs that were searched.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RunRow {
    /// The number that the caller gave the run.
    pub run: u32,
    /// The row in that run.
    pub row: u32,
}

/// One of a row's nearest.
#[derive(Clone, Copy, Debug, Default)]
pub struct Neighbour {
    /// How far it is.
    pub separation: Angle,
    /// Which it is.
    pub at: RunRow,
}

/// The nearest neighbours so far of each probing row, over any number of sorted runs.
pub struct Nearest<'a, Tie> {
    probing: Points<'a>,
    radius: Angle,
    k: usize,
    break_tie: Tie,
    /// `k` places for each probing row, of which the first `counts[row]` are filled. Until the
    /// search is finished they are a heap, with the farthest first, so that a large `k` costs little.
    neighbours: Vec<Neighbour>,
    counts: Vec<u32>,
    measured: usize,
}

impl<'a, Tie: Fn(RunRow, RunRow) -> Ordering> Nearest<'a, Tie> {
    /// Starts a search for up to `k` neighbours, at least one, of each selected row of `probing`.
    pub fn new(probing: Points<'a>, radius: Angle, k: usize, break_tie: Tie) -> Self {
        let rows = probing.keys.len();
        let neighbours = vec![Neighbour::default(); rows * k];
        Self { probing, radius, k, break_tie, neighbours, counts: vec![0; rows], measured: 0 }
    }

    /// About how many separations have been measured so far.
    pub fn measured(&self) -> usize {
        self.measured
    }

    /// Whether the search took too long and was stopped, so that its neighbours mean nothing. The
    /// caller should then ask about fewer rows. A search for a single row is never stopped.
    pub fn has_given_up(&self) -> bool {
        self.measured > MOST_MEASURED && self.counts.len() > 1
    }

    /// Puts each row's neighbours in order, after the last run has been searched.
    pub fn finish(&mut self) {
        for (places, &count) in self.neighbours.chunks_mut(self.k).zip(&self.counts) {
            for last in (1..count as usize).rev() {
                let displaced = places[last];
                places[last] = places[0];
                replace_farthest(&mut places[..last], displaced, &self.break_tie);
            }
        }
    }

    /// The neighbours of a probing row. Once the search is finished, the nearest is first.
    pub fn of(&self, row: usize) -> &[Neighbour] {
        &self.neighbours[row * self.k..][..self.counts[row] as usize]
    }

    /// Searches one more run. `is_barred` tells whether a probing row must pass over a row of the run,
    /// as it must over itself.
    pub fn search(
        &mut self,
        run: u32,
        searched: Points<'_>,
        is_barred: impl Fn(usize, usize) -> bool,
    ) {
        let at = |row: usize| RunRow { run, row: row as u32 };
        let (probing, full_reach) = (self.probing, Reach::new(self.radius));
        let few = 16 + 4 * self.k;
        let mut sweep = Sweep::new(searched.keys);
        let mut tree = None;
        let mut pile: Option<(Position, Vec<Neighbour>)> = None;
        let mut waste_allowed = BUILD_COST_PER_ROW * searched.keys.len();
        let mut candidates = Vec::new();
        for row in probing.selected_rows() {
            if self.has_given_up() {
                return;
            }
            let key = probing.keys[row];
            let is_eligible =
                |other: &usize| searched.is_selected(*other) && !is_barred(row, *other);
            let separation =
                |other: usize| probing.position(row).separation(searched.position(other));
            let mut limit = self.limit(row);
            if limit > Reach::WIDEST {
                if may_be_within(limit, probing.position(row), searched.keys) {
                    let order = |a, b| (self.break_tie)(at(a), at(b));
                    let tree = tree.get_or_insert_with(|| Tree::new(searched, order));
                    self.descend(tree, run, row, limit, is_eligible);
                }
                continue;
            }
            let reach = if limit < self.radius { Reach::new(limit) } else { full_reach };

            let mut is_gathered = gather(&mut sweep, key, reach, few, &mut candidates);
            if !is_gathered && tree.is_none() {
                // Any k rows bound the distance of the k nearest, and neighbours by key do so tightly.
                let around = sweep.rows_around(key, 2 * self.k + 2).filter(is_eligible);
                limit = limit.min(kth_smallest(around.map(separation), self.k).unwrap_or(limit));
                is_gathered = gather(
                    &mut sweep,
                    key,
                    Reach::new(limit),
                    few + waste_allowed,
                    &mut candidates,
                );
                waste_allowed = waste_allowed.saturating_sub(candidates.len().saturating_sub(few));
            }

            self.measured += 1 + candidates.len();
            if is_gathered {
                for other in candidates.iter().copied().filter(is_eligible) {
                    self.offer(row, Neighbour { separation: separation(other), at: at(other) });
                }
                continue;
            }
            let order = |a, b| (self.break_tie)(at(a), at(b));
            let tree = tree.get_or_insert_with(|| Tree::new(searched, order));
            let position = probing.position(row);
            if row == 0 || probing.position(row - 1) != position {
                self.descend(tree, run, row, limit, is_eligible);
                continue;
            }
            // One search serves a whole pile. It finds one more than k, for a row may find itself.
            let (_, shared) = match &mut pile {
                Some(known) if known.0 == position => known,
                unknown => {
                    let mut one =
                        Nearest::new(probing.only(row), self.radius, self.k + 1, &self.break_tie);
                    one.descend(tree, run, 0, self.radius, |_| true);
                    self.measured += one.measured;
                    unknown.insert((position, one.of(0).to_vec()))
                }
            };
            let eligible = shared.iter().filter(|one| is_eligible(&(one.at.row as usize)));
            if shared.len() > self.k && eligible.clone().count() < self.k {
                self.descend(tree, run, row, limit, is_eligible);
                continue;
            }
            for &neighbour in eligible {
                self.offer(row, neighbour);
            }
        }
    }

    /// The same among only the pairs that pass any comparison, and that `passing` then accepts. This
    /// measures all of them. If the run's rows have `scales`, each neighbour's separation is [`scaled`].
    pub fn search_pairs<Failure>(
        &mut self,
        run: u32,
        (searched, scales): (Points<'_>, &[f64]),
        compared: Option<(Comparison, [&Classed<'_>; 2])>,
        is_barred: impl Fn(usize, usize) -> bool,
        passing: impl Fn(&Pairs) -> Result<Vec<bool>, Failure>,
    ) -> Result<(), Failure> {
        let (Points { keys, ra_deg, dec_deg, selected }, mut done) = (self.probing, 0);
        while done < keys.len() && !self.has_given_up() {
            let pairs = if let Some((comparison, sides)) = compared {
                let is_wanted = |row, other| !is_barred(row, other);
                comparison.pairs(sides, done..keys.len(), PAIRS_AT_ONCE, is_wanted)
            } else {
                let rest = Points {
                    keys: &keys[done..],
                    ra_deg: &ra_deg[done..],
                    dec_deg: &dec_deg[done..],
                    selected: selected.map(|selected| &selected[done..]),
                };
                let is_wanted = |row, other| !is_barred(done + row, other);
                let mut pairs = pairs_within(rest, searched, self.radius, PAIRS_AT_ONCE, is_wanted);
                pairs.probing.iter_mut().for_each(|row| *row += done as u32);
                Pairs { rows_done: done + pairs.rows_done, ..pairs }
            };
            for (pair, _) in passing(&pairs)?.iter().enumerate().filter(|(_, passes)| **passes) {
                let at = RunRow { run, row: pairs.searched[pair] };
                let arcsec = scaled(pairs.separation_arcsec[pair], scales.get(at.row as usize));
                let separation = Angle::from_arcsec(arcsec);
                self.offer(pairs.probing[pair] as usize, Neighbour { separation, at });
            }
            done = pairs.rows_done;
            self.measured += pairs.measured;
        }
        Ok(())
    }

    /// Offers `row` the eligible rows of a run's tree that are within `limit`.
    fn descend(
        &mut self,
        tree: &Tree<'_>,
        run: u32,
        row: usize,
        limit: Angle,
        is_eligible: impl Fn(&usize) -> bool,
    ) {
        let mut passed_over = 0;
        let mut is_eligible = |other: u32| {
            let is_eligible = is_eligible(&(other as usize));
            passed_over += usize::from(!is_eligible);
            is_eligible
        };
        let measured = tree.search(self.probing.position(row), limit, |separation, pile| {
            // A pile is in order, so after one row of it is refused, all the rest would be.
            let mut others = pile.iter().filter(|&&other| is_eligible(other));
            others.all(|&other| {
                self.offer(row, Neighbour { separation, at: RunRow { run, row: other } })
            });
            limit.min(self.limit(row))
        });
        self.measured += measured + passed_over;
    }

    /// How far a row may be and still become a neighbour of `row`.
    fn limit(&self, row: usize) -> Angle {
        if self.counts[row] as usize == self.k { self.of(row)[0].separation } else { self.radius }
    }

    /// Adds `new` to the neighbours of `row` if it is among the nearest, and says whether it was.
    fn offer(&mut self, row: usize, new: Neighbour) -> bool {
        if new.separation > self.limit(row) {
            return false;
        }
        let (count, heap) =
            (self.counts[row] as usize, &mut self.neighbours[row * self.k..][..self.k]);
        if count < self.k {
            append(&mut heap[..=count], new, &self.break_tie);
            self.counts[row] += 1;
        } else if is_nearer(new, heap[0], &self.break_tie) {
            replace_farthest(heap, new, &self.break_tie);
        } else {
            return false;
        }
        // Each level of the heap costs about as much as a separation.
        self.measured += self.k.ilog2() as usize;
        true
    }
}

/// A separation over the `radius` that it is within, if it is to be ranked so. That radius may be 0.
#[inline]
pub fn scaled(separation_arcsec: f64, radius: Option<&f64>) -> f64 {
    radius.filter(|radius| **radius > 0.0).map_or(separation_arcsec, |it| separation_arcsec / it)
}

/// False only if none of the sorted `keys` is within `limit` of `position`.
#[cold]
fn may_be_within(limit: Angle, position: Position, keys: &[Key]) -> bool {
    let Some((&first, &last)) = keys.first().zip(keys.last()) else { return false };
    let around = Cell::point(first).ancestors().filter(|cell| cell.keys().contains(&last));
    let smallest = around.max_by_key(|cell| cell.order());
    smallest.is_none_or(|cell| position.separation(cell.centre()) <= limit + cell.radius())
}

fn is_nearer(a: Neighbour, b: Neighbour, break_tie: &impl Fn(RunRow, RunRow) -> Ordering) -> bool {
    a.separation < b.separation || (a.separation == b.separation && break_tie(a.at, b.at).is_lt())
}

/// Adds `new` to a heap whose last place is empty.
fn append(heap: &mut [Neighbour], new: Neighbour, tie: &impl Fn(RunRow, RunRow) -> Ordering) {
    let mut place = heap.len() - 1;
    while place > 0 && is_nearer(heap[(place - 1) / 2], new, tie) {
        heap[place] = heap[(place - 1) / 2];
        place = (place - 1) / 2;
    }
    heap[place] = new;
}

/// Adds `new` to a heap, which loses its first.
fn replace_farthest(
    heap: &mut [Neighbour],
    new: Neighbour,
    tie: &impl Fn(RunRow, RunRow) -> Ordering,
) {
    let mut place = 0;
    while 2 * place + 1 < heap.len() {
        let first = 2 * place + 1;
        let farther = first
            + usize::from(first + 1 < heap.len() && is_nearer(heap[first], heap[first + 1], tie));
        if !is_nearer(new, heap[farther], tie) {
            break;
        }
        heap[place] = heap[farther];
        place = farther;
    }
    heap[place] = new;
}

/// Lists the candidates within `reach` of `key`, and says whether they were at most `most`.
#[inline]
fn gather(
    sweep: &mut Sweep<'_>,
    key: Key,
    reach: Reach,
    most: usize,
    rows: &mut Vec<usize>,
) -> bool {
    rows.clear();
    let add = |row| {
        rows.push(row);
        if rows.len() > most { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    };
    sweep.candidates(key, reach, add).is_continue()
}

fn kth_smallest(angles: impl Iterator<Item = Angle>, k: usize) -> Option<Angle> {
    let mut angles: Vec<Angle> = angles.collect();
    let by_size = |a: &Angle, b: &Angle| a.arcsec().total_cmp(&b.arcsec());
    (angles.len() >= k).then(|| *angles.select_nth_unstable_by(k - 1, by_size).1)
}
