//! Batches that are sent in the background, and the queue in which their outcomes wait for Python.

use std::sync::mpsc::{Receiver, Sender, channel};

use parking_lot::Mutex;
use pyo3::prelude::*;
use skyweave_client::{self as client, Receipt, Result};

use crate::call::{Waiter, raise};
use crate::receipt::receipt_fields;
use crate::sky::{Outgoing, Sky};

/// The number that a batch was put in with, and how it ended.
type Outcome = (u64, Result<Receipt>);

/// The threads that send a store's batches never run Python, so one Python thread takes the outcomes.
#[pyclass(frozen, module = "skyweave._native")]
pub(crate) struct Outbox {
    batches: client::Outbox,
    ended: Sender<Outcome>,
    outcomes: Mutex<Receiver<Outcome>>,
}

#[pymethods]
impl Outbox {
    #[new]
    fn new(sky: &Sky) -> Self {
        let (ended, outcomes) = channel();
        Self { batches: client::Outbox::new(sky.0.clone()), ended, outcomes: Mutex::new(outcomes) }
    }

    fn put(
        &self,
        python: Python<'_>,
        number: u64,
        outgoing: &Outgoing,
        waiter: Waiter,
    ) -> PyResult<()> {
        let Outgoing { batch, spare_key, is_keyed_later } = outgoing.clone();
        let ended = self.ended.clone();
        let ended = move |outcome| drop(ended.send((number, outcome)));
        waiter.wait(python, || match is_keyed_later {
            true => self.batches.put_once(batch, spare_key, waiter.call(), ended),
            false => self.batches.put(batch, spare_key, waiter.call(), ended),
        })
    }

    /// Waits for a batch to end. Gives the number of each that has, with the fields of its receipt or
    /// else its exception.
    fn take<'py>(&self, python: Python<'py>) -> Vec<(u64, Bound<'py, PyAny>)> {
        let outcomes: Vec<_> = python.detach(|| {
            let outcomes = self.outcomes.lock();
            outcomes.recv().into_iter().chain(outcomes.try_iter()).collect()
        });
        let for_python = |(number, outcome): Outcome| match outcome
            .map_err(raise)
            .and_then(|receipt| receipt_fields(python, receipt))
        {
            Ok(fields) => (number, fields.into_any()),
            Err(error) => (number, error.into_value(python).into_bound(python).into_any()),
        };
        outcomes.into_iter().map(for_python).collect()
    }

    /// Makes a `take` return, with an outcome of the number 0.
    fn wake(&self) {
        let _ = self.ended.send((0, Err(client::Error::Cancelled(String::new()))));
    }
}
