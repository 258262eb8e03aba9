//! Settling the type and the unit of every column, from the tables upwards.

use std::mem::take;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, JoinConstraint, Result};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Distinct, Expr, ExprSchemable, Join, LogicalPlan, LogicalPlanBuilder, Projection, Union,
    Values, WindowFrame, WindowFrameBound as Bound, WindowFrameUnits,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;
use skyweave_batch::NARROW_FLOATS;
use skyweave_query::{
    Language, coerce, coerce_with, compare_in_full, give_comparable_types, is_short_constant,
    is_whole_day, keep_declared, keep_precision, needs_sort_key, sort_by_time,
    take_constants_for_dates, types_to_compare_in, types_to_mix_in, unpacked, with_its_digits,
    would_be_rounded,
};

use super::defaults::make_room_for_default;
use super::fence::fenced;
use crate::adql::Arithmetic;

/// Takes the place of DataFusion's own rule, so that expressions go through [`coerce`].
#[derive(Debug)]
pub(crate) struct SettleTypes(pub(crate) Language);

impl AnalyzerRule for SettleTypes {
    fn name(&self) -> &str {
        "type_coercion"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        settle_all(plan, &DFSchema::empty(), &Arithmetic::of(self.0)).data()
    }
}

/// If `plan` is a subquery, the columns `around` it have been settled.
fn settle_all(
    plan: LogicalPlan,
    around: &DFSchema,
    outer: &Arithmetic<'_>,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_up(|operator| {
        let schema = merge_schema(&operator.inputs());
        let arithmetic = outer.within(&operator);
        let operator = operator.map_subqueries(|inner| settle_all(inner, &schema, &arithmetic))?;
        settle(operator.data, &schema, around, &arithmetic).map(Transformed::yes)
    })
}

/// A column of the outer row has the type that it seemed to have before it was settled.
fn update_outer_column(mut part: Expr, around: &DFSchema) -> Transformed<Expr> {
    if let Expr::OuterReferenceColumn(field, column) = &mut part
        && let Some(place) = around.maybe_index_of_column(column)
    {
        *field = around.field(place).clone();
    }
    Transformed::yes(part)
}

fn settle(
    mut operator: LogicalPlan,
    schema: &DFSchema,
    around: &DFSchema,
    arithmetic: &Arithmetic<'_>,
) -> Result<LogicalPlan> {
    let names = NamePreserver::new(&operator);
    if !around.fields().is_empty() {
        let update = |whole: Expr| whole.transform_up(|part| Ok(update_outer_column(part, around)));
        operator = operator.map_expressions(update)?.data;
    }
    if let LogicalPlan::Filter(filter) = &mut operator {
        let condition = take(&mut filter.predicate);
        filter.predicate = condition.cast_to(&DataType::Boolean, schema)?;
    }
    if let LogicalPlan::Values(values) = &operator
        && values.schema.fields().iter().any(|field| field.data_type().is_decimal())
    {
        return settle_values(values);
    }
    if let LogicalPlan::Join(join) = &mut operator {
        prepare_keys(join)?;
    }
    let makes_columns = matches!(
        operator,
        LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_) | LogicalPlan::Window(_)
    );
    let mut operator = operator.map_expressions(|mut whole| {
        let name = names.save(&whole);
        frame_by_groups(&mut whole, schema);
        let mut whole = coerce_with(whole, schema, &|part| arithmetic.rewrite(part, schema))?;
        make_room_for_default(&mut whole, schema)?;
        let mut whole = name.restore(whole);
        if makes_columns {
            keep_declared(&mut whole, schema);
            keep_precision(&mut whole, schema)?;
        }
        Ok(Transformed::yes(whole))
    })?;
    match &mut operator.data {
        LogicalPlan::Sort(sort) => sort_by_time(&mut sort.expr, schema)?,
        // The first keys must stay those of the groups.
        LogicalPlan::Distinct(Distinct::On(rows)) => {
            let keys = rows.sort_expr.as_mut().and_then(|keys| keys.get_mut(rows.on_expr.len()..));
            sort_by_time(keys.unwrap_or_default(), schema)?;
        }
        _ => {}
    }
    match operator.data {
        LogicalPlan::Union(union) => settle_union(union),
        other => TypeCoercionRewriter::new(schema).coerce_plan(other)?.recompute_schema(),
    }
}

