//! Hash joins of many rows, on all of the statement's threads.
//!
//! If the held side fits in memory, chunks of the other side are looked up in its table side by side.
//! If not, both sides are divided by a hash of their keys. Partners then lie in the same bucket, so
//! the join's rows are those of DataFusion's own join of each pair of buckets. A bucket that is
//! still too large is divided again.

use std::sync::{Arc, Mutex, PoisonError};

use datafusion::common::{JoinType, Result};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::{AcrossPartitions, EquivalenceProperties};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, Partitioning, PlanProperties};
use futures::stream::{self, StreamExt};
use skyweave_error::Error;

use super::buckets::{self, Bucket, MOST_DIVISIONS, divide_by_hash, most_buckets};
use super::cores::{chunk_bytes, chunks, each_in_turn, in_turn};
use super::join::{self, TABLE_BYTES_PER_ROW};
use super::source::{Batches, once, source};
use super::{Plan, sort};
use crate::carry;

/// A table of fewer rows lies in the cache, and one thread looks rows up as fast as they come.
const LEAST_ROWS_TO_SHARE: usize = 1 << 16;

/// Whether several threads should share the table of `join`, which has so many `rows`.
/// They can if what it makes of a right row does not depend on the other right rows.
pub(super) fn may_share(join: &HashJoinExec, rows: usize, context: &TaskContext) -> bool {
    use JoinType as J;
    matches!(join.join_type(), J::Inner | J::Right | J::RightSemi | J::RightAnti | J::RightMark)
        && *join.partition_mode() == PartitionMode::CollectLeft
        && join.properties().partitioning.partition_count() == 1
        && join.fetch().is_none()
        && !join.null_aware
        && rows >= LEAST_ROWS_TO_SHARE
        && buckets::may_divide(context)
}

/// What gives the rows of the join that `join_with` makes of a right side, in the order of `right`.
///
/// DataFusion builds the table once, however often the join is run. Each run is given one chunk.
pub(super) fn share(
    right: Plan,
    join_with: impl FnOnce(Plan) -> Result<Plan>,
    context: Arc<TaskContext>,
) -> Result<Plan> {
    let next = Arc::new(Mutex::new(None::<Batches>));
    let taken = next.clone();
    let join = join_with(source(right.properties().clone(), move |_| {
        let chunk = taken.lock().unwrap_or_else(PoisonError::into_inner).take();
        chunk.ok_or_else(|| carry(Error::internal("a join did not take its chunk at once")))
    }))?;
    Ok(source(join.properties().clone(), move |_| {
        let (join, next, own) = (join.clone(), next.clone(), context.clone());
        let run = move |chunk: Result<Vec<_>>| {
            let chunk = stream::iter(chunk?).map(Ok).boxed();
            *next.lock().unwrap_or_else(PoisonError::into_inner) = Some(chunk);
            Ok(join.execute(0, own.clone())?.boxed())
        };
        let rows = right.execute(0, context.clone())?.boxed();
        Ok(each_in_turn(chunks(rows, chunk_bytes(&context) / 4).map(run).boxed(), &context))
    }))
}

/// Whether `join` can do without holding a side. Its sides have had so many `divisions`.
pub(super) fn may_divide(join: &HashJoinExec, divisions: u32, context: &TaskContext) -> bool {
    // All the rows will be in the first partition, so nothing may be known of each by itself.
    let PlanProperties { eq_properties: known, partitioning, .. } = &**join.properties();
    let varies = |across: &_| matches!(across, AcrossPartitions::Heterogeneous);
    let may_be_mixed = partitioning.partition_count() == 1
        || (known.output_ordering().is_none()
            && !known.constants().iter().any(|constant| varies(&constant.across_partitions)));
    may_be_mixed && !join.null_aware && divisions < MOST_DIVISIONS && buckets::may_divide(context)
}

/// What gives the rows of `join`, once it has divided the rows of its two `sides`.
pub(super) async fn divide(
    join: &HashJoinExec,
    [left, right]: [Batches; 2],
    divisions: u32,
    context: &Arc<TaskContext>,
) -> Result<Plan> {
    let (left_keys, right_keys): (Vec<_>, Vec<_>) = join.on().iter().cloned().unzip();
    let (left_schema, right_schema) = (join.left().schema(), join.right().schema());
    let columns = left_schema.fields().len().max(right_schema.fields().len());
    let how = (most_buckets(columns, context), divisions);
    let left = divide_by_hash(left, left_schema, left_keys, how, context).await?;
    let right = divide_by_hash(right, right_schema, right_keys, how, context).await?;

    let part = |(left, right): (Bucket, Bucket)| {
        let is_small = left.bytes + left.rows * TABLE_BYTES_PER_ROW <= 4 * chunk_bytes(context);
        let sides = [(join.left(), left), (join.right(), right)];
        let sides = sides.map(|(side, bucket)| once(unordered(&**side), bucket.read()));
        let fresh = join.builder().reset_state().recompute_properties();
        let fresh = fresh.with_new_children(sides.into())?.build_exec()?;
        let rows = join::pace(fresh, divisions + 1, context).execute(0, context.clone())?;
        Ok((is_small, rows.boxed()))
    };
    let mut parts = left.into_iter().zip(right).map(part).collect::<Result<Vec<_>>>()?;
    // The large ones come last, when the others have given their memory back.
    parts.sort_by_key(|(is_small, _)| !is_small);
    let mut whole = once(unordered(join), in_turn(parts, context));
    // The operators above may count on the join to keep the order of its right side.
    if let Some(order) = join.properties().output_ordering() {
        let again = SortExec::new(order.clone(), whole.clone());
        whole = sort::in_buckets(&again, &whole, context)?.unwrap_or_else(|| Arc::new(again));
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
