//! DataFusion's pushing down of filters, kept from the two cases that it gets wrong.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use super::Simplify;

#[derive(Debug)]
pub(super) struct PushFilters(pub(super) Arc<dyn OptimizerRule + Send + Sync>);

impl OptimizerRule for PushFilters {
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
        let mut filtered = &plan;
        while let LogicalPlan::Filter(filter) = filtered {
            filtered = &filter.input;
        }
        // With no groups there is a row even for no input, so a filter below cannot drop it.
        if matches!(filtered, LogicalPlan::Aggregate(of) if of.group_expr.is_empty()) {
            return Ok(Transformed::no(plan));
        }
        if !matches!(plan, LogicalPlan::Filter(_)) {
            return self.0.rewrite(plan, config);
        }
        // A column may just have become a constant, and `n = 1 AND 1 = n` would be taken for false.
        Simplify.rewrite(plan, config)?.transform_data(|plan| self.0.rewrite(plan, config))
    }
}
