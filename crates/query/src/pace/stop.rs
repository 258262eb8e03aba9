//! Windows that end as soon as their statement is stopped.
//!
//! DataFusion computes a window over all the rows that it holds without ever giving way, so to drop
//! its stream is not enough. But it calls the window's function for each row or partition. Here that
//! function is wrapped in one that fails once nobody is waiting for it.

use std::any::Any;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, FieldRef, SchemaRef};
use datafusion::common::{Result, ScalarValue, exec_err};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::window_state::WindowAggState;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, LimitEffect, PartitionEvaluator, Signature,
};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::window::{
    PlainAggregateWindowExpr, SlidingAggregateWindowExpr, StandardWindowExpr,
    StandardWindowFunctionExpr,
};
use datafusion::physical_plan::WindowExpr;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use futures::StreamExt;
use tokio_util::sync::CancellationToken;

use super::Plan;
use super::source::source;

type Window = Arc<dyn WindowExpr>;
type Stop = Arc<CancellationToken>;

/// The same operator, which can be stopped if it computes windows.
pub(super) fn heed_in_windows(operator: Plan, context: &Arc<TaskContext>) -> Result<Plan> {
    let Some(stop) = context.session_config().get_extension() else { return Ok(operator) };
    let all = |windows: &[Window], input: &Plan| {
        let each = windows.iter().map(|window| stoppable(window, input.schema(), &stop));
        each.collect::<Result<Vec<_>>>()
    };
    let heeding: Plan = if let Some(whole) = operator.downcast_ref::<WindowAggExec>() {
        let input = whole.input().clone();
        Arc::new(WindowAggExec::try_new(all(whole.window_expr(), &input)?, input, false)?)
    } else if let Some(bounded) = operator.downcast_ref::<BoundedWindowAggExec>() {
        let (input, order) = (bounded.input().clone(), bounded.input_order_mode.clone());
        let windows = all(bounded.window_expr(), &input)?;
        Arc::new(BoundedWindowAggExec::try_new(windows, input, order, false)?)
    } else {
        return Ok(operator);
    };
    // The operators above count on what was known of the order of the windows' results.
    let context = context.clone();
    Ok(source(operator.properties().clone(), move |partition| {
        Ok(heeding.execute(partition, context.clone())?.boxed())
    }))
}

/// DataFusion does not show a window's `FILTER`, so that would be lost. No statement may have one.
fn stoppable(window: &Window, schema: SchemaRef, stop: &Stop) -> Result<Window> {
    let (keys, order) = (window.partition_by(), window.order_by());
    let (kind, frame) = (window.as_any(), window.get_window_frame().clone());
    let aggregate = |call: &AggregateFunctionExpr| {
        let function = AggregateUDF::new_from_impl(Stoppable(call.clone(), stop.clone()));
        let builder = AggregateExprBuilder::new(Arc::new(function), call.expressions());
        builder.schema(schema).alias(call.name()).build().map(Arc::new)
    };
    Ok(if let Some(plain) = kind.downcast_ref::<PlainAggregateWindowExpr>() {
        let call = aggregate(plain.get_aggregate_expr())?;
        Arc::new(PlainAggregateWindowExpr::new(call, keys, order, frame, None))
    } else if let Some(sliding) = kind.downcast_ref::<SlidingAggregateWindowExpr>() {
        let call = aggregate(sliding.get_aggregate_expr())?;
        Arc::new(SlidingAggregateWindowExpr::new(call, keys, order, frame, None))
    } else if let Some(standard) = kind.downcast_ref::<StandardWindowExpr>() {
        let call = Stoppable(standard.get_standard_func_expr().clone(), stop.clone());
        Arc::new(StandardWindowExpr::new(Arc::new(call), keys, order, frame))
    } else {
        window.clone()
    })
}

/// A function, or its state, which does what the inner one does until it is stopped.
#[derive(Debug)]
struct Stoppable<Inner>(Inner, Stop);

impl<Inner> Stoppable<Inner> {
    fn check(&self) -> Result<()> {
        if self.1.is_cancelled() { exec_err!("the statement was stopped") } else { Ok(()) }
    }

    fn around<Other>(&self, other: Other) -> Box<Stoppable<Other>> {
        Box::new(Stoppable(other, self.1.clone()))
    }
}

impl PartialEq for Stoppable<AggregateFunctionExpr> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl Eq for Stoppable<AggregateFunctionExpr> {}

impl Hash for Stoppable<AggregateFunctionExpr> {
    fn hash<State: Hasher>(&self, state: &mut State) {
        self.0.name().hash(state);
    }
}

impl AggregateUDFImpl for Stoppable<AggregateFunctionExpr> {
    fn name(&self) -> &str {
        self.0.fun().name()
    }

    fn signature(&self) -> &Signature {
        self.0.fun().signature()
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.0.field().data_type().clone())
    }

    fn return_field(&self, _: &[FieldRef]) -> Result<FieldRef> {
        Ok(self.0.field())
    }

    fn default_value(&self, of: &DataType) -> Result<ScalarValue> {
        self.0.default_value(of)
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(self.around(self.0.create_accumulator()?))
    }

    fn create_sliding_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(self.around(self.0.create_sliding_accumulator()?))
    }
}

impl Accumulator for Stoppable<Box<dyn Accumulator>> {
    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.check()?;
        self.0.evaluate()
    }

    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.0.update_batch(columns)
    }

    fn retract_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.0.retract_batch(columns)
    }

    fn supports_retract_batch(&self) -> bool {
        self.0.supports_retract_batch()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.0.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.0.merge_batch(states)
    }

    fn size(&self) -> usize {
        self.0.size()
    }
}

impl StandardWindowFunctionExpr for Stoppable<Arc<dyn StandardWindowFunctionExpr>> {
    fn create_evaluator(&self) -> Result<Box<dyn PartitionEvaluator>> {
        self.check()?;
        Ok(self.around(self.0.create_evaluator()?))
    }

    fn as_any(&self) -> &dyn Any {
        self
    }

    fn name(&self) -> &str {
        self.0.name()
    }

    fn field(&self) -> Result<FieldRef> {
        self.0.field()
    }

    fn expressions(&self) -> Vec<Arc<dyn PhysicalExpr>> {
        self.0.expressions()
    }

    fn limit_effect(&self) -> LimitEffect {
        self.0.limit_effect()
    }
}

impl PartitionEvaluator for Stoppable<Box<dyn PartitionEvaluator>> {
    fn evaluate(&mut self, values: &[ArrayRef], frame: &Range<usize>) -> Result<ScalarValue> {
        self.check()?;
        self.0.evaluate(values, frame)
    }

    fn evaluate_all(&mut self, values: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        self.0.evaluate_all(values, rows)
    }

    fn evaluate_all_with_rank(&self, rows: usize, ranks: &[Range<usize>]) -> Result<ArrayRef> {
        self.0.evaluate_all_with_rank(rows, ranks)
    }

    fn memoize(&mut self, state: &mut WindowAggState) -> Result<()> {
        self.0.memoize(state)
    }

    fn get_range(&self, row: usize, rows: usize) -> Result<Range<usize>> {
        self.0.get_range(row, rows)
    }

    fn is_causal(&self) -> bool {
        self.0.is_causal()
    }

    fn supports_bounded_execution(&self) -> bool {
        self.0.supports_bounded_execution()
    }

    fn uses_window_frame(&self) -> bool {
        self.0.uses_window_frame()
    }

    fn include_rank(&self) -> bool {
        self.0.include_rank()
    }
}
