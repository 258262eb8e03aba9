//! Running DataFusion's operators so that none allocates or computes much at once.
//!
//! An operator works on a whole batch, tells the pool only of what it keeps, and stops only between
//! batches. What it spends is the batch's rows times the cost of a row, and a stranger chooses the
//! cost. So before each operator stands a `gate`, which works that `cost` out from the expressions
//! and from the `widths` of the values at hand, and lets through as many rows as suit it.
//!
//! On a gateway, a large `sort`, `grouping` or `large_join` divides its rows into `buckets`, and
//! works on those with several `cores`.

mod buckets;
mod cores;
mod cost;
mod gate;
mod grouping;
mod guards;
mod join;
mod large_join;
mod sort;
mod source;
mod stop;
mod widths;
mod window;

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::execution_plan::{ChildrenPropertiesMode, ReplaceChildrenOptions};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::unnest::UnnestExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{ExecutionPlan, execute_stream};

pub(crate) use cost::Cost;
use cost::weigh;
pub(crate) use gate::copy;
use gate::{Appetite, gate};
use widths::Widths;
pub(crate) use widths::{null_bytes, widest_bytes};

/// A sort joins batches of up to a mebibyte in all. It sorts more one by one, and reserves what it merges.
const ROWS_SORTED_AT_ONCE: usize = 1 << 17;

type Plan = Arc<dyn ExecutionPlan>;

/// The rows of `plan`. The stream is pending now and then, even if its inputs never are.
///
/// A window cannot be pending. It fails instead, once the `CancellationToken` among the extensions
/// of the context's configuration is cancelled.
pub fn execute_paced(plan: Plan, context: &Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
    let paced = plan.transform_up(|operator| pace(operator, context).map(Transformed::yes))?;
    execute_stream(paced.data, context.clone())
}

fn pace(operator: Plan, context: &Arc<TaskContext>) -> Result<Plan> {
    if join::is_join(&operator) {
        return Ok(join::pace(operator, 0, context));
    }
    let mut expressions = Vec::new();
    operator.apply_expressions(&mut |expression| {
        expressions.push(expression.clone());
        Ok(TreeNodeRecursion::Continue)
    })?;
    let [input] = operator.children()[..] else { return Ok(operator) };
    let windows = (operator.downcast_ref::<WindowAggExec>().map(WindowAggExec::window_expr))
        .or(operator.downcast_ref::<BoundedWindowAggExec>().map(|of| of.window_expr()));
    let aggregate = operator.downcast_ref::<AggregateExec>();
    // The expressions of a second half are those of the first, over columns that it never sees.
    let merges = aggregate.is_some_and(|of| {
        matches!(of.mode(), AggregateMode::Final | AggregateMode::FinalPartitioned)
    });

    let mut input = if let Some(windows) = windows.map(<[_]>::to_vec) {
        let cost = move |widths: &Widths, rows| {
            windows.iter().map(|of| window::cost(of, widths, rows)).sum()
        };
        gate(input, Appetite::All, cost, context)
    } else if operator.is::<SortExec>() && operator.fetch().is_none() {
        let cost =
            move |widths: &Widths, _| expressions.iter().map(|key| weigh(key, widths).1).sum();
        gate(input, Appetite::Runs(ROWS_SORTED_AT_ONCE), cost, context)
    } else if let Some(unnest) = operator.downcast_ref::<UnnestExec>() {
        gate(input, Appetite::Slice, cost_of_unnesting(unnest), context)
    } else if merges {
        gate(
            input,
            Appetite::Slice,
            |widths: &Widths, _| Cost::of_bytes(widths.row_bytes()),
            context,
        )
    } else if expressions.is_empty() {
        return Ok(operator);
    } else {
        let cost = move |widths: &Widths, _| {
            // Even a bare column is copied in the end, as often as it is named.
            let costs = expressions.iter().map(|of| weigh(of, widths));
            costs.map(|(width, cost)| Cost { bytes: cost.bytes.max(width), ..cost }).sum()
        };
        gate(input, Appetite::Slice, cost, context)
    };
    if let Some(windows) = operator.downcast_ref::<WindowAggExec>() {
        input = window::reserve_partitions(input, windows, context);
    }
    if let Some(sort) = operator.downcast_ref::<SortExec>()
        && let Some(sorted) = sort::in_buckets(sort, &input, context)?
    {
        return Ok(sorted);
    }
    if let Some(merge) = aggregate.filter(|_| merges)
        && let Some(merged) = grouping::in_buckets(merge, &input, context)
    {
        return Ok(merged);
    }
    if let Some(states) = aggregate.and_then(|half| grouping::in_chunks(half, &input, context)) {
        return Ok(states);
    }
    let operator = over(operator, vec![input])?;
    // A filter would gather the slices into large batches again.
    if let Some(filter) = operator.downcast_ref::<FilterExec>() {
        return guards::in_filter(filter.with_batch_size(1)?, context);
    }
    stop::heed_in_windows(operator, context)
}

/// A row's other columns are repeated for each item of its longest list.
fn cost_of_unnesting(unnest: &UnnestExec) -> impl gate::Weigh + use<> {
    let made = unnest.schema();
    let lists = Vec::from_iter(unnest.list_column_indices().iter().map(|list| {
        let place = list.index_in_input_schema;
        let item = made.fields().get(place).map(|item| item.data_type());
        (place, item.and_then(|item| item.primitive_width().or(item.is_string().then_some(4))))
    }));
    let padding_bytes = Widths::of_nulls(&made).row_bytes();
    move |widths: &Widths, _| {
        // An item that is no number or text may be a single bit.
        let items = |&(place, bytes): &(usize, Option<usize>)| {
            bytes.map_or(8 * widths.0[place], |bytes| widths.0[place] / bytes)
        };
        let list_bytes: usize = lists.iter().map(|&(place, _)| widths.0[place]).sum();
        let repeated_bytes = widths.row_bytes().saturating_sub(list_bytes).max(padding_bytes);
        let most_items = lists.iter().map(items).max().unwrap_or(0);
        Cost::of_bytes(list_bytes) + Cost::of_bytes(repeated_bytes).times(most_items)
    }
}

fn over(operator: Plan, inputs: Vec<Plan>) -> Result<Plan> {
    operator.replace_children(inputs, ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep))
}