/// DataFusion has no `RANGE` of structs, bytes, spans or times of day. With no offsets, a frame of
/// `GROUPS` has the same rows.
fn frame_by_groups(value: &mut Expr, schema: &DFSchema) {
    use DataType::{Duration, Interval, Map, Struct, Time32, Time64};
    let has_no_range = |of: DataType| match unpacked(&of) {
        Struct(_) | Map(..) => needs_sort_key(&of),
        Duration(_) | Interval(_) | Time32(_) | Time64(_) => true,
        other => other.is_binary(),
    };
    match value {
        Expr::Alias(named) => frame_by_groups(&mut named.expr, schema),
        Expr::WindowFunction(window) => {
            let (keys, frame) = (&window.params.order_by, &mut window.params.window_frame);
            let is_plain = |end: &Bound| end.is_unbounded() || *end == Bound::CurrentRow;
            if frame.units == WindowFrameUnits::Range
                && [&frame.start_bound, &frame.end_bound].into_iter().all(is_plain)
                && keys.first().is_some_and(|key| key.expr.get_type(schema).is_ok_and(has_no_range))
            {
                let (start, end) = (frame.start_bound.clone(), frame.end_bound.clone());
                *frame = WindowFrame::new_bounds(WindowFrameUnits::Groups, start, end);
            }
        }
        _ => {}
    }
}

/// The keys of a `USING`, an `INTERSECT` or an `EXCEPT`, which are not yet in a comparison.
fn prepare_keys(Join { left, right, on, join_constraint, .. }: &mut Join) -> Result<()> {
    // Every name has been found by now, and DataFusion takes the keys of a `USING` to be columns.
    *join_constraint = JoinConstraint::On;
    let (left, right) = (left.schema(), right.schema());
    for (ours, theirs) in on {
        compare_in_full(&mut [(&mut *ours, left), (&mut *theirs, right)])?;
        let wanted = types_to_compare_in(&[ours.get_type(left)?, theirs.get_type(right)?])?;
        *ours = take(ours).cast_to(&wanted[0], left)?;
        *theirs = take(theirs).cast_to(&wanted[1], right)?;
    }
    Ok(())
}

/// Takes off the casts that DataFusion has put in already, and chooses the columns' types again.
fn settle_values(Values { values, .. }: &Values) -> Result<LogicalPlan> {
    let (mut rows, nothing) = (values.clone(), DFSchema::empty());
    for column in 0..rows[0].len() {
        for value in rows.iter_mut().map(|row| &mut row[column]) {
            // A cast that the statement has itself is inside a function, which names it.
            *value = match take(value) {
                Expr::Cast(cast) => coerce(*cast.expr, &nothing)?,
                other => coerce(other, &nothing)?,
            };
        }
        give_comparable_types(rows.iter_mut().map(|row| &mut row[column]), &nothing)?;
    }
    LogicalPlanBuilder::values(rows)?.build()
}

/// The same union, in which every side has the first side's names, and types that can meet.
///
/// DataFusion's later rules find a side's columns by the union's names, and not by their places.
fn align_sides(Union { inputs, schema }: Union) -> Result<Union> {
    let types_at = |place| {
        let types = inputs.iter().map(|side| side.schema().field(place).data_type().clone());
        let mut types = Vec::from_iter(types);
        take_constants_for_dates(&mut types, |side| quoted(&inputs[side], place));
        let wanted = types_to_mix_in(&types)?;
        let value_of = |(side, (own, wanted)): (&Arc<LogicalPlan>, (&DataType, DataType))| {
            let is_constant =
                || origins(side, place).is_some_and(|all| all.into_iter().all(is_short_constant));
            let keeps_digits = would_be_rounded(own, &types) && !is_constant();
            (if keeps_digits { DataType::Float64 } else { wanted }, keeps_digits)
        };
        Ok(Vec::from_iter(inputs.iter().zip(types.iter().zip(wanted)).map(value_of)))
    };
    let wanted = (0..schema.fields().len()).map(types_at).collect::<Result<Vec<_>>>()?;
    let align = |(number, side): (usize, &Arc<LogicalPlan>)| {
        let names = schema.fields().iter().map(|field| field.name());
        let wanted = names.zip(wanted.iter().map(|types| &types[number]));
        // A projection will be given the names in any case.
        let is_renamed = matches!(**side, LogicalPlan::Projection(_));
        if side.schema().fields().iter().zip(wanted.clone()).all(|(own, (name, (of, _)))| {
            own.data_type() == of && (is_renamed || own.name() == name)
        }) {
            return Ok(side.clone());
        }
        let side = fenced(side.clone())?;
        let columns = side.schema().columns().into_iter().zip(wanted).map(
            |(own, (name, (of, keeps_digits)))| {
                let mut value = Expr::Column(own);
                if *keeps_digits {
                    value = with_its_digits(value, side.schema())?;
                }
                Ok(value.cast_to(of, side.schema())?.alias(name))
            },
        );
        let columns = columns.collect::<Result<_>>()?;
        Ok(Arc::new(LogicalPlan::Projection(Projection::try_new(columns, side)?)))
    };
    Union::try_new_with_loose_types(inputs.iter().enumerate().map(align).collect::<Result<_>>()?)
}

