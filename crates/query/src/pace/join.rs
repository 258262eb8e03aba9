//! A join repeats rows, so it is told how many to make at once only when its held side is known.

use std::sync::{Arc, Mutex};

use arrow::datatypes::DataType;
use datafusion::common::{DataFusionError, JoinSide, JoinType, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter};
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use futures::stream::{self, StreamExt, TryStreamExt};
use futures::{FutureExt, TryFutureExt};
use skyweave_store::batch_bytes;

use super::cost::{Cost, weigh};
use super::gate::{Appetite, gate};
use super::source::source;
use super::widths::Widths;
use super::{Plan, over};
use crate::carry;

/// The other side's texts and lists are not known yet. Much longer ones are paid for from the pool.
const GUESSED_BYTES: usize = 2 << 10;

pub(super) fn is_join(operator: &Plan) -> bool {
    operator.is::<HashJoinExec>()
        || operator.is::<NestedLoopJoinExec>()
        || operator.is::<CrossJoinExec>()
}

/// What gives the rows of `join`, in batches of no great size.
pub(super) fn pace(join: Plan, context: &Arc<TaskContext>) -> Plan {
    let properties = join.properties().clone();
    let ready = prepare(join, context.clone()).map_ok(Arc::new).map_err(Arc::new).boxed().shared();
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
async fn prepare(join: Plan, context: Arc<TaskContext>) -> Result<Ready> {
    let (left, right) = (join.children()[0].clone(), join.children()[1].clone());
    let (hash, nested) =
        (join.downcast_ref::<HashJoinExec>(), join.downcast_ref::<NestedLoopJoinExec>());
    let (left_keys, right_keys): (Vec<_>, Vec<_>) =
        hash.iter().flat_map(|hash| hash.on()).cloned().unzip();
    let filter = hash.and_then(HashJoinExec::filter).or(nested.and_then(|of| of.filter())).cloned();

    // A hash join makes all of its unmatched left rows at once, with nulls on the right.
    let nulls = Widths::of_nulls(&right.schema());
    let pads = hash.is_some_and(|hash| matches!(hash.join_type(), JoinType::Left | JoinType::Full));
    let padding = Cost::of_bytes(if pads { nulls.row_bytes() } else { 0 });
    let whole = move |widths: &Widths, _| computed(&left_keys, widths) + padding;
    let mut reading =
        gate(&left, Appetite::All, whole.clone(), &context).execute(0, context.clone())?;
    let held = MemoryConsumer::new("a join's left side").register(context.memory_pool());
    let (mut batches, mut widths, mut rows) = (Vec::new(), Widths::of_nulls(&left.schema()), 0);
    while let Some(batch) = reading.try_next().await? {
        held.try_grow(batch_bytes(&batch))?;
        widths.widen(&batch);
        rows += batch.num_rows();
        batches.push(batch);
    }
    // The join reserves the rows themselves again.
    held.try_resize(whole(&widths, rows).times(rows).bytes)?;
    let batches = Mutex::new(batches);
    let replay = source(left.properties().clone(), move |_| {
        let batches = batches.lock().map(|mut batches| std::mem::take(&mut *batches));
        let batches = batches.map_err(|cause| DataFusionError::Internal(cause.to_string()))?;
        Ok(stream::iter(batches).map(Ok).boxed())
    });

    let pair = move |right: &Widths, _| {
        let made = Cost::of_bytes(widths.row_bytes() + right.row_bytes());
        let tested = filter.as_ref().map(|filter| tested(filter, &widths, right));
        made + computed(&right_keys, right) + tested.unwrap_or_default()
    };
    let varies = |of: &DataType| of.is_string() || of.is_binary() || of.is_nested();
    let guessed = right.schema().fields().iter().any(|field| varies(field.data_type()));
    let guess = pair(&nulls, 0) + Cost::of_bytes(if guessed { GUESSED_BYTES } else { 0 });
    let config = context.session_config().clone();
    let batch_rows = guess.rows_per_slice().map_err(carry)?.min(config.batch_size());
    let right = gate(&right, Appetite::Batch(batch_rows), pair, &context);
    let context = TaskContext::default()
        .with_session_config(config.with_batch_size(batch_rows))
        .with_runtime(context.runtime_env());
    Ok(Ready { join: over(join, vec![replay, right])?, context: Arc::new(context), held })
}

fn computed(keys: &[Arc<dyn PhysicalExpr>], widths: &Widths) -> Cost {
    keys.iter().map(|key| weigh(key, widths).1).sum()
}

fn tested(filter: &JoinFilter, left: &Widths, right: &Widths) -> Cost {
    let width = |column: &ColumnIndex| match column.side {
        JoinSide::Left => left.0[column.index],
        _ => right.0[column.index],
    };
    weigh(filter.expression(), &Widths(filter.column_indices().iter().map(width).collect())).1
}
