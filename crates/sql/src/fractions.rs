//! Giving a statement that was built round a user's filter the arithmetic of a search's `where`.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::logical_expr::LogicalPlan;
use datafusion::logical_expr::utils::merge_schema;
use skyweave_query::as_in_conditions;

use crate::exact::rewrite_keeping_names;

pub(crate) fn keep_fractions(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite = |operator: LogicalPlan| {
        let schema = merge_schema(&operator.inputs());
        rewrite_keeping_names(operator, |part| {
            as_in_conditions(part, &schema).map(Transformed::yes)
        })
    };
    plan.transform_up_with_subqueries(rewrite).data()
}
