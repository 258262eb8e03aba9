//! The objects of a batch's rows, as its receipt has them.

use arrow::array::{ArrayRef, RecordBatch};
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Layout, OBJECT_ID};
use skyweave_store::batch_bytes;

/// Each row's id and the id of its object.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Objects {
    /// What the catalog calls its ids.
    pub id_column: String,
    /// The columns `id` and `object_id`, if the gateway had them at hand. Otherwise the client reads
    /// them. They travel in the body of the receipt's message.
    #[serde(skip)]
    pub rows: Option<RecordBatch>,
    /// Whether later versions may show other rows or objects for the batch than its own did.
    #[serde(default)]
    pub may_have_changed: bool,
}

impl Objects {
    /// A larger table would hold up the word that its batch is stored.
    const MOST_BYTES: usize = 1 << 20;

    /// Those of a batch in a catalog with this `layout`, without their table.
    pub fn unread(layout: &Layout) -> Self {
        let id_column = layout.schema.field(layout.id).name().clone();
        Self { id_column, rows: None, may_have_changed: false }
    }

    /// The same with their table, unless that is large.
    pub fn with(self, ids: ArrayRef, objects: ArrayRef) -> Result<Self> {
        let rows = RecordBatch::try_from_iter([("id", ids), (OBJECT_ID, objects)]);
        let rows = rows.map_err(Error::internal)?;
        Ok(Self { rows: (batch_bytes(&rows) <= Self::MOST_BYTES).then_some(rows), ..self })
    }

    /// Their table with the catalog's own name for its ids, if it came with the receipt.
    pub fn table(&self) -> Result<Option<RecordBatch>> {
        let named = |table: &RecordBatch| {
            let names = [&self.id_column[..], OBJECT_ID];
            RecordBatch::try_from_iter(names.into_iter().zip(table.columns().to_vec()))
        };
        self.rows.as_ref().map(named).transpose().map_err(Error::internal)
    }
}
