//! `ABS`, `ROUND`, `TRUNCATE`, `FLOOR`, `CEILING` and `MOD` of a long integer.
//!
//! ADQL says that these give doubles, and so do SQL's `trunc`, `floor` and `ceil`. But a double would
//! lose the last digits of an id. So the result stays an integer that *stands for* a double. It becomes
//! one where that makes a difference: in a quotient, and in arithmetic with a fraction. This holds
//! through any number of subqueries.

use std::cell::OnceCell;
use std::mem::take;

use arrow::datatypes::DataType::{self, Float64};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::{
    BinaryExpr, Distinct, Expr, ExprSchemable, LogicalPlan, Operator, cast, lit,
};
use skyweave_error::invalid;
use skyweave_query::{Language, NumberFunction, carry, coerce, is_long, round_exactly};

use crate::exact::NAMED;
use crate::lineage::columns_of;

/// It holds every `uint64`, and can be negative as a double can.
const SIGNED: DataType = DataType::Decimal128(20, 0);

/// The arithmetic of one operator's expressions.
pub(crate) struct Arithmetic<'a> {
    language: Language,
    inputs: Vec<LogicalPlan>,
    /// The inputs' columns that stand for doubles. Few statements need to know.
    standing: OnceCell<Vec<Column>>,
    /// That of the operator whose subquery this one is in.
    around: Option<&'a Self>,
}

impl<'a> Arithmetic<'a> {
    /// The arithmetic outside every operator.
    pub(crate) fn of(language: Language) -> Self {
        Self { language, inputs: Vec::new(), standing: OnceCell::new(), around: None }
    }

    /// That of an `operator` within this one, whose inputs are settled.
    pub(crate) fn within(&'a self, operator: &LogicalPlan) -> Self {
        let inputs = operator.inputs().into_iter();
        Self { inputs: inputs.cloned().collect(), around: Some(self), ..Self::of(self.language) }
    }

    /// `operation` as its language means it. Its operands are settled.
    pub(crate) fn rewrite(&self, mut operation: Expr, schema: &DFSchema) -> Result<Expr> {
        let make_double = |number: &mut Expr| -> Result<()> {
            *number = take(number).cast_to(&Float64, schema)?;
            Ok(())
        };
        match &mut operation {
            Expr::ScalarFunction(call) if call.name() == "mod" => {
                let operands = <[Expr; 2]>::try_from(take(&mut call.args));
                let wrong = |_| carry(invalid!("write MOD(dividend, divisor)"));
                return self.remainder(operands.map_err(wrong)?, schema);
            }
            Expr::ScalarFunction(call) if self.gives_doubles(call.name()) => {
                if let Some(number) = call.args.first_mut()
                    && self.language == Language::Adql
                    && call.func.name() != "nanvl"
                    && let given = number.get_type(schema)?
                    && !is_long(&given)
                    && !given.is_temporal()
                {
                    make_double(number)?;
                }
                return round_exactly(operation, schema);
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_numerical_operators() => {
                let (standing, other) = match () {
                    () if self.stands_for_double(right) => (right, left),
                    () if self.stands_for_double(left) => (left, right),
                    () => return Ok(operation),
                };
                if *op == Operator::Divide || has_fraction(&other.get_type(schema)?) {
                    make_double(standing)?;
                } else if *op == Operator::Minus
                    && is_uint64(other, schema)?
                    && is_uint64(standing, schema)?
                {
                    **standing = cast(take(standing), SIGNED);
                }
            }
            Expr::Negative(number)
                if self.stands_for_double(number) && is_uint64(number, schema)? =>
            {
                **number = cast(take(number), SIGNED);
            }
            _ => {}
        }
        Ok(operation)
    }

    fn gives_doubles(&self, function: &str) -> bool {
        matches!(function, "trunc" | "floor" | "ceil" | "nanvl")
            || self.language == Language::Adql && matches!(function, "abs" | "round")
    }

    fn remainder(&self, [dividend, divisor]: [Expr; 2], schema: &DFSchema) -> Result<Expr> {
        let remainder = coerce(dividend % divisor, schema)?;
        match self.language {
            // This changes no value, and only shows that the remainder stands for a double.
            Language::Adql if is_long(&remainder.get_type(schema)?) => {
                Ok(NumberFunction::Truncate.call([remainder, lit(0)]))
            }
            Language::Adql => remainder.cast_to(&Float64, schema),
            _ => Ok(remainder),
        }
    }

    fn stands_for_double(&self, value: &Expr) -> bool {
        let any = |values: &[Expr]| values.iter().any(|value| self.stands_for_double(value));
        match value {
            Expr::Column(column) => self.is_standing(column),
            Expr::OuterReferenceColumn(_, column) => {
                self.around.is_some_and(|around| around.is_standing(column))
            }
            Expr::ScalarSubquery(inner) => self.places_in(&inner.subquery).contains(&0),
            Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
                ("round_whole" | "truncate_whole", _) => true,
                (name @ "abs", values) => self.gives_doubles(name) || any(values),
                ("round", [number, ..]) => self.stands_for_double(number),
                // The statement's own cast, unlike one that was put in, settles the type.
                (NAMED, [Expr::Cast(_) | Expr::TryCast(_)]) => false,
                (NAMED | "coalesce" | "nullif" | "greatest" | "least", values) => any(values),
                _ => false,
            },
            Expr::AggregateFunction(call) => call.func.name() != "count" && any(&call.params.args),
            Expr::WindowFunction(call) => call.fun.name() != "count" && any(&call.params.args),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_numerical_operators() => {
                self.stands_for_double(right) || self.stands_for_double(left)
            }
            Expr::Case(case) => {
                let results = case.when_then_expr.iter().map(|(_, then)| then);
                results.chain(&case.else_expr).any(|result| self.stands_for_double(result))
            }
            Expr::Alias(named) => self.stands_for_double(&named.expr),
            Expr::Cast(cast) => self.stands_for_double(&cast.expr),
            Expr::Negative(number) => self.stands_for_double(number),
            _ => false,
        }
    }

