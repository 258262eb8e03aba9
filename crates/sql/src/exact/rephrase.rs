//! Writing a few ordinary forms in another way, which DataFusion does not misread.

use std::convert::Infallible;
use std::mem::replace;
use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::sql::sqlparser::ast::{
    CastKind, CharacterLength, DataType, Distinct, Expr, Function, FunctionArg, FunctionArgExpr,
    FunctionArguments, GroupByExpr, NamedWindowExpr, OrderBy, OrderByKind, Query, Select,
    SelectItem, SetExpr, Statement, TableFactor, TypedString, UnaryOperator, Value, VisitorMut,
    WindowFrameBound, WindowFrameUnits, WindowSpec, WindowType,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use skyweave_error::{Error, Result};
use skyweave_query::plain_digits;
use skyweave_query::walk::{VisitMut, visit_expressions, visit_expressions_mut};

use super::alike::has_own_subquery;
use super::call;
use super::parts::OwnParts;
use super::using::for_bare_names;

/// The name of [`NumberFunction::RangeKey`](skyweave_query::NumberFunction::RangeKey).
pub(crate) const RANGE_KEY: &str = "range_key";

const RANKS: [&str; 4] = ["row_number", "rank", "dense_rank", "ntile"];

pub(crate) fn rephrase(statement: &mut Statement) -> Result<()> {
    statement.visit(&mut Rephrasing).break_value().map_or(Ok(()), Err)
}

/// DataFusion's ranks are unsigned, and an unsigned integer divided by a constant is a decimal.
///
/// This must follow [`name_apart`](super::name_apart), or the casts would show in the columns' names.
pub(crate) fn sign_ranks(statement: &mut Statement) {
    let Continue(()) = visit_expressions_mut(statement, |value| {
        if let Expr::Function(Function { name, over: Some(_), .. }) = value
            && let Some(name) = name.0.last().and_then(|part| part.as_ident())
            && RANKS.iter().any(|rank| rank.eq_ignore_ascii_case(&name.value))
        {
            let expr = Box::new(replace(value, Expr::value(Value::Null)));
            let (kind, data_type) = (CastKind::Cast, DataType::BigInt(None));
            *value = Expr::Cast { kind, expr, data_type, array: false, format: None };
        }
        Continue::<Infallible>(())
    });
}

/// Makes `(SELECT ...) ORDER BY n` into `(SELECT ... ORDER BY n)`, unless it has an order or a limit
/// inside already. The later steps then see the keys beside the tables and columns that they name.
pub(crate) fn move_order_into_brackets(statement: &mut Statement) {
    let Continue(()) = statement.visit(&mut Brackets);
}

struct Brackets;

impl VisitorMut for Brackets {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        if let SetExpr::Query(inner) = &mut *query.body
            && query.order_by.is_some()
            && inner.order_by.is_none()
            && inner.limit_clause.is_none()
            // One of its tables could hide a table that a subquery among the keys reads.
            && inner.with.is_none()
        {
            inner.order_by = query.order_by.take();
            inner.limit_clause = query.limit_clause.take();
        }
        Continue(())
    }
}

struct Rephrasing;

impl VisitorMut for Rephrasing {
    type Break = Error;

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        for definition in &mut select.named_window {
            if let NamedWindowExpr::WindowSpec(window) = &mut definition.1 {
                guard_range_key(window);
            }
        }
        if matches!(select.group_by, GroupByExpr::All(_))
            && let Some(keys) = places_of_keys(&select.projection)
        {
            select.group_by = GroupByExpr::Expressions(keys, Vec::new());
        }
        Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        sort_by_places(query);
        count_ones(query);
        shield_right_sides(&mut query.body).map_or_else(Break, Continue)
    }

    fn post_visit_expr(&mut self, value: &mut Expr) -> ControlFlow<Error> {
        let take = |value: &mut Expr| replace(value, Expr::value(Value::Null));
        match value {
            // Only the first part of `-INTERVAL '1 day 2 hours'` would be negated.
            Expr::UnaryOp { op: UnaryOperator::Minus, expr }
                if matches!(**expr, Expr::Interval(_)) =>
            {
                **expr = Expr::Nested(Box::new(take(expr)));
            }
            Expr::Function(Function { over: Some(WindowType::WindowSpec(window)), .. }) => {
                guard_range_key(window);
            }
            // The number would be a double on its way, and so gain or lose digits.
            Expr::Cast { expr, data_type: DataType::Decimal(_) | DataType::Numeric(_), .. } => {
                if let Some(digits) = plain_digits(expr) {
                    **expr = Expr::value(Value::SingleQuotedString(digits));
                }
            }
            // The length in `VARCHAR(3)` would be passed over.
            Expr::Cast { data_type, .. } | Expr::TypedString(TypedString { data_type, .. }) => {
                if let DataType::Char(Some(length)) | DataType::Varchar(Some(length)) = data_type
                    && let CharacterLength::IntegerLength { length, .. } = *length
                {
                    let length = Expr::value(Value::Number(length.to_string(), false));
                    *value = call("left", [take(value), length]);
                }
            }
            _ => {}
        }
        Continue(())
    }
}

