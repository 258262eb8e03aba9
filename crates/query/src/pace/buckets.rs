//! A hash join whose held side does not fit in memory, done a bucket at a time.
//!
//! Both sides are written to a scratch file, divided by a hash of their keys. Partners then lie in
//! the same bucket, so the join's rows are those of DataFusion's own join of each pair of buckets.
//! A bucket that is still too large is divided again.

use std::sync::Arc;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take_record_batch};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use datafusion::common::Result;
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::{AcrossPartitions, EquivalenceProperties, PhysicalExpr};
use datafusion::physical_expr_common::utils::evaluate_expressions_to_arrays;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, Partitioning, PlanProperties};
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_store::{Scratch, ScratchFile, batch_bytes};

use super::gate::{copy, pause};
use super::source::{Batches, source};
use super::{Plan, join};
use crate::{carry, relabel};

const BUCKET_BITS: u32 = 5;
const BUCKETS: usize = 1 << BUCKET_BITS;

/// Rows that are still together after so many divisions share one key, and no hash can part them.
const MOST_DIVISIONS: u32 = 3;

/// So much is divided at once, which gives each bucket a batch of a useful size.
const GATHERED_BYTES: usize = 4 << 20;

/// Where `join` may put its sides, unless it must hold one. They have had so many `divisions`.
pub(super) fn scratch_for(
    join: &HashJoinExec,
    divisions: u32,
    context: &TaskContext,
) -> Option<Arc<Scratch>> {
    // All the rows will be in the first partition, so nothing may be known of each by itself.
    let PlanProperties { eq_properties: known, partitioning, .. } = &**join.properties();
    let varies = |across: &_| matches!(across, AcrossPartitions::Heterogeneous);
    let may_be_mixed = partitioning.partition_count() == 1
        || (known.output_ordering().is_none()
            && !known.constants().iter().any(|constant| varies(&constant.across_partitions)));
    let may_divide = may_be_mixed && !join.null_aware && divisions < MOST_DIVISIONS;
    context.session_config().get_extension().filter(|_| may_divide)
}

/// What gives the rows of `join`, once it has divided the rows of its two `sides`.
pub(super) async fn divide(
    join: &HashJoinExec,
    [left, right]: [Batches; 2],
    (scratch, divisions): (&Scratch, u32),
    context: &Arc<TaskContext>,
) -> Result<Plan> {
    let (left_keys, right_keys): (Vec<_>, Vec<_>) = join.on().iter().cloned().unzip();
    let file = Arc::new(scratch.file().map_err(carry)?);
    let divider = Divider { file, hasher: RandomState::default(), divisions };
    let left = divider.divide(left, &left_keys, join.left()).await?;
    let right = divider.divide(right, &right_keys, join.right()).await?;

    let of_bucket = |(left, right)| {
        let fresh = join.builder().reset_state().recompute_properties();
        fresh.with_new_children(vec![left, right])?.build()
    };
    let joins = left.into_iter().zip(right).map(of_bucket).collect::<Result<Arc<[_]>>>()?;
    let own_context = context.clone();
    let mut whole = source(unordered(join), move |_| {
        let (joins, context) = (joins.clone(), own_context.clone());
        // Each join is made when its turn comes, for it keeps its table for as long as it lasts.
        let run = move |number: usize| {
            let join = joins[number].builder().reset_state().build_exec()?;
            join::pace(join, divisions + 1, &context).execute(0, context.clone())
        };
        Ok(stream::iter(0..BUCKETS).map(run).try_flatten().boxed())
    });
    // The operators above may count on the join to keep the order of its right side.
    if let Some(order) = join.properties().output_ordering() {
        whole = Arc::new(SortExec::new(order.clone(), whole));
    }
    if let Some(rows) = join.fetch() {
        whole = Arc::new(LocalLimitExec::new(whole, rows));
    }
    let context = context.clone();
    Ok(source(join.properties().clone(), move |partition| match partition {
        0 => Ok(whole.execute(0, context.clone())?.boxed()),
        _ => Ok(stream::empty().boxed()),
    }))
}

