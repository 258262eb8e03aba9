//! The forms that are right only for some types, which the syntax does not show.

use std::cell::LazyCell;
use std::sync::Arc;

use arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use arrow::datatypes::{DataType, Field, FieldRef, TimeUnit};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion::Continue};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Cast, Distinct, Expr, ExprSchemable, LogicalPlan, TryCast, WindowFrame, WindowFrameBound,
    WindowFrameUnits,
};
use skyweave_batch::is_numeric_text;
use skyweave_error::{Error, invalid};
use skyweave_query::{WIDE_KEY, carry, check_is_no_mixture, check_orders_no_mixture};

use crate::exact::NAMED;
use crate::lineage::columns_of;

/// Refuses the rest, in a plan that is still as it was written.
pub(crate) fn check_types(plan: &LogicalPlan) -> Result<()> {
    let check = |operator: &LogicalPlan| {
        if matches!(operator, LogicalPlan::Unnest(of) if !of.struct_type_columns.is_empty()) {
            return Err(carry(invalid!(
                "unnest takes a list; select a struct's fields by their names"
            )));
        }
        let schema = LazyCell::new(|| merge_schema(&operator.inputs()));
        let type_of = |value: &Expr| value.get_type(&*schema).ok();
        let check = |part: &Expr| problem(part, type_of).map(carry).map_or(Ok(Continue), Err);
        operator.apply_expressions(|whole| whole.apply(check))
    };
    plan.apply_with_subqueries(check).map(drop)
}

/// Refuses to order a column that has both numbers and words.
pub(crate) fn check_mixtures(plan: &LogicalPlan) -> Result<()> {
    let check = |operator: &LogicalPlan| {
        let inputs = operator.inputs();
        let mut fields = inputs.iter().flat_map(|input| input.schema().fields());
        if !fields.any(|field| is_numeric_text(field)) {
            return Ok(Continue);
        }
        let mut schema = DFSchema::empty();
        for input in &inputs {
            let unmarked = |(place, (table, field)): (_, (Option<&_>, &FieldRef))| {
                let bare = || Arc::new(Field::clone(field).with_metadata(Default::default()));
                (
                    table.cloned(),
                    if is_numeric_text(field) && is_cast(input, place) {
                        bare()
                    } else {
                        field.clone()
                    },
                )
            };
            let fields = input.schema().iter().enumerate().map(unmarked).collect();
            schema.merge(&DFSchema::new_with_metadata(fields, Default::default())?);
        }
        let keys = match operator {
            LogicalPlan::Sort(sort) => &sort.expr[..],
            LogicalPlan::Distinct(Distinct::On(on)) => on.sort_expr.as_deref().unwrap_or_default(),
            _ => &[],
        };
        keys.iter().try_for_each(|key| check_is_no_mixture(&key.expr, &schema)).map_err(carry)?;
        let check = |part: &Expr| check_orders_no_mixture(part, &schema).map_err(carry);
        operator.apply_expressions(|whole| whole.apply(|part| check(part).map(|()| Continue)))
    };
    plan.apply_with_subqueries(check).map(drop)
}

/// Whether the column at this `place` comes from a cast, which keeps its operand's marks.
fn is_cast(plan: &LogicalPlan, place: usize) -> bool {
    use LogicalPlan as P;
    let [input] = plan.inputs()[..] else { return false };
    let made = match plan {
        P::Projection(projection) => projection.expr.get(place),
        P::Aggregate(aggregate) => columns_of(aggregate).nth(place).map(|(_, value)| value),
        P::SubqueryAlias(_)
        | P::Filter(_)
        | P::Sort(_)
        | P::Limit(_)
        | P::Distinct(Distinct::All(_)) => return is_cast(input, place),
        _ => None,
    };
    made.is_some_and(|value| is_cast_of(input, value))
}

fn is_cast_of(input: &LogicalPlan, value: &Expr) -> bool {
    match value {
        Expr::Cast(_) | Expr::TryCast(_) => true,
        Expr::Alias(alias) => is_cast_of(input, &alias.expr),
        Expr::ScalarFunction(call) if call.name() == NAMED => {
            call.args.first().is_some_and(|value| is_cast_of(input, value))
        }
        Expr::Column(column) => {
            input.schema().maybe_index_of_column(column).is_some_and(|place| is_cast(input, place))
        }
        _ => false,
    }
}

fn problem(part: &Expr, type_of: impl Fn(&Expr) -> Option<DataType>) -> Option<Error> {
    match part {
        Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) => {
            cast_problem(&type_of(expr)?, field.data_type())
        }
        Expr::WindowFunction(window) => {
            let key = type_of(&window.params.order_by.first()?.expr)?;
            range_problem(&window.params.window_frame, &key)
        }
        _ => None,
    }
}

fn cast_problem(from: &DataType, to: &DataType) -> Option<Error> {
    match to {
        // A list as text can be any size.
        _ if from.is_nested() => Some(nested_cast()),
        // A `BIGINT` goes by way of seconds, but any other number would count nanoseconds.
        DataType::Timestamp(unit, _) if from.is_numeric() && *unit != TimeUnit::Second => {
            Some(invalid!(
                "only whole seconds since 1970 can be cast to a time; write 'CAST(CAST(x AS BIGINT) AS TIMESTAMP)'"
            ))
        }
        _ => None,
    }
}

pub(super) fn nested_cast() -> Error {
    invalid!("a list or a struct cannot be cast, or cast to; select it whole")
}

/// An offset is still text, which DataFusion would make into whatever type the key has.
/// A key that was an integer or a decimal has been widened by now.
fn range_problem(frame: &WindowFrame, key: &DataType) -> Option<Error> {
    use {DataType as T, WindowFrameBound as B};
    let suits = |offset: &str| match (key, offset.parse::<f64>()) {
        (T::Float32 | T::Float64, Ok(_)) | (T::Timestamp(_, _), Err(_)) => true,
        (_, Ok(_)) => *key == WIDE_KEY,
        (T::Date32, Err(_)) => {
            parse_interval_month_day_nano(offset).is_ok_and(|offset| offset.nanoseconds == 0)
        }
        _ => false,
    };
    let offsets = [&frame.start_bound, &frame.end_bound].map(|bound| match bound {
        B::Preceding(offset) | B::Following(offset) => offset.try_as_str().flatten(),
        B::CurrentRow => None,
    });
    let mut offsets =
        offsets.into_iter().flatten().filter(|_| frame.units == WindowFrameUnits::Range);
    if offsets.clone().flat_map(str::split_whitespace).any(|part| part.starts_with('-')) {
        return Some(invalid!(
            "an offset of a RANGE cannot be negative; choose its direction with PRECEDING or FOLLOWING"
        ));
    }
    (!offsets.all(suits)).then(|| {
        invalid!(
            "this RANGE does not suit its key's type; CAST the key to BIGINT or DOUBLE for a number, or to TIMESTAMP for an INTERVAL"
        )
    })
}
