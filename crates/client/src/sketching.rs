//! Finds out whether a file has a whole earlier batch of which the ledger has no sketch.
//!
//! Such a batch came with a key, or long ago. Its rows are read back, and sketched here.

use skyweave_error::{Error, Result};
use skyweave_ledger::Sketch;
use skyweave_query::{Query, Source};

use crate::export::Shared;
use crate::sums::{Earlier, Sums};
use crate::{Batch, Sky};

impl Sky {
    /// The first of the `keys` whose rows are nearly all in `batch`, which has these `sums`.
    pub(crate) fn first_batch_within(
        &self,
        (batch, sums): (&Batch, &Sums),
        keys: Vec<String>,
        call: &Shared,
    ) -> Result<Option<String>> {
        let (given, mut sketches) = (batch.input.table.schema(), Vec::new());
        for key in keys {
            let stored = self.receipt(&batch.catalog, &key, call.part()?)?;
            if stored.is_none_or(|stored| stored.rows > sums.rows) {
                continue;
            }
            let rows = Query::search(Source::Catalog(batch.catalog.clone()));
            let rows = Query { batch: Some(key.clone()), ..rows };
            let mut sketch = Sketch::default();
            for rows in self.query(rows, Vec::new(), call.part()?)?.rows(call.part()?) {
                let rows = rows?;
                // The store may have added columns, such as a declared epoch.
                let is_given =
                    |&at: &usize| given.index_of(rows.schema_ref().field(at).name()).is_ok();
                let own = Vec::from_iter((0..rows.num_columns()).filter(is_given));
                sums.add_to_sketch(&mut sketch, &rows.project(&own).map_err(Error::internal)?)?;
            }
            sketches.push((key, sketch));
        }
        if sketches.is_empty() {
            return Ok(None);
        }
        let earlier = Earlier { sketches: &sketches, ..Earlier::default() };
        let sums = self.sums_of(&batch.input, earlier, &mut call.part()?)?;
        Ok(sketches.into_iter().find(|(_, sketch)| sums.have_most_of(sketch)).map(|(key, _)| key))
    }
}
