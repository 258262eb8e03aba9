//! Making, at import, the values that PyO3 and Arrow would make on first use.
//!
//! PyO3 lets go of the GIL while it holds the lock of such a value, so that is just when another
//! thread gets to fork. The child would then wait for the value for ever.

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema};
use arrow_pyarrow::{FromPyArrow, ToPyArrow};
use pyo3::prelude::*;
use pyo3::types::PySequence;
use skyweave_client::Error;

use crate::batch::Batch;
use crate::call::raise;
use crate::sky::Asked;
use crate::table::{Names, export_batch};

/// Converts one value of each kind. Taking the arguments is a part of that.
#[pyfunction]
pub(crate) fn make_first_uses(
    python: Python<'_>,
    _names: Names,
    _questions: Vec<Asked<'_>>,
) -> PyResult<()> {
    // The first of these begins to listen for forks, and would miss one that had begun already.
    drop(skyweave_store::NoFork::begin());
    let schema = Schema::empty();
    Schema::from_pyarrow_bound(&schema.to_pyarrow(python)?)?;
    export_batch(python, RecordBatch::new_empty(schema.into()))?.extract::<Batch>()?;

    let unfit = Schema::new(vec![Field::new("\0", DataType::Null, true)]).to_pyarrow(python);
    let kinds = [
        |message: String| Error::InvalidInput(message.into()),
        Error::NotFound,
        Error::Denied,
        Error::conflict,
        Error::unavailable,
        Error::OutcomeUnknown,
        Error::Cancelled,
    ];
    for error in kinds.map(|kind| raise(kind(String::new()))).into_iter().chain(unfit.err()) {
        error.get_type(python).qualname()?;
    }
    python.get_type::<PySequence>().fully_qualified_name()?;
    Ok(())
}
