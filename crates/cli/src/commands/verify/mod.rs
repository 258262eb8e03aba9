//! `skyweave verify`: judging an answer by a reference that shares no geometry with the engine.

mod groups;
mod pairs;
mod rows;
mod stars;

use std::process::ExitCode;

use clap::{ArgMatches, Args, Command, FromArgMatches};
use skyweave_error::Result;

use self::groups::Groups;
use self::pairs::Pairs;
use crate::exit;

/// Groups have other arguments than a match, so they are a subcommand. Its name looks like an
/// option, because a plain word could be a catalog's.
const GROUPS: &str = "--groups";

#[expect(clippy::large_enum_variant, reason = "a process has only one")]
pub(crate) enum Verify {
    Pairs(Pairs),
    Groups(Groups),
}

impl Verify {
    pub(crate) fn run(self) -> Result<ExitCode> {
        let is_correct = match self {
            Self::Pairs(pairs) => pairs.check()?,
            Self::Groups(groups) => groups.check()?,
        };
        Ok(if is_correct { ExitCode::SUCCESS } else { exit::WRONG_ANSWER.into() })
    }
}

impl Args for Verify {
    fn augment_args(command: Command) -> Command {
        Pairs::augment_args(command)
            .subcommand(Groups::augment_args(Command::new(GROUPS)))
            .override_usage(
                "skyweave verify [OPTIONS] <LEFT> <RIGHT> [PAIRS]\n       \
                 skyweave verify --groups [OPTIONS] --radius <RADIUS> <CATALOGS>...",
            )
            .args_conflicts_with_subcommands(true)
            .disable_help_subcommand(true)
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl FromArgMatches for Verify {
    fn from_arg_matches(given: &ArgMatches) -> Result<Self, clap::Error> {
        match given.subcommand_matches(GROUPS) {
            Some(given) => Groups::from_arg_matches(given).map(Self::Groups),
            None => Pairs::from_arg_matches(given).map(Self::Pairs),
        }
    }

    fn update_from_arg_matches(&mut self, given: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(given).map(|new| *self = new)
    }
}
