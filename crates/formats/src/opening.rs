//! What a caller may say about how a table is to be read.

use std::str::FromStr;
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Scalar, StringArray};
use arrow::compute::kernels::cmp::eq;
use arrow::compute::{cast, nullif};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use skyweave_batch::stored_type;
use skyweave_error::{Error, Result};

use crate::Table;
use crate::derived::Rule;

/// Choices that a file leaves open.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Opening {
    /// The table to read in a FITS file or a VOTable: its name, or its number from 1.
    pub hdu: Option<String>,
    /// Values that stand for a missing one.
    pub nulls: Vec<NullValue>,
    /// Columns of a text table that hold text, whatever their values look like.
    pub as_text: Vec<String>,
}

/// A value that stands for a missing one, written as `-999`, or as `mag=99` for one column.
#[derive(Clone, Debug, PartialEq)]
pub struct NullValue {
    /// The column that it is for, unless it is for all.
    pub column: Option<String>,
    /// The value, as it is written.
    pub text: String,
}

impl FromStr for NullValue {
    type Err = Error;

    fn from_str(given: &str) -> Result<Self> {
        let (column, text) = given.split_once('=').map_or((None, given), |(a, b)| (Some(a), b));
        Ok(Self { column: column.map(str::to_owned), text: text.to_owned() })
    }
}

impl NullValue {
    pub(crate) fn is_for(&self, column: &str) -> bool {
        self.column.as_ref().is_none_or(|only| only == column)
    }

    /// Numbers are compared in the column's own type, so `-99.9` finds the nearest 32-bit float.
    fn remove_from(&self, values: ArrayRef) -> Result<ArrayRef, ArrowError> {
        let kind = values.data_type();
        let mut value = cast(&StringArray::from(vec![self.text.as_str()]), kind)?;
        let whole = self.text.parse().ok().filter(|number: &f64| number.fract() == 0.0);
        if let Some(whole) = whole.filter(|_| kind.is_integer() && value.is_null(0)) {
            value = cast(&Float64Array::from(vec![whole]), kind)?;
        }
        nullif(&values, &eq(&values, &Scalar::new(value))?)
    }
}

impl Table {
    /// The same table, with a null for each of these values in its columns of numbers and of text.
    pub fn with_nulls(&self, nulls: &[NullValue]) -> Result<Self> {
        self.select(&Vec::from_iter(nulls.iter().filter_map(|null| null.column.as_deref())))?;
        let mut rules = Vec::new();
        for (column, field) in self.schema().fields().iter().enumerate() {
            let own: Vec<_> = nulls.iter().filter(|of| of.is_for(field.name())).cloned().collect();
            let is_plain = |kind: DataType| kind.is_numeric() || kind.is_string();
            if !own.is_empty() && stored_type(field.data_type()).is_some_and(is_plain) {
                let make = move |given: &[ArrayRef], _| {
                    let left = own.iter().try_fold(given[0].clone(), |all, of| of.remove_from(all));
                    left.map_err(Error::internal)
                };
                let rule = Rule { field: None, needs: vec![column], make: Arc::new(make) };
                rules.push((Some(column), rule));
            }
        }
        self.deriving(rules)
    }
}
