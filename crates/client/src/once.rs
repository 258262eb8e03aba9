//! Storing rows only if their catalog does not have them yet, by making their key from their values.

use std::num::NonZero;
use std::sync::Arc;

use arrow::array::{Float64Array, RecordBatch, StringArray};
use arrow::compute::cast;
use futures::TryStreamExt;
use skyweave_batch::{convertible, hash_in_any_order, stored_type};
use skyweave_error::{Error, Result};
use skyweave_protocol::Receipt;
use tokio::task::spawn_blocking;

use crate::input::locate;
use crate::{Batch, Call, Input, Sky};

impl Sky {
    /// As [`Sky::ingest`], but a batch that has no key is a `Conflict` if its catalog has the same
    /// rows already. This is for a job that may be run twice by mistake, and reads the table twice.
    ///
    /// Of several such calls at once, one stores the rows. The others get its receipt or a `Conflict`.
    pub fn ingest_once(&self, batch: Batch, call: Call) -> Result<Receipt> {
        let (batch, call) = self.keyed_by_rows(batch, call)?;
        self.ingest(batch, call)
    }

    /// The first half of that, which sends nothing. It gives back what is left of the `call`.
    pub fn keyed_by_rows(&self, mut batch: Batch, mut call: Call) -> Result<(Batch, Call)> {
        if batch.key.is_some() || batch.part.is_some() {
            return Ok((batch, call));
        }
        let table = batch.input.table.clone();
        batch.input.table = self.wait_for_copy(|| table.repeatable(), &mut call)?;
        batch.key_of_rows = self.key_of_rows(&batch.input, &mut call)?;
        if let Some(key) = &batch.key_of_rows {
            call = self.check_no_file_is_stored(&batch, key, call)?;
        }
        Ok((batch, call))
    }

    /// A key that depends only on the values: not on the files that hold them, nor on the order of
    /// rows or columns. A table with no rows has none, for it cannot be stored twice.
    fn key_of_rows(&self, input: &Input, call: &mut Call) -> Result<Option<String>> {
        let inputs = std::slice::from_ref(input);
        call.progress.restart(inputs);
        let hash = async |batch: RecordBatch| {
            let hash = move || Ok((batch.num_rows() as u64, hash_values(&batch)?));
            spawn_blocking(hash).await.map_err(Error::internal)?
        };
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let hashes = input.rows(&call.progress).batches.map_ok(hash).try_buffer_unordered(cores);
        let total = hashes.try_fold((0, 0), async |(rows, sum): (u64, u64), (more, hash)| {
            Ok((rows + more, sum.wrapping_add(hash)))
        });
        let (rows, hash) = locate(self.0.runtime.wait(call, total), inputs)?;
        // A number that is declared, such as an epoch, is stored with each row.
        let declared = input.names.motion.numbers(&input.table.schema()).into_iter().map(
            |(column, number)| {
                hash_in_any_order(&[
                    Arc::new(StringArray::from(vec![column])),
                    Arc::new(Float64Array::from(vec![number])),
                ])
            },
        );
        let hash = declared.fold(hash, u64::wrapping_add);
        Ok((rows > 0).then(|| format!("{rows}-rows-{hash:016x}")))
    }
}

/// Keys that were made from this are in stores, so it must never change.
fn hash_values(batch: &RecordBatch) -> Result<u64> {
    let mut named = Vec::from_iter(batch.schema_ref().fields().iter().zip(batch.columns()));
    named.sort_by_key(|(field, _)| field.name());
    // The gateway refuses a column that cannot be stored, and names it.
    let storable = named.into_iter().filter_map(|(_, of)| Some((of, stored_type(of.data_type())?)));
    let columns =
        storable.map(|(column, kind)| cast(&convertible(column)?, &kind).map_err(Error::internal));
    Ok(hash_in_any_order(&columns.collect::<Result<Vec<_>>>()?))
}
