//! Sums, means and their like over a sliding window.
//!
//! DataFusion subtracts each row that leaves. But a NaN or an infinity cannot be subtracted, and a
//! huge value takes the others' digits with it, so one bad row would spoil all that follow.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::datatypes::{DataType, FieldRef, Schema};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature};
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};

const TOTALS: &str = "avg bit_and bit_or bit_xor bool_and bool_or corr covar_pop covar_samp \
    regr_intercept regr_r2 regr_slope stddev stddev_pop sum var var_pop";

/// The same function, but one that only ever adds.
pub(super) fn without_subtracting(function: &Arc<AggregateUDF>) -> Arc<AggregateUDF> {
    if function.inner().is::<Adding>() || !TOTALS.split(' ').any(|of| of == function.name()) {
        return function.clone();
    }
    Arc::new(AggregateUDF::new_from_impl(Adding(function.clone())))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Adding(Arc<AggregateUDF>);

impl AggregateUDFImpl for Adding {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        self.0.return_type(given)
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(call)
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.accumulator(call)
    }

    fn create_sliding_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let plain = AggregateExprBuilder::new(self.0.clone(), call.exprs.to_vec());
        let plain = plain.schema(Arc::new(Schema::clone(call.schema))).alias(call.name).build()?;
        let newer_total = plain.create_accumulator()?;
        Ok(Box::new(Queue { plain, older: Vec::new(), newer: Vec::new(), newer_total }))
    }
}

/// The rows of a frame, in two stacks. Each row is added twice, however wide the frame is.
#[derive(Debug)]
struct Queue {
    plain: AggregateFunctionExpr,
    /// With the oldest row last, the state of each together with those before it here.
    older: Vec<Vec<ScalarValue>>,
    newer: Vec<Vec<ArrayRef>>,
    newer_total: Box<dyn Accumulator>,
}

impl Queue {
    fn turn_over(&mut self) -> Result<()> {
        self.newer_total = self.plain.create_accumulator()?;
        let mut total = self.plain.create_accumulator()?;
        for columns in self.newer.drain(..).rev() {
            for row in (0..columns[0].len()).rev() {
                total.update_batch(&Vec::from_iter(columns.iter().map(|of| of.slice(row, 1))))?;
                self.older.push(total.state()?);
            }
        }
        Ok(())
    }

    fn total(&mut self) -> Result<Box<dyn Accumulator>> {
        let mut total = self.plain.create_accumulator()?;
        for state in self.older.last().into_iter().chain([&self.newer_total.state()?]) {
            let state: Result<Vec<_>> = state.iter().map(ScalarValue::to_array).collect();
            total.merge_batch(&state?)?;
        }
        Ok(total)
    }
}

impl Accumulator for Queue {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.newer.push(columns.to_vec());
        self.newer_total.update_batch(columns)
    }

    fn retract_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        for _ in 0..columns[0].len() {
            if self.older.is_empty() {
                self.turn_over()?;
            }
            self.older.pop();
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.total()?.evaluate()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.total()?.state()
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        datafusion::common::internal_err!("windows are not merged")
    }

    fn size(&self) -> usize {
        size_of_val(self) + self.older.iter().map(ScalarValue::size_of_vec).sum::<usize>()
    }
}
