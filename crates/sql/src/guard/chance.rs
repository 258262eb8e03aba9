//! Where ADQL's `RAND()` may stand, which is only where it is sure to be drawn once for each row.
//!
//! A match reads a row near the edge of a cell twice, and planning copies `WITH` tables, subqueries
//! and the operands of some operators. Each copy would draw a number of its own.

use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::sql::sqlparser::ast::{Expr, GroupByExpr, Select, Statement, TableFactor, Visitor};
use skyweave_error::{Error, Result, invalid};
use skyweave_query::Language;
use skyweave_query::walk::{Visit, visit_expressions};

/// Functions that are planned as a `CASE`, which has their arguments twice.
const REPEATING: [&str; 4] = ["coalesce", "ifnull", "nvl", "nullif"];

pub(super) fn check_chance(statement: &Statement, language: Language) -> Result<()> {
    match (draws(statement), language) {
        (false, _) => Ok(()),
        (true, Language::Adql) => {
            statement.visit(&mut Walk::default()).break_value().map_or(Ok(()), Err)
        }
        (true, _) => Err(invalid!(
            "there is no function 'random', because a result is computed again each time that it is read; for a sample, write 'id % 100 = 0'"
        )),
    }
}

fn calls(value: &Expr, function: &str) -> bool {
    matches!(value, Expr::Function(call) if call.name.0.last().and_then(|part| part.as_ident())
        .is_some_and(|name| name.value.eq_ignore_ascii_case(function)))
}

fn draws(part: &impl Visit) -> bool {
    let look = |value: &Expr| if calls(value, "random") { Break(()) } else { Continue(()) };
    visit_expressions(part, look).is_break()
}

#[derive(Default)]
struct Walk {
    selects: usize,
    tables: usize,
}

impl Walk {
    fn check_is_plain(&self) -> ControlFlow<Error> {
        if self.selects.max(self.tables) > 1 {
            return Break(invalid!(
                "RAND() cannot be used with a join, a subquery or a UNION; for a sample, write 'MOD(id, 100) = 0'"
            ));
        }
        Continue(())
    }
}

impl Visitor for Walk {
    type Break = Error;

    fn pre_visit_table_factor(&mut self, _: &TableFactor) -> ControlFlow<Error> {
        self.tables += 1;
        self.check_is_plain()
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Error> {
        self.selects += 1;
        // These clauses may name a selected value, which is then written out in them.
        let may_copy = select.having.is_some()
            || select.qualify.is_some()
            || !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty());
        if may_copy && draws(&select.projection) {
            return Break(invalid!("RAND() cannot be selected with GROUP BY; use it in the WHERE"));
        }
        self.check_is_plain()
    }

    fn pre_visit_expr(&mut self, value: &Expr) -> ControlFlow<Error> {
        let repeats = match value {
            Expr::Between { expr, .. } | Expr::InList { expr, .. } => draws(expr),
            Expr::Case { operand, .. } => draws(operand),
            _ => REPEATING.iter().any(|function| calls(value, function)) && draws(value),
        };
        if repeats {
            return Break(invalid!(
                "RAND() would be drawn more than once in '{:.80}'; compare it with one value, as in 'RAND() < 0.1'",
                value.to_string()
            ));
        }
        Continue(())
    }
}
