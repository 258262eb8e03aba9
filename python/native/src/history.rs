//! A catalog's batches, and a place in its history, as plain values.

use std::time::Duration;

use pyo3::prelude::*;
use skyweave_client::{self as client, BatchSummary, RowIds};

use crate::call::{Waiter, raise};

/// The fields of a `skyweave.Batch`, in order, with its time in microseconds.
pub(crate) type BatchFields = (String, u64, u64, bool, Option<u64>, Option<u64>);

pub(crate) fn batch_fields(
    BatchSummary { key, version, rows, retracted, time }: BatchSummary,
) -> BatchFields {
    (
        key,
        version.0,
        rows,
        retracted.is_some(),
        retracted.map(|version| version.0),
        time.map(|time| time.0),
    )
}

/// The same for a `skyweave.Change`.
type ChangeFields<'a> = (&'a str, u64, u64, bool, bool, Ids);

/// A list of ids, all of one type.
#[derive(FromPyObject, IntoPyObject)]
pub(crate) enum Ids {
    Signed(Vec<i64>),
    Unsigned(Vec<u64>),
    Text(Vec<String>),
}

impl From<RowIds> for Ids {
    fn from(ids: RowIds) -> Self {
        match ids {
            RowIds::Signed(ids) => Self::Signed(ids),
            RowIds::Unsigned(ids) => Self::Unsigned(ids),
            RowIds::Text(ids) => Self::Text(ids),
        }
    }
}

impl From<Ids> for RowIds {
    fn from(ids: Ids) -> Self {
        match ids {
            Ids::Signed(ids) => Self::Signed(ids),
            Ids::Unsigned(ids) => Self::Unsigned(ids),
            Ids::Text(ids) => Self::Text(ids),
        }
    }
}

/// A place in a catalog's history, and the store that it is in.
#[pyclass(frozen, module = "skyweave._native")]
pub(crate) struct Following(pub(crate) client::Sky, pub(crate) client::Following);

#[pymethods]
impl Following {
    /// The fields of each `skyweave.Change` that leads up to it, in order.
    fn changes(&self) -> PyResult<Vec<ChangeFields<'_>>> {
        let mut changes = Vec::new();
        for (of, ends) in self.1.events() {
            let withdrawn = RowIds::of(&of.withdrawn).map_err(raise)?.into();
            changes.push((&of.key[..], of.version.0, of.rows, of.is_retraction, ends, withdrawn));
        }
        Ok(changes)
    }

    fn follow_on(
        &self,
        python: Python<'_>,
        patience_seconds: Option<f64>,
        waiter: Waiter,
    ) -> PyResult<Self> {
        let patience = patience_seconds.and_then(|of| Duration::try_from_secs_f64(of).ok());
        let next = waiter.wait(python, || self.0.follow_on(&self.1, patience, waiter.call()))?;
        Ok(Self(self.0.clone(), next))
    }
}
