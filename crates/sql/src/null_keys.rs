//! Making `IS NOT DISTINCT FROM` the key of a join only when the optimiser is done.
//!
//! A join has one flag for whether nulls are equal in all of its keys. The optimiser adds keys to
//! a join without a look at it.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::{Join, LogicalPlan};
use datafusion::optimizer::extract_equijoin_predicate::ExtractEquijoinPredicate;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerContext, OptimizerRule};

/// DataFusion's rule for finding the keys of a join, where it leaves the flag alone.
#[derive(Debug)]
pub(crate) struct PlainKeys;

impl OptimizerRule for PlainKeys {
    fn name(&self) -> &str {
        "plain_keys"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let LogicalPlan::Join(join) = &plan else { return Ok(Transformed::no(plan)) };
        let keyed = ExtractEquijoinPredicate.rewrite(plan.clone(), config)?;
        let is_plain = matches!(&keyed.data, LogicalPlan::Join(new) if new.null_equality == join.null_equality);
        Ok(if is_plain { keyed } else { Transformed::no(plan) })
    }
}

/// The same join, keyed by its `IS NOT DISTINCT FROM` terms if it has no equality.
pub(crate) fn with_null_keys(join: Join) -> Result<Join> {
    match ExtractEquijoinPredicate.rewrite(LogicalPlan::Join(join), &OptimizerContext::new())?.data
    {
        LogicalPlan::Join(join) => Ok(join),
        _ => internal_err!("finding the keys of a join made something else of it"),
    }
}