/// The properties of one partition that has the columns of `plan`, and of which nothing is known.
fn unordered(plan: &dyn ExecutionPlan) -> Arc<PlanProperties> {
    let (nothing, one) =
        (EquivalenceProperties::new(plan.schema()), Partitioning::UnknownPartitioning(1));
    Arc::new(PlanProperties::new(nothing, one, EmissionType::Incremental, Boundedness::Bounded))
}

struct Divider {
    file: Arc<ScratchFile>,
    hasher: RandomState,
    divisions: u32,
}

impl Divider {
    /// Writes the `rows` of `side`, and gives a plan that reads each bucket of them.
    async fn divide(
        &self,
        mut rows: Batches,
        keys: &[Arc<dyn PhysicalExpr>],
        side: &Plan,
    ) -> Result<Vec<Plan>> {
        let (mut blocks, mut gathered, mut bytes) = (vec![Vec::new(); BUCKETS], Vec::new(), 0);
        let mut has_more = true;
        while has_more {
            let batch = rows.try_next().await?;
            has_more = batch.is_some();
            bytes += batch.as_ref().map_or(0, |rows| batch_bytes(rows) + rows.num_rows());
            gathered.extend(batch);
            if !has_more || bytes >= GATHERED_BYTES {
                self.write(&concat_batches(&side.schema(), &gathered)?, keys, &mut blocks)?;
                (gathered, bytes) = (Vec::new(), 0);
                pause().await;
            }
        }
        Ok(blocks.into_iter().map(|blocks| self.reader(blocks, side)).collect())
    }

    /// Writes a block for each bucket that has any of `rows`, and adds its number to that bucket's.
    fn write(
        &self,
        rows: &RecordBatch,
        keys: &[Arc<dyn PhysicalExpr>],
        blocks: &mut [Vec<usize>],
    ) -> Result<()> {
        let mut members = vec![Vec::new(); BUCKETS];
        let cost = join::computed(keys, &super::Widths::of(rows));
        let step = cost.rows_per_slice().map_err(carry)?;
        for start in (0..rows.num_rows()).step_by(step) {
            let slice = rows.slice(start, step.min(rows.num_rows() - start));
            let mut hashes = vec![0; slice.num_rows()];
            create_hashes(
                &evaluate_expressions_to_arrays(keys, &slice)?,
                &self.hasher,
                &mut hashes,
            )?;
            for (row, hash) in (start as u32..).zip(hashes) {
                // The join's own table may use the same hash, so its bits are mixed first.
                let unused =
                    hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) << (self.divisions * BUCKET_BITS);
                members[(unused >> (u64::BITS - BUCKET_BITS)) as usize].push(row);
            }
        }
        for (members, blocks) in members.into_iter().zip(blocks).filter(|(of, _)| !of.is_empty()) {
            // A copy has only its own texts, even if they are views.
            let bucket = copy(&take_record_batch(rows, &UInt32Array::from(members))?)?;
            let mut writer = StreamWriter::try_new(Vec::new(), bucket.schema_ref())?;
            writer.write(&bucket)?;
            blocks.push(self.file.append(&writer.into_inner()?).map_err(carry)?);
        }
        Ok(())
    }

    fn reader(&self, blocks: Vec<usize>, side: &Plan) -> Plan {
        let (file, schema) = (self.file.clone(), side.schema());
        source(unordered(&**side), move |_| {
            let (file, schema) = (file.clone(), schema.clone());
            let read = move |number| {
                let block = file.block(number).map_err(carry)?.unwrap_or_default();
                let mut batches = StreamReader::try_new(&block[..], None)?;
                let lost = || carry(skyweave_error::Error::internal("a block has no rows"));
                relabel(&batches.next().ok_or_else(lost)??, &schema)
            };
            Ok(stream::iter(blocks.clone()).map(read).boxed())
        })
    }
}
