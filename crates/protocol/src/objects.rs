//! The objects of a batch's rows, as its receipt has them.

use arrow::array::{ArrayRef, RecordBatch};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Layout, OBJECT_ID};

/// Each row's id and the id of its object.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Objects {
    /// What the catalog calls its ids.
    pub id_column: String,
    /// The table as an Arrow stream, if the gateway had it at hand. Otherwise the client reads it.
    pub stream: Option<Vec<u8>>,
}

impl Objects {
    /// A larger table would hold up the word that its batch is stored.
    const MOST_BYTES: usize = 1 << 20;

    /// Those of a batch in a catalog with this `layout`, without their table.
    pub fn unread(layout: &Layout) -> Self {
        Self { id_column: layout.schema.field(layout.id).name().clone(), stream: None }
    }

    /// The same with their table, unless that is large.
    pub fn with(self, ids: ArrayRef, objects: ArrayRef) -> Result<Self> {
        let encode = || {
            let table = RecordBatch::try_from_iter([("id", ids), (OBJECT_ID, objects)])?;
            let mut writer = StreamWriter::try_new(Vec::new(), table.schema_ref())?;
            writer.write(&table)?;
            writer.into_inner()
        };
        let stream = encode().map_err(Error::internal)?;
        Ok(Self { stream: (stream.len() <= Self::MOST_BYTES).then_some(stream), ..self })
    }

    /// Their table, if it came with the receipt.
    pub fn table(&self) -> Result<Option<RecordBatch>> {
        let Some(stream) = &self.stream else { return Ok(None) };
        let named = |table: RecordBatch| {
            let names = [&self.id_column[..], OBJECT_ID];
            RecordBatch::try_from_iter(names.into_iter().zip(table.columns().to_vec()))
        };
        let mut tables = StreamReader::try_new(&stream[..], None).map_err(Error::internal)?;
        tables.next().map(|table| named(table?)).transpose().map_err(Error::internal)
    }
}
