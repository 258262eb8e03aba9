//! The users of a night, each with a token of their own.

use std::path::{Path, PathBuf};

use skyweave_client::Sky;
use skyweave_error::Result;
use skyweave_security::{GatewaySecrets, Right, Tokens};

/// Few enough that each has large and small queries going at once.
const ASTRONOMERS: usize = 10;

/// A way into a cluster for any user.
pub(super) struct Users {
    pub(super) url: String,
    pub(super) authority: Option<PathBuf>,
    tokens: Tokens,
}

impl Users {
    pub(super) fn new(url: String, authority: Option<PathBuf>, secrets: &Path) -> Result<Self> {
        Ok(Self { url, authority, tokens: GatewaySecrets::load(secrets)?.tokens() })
    }

    pub(super) fn token(&self, user: &str) -> Result<String> {
        self.tokens.issue(user, &[Right::Admin])
    }

    pub(super) fn connect(&self, user: &str) -> Result<Sky> {
        Sky::connect(&self.url, Some(&self.token(user)?), self.authority.as_deref())
    }

    pub(super) fn astronomers(&self) -> Result<Vec<Sky>> {
        (0..ASTRONOMERS).map(|number| self.connect(&format!("astronomer-{number}"))).collect()
    }
}
