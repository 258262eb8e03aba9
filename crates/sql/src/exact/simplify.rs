//! Folding constants, and the few identities that planning needs and that hold for every value.
//!
//! DataFusion's algebra is not used. Some of it forgets nulls, and some what a cast rounds away.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Between, BinaryExpr, Expr, LogicalPlan, Operator, binary_expr, lit,
};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use skyweave_query::{NumberFunction, exactly};

use super::names::NAMED;

#[derive(Debug)]
pub(super) struct Simplify;

impl OptimizerRule for Simplify {
    fn name(&self) -> &str {
        "simplify_expressions"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let schema = match &plan {
            LogicalPlan::TableScan(scan) => {
                DFSchema::try_from_qualified_schema(scan.table_name.clone(), &scan.source.schema())?
            }
            _ => merge_schema(&plan.inputs()),
        };
        let context = SimplifyContext::builder().with_schema(schema.into());
        let context = context.with_config_options(config.options()).build();
        let (names, schema) = (NamePreserver::new(&plan), context.schema());
        plan.map_expressions(|whole| {
            let name = names.save(&whole);
            let simple = whole.transform_down_up(
                |part| Ok(decided(&part, schema).map_or(Transformed::no(part), Transformed::yes)),
                |part| simplify(part, &context).map(Transformed::yes),
            );
            Ok(simple?.update_data(|whole| name.restore(whole)))
        })
    }
}

/// The value of an `AND` or an `OR`, if a constant term decides it. The other may then be one that fails.
fn decided(operation: &Expr, schema: &DFSchema) -> Option<Expr> {
    let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) =
        operation
    else {
        return None;
    };
    let deciding = ScalarValue::from(*op == Operator::Or);
    let constants = [left, right].into_iter().filter(|term| !term.any_column_refs());
    let mut values = constants.filter_map(|term| constant_value(Expr::clone(term), schema));
    values.any(|value| value == deciding).then(|| lit(deciding))
}

/// Rewrites each part of one operator's expressions, innermost first, but renames no column.
pub(crate) fn rewrite_keeping_names(
    operator: LogicalPlan,
    rewrite: impl Fn(Expr) -> Result<Transformed<Expr>>,
) -> Result<Transformed<LogicalPlan>> {
    let names = NamePreserver::new(&operator);
    operator.map_expressions(|whole| {
        let name = names.save(&whole);
        Ok(whole.transform_up(&rewrite)?.update_data(|whole| name.restore(whole)))
    })
}

/// The constant that `value` will be folded into, if it will be.
pub(super) fn constant_value(value: Expr, schema: &DFSchema) -> Option<ScalarValue> {
    let context = SimplifyContext::builder().with_schema(schema.clone().into()).build();
    let folded = value.transform_up(|part| simplify(part, &context).map(Transformed::yes));
    folded.ok()?.data.as_literal().cloned()
}

/// The operands of `operation` are simple already.
fn simplify(operation: Expr, context: &SimplifyContext) -> Result<Expr> {
    let operation = match operation {
        Expr::Between(Between { expr, negated, low, high }) => {
            let from = simplify(expr.clone().gt_eq(*low), context)?;
            let within = binary(from, Operator::And, simplify(expr.lt_eq(*high), context)?);
            return Ok(if negated { negate(within) } else { within });
        }
        Expr::Not(condition) => negate(*condition),
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => binary(*left, op, *right),
        Expr::ScalarFunction(mut call) if call.name() == NAMED => call.args.swap_remove(0),
        // The hours of a duration would include its days, and its seconds would lose their fraction.
        Expr::ScalarFunction(mut call) if is_part_of_duration(&call, context) => {
            let duration = call.args.remove(1);
            call.args.push(NumberFunction::InDays.call([duration]));
            Expr::ScalarFunction(call)
        }
        // These two exist only as a `CASE`.
        Expr::ScalarFunction(call) if call.name() == "coalesce" => {
            match call.func.simplify(call.args, context)? {
                ExprSimplifyResult::Simplified(case) => {
                    let test = |part| exactly(part, context.schema()).map(Transformed::yes);
                    case.map_children(test)?.data
                }
                ExprSimplifyResult::Original(arguments) => call.func.call(arguments),
            }
        }
        other => other,
    };
    exactly(operation, context.schema())?
        .map_children(|operand| fold(operand, context).map(Transformed::yes))
        .and_then(|operation| fold(operation.data, context))
}

fn is_part_of_duration(call: &ScalarFunction, context: &SimplifyContext) -> bool {
    matches!(&call.args[..], [_, time]
        if call.name() == "date_part"
            && matches!(context.get_data_type(time), Ok(DataType::Duration(_))))
}

/// The value of `operation`, if it is a function of constants. One that fails is left to fail later.
fn fold(operation: Expr, context: &SimplifyContext) -> Result<Expr> {
    let (mut operands, mut constants) = (0, 0);
    operation.apply_children(|operand| {
        operands += 1;
        constants += usize::from(operand.as_literal().is_some());
        Ok(TreeNodeRecursion::Continue)
    })?;
    let is_of_rows = matches!(operation, Expr::AggregateFunction(_) | Expr::WindowFunction(_));
    let is_call = operands > 0 || matches!(operation, Expr::ScalarFunction(_));
    if !is_call || constants < operands || is_of_rows || matches!(operation, Expr::Alias(_)) {
        return Ok(operation);
    }
    ExprSimplifier::new(context.clone()).simplify(operation)
}

/// DataFusion's later rules count on a compared constant being on the right, and not null.
fn binary(left: Expr, op: Operator, right: Expr) -> Expr {
    use Operator as O;
    let truth = |of: &Expr| match of.as_literal() {
        Some(ScalarValue::Boolean(truth)) => *truth,
        _ => None,
    };
    let is_null = |of: &Expr| of.as_literal().is_some_and(ScalarValue::is_null);
    match op {
        O::And | O::Or => match (truth(&left), truth(&right)) {
            (Some(truth), _) if truth == (op == O::And) => right,
            (_, Some(truth)) if truth == (op == O::And) => left,
            (Some(_), _) => left,
            (_, Some(_)) => right,
            _ => binary_expr(left, op, right),
        },
        O::Eq | O::NotEq | O::Lt | O::LtEq | O::Gt | O::GtEq => match op.swap() {
            _ if is_null(&left) || is_null(&right) => lit(ScalarValue::Boolean(None)),
            Some(swapped) if right.as_literal().is_none() && left.as_literal().is_some() => {
                binary_expr(right, swapped, left)
            }
            _ => binary_expr(left, op, right),
        },
        _ => binary_expr(left, op, right),
    }
}

/// With the `NOT` moved inwards, so that a region or a distance under it can be found.
fn negate(condition: Expr) -> Expr {
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match (op, op.negate()) {
            (Operator::And, _) => negate(*left).or(negate(*right)),
            (Operator::Or, _) => negate(*left).and(negate(*right)),
            (_, Some(opposite)) => binary_expr(*left, opposite, *right),
            _ => !binary_expr(*left, op, *right),
        },
        Expr::Literal(ScalarValue::Boolean(truth), _) => {
            lit(ScalarValue::Boolean(truth.map(|truth| !truth)))
        }
        Expr::Not(condition) => *condition,
        Expr::IsNull(value) => value.is_not_null(),
        Expr::IsNotNull(value) => value.is_null(),
        other => Expr::Not(Box::new(other)),
    }
}
