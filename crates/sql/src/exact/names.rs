//! Giving different values different names.
//!
//! DataFusion finds a computed column by a name that leaves out casts and brackets. So it would take
//! `CAST(n AS TEXT)` for `n`, and `(a + b) * c` for `a + b * c`. Until the plan is made, each cast
//! and bracket is therefore inside a function that does nothing but have a fuller name.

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
    Ident, Statement, Value, visit_expressions_mut,
};

pub(super) const NAMED: &str = "named";

pub(crate) fn name_apart(statement: &mut Statement) {
    let Continue(()) = visit_expressions_mut(statement, |value| {
        let operands = match value {
            Sql::Cast { expr, .. } if !matches!(**expr, Sql::Value(_)) => vec![value],
            Sql::BinaryOp { left, op, right } if is_arithmetic(op) => {
                [&mut **left, &mut **right].into_iter().filter(|of| is_bracket(of)).collect()
            }
            _ => Vec::new(),
        };
        for operand in operands {
            *operand = named(std::mem::replace(operand, Sql::value(Value::Null)));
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

fn named(value: Sql) -> Sql {
    Sql::Function(Function {
        name: Ident::new(NAMED).into(),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(FunctionArgumentList {
            duplicate_treatment: None,
            args: vec![FunctionArg::Unnamed(value.into())],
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
        Arc::new(ScalarUDF::new_from_impl(Self(Signature::any(1, Volatility::Immutable))))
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
