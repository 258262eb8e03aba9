//! `skyweave bench crowd`: a user who crowds a night, in a process of their own.

use std::io;
use std::process::{Child, Command, Stdio};

use skyweave_bench::Haul;
use skyweave_error::{Error, Result};

use super::SurveyOptions;
use super::users::Users;
use crate::arguments::StoreOptions;
use crate::terminal;

const EXAMPLES: &str = "\
It goes on until its input ends, and then prints what it got done.

Example:
  sleep 60 | skyweave bench crowd --url $URL --scale 1 --flood 256";

/// Join the whole sky again and again, or flood a cluster with heavy queries
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Crowd {
    /// Keep this many heavy queries going, instead of the join
    #[arg(long, value_name = "QUERIES")]
    flood: Option<usize>,
    #[command(flatten)]
    survey: SurveyOptions,
    #[command(flatten)]
    store: StoreOptions,
}

impl Crowd {
    pub(super) fn run(self) -> Result<()> {
        let bench = self.survey.bench(self.store.open()?, &self.store);
        let wait = || drop(io::copy(&mut io::stdin(), &mut io::sink()));
        let haul = match self.flood {
            Some(at_once) => bench.keep_flooding(at_once, wait),
            None => bench.keep_joining(wait),
        };
        terminal::print(serde_json::to_string(&haul?).map_err(Error::internal)?)
    }
}

/// That command, as a child. It ends when this is dropped, or this process dies.
pub(super) struct Crowder(Child);

impl Crowder {
    pub(super) fn start(
        users: &Users,
        survey: &SurveyOptions,
        flood: Option<usize>,
    ) -> Result<Self> {
        let user = if flood.is_some() { "flooder" } else { "joiner" };
        let mut program = Command::new(skyweave_launcher::program::path()?);
        program.args(["bench", "crowd", "--url", &users.url]).args(survey.as_flags());
        program.args(flood.map(|at_once| format!("--flood={at_once}")));
        program.env("SKYWEAVE_TOKEN", users.token(user)?);
        program.envs(users.authority.iter().map(|path| ("SKYWEAVE_AUTHORITY", path)));
        let child = program.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        child.map(Self).map_err(|cause| Error::unavailable(format!("no {user} started ({cause})")))
    }

    pub(super) fn stop(self) -> Result<Haul> {
        let output = self.0.wait_with_output().map_err(Error::internal)?;
        serde_json::from_slice(&output.stdout).map_err(|_| {
            Error::unavailable(format!("a user of the crowd failed ({})", output.status))
        })
    }
}
