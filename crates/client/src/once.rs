//! Storing rows only if their catalog does not have them yet, by making their key from their values.

use std::num::NonZero;

use arrow::array::RecordBatch;
use arrow::compute::cast;
use futures::TryStreamExt;
use skyweave_batch::{convertible, hash_in_any_order, stored_type};
use skyweave_error::{Error, Result};
use skyweave_protocol::{Ingest, Receipt};
use tokio::task::spawn_blocking;

use crate::input::locate;
use crate::{Batch, Call, Input, Sky};

impl Sky {
    /// As [`Sky::ingest`], but a batch that has no key is a `Conflict` if its catalog has the same
    /// rows already. This is for a job that may be run twice by mistake, and reads the table twice.
    ///
    /// Of several such calls at once, one stores the rows. The others get its receipt or a `Conflict`.
    pub fn ingest_once(&self, mut batch: Batch, mut call: Call) -> Result<Receipt> {
        if batch.key.is_some() || batch.part.is_some() {
            return self.ingest(batch, call);
        }
        let table = batch.input.table.clone();
        batch.input.table = self.wait_for_copy(|| table.repeatable(), &mut call)?;
        let Some(key) = self.key_of_rows(&batch.input, &mut call)? else {
            return self.ingest(batch, call);
        };
        let call = self.check_no_file_is_stored(&batch, &key, call)?;
        let Batch { catalog, input, matches, may_evolve, replaces, associate, .. } = batch;
        let ingest = Ingest {
            matches,
            may_evolve,
            replaces,
            associate,
            must_be_new: true,
            ..Ingest::new(catalog, key)
        };
        self.send_and_conclude(ingest, false, input, call)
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
