//! Saying which table a bare column of a `USING` is from.
//!
//! DataFusion finds it in both tables. In a `WHERE` it then calls it ambiguous, and in a subquery it
//! silently takes a column of that name from the statement around. So the first table's name is put
//! in front where that is surely right, and a subquery with any other is refused.
//!
//! DataFusion also looks for a `USING` in every subquery, and so would leave `b.id` out of the `*` in
//! `SELECT * FROM a JOIN b ON ... WHERE EXISTS (SELECT 1 FROM a JOIN b USING (id))`. It is therefore
//! made to forget each `USING` once the query that has it is planned.

use std::convert::Infallible;
use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::logical_expr::{self, LogicalPlan};
use datafusion::sql::sqlparser::ast::{
    Expr, Ident, Join, JoinConstraint, JoinOperator, Query, Select, Statement, TableFactor,
    TableWithJoins, VisitorMut,
};
use skyweave_error::{Error, Result, invalid};
use skyweave_query::walk::VisitMut;

use super::rephrase::select_all_from;

pub(crate) fn qualify_shared_columns(statement: &mut Statement) -> Result<()> {
    statement.visit(&mut Selects::default()).break_value().map_or(Ok(()), Err)
}

/// For each operator of a table in a `FROM`, whose own names have all been found by then.
pub(crate) fn forget_using(mut operator: LogicalPlan) -> LogicalPlan {
    if let LogicalPlan::Join(join) = &mut operator {
        join.join_constraint = logical_expr::JoinConstraint::On;
    }
    operator
}

#[derive(Default)]
struct Selects {
    /// For each open expression, whether a join that shares columns has been seen in it.
    expressions_around: Vec<bool>,
}

impl VisitorMut for Selects {
    type Break = Error;

    fn pre_visit_expr(&mut self, _: &mut Expr) -> ControlFlow<Error> {
        self.expressions_around.push(false);
        Continue(())
    }

    fn post_visit_expr(&mut self, value: &mut Expr) -> ControlFlow<Error> {
        if self.expressions_around.pop() != Some(true) {
            return Continue(());
        }
        make_into_table(value).map_or_else(Break, Continue)
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        qualify(select);
        let Some(has_seen_one) = self.expressions_around.last_mut() else {
            return Continue(());
        };
        *has_seen_one |= has_sharing_join(select);
        if may_have_bare_shared_column(select) {
            return Break(invalid!(
                "in this subquery a column that a join shares needs its table's name; write 'a.id', and USING in place of NATURAL"
            ));
        }
        Continue(())
    }
}

/// Puts the subquery of `value` in the `FROM` of another, so that it is given to [`forget_using`].
fn make_into_table(value: &mut Expr) -> Result<()> {
    let (Expr::Subquery(subquery)
    | Expr::Exists { subquery, .. }
    | Expr::InSubquery { subquery, .. }) = value
    else {
        return Ok(());
    };
    select_all_from(*subquery.clone(), "").map(|around| **subquery = around)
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

/// Every join in the `FROM` of `select`, even inside brackets.
fn joins_of(select: &Select) -> Vec<&Join> {
    let (mut pending, mut joins) = (Vec::from_iter(&select.from), Vec::new());
    while let Some(tables) = pending.pop() {
        joins.extend(&tables.joins);
        for table in tables.joins.iter().map(|join| &join.relation).chain([&tables.relation]) {
            if let TableFactor::NestedJoin { table_with_joins, .. } = table {
                pending.push(table_with_joins);
            }
        }
    }
    joins
}

pub(super) fn has_sharing_join(select: &Select) -> bool {
    use JoinOperator as J;
    let mut constraints =
        joins_of(select).into_iter().filter_map(|join| match &join.join_operator {
            J::LeftSemi(it) | J::LeftAnti(it) | J::RightSemi(it) | J::RightAnti(it) => Some(it),
            _ => constraint(join),
        });
    constraints.any(|it| matches!(it, JoinConstraint::Using(_) | JoinConstraint::Natural))
}

fn may_have_bare_shared_column(select: &mut Select) -> bool {
    let joins = Vec::from_iter(joins_of(select).into_iter().filter_map(constraint).cloned());
    let mut is_found = false;
    for_bare_names(select, &mut |name| {
        is_found |= joins.iter().any(|it| *it == JoinConstraint::Natural || lists(it, name));
        None
    });
    is_found
}

pub(super) fn name_of(table: &TableFactor) -> Option<&Ident> {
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
