//! Giving different values different names.
//!
//! DataFusion finds a computed column by a name that leaves out casts and brackets. So it would take
//! `CAST(n AS TEXT)` for `n`, and `(a + b) * c` for `a + b * c`. Until the plan is made, each cast,
//! and each bracket that matters, is therefore inside a function that does nothing but have a
//! fuller name.

use std::convert::Infallible;
use std::ops::ControlFlow::Continue;
use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::logical_expr::{
    Cast, ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, TryCast, Volatility,
};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr as Sql, Function, FunctionArg, FunctionArgumentList, FunctionArguments,
    Ident, Statement, UnaryOperator, Value,
};
pub(crate) use skyweave_query::NAMED;
use skyweave_query::walk::visit_expressions_mut;

/// It stands before the name of a subquery that gives a value. No table is given this number, and
/// [`without_given_names`](super::without_given_names) takes it off again.
pub(super) const OF_SUBQUERY: &str = "(subquery 00).";

pub(crate) fn name_apart(statement: &mut Statement) {
    let Continue(()) = visit_expressions_mut(statement, |value| {
        let operands = match value {
            Sql::Cast { .. } | Sql::TypedString(_) => vec![value],
            Sql::BinaryOp { left, op, right } if is_arithmetic(op) => {
                [&mut **left, &mut **right].into_iter().filter(|of| is_bracket(of)).collect()
            }
            other => needing_brackets(other),
        };
        for operand in operands {
            *operand = call(NAMED, [std::mem::replace(operand, Sql::value(Value::Null))]);
        }
        Continue::<Infallible>(())
    });
}

fn is_arithmetic(op: &BinaryOperator) -> bool {
    use BinaryOperator as O;
    matches!(op, O::Plus | O::Minus | O::Multiply | O::Divide | O::Modulo)
}

fn is_bracket(value: &Sql) -> bool {
    matches!(value, Sql::Nested(inner) if matches!(**inner, Sql::BinaryOp { .. } | Sql::Nested(_)))
}

/// The operands that would fall apart if `operation` were written without brackets.
fn needing_brackets(operation: &mut Sql) -> Vec<&mut Sql> {
    let own = Binding::of(operation);
    let (first, others) = match operation {
        Sql::BinaryOp { left, right, .. }
        | Sql::IsDistinctFrom(left, right)
        | Sql::IsNotDistinctFrom(left, right) => (left, vec![&mut **right]),
        Sql::Between { expr, low, high, .. } => (expr, vec![&mut **low, &mut **high]),
        Sql::InList { expr, list, .. } => (expr, list.iter_mut().collect()),
        Sql::UnaryOp { op: UnaryOperator::Not, expr } => (expr, vec![]),
        Sql::IsNull(of) | Sql::IsTrue(of) | Sql::IsFalse(of) => (of, vec![]),
        Sql::IsNotNull(of) | Sql::IsNotTrue(of) | Sql::IsNotFalse(of) => (of, vec![]),
        _ => return Vec::new(),
    };
    let first = (Binding::of(first) < own).then_some(&mut **first);
    // `a AND (b AND c)` is the same without them, and its terms must stay in sight.
    let others = others.into_iter().filter(|other| match own {
        Binding::Or | Binding::And => Binding::of(other) < own,
        _ => Binding::of(other) <= own,
    });
    first.into_iter().chain(others).collect()
}

/// How tightly an operator holds its operands, loosest first.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Binding {
    Or,
    And,
    Not,
    Is,
    Comparison,
    Bits,
    Arithmetic,
    Whole,
}

impl Binding {
    fn of(value: &Sql) -> Self {
        use BinaryOperator as O;
        match value {
            Sql::Nested(inner) => Self::of(inner),
            Sql::BinaryOp { op: O::Or, .. } => Self::Or,
            Sql::BinaryOp { op: O::And, .. } => Self::And,
            Sql::UnaryOp { op: UnaryOperator::Not, .. } => Self::Not,
            Sql::IsNull(_) | Sql::IsTrue(_) | Sql::IsFalse(_) => Self::Is,
            Sql::IsNotNull(_) | Sql::IsNotTrue(_) | Sql::IsNotFalse(_) => Self::Is,
            Sql::IsDistinctFrom(..) | Sql::IsNotDistinctFrom(..) => Self::Is,
            Sql::BinaryOp { op: O::Eq | O::NotEq | O::Lt | O::LtEq | O::Gt | O::GtEq, .. }
            | Sql::Between { .. }
            | Sql::InList { .. }
            | Sql::Like { .. }
            | Sql::ILike { .. } => Self::Comparison,
            Sql::BinaryOp { op, .. } if is_arithmetic(op) => Self::Arithmetic,
            Sql::BinaryOp { .. } => Self::Bits,
            _ => Self::Whole,
        }
    }
}

/// The same value, whose name no aggregate or column has. The answer shows its usual one.
pub(super) fn named_as_subquery(value: Sql) -> Sql {
    call(NAMED, [value, Sql::value(Value::Null)])
}

pub(crate) fn call(name: &str, arguments: impl IntoIterator<Item = Sql>) -> Sql {
    Sql::Function(Function {
        name: Ident::new(name).into(),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(FunctionArgumentList {
            duplicate_treatment: None,
            args: arguments.into_iter().map(|value| FunctionArg::Unnamed(value.into())).collect(),
            clauses: Vec::new(),
        }),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) struct Named(Signature);

impl Named {
    pub(crate) fn function() -> Arc<ScalarUDF> {
        Arc::new(ScalarUDF::new_from_impl(Self(Signature::variadic_any(Volatility::Immutable))))
    }
}

impl ScalarUDFImpl for Named {
    fn name(&self) -> &str {
        NAMED
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        Ok(match arguments {
            [Expr::Cast(Cast { expr, field })] => {
                format!("CAST({} AS {})", expr.schema_name(), field.data_type())
            }
            [Expr::TryCast(TryCast { expr, field })] => {
                format!("TRY_CAST({} AS {})", expr.schema_name(), field.data_type())
            }
            [subquery, _] => format!("{OF_SUBQUERY}{}", subquery.schema_name()),
            _ => arguments.iter().map(|value| format!("({})", value.schema_name())).collect(),
        })
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        Ok(given[0].clone())
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(call.arg_fields[0].clone())
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Ok(call.args.swap_remove(0))
    }
}
