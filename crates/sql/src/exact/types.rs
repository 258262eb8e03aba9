//! Settling the type and the unit of every column, from the tables upwards.

use std::mem::take;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Expr, ExprSchemable, Join, LogicalPlan, LogicalPlanBuilder, Projection, Union, Values,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;
use skyweave_query::{
    coerce, give_comparable_types, take_constants_for_dates, types_to_compare_in, types_to_mix_in,
};

use super::fence::fenced;

/// Takes the place of DataFusion's own rule, so that expressions go through [`coerce`].
#[derive(Debug)]
pub(crate) struct SettleTypes;

impl AnalyzerRule for SettleTypes {
    fn name(&self) -> &str {
        "type_coercion"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        settle_all(plan, &DFSchema::empty()).data()
    }
}

/// If `plan` is a subquery, the columns `around` it have been settled.
fn settle_all(plan: LogicalPlan, around: &DFSchema) -> Result<Transformed<LogicalPlan>> {
    plan.transform_up(|operator| {
        let schema = merge_schema(&operator.inputs());
        let operator = operator.map_subqueries(|subquery| settle_all(subquery, &schema))?;
        settle(operator.data, &schema, around).map(Transformed::yes)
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

fn settle(mut operator: LogicalPlan, schema: &DFSchema, around: &DFSchema) -> Result<LogicalPlan> {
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
    let operator = operator.map_expressions(|whole| {
        let name = names.save(&whole);
        Ok(Transformed::yes(name.restore(coerce(whole, schema)?)))
    })?;
    match operator.data {
        LogicalPlan::Union(union) => settle_union(union),
        other => TypeCoercionRewriter::new(schema).coerce_plan(other)?.recompute_schema(),
    }
}

/// The keys of a `USING`, an `INTERSECT` or an `EXCEPT`, which are not yet in a comparison.
fn prepare_keys(Join { left, right, on, .. }: &mut Join) -> Result<()> {
    let (left, right) = (left.schema(), right.schema());
    for (ours, theirs) in on {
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
        take_constants_for_dates(&mut types, |side| selected(&inputs[side], place));
        types_to_mix_in(&types)
    };
    let wanted = (0..schema.fields().len()).map(types_at).collect::<Result<Vec<_>>>()?;
    let align =
        |(number, side): (usize, &Arc<LogicalPlan>)| {
            let names = schema.fields().iter().map(|field| field.name());
            let wanted = names.zip(wanted.iter().map(|types| &types[number]));
            // A projection will be given the names in any case.
            let is_renamed = matches!(**side, LogicalPlan::Projection(_));
            if side.schema().fields().iter().zip(wanted.clone()).all(|(own, (name, of))| {
                own.data_type() == of && (is_renamed || own.name() == name)
            }) {
                return Ok(side.clone());
            }
            let side = fenced(side.clone())?;
            let columns =
                side.schema().columns().into_iter().zip(wanted).map(|(own, (name, of))| {
                    Ok(Expr::Column(own).cast_to(of, side.schema())?.alias(name))
                });
            let columns = columns.collect::<Result<_>>()?;
            Ok(Arc::new(LogicalPlan::Projection(Projection::try_new(columns, side)?)))
        };
    Union::try_new_with_loose_types(inputs.iter().enumerate().map(align).collect::<Result<_>>()?)
}

/// What `side` selects at `place`, without its name.
fn selected(side: &LogicalPlan, place: usize) -> Option<&Expr> {
    let LogicalPlan::Projection(projection) = side else { return None };
    Some(match &projection.expr[place] {
        Expr::Alias(named) => &named.expr,
        unnamed => unnamed,
    })
}

/// DataFusion would give a column the unit and the description of any one side. Here it has only
/// the labels that all the sides agree on. A side that has a plain `NULL` there has no say.
fn settle_union(union: Union) -> Result<LogicalPlan> {
    let sides = Vec::from_iter(union.inputs.iter().map(|side| side.schema().clone()));
    let mut settled = TypeCoercionRewriter::coerce_union(align_sides(union)?)?;
    if let LogicalPlan::Union(Union { schema, .. }) = &mut settled {
        let mut fields = Vec::from_iter(schema.fields().iter().map(|field| Field::clone(field)));
        for side in sides {
            let columns = fields.iter_mut().zip(side.fields());
            for (field, own) in columns.filter(|(_, own)| !own.data_type().is_null()) {
                field.metadata_mut().retain(|key, label| own.metadata().get(key) == Some(label));
            }
        }
        *schema =
            Arc::new(DFSchema::from_unqualified_fields(fields.into(), schema.metadata().clone())?);
    }
    Ok(settled)
}
