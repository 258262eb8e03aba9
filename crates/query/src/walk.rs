//! Walking a statement's syntax, with one compiled copy of the walk for all visitors.
//!
//! sqlparser's walk is generic, so each visitor and each closure gets a copy of its own, of some
//! 550 types of syntax. Ours made half of the SQL crate's code, and took ten minutes to compile.
//! The items here work like sqlparser's of the same names, but call the visitor through a pointer.
//! See journal/0350-one-walk-for-all-visitors.md.

#![expect(clippy::disallowed_methods, reason = "this is the one place that calls sqlparser's walk")]

use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::sql::sqlparser::ast::{
    self, Expr, ObjectName, Query, Select, Statement, TableFactor, ValueWithSpan, Visitor,
    VisitorMut,
};

/// Syntax that a visitor can read.
pub trait Visit {
    /// Shows the visitor every part, until it breaks.
    fn visit<V: Visitor>(&self, visitor: &mut V) -> ControlFlow<V::Break>;
}

impl<T: ast::Visit> Visit for T {
    fn visit<V: Visitor>(&self, visitor: &mut V) -> ControlFlow<V::Break> {
        let mut keeper = KeepsBreak { visitor, value: None };
        let _ = ast::Visit::visit(self, &mut AnyVisitor(&mut keeper));
        keeper.value.map_or(Continue(()), Break)
    }
}

/// Syntax that a visitor can change.
pub trait VisitMut {
    /// Lends the visitor every part, until it breaks.
    fn visit<V: VisitorMut>(&mut self, visitor: &mut V) -> ControlFlow<V::Break>;
}

impl<T: ast::VisitMut> VisitMut for T {
    fn visit<V: VisitorMut>(&mut self, visitor: &mut V) -> ControlFlow<V::Break> {
        let mut keeper = KeepsBreak { visitor, value: None };
        let _ = ast::VisitMut::visit(self, &mut AnyVisitorMut(&mut keeper));
        keeper.value.map_or(Continue(()), Break)
    }
}

/// Calls `look` on every expression, before those inside it.
pub fn visit_expressions<B>(
    syntax: &impl Visit,
    look: impl FnMut(&Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    syntax.visit(&mut Expressions(look))
}

/// Calls `change` on every expression, after those inside it.
pub fn visit_expressions_mut<B>(
    syntax: &mut impl VisitMut,
    change: impl FnMut(&mut Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    syntax.visit(&mut Expressions(change))
}

struct Expressions<F>(F);

impl<B, F: FnMut(&Expr) -> ControlFlow<B>> Visitor for Expressions<F> {
    type Break = B;

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

impl<B, F: FnMut(&mut Expr) -> ControlFlow<B>> VisitorMut for Expressions<F> {
    type Break = B;

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

/// Keeps the value that a visitor breaks with, so that the walk need not know its type.
struct KeepsBreak<'a, V, B> {
    visitor: &'a mut V,
    value: Option<B>,
}

struct AnyVisitor<'a>(&'a mut dyn Visitor<Break = ()>);

struct AnyVisitorMut<'a>(&'a mut dyn VisitorMut<Break = ()>);

/// Passes every method of a trait through both wrappers. Clippy refuses a list that lacks one.
macro_rules! pass_on {
    ($visitor:ident, $any:ident, $($method:ident($part:ty))*) => {
        #[deny(clippy::missing_trait_methods)]
        impl<V: $visitor<Break = B>, B> $visitor for KeepsBreak<'_, V, B> {
            type Break = ();

            $(fn $method(&mut self, part: $part) -> ControlFlow<()> {
                self.visitor.$method(part).map_break(|value| self.value = Some(value))
            })*
        }

        impl $visitor for $any<'_> {
            type Break = ();

            $(fn $method(&mut self, part: $part) -> ControlFlow<()> {
                self.0.$method(part)
            })*
        }
    };
}

macro_rules! pass_on_visits_to {
    ($($part:ty: $before:ident, $after:ident;)*) => {
        pass_on!(Visitor, AnyVisitor, $($before(&$part) $after(&$part))*);
        pass_on!(VisitorMut, AnyVisitorMut, $($before(&mut $part) $after(&mut $part))*);
    };
}

pass_on_visits_to! {
    Expr: pre_visit_expr, post_visit_expr;
    ObjectName: pre_visit_relation, post_visit_relation;
    Query: pre_visit_query, post_visit_query;
    Select: pre_visit_select, post_visit_select;
    Statement: pre_visit_statement, post_visit_statement;
    TableFactor: pre_visit_table_factor, post_visit_table_factor;
    ValueWithSpan: pre_visit_value, post_visit_value;
}
