//! Naming the subqueries in a `FROM` that have no name, where their columns could be taken for others.
//!
//! DataFusion leaves the columns of such a subquery with the tables that they came from, and all that
//! it computes belong to one table, `(subquery)`. So in
//! `FROM a WHERE EXISTS (SELECT 1 FROM (SELECT n FROM a) WHERE n > a.n)`, both would be the inner `n`.
//!
//! An alias could also hide such a column in a `HAVING`, in a `QUALIFY`, and in an aggregate or a
//! window of an `ORDER BY`. Later steps tell it from the alias by putting its table's name in front.
//! They need that name for a `*` over a join that shares columns, too.

use std::cell::Cell;
use std::convert::Infallible;
use std::ops::ControlFlow::{self, Continue};

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, Query, Select, SelectItem, SetExpr, Statement, TableAlias, TableFactor,
    TableWithJoins, VisitorMut,
};
use skyweave_query::walk::VisitMut;

use super::sorts::qualify_arguments;
use super::using::{has_sharing_join, name_of};

pub(crate) fn name_subqueries(statement: &mut Statement) {
    let Continue(()) = statement.visit(&mut Naming::default());
}

/// The name of a column of the answer, without the names that subqueries were given for planning.
pub(crate) fn without_given_names(name: &str) -> String {
    let mut parts = name.split("(subquery");
    let mut plain = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let rest = part.trim_start_matches(|c: char| c == ' ' || c.is_ascii_digit());
        match rest.strip_prefix(").") {
            Some(column) => plain += column,
            None => plain.extend(["(subquery", part]),
        }
    }
    plain
}

#[derive(Default)]
struct Naming {
    names_given: usize,
    open_expressions: usize,
    /// For each open `SELECT`, what its tables show, and how many expressions are around it.
    open_selects: Vec<(Vec<Shown>, usize)>,
}

/// A name by which DataFusion finds some columns of a table in a `FROM`.
#[derive(Clone)]
enum Shown {
    Table(String),
    /// A column that a subquery with no name computes. Its name may not be known yet.
    Computed(Option<String>),
}

impl Shown {
    fn clashes_with(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Table(ours), Self::Table(theirs))
            | (Self::Computed(Some(ours)), Self::Computed(Some(theirs))) => {
                ours.to_lowercase() == theirs.to_lowercase()
            }
            (Self::Computed(_), Self::Computed(_)) => true,
            _ => false,
        }
    }

    fn by_table(table: &mut TableFactor) -> Vec<Self> {
        match table {
            TableFactor::Derived { alias: None, subquery, .. } => Self::by_rows(&mut subquery.body),
            _ => Vec::from_iter(name_of(table).map(|name| Self::Table(name.value.clone()))),
        }
    }

    fn by_rows(body: &mut SetExpr) -> Vec<Self> {
        let select = match body {
            SetExpr::Select(select) => select,
            SetExpr::Query(query) => return Self::by_rows(&mut query.body),
            SetExpr::SetOperation { left, .. } => {
                return [Self::by_rows(left), vec![Self::Computed(None)]].concat();
            }
            _ => return vec![Self::Computed(None)],
        };
        let mut shown = Vec::from_iter(tables_of(select).into_iter().flat_map(Self::by_table));
        shown.extend(select.projection.iter().filter_map(|item| match item {
            SelectItem::ExprWithAlias { alias, .. } => {
                Some(Self::Computed(Some(alias.value.clone())))
            }
            SelectItem::UnnamedExpr(Expr::Identifier(_)) => None,
            SelectItem::UnnamedExpr(_) => Some(Self::Computed(None)),
            _ => None,
        }));
        shown
    }
}

