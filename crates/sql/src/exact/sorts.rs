//! Keeping a part of an `ORDER BY` from being taken for a selected column.
//!
//! DataFusion replaces each part of a sort key by the selected column of the same name. It names a
//! subquery after its column, so `ORDER BY avg(mag) - (SELECT avg(mag) FROM t)` would sort by zero.
//! The name of an `IN`, `EXISTS`, `ANY` or `ALL` leaves its subquery out altogether. And in
//! `SELECT max(mag) AS mag ... ORDER BY max(mag)`, it would take the maximum of the maximum.

use std::convert::Infallible;
use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::common::Result as SqlResult;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, GroupByExpr, Ident,
    OrderBy, OrderByKind, Query, Select, SelectItem, SetExpr, Statement, Value, VisitorMut,
};
use skyweave_error::{Error, Result, invalid};
use skyweave_query::carry;
use skyweave_query::walk::{VisitMut, visit_expressions, visit_expressions_mut};

use super::grouped::place_of;
use super::hidden::SORT_KEY;
use super::names::{NAMED, call};
use super::parts::OwnParts;
use super::rephrase::{has_group_by, has_subquery, select_all_from, uses_alias};
use crate::tables::{Kind, find_function};

pub(crate) fn name_subqueries_in_sorts(statement: &mut Statement) -> Result<()> {
    statement.visit(&mut Sorts).break_value().map_or(Ok(()), Err)
}

/// DataFusion adds a sort key that a `UNION` does not select to those of its sides that have such a
/// column. The sides then differ in width, and the later steps would panic.
pub(crate) fn check_unions_line_up(plan: &LogicalPlan) -> SqlResult<()> {
    let width = |rows: &LogicalPlan| rows.schema().fields().len();
    let check = |operator: &LogicalPlan| match operator {
        LogicalPlan::Union(union) if union.inputs.iter().any(|it| width(it) != width(operator)) => {
            Err(carry(invalid!(
                "the ORDER BY of a UNION can use only the columns of its answer; select the key on every side, and name it with AS"
            )))
        }
        _ => Ok(TreeNodeRecursion::Continue),
    };
    plan.apply_with_subqueries(check).map(drop)
}

struct Sorts;

impl VisitorMut for Sorts {
    type Break = Error;

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = &mut query.order_by else {
            return Continue(());
        };
        if keys.iter().any(|key| is_computed(&key.expr)) {
            check_aliases_unlike_groups(&query.body)?;
        }
        if let SetExpr::Select(select) = &mut *query.body {
            keys.iter_mut().for_each(|key| select_if_beside_a_star(&mut key.expr, select));
        }
        let grouped = query.body.as_select().filter(|select| has_group_by(select));
        let groups = grouped.map(groups_with_subqueries).unwrap_or_default();
        let mut subqueries = Subqueries { groups, ..Subqueries::default() };
        keys.iter_mut().try_for_each(|key| {
            if computes(&query.body, &key.expr) {
                return match grouped.is_some_and(|select| goes_by_name(&mut key.expr, select)) {
                    true => key.expr.visit(&mut subqueries),
                    false => Continue(()),
                };
            }
            key.expr.visit(&mut subqueries)?;
            visit_expressions_mut(&mut key.expr, |part| name_apart_from_aliases(part, &query.body))
        })
    }
}

/// DataFusion calls `max(id)` by the name `max(t.id)`, and would sort by an alias that is spelled so.
/// The argument is therefore put in more brackets than any such alias has.
fn name_apart_from_aliases(value: &mut Expr, body: &SetExpr) -> ControlFlow<Error> {
    const MOST_BRACKETS: usize = 8;
    let SetExpr::Select(select) = body else { return Continue(()) };
    if !takes_many_rows(value) || computes(body, value) {
        return Continue(());
    }
    let Expr::Function(Function { name, args: FunctionArguments::List(list), over, .. }) = value
    else {
        return Continue(());
    };
    // It goes by the function's own name, which for `mean` is `avg`.
    let Ok((own_name, _)) = find_function(&name.to_string(), over.is_some()) else {
        return Continue(());
    };
    let start = format!("{own_name}(");
    let brackets_of_a_twin = |item: &SelectItem| {
        let SelectItem::ExprWithAlias { alias: Ident { value: alias, .. }, .. } = item else {
            return None;
        };
        // Such a name has a window's frame in it, or else a column's table or a constant's type.
        let rest = alias.strip_prefix(&start)?;
        let may_be_twin =
            if over.is_some() { rest.contains(" BETWEEN ") } else { rest.contains(['.', '(']) };
        may_be_twin.then(|| alias.matches('(').count())
    };
    let Some(brackets) = select.projection.iter().filter_map(brackets_of_a_twin).max() else {
        return Continue(());
    };
    if let [FunctionArg::Unnamed(star @ FunctionArgExpr::Wildcard)] = &mut list.args[..] {
        *star = Expr::value(Value::Number("1".into(), false)).into();
    }
    match list.args.first_mut() {
        Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)))
            if brackets <= MOST_BRACKETS =>
        {
            *argument = (0..brackets).fold(argument.clone(), |inner, _| call(NAMED, [inner]));
            Continue(())
        }
        _ => Break(invalid!(
            "a name given by AS could be taken for the {start}...) in the ORDER BY; choose one without brackets"
        )),
    }
}

