//! `abs` of a difference of two times, which DataFusion has only for numbers.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef, TimeUnit};
use datafusion::common::{DFSchema, Result};
use datafusion::functions::math::abs;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, TypeSignature, Volatility,
};

/// What a statement's `abs` is until its types are settled. It takes a duration too.
pub fn any_abs() -> Arc<ScalarUDF> {
    use TimeUnit::{Microsecond, Millisecond, Nanosecond, Second};
    let spans = [Second, Millisecond, Microsecond, Nanosecond].map(DataType::Duration);
    let exactly = spans.map(|span| TypeSignature::Exact(vec![span]));
    let forms = [abs().signature().type_signature.clone()].into_iter().chain(exactly);
    Arc::new(AnyAbs(Signature::one_of(forms.collect(), Volatility::Immutable)).into())
}

/// Makes `operation` into DataFusion's own `abs` of a number, if it is an `abs`.
pub(crate) fn settle_abs(operation: Expr, schema: &DFSchema) -> Result<Expr> {
    let Expr::ScalarFunction(call) = &operation else { return Ok(operation) };
    let ("abs", [value]) = (call.name(), &call.args[..]) else { return Ok(operation) };
    match value.get_type(schema)? {
        own @ DataType::Duration(_) => {
            abs().call(vec![value.clone().cast_to(&DataType::Int64, schema)?]).cast_to(&own, schema)
        }
        _ => Ok(abs().call(vec![value.clone()])),
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct AnyAbs(Signature);

impl ScalarUDFImpl for AnyAbs {
    fn name(&self) -> &str {
        "abs"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        abs().return_type(given)
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        abs().return_field_from_args(call)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        abs().invoke_with_args(call)
    }
}
