//! What a value or a clause is made of, apart from its subqueries.

use std::convert::Infallible;
use std::ops::ControlFlow::{self, Continue};

use datafusion::sql::sqlparser::ast::{Expr, Query, Visitor};
use skyweave_query::walk::Visit;

use super::sorts::takes_many_rows;

#[derive(Default)]
pub(crate) struct OwnParts {
    pub(crate) has_column: bool,
    pub(crate) has_aggregate: bool,
    pub(crate) has_window: bool,
    open_queries: usize,
}

impl OwnParts {
    pub(crate) fn of(syntax: &impl Visit) -> Self {
        let mut parts = Self::default();
        let Continue(()) = syntax.visit(&mut parts);
        parts
    }

    /// A selected value that does so is no key of a `GROUP BY ALL`.
    pub(crate) fn takes_many_rows(&self) -> bool {
        self.has_aggregate || self.has_window
    }
}

impl Visitor for OwnParts {
    type Break = Infallible;

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<Infallible> {
        self.open_queries += 1;
        Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<Infallible> {
        self.open_queries -= 1;
        Continue(())
    }

    fn pre_visit_expr(&mut self, part: &Expr) -> ControlFlow<Infallible> {
        match part {
            _ if self.open_queries > 0 => {}
            Expr::Identifier(_) | Expr::CompoundIdentifier(_) => self.has_column = true,
            Expr::Function(call) if call.over.is_some() => self.has_window = true,
            _ => self.has_aggregate |= takes_many_rows(part),
        }
        Continue(())
    }
}
