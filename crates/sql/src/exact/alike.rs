//! Giving different names to the subqueries in a query's columns, aggregates, windows and groups.
//!
//! DataFusion names a subquery after its column, and calls every `IN` just that. It then refuses two
//! aggregates that differ only there, as `count(*) FILTER (WHERE id IN (SELECT ...))` may. So the
//! second such subquery is put in one pair of brackets that count, the third in two, and so on.
//!
//! Beside a `GROUP BY`, a key that is `(SELECT count(*) ...)` would also be taken for the query's own
//! `count(*)`, and be sorted by in its place. Likewise an `ORDER BY n` would take a selected
//! `(SELECT n ...)` for the table's column. So there the name says that it is a subquery's.

use std::convert::Infallible;
use std::mem::replace;
use std::ops::ControlFlow::{self, Continue};

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, OrderBy, Query, SelectItem, SetExpr, Statement, Value, VisitMut, VisitorMut,
};

use super::names::{NAMED, call, named_as_subquery};
use super::sorts::takes_many_rows;

pub(crate) fn name_subqueries_apart(statement: &mut Statement) {
    let Continue(()) = statement.visit(&mut Queries);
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
            let is_grouped =
                !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty());
            let has_bare_subquery = (select.projection.iter())
                .any(|item| matches!(item, SelectItem::UnnamedExpr(value) if is_subquery(value)));
            let may_be_mistaken = is_grouped || order.is_some() && has_bare_subquery;
            let mut subqueries =
                Subqueries { are_columns: true, may_be_mistaken, ..Subqueries::default() };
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
    /// Whether a subquery's usual name could be taken for something else's.
    may_be_mistaken: bool,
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
        if self.may_be_mistaken && matches!(value, Expr::Subquery(_)) {
            *value = named_as_subquery(replace(value, Expr::value(Value::Null)));
        }
        for _ in 0..brackets {
            *value = call(NAMED, [replace(value, Expr::value(Value::Null))]);
        }
        Continue(())
    }
}

fn is_subquery(value: &Expr) -> bool {
    match value {
        Expr::Nested(inner) => is_subquery(inner),
        other => matches!(other, Expr::Subquery(_)),
    }
}
