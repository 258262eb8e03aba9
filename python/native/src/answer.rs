//! A query's lazy answer, and the ways of reading it.

use std::path::PathBuf;

use arrow_pyarrow::ToPyArrow;
use parking_lot::Mutex;
use pyo3::prelude::*;
use skyweave_client::{self as client, Key};

use crate::call::Waiter;
use crate::table::{export, export_batch, exportable};

/// A query at a pinned version.
#[pyclass(frozen, module = "skyweave._native")]
pub(crate) struct Answer(pub(crate) client::Answer);

#[pymethods]
impl Answer {
    fn version(&self) -> u64 {
        self.0.version().0
    }

    /// The same, as an answer to which the rows of `other` were sent.
    fn made_from(&self, other: &Self) -> Self {
        Self(self.0.clone().made_from(&other.0))
    }

    fn check_stays_private_as(
        &self,
        python: Python<'_>,
        name: &str,
        waiter: Waiter,
    ) -> PyResult<()> {
        waiter.wait(python, || self.0.check_stays_private_as(name, &mut waiter.call()))
    }

    fn schema<'py>(&self, python: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        exportable(&self.0.schema()).to_pyarrow(python)
    }

    fn missing(&self) -> Vec<(Key, Key)> {
        self.0.missing().iter().map(|keys| (keys.start, keys.end)).collect()
    }

    fn is_undecided(&self) -> bool {
        self.0.is_undecided()
    }

    fn count(&self, python: Python<'_>, waiter: Waiter) -> PyResult<u64> {
        waiter.wait(python, || self.0.count(waiter.call()))
    }

    fn write(&self, python: Python<'_>, path: PathBuf, waiter: Waiter) -> PyResult<u64> {
        waiter.wait(python, || self.0.write(&path, waiter.call()))
    }

    fn save(&self, python: Python<'_>, name: &str, waiter: Waiter) -> PyResult<u64> {
        waiter.wait_for_change(python, || self.0.save(name, waiter.call())).map(|version| version.0)
    }

    fn table<'py>(&self, python: Python<'py>, waiter: Waiter) -> PyResult<Bound<'py, PyAny>> {
        let batches = waiter.wait(python, || self.0.collect(waiter.call()))?;
        export(python, self.0.schema(), batches)
    }

    fn partitions(&self, python: Python<'_>, count: u16, waiter: Waiter) -> PyResult<Vec<Vec<u8>>> {
        waiter.wait(python, || self.0.partitions(count, waiter.call()))
    }

    fn token_to_read(&self, token: &str) -> PyResult<String> {
        self.0.token_to_read(token).map_err(crate::call::raise)
    }

    fn rows(&self, waiter: Waiter) -> Rows {
        Rows { rows: Mutex::new(self.0.rows(waiter.call())), waiter }
    }
}

/// An iterator over an answer's batches.
#[pyclass(frozen, module = "skyweave._native")]
pub(crate) struct Rows {
    rows: Mutex<client::Rows>,
    waiter: Waiter,
}

#[pymethods]
impl Rows {
    fn __iter__(this: PyRef<'_, Self>) -> PyRef<'_, Self> {
        this
    }

    fn __next__<'py>(&self, python: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        let batch = self.waiter.wait(python, || self.rows.lock().next().transpose())?;
        batch.map(|batch| export_batch(python, batch)).transpose()
    }
}
