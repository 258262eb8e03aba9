//! `INTERSECT ALL` and `EXCEPT ALL`, which count how often each side has a row.
//!
//! DataFusion plans each as a join that keeps all of a left row's copies, or none. So the copies on
//! both sides are numbered, and the join compares the numbers too.

use std::iter::zip;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, NullEquality, Result};
use datafusion::functions_window::row_number::row_number;
use datafusion::logical_expr::{
    Distinct, Expr, ExprFunctionExt, Join, JoinType, LogicalPlan, LogicalPlanBuilder,
};
use skyweave_error::invalid;
use skyweave_query::{carry, unpacked};

/// For a plan that is still as it was written, in which only these joins take two nulls as equal.
pub(crate) fn count_copies(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite = |operator| match operator {
        LogicalPlan::Join(join) if counts_copies(&join) => numbered(&join).map(Transformed::yes),
        other => Ok(Transformed::no(other)),
    };
    plan.transform_up_with_subqueries(rewrite).data()
}

/// Without `ALL`, the left side has been made distinct.
fn counts_copies(join: &Join) -> bool {
    matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti)
        && join.null_equality == NullEquality::NullEqualsNull
        && !matches!(*join.left, LogicalPlan::Distinct(Distinct::All(_)))
}

fn numbered(join: &Join) -> Result<LogicalPlan> {
    let mut fields = zip(join.left.schema().fields(), join.right.schema().fields());
    if let Some((field, _)) = fields.find(|(a, b)| !compare_exactly(a.data_type(), b.data_type())) {
        return Err(carry(invalid!(
            "the sides of an INTERSECT ALL or EXCEPT ALL give '{:.80}' different types; CAST one to the other's",
            field.name()
        )));
    }
    let number = |side: &LogicalPlan, name: &str| {
        let columns = Vec::from_iter(side.schema().columns().into_iter().map(Expr::Column));
        let copy = row_number().partition_by(columns).build()?.alias(name);
        LogicalPlanBuilder::from(side.clone()).window([copy])?.build()
    };
    let (left, right) = (number(&join.left, "copy#left")?, number(&join.right, "copy#right")?);
    let keys: (Vec<Column>, Vec<Column>) = (left.schema().columns(), right.schema().columns());
    LogicalPlanBuilder::from(left)
        .join_detailed(right, join.join_type, keys, None, join.null_equality)?
        .project(join.left.schema().columns().into_iter().map(Expr::Column))?
        .build()
}

/// Whether values that differ on their own side still differ once they have a common type.
fn compare_exactly(left: &DataType, right: &DataType) -> bool {
    let both = |is_such: fn(&DataType) -> bool| is_such(unpacked(left)) && is_such(unpacked(right));
    left == right
        || left.is_null()
        || right.is_null()
        || both(DataType::is_integer)
        || both(DataType::is_floating)
        || both(DataType::is_string)
}
