//! `skyweave upgrade`: seeing how far an upgrade has come, and finishing it.

use serde_json::{Value, json};
use skyweave_client::Server;
use skyweave_error::Result;

use crate::arguments::StoreOptions;
use crate::terminal;

const EXAMPLES: &str = "\
Restart the servers on the new build, a rack at a time. Until you finish, they can go back.

Examples:
  skyweave upgrade status --url grpc+tls://gateway:7100
  skyweave upgrade finish --url grpc+tls://gateway:7100";

/// See which build each server runs, and finish an upgrade
#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub(crate) enum Upgrade {
    /// Show the ledger's level, and the release and the level of each server
    Status(Options),
    /// Turn on the new release's rules, for good. This is refused while any server is too old, or silent
    Finish(Options),
}

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Print JSON instead of text
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    store: StoreOptions,
}

impl Upgrade {
    pub(crate) fn run(self) -> Result<()> {
        let (Self::Status(Options { json, store }) | Self::Finish(Options { json, store })) = &self;
        let (sky, call) = (store.open()?, store.watch().call());
        let upgrade = match self {
            Self::Status(_) => sky.upgrade_status(call)?,
            Self::Finish(_) => sky.finish_upgrade(call)?,
        };
        let (level, target, refusal) =
            (upgrade.level, upgrade.target(), upgrade.check_can_finish().err());
        if *json {
            return terminal::print(json!({
                "level": level.0,
                "newest_level": target.0,
                "finished": upgrade.is_finished(),
                "can_finish": refusal.is_none(),
                "servers": upgrade.servers.iter().map(to_json).collect::<Value>(),
            }));
        }
        if let Self::Status(_) = self {
            print_line(["ROLE", "NAME", "RACK", "RELEASE", "LEVEL"].map(String::from))?;
            upgrade.servers.iter().map(to_line).try_for_each(print_line)?;
            terminal::print("")?;
        }
        let next = match refusal {
            Some(refusal) => format!("but {refusal}"),
            None if upgrade.is_finished() => "and there is nothing left to finish".into(),
            None => format!("and every server has level {target}; run `skyweave upgrade finish`"),
        };
        terminal::print(format_args!("the ledger has level {level}, {next}"))
    }
}

fn to_json(Server { role, name, rack, build }: &Server) -> Value {
    json!({
        "role": role.to_string(),
        "name": name,
        "rack": rack,
        "answering": build.is_some(),
        "release": build.as_ref().map(|build| &build.release),
        "level": build.as_ref().map(|build| build.level.0),
    })
}

fn to_line(Server { role, name, rack, build }: &Server) -> [String; 5] {
    let (release, level) = match build {
        Some(build) => (build.release.clone(), build.level.to_string()),
        None => ("silent".into(), "-".into()),
    };
    [role.to_string(), name.clone(), rack.clone().unwrap_or("-".into()), release, level]
}

fn print_line([role, name, rack, release, level]: [String; 5]) -> Result<()> {
    terminal::print(format_args!("{role:8} {name:23} {rack:9} {release:9} {level}"))
}
