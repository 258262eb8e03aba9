//! The `skyweave` command. Data goes to standard output, and all else to standard error.

mod allocator;
mod arguments;
mod commands;
mod config;
mod exit;
mod input;
mod pages;
mod recycling;
mod signals;
mod terminal;
mod watch;

use std::ffi::OsString;
use std::process::{self, ExitCode};

use clap::{CommandFactory, Parser};
pub use skyweave_launcher::program::set_script;
use skyweave_store::budget::Counted;

pub use crate::allocator::Paged;
pub use crate::recycling::Recycling;

/// The type of [`ALLOCATOR`].
pub type Allocator = Recycling<Counted<Paged>>;

/// Whatever calls [`run`] must make this its global allocator, or servers have no memory budget.
pub const ALLOCATOR: Allocator = Recycling(Counted(Paged));

/// Cross-matches catalogs of the sky, exactly.
#[derive(Parser)]
#[command(name = "skyweave", version, after_help = exit::HELP)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
}

/// Runs a command line, whose first argument is the program's name, and ends the process.
pub fn run(arguments: Vec<OsString>) -> ! {
    let code = std::panic::catch_unwind(|| obey(arguments)).map_or(exit::PANIC, exit::number_of);
    process::exit(code.into())
}

fn obey(arguments: Vec<OsString>) -> ExitCode {
    let command = match config::complete(CommandLine::command(), arguments) {
        Ok(arguments) => CommandLine::parse_from(arguments).command,
        Err(error) => return exit::report(error),
    };
    let code = signals::listen().and_then(|()| command.run()).unwrap_or_else(exit::report);
    signals::obey_deferred();
    code
}
