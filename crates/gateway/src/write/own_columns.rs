//! Fetching a survey's own columns for only those objects that gain a detection.
//!
//! They usually come with the [candidates](super::candidates), which spares a visit one search. This
//! is for objects that are too wide for that.

use std::collections::HashMap;

use arrow::array::{Array, AsArray, RecordBatch, UInt32Array, new_null_array};
use arrow::compute::{concat, take};
use arrow::datatypes::Int64Type;
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Catalog, IdList, State, Version};

use super::Writer;
use super::candidates::{LEAN_COLUMNS, MOST_BYTES};

impl Writer {
    /// The log segment `states`, with the own columns of `objects` put in. Each object has about so many
    /// `bytes`. The ids below `floor` are the numbers of new objects.
    pub(super) async fn with_own_columns(
        &self,
        (states, floor): (RecordBatch, i64),
        (state, objects): (&State, &Catalog),
        bytes: usize,
    ) -> Result<RecordBatch> {
        if states.num_rows().saturating_mul(bytes) > MOST_BYTES {
            return Err(invalid!(
                "the objects that these rows change have over {} MiB in their own columns; send smaller batches",
                MOST_BYTES >> 20
            ));
        }
        let ids_of =
            |rows: &RecordBatch| rows.column(0).as_primitive::<Int64Type>().values().to_vec();
        let (ids, own) = (ids_of(&states), LEAN_COLUMNS..objects.layout.key());
        let sought = IdList::of_integers(ids.iter().copied().filter(|&id| id >= floor).collect())?;
        let columns = Vec::from_iter([0].into_iter().chain(own.clone()));
        let found = self.rows_with_ids((state, objects), (&sought, Version(0)), &columns).await?;
        let layout = objects.layout.clone();
        let fill = move || {
            let places: HashMap<_, _> = found.iter().flat_map(ids_of).zip(0_u32..).collect();
            let rows = UInt32Array::from_iter(ids.iter().map(|id| places.get(id).copied()));
            let mut filled = states.columns()[..LEAN_COLUMNS].to_vec();
            for (place, column) in (1..).zip(own) {
                let none = new_null_array(layout.schema.field(column).data_type(), 1);
                let pieces = found.iter().map(|rows| rows.column(place).as_ref());
                let pieces = Vec::<&dyn Array>::from_iter(pieces.chain([none.as_ref()]));
                let all = concat(&pieces).map_err(Error::internal)?;
                filled.push(take(&all, &rows, None).map_err(Error::internal)?);
            }
            filled.extend_from_slice(&states.columns()[LEAN_COLUMNS..]);
            skyweave_store::nameless(filled)
        };
        self.view.workers.lane(true).compute(fill).await
    }
}
