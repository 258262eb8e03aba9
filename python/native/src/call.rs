//! Waiting for the client without the GIL, and raising what it fails with.

use std::ops::ControlFlow;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pyo3::prelude::*;
use skyweave_client::{Call, Error, Progress, Result};

mod errors {
    pyo3::import_exception!(skyweave.errors, InvalidInput);
    pyo3::import_exception!(skyweave.errors, NotFound);
    pyo3::import_exception!(skyweave.errors, Denied);
    pyo3::import_exception!(skyweave.errors, Conflict);
    pyo3::import_exception!(skyweave.errors, Unavailable);
    pyo3::import_exception!(skyweave.errors, OutcomeUnknown);
    pyo3::import_exception!(skyweave.errors, Cancelled);
}

/// The exception of the same name.
pub(crate) fn raise(error: Error) -> PyErr {
    match error {
        Error::InvalidInput(message) => errors::InvalidInput::new_err(message.message),
        Error::NotFound(message) => errors::NotFound::new_err(message),
        Error::Denied(message) => errors::Denied::new_err(message),
        Error::Conflict(message) => errors::Conflict::new_err(message.message),
        Error::Unavailable(setback) => errors::Unavailable::new_err(setback.message),
        Error::OutcomeUnknown(message) => errors::OutcomeUnknown::new_err(message),
        Error::Cancelled(message) => errors::Cancelled::new_err(message),
    }
}

/// Does `work`, and makes an error of a panic, which Python would not even take for an `Exception`.
pub(crate) fn guarded<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_panic(work).unwrap_or_else(|message| Err(Error::internal(message)))
}

/// The result of `work`, or else the message of its panic.
pub(crate) fn catch_panic<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    catch_unwind(AssertUnwindSafe(work)).map_err(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str);
        message.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic").to_owned()
    })
}

/// One call from Python, which may be several of the client's under one deadline.
#[derive(Clone)]
pub(crate) struct Waiter {
    began: Instant,
    timeout: Option<Duration>,
    show_progress: Arc<Py<PyAny>>,
    /// What a signal handler raised, such as `KeyboardInterrupt`.
    interruption: Arc<Mutex<Option<PyErr>>>,
}

/// From a `skyweave._call.Call`.
impl FromPyObject<'_, '_> for Waiter {
    type Error = PyErr;

    fn extract(call: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        let seconds: Option<f64> = call.call_method0("seconds_left")?.extract()?;
        Ok(Self {
            began: Instant::now(),
            timeout: seconds.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok()),
            show_progress: Arc::new(call.getattr("show")?.unbind()),
            interruption: Arc::default(),
        })
    }
}

impl Waiter {
    /// A call that ends at the deadline or on a signal. It must be waited for in [`Waiter::wait`].
    pub(crate) fn call(&self) -> Call {
        let time_left = self.timeout.map(|timeout| timeout.saturating_sub(self.began.elapsed()));
        let waiter = self.clone();
        Call::default().within(time_left).watched_by(move |progress| waiter.watch(progress))
    }

    /// Does `work` without the GIL.
    pub(crate) fn wait<T: Send>(
        &self,
        python: Python<'_>,
        work: impl FnOnce() -> Result<T> + Send,
    ) -> PyResult<T> {
        let result = python.detach(|| guarded(work));
        self.interruption.lock().take().map_or_else(|| result.map_err(raise), Err)
    }

    /// The same for `work` that changes the store, which it may have done before it panicked.
    pub(crate) fn wait_for_change<T: Send>(
        &self,
        python: Python<'_>,
        work: impl FnOnce() -> Result<T> + Send,
    ) -> PyResult<T> {
        let doubt = |message| {
            let error = Error::internal(message);
            Err(Error::OutcomeUnknown(format!("the change may have been made, despite an {error}")))
        };
        self.wait(python, || catch_panic(work).unwrap_or_else(doubt))
    }

    fn watch(&self, progress: Progress) -> ControlFlow<()> {
        let Progress { rows_sent, rows_to_send, rows_answered, share_answered } = progress;
        let shown = Python::try_attach(|python| {
            python.check_signals()?;
            let progress = (rows_sent, rows_to_send, rows_answered, share_answered);
            self.show_progress.call1(python, progress).map(drop)
        });
        let Some(Err(raised)) = shown else { return ControlFlow::Continue(()) };
        *self.interruption.lock() = Some(raised);
        ControlFlow::Break(())
    }
}
