//! The tables of `information_schema`. There may be millions of columns, so they are listed only as
//! fast as they are read.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::catalog::TableProvider;
use datafusion::catalog::streaming::StreamingTable;
use datafusion::common::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;
use futures::stream::{self, StreamExt};

/// One table's rows in a listing, from its name and its columns.
type Describe<const COLUMNS: usize> = fn(&str, &Schema) -> Vec<[String; COLUMNS]>;

#[derive(Debug)]
struct Listing<const COLUMNS: usize> {
    schema: SchemaRef,
    tables: Vec<(String, SchemaRef)>,
    describe: Describe<COLUMNS>,
}

/// A table of text, whose columns have these `names`, and whose rows `describe` each of `tables`.
pub(crate) fn listing<const COLUMNS: usize>(
    names: [&str; COLUMNS],
    tables: &[(&str, &SchemaRef)],
    describe: Describe<COLUMNS>,
) -> Result<Arc<dyn TableProvider>> {
    let fields = names.map(|name| Field::new(name, DataType::Utf8, false));
    let schema = Arc::new(Schema::new(fields.to_vec()));
    let tables = tables.iter().map(|&(name, columns)| (name.to_owned(), columns.clone())).collect();
    let rows = Arc::new(Listing { schema: schema.clone(), tables, describe });
    Ok(Arc::new(StreamingTable::try_new(schema, vec![rows])?))
}

impl<const COLUMNS: usize> PartitionStream for Listing<COLUMNS> {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let (schema, describe) = (self.schema.clone(), self.describe);
        let batches = stream::iter(self.tables.clone()).map(move |(name, columns)| {
            let rows = describe(&name, &columns);
            let column = |column: usize| -> ArrayRef {
                Arc::new(StringArray::from_iter_values(rows.iter().map(|row| &row[column])))
            };
            Ok(RecordBatch::try_new(schema.clone(), (0..COLUMNS).map(column).collect())?)
        });
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), batches))
    }
}
