//! Runs the ledger member that its one argument describes in JSON. Tests need it as a process.

use std::env;
use std::process::ExitCode;

use skyweave_error::{Result, invalid};
use skyweave_launcher::ledger_member::LedgerMember;

fn main() -> ExitCode {
    tracing_subscriber::fmt().with_writer(std::io::stderr).init();
    let Err(error) = run() else { return ExitCode::SUCCESS };
    eprintln!("{error}");
    ExitCode::FAILURE
}

fn run() -> Result<()> {
    let argument = env::args().nth(1).unwrap_or_default();
    let member: LedgerMember = serde_json::from_str(&argument).map_err(|cause| {
        invalid!("the argument must describe a ledger member in JSON ({cause})")
    })?;
    match member.run()? {}
}
