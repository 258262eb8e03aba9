//! DataFusion's turning of one `DISTINCT` aggregate into groups, kept from the case that it gets wrong.
//!
//! It makes any other `sum` into a sum of sums, which for decimals has another type.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

#[derive(Debug)]
pub(super) struct GroupDistinct(pub(super) Arc<dyn OptimizerRule + Send + Sync>);

impl OptimizerRule for GroupDistinct {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        if let LogicalPlan::Aggregate(groups) = &plan {
            let results = &groups.schema.fields()[groups.group_expr.len()..];
            let is_plain = |call: &Expr| matches!(call, Expr::AggregateFunction(call) if !call.params.distinct);
            let mut calls = groups.aggr_expr.iter().zip(results);
            if calls.any(|(call, result)| is_plain(call) && result.data_type().is_decimal()) {
                return Ok(Transformed::no(plan));
            }
        }
        self.0.rewrite(plan, config)
    }
}
