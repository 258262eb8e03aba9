//! A field of a struct, which is null wherever the struct is.
//!
//! DataFusion's own function gives whatever lies under a null struct, which is usually zero.

use std::sync::Arc;

use arrow::compute::{is_null, nullif};
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::functions::core::get_field;
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility,
};
use skyweave_store::Lazy;

/// It takes the place of DataFusion's `get_field`, and has its arguments.
pub(crate) static FIELD: Lazy<Arc<ScalarUDF>> =
    Lazy::new(|| Arc::new(Field(Signature::any(2, Volatility::Immutable)).into()));

#[derive(Debug, PartialEq, Eq, Hash)]
struct Field(Signature);

impl ScalarUDFImpl for Field {
    fn name(&self) -> &str {
        "field"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        get_field().return_type(given)
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        get_field().return_field_from_args(call)
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let rows = call.number_rows;
        let structs = call.args[0].to_array(rows)?;
        call.args[0] = ColumnarValue::Array(structs.clone());
        let field = get_field().invoke_with_args(call)?;
        if structs.logical_null_count() == 0 || field.data_type().is_null() {
            return Ok(field);
        }
        Ok(ColumnarValue::Array(nullif(&field.into_array(rows)?, &is_null(&structs)?)?))
    }
}
