//! Rules that keep values right where DataFusion's own would not: with nulls, NaNs and huge integers.

mod filters;
mod keys;
mod simplify;
mod sliding;

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::{Optimizer, OptimizerRule};

use filters::PushFilters;
use keys::ExactKeys;
use simplify::Simplify;

/// Puts ours in the places of those that they replace.
pub(crate) fn replace_rules(rules: &mut [Arc<dyn OptimizerRule + Send + Sync>]) {
    for rule in rules {
        match rule.name() {
            "simplify_expressions" => *rule = Arc::new(Simplify),
            "push_down_filter" => *rule = Arc::new(PushFilters(rule.clone())),
            _ => {}
        }
    }
}

/// The last step of optimising, when every `DISTINCT`, `UNION` and subquery is a group or a join.
pub(crate) fn finish(plan: LogicalPlan, session: &SessionState) -> Result<LogicalPlan> {
    let rules = Optimizer::with_rules(vec![Arc::new(Simplify), Arc::new(ExactKeys)]);
    rules.optimize(plan, session, |_, _| {})
}
