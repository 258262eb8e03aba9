//! Sorting the rows of a grouped query by a place.
//!
//! DataFusion refuses `SELECT band, max(n) - 1 ... GROUP BY band ORDER BY 2`, because it can sort by
//! what is computed from groups only if that has an `AS`. So such a value is given its own name as one.
//!
//! Only DataFusion knows what a value is called. So it is marked in the syntax with an operator
//! that nobody can write, and [`GroupedSorts`] is asked to plan that.

use std::convert::Infallible;
use std::mem::replace;
use std::ops::ControlFlow::{self, Continue};

use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::Expr as Term;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, GroupByExpr, OrderBy, OrderByKind, Query, Select, SelectItem, SetExpr,
    Statement, Value, VisitorMut,
};
use skyweave_query::walk::VisitMut;

use super::parts::OwnParts;
use super::rephrase::has_group_by;

const SORTED_BY_PLACE: &str = "(sorted by place)";

/// This must be the last change to the syntax, for the others do not know its operator.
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
            mark(value);
        }
    }
}

fn mark(value: &mut Expr) {
    let null = || Expr::value(Value::Null);
    let (left, right) = (Box::new(replace(value, null())), Box::new(null()));
    *value = Expr::BinaryOp { left, op: BinaryOperator::Custom(SORTED_BY_PLACE.into()), right };
}

/// Plans the operator that [`mark_grouped_sorts`] has put in.
#[derive(Debug)]
pub(crate) struct GroupedSorts;

impl ExprPlanner for GroupedSorts {
    fn plan_binary_op(
        &self,
        marked: RawBinaryExpr,
        _: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        Ok(match &marked.op {
            BinaryOperator::Custom(operator) if operator == SORTED_BY_PLACE => {
                PlannerResult::Planned(with_own_name(marked.left))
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