/// Replaces each key of an `ORDER BY` that is a name given by `AS` with its place in the select list.
///
/// If two of a subquery's tables had that name too, it would be looked for in the query around.
/// Likewise for a computed key that a `DISTINCT` selects, which DataFusion would say is not selected,
/// and for a selected key with a subquery, which beside a `GROUP BY` it could take for an aggregate.
fn sort_by_places(query: &mut Query) {
    let (SetExpr::Select(select), Some(OrderBy { kind: OrderByKind::Expressions(keys), .. })) =
        (&*query.body, &mut query.order_by)
    else {
        return;
    };
    if matches!(select.distinct, Some(Distinct::On(_))) {
        return;
    }
    // The places after a `*` are not known yet.
    let items = select.projection.iter().map_while(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } => Some((expr, Some(&alias.value))),
        SelectItem::UnnamedExpr(expr) => Some((expr, None)),
        _ => None,
    });
    for key in keys {
        let may_be_misread = select.distinct == Some(Distinct::Distinct)
            || has_group_by(select) && has_subquery(&key.expr);
        let needs_place = may_be_misread && !uses_alias(&mut key.expr, select);
        let place = items.clone().position(|(value, alias)| match &key.expr {
            Expr::Identifier(name) => alias == Some(&name.value),
            Expr::Value(_) => false,
            key => needs_place && key == value,
        });
        if let Some(place) = place {
            key.expr = Expr::value(Value::Number((place + 1).to_string(), false));
        }
    }
}

/// DataFusion gives `count(*) AS n` two names, and a `DISTINCT` then cannot be sorted by it.
/// `count(1) AS n` has only one.
fn count_ones(query: &mut Query) {
    fn replace_star(value: &mut Expr) -> bool {
        let Expr::Function(Function { args: FunctionArguments::List(list), .. }) = value else {
            return false;
        };
        let [FunctionArg::Unnamed(star @ FunctionArgExpr::Wildcard)] = &mut list.args[..] else {
            return false;
        };
        *star = Expr::value(Value::Number("1".into(), false)).into();
        true
    }
    let (SetExpr::Select(select), Some(OrderBy { kind: OrderByKind::Expressions(keys), .. })) =
        (&mut *query.body, &mut query.order_by)
    else {
        return;
    };
    if select.distinct != Some(Distinct::Distinct) {
        return;
    }
    let mut has_count = false;
    for item in &mut select.projection {
        if let SelectItem::ExprWithAlias { expr, .. } = item {
            has_count |= replace_star(expr);
        }
    }
    for key in keys.iter_mut().filter(|key| has_count && !has_subquery(&key.expr)) {
        let Continue(()) = visit_expressions_mut(&mut key.expr, |part| {
            replace_star(part);
            Continue::<Infallible>(())
        });
    }
}

pub(super) fn has_subquery(value: &Expr) -> bool {
    let look = |part: &Expr| if has_own_subquery(part) { Break(()) } else { Continue(()) };
    visit_expressions(value, look).is_break()
}

pub(super) fn has_group_by(select: &Select) -> bool {
    !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty())
}

/// Whether a sort `key` has a name given by `AS`. The same text means something else in `select`.
pub(super) fn uses_alias(key: &mut Expr, select: &Select) -> bool {
    let mut is_found = false;
    for_bare_names(key, &mut |name| {
        is_found |= select.projection.iter().any(|item| {
            matches!(item, SelectItem::ExprWithAlias { alias, .. } if alias.value == name.value)
        });
        None
    });
    is_found
}

