//! Which build each server runs, and whether an upgrade can be finished.

use std::fmt;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_ledger::Level;

/// A refusal names no more servers than this.
const MOST_NAMED: usize = 10;

/// What a process runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build {
    /// Its release, such as 0.6.0.
    pub release: String,
    /// The highest level of the ledger whose rules it has.
    pub level: Level,
}

impl Build {
    /// This process's.
    pub fn own() -> Self {
        Self { release: env!("CARGO_PKG_VERSION").into(), level: Level::own() }
    }

    /// As a member of the ledger sends it.
    pub fn to_bytes(&self) -> Vec<u8> {
        format!("{} {}", self.level, self.release).into_bytes()
    }

    /// The one that [gave](Self::to_bytes) these bytes.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let mut words = str::from_utf8(bytes).ok()?.split(' ');
        Some(Self { level: Level(words.next()?.parse().ok()?), release: words.next()?.into() })
    }
}

/// What a server does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ServerRole {
    /// It is a member of the ledger.
    Ledger,
    /// It stores segments.
    Node,
    /// It serves clients.
    Gateway,
}

impl fmt::Display for ServerRole {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.pad(match self {
            Self::Ledger => "ledger",
            Self::Node => "node",
            Self::Gateway => "gateway",
        })
    }
}

/// One server of a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Server {
    /// What it does.
    pub role: ServerRole,
    /// Its name or, for a member of the ledger, its address.
    pub name: String,
    /// Its rack, if it is a node.
    pub rack: Option<String>,
    /// What it runs, unless it does not answer.
    pub build: Option<Build>,
}

/// How far an upgrade has come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upgrade {
    /// The ledger's level.
    pub level: Level,
    /// The members of the ledger, the nodes that have not left, and the gateways that have lately been heard from.
    pub servers: Vec<Server>,
}

impl Upgrade {
    /// The level that finishing would give the ledger, which is the newest server's.
    pub fn target(&self) -> Level {
        let builds = self.servers.iter().filter_map(|server| server.build.as_ref());
        builds.map(|build| build.level).fold(self.level, Level::max)
    }

    /// Whether no server that answers is newer than the ledger.
    pub fn is_finished(&self) -> bool {
        self.target() == self.level
    }

    /// Succeeds unless a server is too old for the [target](Self::target), or may be.
    pub fn check_can_finish(&self) -> Result<()> {
        let target = self.target();
        let named = |is_meant: &dyn Fn(Option<Level>) -> bool| {
            let levels =
                self.servers.iter().map(|of| (of, of.build.as_ref().map(|build| build.level)));
            let meant = levels.filter(|(_, level)| is_meant(*level));
            let mut names = Vec::from_iter(meant.map(|(of, _)| format!("{} {}", of.role, of.name)));
            if names.len() > MOST_NAMED {
                let rest = names.split_off(MOST_NAMED).len();
                names.push(format!("and {rest} more"));
            }
            (!names.is_empty()).then(|| names.join(", "))
        };
        if let Some(old) = named(&|level| level.is_some_and(|level| level < target)) {
            return Err(Error::conflict(format!(
                "the upgrade cannot be finished, for these are too old for level {target}: {old}; upgrade them first"
            )));
        }
        match named(&|level| level.is_none()).filter(|_| !self.is_finished()) {
            None => Ok(()),
            Some(silent) => Err(Error::conflict(format!(
                "the upgrade cannot be finished, for these do not answer, and may be too old: {silent}; start them on the new build, or drain or replace them"
            ))),
        }
    }
}
