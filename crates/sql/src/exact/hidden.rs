//! Sorting by a table's column whose name is also given to something selected.
//!
//! For `SELECT round(mag) AS mag FROM a ORDER BY a.mag`, DataFusion would put `a.mag` beside the
//! selected `mag`, and then refuse to have both. So the key is selected here under a name of its own,
//! and is left out again once the rows are sorted.

use std::convert::Infallible;
use std::ops::ControlFlow::{self, Break, Continue};
use std::ptr;

use datafusion::sql::sqlparser::ast::{
    Distinct, ExcludeSelectItem, Expr, GroupByExpr, Ident, Query, Select, SelectItem, SetExpr,
    Statement, Visitor, VisitorMut,
};
use skyweave_error::{Error, Result};
use skyweave_query::walk::{Visit, VisitMut};

use super::decoys::select_decoys;
use super::rephrase::select_all_from;
use super::sorts::takes_many_rows;
use super::unnamed::tables_of;
use super::using::name_of;

/// It has a character that Unicode never assigns, so that no honest column is called so.
pub(super) const SORT_KEY: &str = "(sort key\u{ffff} ";

/// The outermost query keeps its keys, and whoever reads it must leave out each that [`is_sort_key`].
pub(crate) fn select_hidden_sort_keys(statement: &mut Statement) -> Result<()> {
    let Statement::Query(query) = statement else { return Ok(()) };
    let mut keys = Keys { in_order: vec![ptr::from_ref(&**query)] };
    VisitMut::visit(query, &mut keys).break_value().map_or(Ok(()), Err)
}

pub(crate) fn is_sort_key(column: &str) -> bool {
    column.starts_with(SORT_KEY)
}

struct Keys {
    /// The queries whose order is still needed, and would be lost if they became subqueries.
    in_order: Vec<*const Query>,
}

impl VisitorMut for Keys {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        if let SetExpr::Query(in_brackets) = &*query.body {
            self.in_order.push(ptr::from_ref(&**in_brackets));
        }
        Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        select_decoys(query).map_or_else(Break, Continue)?;
        select_keys(query);
        if self.in_order.pop_if(|last| ptr::eq(*last, query)).is_some() {
            return Continue(());
        }
        leave_out_keys(query).map_or_else(Break, Continue)
    }
}

fn select_keys(query: &mut Query) {
    let SetExpr::Select(select) = &mut *query.body else { return };
    // One more column would change which rows are distinct.
    if matches!(select.distinct, Some(Distinct::Distinct | Distinct::On(_))) {
        return;
    }
    let mut columns = Columns::default();
    let Continue(()) = Visit::visit(&query.order_by, &mut columns);
    for (number, path) in columns.found.into_iter().enumerate() {
        let is_path_start = |table: &Ident| table.value == path[0].value;
        let is_of_table = tables_of(select).iter().filter_map(|it| name_of(it)).any(is_path_start);
        if needs_selecting(&path, is_of_table, select) {
            let alias = Ident::new(format!("{SORT_KEY}{number})"));
            let expr = Expr::CompoundIdentifier(path);
            select.projection.push(SelectItem::ExprWithAlias { expr, alias });
        }
    }
}

/// Whether an alias hides the column at `path`, which `select` could select but does not.
fn needs_selecting(path: &[Ident], is_of_table: bool, select: &Select) -> bool {
    let Some(name) = path.last().map(|name| &name.value) else { return false };
    let (mut is_hidden, mut is_selected) = (false, false);
    for item in &select.projection {
        if let SelectItem::ExprWithAlias { expr, alias } = item {
            is_hidden |= alias.value == *name
                && !matches!(expr, Expr::Identifier(own) if own.value == *name);
            // The path may also lead to a field of a selected struct.
            is_selected |= matches!(expr, Expr::CompoundIdentifier(own) if own == path)
                || !is_of_table && alias.value == path[0].value && last_name(expr).is_some();
        }
    }
    let is_this_column = |key: &Expr| match key {
        Expr::Identifier(own) => own.value == *name,
        Expr::CompoundIdentifier(own) => {
            own.iter().map(|part| &part.value).eq(path.iter().map(|part| &part.value))
        }
        _ => false,
    };
    let is_allowed = match &select.group_by {
        GroupByExpr::Expressions(keys, _) => keys.is_empty() || keys.iter().any(is_this_column),
        GroupByExpr::All(_) => false,
    };
    is_hidden && !is_selected && is_allowed
}

fn last_name(value: &Expr) -> Option<&String> {
    match value {
        Expr::Identifier(name) => Some(&name.value),
        Expr::CompoundIdentifier(path) => path.last().map(|name| &name.value),
        _ => None,
    }
}

/// Makes `query` into `SELECT * EXCLUDE (its keys) FROM (query)`, if it has any.
fn leave_out_keys(query: &mut Query) -> Result<()> {
    let mut body = &*query.body;
    while let SetExpr::Query(in_brackets) = body {
        body = &in_brackets.body;
    }
    let SetExpr::Select(select) = body else { return Ok(()) };
    let keys = Vec::from_iter(select.projection.iter().filter_map(|item| match item {
        SelectItem::ExprWithAlias { alias, .. } if is_sort_key(&alias.value) => {
            Some(alias.clone().into())
        }
        _ => None,
    }));
    if !keys.is_empty() {
        *query = select_all_from(query.clone(), "")?;
        if let SetExpr::Select(around) = &mut *query.body
            && let [SelectItem::Wildcard(options)] = &mut around.projection[..]
        {
            options.opt_exclude = Some(ExcludeSelectItem::Multiple(keys));
        }
    }
    Ok(())
}

/// Finds the columns that are written with their table's name, outside any aggregate, window or subquery.
#[derive(Default)]
struct Columns {
    found: Vec<Vec<Ident>>,
    depth: usize,
}

impl Visitor for Columns {
    type Break = Infallible;

    fn pre_visit_expr(&mut self, value: &Expr) -> ControlFlow<Infallible> {
        if let (0, Expr::CompoundIdentifier(path)) = (self.depth, value) {
            self.found.push(path.clone());
        }
        self.depth += usize::from(takes_many_rows(value));
        Continue(())
    }

    fn post_visit_expr(&mut self, value: &Expr) -> ControlFlow<Infallible> {
        self.depth -= usize::from(takes_many_rows(value));
        Continue(())
    }

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<Infallible> {
        self.depth += 1;
        Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<Infallible> {
        self.depth -= 1;
        Continue(())
    }
}
