//! Keeping a part of an `ORDER BY` from being taken for a selected column.
//!
//! DataFusion replaces each part of a sort key by the selected column of the same name. It names a
//! subquery after its column, so `ORDER BY avg(mag) - (SELECT avg(mag) FROM t)` would sort by zero.
//! The name of an `IN`, `EXISTS`, `ANY` or `ALL` leaves its subquery out altogether. And in
//! `SELECT max(mag) AS mag ... ORDER BY max(mag)`, it would take the maximum of the maximum.

use std::convert::Infallible;
use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, Ident, OrderBy, OrderByKind, Query, SelectItem, SetExpr, Statement,
    VisitMut, VisitorMut,
};
use skyweave_error::{Error, Result, invalid};

use super::rephrase::select_all_from;
use crate::tables::{Kind, find_function};

pub(crate) fn name_subqueries_in_sorts(statement: &mut Statement) -> Result<()> {
    statement.visit(&mut Sorts).break_value().map_or(Ok(()), Err)
}

struct Sorts;

impl VisitorMut for Sorts {
    type Break = Error;

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = &mut query.order_by else {
            return Continue(());
        };
        let mut subqueries = Subqueries::default();
        let mut keys = keys.iter_mut().filter(|key| !computes(&query.body, &key.expr));
        keys.try_for_each(|key| key.expr.visit(&mut subqueries))
    }
}

/// Whether `body` selects or groups by `key`, which is then found by what it is, not by its name.
fn computes(body: &SetExpr, key: &Expr) -> bool {
    let SetExpr::Select(select) = body else { return false };
    let is_key = |item: &SelectItem| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => expr == key,
        _ => false,
    };
    select.projection.iter().any(is_key)
        || matches!(&select.group_by, GroupByExpr::Expressions(groups, _) if groups.contains(key))
}

#[derive(Default)]
struct Subqueries {
    open: usize,
    named: usize,
}

impl VisitorMut for Subqueries {
    type Break = Error;

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        self.open += 1;
        Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        self.open -= 1;
        Continue(())
    }

    fn post_visit_expr(&mut self, value: &mut Expr) -> ControlFlow<Error> {
        match value {
            _ if self.open > 0 => Continue(()),
            Expr::Subquery(subquery) => {
                self.named += 1;
                let alias = format!(r#"AS sorted("subquery {}")"#, self.named);
                let renamed = select_all_from(*subquery.clone(), &alias);
                renamed.map(|renamed| **subquery = renamed).map_or_else(Break, Continue)
            }
            Expr::InSubquery { .. }
            | Expr::Exists { .. }
            | Expr::AnyOp { .. }
            | Expr::AllOp { .. } => Break(invalid!(
                "this subquery cannot stand in an ORDER BY; move it to the select list"
            )),
            _ => Continue(()),
        }
    }
}

/// Offers each bare name inside an aggregate or a window of `order` to be replaced with a longer one.
pub(super) fn qualify_arguments(
    order: &mut Option<OrderBy>,
    qualify: &dyn Fn(&Ident) -> Option<Vec<Ident>>,
) {
    let Continue(()) = order.visit(&mut Arguments { qualify, open_calls: 0, open_queries: 0 });
}

struct Arguments<'a> {
    qualify: &'a dyn Fn(&Ident) -> Option<Vec<Ident>>,
    open_calls: usize,
    open_queries: usize,
}

fn takes_many_rows(value: &Expr) -> bool {
    let Expr::Function(call) = value else { return false };
    let found = find_function(&call.name.to_string(), call.over.is_some());
    found.is_ok_and(|(_, kind)| kind != Kind::Scalar)
}

impl VisitorMut for Arguments<'_> {
    type Break = Infallible;

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.open_queries += 1;
        Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.open_queries -= 1;
        Continue(())
    }

    fn pre_visit_expr(&mut self, value: &mut Expr) -> ControlFlow<Infallible> {
        self.open_calls += usize::from(takes_many_rows(value));
        Continue(())
    }

    fn post_visit_expr(&mut self, value: &mut Expr) -> ControlFlow<Infallible> {
        self.open_calls -= usize::from(takes_many_rows(value));
        if let (1.., 0, Expr::Identifier(name)) = (self.open_calls, self.open_queries, &*value)
            && let Some(longer) = (self.qualify)(name)
        {
            *value = Expr::CompoundIdentifier(longer);
        }
        Continue(())
    }
}
