//! What a window function costs for each row. It may hold all of them, and reserves nothing itself.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::partition;
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::logical_expr::{WindowFrame, WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::window::{PlainAggregateWindowExpr, SlidingAggregateWindowExpr};
use datafusion::physical_expr_common::utils::evaluate_expressions_to_arrays;
use datafusion::physical_plan::WindowExpr;
use datafusion::physical_plan::windows::WindowAggExec;
use futures::StreamExt;

use super::Plan;
use super::cost::{Cost, weigh};
use super::source::source;
use super::widths::{Widths, null_bytes};

/// These look through the whole frame again for each row, as do the sums of distinct values.
const RESCANNING: [&str; 2] = ["median", "percentile_cont"];
const STEPS_PER_VALUE_RESCANNED: usize = 8;

const STEPS_PER_RESULT: usize = 200;
const STATE_BYTES: usize = 256;

/// What an array takes besides its values.
const ARRAY_BYTES: usize = 200;

/// The cost of one of `rows` rows, besides holding it.
pub(super) fn cost(window: &Arc<dyn WindowExpr>, widths: &Widths, rows: usize) -> Cost {
    let of = window.as_any();
    let (plain, sliding) = (
        of.downcast_ref::<PlainAggregateWindowExpr>(),
        of.downcast_ref::<SlidingAggregateWindowExpr>(),
    );
    let aggregate =
        plain.map(|of| of.get_aggregate_expr()).or(sliding.map(|of| of.get_aggregate_expr()));
    let rescans = aggregate.is_some_and(|call| {
        let name = call.fun().name();
        RESCANNING.contains(&name) || call.is_distinct() && name != "count"
    });
    let frame_rows = frame_rows(window.get_window_frame());
    let rescanned = if rescans { frame_rows.unwrap_or(rows).min(rows) } else { 0 };
    // A sliding total keeps a state for each row of its frame. One of no set width is seldom wide.
    let states = sliding.map_or(0, |_| frame_rows.unwrap_or(rows / 4).min(rows));

    let all = window.all_expressions();
    let widest = all.args.iter().map(|argument| weigh(argument, widths).0).max().unwrap_or(0);
    let bytes = match window.field() {
        Ok(result) if result.data_type().is_primitive() => null_bytes(result.data_type()),
        _ => widest,
    };
    let inputs = all.args.iter().chain(&all.partition_by_exprs).chain(&all.order_by_exprs);
    let inputs: Cost = inputs.map(|input| weigh(input, widths).1).sum();
    let steps = STEPS_PER_RESULT + STEPS_PER_VALUE_RESCANNED * rescanned;
    inputs + Cost { bytes: bytes + STATE_BYTES * states / rows.max(1), steps }
}

/// The rows of `input`, with memory reserved for the array that each window makes of each partition.
pub(super) fn reserve_partitions(
    input: Plan,
    windows: &WindowAggExec,
    context: &Arc<TaskContext>,
) -> Plan {
    let (windows, context) = (windows.window_expr().to_vec(), context.clone());
    source(input.properties().clone(), move |number| {
        let held = MemoryConsumer::new("partitions").register(context.memory_pool());
        let windows = windows.clone();
        let reserve = move |batch: Result<RecordBatch>| {
            let batch = batch?;
            let keys = evaluate_expressions_to_arrays(windows[0].partition_by(), &batch)?;
            let partitions = if keys.is_empty() { 0 } else { partition(&keys)?.len() };
            held.try_grow(partitions * windows.len() * ARRAY_BYTES)?;
            Ok(batch)
        };
        Ok(input.execute(number, context.clone())?.map(reserve).boxed())
    })
}

/// How many rows each result looks at, if that is known.
fn frame_rows(frame: &WindowFrame) -> Option<usize> {
    use WindowFrameBound::{CurrentRow, Following, Preceding};
    let reach = |bound: &WindowFrameBound| match (frame.units, bound) {
        (WindowFrameUnits::Rows, CurrentRow) => Some(0),
        (WindowFrameUnits::Rows, Preceding(rows) | Following(rows)) => match rows {
            ScalarValue::UInt64(Some(rows)) => Some(*rows as usize),
            _ => None,
        },
        _ => None,
    };
    // A frame of the whole partition is worked out once.
    if frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded() {
        return Some(1);
    }
    Some(reach(&frame.start_bound)?.saturating_add(reach(&frame.end_bound)?))
}
