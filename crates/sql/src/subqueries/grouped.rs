//! An aggregate for each outer row, computed once for each value of what ties it to them.

use datafusion::common::{DataFusionError, Result};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator, ident, lit, when,
};
use skyweave_error::invalid;
use skyweave_query::carry;

use super::flat::Flat;

/// Groups of which an outer row meets one at most, and the value of `subquery` after a left join.
pub(super) fn grouped(subquery: &LogicalPlan) -> Result<Flat> {
    let above = Flat::of(subquery)?;
    let LogicalPlan::Aggregate(aggregate) = &above.rows else { return Err(refusal()) };
    let below = Flat::of(&aggregate.input)?.filtered()?;
    let calls = below.define(&aggregate.aggr_expr, aggregate.input.schema())?;
    if !aggregate.group_expr.is_empty() || calls.iter().any(Expr::contains_outer) {
        return Err(refusal());
    }

    let (mut keys, mut terms) = (Vec::new(), Vec::new());
    for term in below.terms {
        if !term.any_column_refs() {
            terms.push(term);
            continue;
        }
        let (own, outer) = sides(&term).ok_or_else(refusal)?;
        let name = format!("key_{}", keys.len());
        keys.push(own.clone().alias(&name));
        terms.push(outer.clone().eq(ident(name)));
    }

    let (mut named, mut values) = (Vec::new(), Vec::new());
    for call in calls {
        let Expr::AggregateFunction(function) = &call else { return Err(refusal()) };
        let of_no_rows = function.func.default_value(&call.get_type(below.rows.schema())?)?;
        let name = format!("value_{}", named.len());
        // An aggregate that has a value for no rows, as a count has, is never null for some.
        values.push(when(ident(&name).is_null(), lit(of_no_rows)).otherwise(ident(&name))?);
        named.push(call.alias(name));
    }
    let rows = LogicalPlanBuilder::from(below.rows).aggregate(keys, named)?.build()?;
    let groups = Flat { rows, columns: values, terms };

    let mut value = above.columns[0].clone();
    if let Some(having) = conjunction(above.terms) {
        value = when(having, value).end()?;
    }
    Ok(Flat { columns: groups.define([&value], &aggregate.schema)?, ..groups })
}

/// The subquery's side of an equality and the outer row's, if each has one to itself.
fn sides(term: &Expr) -> Option<(&Expr, &Expr)> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = term else { return None };
    let ways = [(&**left, &**right), (&**right, &**left)];
    ways.into_iter().find(|(own, outer)| !own.contains_outer() && !outer.any_column_refs())
}

fn refusal() -> DataFusionError {
    carry(invalid!(
        "a subquery that gives each row a value must be an aggregate with no GROUP BY, tied to the row only by equalities; write a join, as in 'SELECT a.id, count(b.id) FROM a LEFT JOIN b ON ... GROUP BY a.id'"
    ))
}
