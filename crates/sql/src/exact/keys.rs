//! Sorts, joins, groups and windows that take a NaN for a null, and sums that do not wrap round.

use std::collections::HashSet;
use std::mem::{replace, take};
use std::sync::Arc;

use arrow::datatypes::{
    DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType, IntervalUnit,
};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, JoinConstraint, Result, ScalarValue};
use datafusion::logical_expr::expr::NullTreatment;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    Aggregate, Cast, Expr, ExprSchemable, LogicalPlan, Projection, Sort, SortExpr, TryCast, Window,
    WindowFunctionDefinition, cast, ident, lit,
};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use skyweave_query::{NumberFunction, comparable, needs_sort_key};

use super::sliding::without_subtracting;

#[derive(Debug)]
pub(super) struct ExactKeys;

impl OptimizerRule for ExactKeys {
    fn name(&self) -> &str {
        "exact_keys"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(
        &self,
        mut plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        match &mut plan {
            LogicalPlan::Sort(sort) => {
                order(&mut sort.expr, sort.input.schema())?;
                if sort.expr.iter().any(|key| key.expr.is_volatile()) {
                    plan = with_keys_drawn_once(sort.clone(), config)?;
                }
            }
            LogicalPlan::Join(join) => {
                compare(join.on.iter_mut().map(|(key, _)| key), join.left.schema())?;
                compare(join.on.iter_mut().map(|(_, key)| key), join.right.schema())?;
                join.join_constraint = JoinConstraint::On;
            }
            LogicalPlan::Aggregate(groups) => plan = aggregate(groups)?,
            LogicalPlan::Window(windows) => plan = window(windows, config)?,
            _ => return Ok(Transformed::no(plan)),
        }
        Ok(Transformed::yes(plan))
    }
}

fn compare<'a>(values: impl IntoIterator<Item = &'a mut Expr>, schema: &DFSchema) -> Result<()> {
    values.into_iter().try_for_each(|value| {
        *value = comparable(take(value), schema)?;
        Ok(())
    })
}

fn order(keys: &mut [SortExpr], schema: &DFSchema) -> Result<()> {
    keys.iter_mut().try_for_each(|SortExpr { expr: key, .. }| {
        *key = match needs_sort_key(&key.get_type(schema)?) {
            true => NumberFunction::SortKey.call([take(key)]),
            false => comparable(take(key), schema)?,
        };
        Ok(())
    })
}

/// DataFusion would drop a repeated key from an aggregate's order, but not from the columns that it
/// compares. By then a cast to a value's own type is gone too.
fn each_once(keys: Vec<SortExpr>, schema: &DFSchema) -> Result<Vec<SortExpr>> {
    let uncast = |value| match value {
        Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field })
            if expr.get_type(schema)? == *field.data_type() =>
        {
            Ok(Transformed::yes(*expr))
        }
        other => Ok(Transformed::no(other)),
    };
    let (mut known, mut kept) = (HashSet::new(), Vec::new());
    for key in keys {
        if known.insert(key.expr.clone().transform_up(uncast)?.data) {
            kept.push(key);
        }
    }
    Ok(kept)
}

/// A row is sorted more than once: in its piece or its bucket, and then among the best of all of
/// those. So a random key is made a column, which keeps its number from one sort to the next.
fn with_keys_drawn_once(mut sort: Sort, config: &dyn OptimizerConfig) -> Result<LogicalPlan> {
    let selected = sort.input.schema().clone();
    let random = sort.expr.iter_mut().filter(|key| key.expr.is_volatile());
    let keys = random.map(|key| {
        let name = config.alias_generator().next("__random_key");
        (replace(&mut key.expr, ident(&name)), name)
    });
    sort.input = with_columns(sort.input, keys.collect())?;
    let sorted = Arc::new(LogicalPlan::Sort(sort));
    Ok(LogicalPlan::Projection(Projection::new_from_schema(sorted, selected)))
}

/// The columns of `input`, and then each of these values under its name.
fn with_columns(input: Arc<LogicalPlan>, more: Vec<(Expr, String)>) -> Result<Arc<LogicalPlan>> {
    let columns = input.schema().columns().into_iter().map(Expr::Column);
    let columns = columns.chain(more.into_iter().map(|(value, name)| value.alias(name)));
    Ok(Arc::new(LogicalPlan::Projection(Projection::try_new(columns.collect(), input)?)))
}

/// Changes `value`, but not the name of its column.
fn edit(value: &mut Expr, change: impl FnOnce(&mut Expr) -> Result<()>) -> Result<()> {
    let name = NamePreserver::new_for_projection().save(value);
    let mut bare = take(value).unalias_nested().data;
    // An alias that has a label, as the greatest of some declared times has, is still there.
    let mut inner = &mut bare;
    while let Expr::Alias(labelled) = inner {
        inner = &mut labelled.expr;
    }
    change(inner)?;
    *value = name.restore(bare);
    Ok(())
}

fn aggregate(groups: &Aggregate) -> Result<LogicalPlan> {
    let Aggregate { input, mut group_expr, mut aggr_expr, schema, .. } = groups.clone();
    for key in &mut group_expr {
        edit(key, |key| compare([key], input.schema()))?;
    }
    for call in &mut aggr_expr {
        edit(call, |call| {
            let Expr::AggregateFunction(call) = call else { return Ok(()) };
            let (name, given) = (call.func.name(), &mut call.params);
            order(&mut given.order_by, input.schema())?;
            given.order_by = each_once(take(&mut given.order_by), input.schema())?;
            if given.null_treatment == Some(NullTreatment::IgnoreNulls) {
                compare(&mut given.args, input.schema())?;
            }
            prepare(name, &mut given.args, given.distinct, input.schema())
        })?;
    }
    restore(LogicalPlan::Aggregate(Aggregate::try_new(input, group_expr, aggr_expr)?), &schema)
}

