//! In ADQL's `LIKE` a backslash escapes nothing. In DataFusion's it always does, so it is doubled.
//!
//! This is done to the plan, because no statement may call `replace` itself.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::functions::string::expr_fn::replace;
use datafusion::logical_expr::{Expr, LogicalPlan, lit};

use crate::exact::rewrite_keeping_names;

pub(crate) fn double_backslashes(plan: LogicalPlan) -> Result<LogicalPlan> {
    let double = |part| match part {
        Expr::Like(mut like) if like.escape_char.is_none() => {
            *like.pattern = replace(*like.pattern, lit(r"\"), lit(r"\\"));
            Ok(Transformed::yes(Expr::Like(like)))
        }
        other => Ok(Transformed::no(other)),
    };
    plan.transform_up_with_subqueries(|operator| rewrite_keeping_names(operator, double)).data()
}
