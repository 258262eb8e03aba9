//! A unit's share of all the pairs.

use std::cell::OnceCell;
use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{Float64Array, UInt32Array};
use skyweave_error::Result;
use skyweave_sky::join::{Pairs, count_within, pairs_within};

use super::run::Run;
use super::stacked::Stack;
use super::{BYTES_PER_PAIR, Effort, Job, MOST_BUILT_BYTES, PIECE_BYTES, halves};
use crate::{Keep, Piece, Side, Slice, Unit};

impl Job<'_> {
    /// Joins the left rows with one right slice after another, until the piece is full.
    pub(super) fn pairs(&self, piece_bytes: usize, effort: &Effort) -> Result<Piece> {
        let left = &self.left;
        let (left_rows, left_bytes) = (left.selected_rows(), left.output_bytes_per_row()?);
        let left_widest = left.widest_output_bytes()?;
        let unit = |left: Slice, right: Vec<Slice>| Unit {
            left,
            right: right.into(),
            rivals: [].into(),
            is_for_unmatched: false,
        };
        let [left_columns, right_columns] =
            [Side::Left, Side::Right].map(|side| self.task.columns_built(side).count());
        let mut piece = Piece::default();
        let mut room_bytes = piece_bytes;
        let mut slices = self.right.slices.iter().enumerate();
        let mut may_stack_from = if self.is_by_distance_alone() { 0 } else { usize::MAX };
        while room_bytes > 0
            && let Some((number, slice)) = slices.next()
        {
            if number >= may_stack_from
                && let Some(stack) = self.stack(&self.right.slices[number..])?
            {
                may_stack_from = number + stack.count;
                effort.add_columns(stack.count * right_columns);
                if let Some(bytes) = self.add_stack(&mut piece, &stack, room_bytes, effort)? {
                    room_bytes =
                        if effort.is_spent() { 0 } else { room_bytes.saturating_sub(bytes) };
                    slices.by_ref().take(stack.count - 1).for_each(drop);
                    continue;
                }
            }
            let right = &*self.right.run_near(number, left.points(), self.radius)?;
            let right_rows = right.selected_rows();
            if right_rows == 0 {
                continue;
            }
            let pair_bytes = BYTES_PER_PAIR + left_bytes + right.output_bytes_per_row()?;
            let prober = if left_rows <= right_rows { Side::Left } else { Side::Right };
            let mut pairs = self.join(right, prober, room_bytes.div_ceil(pair_bytes))?;
            effort.add_measured(pairs.measured);
            self.test(&mut pairs, right, prober)?;
            let found = pairs.separation_arcsec.len();
            effort.add_columns(right_columns + if found > 0 { left_columns } else { 0 });
            let right_widest = if found > 0 { right.widest_output_bytes()? } else { 0 };
            let most_bytes = found * (left_widest + right_widest);
            if found > 1 && most_bytes > MOST_BUILT_BYTES && !self.task.binding().is_count {
                // Halving the side with the long values soon sets them apart from the others.
                if right.rows.len() == 1 || left.rows.len() > 1 && left_widest >= right_widest {
                    let halves = halves(left.slice, left.span());
                    piece.rest.extend(halves.map(|half| unit(half, vec![slice.clone()])));
                } else {
                    let halves = halves(slice, right.span());
                    piece.rest.extend(halves.map(|half| unit(left.slice.clone(), vec![half])));
                }
                break;
            }
            let bytes = (found * pair_bytes).max(most_bytes / (MOST_BUILT_BYTES / PIECE_BYTES));
            room_bytes = if effort.is_spent() { 0 } else { room_bytes.saturating_sub(bytes) };

            let probing = if prober == Side::Left { left } else { right };
            let undone = probing.rows.start + pairs.rows_done..probing.rows.end;
            for half in halves(probing.slice, probing.in_segment(undone)) {
                room_bytes = 0;
                piece.rest.push(match prober {
                    Side::Left => unit(half, vec![slice.clone()]),
                    Side::Right => unit(left.slice.clone(), vec![half]),
                });
            }
            self.add_pairs(&mut piece, pairs, right, prober)?;
        }
        if slices.len() > 0 {
            piece
                .rest
                .push(unit(left.slice.clone(), slices.map(|(_, slice)| slice.clone()).collect()));
        }
        Ok(piece)
    }

    /// Adds all the pairs of a stack to `piece`, and gives their size, unless they are over `room_bytes`.
    fn add_stack(
        &self,
        piece: &mut Piece,
        stack: &Stack<'_>,
        room_bytes: usize,
        effort: &Effort,
    ) -> Result<Option<usize>> {
        if stack.slice.rows.is_empty() {
            return Ok(Some(0));
        }
        // A filter may fail on a row that is near no left row, which each slice by itself will tell.
        let Ok(right) = &Run::load(self.task, Side::Right, &stack.slice, stack, None) else {
            return Ok(None);
        };
        let pair_bytes =
            BYTES_PER_PAIR + self.left.widest_output_bytes()? + right.widest_output_bytes()?;
        let enough = room_bytes.div_ceil(pair_bytes);
        let mut pairs = self.join(right, Side::Right, enough)?;
        effort.add_measured(pairs.measured);
        if pairs.rows_done < right.rows.len() || pairs.probing.len() > enough {
            return Ok(None);
        }
        self.test(&mut pairs, right, Side::Right)?;
        let bytes = pairs.probing.len() * pair_bytes;
        self.add_pairs(piece, pairs, right, Side::Right).map(|()| Some(bytes))
    }

    fn add_pairs(
        &self,
        piece: &mut Piece,
        pairs: Pairs,
        right: &Run<'_>,
        prober: Side,
    ) -> Result<()> {
        let (left, found) = (&self.left, pairs.separation_arcsec.len());
        piece.rows += pairs.unlisted as u64;
        self.task.add_rows(piece, found, || {
            let scores = self.sigmas_of_pairs(&pairs, right, prober)?;
            let (probing, searched) =
                (UInt32Array::from(pairs.probing), UInt32Array::from(pairs.searched));
            let column = |side, column| {
                let run = if side == Side::Left { left } else { right };
                let rows = if side == prober { &probing } else { &searched };
                run.take(column, rows)
            };
            self.task.batch(
                found,
                column,
                Some(Arc::new(Float64Array::from(pairs.separation_arcsec))),
                &scores,
            )
        })
    }

    /// Whether the left rows are of batches that all came after the `right` rows.
    pub(super) fn is_after(&self, right: &Run<'_>) -> bool {
        let Slice { versions, shown, .. } = self.left.slice;
        let oldest_left = shown.as_ref().map_or(versions.oldest, |shown| shown.versions.oldest);
        self.task.binding().is_of_batches && right.slice.versions.newest < oldest_left
    }

    fn join(&self, right: &Run<'_>, prober: Side, enough: usize) -> Result<Pairs> {
        let is_of_batches = self.task.binding().is_of_batches;
        if !self.task.is_self_match() || self.is_after(right) {
            let is_count = self.task.binding().is_count && self.task.pair_test.is_none();
            if is_count && self.is_by_distance_alone() {
                let [left, right] = [&self.left, right].map(Run::points);
                let [probing, searched] =
                    if prober == Side::Left { [left, right] } else { [right, left] };
                return Ok(count_within(probing, searched, self.radius, enough));
            }
            return self.join_if(right, prober, enough, |_, _| true);
        }
        // Every left row must appear on the left, so each gets all its partners. A pair that may pass
        // only one way round must be seen both ways too.
        let join = self.task.binding().query.join.as_ref();
        let is_both_ways =
            join.is_some_and(|join| join.keep == Keep::Left) || self.may_pass_one_way();
        if !is_of_batches
            && !is_both_ways
            && let Some(pairs) = self.join_in_order_of_ids(right, prober, enough)?
        {
            return Ok(pairs);
        }
        let (left_ranks, right_ranks) = (self.left.ranks()?, right.ranks()?);
        // A batch is paired with every row of an earlier batch, and with none of a later one.
        let by_age = |left_row, right_row| {
            let (left, right) =
                (left_ranks.identity(left_row).0, right_ranks.identity(right_row).0);
            (is_of_batches && left != right).then_some(right < left)
        };
        if is_both_ways {
            return self.join_if(right, prober, enough, |left_row, right_row| {
                by_age(left_row, right_row).unwrap_or_else(|| {
                    left_ranks.identity(left_row) != right_ranks.identity(right_row)
                })
            });
        }
        // Each pair is also met the other way round, unless one row is kept off its side by a filter.
        let (may_be_right, may_be_left) = (self.left.swappable()?, right.swappable()?);
        let passes =
            |passing: Option<&[bool]>, row: usize| passing.is_none_or(|passing| passing[row]);
        self.join_if(right, prober, enough, |left_row, right_row| {
            by_age(left_row, right_row).unwrap_or_else(|| {
                left_ranks.of(left_row) < right_ranks.of(right_row)
                    || !(passes(may_be_right, left_row) && passes(may_be_left, right_row))
            })
        })
    }

    /// The pairs of a plain self-match, each once, unless a filter keeps some rows off one side.
    ///
    /// Most candidates are a row and itself, and most others differ in their ids. So identities, which
    /// must be decoded, are read only once two rows turn out to share an id.
    fn join_in_order_of_ids(
        &self,
        right: &Run<'_>,
        prober: Side,
        enough: usize,
    ) -> Result<Option<Pairs>> {
        if self.left.swappable()?.or(right.swappable()?).is_some() {
            return Ok(None);
        }
        let (left_ids, right_ids, shift) =
            (self.left.ids()?, right.ids()?, self.left.shift_to(right));
        let ranks = OnceCell::new();
        let is_before = |left_row, right_row| {
            let by_identity =
                || match ranks.get_or_init(|| Ok((self.left.ranks()?, right.ranks()?))) {
                    Ok((left, right)) => left.identity(left_row).cmp(&right.identity(right_row)),
                    Err(_) => Ordering::Equal,
                };
            left_ids.of(left_row).cmp(&right_ids.of(right_row)).then_with(by_identity).is_lt()
        };
        let pairs = self.join_if(right, prober, enough, |left_row, right_row| {
            shift != Some(right_row.wrapping_sub(left_row)) && is_before(left_row, right_row)
        })?;
        ranks.into_inner().transpose().map(|_| Some(pairs))
    }

    /// Whether two rows are near enough just when they are stored within the radius of each other.
    fn is_by_distance_alone(&self) -> bool {
        self.task.binding().limit().is_none()
    }

    fn join_if(
        &self,
        right: &Run<'_>,
        prober: Side,
        enough: usize,
        wanted: impl Fn(usize, usize) -> bool,
    ) -> Result<Pairs> {
        match prober {
            Side::Left => self.probe([&self.left, right], prober, enough, wanted),
            Side::Right => {
                self.probe([right, &self.left], prober, enough, |right, left| wanted(left, right))
            }
        }
    }

    fn probe(
        &self,
        [probing, searched]: [&Run<'_>; 2],
        prober: Side,
        enough: usize,
        wanted: impl Fn(usize, usize) -> bool,
    ) -> Result<Pairs> {
        let Some(comparison) = self.comparison(prober) else {
            return Ok(pairs_within(
                probing.points(),
                searched.points(),
                self.radius,
                enough,
                wanted,
            ));
        };
        Ok(comparison.pairs(
            [&self.classed(probing)?, &self.classed(searched)?],
            0..probing.rows.len(),
            enough,
            wanted,
        ))
    }
}
