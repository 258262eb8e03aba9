//! A table that comes with a statement. It waits in scratch space, for it may be read many times.

use std::fmt;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::{CastOptions, cast_with_options, concat_batches};
use arrow::datatypes::{Field, FieldRef, Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::Result as SqlResult;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, TableType};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use futures::stream::{self, BoxStream, TryStreamExt};
use skyweave_batch::{
    check_heading, check_rows, check_unpacked, convertible, metadata_without_role, stored_type,
    unpacked_bytes,
};
use skyweave_error::{Error, Result, invalid};
use skyweave_query::{Statement, carry};
use skyweave_store::{Scratch, ScratchRows, batch_bytes, detach};

/// DataFusion finds columns by name, which takes time in the square of their number.
const MOST_COLUMNS: usize = 1000;

/// The rows of an answer may have as many as a catalog.
const MOST_ECHOED_COLUMNS: usize = 10_000;

/// Operators work on a whole batch at once, and count all of its memory against each slice of it.
const BATCH_ROWS: usize = 8192;

/// A batch takes more than its rows are charged for, so smaller ones are joined until they have this.
const LEAST_KEPT_BYTES: usize = 1 << 20;

/// An uploaded table. It needs neither ids nor positions.
pub struct Upload {
    pub(crate) name: String,
    pub(crate) schema: SchemaRef,
    is_echo: bool,
    /// Each batch, with the share of scratch space that it is charged to.
    kept: Vec<Arc<(ScratchRows, Scratch)>>,
}

impl Upload {
    /// A table of `statement` with these columns, and no rows yet.
    pub fn new(statement: &Statement, name: &str, given: &Schema) -> Result<Self> {
        let is_echo = statement.is_echo();
        let most = if is_echo { MOST_ECHOED_COLUMNS } else { MOST_COLUMNS };
        if !(1..=most).contains(&given.fields().len()) {
            return Err(invalid!("give the table '{name}' from 1 to {most} columns"));
        }
        check_heading(given)?;
        Ok(Self { name: name.to_owned(), schema: stored_schema(given)?, is_echo, kept: Vec::new() })
    }

    /// Takes in its rows.
    pub async fn receive(
        &mut self,
        mut batches: BoxStream<'static, Result<RecordBatch>>,
        scratch: &Scratch,
    ) -> Result<()> {
        let (mut waiting, mut waiting_bytes) = (Vec::new(), 0);
        while let Some(batch) = batches.try_next().await? {
            // Without a copy, even one row would keep its whole message in memory.
            let columns = stored_columns(batch.columns(), &self.schema)?;
            let columns = columns.iter().map(detach).collect::<Result<_>>()?;
            let rows =
                RecordBatch::try_new(self.schema.clone(), columns).map_err(Error::internal)?;
            // Items that take no memory count too, for joined lists need offsets that count them all.
            let bytes = batch_bytes(&rows);
            if !self.is_echo {
                check_rows(&rows, bytes)?;
            }
            waiting_bytes += bytes.max(rows.get_array_memory_size());
            waiting.push(rows);
            if waiting_bytes >= LEAST_KEPT_BYTES {
                let rows = self.joined(&mut waiting)?;
                waiting_bytes = 0;
                if batch_bytes(&rows) < LEAST_KEPT_BYTES {
                    waiting.push(rows);
                } else {
                    self.keep(rows, scratch)?;
                }
            }
        }
        if waiting.is_empty() { Ok(()) } else { self.keep(self.joined(&mut waiting)?, scratch) }
    }

    /// Empties `batches` into one.
    fn joined(&self, batches: &mut Vec<RecordBatch>) -> Result<RecordBatch> {
        concat_batches(&self.schema, &std::mem::take(batches)).map_err(Error::internal)
    }

    fn keep(&mut self, rows: RecordBatch, scratch: &Scratch) -> Result<()> {
        let share = scratch.share();
        self.kept.push(Arc::new((share.keep(rows)?, share)));
        Ok(())
    }

    pub(crate) fn rows(&self) -> usize {
        self.kept.iter().map(|kept| kept.0.num_rows()).sum()
    }
}

/// The columns that a catalog would store for `given`.
pub(crate) fn stored_schema(given: &Schema) -> Result<SchemaRef> {
    let stored = |field: &FieldRef| {
        let (name, given) = (field.name(), field.data_type());
        let stored = stored_type(given)
            .ok_or_else(|| invalid!("column '{name}' is {given}; convert it or leave it out"))?;
        Ok(Field::new(name, stored, true).with_metadata(metadata_without_role(field)))
    };
    Ok(Arc::new(Schema::new(given.fields().iter().map(stored).collect::<Result<Vec<_>>>()?)))
}

