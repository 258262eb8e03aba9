//! Selecting two things under one name, as `SELECT ra, *` and `SELECT *, -mag AS mag` do.
//!
//! DataFusion wants the columns of every step to have different names. So the repeated one is given
//! a mark after its name, which is taken off again in the answer. That is done only where no other
//! query can use the name, for there it would be ambiguous.

use std::collections::HashSet;
use std::ops::ControlFlow::{Break, Continue};

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, OrderBy, Select, SelectItem, SelectItemQualifiedWildcardKind, TableWithJoins,
};
use skyweave_query::walk::{Visit, visit_expressions};

use super::spelling::{Scope, excluded, last_part};

/// Unicode never assigns this character, so no honest name has it.
const MARK: char = '\u{fffe}';

/// A column in a `FROM`, as the place of its table and its name.
type Column = (usize, String);

pub(super) fn marked(name: &str, number: usize) -> String {
    format!("{name}{MARK}{number}")
}

pub(crate) fn unmarked(name: &str) -> &str {
    name.rsplit_once(MARK).map_or(name, |(own, _)| own)
}

/// The names in `select` and `order` must be spelled as the tables of `from` spell them.
///
/// What a later side of a `UNION` computes is always marked. DataFusion would give it the first
/// side's name, which one of the columns beside it may have.
pub(super) fn mark_repeats(
    select: &mut Select,
    order: &Option<OrderBy>,
    from: &Scope,
    is_later_side: bool,
) {
    let stars = select.projection.iter_mut();
    let mut columns: HashSet<_> = stars.flat_map(|item| columns_of_star(item, from)).collect();
    let mut computed = HashSet::new();
    let unnamed = HashSet::<_>::from_iter(select.projection.iter().filter_map(|item| match item {
        SelectItem::UnnamedExpr(value) => Some(value.to_string()),
        _ => None,
    }));
    for (place, item) in select.projection.iter_mut().enumerate() {
        let SelectItem::UnnamedExpr(value) = item else { continue };
        let (is_new, name) = match from.column(value) {
            Some(column) => (columns.insert(column.clone()), column.1),
            None if is_later_side => (false, String::new()),
            None if namesake(value, &select.from).is_some_and(|it| unnamed.contains(&it)) => {
                (false, value.to_string())
            }
            None => (computed.insert(value.to_string()), value.to_string()),
        };
        if !is_new {
            let alias = Ident::new(marked(&name, place));
            *item = SelectItem::ExprWithAlias { expr: value.clone(), alias };
        }
    }

    let selected: HashSet<_> = columns.iter().map(|(_, name)| name).collect();
    let Select { projection, distinct, group_by, having, qualify, .. } = select;
    for (place, item) in projection.iter_mut().enumerate() {
        let SelectItem::ExprWithAlias { alias: Ident { value: name, .. }, .. } = item else {
            continue;
        };
        // In these clauses, a table's column comes before something selected.
        let is_in_groups = || uses(group_by, name) || uses(having, name) || uses(qualify, name);
        let clashes = selected.contains(name) || from.is_full_name(name) && !is_in_groups();
        if clashes && !uses(order, name) && !uses(distinct, name) {
            *name = marked(name, place);
        }
    }
}

/// The columns of the tables of `from` that `items` select as they are, with no `AS`.
pub(super) fn plain_columns(items: &mut [SelectItem], from: &Scope) -> HashSet<Column> {
    let columns = items.iter_mut().flat_map(|item| match item {
        SelectItem::UnnamedExpr(value) => Vec::from_iter(from.column(value)),
        other => columns_of_star(other, from),
    });
    columns.collect()
}

/// A subquery is named after its column. This gives what would have that name in a query of `tables`.
fn namesake(value: &Expr, tables: &[TableWithJoins]) -> Option<String> {
    let Expr::Subquery(query) = value else { return None };
    let select = query.body.as_select()?;
    let [SelectItem::UnnamedExpr(column)] = &select.projection[..] else { return None };
    Some(column.to_string())
        .filter(|it| select.from == tables || it.eq_ignore_ascii_case("count(*)"))
}

fn columns_of_star(item: &mut SelectItem, from: &Scope) -> Vec<Column> {
    let (table, options) = match item {
        SelectItem::Wildcard(options) => (None, options),
        SelectItem::QualifiedWildcard(
            SelectItemQualifiedWildcardKind::ObjectName(table),
            options,
        ) => (last_part(table), options),
        _ => return Vec::new(),
    };
    let left_out = excluded(options).iter_mut().filter_map(last_part);
    let left_out: HashSet<_> = left_out.map(|name| &name.value).collect();
    let all = from.columns_of(table.as_deref()).filter(|(_, name)| !left_out.contains(name));
    all.map(|(place, name)| (place, name.clone())).collect()
}

/// Whether `clause` could mean the selected value that is called `name`, or a field of it.
fn uses(clause: &impl Visit, name: &str) -> bool {
    let look = |value: &Expr| match value {
        Expr::Identifier(own) if own.value == name => Break(()),
        Expr::CompoundIdentifier(path) if path[0].value == name => Break(()),
        _ => Continue(()),
    };
    visit_expressions(clause, look).is_break()
}

/// Whether `order` has more than the places of columns.
pub(super) fn has_names(order: &Option<OrderBy>) -> bool {
    let look = |key: &Expr| if matches!(key, Expr::Value(_)) { Continue(()) } else { Break(()) };
    visit_expressions(order, look).is_break()
}
