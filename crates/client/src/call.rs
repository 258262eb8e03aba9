//! How long a call may take, and who watches it.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_protocol::Reply;

use crate::Input;

/// What a call has done so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// How many rows of the call's tables have been read.
    pub rows_sent: u64,
    /// How many there are, if that is known.
    pub rows_to_send: Option<u64>,
    /// How many rows of the answer have come.
    pub rows_answered: u64,
    /// About how much of the answer that is, from 0 to 1.
    pub share_answered: f64,
}

/// A call's progress, which its streams add to wherever they are polled.
#[derive(Clone, Default)]
pub(crate) struct SharedProgress {
    own: Arc<Mutex<Progress>>,
    stripes: Arc<Mutex<Vec<SharedProgress>>>,
    /// The overload that has kept the call waiting, if nothing has been answered since.
    refusal: Arc<Mutex<Option<Error>>>,
}

impl SharedProgress {
    /// Begins an attempt that is to send `inputs`.
    pub(crate) fn restart(&self, inputs: &[Input]) {
        let rows_to_send = inputs.iter().map(|input| input.table.rows()).sum();
        *self.own.lock() = Progress { rows_to_send, ..Progress::default() };
    }

    pub(crate) fn sent(&self, rows: usize) {
        self.own.lock().rows_sent += rows as u64;
    }

    /// Counts some of the rows of a back-up as part of the answer.
    pub(crate) fn copied(&self, rows: u64, all_rows: u64) {
        let mut progress = self.own.lock();
        progress.rows_answered += rows;
        progress.share_answered = progress.rows_answered as f64 / all_rows as f64;
    }

    /// The progress of one of several runs that make up the answer.
    pub(crate) fn stripe(&self) -> Self {
        let stripe = Self { refusal: self.refusal.clone(), ..Self::default() };
        self.stripes.lock().push(stripe.clone());
        stripe
    }

    fn so_far(&self) -> Progress {
        let (mut whole, stripes) = (*self.own.lock(), self.stripes.lock());
        for stripe in stripes.iter().map(Self::so_far) {
            whole.rows_answered += stripe.rows_answered;
            whole.share_answered += stripe.share_answered / stripes.len() as f64;
        }
        whole
    }

    pub(crate) fn failed(&self, error: &Error) {
        if error.is_overload() {
            *self.refusal.lock() = Some(error.clone());
        }
    }

    pub(crate) fn answered(&self, reply: &Reply) {
        self.refusal.lock().take();
        let mut progress = self.own.lock();
        progress.rows_answered += reply.rows;
        progress.share_answered = reply.progress;
    }
}

type Watcher = Box<dyn FnMut(Progress) -> ControlFlow<()> + Send>;

/// The limits of one call. By default it has none.
#[derive(Default)]
pub struct Call {
    pub(crate) deadline: Option<Instant>,
    watcher: Option<Watcher>,
    last_watched: Option<Instant>,
    pub(crate) progress: SharedProgress,
}

impl Call {
    /// How often a watcher is called.
    const WATCH_EVERY: Duration = Duration::from_millis(100);

    /// Fails the call if it has not finished `timeout` from now.
    #[must_use]
    pub fn within(self, timeout: Option<Duration>) -> Self {
        Self { deadline: timeout.and_then(|timeout| Instant::now().checked_add(timeout)), ..self }
    }

    /// Shows `watcher` the progress ten times a second, on the thread that waits for the call.
    /// If it breaks, the call is abandoned, and fails as it would by timing out.
    #[must_use]
    pub fn watched_by(
        self,
        watcher: impl FnMut(Progress) -> ControlFlow<()> + Send + 'static,
    ) -> Self {
        Self { watcher: Some(Box::new(watcher)), last_watched: Some(Instant::now()), ..self }
    }

    pub(crate) fn time_left(&self) -> Option<Duration> {
        time_left(self.deadline)
    }

    /// How long its thread may wait before it must check again.
    pub(crate) fn next_wait(&self) -> Duration {
        self.time_left().map_or(Self::WATCH_EVERY, |left| left.min(Self::WATCH_EVERY))
    }

    /// Lets the watcher look, if it is time, and fails if the call should stop.
    pub(crate) fn check(&mut self) -> Result<()> {
        self.interruption().map_or(Ok(()), |reason| {
            Err(self.progress.refusal.lock().take().unwrap_or_else(|| {
                Error::unavailable(format!("the call {reason}; make it again, allowing it longer"))
            }))
        })
    }

    /// Waits until the call's time is up, and gives its error.
    pub(crate) async fn timed_out(&mut self) -> Error {
        loop {
            match self.check() {
                Ok(()) => tokio::time::sleep(self.time_left().unwrap_or(Duration::MAX)).await,
                Err(error) => return error,
            }
        }
    }

    fn interruption(&mut self) -> Option<&'static str> {
        if self.time_left() == Some(Duration::ZERO) {
            return Some("timed out");
        }
        let watcher = self
            .watcher
            .as_mut()
            .filter(|_| self.last_watched.is_some_and(|at| at.elapsed() >= Self::WATCH_EVERY))?;
        self.last_watched = Some(Instant::now());
        let progress = self.progress.so_far();
        watcher(progress).is_break().then_some("was interrupted")
    }
}

pub(crate) fn time_left(deadline: Option<Instant>) -> Option<Duration> {
    deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()))
}
