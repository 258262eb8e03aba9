//! Every pair within a radius, a bounded number at a time.

use std::cmp::Ordering;
use std::ops::ControlFlow;

use super::MOST_MEASURED;
use super::patches::Patches;
use super::sweep::Sweep;
use super::tree::{BUILD_COST_PER_ROW, Tree};
use crate::reach::Reach;
use crate::separations::{self, PAIRS_AT_ONCE};
use crate::{Angle, Points};

/// Candidates are gathered this many at a time and then measured together: the measuring loop has
/// no branch that depends on the data, and they all stay in the first-level cache.
const CANDIDATES_PER_BLOCK: usize = 1024;

/// An even sky fills windows with up to 2.8 candidates for each pair. Many more mean a crowd.
const USUAL_CANDIDATES_PER_PAIR: usize = 8;

/// Counting this many pairs in a grid takes about as long as measuring one.
const UNLISTED_PER_MEASURED: usize = 16;

/// Pairs of rows, as columns.
#[derive(Debug, Default)]
pub struct Pairs {
    /// Each pair's row on the side that probed.
    pub probing: Vec<u32>,
    /// Each pair's row on the side that was searched.
    pub searched: Vec<u32>,
    /// Each pair's separation.
    pub separation_arcsec: Vec<f64>,
    /// How many more pairs there are, which were only [counted](count_within).
    pub unlisted: usize,
    /// The pairs of this many probing rows are here. The rest are left for another call.
    pub rows_done: usize,
    /// About how many separations were measured to find them.
    pub measured: usize,
}

impl Pairs {
    /// Measures the candidates that follow the measured pairs, and keeps those within `radius`.
    fn measure(&mut self, probing: Points<'_>, searched: Points<'_>, radius: Angle) {
        let candidates = self.separation_arcsec.len()..self.probing.len();
        let mut kept = candidates.start;
        self.separation_arcsec.resize(self.probing.len(), 0.0);
        let (rows, partners) = (&mut self.probing[..], &mut self.searched[..]);
        let arcsec = &mut self.separation_arcsec[..];
        for start in candidates.clone().step_by(PAIRS_AT_ONCE) {
            let some = start..candidates.end.min(start + PAIRS_AT_ONCE);
            let positions = |(&row, &partner): (&u32, &u32)| {
                [probing.position(row as usize), searched.position(partner as usize)]
            };
            let pairs = rows[some.clone()].iter().zip(&partners[some.clone()]);
            separations::measure(pairs.map(positions), radius, &mut arcsec[some]);
        }
        for candidate in candidates {
            let separation = arcsec[candidate];
            (rows[kept], partners[kept]) = (rows[candidate], partners[candidate]);
            arcsec[kept] = separation;
            kept += usize::from(separation <= radius.arcsec());
        }
        self.probing.truncate(kept);
        self.searched.truncate(kept);
        self.separation_arcsec.truncate(kept);
    }
}

/// The `wanted` pairs within `radius`, for as many probing rows as it takes to find `enough`.
///
/// The two sides may be exchanged without changing the pairs; the smaller should probe.
pub fn pairs_within(
    probing: Points<'_>,
    searched: Points<'_>,
    radius: Angle,
    enough: usize,
    wanted: impl Fn(usize, usize) -> bool,
) -> Pairs {
    let measure = |pairs: &mut Pairs| pairs.measure(probing, searched, radius);
    pairs_among([probing, searched], radius, enough, wanted, measure)
}

/// The same, but `measure` decides among the candidates, which include all that are within `radius`.
#[inline(always)]
pub(super) fn pairs_among(
    [probing, searched]: [Points<'_>; 2],
    radius: Angle,
    enough: usize,
    wanted: impl Fn(usize, usize) -> bool,
    measure: impl Fn(&mut Pairs),
) -> Pairs {
    join([probing, searched], radius, enough, wanted, measure, None)
}

/// As [`pairs_within`] for every pair, but many of them are only counted, which is far quicker.
pub fn count_within(
    probing: Points<'_>,
    searched: Points<'_>,
    radius: Angle,
    enough: usize,
) -> Pairs {
    let measure = |pairs: &mut Pairs| pairs.measure(probing, searched, radius);
    let patches = Patches::new(probing, searched, radius);
    join([probing, searched], radius, enough, |_, _| true, measure, patches)
}

#[inline(always)]
fn join(
    [probing, searched]: [Points<'_>; 2],
    radius: Angle,
    enough: usize,
    wanted: impl Fn(usize, usize) -> bool,
    measure: impl Fn(&mut Pairs),
    mut patches: Option<Patches<'_>>,
) -> Pairs {
    let reach = Reach::new(radius);
    let mut sweep = Sweep::new(searched.keys);
    let mut tree = None;
    let mut pairs = Pairs::default();
    let (mut row, mut candidates) = (0, 0);
    while row < probing.keys.len() {
        let found = pairs.probing.len();
        let block_end = candidates + enough.clamp(1, CANDIDATES_PER_BLOCK);
        let (end, grid) = patches.as_mut().map_or((probing.keys.len(), None), |of| of.move_to(row));
        let mut consider = |row: usize, partner: usize| {
            if searched.is_selected(partner) && wanted(row, partner) {
                pairs.probing.push(row as u32);
                pairs.searched.push(partner as u32);
            }
        };
        if let Some(grid) = grid {
            let most = block_end - candidates;
            let counted = grid.count(probing, row..end, most, &mut consider);
            (row, candidates) = (counted.end, candidates + counted.candidates);
            pairs.unlisted += counted.unlisted;
        }
        while row < end && candidates < block_end {
            match &tree {
                _ if !probing.is_selected(row) => {}
                None => drop(sweep.candidates(probing.keys[row], reach, |partner| {
                    candidates += 1;
                    consider(row, partner);
                    ControlFlow::Continue(())
                })),
                Some(tree) => {
                    let measured = Tree::search(tree, probing.position(row), radius, |_, pile| {
                        candidates += pile.len();
                        pile.iter().for_each(|&partner| consider(row, partner as usize));
                        radius
                    });
                    candidates += measured;
                }
            }
            row += 1;
        }
        measure(&mut pairs);
        pairs.measured = candidates + pairs.unlisted / UNLISTED_PER_MEASURED;
        if pairs.probing.len() >= enough || pairs.measured >= MOST_MEASURED {
            break;
        }
        let waste = candidates.saturating_sub(USUAL_CANDIDATES_PER_PAIR * (found + row));
        if tree.is_none() && waste > BUILD_COST_PER_ROW * searched.keys.len() {
            tree = Some(Tree::new(searched, |_, _| Ordering::Equal));
        }
    }
    pairs.rows_done = row;
    pairs
}
