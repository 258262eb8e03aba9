//! Watching over a command: its progress bar, its deadline and Ctrl-C.

use std::fmt::Display;
use std::io::{self, IsTerminal};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};
use skyweave_client::{Call, Progress};
use skyweave_error::Result;

use crate::{signals, terminal};

const BAR_STEPS: u64 = 1000;

/// The clock of one command, all of whose calls share one timeout.
pub(crate) struct Watch {
    started: Instant,
    timeout: Option<Duration>,
}

impl Watch {
    pub(crate) fn since(started: Instant, timeout: Option<Duration>) -> Self {
        terminal::wait_until(timeout.and_then(|timeout| started.checked_add(timeout)));
        Self { started, timeout }
    }

    pub(crate) fn timeout(&self) -> Option<Duration> {
        self.timeout
    }

    /// A call that shows nothing.
    pub(crate) fn call(&self) -> Call {
        self.watched(|_| ())
    }

    /// A call that shows its tables being read, and then `doing`. Its bar goes when it does.
    pub(crate) fn call_with_bar(&self, doing: &'static str) -> Call {
        self.call_with(Arc::new(Bar::new()), doing)
    }

    /// Likewise, on a bar that the caller has a share in.
    pub(crate) fn call_with(&self, bar: Arc<Bar>, doing: &'static str) -> Call {
        self.watched(move |progress| match progress.rows_to_send {
            Some(rows) if progress.rows_sent < rows => {
                bar.show("reading", progress.rows_sent as f64 / rows as f64, progress.rows_sent);
            }
            Some(rows @ 1..) if progress.share_answered == 0.0 => bar.show("arranging", 1.0, rows),
            _ => bar.show(doing, progress.share_answered, progress.rows_answered),
        })
    }

    fn watched(&self, show: impl Fn(Progress) + Send + 'static) -> Call {
        let time_left = self.timeout.map(|timeout| timeout.saturating_sub(self.started.elapsed()));
        Call::default().within(time_left).watched_by(move |progress| {
            show(progress);
            if signals::is_interrupted() {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        })
    }

    /// Ends the command with a line that says what it did, and how long that took.
    pub(crate) fn summarize(&self, done: impl Display) {
        terminal::note(format_args!("{done} in {:.2} s", self.started.elapsed().as_secs_f64()));
    }
}

/// A bar on standard error, if that is a terminal. It is wiped when it is dropped.
pub(crate) struct Bar(Option<ProgressBar>);

impl Bar {
    pub(crate) fn new() -> Self {
        let style = ProgressStyle::with_template(
            "{prefix:>9.bold} [{bar:30.cyan}] {percent:>3}% {elapsed:>3}  {wide_msg}",
        );
        let style = style.unwrap_or_else(|_| ProgressStyle::default_bar());
        let bar = || ProgressBar::new(BAR_STEPS).with_style(style.progress_chars("=> "));
        Self(io::stderr().is_terminal().then(bar))
    }

    pub(crate) fn show(&self, doing: &'static str, share: f64, rows: u64) {
        self.draw(move |bar| {
            bar.set_prefix(doing);
            bar.set_position((share * BAR_STEPS as f64) as u64);
            bar.set_message(terminal::rows(rows));
        });
    }

    /// Takes the bar away while a `page` is printed on the same terminal.
    pub(crate) fn print_above(&self, page: String) -> Result<()> {
        let Some(bar) = self.0.clone() else { return terminal::print(page) };
        terminal::NOTES.write(move || bar.suspend(|| terminal::print(page)))?
    }

    pub(crate) fn wipe(&self) {
        self.draw(|bar| bar.finish_and_clear());
    }

    fn draw(&self, draw: impl FnOnce(ProgressBar) + Send + 'static) {
        if let Some(bar) = self.0.clone() {
            let _ = terminal::NOTES.write(move || draw(bar));
        }
    }
}

impl Drop for Bar {
    fn drop(&mut self) {
        self.wipe();
    }
}
