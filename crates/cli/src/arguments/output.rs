//! Where the rows of an answer go.

use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use skyweave_client::{Answer, on_own_thread};
use skyweave_error::Result;
use skyweave_formats::write_csv;

use crate::watch::{Bar, Watch};
use crate::{pages, signals, terminal};

#[derive(Default, clap::Args)]
#[command(next_help_heading = "Output")]
pub(crate) struct OutputOptions {
    /// Write a .parquet, .fits, .vot, .ecsv or .csv file. Else a terminal gets a table, a pipe CSV
    #[arg(short, long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Print only the number of rows
    #[arg(long, conflicts_with = "output")]
    count: bool,
    /// Store the rows as a table with this name, for `sql`, instead of fetching them
    #[arg(long, value_name = "NAME", conflicts_with_all = ["output", "count", "allow_partial"])]
    save: Option<String>,
    // This gives an answer where unreachable data would fail the call, a gain that was not
    // measured. It is off because a short answer could be taken for a whole one. Turn it on if part
    // of the sky is of use and you read what is missing. See
    // journal/bugs/cut_off_gateway_marks_sky_missing.md.
    /// Leave out the sky whose data is unreachable, and list it on standard error
    #[arg(long)]
    allow_partial: bool,
}

impl OutputOptions {
    pub(crate) fn file(&self) -> Option<&Path> {
        self.output.as_deref()
    }

    pub(crate) fn is_saved(&self) -> bool {
        self.save.is_some()
    }

    /// Computes `answer` while a bar says `doing`, and describes what became of it.
    pub(crate) fn deliver(
        &self,
        answer: Answer,
        doing: &'static str,
        watch: &Watch,
    ) -> Result<String> {
        let mut answer = answer.for_one_use();
        if self.allow_partial {
            answer = answer.allow_partial(watch.call())?;
        }
        for keys in answer.missing() {
            terminal::note(format_args!("missing: order-29 cells [{}, {})", keys.start, keys.end));
        }
        if let Some(path) = &self.output {
            signals::defer();
            let rows = answer.write(path, watch.call_with_bar(doing))?;
            return Ok(format!("wrote {} to {}", terminal::rows(rows), path.display()));
        }
        if let Some(name) = &self.save {
            let version = answer.save(name, watch.call_with_bar(doing))?;
            return Ok(format!("saved '{name}' at version {version}"));
        }
        if self.count {
            let rows = answer.count(watch.call_with_bar(doing))?;
            terminal::print(rows)?;
            return Ok(format!("counted {}", terminal::rows(rows)));
        }
        if io::stdout().is_terminal() {
            let bar = Arc::new(Bar::new());
            let batches = answer.rows(watch.call_with(bar.clone(), doing));
            let rows = pages::print(answer.schema(), batches, |page| bar.print_above(page))?;
            return Ok(format!("printed {}", terminal::rows(rows)));
        }
        let bar = Arc::new(Bar::new());
        let mut batches = answer.rows(watch.call_with(bar.clone(), doing));
        // Bad input fails before the first batch, and should not leave a header that looks whole.
        let first = batches.next().transpose()?;
        let batches = first.into_iter().map(Ok).chain(batches);
        // A write to a pipe that nobody reads cannot be broken off.
        let write = move || write_csv(io::stdout().lock(), answer.schema(), batches);
        let rows = on_own_thread("output", watch.call(), write);
        bar.wipe();
        Ok(format!("wrote {}", terminal::rows(rows?)))
    }
}