/// Every table in the `FROM` of `select`, even inside a join in brackets.
pub(super) fn tables_of(select: &mut Select) -> Vec<&mut TableFactor> {
    fn of_joins(TableWithJoins { relation, joins }: &mut TableWithJoins) -> Vec<&mut TableFactor> {
        let tables = [relation].into_iter().chain(joins.iter_mut().map(|join| &mut join.relation));
        Vec::from_iter(tables.flat_map(|table| match table {
            TableFactor::NestedJoin { table_with_joins, .. } => of_joins(table_with_joins),
            table => vec![table],
        }))
    }
    select.from.iter_mut().flat_map(of_joins).collect()
}

impl Naming {
    /// With no `name`, one is made up.
    fn name_if_unnamed(&mut self, table: &mut TableFactor, name: Option<String>) {
        if let TableFactor::Derived { alias: alias @ None, .. } = table {
            self.names_given += 1;
            let name =
                Ident::new(name.unwrap_or_else(|| format!("(subquery {})", self.names_given)));
            *alias = Some(TableAlias { explicit: true, name, columns: vec![], at: None });
        }
    }

    /// None clashes by now. So one that reads a single table takes its name, as its columns have.
    fn name_all(&mut self, select: &mut Select) {
        for table in tables_of(select) {
            let mut shown = Shown::by_table(table);
            shown.retain(|name| matches!(name, Shown::Table(_)));
            let name =
                if let [Shown::Table(name)] = &shown[..] { Some(name.clone()) } else { None };
            self.name_if_unnamed(table, name);
        }
    }

    /// Names each subquery that shows a name which another table in sight shows too. Gives what the
    /// tables of `select` show after that.
    fn name_those_that_clash(&mut self, select: &mut Select) -> Vec<Shown> {
        let mut tables = tables_of(select);
        let shown = Vec::from_iter(tables.iter_mut().map(|table| Shown::by_table(table)));
        let around = self.open_selects.iter().filter(|(_, depth)| *depth < self.open_expressions);
        let around = Vec::from_iter(around.flat_map(|(shown, _)| shown).cloned());
        for (place, table) in tables.iter_mut().enumerate() {
            let beside = shown[..place].iter().chain(&shown[place + 1..]).flatten();
            let mut others = beside.chain(&around);
            if others.any(|other| shown[place].iter().any(|own| own.clashes_with(other))) {
                self.name_if_unnamed(table, None);
            }
        }
        tables.into_iter().flat_map(Shown::by_table).collect()
    }
}

impl VisitorMut for Naming {
    type Break = Infallible;

    fn pre_visit_expr(&mut self, _: &mut Expr) -> ControlFlow<Infallible> {
        self.open_expressions += 1;
        Continue(())
    }

    fn post_visit_expr(&mut self, _: &mut Expr) -> ControlFlow<Infallible> {
        self.open_expressions -= 1;
        Continue(())
    }

    /// A query's `ORDER BY` sees its tables too, so they are noted here and not with its `SELECT`.
    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        let shown = match &mut *query.body {
            SetExpr::Select(select) => self.name_those_that_clash(select),
            _ => Vec::new(),
        };
        self.open_selects.push((shown, self.open_expressions));
        Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        let shown = self.name_those_that_clash(select);
        self.open_selects.push((shown, self.open_expressions));
        Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        self.open_selects.pop();
        let has_star = select.projection.iter().any(|it| matches!(it, SelectItem::Wildcard(_)));
        if select.having.is_some()
            || select.qualify.is_some()
            || has_star && has_sharing_join(select)
        {
            self.name_all(select);
        }
        Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        self.open_selects.pop();
        let SetExpr::Select(select) = &mut *query.body else { return Continue(()) };
        let is_hidden = Cell::new(false);
        qualify_arguments(&mut query.order_by, &|name| {
            let hides = |item: &SelectItem| {
                matches!(item, SelectItem::ExprWithAlias { alias, .. }
                    if alias.value.to_lowercase() == name.value.to_lowercase())
            };
            is_hidden.set(is_hidden.get() || select.projection.iter().any(hides));
            None
        });
        if is_hidden.get() {
            self.name_all(select);
        }
        Continue(())
    }
}
