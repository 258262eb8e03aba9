//! Giving different names to the subqueries in a query's columns, aggregates, windows and groups.
//!
//! DataFusion names a subquery after its column, and calls every `IN` just that. It then refuses two
//! aggregates that differ only there, as `count(*) FILTER (WHERE id IN (SELECT ...))` may. So the
//! second such subquery is put in one pair of brackets that count, the third in two, and so on.
//!
//! A selected `(SELECT count(*) ...)` would also be taken for the query's own `count(*)`, and a
//! `(SELECT n ...)` for its table's `n`. So within its own query, every subquery that gives a value
//! has a name that nothing else has. It gets its usual one back in the answer, or when the query is
//! read as a table.

use std::collections::HashSet;
use std::convert::Infallible;
use std::mem::replace;
use std::ops::ControlFlow::{self, Continue};
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::logical_expr::{Expr as Term, LogicalPlan, Projection};
use datafusion::sql::sqlparser::ast::{
    Expr, OrderBy, Query, SetExpr, Statement, Value, VisitorMut,
};
use skyweave_query::walk::VisitMut;

use super::names::{NAMED, OF_SUBQUERY, call, named_as_subquery};
use super::sorts::takes_many_rows;

pub(crate) fn name_subqueries_apart(statement: &mut Statement) {
    let Continue(()) = statement.visit(&mut Queries);
}

/// The same `table`, in which each subquery has its usual name, unless another column has that.
pub(crate) fn show_usual_names(table: LogicalPlan) -> Result<LogicalPlan> {
    let schema = table.schema().clone();
    let names = schema.fields().iter().map(|field| field.name());
    if !names.clone().any(|name| name.contains(OF_SUBQUERY)) {
        return Ok(table);
    }
    let mut taken: HashSet<_> = names.map(|name| name.to_lowercase()).collect();
    let columns = schema.columns().into_iter().map(|column| {
        let (relation, usual) = (column.relation.clone(), column.name.replace(OF_SUBQUERY, ""));
        match taken.insert(usual.to_lowercase()) {
            true => Term::Column(column).alias_qualified(relation, usual),
            false => Term::Column(column),
        }
    });
    Projection::try_new(columns.collect(), Arc::new(table)).map(LogicalPlan::Projection)
}

struct Queries;

impl VisitorMut for Queries {
    type Break = Infallible;

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        name_apart_in(&mut query.body, &mut query.order_by)
    }
}

fn name_apart_in(body: &mut SetExpr, order: &mut Option<OrderBy>) -> ControlFlow<Infallible> {
    match body {
        SetExpr::SetOperation { left, right, .. } => {
            name_apart_in(left, &mut None)?;
            name_apart_in(right, &mut None)
        }
        SetExpr::Select(select) => {
            let mut subqueries = Subqueries { are_columns: true, ..Subqueries::default() };
            select.projection.visit(&mut subqueries)?;
            select.named_window.visit(&mut subqueries)?;
            select.group_by.visit(&mut subqueries)?;
            subqueries.are_columns = false;
            select.having.visit(&mut subqueries)?;
            select.qualify.visit(&mut subqueries)?;
            select.distinct.visit(&mut subqueries)?;
            order.visit(&mut subqueries)
        }
        _ => Continue(()),
    }
}

#[derive(Default)]
struct Subqueries {
    /// Whether this clause makes columns. In any other, only aggregates and windows have names.
    are_columns: bool,
    open_calls: usize,
    open_subqueries: usize,
    seen: Vec<Expr>,
}

pub(super) fn has_own_subquery(value: &Expr) -> bool {
    use Expr::{AllOp, AnyOp, Exists, InSubquery, Subquery};
    matches!(value, Subquery(_) | InSubquery { .. } | Exists { .. } | AnyOp { .. } | AllOp { .. })
}

impl VisitorMut for Subqueries {
    type Break = Infallible;

    fn pre_visit_expr(&mut self, value: &mut Expr) -> ControlFlow<Infallible> {
        self.open_calls += usize::from(takes_many_rows(value));
        self.open_subqueries += usize::from(has_own_subquery(value));
        Continue(())
    }

    fn post_visit_expr(&mut self, value: &mut Expr) -> ControlFlow<Infallible> {
        self.open_calls -= usize::from(takes_many_rows(value));
        self.open_subqueries -= usize::from(has_own_subquery(value));
        if self.open_subqueries > 0 || !has_own_subquery(value) {
            return Continue(());
        }
        if (self.are_columns || self.open_calls > 0) && !self.seen.contains(value) {
            self.seen.push(value.clone());
        }
        let brackets = self.seen.iter().position(|seen| seen == value).unwrap_or(0);
        if matches!(value, Expr::Subquery(_)) {
            *value = named_as_subquery(replace(value, Expr::value(Value::Null)));
        }
        for _ in 0..brackets {
            *value = call(NAMED, [replace(value, Expr::value(Value::Null))]);
        }
        Continue(())
    }
}
