//! Making one answer of those that the cells gave for left rows that were [spread](Task::spread).
//!
//! Each cell has answered as if its own rows were the whole catalog. So a left row may have come back
//! with `k` neighbours from each of several cells, and as unmatched from others.

use arrow::array::{Array, AsArray, RecordBatch, UInt32Array, make_comparator};
use arrow::compute::{SortOptions, concat_batches, take_arrays};
use arrow::datatypes::{Float64Type, UInt64Type};
use arrow::error::ArrowError;
use skyweave_error::{Error, Result};
use skyweave_sky::join::scaled;

use crate::{Find, Join, Keep, Piece, Side, Task};

/// Every match has these columns in these places.
const RIGHT_ID: usize = 1;
const SEPARATION: usize = 2;

impl Task {
    /// This task's answer for some left rows, from all that its [spread](Self::spread) form gave for them.
    pub fn meet(&self, answers: &[RecordBatch]) -> Result<Piece> {
        let all = concat_batches(self.spread()?.schema(), answers).map_err(Error::internal)?;
        let Some(join) = self.binding().query.join.as_ref().filter(|of| !of.is_every_pair()) else {
            return Ok(Piece {
                rows: all.num_rows() as u64,
                batches: vec![all],
                ..Piece::default()
            });
        };
        let (binding, mut ranked) = (self.binding(), all.clone());
        let radii = binding
            .ranking_column()
            .map(|_| binding.radii_in(Side::Right, &ranked.remove_column(all.num_columns() - 1)));
        let radii = radii.transpose()?.unwrap_or_default();
        let chosen = choose(&ranked, join, &radii).map_err(Error::internal)?;
        let mut piece = Piece { rows: chosen.len() as u64, ..Piece::default() };
        if piece.rows > 0 && !self.binding().is_count {
            let columns = take_arrays(&all.columns()[..self.outputs.len()], &chosen, None);
            let rows = columns.and_then(|of| RecordBatch::try_new(self.schema().clone(), of));
            piece.batches.push(rows.map_err(Error::internal)?);
        }
        Ok(piece)
    }
}

/// The rows of `all` that `join` wants. The last four columns are the identities of the two sides.
/// If there are `radii`, each pair is ranked by its separation over its own.
fn choose(all: &RecordBatch, join: &Join, radii: &[f64]) -> Result<UInt32Array, ArrowError> {
    let from_the_end = |back: usize| all.column(all.num_columns() - back);
    let [left_version, left_place, right_version, right_place] =
        [4, 3, 2, 1].map(|back| from_the_end(back).as_primitive::<UInt64Type>().values());
    let left = |row: usize| (left_version[row], left_place[row]);
    let right = |row: usize| (right_version[row], right_place[row]);
    let separations = all.column(SEPARATION).as_primitive::<Float64Type>();
    let distance = |row| match separations.is_valid(row) {
        true => scaled(separations.value(row), radii.get(row)),
        false => f64::INFINITY,
    };
    let ids = all.column(RIGHT_ID);
    let by_id = make_comparator(ids, ids, SortOptions::default())?;

    let (mut order, mut chosen) = (Vec::from_iter(0..all.num_rows()), Vec::new());
    order.sort_unstable_by_key(|&row| left(row));
    for rows in order.chunk_by_mut(|&a, &b| left(a) == left(b)) {
        rows.sort_unstable_by(|&a, &b| {
            let by_distance = distance(a).total_cmp(&distance(b));
            by_distance.then_with(|| by_id(a, b)).then_with(|| right(a).cmp(&right(b)))
        });
        let (pairs, alone) = rows.split_at(rows.partition_point(|&row| separations.is_valid(row)));
        let partners = match (join.find, pairs) {
            (Find::All, _) => pairs,
            (Find::Nearest(k), _) => &pairs[..pairs.len().min(k.get().into())],
            // A cell gives its nearest row once, and once more if the two are mutual.
            (Find::Mutual, &[nearest, again, ..]) if right(nearest) == right(again) => &pairs[..1],
            (Find::Mutual | Find::Best, _) => &[],
        };
        let kept = match (join.keep, partners) {
            (Keep::Left | Keep::Unmatched, []) => &alone[..alone.len().min(1)],
            (Keep::Unmatched, _) => &[],
            _ => partners,
        };
        chosen.extend(kept.iter().map(|&row| row as u32));
    }
    Ok(chosen.into())
}