    fn is_standing(&self, column: &Column) -> bool {
        let of_input = |input: &LogicalPlan| {
            let column = |place| Column::from(input.schema().qualified_field(place));
            Vec::from_iter(self.places_in(input).into_iter().map(column))
        };
        let all = self.standing.get_or_init(|| self.inputs.iter().flat_map(of_input).collect());
        all.iter().any(|other| {
            other.name == column.name
                && (column.relation.is_none() || other.relation == column.relation)
        })
    }

    /// The places of the columns of `plan` that stand for doubles.
    fn places_in(&self, plan: &LogicalPlan) -> Vec<usize> {
        let own = Arithmetic { around: self.around, ..self.within(plan) };
        let (schema, width) = (plan.schema(), plan.schema().fields().len());
        let computed: Vec<&Expr> = match plan {
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
                return own.inputs.iter().flat_map(|input| self.places_in(input)).collect();
            }
            LogicalPlan::Unnest(of) => {
                let (lists, sources) = (self.places_in(&of.input), &of.dependency_indices);
                return (0..width).filter(|&place| lists.contains(&sources[place])).collect();
            }
            LogicalPlan::Projection(of) => of.expr.iter().collect(),
            LogicalPlan::Aggregate(of) => columns_of(of).map(|(_, value)| value).collect(),
            LogicalPlan::Window(of) => of.window_expr.iter().collect(),
            LogicalPlan::Distinct(Distinct::On(of)) => of.select_expr.iter().collect(),
            _ => Vec::new(),
        };
        let passed = width.saturating_sub(computed.len());
        let stands = |&place: &usize| match place.checked_sub(passed) {
            _ if !has_longs(schema.field(place).data_type()) => false,
            Some(number) => own.stands_for_double(computed[number]),
            None => own.is_standing(&Column::from(schema.qualified_field(place))),
        };
        (0..width).filter(stands).collect()
    }
}

/// Whether these are long integers, or lists of them.
fn has_longs(of: &DataType) -> bool {
    if let DataType::List(item) = of { has_longs(item.data_type()) } else { is_long(of) }
}

fn is_uint64(number: &Expr, schema: &DFSchema) -> Result<bool> {
    Ok(number.get_type(schema)? == DataType::UInt64)
}

fn has_fraction(of: &DataType) -> bool {
    of.is_floating() || (of.is_decimal() && !is_long(of))
}
