//! Naming the subqueries in a `FROM` that have no name, where an alias could hide their columns.
//!
//! That is so in a `HAVING`, in a `QUALIFY`, and in an aggregate or a window of an `ORDER BY`. Later
//! steps tell such a column from the alias by putting its table's name in front.

use std::cell::Cell;
use std::convert::Infallible;
use std::ops::ControlFlow::{self, Continue};

use datafusion::sql::sqlparser::ast::{
    Ident, Query, Select, SelectItem, SetExpr, Statement, TableAlias, TableFactor, TableWithJoins,
    VisitMut, VisitorMut,
};

use super::sorts::qualify_arguments;

pub(crate) fn name_subqueries(statement: &mut Statement) {
    let Continue(()) = statement.visit(&mut Naming { names_given: 0 });
}

struct Naming {
    names_given: usize,
}

impl Naming {
    fn name_subqueries(&mut self, TableWithJoins { relation, joins }: &mut TableWithJoins) {
        for table in joins.iter_mut().map(|join| &mut join.relation).chain([relation]) {
            match table {
                TableFactor::NestedJoin { table_with_joins, .. } => {
                    self.name_subqueries(table_with_joins);
                }
                TableFactor::Derived { alias: alias @ None, .. } => {
                    self.names_given += 1;
                    let name = Ident::new(format!("subquery {}", self.names_given));
                    *alias = Some(TableAlias { explicit: true, name, columns: vec![], at: None });
                }
                _ => {}
            }
        }
    }
}

impl VisitorMut for Naming {
    type Break = Infallible;

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        if select.having.is_some() || select.qualify.is_some() {
            select.from.iter_mut().for_each(|tables| self.name_subqueries(tables));
        }
        Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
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
            select.from.iter_mut().for_each(|tables| self.name_subqueries(tables));
        }
        Continue(())
    }
}
