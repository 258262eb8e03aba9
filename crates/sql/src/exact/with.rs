//! Renaming a `WITH` table that hides another of the same name, which DataFusion would refuse.

use std::convert::Infallible;
use std::ops::ControlFlow::{self, Continue};

use datafusion::sql::sqlparser::ast::{
    Ident, ObjectNamePart, Query, Statement, TableAlias, TableFactor, VisitorMut,
};
use skyweave_query::walk::VisitMut;

use super::repeats::marked;

pub(crate) fn name_with_tables_apart(statement: &mut Statement) {
    let Continue(()) = statement.visit(&mut Queries::default());
}

#[derive(Default)]
struct Queries {
    /// For each open query, the names of its `WITH` tables.
    around: Vec<Vec<String>>,
}

impl VisitorMut for Queries {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        let tables = query.with.iter().flat_map(|with| &with.cte_tables);
        self.around.push(tables.map(|table| table.alias.name.value.clone()).collect());
        Continue(())
    }

    /// The tables further in have been renamed by now, so what still has the name means this one.
    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        self.around.pop();
        let Some(mut with) = query.with.take() else { return Continue(()) };
        let mut tables = &mut with.cte_tables[..];
        while let [table, later @ ..] = tables {
            let old = table.alias.name.value.clone();
            if self.around.iter().flatten().any(|name| *name == old) {
                let mut uses = Uses { new: marked(&old, self.around.len()), old };
                table.alias.name.value.clone_from(&uses.new);
                later.iter_mut().try_for_each(|table| table.visit(&mut uses))?;
                query.visit(&mut uses)?;
            }
            tables = later;
        }
        query.with = Some(with);
        Continue(())
    }
}

/// Makes each `FROM old` into `FROM new AS old`.
struct Uses {
    old: String,
    new: String,
}

impl VisitorMut for Uses {
    type Break = Infallible;

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::Table { name, alias, .. } = table
            && let [ObjectNamePart::Identifier(own)] = &mut name.0[..]
            && own.value == self.old
        {
            own.value.clone_from(&self.new);
            let name = Ident::new(&self.old);
            alias.get_or_insert(TableAlias { explicit: true, name, columns: vec![], at: None });
        }
        Continue(())
    }
}
