//! A cell's rows in order of key, however many they are, from a source that gives them in any order.

use std::iter;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::compute::{cast, interleave_record_batch};
use arrow::datatypes::{DataType, Field, Float64Type, Int64Type, Schema, SchemaRef};
use skyweave_error::{Error, Result, invalid};
use skyweave_sky::{Cell, Key, Position};
use skyweave_store::batch_bytes;

use super::INDEX;
use crate::batch::{BATCH_BYTES, Batches, assemble};

/// Puts each row's key in front of it, and sorts by that.
#[derive(Clone)]
pub(super) struct Sorter {
    pub(super) schema: SchemaRef,
    positions: [String; 2],
    /// A cell with more than this is read again, a quarter at a time.
    most_bytes: usize,
}

impl Sorter {
    /// A column that already has the index's name gives way to it, and must have the same values.
    pub(super) fn new(given: &Schema, positions: [&str; 2], most_bytes: usize) -> Self {
        let index = Arc::new(Field::new(INDEX, DataType::Int64, true));
        let others = given.fields().iter().filter(|field| field.name() != INDEX).cloned();
        let schema = Schema::new(iter::once(index).chain(others).collect::<Vec<_>>());
        Self { schema: Arc::new(schema), positions: positions.map(str::to_owned), most_bytes }
    }

    pub(super) fn rows(
        &self,
        cell: Cell,
        read: impl Fn(Cell) -> Result<Batches>,
    ) -> impl Iterator<Item = Result<RecordBatch>> {
        let mut pending = vec![cell];
        let next = move || loop {
            let cell = pending.pop()?;
            match read(cell).and_then(|rows| self.sort(cell, rows)).transpose() {
                Some(sorted) => return Some(sorted),
                None => pending.extend(cell.children().rev()),
            }
        };
        iter::from_fn(next)
            .flat_map(|sorted| sorted.unwrap_or_else(|error| Box::new(iter::once(Err(error)))))
    }

    /// None if the rows do not fit.
    fn sort(&self, cell: Cell, rows: Batches) -> Result<Option<Batches>> {
        let sorter = self.clone();
        let rows = rows.map(move |batch| sorter.with_keys(cell, &batch?));
        if cell.is_point() {
            return Ok(Some(Box::new(rows)));
        }
        let (mut batches, mut order, mut bytes) = (Vec::new(), Vec::new(), 0);
        for batch in rows {
            let batch = batch?;
            bytes += batch_bytes(&batch);
            if bytes > self.most_bytes {
                return Ok(None);
            }
            order.extend(keys(&batch).enumerate().map(|(row, key)| (key, (batches.len(), row))));
            batches.push(batch);
        }
        order.sort_unstable();
        let step = (order.len() * BATCH_BYTES / bytes.max(1)).max(1);
        Ok(Some(Box::new((0..order.len()).step_by(step).map(move |first| {
            let rows: Vec<_> = order[first..].iter().take(step).map(|&(_, row)| row).collect();
            interleave_record_batch(&batches.iter().collect::<Vec<_>>(), &rows)
                .map_err(Error::internal)
        }))))
    }

    fn with_keys(&self, cell: Cell, batch: &RecordBatch) -> Result<RecordBatch> {
        let [ra, dec] = &self.positions;
        let misplaced =
            || invalid!("these rows were not placed by '{ra}' and '{dec}'; export them to a file");
        let degrees = |name| {
            let column =
                batch.column_by_name(name).and_then(|c| c.as_primitive_opt::<Float64Type>());
            column.map(|column| column.values()).ok_or_else(misplaced)
        };
        let key = |(&ra, &dec)| match Position::new(ra, dec).map(Position::key) {
            Ok(key) if cell.keys().contains(&key) => Ok(key.cast_signed()),
            _ => Err(misplaced()),
        };
        let keys = iter::zip(degrees(ra)?, degrees(dec)?).map(key).collect::<Result<Vec<_>>>()?;
        let keys: ArrayRef = Arc::new(Int64Array::from(keys));
        let is_same = |own: &ArrayRef| {
            own.data_type().is_integer()
                && cast(own, &DataType::Int64).is_ok_and(|own| *own == *keys)
        };
        if !batch.column_by_name(INDEX).is_none_or(is_same) {
            return Err(invalid!(
                "HATS needs the name '{INDEX}' for each row's cell, but this catalog has other \
                 values under it; export it to a file, or store it again with that column renamed"
            ));
        }
        let others = iter::zip(batch.schema_ref().fields(), batch.columns())
            .filter(|(field, _)| field.name() != INDEX)
            .map(|(_, column)| column.clone());
        let columns = iter::once(keys).chain(others);
        assemble(&self.schema, columns.collect(), batch.num_rows())
    }
}

/// The keys of a batch that a [`Sorter`] made.
pub(super) fn keys(batch: &RecordBatch) -> impl Iterator<Item = Key> {
    batch.column(0).as_primitive::<Int64Type>().values().iter().map(|key| key.cast_unsigned())
}

#[cfg(test)]
mod tests {
    use arrow::array::Float64Array;

    use super::*;

    #[test]
    fn rows_that_do_not_fit_come_in_order_all_the_same_even_if_they_share_a_key() {
        let spread = (0..500).map(|n| Position::new(f64::from(n * 37 % 80), 60.0).unwrap());
        let crowd = iter::repeat_n(Position::new(45.0, 50.0).unwrap(), 100);
        let stars: Vec<_> = spread.chain(crowd).collect();
        let batch = |stars: &[Position]| {
            let column = |of: fn(Position) -> f64| {
                Arc::new(Float64Array::from_iter_values(stars.iter().copied().map(of))) as ArrayRef
            };
            let (ra, dec) = (column(Position::ra_deg), column(Position::dec_deg));
            RecordBatch::try_from_iter([("ra", ra), ("dec", dec)]).unwrap()
        };
        let read = |cell: Cell| -> Result<Batches> {
            let mut inside = stars.clone();
            inside.retain(|star| cell.keys().contains(&star.key()));
            Ok(Box::new(inside.chunks(7).map(batch).map(Ok).collect::<Vec<_>>().into_iter()))
        };
        let sorter = Sorter::new(&batch(&[]).schema(), ["ra", "dec"], 1000);
        let face = Cell::new(0, 0).unwrap();
        let sorted = sorter.rows(face, read).collect::<Result<Vec<_>>>().unwrap();

        let mut expected: Vec<_> = stars.iter().map(|star| star.key()).collect();
        expected.sort_unstable();
        assert_eq!(sorted.iter().flat_map(keys).collect::<Vec<_>>(), expected);
        assert!(sorted.iter().all(|batch| batch.num_rows() * 24 <= 1000));
    }
}
