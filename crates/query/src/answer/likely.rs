//! A unit's pairs with their probabilities. Each depends on all the candidates of its left row.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::iter::repeat_n;
use std::rc::Rc;
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array};
use skyweave_error::Result;
use skyweave_sky::join::{MOST_MEASURED, Neighbour, RunRow};
use skyweave_sky::{Agreement, Angle, Cell, Crowding, Key, Prior, Spread, rows_in};

use super::nearest::{Ranked, Row};
use super::run::Run;
use super::{Effort, Job, halves};
use crate::{Find, Join, Keep, Piece, Side, Slice, Unit, Usage};

/// A piece weighs about this many candidates, or else all those of one left row.
const CANDIDATES_PER_PIECE: usize = 1 << 18;

struct Candidate {
    row: u32,
    partner: Neighbour,
    agreement: Agreement,
    log_likelihood: f64,
    /// It is not if a self-match has the pair the other way round. It is weighed all the same.
    is_given: bool,
}

/// Rows of the answer, and the `sep_sigma`, `p_match` and `p_any` of each.
#[derive(Default)]
struct Weighed {
    rows: Vec<Row>,
    scores: Vec<[f64; 3]>,
}

impl Job<'_> {
    /// The answer for as many left rows as fit.
    pub(super) fn likely(&self, join: &Join, prior: &Prior, effort: &Effort) -> Result<Piece> {
        let searched = self.right.slices.iter().take_while(|slice| slice.widening().is_some());
        let run = |number| self.right.run_near(number, self.left.points(), self.radius);
        let runs = (0..searched.count()).map(run).collect::<Result<Vec<_>>>()?;
        let right = Ranked::of(&runs)?;
        let (candidates, mut rows_done) = self.candidates(join, &right, effort)?;
        let Weighed { rows, scores } = self.weigh((&candidates, rows_done), join, prior, &right)?;

        let sent = match self.left.slice.usage.as_deref() {
            Some(&Usage::Resumed { pairs_sent }) => rows.len().min(pairs_sent),
            _ => 0,
        };
        let end = sent + self.count_fitting(&rows[sent..], &right, effort)?;
        let (mut rest, first) = (Vec::new(), self.left.rows.start);
        if let Some(&(row, _)) = rows.get(end) {
            // The piece ends among the pairs of this row, so the next weighs them all again.
            let pairs_sent = end - rows.partition_point(|(other, _)| *other < row);
            let only = self.left.in_segment(first + row..first + row + 1);
            let (rows, usage) =
                (only.start as u32..only.end as u32, Some(Usage::Resumed { pairs_sent }.into()));
            rest.push(Slice { rows, usage, ..self.left.slice.clone() });
            rows_done = row + 1;
        }
        rest.extend(halves(
            self.left.slice,
            self.left.in_segment(first + rows_done..self.left.rows.end),
        ));
        let rest = rest.into_iter().map(|left| Unit { left, ..self.unit.clone() }).collect();

        let (mut piece, rows, scores) =
            (Piece { rest, ..Piece::default() }, &rows[sent..end], &scores[sent..end]);
        // A row with no partner has only the last of these, which is 0.
        let column = |number: usize| {
            let each = rows.iter().zip(scores).map(|((_, partner), scores)| {
                (partner.is_some() || number + 1 == scores.len()).then_some(scores[number])
            });
            Arc::new(Float64Array::from_iter(each)) as ArrayRef
        };
        self.task.add_rows(&mut piece, rows.len(), || {
            self.gather(rows, &right, &[0, 1, 2].map(column))
        })?;
        Ok(piece)
    }

    /// All the candidates of the first left rows, by row and then from the likeliest. It also gives how
    /// many rows those are.
    fn candidates(
        &self,
        join: &Join,
        right: &Ranked<'_>,
        effort: &Effort,
    ) -> Result<(Vec<Candidate>, usize)> {
        let (mut all, mut rows_done, mut measured) =
            (Vec::<Candidate>::new(), self.left.rows.len(), 0);
        let Some(comparison) = self.comparison(Side::Left) else { return Ok((all, rows_done)) };
        let own = self.task.is_self_match().then(|| self.left.identities()).transpose()?;
        let is_of_batches = self.task.binding().is_of_batches;
        for (run, searched) in (0..).zip(&right.runs) {
            let sides = [&self.classed(&self.left)?, &self.classed(searched)?];
            let is_wanted = |row: usize, other: usize| {
                own.as_ref().is_none_or(|own| {
                    let (own, other) =
                        (own.of(row), right.identity(RunRow { run, row: other as u32 }));
                    other != own && !(is_of_batches && other.0 > own.0)
                })
            };
            let mut done = 0;
            while done < rows_done {
                self.segments.check_wanted()?;
                let mut pairs =
                    comparison.pairs(sides, done..rows_done, CANDIDATES_PER_PIECE, is_wanted);
                self.test(&mut pairs, searched, Side::Left)?;
                let mut are_given = vec![true; pairs.probing.len()];
                if own.is_some()
                    && join.is_every_pair()
                    && !self.is_after(searched)
                    && !are_given.is_empty()
                {
                    let rows = [&pairs.probing[..], &pairs.searched];
                    self.drop_repeats(searched, rows, &pairs.separation_arcsec, &mut are_given)?;
                }
                all.extend(pairs.probing.iter().enumerate().map(|(pair, &row)| {
                    let separation = Angle::from_arcsec(pairs.separation_arcsec[pair]);
                    let at = RunRow { run, row: pairs.searched[pair] };
                    let agreement = comparison.agreement(sides, [row, at.row], separation);
                    let log_likelihood = agreement.log_likelihood();
                    let (partner, is_given) = (Neighbour { separation, at }, are_given[pair]);
                    Candidate { row, partner, agreement, log_likelihood, is_given }
                }));
                (done, measured) = (pairs.rows_done, measured + pairs.measured);
                if all.len() >= CANDIDATES_PER_PIECE {
                    all.sort_by_key(|candidate| candidate.row);
                    rows_done = 1 + all[CANDIDATES_PER_PIECE - 1].row as usize;
                }
                if measured > MOST_MEASURED {
                    rows_done = rows_done.min(done);
                }
                all.retain(|candidate| (candidate.row as usize) < rows_done);
            }
        }
        effort.add_measured(measured);
        let place = |Candidate { partner: Neighbour { at, .. }, .. }: &Candidate| (at.run, at.row);
        all.sort_by(|a, b| {
            let by_likelihood =
                || b.log_likelihood.total_cmp(&a.log_likelihood).then(place(a).cmp(&place(b)));
            a.row.cmp(&b.row).then_with(by_likelihood)
        });
        Ok((all, rows_done))
    }

    /// The answer for the first `rows` left rows, which have these `candidates`.
    fn weigh(
        &self,
        (mut candidates, rows): (&[Candidate], usize),
        join: &Join,
        prior: &Prior,
        right: &Ranked<'_>,
    ) -> Result<Weighed> {
        let (left, mut weighed, mut chances) = (self.left.points(), Weighed::default(), Vec::new());
        let mut densities = self.densities(candidates, prior)?.into_iter();
        for row in left.selected_rows().take_while(|&row| row < rows) {
            let count =
                candidates.iter().take_while(|candidate| candidate.row as usize == row).count();
            let own = candidates.split_off(..count).unwrap_or_default();
            if own.is_empty() && join.keep != Keep::Matched {
                weighed.push((row, None), [0.0; 3]);
            }
            if own.is_empty() || !matches!(join.keep, Keep::Matched | Keep::Left) {
                continue;
            }
            chances.clear();
            chances.extend(own.iter().map(|candidate| candidate.log_likelihood));
            let (density, tiny_field) = densities.next().unwrap_or_default();
            let if_tiny =
                tiny_field.map(|it| (it, prior.weigh(&mut chances.clone(), it.density())));
            let p_any = prior.weigh(&mut chances, density);
            if let Some((field, if_tiny)) = if_tiny {
                field.check_is_harmless(own[0].agreement, p_any, if_tiny)?;
            }
            let mut each = own.iter().zip(&chances);
            if join.find == Find::Best {
                let tied = (0..own.len())
                    .take_while(|&place| own[place].log_likelihood == own[0].log_likelihood);
                let rank = |place: usize| right.rank(own[place].partner.at);
                let best = tied.min_by(|&a, &b| rank(a).cmp(&rank(b))).unwrap_or_default();
                each = own[best..=best].iter().zip(&chances[best..]);
            }
            for (candidate, &p_match) in each.filter(|(candidate, _)| candidate.is_given) {
                weighed.push(
                    (row, Some(candidate.partner)),
                    [candidate.agreement.sigma, p_match, p_any],
                );
            }
        }
        right.failure.get().cloned().map_or(Ok(weighed), Err)
    }

    /// The right rows per square degree around each left row that has `candidates`, in order. With
    /// each comes the spread of those rows, if they may be a field too tiny to be measured.
    fn densities(
        &self,
        candidates: &[Candidate],
        prior: &Prior,
    ) -> Result<Vec<(f64, Option<Spread>)>> {
        let left = self.left.points();
        let rows = candidates.chunk_by(|a, b| a.row == b.row);
        let keys = Vec::from_iter(rows.map(|own| left.keys[own[0].row as usize]));
        let pixel_of = |key: &Key| Cell::containing(*key, prior.order);
        if let Some(density) = prior.density {
            return Ok(vec![(density, None); keys.len()]);
        }
        let (runs, counts, untested) = Default::default();
        let mut counter = Counter { job: self, runs, counts, untested };
        let mut densities = Vec::new();
        for keys in keys.chunk_by(|a, b| pixel_of(a) == pixel_of(b)) {
            self.segments.check_wanted()?;
            let pixel = pixel_of(&keys[0]);
            if prior.looks_for_holes() {
                let inside = Vec::from_iter(counter.keys_in(pixel)?);
                let count = |larger| counter.count_around(pixel, larger);
                let crowding = Crowding::of(pixel, inside, prior.coarsest_order(), count)?;
                let tiny_field = crowding.tiny_field(self.widening()?.table_rows);
                densities.extend(keys.iter().map(|&key| (crowding.density_at(key), tiny_field)));
            } else {
                let density = prior.mean_density(counter.count(pixel)?);
                densities.extend(repeat_n((density, None), keys.len()));
            }
        }
        Ok(densities)
    }
}

