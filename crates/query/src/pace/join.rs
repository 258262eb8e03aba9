//! A join repeats rows, so it is told how many to make at once only when its held side is known.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::common::{DataFusionError, JoinSide, JoinType, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr_common::utils::evaluate_expressions_to_arrays;
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter};
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use futures::stream::{self, StreamExt, TryStreamExt};
use futures::{FutureExt, TryFutureExt};
use skyweave_store::batch_bytes;

use super::cost::{Cost, SLICE_STEPS, weigh};
use super::gate::{Appetite, check_steps, gate};
use super::source::{begun, source};
use super::widths::Widths;
use super::{Plan, guards, large_join, over};
use crate::carry;

/// Room for later texts and lists to be longer than the first. More is paid for from the pool.
const GUESSED_BYTES: usize = 2 << 10;

/// Pairs that are tried and dropped give no chance to stop, so the other side comes in smaller slices
/// if a row may have many. The worst case is rare, and is allowed this many slices' worth of steps.
const PATIENCE: usize = 32;
const STEPS_PER_TRY: usize = 8;

/// The most that DataFusion's hash table takes for each row.
pub(super) const TABLE_BYTES_PER_ROW: usize = 44;

/// Keys are counted by their hashes, in up to this many counters.
const MOST_COUNTERS: usize = 1 << 16;

pub(super) fn is_join(operator: &Plan) -> bool {
    operator.is::<HashJoinExec>()
        || operator.is::<NestedLoopJoinExec>()
        || operator.is::<CrossJoinExec>()
}

/// What gives the rows of `join`, in batches of no great size.
/// Its sides may be the buckets that so many `divisions` of larger ones have left.
pub(super) fn pace(join: Plan, divisions: u32, context: &Arc<TaskContext>) -> Plan {
    let properties = join.properties().clone();
    let ready = prepare(join, divisions, context.clone())
        .map_ok(Arc::new)
        .map_err(Arc::new)
        .boxed()
        .shared();
    source(properties, move |partition| {
        let run = ready.clone().map(move |ready| {
            let ready = ready.map_err(DataFusionError::Shared)?;
            let batches = ready.join.execute(partition, ready.context.clone())?;
            Ok::<_, DataFusionError>(batches.inspect(move |_| _ = &ready.held))
        });
        Ok(stream::once(run).try_flatten().boxed())
    })
}

struct Ready {
    join: Plan,
    context: Arc<TaskContext>,
    held: MemoryReservation,
}

