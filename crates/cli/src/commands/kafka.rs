//! `skyweave kafka`: hands over to the Python package, which has the client for Kafka.

use std::env;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use skyweave_error::{Result, invalid};
use skyweave_launcher::program;

const INSTALL: &str = "install the Python package with its extra 'kafka', as by \
    `pip install '.[kafka]'` in a clone, or set SKYWEAVE_PYTHON to a Python that has it";

/// Python puts the working folder first on its path, where a stray file could pass for a library.
const START: &str = "\
import sys
sys.path = [folder for folder in sys.path if folder]
remedy = sys.argv.pop(1)
try:
    from skyweave.kafka.command import main
except ImportError as error:
    print(f'error: {sys.executable} cannot run this ({error}); {remedy}', file=sys.stderr)
    sys.exit(2)
main(*sys.argv[1:])";

const CONSUME_EXAMPLE: &str = r#"It runs until it is stopped, and may be killed at any moment. Several may share one file.

Example:
  skyweave kafka consume --config alerts.toml

  # alerts.toml
  url = "grpc://gateway:7100"
  catalog = "alerts"
  topics = ["lsst-alerts"]
  associate = 1.0
  match = { gaia = 1.5 }
  kafka = { "bootstrap.servers" = "broker:9092" }
  registry = { url = "https://registry.example" }
  bad_messages = { topic = "bad-alerts" }"#;

const PUBLISH_EXAMPLE: &str = r#"It runs until it is stopped, and may be killed at any moment. It then sends its last rows again.

Example:
  skyweave kafka publish --config enriched.toml

  # enriched.toml
  url = "grpc://gateway:7100"
  catalog = "alerts"
  topic = "enriched-alerts"
  kafka = { "bootstrap.servers" = "broker:9092" }"#;

/// Take alerts from Kafka, or send rows to it with their matches
#[derive(clap::Subcommand)]
pub(crate) enum Kafka {
    /// Store each alert of some topics exactly once, with its matches and its object
    #[command(after_help = CONSUME_EXAMPLE)]
    Consume(Settings),
    /// Send a message for each stored row, with its matches and its object
    #[command(after_help = PUBLISH_EXAMPLE)]
    Publish(Settings),
}

#[derive(clap::Args)]
pub(crate) struct Settings {
    /// The settings, in TOML
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl Kafka {
    /// Python takes this process over, so this returns only if it cannot be started.
    pub(crate) fn run(self) -> Result<()> {
        let (job, Settings { config }) = match self {
            Self::Consume(settings) => ("consume", settings),
            Self::Publish(settings) => ("publish", settings),
        };
        let python = python()?;
        let cause = Command::new(&python).args(["-c", START, INSTALL, job]).arg(config).exec();
        Err(invalid!("cannot start {} ({cause}); {INSTALL}", python.display()))
    }
}

/// The one that is named, or else the one beside this program, or else the one on the path.
fn python() -> Result<PathBuf> {
    let named = env::var_os("SKYWEAVE_PYTHON").filter(|name| !name.is_empty()).map(PathBuf::from);
    let beside = Some(program::path()?.with_file_name("python3")).filter(|path| path.exists());
    Ok(named.or(beside).unwrap_or_else(|| "python3".into()))
}