/// A key of a `GROUP BY` has such a name too, as `abs(t.n)`, and must be written alike wherever it
/// stands. So if it is not selected, an alias that could be its name is refused.
fn check_aliases_unlike_groups(body: &SetExpr) -> ControlFlow<Error> {
    let SetExpr::Select(select) = body else { return Continue(()) };
    let GroupByExpr::Expressions(groups, _) = &select.group_by else { return Continue(()) };
    let aliases = Vec::from_iter(select.projection.iter().filter_map(|item| match item {
        SelectItem::ExprWithAlias { alias, .. } if alias.value.contains(['(', ' ']) => Some(alias),
        _ => None,
    }));
    let mut unselected = groups.iter().filter(|key| is_computed(key) && !selects(select, key));
    unselected.try_for_each(|key| {
        visit_expressions(key, |part| {
            let column = match part {
                Expr::Identifier(name) => Some(name),
                Expr::CompoundIdentifier(parts) => parts.last(),
                _ => None,
            };
            let Some(ending) = column.map(|name| format!(".{}", name.value)) else {
                return Continue(());
            };
            match aliases.iter().find(|alias| alias.value.contains(&ending)) {
                Some(alias) => Break(invalid!(
                    "the name '{:.80}' could be taken for a key of the GROUP BY; choose one without a dot",
                    alias.value
                )),
                None => Continue(()),
            }
        })
    })
}

pub(super) fn is_computed(value: &Expr) -> bool {
    !matches!(value, Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Value(_))
}

fn selects(select: &Select, key: &Expr) -> bool {
    select.projection.iter().any(|item| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => expr == key,
        _ => false,
    })
}

/// Whether `body` selects or groups by `key`, which is then found by what it is, not by its name.
fn computes(body: &SetExpr, key: &Expr) -> bool {
    let SetExpr::Select(select) = body else { return false };
    selects(select, key)
        || matches!(&select.group_by, GroupByExpr::Expressions(groups, _) if groups.contains(key))
}

/// Whether DataFusion would look for the parts of `key` by their names, though a grouped `select`
/// has the same text. One with a subquery and no `AS` is left here only if it follows a `*`.
fn goes_by_name(key: &mut Expr, select: &Select) -> bool {
    let is_unnamed = |item: &SelectItem| matches!(item, SelectItem::UnnamedExpr(it) if it == key);
    let is_group =
        matches!(&select.group_by, GroupByExpr::Expressions(groups, _) if groups.contains(key));
    let is_distinct = matches!(select.distinct, Some(Distinct::Distinct | Distinct::On(_)));
    !is_group && !is_distinct && select.projection.iter().any(is_unnamed) || uses_alias(key, select)
}

