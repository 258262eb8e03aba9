//! The `skyweave` command. Data goes to standard output, and all else to standard error.

mod arguments;
mod commands;
mod exit;
mod input;
mod signals;
mod terminal;
mod watch;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Cross-matches catalogs of the sky, exactly.
#[derive(Parser)]
#[command(name = "skyweave", version, after_help = exit::HELP)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let command = CommandLine::parse().command;
    let code = signals::listen().and_then(|()| command.run()).unwrap_or_else(exit::report);
    signals::obey_deferred();
    code
}