/// The keys of a `GROUP BY ALL` by their places, if one has an `AS`. DataFusion would group by that
/// name, and then not find the key itself in a `HAVING` or an `ORDER BY`.
///
/// Beside a `*` or a window, it is left to DataFusion to say which the keys are.
fn places_of_keys(items: &[SelectItem]) -> Option<Vec<Expr>> {
    let (mut places, mut has_alias) = (Vec::new(), false);
    for (place, item) in items.iter().enumerate() {
        let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item else {
            return None;
        };
        let parts = OwnParts::of(expr);
        if parts.has_window {
            return None;
        }
        if !parts.has_aggregate {
            has_alias |= matches!(item, SelectItem::ExprWithAlias { .. });
            places.push(Expr::value(Value::Number((place + 1).to_string(), false)));
        }
    }
    has_alias.then_some(places)
}

/// DataFusion adds the offsets of a `RANGE` to its key in the key's own type. Where that overflows,
/// the frame takes in rows that are outside it, so the key is first given to [`RANGE_KEY`].
fn guard_range_key(WindowSpec { order_by, window_frame, .. }: &mut WindowSpec) {
    let ([key], Some(frame)) = (&mut order_by[..], window_frame) else { return };
    let is_descending = key.options.asc == Some(false);
    let offset = |bound: &WindowFrameBound| match bound {
        WindowFrameBound::Preceding(offset) => Some((offset.clone()?, is_descending)),
        WindowFrameBound::Following(offset) => Some((offset.clone()?, !is_descending)),
        WindowFrameBound::CurrentRow => None,
    };
    let offsets =
        Vec::from_iter(frame.end_bound.iter().chain([&frame.start_bound]).filter_map(offset));
    if frame.units != WindowFrameUnits::Range || offsets.is_empty() {
        return;
    }
    let intervals = offsets.into_iter().filter(|(offset, _)| matches!(**offset, Expr::Interval(_)));
    let signed = intervals.map(|(interval, is_added)| match is_added {
        true => *interval,
        false => Expr::UnaryOp { op: UnaryOperator::Minus, expr: Box::new(Expr::Nested(interval)) },
    });
    key.expr = call(RANGE_KEY, [key.expr.clone()].into_iter().chain(signed));
}

/// The right side of a `UNION` or its like is given the left's names for what it computes, and would
/// then sort by those. In a subquery it keeps its own.
fn shield_right_sides(body: &mut SetExpr) -> Result<()> {
    let SetExpr::SetOperation { left, right, .. } = body else { return Ok(()) };
    shield_right_sides(left)?;
    shield_right_sides(right)?;
    if looks_up_names(right) {
        *right = select_all_from(plain_query(*right.clone()), "")?.body;
    }
    Ok(())
}

fn looks_up_names(side: &SetExpr) -> bool {
    match side {
        SetExpr::Select(select) => matches!(select.distinct, Some(Distinct::On(_))),
        SetExpr::Query(query) => {
            query.with.is_some() || query.order_by.is_some() || looks_up_names(&query.body)
        }
        SetExpr::SetOperation { left, .. } => looks_up_names(left),
        _ => false,
    }
}

/// `SELECT * FROM (rows) alias`.
pub(super) fn select_all_from(rows: Query, alias: &str) -> Result<Query> {
    let text = format!("SELECT * FROM (SELECT 1) {alias}");
    let parser = Parser::new(&GenericDialect).try_with_sql(&text);
    let mut around = parser.and_then(|mut parser| parser.parse_query()).map_err(Error::internal)?;
    if let SetExpr::Select(select) = &mut *around.body
        && let TableFactor::Derived { subquery, .. } = &mut select.from[0].relation
    {
        **subquery = rows;
    }
    Ok(*around)
}

/// A query with no clause but its body.
pub(crate) fn plain_query(body: SetExpr) -> Query {
    Query {
        with: None,
        body: Box::new(body),
        order_by: None,
        limit_clause: None,
        fetch: None,
        locks: Vec::new(),
        for_clause: None,
        settings: None,
        format_clause: None,
        pipe_operators: Vec::new(),
    }
}
