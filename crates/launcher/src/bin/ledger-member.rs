//! Runs the ledger member that its one argument describes in JSON. Tests need it as a process.

use std::env;
use std::process::{Command, ExitCode};

use skyweave_error::{Result, invalid};
use skyweave_launcher::ledger_member::{LedgerMember, front};

fn main() -> ExitCode {
    tracing_subscriber::fmt().with_writer(std::io::stderr).init();
    let Err(error) = run() else { return ExitCode::SUCCESS };
    eprintln!("{error}");
    ExitCode::FAILURE
}

fn run() -> Result<()> {
    let argument = |number| env::args().nth(number).unwrap_or_default();
    if argument(1) == "front" {
        return front(&argument(2));
    }
    let member: LedgerMember = serde_json::from_str(&argument(1)).map_err(|cause| {
        invalid!("the argument must describe a ledger member in JSON ({cause})")
    })?;
    let mut front = Command::new(skyweave_launcher::program::path()?);
    front.arg("front");
    match member.run(front)? {}
}
