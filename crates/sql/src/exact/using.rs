//! Saying which table a bare column of a `USING` is from.
//!
//! DataFusion finds it in both tables. In a `WHERE` it then calls it ambiguous, and in a subquery it
//! silently takes a column of that name from the statement around. So the first table's name is put
//! in front where that is surely right, and a subquery with any other is refused.

use std::convert::Infallible;
use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, Join, JoinConstraint, JoinOperator, Query, Select, Statement, TableFactor,
    TableWithJoins, VisitMut, VisitorMut,
};
use skyweave_error::{Error, Result, invalid};

pub(crate) fn qualify_shared_columns(statement: &mut Statement) -> Result<()> {
    statement.visit(&mut Selects { expressions_around: 0 }).break_value().map_or(Ok(()), Err)
}

struct Selects {
    expressions_around: usize,
}

impl VisitorMut for Selects {
    type Break = Error;

    fn pre_visit_expr(&mut self, _: &mut Expr) -> ControlFlow<Error> {
        self.expressions_around += 1;
        Continue(())
    }

    fn post_visit_expr(&mut self, _: &mut Expr) -> ControlFlow<Error> {
        self.expressions_around -= 1;
        Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        qualify(select);
        if self.expressions_around > 0 && may_have_bare_shared_column(select) {
            return Break(invalid!(
                "in this subquery a column that a join shares needs its table's name; write 'a.id', and USING in place of NATURAL"
            ));
        }
        Continue(())
    }
}

/// Only if every join shares a column is it certain that no other column has its name. The other
/// clauses are left alone, since a name there may be that of something selected.
fn qualify(select: &mut Select) {
    let [TableWithJoins { relation, joins }] = &select.from[..] else { return };
    let Some(table) = name_of(relation).filter(|_| !joins.is_empty()) else { return };
    let is_shared =
        |name: &Ident| joins.iter().all(|join| constraint(join).is_some_and(|it| lists(it, name)));
    let mut qualify = |name: &Ident| is_shared(name).then(|| vec![table.clone(), name.clone()]);
    for_bare_names(&mut select.projection, &mut qualify);
    for_bare_names(&mut select.selection, &mut qualify);
}

fn may_have_bare_shared_column(select: &mut Select) -> bool {
    let (mut pending, mut joins) = (Vec::from_iter(&select.from), Vec::new());
    while let Some(tables) = pending.pop() {
        joins.extend(&tables.joins);
        for table in tables.joins.iter().map(|join| &join.relation).chain([&tables.relation]) {
            if let TableFactor::NestedJoin { table_with_joins, .. } = table {
                pending.push(table_with_joins);
            }
        }
    }
    let joins = Vec::from_iter(joins.into_iter().filter_map(constraint).cloned());
    let mut is_found = false;
    for_bare_names(select, &mut |name| {
        is_found |= joins.iter().any(|it| *it == JoinConstraint::Natural || lists(it, name));
        None
    });
    is_found
}

fn name_of(table: &TableFactor) -> Option<&Ident> {
    match table {
        TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. } => Some(&alias.name),
        TableFactor::Table { name, .. } => name.0.last()?.as_ident(),
        _ => None,
    }
}

/// An outer join that shares columns must get as far as its own refusal, which has the remedy.
fn constraint(join: &Join) -> Option<&JoinConstraint> {
    use JoinOperator as J;
    match &join.join_operator {
        J::Join(it) | J::Inner(it) | J::FullOuter(it) => Some(it),
        J::Left(it) | J::LeftOuter(it) | J::Right(it) | J::RightOuter(it) => Some(it),
        _ => None,
    }
}

fn lists(constraint: &JoinConstraint, name: &Ident) -> bool {
    let JoinConstraint::Using(columns) = constraint else { return false };
    columns.iter().filter_map(|column| column.0.last()?.as_ident()).any(|it| it.value == name.value)
}

/// Offers each bare name in `clause`, but not in its subqueries, to be replaced with a longer one.
pub(super) fn for_bare_names(clause: &mut impl VisitMut, replace: Replace<'_>) {
    let Continue(()) = clause.visit(&mut BareNames { replace, queries_around: 0 });
}

type Replace<'a> = &'a mut dyn FnMut(&Ident) -> Option<Vec<Ident>>;

struct BareNames<'a> {
    replace: Replace<'a>,
    queries_around: usize,
}

impl VisitorMut for BareNames<'_> {
    type Break = Infallible;

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.queries_around += 1;
        Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.queries_around -= 1;
        Continue(())
    }

    fn post_visit_expr(&mut self, value: &mut Expr) -> ControlFlow<Infallible> {
        if let (0, Expr::Identifier(name)) = (self.queries_around, &*value)
            && let Some(longer) = (self.replace)(name)
        {
            *value = Expr::CompoundIdentifier(longer);
        }
        Continue(())
    }
}
