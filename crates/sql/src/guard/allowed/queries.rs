//! The clauses of a query, and of a `SELECT`.

use datafusion::sql::sqlparser::ast::{
    Cte, Distinct, Expr, GroupByExpr, LimitClause, Offset, OrderBy, OrderByExpr, OrderByKind,
    OrderByOptions, Query, Select, SelectFlavor, SelectItem, SelectItemQualifiedWildcardKind,
    SetExpr, SetOperator, SetQuantifier, Value, Values, WildcardAdditionalOptions, With,
};
use skyweave_error::Result;

use super::tables::{check_alias, check_joins};
use super::windows::check_definitions;
use super::{LEAVE_OUT, REWRITE, constant, is_number, refuse, refuse_any, refuse_text};
use crate::guard::order::has_distinct_on;
use crate::guard::text::read_only;

pub(super) fn check_query(query: &Query) -> Result<()> {
    let Query {
        with,
        body,
        order_by,
        limit_clause,
        fetch,
        locks,
        for_clause,
        settings,
        format_clause,
        pipe_operators,
    } = query;
    refuse_any([
        (fetch.is_some(), "FETCH", "write LIMIT"),
        (!locks.is_empty(), "FOR UPDATE or FOR SHARE", LEAVE_OUT),
        (for_clause.is_some(), "FOR JSON, FOR XML or FOR BROWSE", LEAVE_OUT),
        (settings.is_some(), "SETTINGS", LEAVE_OUT),
        (format_clause.is_some(), "FORMAT", LEAVE_OUT),
        (!pipe_operators.is_empty(), "pipe", "write a subquery"),
        // The outer order would choose the rows, in place of the inner one.
        (
            order_by.is_some() && matches!(**body, SetExpr::Query(_)) && has_distinct_on(body),
            "ORDER BY after a DISTINCT ON in brackets",
            "write 'SELECT * FROM (...) ORDER BY'",
        ),
    ])?;
    with.iter().try_for_each(check_with)?;
    order_by.iter().try_for_each(check_order)?;
    limit_clause.iter().try_for_each(check_limit)?;
    check_body(body)
}

fn check_with(With { with_token: _, recursive, cte_tables }: &With) -> Result<()> {
    refuse_any([(*recursive, "recursive WITH", "write its steps out")])?;
    for Cte { alias, query: _, from, materialized, closing_paren_token: _ } in cte_tables {
        refuse_any([
            (from.is_some(), "FROM before its SELECT", "write the SELECT first"),
            (materialized.is_some(), "MATERIALIZED", LEAVE_OUT),
        ])?;
        check_alias(alias)?;
    }
    Ok(())
}

fn check_order(order: &OrderBy) -> Result<()> {
    let OrderBy { kind: OrderByKind::Expressions(keys), interpolate: None } = order else {
        return refuse("ORDER BY ALL or INTERPOLATE", "list the columns");
    };
    for key in keys.iter().map(sort_key) {
        let key = key?;
        // Elsewhere `(2)` is a column, and whoever writes `'mag'` means one.
        let is_position = matches!(key, Expr::Value(_)) && is_number(key);
        if !is_position && constant(key).is_some_and(|key| *key != Value::Null) {
            return refuse("ORDER BY a constant", "write a column's name, or its bare number");
        }
    }
    Ok(())
}

/// What `key` sorts by.
pub(super) fn sort_key(key: &OrderByExpr) -> Result<&Expr> {
    let OrderByExpr { expr, options: OrderByOptions { asc: _, nulls_first: _ }, with_fill } = key;
    refuse_any([(with_fill.is_some(), "WITH FILL", LEAVE_OUT)]).map(|()| expr)
}

fn check_limit(limit: &LimitClause) -> Result<()> {
    match limit {
        LimitClause::LimitOffset {
            limit: _,
            offset: None | Some(Offset { value: _, rows: _ }),
            limit_by,
        } if limit_by.is_empty() => Ok(()),
        _ => refuse_text(limit, "write it as in 'LIMIT 10 OFFSET 20'"),
    }
}

fn check_body(body: &SetExpr) -> Result<()> {
    match body {
        SetExpr::Select(_)
        | SetExpr::Query(_)
        | SetExpr::Values(Values { explicit_row: _, value_keyword: false, rows: _ }) => Ok(()),
        SetExpr::SetOperation { left, op, set_quantifier, right } => {
            check_set_operation(*op, *set_quantifier)?;
            check_body(left).and_then(|()| check_body(right))
        }
        _ => Err(read_only()),
    }
}

