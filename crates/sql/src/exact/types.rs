//! Settling the type and the unit of every column, from the tables upwards.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{ExprSchemable, LogicalPlan, Union};
use datafusion::optimizer::AnalyzerRule;
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;
use skyweave_query::coerce;

/// Takes the place of DataFusion's own rule, so that expressions go through [`coerce`].
#[derive(Debug)]
pub(crate) struct SettleTypes;

impl AnalyzerRule for SettleTypes {
    fn name(&self) -> &str {
        "type_coercion"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        plan.transform_up_with_subqueries(|operator| settle(operator).map(Transformed::yes)).data()
    }
}

fn settle(mut operator: LogicalPlan) -> Result<LogicalPlan> {
    let (schema, names) = (merge_schema(&operator.inputs()), NamePreserver::new(&operator));
    if let LogicalPlan::Filter(filter) = &mut operator {
        let condition = std::mem::take(&mut filter.predicate);
        filter.predicate = condition.cast_to(&DataType::Boolean, &schema)?;
    }
    let operator = operator.map_expressions(|whole| {
        let name = names.save(&whole);
        Ok(Transformed::yes(name.restore(coerce(whole, &schema)?)))
    })?;
    match operator.data {
        LogicalPlan::Union(union) => settle_union(union),
        other => TypeCoercionRewriter::new(&schema).coerce_plan(other)?.recompute_schema(),
    }
}

/// DataFusion would give a column the unit and the description of any one side. Here it has only
/// the labels that all the sides agree on. A side that has a plain `NULL` there has no say.
fn settle_union(union: Union) -> Result<LogicalPlan> {
    let sides = Vec::from_iter(union.inputs.iter().map(|side| side.schema().clone()));
    let mut settled = TypeCoercionRewriter::coerce_union(union)?;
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