/// `columns` in the types of `schema`.
pub(crate) fn stored_columns(columns: &[ArrayRef], schema: &Schema) -> Result<Vec<ArrayRef>> {
    let wanted = || columns.iter().zip(schema.fields());
    let fits = |(column, field): (&ArrayRef, &FieldRef)| {
        stored_type(column.data_type()).as_ref() == Some(field.data_type())
    };
    if columns.len() != schema.fields().len() || !wanted().all(fits) {
        return Err(invalid!(
            "a batch has other columns than its table's heading; give every batch the table's schema"
        ));
    }
    let bytes = wanted().map(|(column, field)| unpacked_bytes(column, field.data_type()));
    check_unpacked(bytes.fold(0, usize::saturating_add))?;
    let strictly = CastOptions { safe: false, ..CastOptions::default() };
    let convert = |(column, field): (&ArrayRef, &FieldRef)| {
        cast_with_options(&convertible(column)?, field.data_type(), &strictly).map_err(|cause| {
            invalid!("cannot use column '{}' ({cause}); convert it or leave it out", field.name())
        })
    };
    wanted().map(convert).collect()
}

/// `rows` in batches of a size that suits DataFusion, each with memory of its own.
pub(crate) fn copied_in_batches(rows: RecordBatch) -> impl Iterator<Item = Result<RecordBatch>> {
    (0..rows.num_rows()).step_by(BATCH_ROWS).map(move |start| {
        let slice = rows.slice(start, BATCH_ROWS.min(rows.num_rows() - start));
        if slice.num_columns() == 0 {
            return Ok(slice);
        }
        let columns = slice.columns().iter().map(|column| detach(column)).collect::<Result<_>>()?;
        RecordBatch::try_new(slice.schema(), columns).map_err(Error::internal)
    })
}

/// An upload, as DataFusion reads it.
#[derive(Clone)]
pub(crate) struct UploadTable(pub(crate) Arc<Upload>);

#[async_trait]
impl TableProvider for UploadTable {
    fn schema(&self) -> SchemaRef {
        self.0.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    async fn scan(
        &self,
        _: &dyn Session,
        projection: Option<&Vec<usize>>,
        _: &[Expr],
        limit: Option<usize>,
    ) -> SqlResult<Arc<dyn ExecutionPlan>> {
        let (schema, rows) = (self.0.schema.clone(), Arc::new(self.clone()));
        Ok(Arc::new(StreamingTableExec::try_new(schema, vec![rows], projection, [], false, limit)?))
    }
}

impl PartitionStream for UploadTable {
    fn schema(&self) -> &SchemaRef {
        &self.0.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let read = |kept: Arc<(ScratchRows, Scratch)>| match kept.0.load() {
            Ok(rows) => copied_in_batches(rows).collect(),
            Err(error) => vec![Err(error)],
        };
        let batches = stream::iter(self.0.kept.clone().into_iter().flat_map(read));
        Box::pin(RecordBatchStreamAdapter::new(self.0.schema.clone(), batches.map_err(carry)))
    }
}

impl fmt::Debug for UploadTable {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.0.name)
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{Int64Array, ListArray, NullArray};
    use arrow::buffer::OffsetBuffer;
    use arrow::datatypes::DataType;
    use futures::{FutureExt, StreamExt};

    use super::*;

    /// The upload of one column, which comes in these `parts`.
    fn received(parts: Vec<ArrayRef>) -> Upload {
        let batch = |part| RecordBatch::try_from_iter([("x", part)]).unwrap();
        let batches = Vec::from_iter(parts.into_iter().map(batch));
        let mut upload = Upload::new(&Statement::new(""), "t", &batches[0].schema()).unwrap();
        let (batches, scratch) = (stream::iter(batches).map(Ok).boxed(), Scratch::in_memory());
        upload.receive(batches, &scratch).now_or_never().unwrap().unwrap();
        upload
    }

    #[test]
    fn small_batches_are_joined_and_keep_nothing_of_their_message() {
        let message = Int64Array::from_iter_values(0..100_000);
        for rows in [1, 30_000] {
            let upload =
                received((0..rows).map(|row| Arc::new(message.slice(row, 1)) as _).collect());
            assert_eq!(message.values().inner().strong_count(), 1);
            let [kept] = &upload.kept[..] else { panic!("{} batches", upload.kept.len()) };
            assert_eq!(**kept.0.load().unwrap().column(0), message.slice(0, rows));
        }
    }

    #[test]
    fn lists_whose_items_take_no_memory_are_not_joined_until_their_offsets_overflow() {
        let (item, items) = (Arc::new(Field::new_list_field(DataType::Null, true)), 1_000_000);
        let nulls = Arc::new(NullArray::new(items));
        let list = ListArray::new(item, OffsetBuffer::from_lengths([items]), nulls, None);
        let list: ArrayRef = Arc::new(list);
        assert_eq!(received(vec![list; 2300]).rows(), 2300);
    }
}