fn check_set_operation(operator: SetOperator, quantifier: SetQuantifier) -> Result<()> {
    use SetOperator::{Except, Intersect, Union};
    use SetQuantifier as Q;
    match (operator, quantifier) {
        (Union | Intersect | Except, Q::None | Q::Distinct | Q::All)
        | (Union, Q::ByName | Q::AllByName | Q::DistinctByName) => Ok(()),
        _ => refuse(format!("{operator} {quantifier}").trim(), "write a plain EXCEPT or INTERSECT"),
    }
}

pub(super) fn check_select(select: &Select) -> Result<()> {
    let Select {
        select_token: _,
        optimizer_hints,
        distinct,
        select_modifiers,
        top,
        top_before_distinct: _,
        projection,
        exclude,
        into,
        from,
        lateral_views,
        prewhere,
        selection: _,
        connect_by,
        group_by,
        cluster_by,
        distribute_by,
        sort_by,
        having: _,
        named_window,
        qualify: _,
        window_before_qualify: _,
        value_table_mode,
        flavor,
    } = select;
    if into.is_some() {
        return Err(read_only());
    }
    refuse_any([
        (!optimizer_hints.is_empty() || select_modifiers.is_some(), "hint", LEAVE_OUT),
        (top.is_some(), "TOP outside ADQL", "write LIMIT"),
        (exclude.is_some(), "EXCLUDE after a list", "put it after the '*'"),
        (!lateral_views.is_empty(), "LATERAL VIEW", "write a join"),
        (prewhere.is_some(), "PREWHERE", "write WHERE"),
        (!connect_by.is_empty(), "CONNECT BY", "write its steps out as joins"),
        (!cluster_by.is_empty(), "CLUSTER BY", "write ORDER BY"),
        (!distribute_by.is_empty(), "DISTRIBUTE BY", LEAVE_OUT),
        (!sort_by.is_empty(), "SORT BY", "write ORDER BY"),
        (value_table_mode.is_some(), "SELECT AS STRUCT or VALUE", "list the columns"),
        (*flavor != SelectFlavor::Standard, "FROM before its SELECT", "write the SELECT first"),
    ])?;
    distinct.iter().try_for_each(check_distinct)?;
    projection.iter().try_for_each(check_item)?;
    from.iter().try_for_each(check_joins)?;
    check_groups(group_by, projection)?;
    check_definitions(named_window)
}

fn check_distinct(distinct: &Distinct) -> Result<()> {
    match distinct {
        Distinct::All | Distinct::Distinct => Ok(()),
        Distinct::On(keys) if keys.iter().all(|key| constant(key).is_none()) => Ok(()),
        Distinct::On(_) => refuse("DISTINCT ON a column's number", "write its name"),
    }
}

fn check_item(item: &SelectItem) -> Result<()> {
    match item {
        // In the standard, two strings in a row are one.
        SelectItem::ExprWithAlias { expr, alias }
            if alias.quote_style == Some('\'')
                && matches!(constant(expr), Some(Value::SingleQuotedString(_))) =>
        {
            refuse("string after a string", "write them as one, or the name in double quotes")
        }
        SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { expr: _, alias: _ } => Ok(()),
        SelectItem::Wildcard(options)
        | SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(_), options) => {
            match options {
                WildcardAdditionalOptions {
                    wildcard_token: _,
                    opt_exclude: _,
                    opt_ilike: None,
                    opt_except: None,
                    opt_replace: None,
                    opt_rename: None,
                    opt_alias: None,
                } => Ok(()),
                _ => refuse_text(item, "list the columns"),
            }
        }
        _ => refuse_text(item, REWRITE),
    }
}

fn check_groups(groups: &GroupByExpr, selected: &[SelectItem]) -> Result<()> {
    let is_constant = |item: &SelectItem| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, alias: _ } => {
            constant(expr).is_some()
        }
        _ => false,
    };
    let (GroupByExpr::Expressions(_, modifiers) | GroupByExpr::All(modifiers)) = groups;
    refuse_any([
        (!modifiers.is_empty(), "ROLLUP, CUBE or TOTALS", "write a UNION ALL of the groups"),
        // It would be taken for a key, and then a count of no rows would have no row.
        (
            matches!(groups, GroupByExpr::All(_)) && selected.iter().any(is_constant),
            "GROUP BY ALL beside a constant",
            "list the keys",
        ),
    ])
}
