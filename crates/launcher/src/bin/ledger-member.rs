//! Runs the ledger member that its one argument describes in JSON. Tests need it as a process.

use std::process::ExitCode;

use skyweave_error::invalid;
use skyweave_launcher::ledger_member::LedgerMember;

fn main() -> ExitCode {
    tracing_subscriber::fmt().with_writer(std::io::stderr).init();
    let member = serde_json::from_str(&std::env::args().nth(1).unwrap_or_default())
        .map_err(|cause| invalid!("the argument must describe a ledger member in JSON ({cause})"));
    let Err(error) = member.and_then(LedgerMember::run);
    eprintln!("{error}");
    ExitCode::FAILURE
}
