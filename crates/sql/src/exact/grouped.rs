//! Sorting the rows of a grouped query by a place, or by a value that has a name given by `AS` in it.
//!
//! DataFusion refuses `SELECT band, max(n) - 1 ... GROUP BY band ORDER BY 2`, because it can sort by
//! what is computed from groups only if that has an `AS`. So such a value is given its own name as one.
//!
//! In `SELECT -n AS n, n + 1 ... GROUP BY ALL ORDER BY n + 1`, it first rightly takes the key's `n`
//! for the selected one. But then it looks for a group with the name that the key would have if that
//! were the table's `n`. So within a key, each selected column gets a name that no group has.
//!
//! Only DataFusion knows what a value is called, and what a name means. So both are marked in the
//! syntax with an operator that nobody can write, and [`GroupedSorts`] is asked to plan that.

use std::convert::Infallible;
use std::mem::replace;
use std::ops::ControlFlow::{self, Continue};

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::Expr as Term;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Distinct, Expr, GroupByExpr, OrderBy, OrderByKind, Query, Select, SelectItem,
    SetExpr, Statement, Value, VisitMut, VisitorMut,
};

use super::names::named_as_selected;
use super::parts::OwnParts;
use super::rephrase::has_group_by;

const SORTED_BY_PLACE: &str = "(sorted by place)";
const COMPUTED_KEY: &str = "(computed key)";

/// This must be the last change to the syntax, for the others do not know its operators.
pub(crate) fn mark_grouped_sorts(statement: &mut Statement) {
    let Continue(()) = statement.visit(&mut Marking);
}

struct Marking;

impl VisitorMut for Marking {
    type Break = Infallible;

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = &mut query.order_by else {
            return Continue(());
        };
        let mut body = &mut *query.body;
        while let SetExpr::Query(in_brackets) = body {
            body = &mut in_brackets.body;
        }
        let SetExpr::Select(select) = body else { return Continue(()) };
        let has_aggregate = OwnParts::of(&select.projection).has_aggregate
            || OwnParts::of(&select.having).has_aggregate
            || OwnParts::of(keys).has_aggregate;
        if !has_group_by(select) && !has_aggregate {
            return Continue(());
        }
        mark_places(select, &Vec::from_iter(keys.iter().filter_map(|key| place_of(&key.expr))));
        // There, only a name by itself means something selected.
        if !matches!(select.distinct, Some(Distinct::On(_))) {
            let values = keys.iter_mut().map(|key| &mut key.expr);
            values
                .filter(|key| !matches!(key, Expr::Identifier(_) | Expr::Value(_)))
                .for_each(|key| mark(key, COMPUTED_KEY));
        }
        Continue(())
    }
}

/// The place in the select list, counted from 0, that a key such as `2` stands for.
pub(super) fn place_of(key: &Expr) -> Option<usize> {
    let Expr::Value(constant) = key else { return None };
    let Value::Number(digits, _) = &constant.value else { return None };
    digits.parse::<usize>().ok()?.checked_sub(1)
}

/// Marks each value without an `AS` that may be at one of `places`. After a `*`, any may be.
fn mark_places(select: &mut Select, places: &[usize]) {
    let is_by_all = matches!(select.group_by, GroupByExpr::All(_));
    let mut follows_star = false;
    for (place, item) in select.projection.iter_mut().enumerate() {
        follows_star |= matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..));
        let SelectItem::UnnamedExpr(value) = item else { continue };
        let may_be_meant = if follows_star { !places.is_empty() } else { places.contains(&place) };
        // A key of a `GROUP BY ALL` needs no `AS`, and with one a `HAVING` would not find it.
        if may_be_meant && (!is_by_all || OwnParts::of(value).takes_many_rows()) {
            mark(value, SORTED_BY_PLACE);
        }
    }
}

fn mark(value: &mut Expr, operator: &str) {
    let null = || Expr::value(Value::Null);
    let (left, right) = (Box::new(replace(value, null())), Box::new(null()));
    *value = Expr::BinaryOp { left, op: BinaryOperator::Custom(operator.to_owned()), right };
}

/// Plans the operators that [`mark_grouped_sorts`] has put in.
#[derive(Debug)]
pub(crate) struct GroupedSorts;

impl ExprPlanner for GroupedSorts {
    fn plan_binary_op(
        &self,
        marked: RawBinaryExpr,
        in_sight: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        Ok(match &marked.op {
            BinaryOperator::Custom(operator) if operator == SORTED_BY_PLACE => {
                PlannerResult::Planned(with_own_name(marked.left))
            }
            BinaryOperator::Custom(operator) if operator == COMPUTED_KEY => {
                PlannerResult::Planned(name_selected_apart(marked.left, in_sight)?)
            }
            _ => PlannerResult::Original(marked),
        })
    }
}

fn with_own_name(value: Term) -> Term {
    if matches!(value, Term::Column(_) | Term::Alias(_)) {
        return value;
    }
    let name = value.schema_name().to_string();
    value.alias(name)
}

/// Of the columns `in_sight` of a `key`, only those that the query computes belong to no table.
fn name_selected_apart(key: Term, in_sight: &DFSchema) -> Result<Term> {
    let is_selected =
        |name: &str| in_sight.iter().any(|(table, field)| table.is_none() && field.name() == name);
    let renamed = key.transform_up(|part| match &part {
        Term::Column(column) if column.relation.is_none() && is_selected(&column.name) => {
            Ok(Transformed::yes(named_as_selected(part)))
        }
        _ => Ok(Transformed::no(part)),
    });
    Ok(renamed?.data)
}
