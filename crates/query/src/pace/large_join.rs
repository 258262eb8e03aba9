//! A hash join whose held side does not fit in memory, or in the cache, done a bucket at a time.
//!
//! Both sides are divided by a hash of their keys. Partners then lie in the same bucket, so the
//! join's rows are those of DataFusion's own join of each pair of buckets. A bucket that is still
//! too large is divided again.
//!
//! The right side may be far larger than the left. So where the kind of join allows, it is taken in
//! rounds, each of which is joined with all of the left side.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use datafusion::common::{JoinType, Result};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::{AcrossPartitions, EquivalenceProperties};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, Partitioning, PlanProperties};
use futures::lock::Mutex;
use futures::stream::{self, StreamExt, TryStreamExt};

use super::buckets::{self, Bucket, MOST_DIVISIONS, divide_by_hash, most_buckets};
use super::cores::{chunk_bytes, held_bytes, in_turn};
use super::join::{self, TABLE_BYTES_PER_ROW};
use super::source::{Batches, once, source};
use super::{Plan, sort};

/// A table of more rows than this misses the cache at nearly every look-up.
const MOST_ROWS_IN_ONE_TABLE: usize = 1 << 19;

/// The left side's tables are built anew in each round, so a round is larger than that side.
const ROUND_PER_LEFT_SIDE: usize = 2;
const LEAST_CHUNKS_PER_ROUND: usize = 16;

/// Whether `join` is quicker in buckets, even if it could hold so many `rows`. It must need little
/// disk for that, and have no order or limit that it could otherwise serve from its first rows.
pub(super) fn is_quicker_divided(join: &HashJoinExec, rows: usize) -> bool {
    rows > MOST_ROWS_IN_ONE_TABLE
        && may_take_rounds(join)
        && join.fetch().is_none()
        && join.properties().output_ordering().is_none()
}

/// Whether what `join` makes of a right row is the same whatever the other right rows are.
fn may_take_rounds(join: &HashJoinExec) -> bool {
    use JoinType as J;
    matches!(join.join_type(), J::Inner | J::Right | J::RightSemi | J::RightAnti | J::RightMark)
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
    let left =
        divide_by_hash(left, left_schema, (left_keys, join.null_equality()), how, context).await?;

    let left_bytes: usize = left.iter().map(|bucket| bucket.bytes).sum();
    let round_bytes = match may_take_rounds(join) {
        true => {
            (ROUND_PER_LEFT_SIDE * left_bytes).max(LEAST_CHUNKS_PER_ROUND * chunk_bytes(context))
        }
        false => usize::MAX,
    };
    let shared = Arc::new((join.builder().build()?, left, context.clone()));
    let round = move |right| {
        let (shared, schema, keys) = (shared.clone(), right_schema.clone(), right_keys.clone());
        async move {
            let (join, left, context) = &*shared;
            let right =
                divide_by_hash(right, schema, (keys, join.null_equality()), how, context).await?;
            join_buckets(join, left.iter().cloned().zip(right), divisions + 1, context)
        }
    };
    let rows = stream::iter(rounds(right, round_bytes)).then(round).try_flatten();
    // A chain drops its first stream when that ends, and the left side's buckets with it.
    let mut whole = once(unordered(join), rows.chain(stream::empty()).boxed());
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

/// The same rows, in parts of about so many `bytes`. Each must be read before the next is taken.
fn rounds(rows: Batches, bytes: usize) -> impl Iterator<Item = Batches> {
    let shared = Arc::new((Mutex::new(rows), AtomicBool::new(false)));
    let next = move |(shared, taken): (Arc<(Mutex<Batches>, AtomicBool)>, usize)| async move {
        if taken >= bytes {
            return Ok(None);
        }
        let (rows, has_ended) = &*shared;
        let batch = rows.lock().await.try_next().await?;
        has_ended.store(batch.is_none(), Relaxed);
        let taken = taken + batch.as_ref().map_or(0, held_bytes);
        Ok(batch.map(|batch| (batch, (shared, taken))))
    };
    std::iter::from_fn(move || {
        let (_, has_ended) = &*shared;
        (!has_ended.load(Relaxed)).then(|| stream::try_unfold((shared.clone(), 0), next).boxed())
    })
}

/// The rows that `join` makes of these `pairs` of buckets, which so many `divisions` have left.
fn join_buckets(
    join: &HashJoinExec,
    pairs: impl Iterator<Item = (Bucket, Bucket)>,
    divisions: u32,
    context: &Arc<TaskContext>,
) -> Result<Batches> {
    let part = |(left, right): (Bucket, Bucket)| {
        let is_small = left.bytes + left.rows * TABLE_BYTES_PER_ROW <= 4 * chunk_bytes(context);
        let sides = [(join.left(), left), (join.right(), right)];
        let sides = sides.map(|(side, bucket)| once(unordered(&**side), bucket.read()));
        let fresh = join.builder().reset_state().recompute_properties();
        let fresh = fresh.with_new_children(sides.into())?.build_exec()?;
        let rows = join::pace(fresh, divisions, context).execute(0, context.clone())?;
        Ok((is_small, rows.boxed()))
    };
    let pairs = pairs.filter(|(left, right)| left.rows + right.rows > 0);
    let mut parts = pairs.map(part).collect::<Result<Vec<_>>>()?;
    // The large ones come last, when the others have given their memory back.
    parts.sort_by_key(|(is_small, _)| !is_small);
    Ok(in_turn(parts, context))
}

/// The properties of one partition that has the columns of `plan`, and of which nothing is known.
fn unordered(plan: &dyn ExecutionPlan) -> Arc<PlanProperties> {
    let (nothing, one) =
        (EquivalenceProperties::new(plan.schema()), Partitioning::UnknownPartitioning(1));
    Arc::new(PlanProperties::new(nothing, one, EmissionType::Incremental, Boundedness::Bounded))
}