/// A constant text that stands for all that `side` has at `place`, if a date would lose nothing of those.
fn quoted(side: &LogicalPlan, place: usize) -> Option<&Expr> {
    let has_no_time = |value: &&Expr| {
        let text = value.as_literal().and_then(|constant| constant.try_as_str()?);
        text.is_some_and(is_whole_day)
    };
    let mut values = origins(side, place)?;
    values.retain(|value| !is_null(value));
    values.first().copied().filter(|_| values.iter().all(has_no_time))
}

/// The expressions from which `rows` has all its values at `place`, if they can be told.
fn origins(rows: &LogicalPlan, place: usize) -> Option<Vec<&Expr>> {
    use LogicalPlan as P;
    match rows {
        P::Projection(Projection { expr, input, .. }) => match unnamed(&expr[place]) {
            Expr::Column(column) => origins(input, input.schema().maybe_index_of_column(column)?),
            computed => Some(vec![computed]),
        },
        P::Values(Values { values, .. }) => Some(values.iter().map(|row| &row[place]).collect()),
        P::Limit(_)
        | P::Sort(_)
        | P::Filter(_)
        | P::SubqueryAlias(_)
        | P::Distinct(Distinct::All(_))
        | P::Union(_) => {
            let inputs = rows.inputs().into_iter().map(|input| origins(input, place));
            Some(inputs.collect::<Option<Vec<_>>>()?.concat())
        }
        _ => None,
    }
}

fn unnamed(value: &Expr) -> &Expr {
    match value {
        Expr::Alias(named) => unnamed(&named.expr),
        other => other,
    }
}

fn is_null(value: &Expr) -> bool {
    match value {
        Expr::Cast(cast) => is_null(&cast.expr),
        other => other.as_literal().is_some_and(|constant| constant.is_null()),
    }
}

/// Whether a side has values at `place` that had only 32 bits, and that are still to be compared so.
/// Beside a column of real doubles, a 32-bit float is simply the double that it equals.
fn has_narrow_floats(Union { inputs, .. }: &Union, place: usize) -> bool {
    let fields = inputs.iter().map(|side| side.schema().field(place));
    let is_narrow = |field: &FieldRef| *field.data_type() == DataType::Float32;
    let has_only_constants =
        |side| origins(side, place).is_some_and(|all| !all.into_iter().any(Expr::any_column_refs));
    fields.clone().any(|field| field.metadata().contains_key(NARROW_FLOATS))
        || fields.clone().any(is_narrow)
            && fields.zip(inputs).all(|(field, side)| is_narrow(field) || has_only_constants(side))
}

/// DataFusion would give a column the unit and the description of any one side. Here it has only
/// the labels that all the sides agree on. A side that has a plain `NULL` there has no say.
fn settle_union(union: Union) -> Result<LogicalPlan> {
    let sides = Vec::from_iter(union.inputs.iter().map(|side| side.schema().clone()));
    let places = 0..union.schema.fields().len();
    let narrow = Vec::from_iter(places.filter(|&place| has_narrow_floats(&union, place)));
    let mut settled = TypeCoercionRewriter::coerce_union(align_sides(union)?)?;
    if let LogicalPlan::Union(Union { schema, .. }) = &mut settled {
        let mut fields = Vec::from_iter(schema.fields().iter().map(|field| Field::clone(field)));
        for side in sides {
            let columns = fields.iter_mut().zip(side.fields());
            for (field, own) in columns.filter(|(_, own)| !own.data_type().is_null()) {
                // The name of a type such as pandas' period means nothing without its frequency.
                if field.extension_type_metadata() != own.extension_type_metadata() {
                    field.metadata_mut().remove("ARROW:extension:name");
                }
                field.metadata_mut().retain(|key, label| own.metadata().get(key) == Some(label));
            }
        }
        for place in narrow {
            if *fields[place].data_type() == DataType::Float64 {
                fields[place].metadata_mut().insert(NARROW_FLOATS.into(), String::new());
            }
        }
        *schema =
            Arc::new(DFSchema::from_unqualified_fields(fields.into(), schema.metadata().clone())?);
    }
    Ok(settled)
}
