//! The joins and set operations to which DataFusion gives another meaning than SQL does.

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{JoinConstraint, JoinType, NullEquality, Result};
use datafusion::logical_expr::{Join, LogicalPlan};
use skyweave_error::invalid;
use skyweave_query::carry;

/// Refuses them, in a plan that is still as it was written.
pub(crate) fn check_joins(plan: &LogicalPlan) -> Result<()> {
    let check = |operator: &LogicalPlan| match operator {
        LogicalPlan::Join(join) if let Some(problem) = problem(join) => {
            Err(carry(invalid!("{problem}")))
        }
        _ => Ok(TreeNodeRecursion::Continue),
    };
    plan.apply_with_subqueries(check).map(drop)
}

fn problem(join: &Join) -> Option<&'static str> {
    let is_outer = matches!(join.join_type, JoinType::Left | JoinType::Right | JoinType::Full);
    // Only a set operation has equal nulls so early. It keeps all of a left row's copies or none.
    let is_set_operation = join.null_equality == NullEquality::NullEqualsNull;
    if is_set_operation && !matches!(*join.left, LogicalPlan::Distinct(_)) {
        Some(
            "there is no INTERSECT ALL or EXCEPT ALL; leave out the ALL, or write EXISTS or NOT EXISTS",
        )
    } else if is_outer && join.join_constraint == JoinConstraint::Using {
        // The shared column would be taken from one side, which may be the one that has no row.
        Some("an outer join cannot be NATURAL or have USING; write 'ON a.id = b.id'")
    } else if is_lateral(&join.right) {
        Some("there is no LATERAL; write the condition in the join's ON")
    } else {
        None
    }
}

fn is_lateral(input: &LogicalPlan) -> bool {
    match input {
        LogicalPlan::SubqueryAlias(alias) => is_lateral(&alias.input),
        LogicalPlan::Projection(renaming) => is_lateral(&renaming.input),
        other => matches!(other, LogicalPlan::Subquery(_)),
    }
}
