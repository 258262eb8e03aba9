//! How many columns each `SELECT` and `VALUES` has, once every `*` is written out.
//!
//! DataFusion looks each column up among all the others, in a step that cannot be interrupted. So
//! they are counted from the syntax, before that step begins.

use std::collections::HashMap;
use std::ops::ControlFlow::{self, Break, Continue};

use arrow::datatypes::SchemaRef;
use datafusion::sql::sqlparser::ast::{
    ObjectName, Query, Select, SelectItem, SelectItemQualifiedWildcardKind, SetExpr, SetQuantifier,
    Statement, TableFactor, Visitor,
};
use skyweave_error::{Error, Result, invalid};
use skyweave_query::walk::Visit;

use super::weight::MOST_TERMS;

/// Each column that is selected, times those that it is looked for among, over the whole statement.
const MOST_COMPARISONS: usize = 4 * MOST_TERMS * MOST_TERMS;

pub(super) fn check_width(statement: &Statement, tables: &[(&str, &SchemaRef)]) -> Result<()> {
    let mut walk = Walk::default();
    for (name, columns) in tables {
        // A name such as `TAP_SCHEMA.tables` is one word in quotes, and two without.
        for name in [name, name.rsplit('.').next().unwrap_or(name)] {
            walk.name(name, columns.fields().len());
        }
    }
    statement.visit(&mut walk).break_value().map_or(Ok(()), Err)
}

#[derive(Default)]
struct Walk {
    /// The widths of tables and of `WITH`s. Of two with one name, the wider counts.
    by_name: HashMap<String, usize>,
    names: HashMap<*const Query, String>,
    queries: HashMap<*const Query, usize>,
    selects: HashMap<*const Select, usize>,
    /// For each open `SELECT`, the name and the width of each table that it reads.
    sources: Vec<Vec<(String, usize)>>,
    comparisons: usize,
}

impl Walk {
    fn name(&mut self, name: &str, width: usize) {
        let most = self.by_name.entry(name.to_lowercase()).or_default();
        *most = width.max(*most);
    }

    fn count(&mut self, width: usize, among: usize) -> ControlFlow<Error, usize> {
        self.comparisons += width * among.max(width);
        if width > MOST_TERMS {
            return Break(invalid!(
                "a SELECT or VALUES has over {MOST_TERMS} columns when written out; choose fewer"
            ));
        }
        if self.comparisons > MOST_COMPARISONS {
            return Break(invalid!(
                "the statement passes too many columns through too many steps; choose the columns that you need from each table before you join it"
            ));
        }
        Continue(width)
    }

    fn of_query(&self, query: &Query) -> usize {
        self.queries.get(&std::ptr::from_ref(query)).copied().unwrap_or(1)
    }

    fn of_body(&mut self, body: &SetExpr) -> ControlFlow<Error, usize> {
        match body {
            SetExpr::Select(select) => {
                Continue(self.selects.get(&&raw const **select).copied().unwrap_or(1))
            }
            SetExpr::Query(query) => Continue(self.of_query(query)),
            SetExpr::Values(values) => {
                self.count(values.rows.iter().map(|row| row.len()).max().unwrap_or(0), 0)
            }
            SetExpr::SetOperation { left, right, set_quantifier, .. } => {
                use SetQuantifier as Q;
                let (left, right) = (self.of_body(left)?, self.of_body(right)?);
                let is_by_name =
                    matches!(set_quantifier, Q::ByName | Q::AllByName | Q::DistinctByName);
                // Sides that are joined by name may or may not share their columns.
                Continue(if is_by_name { (left + right).min(MOST_TERMS) } else { left.max(right) })
            }
            _ => Continue(1),
        }
    }
}

impl Visitor for Walk {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        for table in query.with.iter().flat_map(|with| &with.cte_tables) {
            self.names.insert(&raw const *table.query, table.alias.name.value.clone());
        }
        Continue(())
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        let width = self.of_body(&query.body)?;
        self.queries.insert(query, width);
        if let Some(name) = self.names.remove(&std::ptr::from_ref(query)) {
            self.name(&name, width);
        }
        Continue(())
    }

    fn pre_visit_select(&mut self, _: &Select) -> ControlFlow<Error> {
        self.sources.push(Vec::new());
        Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<Error> {
        let (name, alias, width) = match table {
            TableFactor::Table { name, alias, .. } => {
                let name = last_part(name);
                let width = self.by_name.get(&name).copied().unwrap_or(1);
                (name, alias, width)
            }
            TableFactor::Derived { subquery, alias, .. } => {
                (String::new(), alias, self.of_query(subquery))
            }
            _ => return Continue(()),
        };
        let name = alias.as_ref().map_or(name, |alias| alias.name.value.to_lowercase());
        if let Some(sources) = self.sources.last_mut() {
            sources.push((name, width));
        }
        Continue(())
    }

    fn post_visit_select(&mut self, select: &Select) -> ControlFlow<Error> {
        use SelectItemQualifiedWildcardKind::ObjectName as Named;
        let sources = self.sources.pop().unwrap_or_default();
        let all: usize = sources.iter().map(|(_, width)| width).sum();
        let width = |item: &SelectItem| match item {
            SelectItem::QualifiedWildcard(Named(table), _) => {
                let named = sources.iter().filter(|(name, _)| *name == last_part(table));
                named.map(|(_, width)| *width).max().unwrap_or(all)
            }
            SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..) => all,
            _ => 1,
        };
        let width = self.count(select.projection.iter().map(width).sum(), all)?;
        self.selects.insert(select, width);
        Continue(())
    }
}

fn last_part(name: &ObjectName) -> String {
    let part = name.0.last().and_then(|part| part.as_ident());
    part.map(|part| part.value.to_lowercase()).unwrap_or_default()
}
