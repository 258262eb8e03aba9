//! Units as a DataFusion plan: a leaf whose output is their piece, closed by an end mark.
//!
//! A worker's stream has room for nothing but rows, so the mark is a column. It is null until one
//! last row, which has nothing else. Run-end encoded, it costs a few bytes however many rows come.

use std::fmt;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, Int32Array, RecordBatch, RecordBatchOptions, RunArray,
    new_null_array,
};
use arrow::datatypes::{Field, Int32Type, Schema, SchemaRef};
use arrow_flight::FlightData;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DataFusionError, Result as PlanResult};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, Partitioning, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_protocol::{Node, Work};
use skyweave_query::Piece;

use crate::parcel::{or_error, pack, unpack};

pub(super) struct UnitsExec {
    /// A worker keeps its plans for a while after they have run, so running takes this away.
    work: Mutex<Option<Work>>,
    /// None on the gateway, which only sends the plan.
    node: Option<Arc<dyn Node>>,
    answer_schema: SchemaRef,
    properties: Arc<PlanProperties>,
}

impl UnitsExec {
    pub(super) fn new(work: Work, node: Option<Arc<dyn Node>>) -> Result<Self> {
        let answer_schema = work.task.schema().clone();
        let marked = with_mark(&answer_schema, nulls(&answer_schema, 0), 0, None)?;
        let (ordering, partitions) =
            (EquivalenceProperties::new(marked.schema()), Partitioning::UnknownPartitioning(1));
        let properties = Arc::new(PlanProperties::new(
            ordering,
            partitions,
            EmissionType::Final,
            Boundedness::Bounded,
        ));
        Ok(Self { work: Mutex::new(Some(work)), node, answer_schema, properties })
    }

    pub(super) fn work(&self) -> Option<Work> {
        self.work.lock().clone()
    }
}

impl ExecutionPlan for UnitsExec {
    fn name(&self) -> &str {
        "UnitsExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> PlanResult<TreeNodeRecursion>,
    ) -> PlanResult<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(
        self: Arc<Self>,
        _: Vec<Arc<dyn ExecutionPlan>>,
    ) -> PlanResult<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn execute(&self, _: usize, _: Arc<TaskContext>) -> PlanResult<SendableRecordBatchStream> {
        let taken = self.node.clone().zip(self.work.lock().take());
        let (node, work) =
            taken.ok_or_else(|| external(Error::internal("units run once, and on a node")))?;
        let schema = self.answer_schema.clone();
        let batches = async move { stream::iter(marked_batches(node.answer(work).await, &schema)) };
        let batches = batches.flatten_stream().map(|batch| batch.map_err(external));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

impl DisplayAs for UnitsExec {
    fn fmt_as(&self, _: DisplayFormatType, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{self:?}")
    }
}

impl fmt::Debug for UnitsExec {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            out,
            "UnitsExec: units={}",
            self.work.lock().as_ref().map_or(0, |work| work.units.len())
        )
    }
}

pub(super) fn external(error: Error) -> DataFusionError {
    DataFusionError::External(error.into())
}

/// A piece's batches, and then the mark, which has the rest of the piece or else the error.
fn marked_batches(piece: Result<Piece>, schema: &SchemaRef) -> Vec<Result<RecordBatch>> {
    let mark = or_error(
        piece
            .as_ref()
            .map_err(Error::clone)
            .and_then(|piece| pack(&(piece.rows, &piece.rest, &piece.stored), &[])),
    );
    let rows = piece.iter().flat_map(|piece| &piece.batches);
    let rows =
        rows.map(|batch| with_mark(schema, batch.columns().to_vec(), batch.num_rows(), None));
    rows.chain([with_mark(schema, nulls(schema, 1), 1, Some(&mark.app_metadata))]).collect()
}

fn nulls(schema: &Schema, rows: usize) -> Vec<ArrayRef> {
    schema.fields().iter().map(|field| new_null_array(field.data_type(), rows)).collect()
}

fn with_mark(
    schema: &Schema,
    mut columns: Vec<ArrayRef>,
    rows: usize,
    mark: Option<&[u8]>,
) -> Result<RecordBatch> {
    let (ends, marks): (Vec<_>, Vec<_>) =
        (rows > 0).then_some((rows as i32, mark)).into_iter().unzip();
    let column = RunArray::try_new(&Int32Array::from(ends), &BinaryArray::from(marks))
        .map_err(Error::internal)?;
    let mut fields: Vec<_> =
        schema.fields().iter().map(|field| field.as_ref().clone().with_nullable(true)).collect();
    fields.push(Field::new("end_mark", column.data_type().clone(), true));
    columns.push(Arc::new(column));
    RecordBatch::try_new(Arc::new(Schema::new(fields)), columns).map_err(Error::internal)
}

/// The piece that a plan's output makes. Without its end mark, it makes none.
pub(super) fn piece_from(mut batches: Vec<RecordBatch>, schema: &SchemaRef) -> Result<Piece> {
    let mark = batches.pop().and_then(|last| {
        let marks =
            last.columns().last()?.as_run_opt::<Int32Type>()?.values().as_binary_opt::<i32>()?;
        marks.iter().next()?.map(<[u8]>::to_vec)
    });
    let mark =
        mark.ok_or_else(|| Error::Unavailable("a node's answer broke off; try again".into()))?;
    let ((rows, rest, stored), _) = unpack(FlightData::new().with_app_metadata(mark))?;
    let unmarked = |batch: RecordBatch| {
        let columns = batch.columns().iter().take(schema.fields().len()).cloned().collect();
        let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
        RecordBatch::try_new_with_options(schema.clone(), columns, &options)
            .map_err(Error::internal)
    };
    Ok(Piece {
        batches: batches.into_iter().map(unmarked).collect::<Result<_>>()?,
        rows,
        rest,
        stored,
    })
}