fn window(windows: &Window, config: &dyn OptimizerConfig) -> Result<LogicalPlan> {
    let Window { mut input, mut window_expr, schema } = windows.clone();
    // Keys are computed beforehand, for DataFusion cannot always tell that it has sorted by one.
    let mut keys: Vec<(Expr, String)> = Vec::new();
    for call in &mut window_expr {
        edit(call, |call| {
            let Expr::WindowFunction(call) = call else { return Ok(()) };
            let given = &mut call.params;
            order(&mut given.order_by, input.schema())?;
            let order = given.order_by.iter_mut().map(|key| &mut key.expr);
            for key in given.partition_by.iter_mut().chain(order) {
                compare([&mut *key], input.schema())?;
                if !matches!(key, Expr::Column(_) | Expr::Literal(..)) {
                    let place = keys.iter().position(|(known, _)| known == key);
                    let place = place.unwrap_or_else(|| {
                        keys.push((take(key), config.alias_generator().next("__window_key")));
                        keys.len() - 1
                    });
                    *key = ident(&keys[place].1);
                }
            }
            if let WindowFunctionDefinition::AggregateUDF(function) = &mut call.fun {
                prepare(function.name(), &mut given.args, given.distinct, input.schema())?;
                // Decimals, as integers are by now, can be subtracted exactly.
                let is_exact =
                    |of: &Expr| of.get_type(input.schema()).is_ok_and(|of| of.is_decimal());
                if !given.distinct && !given.args.iter().any(is_exact) {
                    *function = without_subtracting(function);
                }
            }
            Ok(())
        })?;
    }
    if !keys.is_empty() {
        input = with_columns(input, keys)?;
    }
    restore(LogicalPlan::Window(Window::try_new(window_expr, input)?), &schema)
}

/// Gives an aggregate its values in a form that it is right for.
fn prepare(name: &str, arguments: &mut [Expr], is_distinct: bool, of: &DFSchema) -> Result<()> {
    let Some(value) = arguments.first_mut() else { return Ok(()) };
    let given = value.get_type(of)?;
    match name {
        // In groups, these would never give an infinity.
        "min" | "max" if given.is_floating() => {
            *value = NumberFunction::Ordinal.call([take(value)]);
        }
        "min" | "max" if needs_sort_key(&given) => {
            *value = NumberFunction::SortKey.call([take(value)]);
        }
        "sum" if given.is_integer() || given == DataType::Interval(IntervalUnit::MonthDayNano) => {
            *value = NumberFunction::Widen.call([take(value)])
        }
        "sum" | "avg" if matches!(given, DataType::Duration(_)) => {
            *value = NumberFunction::Widen.call([cast(take(value), DataType::Int64)]);
        }
        "sum" | "avg" | "median" if let Some(wider) = with_room_to_add(value, &given) => {
            *value = cast(take(value), wider);
        }
        "min" | "max" | "median" | "percentile_cont" => compare([value], of)?,
        _ if is_distinct => compare(arguments, of)?,
        // These only pass values on.
        "array_agg" | "first_value" | "last_value" => {}
        _ if given.is_floating() => compare(arguments, of)?,
        _ => {}
    }
    Ok(())
}

/// If `value` is a decimal whose sum could wrap round, a type in which that of ten thousand million
/// rows cannot. Past 256 bits there is none, so a value that leaves no such room is an error.
fn with_room_to_add(value: &Expr, given: &DataType) -> Option<DataType> {
    const ROOM_DIGITS: u8 = 10;
    const MOST_DIGITS: u8 = DECIMAL256_MAX_PRECISION - ROOM_DIGITS;
    let is_integer = matches!(value, Expr::ScalarFunction(call) if call.name() == "widen");
    match *given {
        DataType::Decimal128(digits, places)
            if digits + ROOM_DIGITS > DECIMAL128_MAX_PRECISION && !is_integer =>
        {
            Some(DataType::Decimal256(digits, places))
        }
        DataType::Decimal256(digits, places) if digits > MOST_DIGITS.max(places.unsigned_abs()) => {
            Some(DataType::Decimal256(MOST_DIGITS.max(places.unsigned_abs()), places))
        }
        _ => None,
    }
}

/// The columns of `schema`, from a plan whose aggregates were prepared.
fn restore(plan: LogicalPlan, schema: &DFSchema) -> Result<LogicalPlan> {
    // DataFusion's own comparison takes no notice of how many digits a decimal has.
    let mut pairs = plan.schema().fields().iter().zip(schema.fields());
    if plan.schema().has_equivalent_names_and_types(schema).is_ok()
        && pairs.all(|(ours, wanted)| ours.data_type() == wanted.data_type())
    {
        return Ok(plan);
    }
    let restored = schema.iter().map(|(table, field)| {
        let column = Expr::Column(Column::from((table, field)));
        let value = match field.data_type() {
            wanted if *wanted == column.get_type(plan.schema())? => return Ok(column),
            float if float.is_floating() => {
                cast(NumberFunction::FromOrdinal.call([column]), float.clone())
            }
            nested if needs_sort_key(nested) => {
                NumberFunction::FromSortKey.call([column, lit(ScalarValue::try_from(nested)?)])
            }
            span @ DataType::Duration(_) => {
                cast(NumberFunction::Narrow.call([column, lit(0_i64)]), span.clone())
            }
            whole => NumberFunction::Narrow.call([column, lit(ScalarValue::new_zero(whole)?)]),
        };
        Ok(value.alias_qualified(table.cloned(), field.name()))
    });
    let restored = restored.collect::<Result<_>>()?;
    Projection::try_new(restored, Arc::new(plan)).map(LogicalPlan::Projection)
}
