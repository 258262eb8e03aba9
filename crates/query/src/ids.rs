//! Which ids a side's conditions can let through. This errs only towards too many.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, InListExpr, Literal};
use skyweave_ledger::Ids;

use crate::{Side, Task};

impl Task {
    /// How many ids the filters of `side` look up, if they let only a list of ids through.
    pub(crate) fn ids_sought(&self, side: Side) -> Option<usize> {
        let id = self.layout(side).id;
        let filters = self.filters(side);
        filters.filter_map(|it| it.sieve().ids_sought(&|input| it.columns[input] == id)).min()
    }

    /// No row of `side` with another id passes its filters.
    pub fn ids(&self, side: Side) -> Ids {
        let id = self.layout(side).id;
        let of_filters = self.filters(side).map(|filter| {
            passing(&*filter.test, &|column| filter.columns.get(column.index()) == Some(&id))
        });
        of_filters.fold(Ids::ANY, Ids::shared_with)
    }
}

fn passing(test: &dyn PhysicalExpr, is_id: &dyn Fn(&Column) -> bool) -> Ids {
    if let Some(among) = test.downcast_ref::<InListExpr>()
        && !among.negated()
        && among.expr().downcast_ref().is_some_and(is_id)
    {
        let each = among.list().iter().map(|item| {
            let id = item.downcast_ref::<Literal>();
            id.and_then(|id| compared(Operator::Eq, id.value())).unwrap_or(Ids::ANY)
        });
        return each.fold(Ids::NONE, Ids::spanning);
    }
    let Some(test) = test.downcast_ref::<BinaryExpr>() else { return Ids::ANY };
    let (left, operator, right) = (&**test.left(), *test.op(), &**test.right());
    let if_id = |column: &dyn PhysicalExpr, operator: Operator, value: &dyn PhysicalExpr| {
        column.downcast_ref().filter(|column| is_id(column))?;
        compared(operator, value.downcast_ref::<Literal>()?.value())
    };
    match operator {
        Operator::And => passing(left, is_id).shared_with(passing(right, is_id)),
        Operator::Or => passing(left, is_id).spanning(passing(right, is_id)),
        _ => (if_id(left, operator, right).or_else(|| if_id(right, operator.swap()?, left)))
            .unwrap_or(Ids::ANY),
    }
}

fn compared(operator: Operator, value: &ScalarValue) -> Option<Ids> {
    let value = match *value {
        ScalarValue::Int64(value) => i128::from(value?),
        ScalarValue::UInt64(value) => i128::from(value?),
        _ => return None,
    };
    let bound = |value: i128| value.clamp(i64::MIN.into(), i64::MAX.into()) as i64;
    Some(match operator {
        Operator::Eq => Ids::only(bound(value)),
        Operator::Lt => Ids { most: bound(value - 1), ..Ids::ANY },
        Operator::LtEq => Ids { most: bound(value), ..Ids::ANY },
        Operator::Gt => Ids { least: bound(value + 1), ..Ids::ANY },
        Operator::GtEq => Ids { least: bound(value), ..Ids::ANY },
        _ => return None,
    })
}
