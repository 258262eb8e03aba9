//! ADQL, rewritten into the SQL that means the same, so that it gets the same plans.
//!
//! One parser reads both. The rewriting comes before the syntax is guarded, and copies no
//! expression, so it cannot make a statement larger than the guard allows.

mod doubles;
mod geometry;
mod patterns;
mod whole;

use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, LimitClause,
    Query, SetExpr, Statement, Top, TopQuantity, Value, VisitorMut,
};
use skyweave_error::{Error, Result, invalid};
use skyweave_query::walk::VisitMut;

use crate::exact::{call, plain_query};
use doubles::as_double;
pub(crate) use doubles::compute_in_doubles;
pub(crate) use patterns::double_backslashes;
pub(crate) use whole::Arithmetic;

/// In ADQL `LOG` is the natural logarithm.
const RENAMED: [(&str, &str); 4] =
    [("ceiling", "ceil"), ("log", "ln"), ("truncate", "trunc"), ("ivo_healpix_index", "healpix")];

const MOST_CONCATENATIONS: usize = 16;

pub(crate) fn into_sql(statement: &mut Statement) -> Result<()> {
    statement.visit(&mut Rewriting::default()).break_value().map_or(Ok(()), Err)
}

#[derive(Default)]
struct Rewriting {
    open_queries: usize,
    concatenations: usize,
}

impl Rewriting {
    fn rewrite(&mut self, value: &mut Expr) -> Result<()> {
        if let Expr::BinaryOp { op: BinaryOperator::StringConcat, .. } = value {
            // Otherwise a chain of subqueries could double a string in each.
            self.concatenations += 1;
            if self.open_queries > 1 || self.concatenations > MOST_CONCATENATIONS {
                return Err(invalid!(
                    "|| may stand {MOST_CONCATENATIONS} times, and in no subquery; join the strings in the outermost query"
                ));
            }
        }
        geometry::rewrite(value)?;
        let Some(name) = called(value) else { return Ok(()) };
        if name == "rand" {
            if !take_arguments(value)?.is_empty() {
                return Err(invalid!(
                    "RAND takes no seed, because rows come in no fixed order; for a sample that can be repeated, write 'MOD(id, 100) = 0'"
                ));
            }
            *value = call("random", []);
        } else if let Some((_, ours)) = RENAMED.iter().find(|(theirs, _)| *theirs == name) {
            *value = call(ours, take_arguments(value)?);
        }
        Ok(())
    }
}

impl VisitorMut for Rewriting {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        self.open_queries += 1;
        limit(query).map_or_else(Break, Continue)
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        self.open_queries -= 1;
        Continue(())
    }

    fn pre_visit_expr(&mut self, value: &mut Expr) -> ControlFlow<Error> {
        self.rewrite(value).map_or_else(Break, Continue)
    }
}

/// `TOP` counts after `ORDER BY` and `OFFSET`, as `LIMIT` does.
fn limit(query: &mut Query) -> Result<()> {
    let SetExpr::Select(select) = &mut *query.body else {
        set_apart_tops(query);
        return Ok(());
    };
    let Some(top) = select.top.take() else { return Ok(()) };
    let offset = match query.limit_clause.take() {
        None => None,
        Some(LimitClause::LimitOffset { limit: None, offset, .. }) => offset,
        Some(_) => return Err(invalid!("the query has both TOP and LIMIT; leave one out")),
    };
    let Top { quantity: Some(TopQuantity::Constant(rows)), percent: false, with_ties: false } = top
    else {
        return Err(invalid!("TOP takes only a number of rows; write it as in TOP 10"));
    };
    let limit = Some(number(rows));
    query.limit_clause = Some(LimitClause::LimitOffset { limit, offset, limit_by: Vec::new() });
    Ok(())
}

/// Makes each `SELECT TOP` in a `UNION` or its like a query of its own, which can have a limit.
fn set_apart_tops(query: &mut Query) {
    let mut pending = vec![&mut *query.body];
    while let Some(body) = pending.pop() {
        match body {
            SetExpr::SetOperation { left, right, .. } => pending.extend([&mut **left, right]),
            SetExpr::Select(select) if select.top.is_some() => {
                *body = SetExpr::Query(Box::new(plain_query(body.clone())));
            }
            _ => {}
        }
    }
}

/// The name of the function that `value` calls, in lower case.
fn called(value: &Expr) -> Option<String> {
    let Expr::Function(function) = value else { return None };
    let [name] = &function.name.0[..] else { return None };
    name.as_ident().map(|Ident { value, .. }| value.to_lowercase())
}

/// The arguments of a call, which must have nothing else: no `DISTINCT`, names or window.
fn take_arguments(value: &mut Expr) -> Result<Vec<Expr>> {
    let name = called(value).unwrap_or_default().to_uppercase();
    let refusal = || invalid!("{name} takes a plain list of arguments; leave the rest out");
    let Expr::Function(function) = value else { return Err(refusal()) };
    let FunctionArguments::List(list) = &mut function.args else { return Err(refusal()) };
    let plain = |argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) => Ok(argument),
        _ => Err(refusal()),
    };
    let arguments = list.args.drain(..).map(plain).collect();
    // What is left shows any other clause.
    let bare = call(&function.name.to_string(), []);
    if value.to_string() == bare.to_string() { arguments } else { Err(refusal()) }
}

fn number(value: impl std::fmt::Debug) -> Expr {
    Expr::value(Value::Number(format!("{value:?}"), false))
}
