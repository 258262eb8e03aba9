//! Tables on their way in and out. Their buffers cross without being copied, so those that come
//! in are only lent: they may belong to a NumPy array, which the caller can edit afterwards.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};

use arrow::array::{RecordBatch, RecordBatchIterator, RecordBatchReader};
use arrow::datatypes::{Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow_pyarrow::{IntoPyArrow, PyArrowType};
use pyo3::prelude::*;
use skyweave_batch::{Intake, Purpose};
use skyweave_client::{self as client, ColumnNames, Input, Radius};

use crate::batch::Batch;
use crate::call::{guarded, raise};

/// The columns of ids, RA and declination, where the caller named them.
#[derive(FromPyObject)]
pub(crate) struct Names(Option<String>, Option<String>, Option<String>);

impl From<Names> for ColumnNames {
    fn from(Names(id, ra, dec): Names) -> Self {
        Self { id, ra, dec }
    }
}

/// Rows to send, and the roles of their columns.
#[pyclass(frozen, module = "skyweave._native")]
pub(crate) struct Table(pub(crate) Input);

#[pymethods]
impl Table {
    #[staticmethod]
    fn of_path(python: Python<'_>, path: PathBuf, names: Names) -> PyResult<Self> {
        python
            .detach(|| guarded(|| Input::new(client::Table::open(path)?, names.into())))
            .map(Self)
            .map_err(raise)
    }

    #[staticmethod]
    fn of_memory(schema: PyArrowType<Schema>, batches: Vec<Batch>, names: Names) -> Self {
        let (schema, batches) =
            (Arc::new(schema.0), batches.into_iter().map(|batch| batch.0).collect());
        let table = client::Table::from_batches(schema, batches).lent();
        Self(Input { table, names: names.into() })
    }

    /// A stream of whatever is then sent to the feed.
    #[staticmethod]
    fn of_feed(schema: PyArrowType<Schema>, names: Names) -> (Self, Feed) {
        let (sender, receiver) = sync_channel(1);
        // A feed that is dropped before its end must not pass for a shorter table.
        let broken = || Some(Err(ArrowError::ExternalError("it broke off".into())));
        let batches = std::iter::from_fn(move || {
            receiver.recv().map_or_else(|_| broken(), |batch: Option<_>| batch.map(Ok))
        });
        let reader = Box::new(RecordBatchIterator::new(batches, Arc::new(schema.0)));
        let table = client::Table::from_stream(reader).lent();
        (Self(Input { table, names: names.into() }), Feed(Some(sender)))
    }

    /// The columns that its RA and declination will be read from, unless it has none.
    fn position_columns(&self) -> Option<[String; 2]> {
        positions(&self.0.table.schema(), &self.0.names).ok()
    }
}

/// Where a Python thread puts a stream's batches, so that the engine's threads never run Python.
#[pyclass(module = "skyweave._native")]
pub(crate) struct Feed(Option<SyncSender<Option<RecordBatch>>>);

#[pymethods]
impl Feed {
    /// Waits to hand over a batch, or `None` for the end. False means that nobody is reading.
    fn send(&self, python: Python<'_>, batch: Option<Batch>) -> bool {
        let batch = batch.map(|batch| batch.0);
        python.detach(|| self.0.as_ref().is_some_and(|sender| sender.send(batch).is_ok()))
    }

    fn close(&mut self) {
        self.0 = None;
    }
}

/// The columns that a table with this schema would have its RA and declination read from, as far
/// as it has any. A table that is given to a statement need not.
#[pyfunction]
pub(crate) fn position_columns(schema: PyArrowType<Schema>, names: Names) -> Vec<String> {
    let columns = ColumnNames::from(names).positions(&schema.0);
    columns.into_iter().map(|column| schema.0.field(column).name().clone()).collect()
}

fn positions(schema: &Schema, names: &ColumnNames) -> PyResult<[String; 2]> {
    let purpose = Purpose::Upload(Radius::USUAL_MARGIN);
    let layout = guarded(|| Intake::new(schema, names, purpose)).map_err(raise)?.layout;
    Ok([layout.ra, layout.dec].map(|column| layout.schema.field(column).name().clone()))
}

/// A `pyarrow.Table`.
pub(crate) fn export(
    python: Python<'_>,
    schema: SchemaRef,
    batches: Vec<RecordBatch>,
) -> PyResult<Bound<'_, PyAny>> {
    let reader: Box<dyn RecordBatchReader + Send> =
        Box::new(RecordBatchIterator::new(batches.into_iter().map(Ok), schema));
    reader.into_pyarrow(python)?.call_method0("read_all")
}
