//! Making the bare name of a column that a join shares mean the first table's column in every clause.
//!
//! After `a JOIN b USING (n)`, DataFusion would take `n` for whichever of `a.n` and `b.n` is selected,
//! or call it ambiguous. The two are equal, but `n / 2` differs if only one of them is an integer.

use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, GroupByExpr, Ident, OrderBy, OrderByKind, Select, SelectItem,
};

use super::sorts::{is_computed, qualify_arguments};
use super::spelling::means;
use super::using::for_bare_names;

/// Gives the table and the column that a bare name stands for, if it is one that is looked for.
type Lookup<'a> = &'a dyn Fn(&Ident) -> Option<Vec<Ident>>;

/// Puts the `first` table's name in front, unless the name means a selected value.
/// `selected` finds a later table's column that is selected in place of the first table's.
pub(super) fn qualify_with_first_table(
    select: &mut Select,
    order: &mut Option<OrderBy>,
    first: Lookup<'_>,
    selected: Lookup<'_>,
) {
    let mut qualify = |name: &Ident| first(name);
    for_bare_names(&mut select.selection, &mut qualify);
    for_bare_names(&mut select.named_window, &mut qualify);
    for_bare_names(&mut select.projection, &mut qualify);
    if let Some(Distinct::On(keys)) = &mut select.distinct {
        for key in keys.iter_mut().filter(|key| is_computed(key)) {
            for_bare_names(key, &mut qualify);
        }
    }
    qualify_arguments(order, first);
    qualify_arguments(&mut select.having, first);

    // The two columns are equal, so grouping by one of them also allows the use of the other.
    let mut implied_keys = Vec::new();
    if let GroupByExpr::Expressions(keys, _) = &select.group_by {
        implied_keys.extend(keys.iter().filter_map(|key| match key {
            Expr::Identifier(name) => selected(name),
            _ => None,
        }));
    }
    for_bare_names(&mut select.group_by, &mut qualify);
    let mut qualify_after_grouping = |name: &Ident| {
        implied_keys.extend(selected(name).and(first(name)));
        first(name)
    };
    for_bare_names(&mut select.having, &mut qualify_after_grouping);
    for_bare_names(&mut select.qualify, &mut qualify_after_grouping);
    if let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = order {
        for key in keys.iter_mut().filter(|key| is_computed(&key.expr)) {
            for_bare_names(key, &mut |name| match first(name) {
                Some(column) if is_hidden(name, &column, &select.projection) => None,
                _ => qualify_after_grouping(name),
            });
        }
    }
    if let GroupByExpr::Expressions(keys, _) = &mut select.group_by
        && !keys.is_empty()
    {
        for key in implied_keys.into_iter().map(Expr::CompoundIdentifier) {
            if !keys.contains(&key) {
                keys.push(key);
            }
        }
    }
}

/// Whether an `AS` gives `name` to something other than `column`.
fn is_hidden(name: &Ident, column: &[Ident], items: &[SelectItem]) -> bool {
    items.iter().any(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } if means(name, &alias.value) => {
            !matches!(expr, Expr::CompoundIdentifier(own) if own == column)
        }
        _ => false,
    })
}
