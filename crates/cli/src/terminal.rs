//! Lines of text, written without the panic that `println!` has for a closed pipe, and without
//! waiting past the command's timeout for a full pipe or a paused terminal.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};
use std::mem;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use indicatif::HumanCount;
use parking_lot::Mutex;
use skyweave_client::{Call, on_own_thread};
use skyweave_error::{Error, Result};

static DEADLINE: OnceLock<Option<Instant>> = OnceLock::new();

static OUTPUT: Stream = Stream::with_grace(Duration::from_secs(1));
/// It is given longer, because it must still say that the time is up.
pub(crate) static NOTES: Stream = Stream::with_grace(Duration::from_secs(3));

/// Says until when the command may wait for its readers. Only the first call counts.
pub(crate) fn wait_until(deadline: Option<Instant>) {
    DEADLINE.get_or_init(|| deadline);
}

/// Standard output or standard error.
pub(crate) struct Stream {
    /// How long a write may take once the deadline has passed.
    grace: Duration,
    is_given_up: AtomicBool,
}

impl Stream {
    const fn with_grace(grace: Duration) -> Self {
        Self { grace, is_given_up: AtomicBool::new(false) }
    }

    /// Does a `write`, which cannot be broken off, and fails if it is still blocked at the deadline.
    pub(crate) fn write<T: Send + 'static>(
        &self,
        write: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let Some(Some(deadline)) = DEADLINE.get() else { return Ok(write()) };
        if self.is_given_up.load(Ordering::Relaxed) {
            // It may hold a bar, which would write when it is dropped.
            mem::forget(write);
            return Err(unread());
        }
        let patience = deadline.saturating_duration_since(Instant::now()) + self.grace;
        let waiting = Arc::new(Mutex::new(Some(write)));
        let write_once = move || {
            let write = waiting.lock().take();
            write.map(|write| write()).ok_or_else(unread)
        };
        // If no thread could be started, or it never got its turn, then this one writes.
        on_own_thread("output", Call::default().within(Some(patience)), write_once.clone())
            .or_else(|_| write_once())
            .inspect_err(|_| self.is_given_up.store(true, Ordering::Relaxed))
    }
}

fn unread() -> Error {
    Error::Unavailable("the command timed out while its output was blocked; allow it longer".into())
}

/// Writes a line of data to standard output. That nobody is reading is no error.
pub(crate) fn print(line: impl Display) -> Result<()> {
    print_if_read(line).map(drop)
}

/// The same, and says whether anybody is still reading.
pub(crate) fn print_if_read(line: impl Display) -> Result<bool> {
    let line = line.to_string();
    match OUTPUT.write(move || writeln!(io::stdout(), "{line}"))? {
        Err(cause) if cause.kind() != ErrorKind::BrokenPipe => {
            Err(Error::writing(Path::new("the output"), &cause))
        }
        written => Ok(written.is_ok()),
    }
}

/// Prints the result of a change. Any other kind of error would claim that nothing was applied.
pub(crate) fn print_done(line: impl Display) -> Result<()> {
    print(line).map_err(|error| {
        Error::OutcomeUnknown(format!("it was done, but its result was not printed ({error})"))
    })
}

/// Writes a line to standard error. If that fails, there is nowhere left to say so.
pub(crate) fn note(line: impl Display) {
    let line = inert_lines(&line.to_string());
    let _ = NOTES.write(move || writeln!(io::stderr(), "{line}"));
}

/// A user's `text` with its control characters escaped, so that it cannot forge a line or steer a terminal.
pub(crate) fn inert(text: &str) -> String {
    let shown = |c: char| if c.is_control() { c.escape_default().to_string() } else { c.into() };
    text.chars().map(shown).collect()
}

/// The same for a text that is meant to have several lines.
pub(crate) fn inert_lines(text: &str) -> String {
    Vec::from_iter(text.split('\n').map(inert)).join("\n")
}

/// `1 row` or `12,345 rows`.
pub(crate) fn rows(count: u64) -> String {
    format!("{} row{}", HumanCount(count), if count == 1 { "" } else { "s" })
}
