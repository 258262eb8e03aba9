//! How large and how deep a statement's syntax may be, if it is to be planned in bounded time.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow::{self, Break, Continue};

use arrow::datatypes::SchemaRef;
use datafusion::sql::sqlparser::ast::{
    Expr, Query, Select, SetExpr, Statement, TableFactor, Value, Visitor,
};
use skyweave_error::{Error, Result, invalid};
use skyweave_query::walk::Visit;

use super::weight::planning_bytes;
use super::width::check_width;

/// Besides the constants in lists. Planning takes time in the square of their number.
const MOST_EXPRESSIONS: usize = 2000;
const DEEPEST_EXPRESSION: usize = 100;

/// Planning looks more than once at what is inside a `CASE` and its like, so each level multiplies.
const DEEPEST_CHOICE: usize = 6;

/// Tables and `SELECT`s, with a `WITH` counted wherever it is used.
const MOST_RELATIONS: usize = 64;

/// A constant may be copied into every row of a batch.
const LONGEST_STRING_BYTES: usize = 256;

/// For the columns of the widest table, as if each table and `SELECT` had them all.
const MOST_COLUMN_BYTES: usize = 32 << 20;

pub(super) fn check_size(statement: &Statement, tables: &[(&str, &SchemaRef)]) -> Result<()> {
    let mut walk = Walk::default();
    statement.visit(&mut walk).break_value().map_or(Ok(()), Err)?;
    let is_named = |name: &str| {
        let name = name.to_lowercase();
        walk.table_names.contains(&name)
            || name.rsplit_once('.').is_some_and(|(_, last)| walk.table_names.contains(last))
    };
    let named = tables.iter().filter(|(name, _)| is_named(name));
    match named.map(|(name, columns)| (planning_bytes(columns), name)).max() {
        Some((bytes, name)) if bytes * walk.relations > MOST_COLUMN_BYTES => Err(invalid!(
            "'{name}' has too many columns for a statement with so many tables and SELECTs; save or upload only the columns that you need"
        )),
        _ => check_width(statement, tables),
    }
}

/// How many `VALUES` there are in `body`, besides those in brackets, which are queries of their own.
fn lists_in(body: &SetExpr) -> usize {
    match body {
        SetExpr::Values(_) => 1,
        SetExpr::SetOperation { left, right, .. } => lists_in(left) + lists_in(right),
        _ => 0,
    }
}

/// What an expression is directly inside.
#[derive(Clone, Copy, PartialEq)]
enum Within {
    List,
    CoverageMap,
    Choice,
    Other,
}

#[derive(Default)]
struct Walk {
    path: Vec<Within>,
    expressions: usize,
    relations: usize,
    /// How many relations there were as each open query began.
    relations_before: Vec<usize>,
    names: HashMap<*const Query, String>,
    relations_by_name: HashMap<String, usize>,
    /// The last part of each table's name, in lower case.
    table_names: HashSet<String>,
}

impl Walk {
    fn add_relations(&mut self, relations: usize) -> ControlFlow<Error> {
        self.relations += relations;
        if self.relations > MOST_RELATIONS {
            return Break(invalid!(
                "the statement has over {MOST_RELATIONS} tables and SELECTs, counting each use of a WITH; save a part of it first"
            ));
        }
        Continue(())
    }
}

impl Visitor for Walk {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        for table in query.with.iter().flat_map(|with| &with.cte_tables) {
            self.names.insert(&raw const *table.query, table.alias.name.value.clone());
        }
        let is_list = matches!(*query.body, SetExpr::Values(_));
        self.path.push(if is_list { Within::List } else { Within::Other });
        self.relations_before.push(self.relations);
        self.add_relations(lists_in(&query.body))
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        self.path.pop();
        let relations = self.relations - self.relations_before.pop().unwrap_or(0);
        if let Some(name) = self.names.remove(&std::ptr::from_ref(query)) {
            let most = self.relations_by_name.entry(name).or_default();
            *most = relations.max(*most);
            // Its relations count where it is used, and here it is only one.
            self.relations -= relations.saturating_sub(1);
        }
        Continue(())
    }

    fn pre_visit_select(&mut self, _: &Select) -> ControlFlow<Error> {
        self.add_relations(1)
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<Error> {
        let TableFactor::Table { name, .. } = table else { return Continue(()) };
        let name = name.0.last().and_then(|part| part.as_ident());
        self.table_names.extend(name.map(|name| name.value.to_lowercase()));
        let inside = name.and_then(|name| self.relations_by_name.get(&name.value));
        self.add_relations(inside.map_or(1, |&inside| inside.max(1)))
    }

    fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<Error> {
        let within = self.path.last().copied().unwrap_or(Within::Other);
        let inside = match expression {
            Expr::Value(value) => match &value.value {
                Value::SingleQuotedString(text)
                    if text.len() > LONGEST_STRING_BYTES && within != Within::CoverageMap =>
                {
                    return Break(invalid!(
                        "a string is over {LONGEST_STRING_BYTES} bytes long; shorten it"
                    ));
                }
                _ => within,
            },
            Expr::UnaryOp { expr, .. } if matches!(**expr, Expr::Value(_)) => within,
            _ => kind(expression),
        };
        let is_constant = matches!(expression, Expr::Value(_) | Expr::UnaryOp { .. });
        self.expressions += usize::from(!(is_constant && inside == Within::List));
        self.path.push(if is_constant && inside == Within::Choice {
            Within::Other
        } else {
            inside
        });
        let choices = self.path.iter().filter(|&&within| within == Within::Choice).count();
        if self.path.len() > DEEPEST_EXPRESSION || choices > DEEPEST_CHOICE {
            return Break(invalid!(
                "an expression is nested too deeply; flatten it, or write 'x IN (1, 2, 3)'"
            ));
        }
        if self.expressions > MOST_EXPRESSIONS {
            return Break(invalid!("the statement has over {MOST_EXPRESSIONS} terms; shorten it"));
        }
        Continue(())
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<Error> {
        self.path.pop();
        Continue(())
    }
}

/// What `expression` is to those inside it.
fn kind(expression: &Expr) -> Within {
    use Expr as E;
    match expression {
        E::InList { .. } => Within::List,
        E::Case { .. } | E::Between { .. } | E::AnyOp { .. } | E::AllOp { .. } => Within::Choice,
        E::Function(function) => {
            match &*function.name.to_string().to_lowercase().replace('"', "") {
                "in_polygon" => Within::List,
                "in_moc" => Within::CoverageMap,
                "coalesce" | "ifnull" | "nvl" => Within::Choice,
                _ => Within::Other,
            }
        }
        _ => Within::Other,
    }
}
