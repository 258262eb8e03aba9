//! Comparing times of day that are in different units.
//!
//! DataFusion has no type for both, and asks for one while it plans, before our own rules can run.

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{Expr, ExprSchemable, cast};
use datafusion::sql::sqlparser::ast::BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};

#[derive(Debug)]
pub(crate) struct TimesOfDay;

impl ExprPlanner for TimesOfDay {
    fn plan_binary_op(
        &self,
        mut test: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        let time = |value: &Expr| {
            let kind = value.get_type(schema).ok();
            kind.filter(|kind| matches!(kind, DataType::Time32(_) | DataType::Time64(_)))
        };
        if matches!(test.op, Eq | NotEq | Lt | LtEq | Gt | GtEq)
            && let Some(right) = time(&test.right)
            && time(&test.left).is_some_and(|left| left != right)
        {
            let finest = |value| cast(value, DataType::Time64(TimeUnit::Nanosecond));
            (test.left, test.right) = (finest(test.left), finest(test.right));
        }
        Ok(PlannerResult::Original(test))
    }
}
