//! Keeping an alias out of the sort keys that DataFusion rewrites, if a column has the same name.
//!
//! In `SELECT n * 2, count(*) AS n ... GROUP BY n * 2 ORDER BY count(*) * 2`, DataFusion replaces
//! `count(*)` by its alias, and then takes the resulting `n * 2` for the selected group. It uses the
//! first alias that a value has. So the value is also selected in front of all the others, as a
//! hidden column whose name no table has.

use std::collections::HashSet;
use std::convert::Infallible;
use std::ops::ControlFlow::Continue;

use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, GroupByExpr, Ident, OrderBy, OrderByKind, Query, Select, SelectItem, SetExpr,
    Value,
};
use skyweave_error::{Result, invalid};
use skyweave_query::walk::visit_expressions;

use super::grouped::place_of;
use super::hidden::SORT_KEY;
use super::parts::OwnParts;
use super::rephrase::has_group_by;
use super::sorts::is_computed;

/// The hidden columns must be left out again, as sort keys are.
pub(super) fn select_decoys(query: &mut Query) -> Result<()> {
    let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = &mut query.order_by else {
        return Ok(());
    };
    if let SetExpr::Select(select) = &mut *query.body
        && has_group_by(select)
        // DataFusion does not rewrite the keys of these.
        && !matches!(select.distinct, Some(Distinct::Distinct | Distinct::On(_)))
        && keys.iter().any(|key| is_computed(&key.expr))
    {
        let decoys = decoys_for(select)?;
        if let GroupByExpr::Expressions(groups, _) = &mut select.group_by {
            groups.iter_mut().for_each(|key| shift_place(key, decoys.len()));
        }
        select.projection.splice(..0, decoys);
    }
    let decoys = count_decoys(&query.body);
    keys.iter_mut().for_each(|key| shift_place(&mut key.expr, decoys));
    Ok(())
}

fn name_start() -> String {
    format!("{SORT_KEY}decoy ")
}

fn decoys_for(select: &Select) -> Result<Vec<SelectItem>> {
    let columns = columns_in_computed_groups(select);
    let mut decoys = Vec::new();
    for item in &select.projection {
        let SelectItem::ExprWithAlias { expr, alias } = item else { continue };
        if !columns.contains(&alias.value) {
            continue;
        }
        // Copies of copies would double the statement at each level of subqueries.
        if expr.to_string().contains(&name_start()) {
            return Err(invalid!(
                "the name '{:.80}' could be taken for a column in the ORDER BY; choose another after AS",
                alias.value
            ));
        }
        let alias = Ident::new(format!("{}{})", name_start(), decoys.len()));
        decoys.push(SelectItem::ExprWithAlias { expr: expr.clone(), alias });
    }
    Ok(decoys)
}

/// The names in each selected value that could be a computed key of the `GROUP BY`.
fn columns_in_computed_groups(select: &Select) -> HashSet<String> {
    let mut columns = HashSet::new();
    for item in &select.projection {
        if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item
            && is_computed(expr)
            && !OwnParts::of(expr).takes_many_rows()
        {
            let Continue(()) = visit_expressions(expr, |part| {
                let path = match part {
                    Expr::Identifier(name) => std::slice::from_ref(name),
                    Expr::CompoundIdentifier(path) => path,
                    _ => &[],
                };
                columns.extend(path.iter().map(|name| name.value.clone()));
                Continue::<Infallible>(())
            });
        }
    }
    columns
}

/// A query in brackets keeps its hidden columns, so they count for an `ORDER BY` outside too.
fn count_decoys(body: &SetExpr) -> usize {
    let is_decoy = |item: &&SelectItem| match item {
        SelectItem::ExprWithAlias { alias, .. } => alias.value.starts_with(&name_start()),
        _ => false,
    };
    match body {
        SetExpr::Select(select) => select.projection.iter().take_while(is_decoy).count(),
        SetExpr::Query(in_brackets) => count_decoys(&in_brackets.body),
        _ => 0,
    }
}

fn shift_place(key: &mut Expr, by: usize) {
    if let Some(place) = place_of(key) {
        *key = Expr::value(Value::Number(place.saturating_add(1 + by).to_string(), false));
    }
}
