//! A receipt on its way to Python, and the reading of what did not come with it.

use pyo3::prelude::*;
use pyo3::types::PyDict;
use skyweave_client::{Error, Match, Receipt};

use crate::answer::Answer;
use crate::call::Waiter;
use crate::sky::Sky;
use crate::table::export;

/// A receipt without the pairs that came with it.
#[pyclass(frozen, module = "skyweave._native")]
pub(crate) struct Unread(Receipt);

#[pymethods]
impl Unread {
    /// The pairs of the match called `name`. A receipt does not name its `catalog`.
    fn pairs(
        &self,
        python: Python<'_>,
        sky: &Sky,
        catalog: &str,
        name: &str,
        waiter: Waiter,
    ) -> PyResult<Answer> {
        let read = || {
            let matches = self.0.matches.iter().find(|table| table.wanted.name == name);
            let matches = matches.ok_or_else(|| Error::internal("a receipt lacks a table"))?;
            sky.0.pairs_of(catalog, &self.0, matches, waiter.call())
        };
        waiter.wait(python, read).map(Answer)
    }

    fn objects(
        &self,
        python: Python<'_>,
        sky: &Sky,
        catalog: &str,
        waiter: Waiter,
    ) -> PyResult<Answer> {
        waiter.wait(python, || sky.0.objects_of(catalog, &self.0, waiter.call())).map(Answer)
    }
}

/// The fields of a `skyweave.Receipt`, and under `rest` what reads the others.
pub(crate) fn receipt_fields(
    python: Python<'_>,
    mut receipt: Receipt,
) -> PyResult<Bound<'_, PyDict>> {
    let [fields, matches, unread, timings] = [(); 4].map(|()| PyDict::new(python));
    for pairs in &mut receipt.matches {
        let Match { name, radius, .. } = &pairs.wanted;
        let table = pairs.batches.take().map(|all| export(python, pairs.schema.clone(), all));
        if table.is_none() {
            unread.set_item(name, radius.angle().arcsec())?;
        }
        matches.set_item(name, table.transpose()?)?;
    }
    for (phase, took) in &receipt.timings.0 {
        timings.set_item(phase, took.as_secs_f64())?;
    }
    fields.set_item("key", &receipt.key)?;
    fields.set_item("version", receipt.version.0)?;
    fields.set_item("rows", receipt.rows)?;
    fields.set_item("parts_awaited", receipt.parts_awaited)?;
    fields.set_item("matches", matches)?;
    fields.set_item("unread", unread)?;
    fields.set_item("has_objects", receipt.objects.is_some())?;
    let objects = receipt.objects.as_mut().and_then(|objects| objects.rows.take());
    let objects = objects.map(|rows| export(python, rows.schema(), vec![rows]));
    fields.set_item("objects", objects.transpose()?)?;
    fields.set_item("expired", receipt.has_expired)?;
    fields.set_item("retracted", receipt.retracted.is_some())?;
    fields.set_item("retracted_at", receipt.retracted.map(|version| version.0))?;
    fields.set_item("timings", timings)?;
    fields.set_item("waited_for", &receipt.waited_for)?;
    fields.set_item("rest", Unread(receipt))?;
    Ok(fields)
}
