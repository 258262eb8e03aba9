//! Which functions take which clauses. DataFusion reads them all on any function.

use datafusion::sql::sqlparser::ast::{
    DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause,
    FunctionArgumentList, FunctionArguments, NullTreatment, ObjectNamePart, OrderByExpr,
};
use skyweave_error::{Result, invalid};

use super::queries::sort_key;
use super::windows::check_window;
use super::{LEAVE_OUT, REWRITE, constant, is_number, refuse, refuse_text};
use crate::guard::lists::is_unnest;
use crate::tables::{Kind, find_function};

pub(super) fn check_call(call: &Function) -> Result<()> {
    let Function {
        name,
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(FunctionArgumentList { duplicate_treatment, args, clauses }),
        filter,
        null_treatment,
        over,
        within_group,
    } = call
    else {
        return refuse_text(call, "if it is a column, write its name in double quotes");
    };
    let [ObjectNamePart::Identifier(written)] = &name.0[..] else {
        return refuse_text(name, "write the function's name alone");
    };
    if written.value.eq_ignore_ascii_case("position") {
        // It would take its arguments the other way round from those that have it.
        return refuse("position with a comma", "write position('x' IN name)");
    }
    let (name, kind) = match is_unnest(call) {
        true => ("unnest", Kind::Scalar),
        false => find_function(&written.value, over.is_some())?,
    };
    // Each row would have a list as long as its frame.
    if name == "array_agg" && over.is_some() {
        return refuse("array_agg over a window", "use it with GROUP BY");
    }
    let is_distinct = *duplicate_treatment == Some(DuplicateTreatment::Distinct);
    if kind == Kind::Scalar && (is_distinct || over.is_some() || filter.is_some()) {
        return Err(invalid!(
            "only an aggregate takes OVER, FILTER or DISTINCT; move it, as in 'round(avg(mag) OVER (), 1)'"
        ));
    }
    // The cost of neither can be seen in the plan, and a window cannot be stopped half-way.
    if over.is_some() && (filter.is_some() || *null_treatment == Some(NullTreatment::IgnoreNulls)) {
        return Err(invalid!(
            "a window cannot have FILTER or IGNORE NULLS; use CASE in its argument, or leave those rows out first"
        ));
    }
    let picks_a_row = kind == Kind::Aggregate && matches!(name, "first_value" | "last_value");
    let arguments = arguments(name, args)?;
    let refuse_clause = |clause: &str, remedy| refuse(&format!("{clause} in {name}"), remedy);
    if is_distinct && (kind != Kind::Aggregate || arguments.len() != 1 || name == "array_agg") {
        return refuse_clause("such DISTINCT", "use SELECT DISTINCT in a subquery");
    }
    if null_treatment.is_some() && !picks_a_row && kind != Kind::Window {
        return refuse_clause("IGNORE NULLS or RESPECT NULLS", LEAVE_OUT);
    }
    if !within_group.is_empty() && name != "percentile_cont" {
        return refuse_clause("WITHIN GROUP", LEAVE_OUT);
    }
    check_keys(within_group)?;
    for clause in clauses {
        match clause {
            FunctionArgumentClause::OrderBy(keys) if picks_a_row || name == "array_agg" => {
                check_keys(keys)?
            }
            _ => return refuse_clause(&format!("'{:.80}'", clause.to_string()), LEAVE_OUT),
        }
    }
    over.iter().try_for_each(check_window)?;
    check_arguments(name, &arguments)
}

/// The values that `function` is given. `count(*)` has none.
fn arguments<'a>(function: &str, given: &'a [FunctionArg]) -> Result<Vec<&'a Expr>> {
    let mut values = Vec::new();
    for argument in given {
        match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => values.push(value),
            FunctionArg::Unnamed(FunctionArgExpr::Wildcard)
                if function == "count" && given.len() == 1 => {}
            FunctionArg::Unnamed(_) => refuse(
                &format!("{function}({argument})"),
                "name a column, as in 'count(b.id)', or write 'count(*)'",
            )?,
            _ => refuse_text(argument, REWRITE)?,
        }
    }
    Ok(values)
}

/// DataFusion checks the others' for itself.
fn check_arguments(function: &str, arguments: &[&Expr]) -> Result<()> {
    let is_unsigned = |value: &Expr| is_number(value) && !value.to_string().contains('-');
    match (function, arguments) {
        ("count" | "first_value" | "last_value", [_, _, ..]) => {
            refuse(&format!("{function} of several arguments"), "give it one")
        }
        // An offset that comes to null would be taken for another.
        ("lag" | "lead", [_, offset, ..]) if !is_number(offset) => Err(invalid!(
            "the offset of lag or lead must be a number; write it as in 'lag(mag, 2)'"
        )),
        // One below zero would count from the end.
        ("nth_value", [_, place]) if !is_unsigned(place) => Err(invalid!(
            "the place of nth_value must be a number from 1 up; write it as in 'nth_value(mag, 2)'"
        )),
        _ => Ok(()),
    }
}

/// A number would be taken for a column of the table.
fn check_keys(keys: &[OrderByExpr]) -> Result<()> {
    keys.iter().try_for_each(|key| match constant(sort_key(key)?) {
        Some(_) => refuse("ORDER BY a constant in a function", "write a column's name"),
        None => Ok(()),
    })
}