/// The places after a `*` are not known yet, so a value there may or may not be a key of the groups.
/// A sort `key` that computes with such a value is selected too, and is then right in either case.
fn select_if_beside_a_star(key: &mut Expr, select: &mut Select) {
    let value_of = |item: &SelectItem| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
            Some(expr.clone())
        }
        _ => None,
    };
    let GroupByExpr::Expressions(groups, _) = &select.group_by else { return };
    let has_places = groups.iter().any(|group| place_of(group).is_some());
    if !has_places || !has_subquery(key) || selects(select, key) || uses_alias(key, select) {
        return;
    }
    let after_star = select.projection.iter().map(value_of).skip_while(Option::is_some).flatten();
    let unknown = Vec::from_iter(after_star.filter(has_subquery));
    let find = |part: &Expr| if unknown.contains(part) { Break(()) } else { Continue(()) };
    let changes_no_row = || match select.distinct {
        Some(Distinct::On(_)) => false,
        Some(Distinct::Distinct) => {
            follows_from(key, &Vec::from_iter(select.projection.iter().filter_map(value_of)))
        }
        _ => true,
    };
    if visit_expressions(key, find).is_break() && changes_no_row() {
        let alias = Ident::new(format!("{SORT_KEY}at {})", select.projection.len()));
        let expr = std::mem::replace(key, Expr::Identifier(alias.clone()));
        select.projection.push(SelectItem::ExprWithAlias { expr, alias });
    }
}

/// Whether rows that agree in all these `values` must agree in `key` too.
fn follows_from(key: &Expr, values: &[Expr]) -> bool {
    let follows = |part: &Expr| follows_from(part, values);
    values.contains(key)
        || match key {
            Expr::Value(_) => true,
            Expr::Nested(expr) | Expr::UnaryOp { expr, .. } | Expr::Cast { expr, .. } => follows(expr),
            Expr::BinaryOp { left, right, .. } => follows(left) && follows(right),
            Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) => {
                matches!(find_function(&name.to_string(), false), Ok((name, Kind::Scalar)) if name != "random")
                    && list.args.iter().all(|argument| {
                        matches!(argument, FunctionArg::Unnamed(FunctionArgExpr::Expr(it)) if follows(it))
                    })
            }
            _ => false,
        }
}

/// The keys of the `GROUP BY` that have a subquery, and that mean the same in an `ORDER BY`.
fn groups_with_subqueries(select: &Select) -> Vec<Expr> {
    let mut follows_star = false;
    let selected = select.projection.iter().enumerate().filter_map(|(place, item)| {
        let (value, alias) = match item {
            SelectItem::UnnamedExpr(expr) => (expr, None),
            SelectItem::ExprWithAlias { expr, alias } => (expr, Some(&alias.value)),
            _ => {
                follows_star = true;
                return None;
            }
        };
        let means_it = |key: &Expr| match key {
            Expr::Identifier(name) => alias == Some(&name.value),
            key => !follows_star && place_of(key) == Some(place),
        };
        let is_key = match &select.group_by {
            GroupByExpr::All(_) => !OwnParts::of(value).takes_many_rows(),
            GroupByExpr::Expressions(keys, _) => keys.iter().any(means_it),
        };
        is_key.then_some(value)
    });
    let written = match &select.group_by {
        GroupByExpr::All(_) => &[][..],
        GroupByExpr::Expressions(keys, _) => keys,
    };
    let keys = selected.chain(written).filter(|key| has_subquery(key)).cloned();
    keys.filter_map(|mut key| (!uses_alias(&mut key, select)).then_some(key)).collect()
}

/// Gives each subquery of a sort key a name of its own.
#[derive(Default)]
struct Subqueries {
    /// A part that is one of these must stay as it is, or it would not be found among the groups.
    groups: Vec<Expr>,
    /// For each open expression, whether it is one of the `groups`.
    are_groups: Vec<bool>,
    /// How many queries and groups are open.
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

    fn pre_visit_expr(&mut self, value: &mut Expr) -> ControlFlow<Error> {
        let is_group = self.open == 0 && self.groups.contains(value);
        self.are_groups.push(is_group);
        self.open += usize::from(is_group);
        Continue(())
    }

    fn post_visit_expr(&mut self, value: &mut Expr) -> ControlFlow<Error> {
        if self.are_groups.pop() == Some(true) {
            self.open -= 1;
            return Continue(());
        }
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

/// Offers each bare name inside an aggregate or a window of `clause` to be replaced with a longer one.
pub(super) fn qualify_arguments(
    clause: &mut impl VisitMut,
    qualify: &dyn Fn(&Ident) -> Option<Vec<Ident>>,
) {
    let Continue(()) = clause.visit(&mut Arguments { qualify, open_calls: 0, open_queries: 0 });
}

struct Arguments<'a> {
    qualify: &'a dyn Fn(&Ident) -> Option<Vec<Ident>>,
    open_calls: usize,
    open_queries: usize,
}

pub(super) fn takes_many_rows(value: &Expr) -> bool {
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
