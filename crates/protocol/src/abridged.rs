//! Leaving out of a delivery's pairs the ids that its sender has already.
//!
//! Pairs come in about the order of the delivered rows. So the step from one pair's row to the next
//! takes two or three bits, where the row's id takes twenty or more.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int32Array, RecordBatch, UInt32Array};
use arrow::compute::{concat, take};
use arrow::datatypes::{DataType, Int32Type, Int64Type, Schema};
use skyweave_error::{Error, Result};
use skyweave_sky::with_vectors;

use crate::Delivered;

/// How far ahead, and then how far back, a pair's row is looked for before all the rows are searched.
const NEAR_ROWS: usize = 32;

/// Pairs whose rows take more than this many looks each to find are in no order, and are left whole.
const MOST_LOOKS_EACH: usize = 32;

impl Delivered {
    /// Puts steps in the place of each table's first column, if that has only ids of the delivered
    /// `rows`. Those are in their column `id`.
    pub fn abridge(mut self, rows: &[RecordBatch], id: usize) -> Result<Self> {
        let has_numbers = |rows: &RecordBatch| *rows.column(id).data_type() == DataType::Int64;
        if self.matches.is_empty() || !rows.first().is_some_and(has_numbers) {
            return Ok(self);
        }
        let ids = ids_of(rows, id)?;
        for (number, pairs) in self.matches.iter_mut().enumerate() {
            let first = pairs.columns().first().filter(|column| column.null_count() == 0);
            if let Some(wanted) = first.and_then(|column| column.as_primitive_opt::<Int64Type>())
                && let Some(steps) =
                    steps(ids.as_primitive::<Int64Type>().values(), wanted.values())
            {
                *pairs = with_first_column(pairs, Arc::new(Int32Array::from(steps)))?;
                self.abridged.push(number);
            }
        }
        Ok(self)
    }

    /// Undoes [`Delivered::abridge`], given the same rows.
    pub fn restore(mut self, rows: &[RecordBatch], id: usize) -> Result<Self> {
        let astray = || Error::internal("pairs went astray");
        for number in std::mem::take(&mut self.abridged) {
            let (ids, pairs) =
                (ids_of(rows, id)?, self.matches.get_mut(number).ok_or_else(astray)?);
            let steps = pairs.columns().first().and_then(|it| it.as_primitive_opt::<Int32Type>());
            let mut row = 0_u32;
            let places = Vec::from_iter(steps.ok_or_else(astray)?.values().iter().map(|&step| {
                row = row.wrapping_add_signed(step);
                row
            }));
            if places.iter().max().is_some_and(|&last| last as usize >= ids.len()) {
                return Err(astray());
            }
            let column = take(&ids, &UInt32Array::from(places), None).map_err(Error::internal)?;
            *pairs = with_first_column(pairs, column)?;
        }
        Ok(self)
    }
}

fn ids_of(rows: &[RecordBatch], id: usize) -> Result<ArrayRef> {
    let columns = Vec::from_iter(rows.iter().map(|rows| rows.column(id).as_ref()));
    concat(&columns).map_err(Error::internal)
}

/// For each of `wanted`, how far it is in `ids` from the one before.
fn steps(ids: &[i64], wanted: &[i64]) -> Option<Vec<i32>> {
    let (mut row, mut looks_left) = (0_usize, MOST_LOOKS_EACH * (ids.len() + wanted.len()));
    let mut steps = Vec::with_capacity(wanted.len());
    for id in wanted {
        let (behind, ahead) = (row.saturating_sub(NEAR_ROWS), ids.len().min(row + NEAR_ROWS));
        let found =
            [row..ahead, behind..row, ahead..ids.len(), 0..behind].into_iter().find_map(|rows| {
                let place = position(&ids[rows.clone()], *id);
                looks_left = looks_left.saturating_sub(place.unwrap_or(rows.len()));
                Some(rows.start + place?)
            });
        let found = found.filter(|_| looks_left > 0)?;
        steps.push(i32::try_from(found).ok()? - row as i32);
        row = found;
    }
    Some(steps)
}

/// Where `id` first is among `ids`. No branch depends on its place among the first few.
fn position(ids: &[i64], id: i64) -> Option<usize> {
    const AT_ONCE: usize = 16;
    with_vectors(
        #[inline(always)]
        || {
            let (chunks, rest) = ids.as_chunks::<AT_ONCE>();
            for (number, chunk) in chunks.iter().enumerate() {
                let mut equal = 0_u32;
                for (bit, &other) in chunk.iter().enumerate() {
                    equal |= u32::from(other == id) << bit;
                }
                if equal != 0 {
                    return Some(number * AT_ONCE + equal.trailing_zeros() as usize);
                }
            }
            Some(chunks.len() * AT_ONCE + rest.iter().position(|&other| other == id)?)
        },
    )
}

fn with_first_column(pairs: &RecordBatch, column: ArrayRef) -> Result<RecordBatch> {
    let (schema, mut columns, _) = pairs.clone().into_parts();
    let mut fields = schema.fields().to_vec();
    Arc::make_mut(&mut fields[0]).set_data_type(column.data_type().clone());
    columns[0] = column;
    let schema = Schema::new_with_metadata(fields, schema.metadata().clone());
    RecordBatch::try_new(schema.into(), columns).map_err(Error::internal)
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;

    use super::*;

    fn table(rows: impl IntoIterator<Item = i64>) -> RecordBatch {
        let ids = Int64Array::from_iter_values(rows.into_iter().map(|row| row * 7919 % 9001));
        RecordBatch::try_from_iter(["a", "b"].map(|name| (name, Arc::new(ids.clone()) as ArrayRef)))
            .unwrap()
    }

    #[test]
    fn any_pairs_come_back_exactly_and_those_that_follow_the_rows_are_abridged() {
        let rows = [table(0..3000), table(0..0), table((3000..5000).chain([7, 7]))];
        let matches = vec![
            table((0..10_000).map(|pair| pair / 2)),
            table((0..5000).step_by(100).cycle().take(200)),
            table((0..5000).map(|pair| pair ^ 5)),
            table(0..0),
            table((0..5000).map(|pair| pair * 1237 % 5000)),
            table([1, 2, 6000]),
        ];
        let whole = Delivered { matches: matches.clone(), ..Delivered::default() };
        let sent = whole.abridge(&rows, 1).unwrap();
        assert_eq!(sent.abridged, [0, 1, 2, 3]);
        assert!(sent.clone().restore(&rows[..1], 1).is_err());
        assert_eq!(sent.restore(&rows, 1).unwrap().matches, matches);
    }
}
