//! Turning subqueries into joins, before DataFusion optimises.
//!
//! Its own rules for this lose nulls, limits and the row of an empty aggregate. These take only
//! the shapes for which a join is plainly the same, and refuse the rest.

mod flat;
mod grouped;
mod outer;

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use datafusion::common::Result;
use datafusion::common::alias::AliasGenerator;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use skyweave_error::invalid;
use skyweave_query::carry;

use flat::is_correlated;
use outer::Outer;

/// The same rows, with no subquery left but those that have one value for the whole statement.
pub(crate) fn as_joins(plan: LogicalPlan) -> Result<LogicalPlan> {
    let names = AliasGenerator::new();
    // The copies of a WITH table must stay equal, names and all, for `kept` to find them.
    let mut joined = HashMap::new();
    let rewrite = |operator: LogicalPlan| {
        let has_one = |of: &Expr| of.exists(|part| Ok(needs_join(part))).unwrap_or(false);
        if !operator.expressions().iter().any(has_one) {
            return Ok(Transformed::no(operator));
        }
        let with_joins = join_below(&operator, &names)?;
        Ok(Transformed::yes(joined.entry(operator).or_insert(with_joins).clone()))
    };
    plan.transform_up_with_subqueries(rewrite).data()
}

fn needs_join(expression: &Expr) -> bool {
    match expression {
        Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_) => true,
        Expr::ScalarSubquery(scalar) => is_correlated(&scalar.subquery),
        _ => false,
    }
}

/// `operator` with its subqueries joined to its input, where it finds their values as columns.
fn join_below(operator: &LogicalPlan, names: &AliasGenerator) -> Result<LogicalPlan> {
    match operator {
        LogicalPlan::Filter(filter) => {
            let (mut outer, mut left_over) =
                (Outer { rows: (*filter.input).clone(), names }, Vec::new());
            for term in split_conjunction(&filter.predicate) {
                left_over.extend(outer.keep(term.clone())?);
            }
            let mut rows = LogicalPlanBuilder::from(outer.rows);
            if let Some(condition) = conjunction(left_over) {
                rows = rows.filter(condition)?;
            }
            rows.project(operator.schema().columns().into_iter().map(Expr::Column))?.build()
        }
        LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_) => {
            let mut outer = Outer { rows: operator.inputs()[0].clone(), names };
            let preserver = NamePreserver::new(operator);
            // Keys that are equal must stay so, or they would be two columns of one name.
            let mut known = HashMap::new();
            let named = |of: Expr| match known.entry(of) {
                Entry::Occupied(same) => Ok(Expr::clone(same.get())),
                Entry::Vacant(new) => {
                    let of = new.key().clone();
                    Ok(new.insert(preserver.save(&of).restore(outer.evaluate(of)?)).clone())
                }
            };
            let expressions = operator.expressions().into_iter().map(named);
            operator.with_new_exprs(expressions.collect::<Result<_>>()?, vec![outer.rows])
        }
        _ => Err(carry(invalid!(
            "this subquery cannot stand in an ON, an ORDER BY or a window; move it to the WHERE or the select list"
        ))),
    }
}
