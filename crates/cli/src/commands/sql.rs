//! `skyweave sql`: the answer to one statement, about catalogs, files or both.

use std::path::{Path, PathBuf};
use std::{fs, io};

use skyweave_client::{ColumnNames, Input, Statement, on_own_thread, open_table};
use skyweave_error::{Result, invalid};
use skyweave_formats::Format;

use crate::arguments::{At, OutputOptions, ReadingOptions, StoreOptions, temporary_store};

const EXAMPLES: &str = "\
Files alone need no store, except to --save. Their temporary one is in TMPDIR, or else beside the output.

Examples:
  skyweave sql 'SELECT floor(mag) AS mag, count(*) FROM optical GROUP BY 1 ORDER BY 1' --store sky
  skyweave sql 'SELECT * FROM t ORDER BY mag LIMIT 10' --table t=targets.csv
  skyweave sql partners.sql --table t=targets.csv --store sky -o partners.parquet";

/// Answer one read-only statement in SQL
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Sql {
    /// The statement, a file that holds it, or - for standard input
    #[arg(allow_hyphen_values = true)]
    statement: String,
    /// Let it call a file, a folder, a pattern or an s3:// address by this name. Nothing is stored
    #[arg(long = "table", value_name = "NAME=FILE", value_parser = named_file)]
    tables: Vec<(String, PathBuf)>,
    #[command(flatten)]
    reading: ReadingOptions,
    /// Ask the store as it was at this version, or at a time such as 2027-01-10T06:30, which is UTC unless it has a zone
    #[arg(long, value_name = "VERSION|TIME")]
    at: Option<At>,
    #[command(flatten)]
    store: StoreOptions,
    #[command(flatten)]
    output: OutputOptions,
}

impl Sql {
    pub(crate) fn run(self) -> Result<()> {
        let (watch, given, output) = (self.store.watch(), self.statement, self.output.file());
        // The statement may come down a pipe that never ends.
        let text = on_own_thread("statement", watch.call(), move || text_of(&given))?;
        output.map(Format::of).transpose()?;
        let open = |(name, path): &(String, PathBuf)| {
            Ok((
                name.clone(),
                Input::new(
                    open_table(path, self.reading.with(Default::default()), watch.call())?,
                    ColumnNames::default(),
                )?,
            ))
        };
        let (uploads, inputs) = self.tables.iter().map(open).collect::<Result<_>>()?;
        let needs_store = self.tables.is_empty() || self.output.is_saved();
        let (folder, sky) = if self.store.is_given() || needs_store {
            (None, self.store.open()?)
        } else {
            temporary_store(output).map(|(sky, folder)| (Some(folder), sky))?
        };
        let statement =
            Statement { uploads, at: At::if_given(self.at, &sky, &watch)?, ..Statement::new(text) };
        let answer = sky.query(statement, inputs, watch.call())?;
        let version = answer.version();
        let done = self.output.deliver(answer, "querying", &watch)?;
        match folder {
            Some(_) => watch.summarize(done),
            None => watch.summarize(format_args!("{done} at version {version}")),
        }
        Ok(())
    }
}

/// No statement is a single word, so such a word is a file's name even if the file is missing.
fn text_of(given: &str) -> Result<String> {
    let read = match given {
        "-" => io::read_to_string(io::stdin()),
        _ if given.contains(char::is_whitespace) && !Path::new(given).is_file() => {
            Ok(given.to_owned())
        }
        _ => fs::read_to_string(given),
    };
    read.map_err(|cause| {
        invalid!("cannot read {given} ({cause}); give a file of SQL, or a statement in quotes")
    })
}

fn named_file(given: &str) -> Result<(String, PathBuf), &'static str> {
    let parts = given.split_once('=').filter(|(name, path)| !name.is_empty() && !path.is_empty());
    parts.map(|(name, path)| (name.into(), path.into())).ok_or("write it as targets=targets.csv")
}