/// Reads the left side, which the join would have begun with anyway.
async fn prepare(join: Plan, divisions: u32, context: Arc<TaskContext>) -> Result<Ready> {
    let (left, right) = (join.children()[0].clone(), join.children()[1].clone());
    let (hash, nested) =
        (join.downcast_ref::<HashJoinExec>(), join.downcast_ref::<NestedLoopJoinExec>());
    let (left_keys, right_keys): (Vec<_>, Vec<_>) =
        hash.iter().flat_map(|hash| hash.on()).cloned().unzip();
    let filter = hash.and_then(HashJoinExec::filter).or(nested.and_then(|of| of.filter())).cloned();

    // A hash join makes all of its unmatched left rows at once, with nulls on the right.
    let pads = hash.is_some_and(|hash| matches!(hash.join_type(), JoinType::Left | JoinType::Full));
    let padding =
        Cost::of_bytes(if pads { Widths::of_nulls(&right.schema()).row_bytes() } else { 0 });
    let whole = move |widths: &Widths| computed(&left_keys, widths) + padding;
    let mut reading = left.execute(0, context.clone())?;
    let divisible = hash.filter(|hash| large_join::may_divide(hash, divisions, &context));
    let held = MemoryConsumer::new("a join's left side").with_can_spill(divisible.is_some());
    let held = held.register(context.memory_pool());
    let table = Cost::of_bytes(if divisible.is_some() { TABLE_BYTES_PER_ROW } else { 0 });
    let (mut batches, mut widths) = (Vec::new(), Widths::of_nulls(&left.schema()));
    let (mut rows, mut bytes) = (0, 0);
    while let Some(batch) = reading.try_next().await? {
        widths.widen(&batch);
        rows += batch.num_rows();
        bytes += batch_bytes(&batch);
        batches.push(batch);
        let at_once = (whole(&widths) + table).times(rows);
        let fits = check_steps(at_once).and_then(|()| held.try_resize(bytes + at_once.bytes));
        if let Some(hash) = divisible
            && (fits.is_err() || (divisions == 0 && large_join::is_quicker_divided(hash, rows)))
        {
            held.resize(held.size().min(bytes));
            let waiting = held.split(held.size());
            let release = move |batch: &_| waiting.shrink(batch_bytes(batch).min(waiting.size()));
            let left = stream::iter(batches).inspect(release).map(Ok).chain(reading).boxed();
            let (partitions, own) =
                (right.properties().partitioning.partition_count(), context.clone());
            let right = stream::iter(0..partitions).map(move |of| right.execute(of, own.clone()));
            let sides = [left, right.try_flatten().boxed()];
            let join = large_join::divide(hash, sides, divisions, &context).await?;
            return Ok(Ready { join, context, held });
        }
        fits?;
    }
    let partners = match (hash, nested) {
        (Some(hash), _) => most_with_one_key(hash, &batches, rows)?,
        (_, Some(_)) => rows,
        // A cross join gives out each pair that it tries.
        _ => 1,
    };
    let left = begun(&left, stream::iter(batches).map(Ok).boxed());
    let (right, expected) = sample(right, &context).await?;
    // The join reserves the rows and their table again.
    held.resize(whole(&widths).times(rows).bytes);

    let pair = move |right: &Widths, _| {
        let made = Cost::of_bytes(widths.row_bytes() + right.row_bytes());
        let tested = filter.as_ref().map(|filter| tested(filter, &widths, right));
        made + computed(&right_keys, right) + tested.unwrap_or_default()
    };
    let varies = |of: &DataType| of.is_string() || of.is_binary() || of.is_nested();
    let guessed = right.schema().fields().iter().any(|field| varies(field.data_type()));
    let guess = pair(&expected, 0) + Cost::of_bytes(if guessed { GUESSED_BYTES } else { 0 });
    let config = context.session_config().clone();
    let batch_rows = guess.rows_per_slice().map_err(carry)?.min(config.batch_size());
    let row = move |right: &Widths, rows| {
        let pair = pair(right, rows);
        let tries = (pair.steps + STEPS_PER_TRY).saturating_mul(partners) / PATIENCE;
        Cost { steps: tries.min(SLICE_STEPS).max(pair.steps), ..pair }
    };
    let right = gate(&right, Appetite::Batch(batch_rows), row, &context);
    let context = TaskContext::default()
        .with_session_config(config.with_batch_size(batch_rows))
        .with_runtime(context.runtime_env());
    Ok(Ready {
        join: guards::in_join(over(join, vec![left, right])?)?,
        context: Arc::new(context),
        held,
    })
}

/// The same rows, and the widths of the first of them.
async fn sample(input: Plan, context: &Arc<TaskContext>) -> Result<(Plan, Widths)> {
    let mut widths = Widths::of_nulls(&input.schema());
    if input.properties().partitioning.partition_count() > 1 {
        return Ok((input, widths));
    }
    let mut batches = input.execute(0, context.clone())?.fuse();
    let first = batches.try_next().await?;
    first.iter().for_each(|first| widths.widen(first));
    Ok((begun(&input, stream::iter(first).map(Ok).chain(batches).boxed()), widths))
}

/// No key is shared by more of the left rows than this.
fn most_with_one_key(join: &HashJoinExec, batches: &[RecordBatch], rows: usize) -> Result<usize> {
    let mut counts = vec![0; rows.next_power_of_two().min(MOST_COUNTERS)];
    let mask = counts.len() - 1;
    for batch in batches {
        let keys = evaluate_expressions_to_arrays(join.on().iter().map(|(left, _)| left), batch)?;
        let mut hashes = vec![0; batch.num_rows()];
        for &hash in create_hashes(&keys, &RandomState::default(), &mut hashes)?.iter() {
            counts[hash as usize & mask] += 1;
        }
    }
    Ok(counts.into_iter().max().unwrap_or(0))
}

pub(super) fn computed(keys: &[Arc<dyn PhysicalExpr>], widths: &Widths) -> Cost {
    keys.iter().map(|key| weigh(key, widths).1).sum()
}

fn tested(filter: &JoinFilter, left: &Widths, right: &Widths) -> Cost {
    let width = |column: &ColumnIndex| match column.side {
        JoinSide::Left => left.0[column.index],
        _ => right.0[column.index],
    };
    weigh(filter.expression(), &Widths(filter.column_indices().iter().map(width).collect())).1
}