/// Finds the right rows in the pixels of a job's left rows.
struct Counter<'j, 'a> {
    job: &'j Job<'a>,
    /// For each order that has been asked about, the rows that its pixels may have.
    runs: BTreeMap<u8, Vec<Rc<Run<'a>>>>,
    counts: BTreeMap<Cell, u64>,
    /// Those before any condition.
    untested: BTreeMap<Cell, u64>,
}

impl<'a> Counter<'_, 'a> {
    fn runs_of(&mut self, pixel: Cell) -> Result<&[Rc<Run<'a>>]> {
        let Job { left, right, .. } = self.job;
        Ok(match self.runs.entry(pixel.order()) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let slices = right.slices.iter().enumerate();
                let counted = slices.filter(|(_, it)| it.usage.as_deref() == Some(&Usage::Counted));
                let width = pixel.radius() + pixel.radius();
                let runs = counted.map(|(number, _)| right.run_near(number, left.points(), width));
                new.insert(runs.collect::<Result<_>>()?)
            }
        })
    }

    /// The keys of the rows in `pixel` that the ledger has not counted.
    fn keys_in(&mut self, pixel: Cell) -> Result<impl Iterator<Item = Key>> {
        Ok(self.runs_of(pixel)?.iter().map(|run| run.points()).flat_map(move |points| {
            let rows = rows_in(points.keys, pixel.keys());
            rows.filter(move |&row| points.is_selected(row)).map(move |row| points.keys[row])
        }))
    }

    /// The rows of a `larger` pixel around a left row's own, unless [too many](Prior::LAST_TESTED) would be tested.
    fn count_around(&mut self, own: Cell, larger: Cell) -> Result<Option<u64>> {
        let (order, most_rows) = Prior::LAST_TESTED;
        let last = Cell::containing(own.keys().start, larger.order() + 1);
        let is_too_dear = last.order() <= order
            && self.job.task.filters(Side::Right).next().is_some()
            && (!self.job.widening()?.counts_far_with_a_condition
                || self.count_untested(last)? >= most_rows);
        (!is_too_dear).then(|| self.count(larger)).transpose()
    }

    fn count_untested(&mut self, pixel: Cell) -> Result<u64> {
        if let Some(&rows) = self.untested.get(&pixel) {
            return Ok(rows);
        }
        let mut rows = 0;
        for run in self.runs_of(pixel)? {
            let (inside, mut shown) = (rows_in(run.points().keys, pixel.keys()), None);
            run.keep_shown(&mut shown)?;
            rows += inside.filter(|&row| shown.as_ref().is_none_or(|it| it[row])).count() as u64;
        }
        self.untested.insert(pixel, rows);
        Ok(rows)
    }

    fn count(&mut self, pixel: Cell) -> Result<u64> {
        if let Some(&rows) = self.counts.get(&pixel) {
            return Ok(rows);
        }
        let known: u64 = self.job.widening()?.rows_counted.iter().skip(pixel.order().into()).sum();
        let rows = known + self.keys_in(pixel)?.count() as u64;
        self.counts.insert(pixel, rows);
        Ok(rows)
    }
}

impl Weighed {
    fn push(&mut self, row: Row, scores: [f64; 3]) {
        self.rows.push(row);
        self.scores.push(scores);
    }
}
