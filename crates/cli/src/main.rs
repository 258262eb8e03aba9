//! The `skyweave` command. Data goes to standard output, and all else to standard error.

mod arguments;
mod commands;
mod config;
mod exit;
mod input;
mod pages;
mod signals;
mod terminal;
mod watch;

use std::process::ExitCode;

use clap::{CommandFactory, Parser};
use mimalloc::MiMalloc;
use skyweave_store::budget::Counted;

#[global_allocator]
static ALLOCATOR: Counted<MiMalloc> = Counted(MiMalloc);

/// Cross-matches catalogs of the sky, exactly.
#[derive(Parser)]
#[command(name = "skyweave", version, after_help = exit::HELP)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let command = match config::complete(CommandLine::command(), std::env::args_os().collect()) {
        Ok(arguments) => CommandLine::parse_from(arguments).command,
        Err(error) => return exit::report(error),
    };
    let code = signals::listen().and_then(|()| command.run()).unwrap_or_else(exit::report);
    signals::obey_deferred();
    code
}
