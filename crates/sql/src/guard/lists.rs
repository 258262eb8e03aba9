//! Where `unnest` may stand: as a whole item of a select list, which gives a row for each item.

use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, Function, GroupByExpr, Ident, Select, SelectItem, Statement, Visitor,
};
use skyweave_error::{Result, invalid};
use skyweave_query::walk::{Visit, visit_expressions_mut};

pub(super) fn is_unnest(call: &Function) -> bool {
    matches!(&call.name.0[..], [name] if name.as_ident().is_some_and(|name| name.value.eq_ignore_ascii_case("unnest")))
}

pub(super) fn check_unnests_are_selected(statement: &Statement) -> Result<()> {
    if statement.visit(&mut Selected(Vec::new())).is_break() {
        return Err(invalid!(
            "unnest must be selected by itself, with no GROUP BY, HAVING, QUALIFY or DISTINCT ON; write 'SELECT id, unnest(mags) AS mag FROM t' as a subquery"
        ));
    }
    Ok(())
}

/// The items that may be an `unnest`.
struct Selected(Vec<*const Function>);

impl Visitor for Selected {
    type Break = ();

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        let is_plain = matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty())
            && select.having.is_none()
            && select.qualify.is_none()
            && !matches!(select.distinct, Some(Distinct::On(_)));
        for item in select.projection.iter().filter(|_| is_plain) {
            if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item
                && let Expr::Function(call) = expr
                && is_unnest(call)
            {
                self.0.push(call);
            }
        }
        Continue(())
    }

    fn pre_visit_expr(&mut self, value: &Expr) -> ControlFlow<()> {
        match value {
            Expr::Function(call) if is_unnest(call) && !self.0.contains(&&raw const *call) => {
                Break(())
            }
            _ => Continue(()),
        }
    }
}

/// DataFusion knows the function only by its name in lower case.
pub(super) fn spell_unnest(statement: &mut Statement) {
    let Continue(()) = visit_expressions_mut(statement, |value| {
        if let Expr::Function(call) = value
            && is_unnest(call)
        {
            call.name = Ident::new("unnest").into();
        }
        Continue::<std::convert::Infallible>(())
    });
}
