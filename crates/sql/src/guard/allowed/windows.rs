//! Windows, their frames, and where their names are understood.

use std::collections::HashSet;
use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::sql::sqlparser::ast::{
    Expr, NamedWindowDefinition, NamedWindowExpr, Query, Select, Value, Visitor, WindowFrame,
    WindowFrameBound, WindowFrameUnits, WindowSpec, WindowType,
};
use skyweave_error::{Error, Result, invalid};
use skyweave_query::walk::Visit;

use super::queries::sort_key;
use super::{refuse, refuse_text};

/// Of a frame's offsets. A row's number plus one near 2⁶⁴ would wrap round.
const FURTHEST: f64 = 1e18;

pub(super) fn check_window(window: &WindowType) -> Result<()> {
    match window {
        WindowType::WindowSpec(written) => check_written(written),
        WindowType::NamedWindow(_) => Ok(()),
    }
}

pub(super) fn check_definitions(definitions: &[NamedWindowDefinition]) -> Result<()> {
    let mut names = HashSet::new();
    definitions.iter().try_for_each(|NamedWindowDefinition(name, window)| match window {
        _ if !names.insert(&name.value) => refuse("second WINDOW of one name", "rename it"),
        NamedWindowExpr::WindowSpec(written) => check_written(written),
        NamedWindowExpr::NamedWindow(_) => Err(built_on_another()),
    })
}

fn check_written(window: &WindowSpec) -> Result<()> {
    let WindowSpec { window_name: None, partition_by: _, order_by, window_frame } = window else {
        return Err(built_on_another());
    };
    order_by.iter().try_for_each(|key| sort_key(key).map(drop))?;
    window_frame.iter().try_for_each(check_frame)
}

fn built_on_another() -> Error {
    invalid!(
        "a window cannot build on another; write 'OVER w' without brackets, or write the whole window out"
    )
}

/// Whether an offset suits the order's type is left to `guard::types`.
fn check_frame(WindowFrame { units, start_bound, end_bound }: &WindowFrame) -> Result<()> {
    use {WindowFrameBound as B, WindowFrameUnits as U};
    let is_offset = |number: &Value| number.to_string().parse().is_ok_and(|it: f64| it <= FURTHEST);
    end_bound.iter().chain([start_bound]).try_for_each(|bound| match bound {
        B::CurrentRow | B::Preceding(None) | B::Following(None) => Ok(()),
        B::Preceding(Some(offset)) | B::Following(Some(offset)) => match (units, &**offset) {
            (U::Rows | U::Groups | U::Range, Expr::Value(number)) if is_offset(number) => Ok(()),
            (U::Range, Expr::Interval(_)) => Ok(()),
            _ => refuse_text(bound, "write UNBOUNDED, a plain number, or in a RANGE an INTERVAL"),
        },
    })
}

/// The uses of `OVER w` that stand in the select list of their own query.
///
/// In another clause DataFusion takes one for a plain aggregate, and in a select list's subquery for
/// the outer query's window of that name.
#[derive(Default)]
pub(super) struct NamedWindows {
    understood: HashSet<*const Expr>,
    open_subqueries: usize,
}

impl NamedWindows {
    pub(super) fn note(&mut self, select: &Select) -> Result<()> {
        select.projection.visit(self).break_value().map_or(Ok(()), Err)
    }

    pub(super) fn check(&self, value: &Expr) -> Result<()> {
        if uses_name(value) && !self.understood.contains(&std::ptr::from_ref(value)) {
            return Err(misplaced());
        }
        Ok(())
    }
}

impl Visitor for NamedWindows {
    type Break = Error;

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<Error> {
        self.open_subqueries += 1;
        Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<Error> {
        self.open_subqueries -= 1;
        Continue(())
    }

    fn pre_visit_expr(&mut self, value: &Expr) -> ControlFlow<Error> {
        if uses_name(value) {
            if self.open_subqueries > 0 {
                return Break(misplaced());
            }
            self.understood.insert(value);
        }
        Continue(())
    }
}

fn uses_name(value: &Expr) -> bool {
    matches!(value, Expr::Function(call) if matches!(call.over, Some(WindowType::NamedWindow(_))))
}

fn misplaced() -> Error {
    invalid!(
        "a window's name counts only in a select list, and not in a subquery there; write the window out in its OVER"
    )
}
