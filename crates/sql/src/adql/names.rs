//! `u.ra` finds an upload's `RA`, even if a catalog in the same statement has an `ra`.

use std::collections::HashMap;
use std::convert::Infallible;
use std::ops::ControlFlow::{self, Continue};

use arrow::datatypes::SchemaRef;
use datafusion::sql::sqlparser::ast::{
    Expr, Statement, TableFactor, Visit, Visitor, visit_expressions_mut,
};

pub(super) fn respell_qualified(statement: &mut Statement, tables: &[(&str, &SchemaRef)]) {
    let mut qualifiers = Qualifiers { tables, columns: HashMap::new() };
    let Continue(()) = statement.visit(&mut qualifiers);
    let Continue(()) = visit_expressions_mut(statement, |value| {
        if let Expr::CompoundIdentifier(parts) = value
            && let [.., table, column] = &mut parts[..]
            && let Some(Some(schema)) = qualifiers.columns.get(&table.value)
            && column.quote_style.is_none()
        {
            let names = schema.fields().iter().map(|field| field.name());
            let mut fitting = names.filter(|name| name.eq_ignore_ascii_case(&column.value));
            if let (Some(name), None) = (fitting.next(), fitting.next()) {
                column.value.clone_from(name);
            }
        }
        Continue::<Infallible>(())
    });
}

struct Qualifiers<'a> {
    tables: &'a [(&'a str, &'a SchemaRef)],
    /// The columns that each stands for, unless it stands for a subquery or for different tables.
    columns: HashMap<String, Option<&'a SchemaRef>>,
}

impl Visitor for Qualifiers<'_> {
    type Break = Infallible;

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<Infallible> {
        let (parts, alias) = match table {
            TableFactor::Table { name, alias, .. } => (&name.0[..], alias),
            TableFactor::Derived { alias, .. } => (&[][..], alias),
            _ => return Continue(()),
        };
        let parts: Vec<_> =
            parts.iter().filter_map(|part| Some(&*part.as_ident()?.value)).collect();
        let name = parts.join(".");
        let schema = self.tables.iter().find(|(known, _)| *known == name).map(|(_, of)| *of);
        if let Some(qualifier) = alias.as_ref().map(|of| &*of.name.value).or(parts.last().copied())
        {
            let known = self.columns.entry(qualifier.to_owned()).or_insert(schema);
            *known = known.filter(|known| Some(*known) == schema);
        }
        Continue(())
    }
}
