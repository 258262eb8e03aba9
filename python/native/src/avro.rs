//! Decodes the messages of a stream with the reader of Avro files, so that both mean the same.

use pyo3::prelude::*;
use skyweave_formats::avro_in_memory;

use crate::call::{guarded, raise};
use crate::table::export;

/// The records of a whole Avro `file`, as a `pyarrow.Table`.
#[pyfunction]
pub(crate) fn read_avro<'py>(python: Python<'py>, file: &[u8]) -> PyResult<Bound<'py, PyAny>> {
    let read = || {
        let table = avro_in_memory("the message", file.to_vec())?;
        Ok((table.schema(), table.read()?.collect::<Result<_, _>>()?))
    };
    let (schema, batches) = python.detach(|| guarded(read)).map_err(raise)?;
    export(python, schema, batches)
}
