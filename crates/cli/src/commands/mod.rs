//! The commands, one in each file.

mod catalogs;
mod cross_match;
mod ingest;
mod search;
mod synth;
mod verify;

use std::process::ExitCode;

use skyweave_error::Result;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    Match(cross_match::Match),
    Ingest(ingest::Ingest),
    Search(search::Search),
    Catalogs(catalogs::Catalogs),
    Verify(verify::Verify),
    #[command(subcommand)]
    Synth(synth::Synth),
}

impl Command {
    pub(crate) fn run(self) -> Result<ExitCode> {
        match self {
            Self::Match(command) => command.run()?,
            Self::Ingest(command) => command.run()?,
            Self::Search(command) => command.run()?,
            Self::Catalogs(command) => command.run()?,
            Self::Verify(command) => return command.run(),
            Self::Synth(command) => command.run()?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
