//! The forms of syntax that DataFusion is known to plan rightly. All others are refused.
//!
//! The parser reads many dialects, and the planner passes over much of what it reads. So each form
//! that is allowed is taken apart here with no `..`: a field that the parser gains will not compile,
//! and a variant that it gains is refused. Before allowing more, compare it with another engine in
//! `tests/test_forms.sql`.

mod calls;
mod queries;
mod tables;
mod values;
mod windows;

use std::fmt::Display;
use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::sql::sqlparser::ast::{
    Expr, Query, Select, Statement, TableFactor, Value, Visitor,
};
use skyweave_error::{Error, Result, invalid};
use skyweave_query::walk::Visit;

use super::text::read_only;
use windows::NamedWindows;

const LEAVE_OUT: &str = "leave it out";
const REWRITE: &str = "write it another way";

pub(super) fn check_forms(statement: &Statement) -> Result<()> {
    statement.visit(&mut Walk::default()).break_value().map_or(Ok(()), Err)
}

/// Reaches every query, table and value, so each check looks only at its own.
#[derive(Default)]
struct Walk(NamedWindows);

impl Visitor for Walk {
    type Break = Error;

    fn pre_visit_statement(&mut self, statement: &Statement) -> ControlFlow<Error> {
        match statement {
            Statement::Query(_)
            | Statement::ExplainTable {
                describe_alias: _,
                hive_format: None,
                has_table_keyword: _,
                table_name: _,
            } => Continue(()),
            _ => Break(read_only()),
        }
    }

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        queries::check_query(query).map_or_else(Break, Continue)
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Error> {
        queries::check_select(select)
            .and_then(|()| self.0.note(select))
            .map_or_else(Break, Continue)
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<Error> {
        tables::check_table(table).map_or_else(Break, Continue)
    }

    fn pre_visit_expr(&mut self, value: &Expr) -> ControlFlow<Error> {
        values::check_value(value).and_then(|()| self.0.check(value)).map_or_else(Break, Continue)
    }
}

fn refuse(form: &str, remedy: &str) -> Result<()> {
    Err(invalid!("there is no {form}; {remedy}"))
}

/// Refuses the first of these forms that is present.
fn refuse_any<const FORMS: usize>(forms: [(bool, &str, &str); FORMS]) -> Result<()> {
    let present = forms.into_iter().find(|(is_present, _, _)| *is_present);
    present.map_or(Ok(()), |(_, form, remedy)| refuse(form, remedy))
}

/// Refuses a form that has no better name than its own text.
fn refuse_text(form: &impl Display, remedy: &str) -> Result<()> {
    Err(invalid!("a statement cannot use '{:.80}'; {remedy}", form.to_string()))
}

/// The constant that `value` is, but for its brackets and its sign.
fn constant(value: &Expr) -> Option<&Value> {
    match value {
        Expr::Value(value) => Some(&value.value),
        Expr::Nested(inner) | Expr::UnaryOp { op: _, expr: inner } => constant(inner),
        _ => None,
    }
}

fn is_number(value: &Expr) -> bool {
    matches!(constant(value), Some(Value::Number(_, _)))
}
