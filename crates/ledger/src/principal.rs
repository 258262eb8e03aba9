//! Who is calling, what their token allows, and the names of users' private tables.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};
use xxhash_rust::xxh3::xxh3_64;

use crate::objects::COMPANION_SUFFIX;

/// `vera~stars` is the table `stars` in the private space of the user `vera`.
///
/// No earlier release allowed this character in a name, and it needs no escape in a path or an address.
const SEPARATOR: char = '~';

/// The user whose private space has the table called `name`, if any does, and the rest of the name.
pub fn split_name(name: &str) -> (Option<&str>, &str) {
    name.rsplit_once(SEPARATOR).map_or((None, name), |(user, rest)| (Some(user), rest))
}

pub(crate) fn space_of(name: &str) -> Option<&str> {
    split_name(name).0
}

/// The catalog whose owner and grants count for `name`. A catalog's objects have none of their own.
pub fn governing_name(name: &str) -> &str {
    name.strip_suffix(COMPANION_SUFFIX).unwrap_or(name)
}

/// Something that a token lets its holder do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Right {
    /// Query catalogs, and save results in one's own space.
    Read,
    /// Create catalogs, and change those that one may. This does not imply [`Right::Read`].
    Ingest,
    /// Ingest, and write to every catalog outside the private spaces, whoever owns it.
    Curate,
    /// Ask for the health and the metrics, and nothing else.
    Monitor,
    /// Anything.
    Admin,
}

impl Right {
    fn name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Ingest => "ingest",
            Self::Curate => "curate",
            Self::Monitor => "monitor",
            Self::Admin => "admin",
        }
    }
}

impl fmt::Display for Right {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl FromStr for Right {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        [Self::Read, Self::Ingest, Self::Curate, Self::Monitor, Self::Admin]
            .into_iter()
            .find(|right| right.name() == name)
            .ok_or_else(|| {
                invalid!("{name:?} is not a right; choose read, ingest, curate, monitor or admin")
            })
    }
}

/// What a token is revoked by. It is written as 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenId(pub u64);

impl fmt::Display for TokenId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for TokenId {
    type Err = Error;

    /// The refusal does not repeat the text, which may be a token that has lost a letter.
    fn from_str(digits: &str) -> Result<Self> {
        let id = u64::from_str_radix(digits, 16).ok().filter(|_| digits.len() == 16);
        id.map(Self).ok_or_else(|| {
            invalid!("that names no token; give the 16 digits of its id, or the whole token")
        })
    }
}

/// The holder of a good token.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Principal {
    /// The name that the token was issued to.
    pub user: String,
    /// What it allows.
    pub rights: Vec<Right>,
    /// The only catalogs that it is good for, unless this is empty. A last `*` stands for any ending.
    pub catalogs: Vec<String>,
    /// Whether its user owns the catalogs that it creates. One from before there were owners does not.
    pub takes_ownership: bool,
    /// Which token it is, unless the caller needed none.
    pub token: Option<TokenId>,
    /// Whether the token is still good, for a call that goes on after its port has let it in.
    pub standing: Standing,
}

/// Asks a port to check a token again. It is no part of who a caller is, so all compare as equal.
#[derive(Clone, Default)]
pub struct Standing(Option<Arc<dyn Fn() -> Result<()> + Send + Sync>>);

impl Standing {
    /// One that is good while `check` succeeds.
    pub fn new(check: impl Fn() -> Result<()> + Send + Sync + 'static) -> Self {
        Self(Some(Arc::new(check)))
    }

    /// Succeeds unless the token has since expired, been revoked, or been retired with its key.
    pub fn check(&self) -> Result<()> {
        self.0.as_ref().map_or(Ok(()), |check| check())
    }
}

impl PartialEq for Standing {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Standing {}

impl fmt::Debug for Standing {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Standing")
    }
}

/// Who sent a batch, as its commit records it, so that the ledger can judge whether they may.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    /// The name that their token was issued to.
    pub user: Arc<str>,
    /// Their token's [account](Principal::account). Only the gateway that took the batch knows it.
    #[serde(skip)]
    pub account: Arc<str>,
    pub(crate) is_operator: bool,
    pub(crate) is_curator: bool,
    pub(crate) takes_ownership: bool,
}

impl Principal {
    /// A `user` with these `rights` to every catalog.
    pub fn new(user: &str, rights: &[Right]) -> Self {
        Self {
            user: user.into(),
            rights: rights.into(),
            catalogs: Vec::new(),
            takes_ownership: true,
            token: None,
            standing: Standing::default(),
        }
    }

    /// Whether the token gives this right.
    pub fn has(&self, right: Right) -> bool {
        let implies =
            |held| held == Right::Admin || (held, right) == (Right::Curate, Right::Ingest);
        self.rights.iter().any(|&held| held == right || implies(held))
    }

    /// Succeeds if the token gives this right.
    pub fn require(&self, right: Right) -> Result<()> {
        if self.has(right) {
            return Ok(());
        }
        Err(Error::Denied(format!(
            "the token of {} lacks the {right} right; ask the cluster's operator for one from `skyweave token`",
            self.user
        )))
    }

    /// The name that its queries and jobs are listed under. A limited token has one of its own, for
    /// it must not see the questions and answers of its user's other tokens.
    pub fn account(&self) -> String {
        if self.catalogs.is_empty() {
            return self.user.clone();
        }
        format!("{} (limited {:016x})", self.user, xxh3_64(self.catalogs.join(" ").as_bytes()))
    }

    /// What its commits say of it.
    pub fn author(&self) -> Author {
        let (is_operator, takes_ownership) = (self.has(Right::Admin), self.takes_ownership);
        let is_curator = self.has(Right::Curate);
        let (user, account) = (self.user.as_str().into(), self.account().into());
        Author { user, account, is_operator, is_curator, takes_ownership }
    }

    /// Whether only a grant could let it see `name`, which is so in another user's space.
    pub fn needs_grant(&self, name: &str) -> bool {
        !self.has(Right::Admin) && space_of(name).is_some_and(|owner| owner != self.user)
    }

    /// Whether it may see `name` whatever the ledger says.
    pub fn always_sees(&self, name: &str) -> bool {
        self.covers(name) && !self.needs_grant(name)
    }

    /// Whether the token is good for the catalog of this `name`.
    pub fn covers(&self, name: &str) -> bool {
        let fits = |allowed: &String| match allowed.strip_suffix('*') {
            Some(beginning) => name.starts_with(beginning),
            None => allowed == name || allowed == governing_name(name),
        };
        self.catalogs.is_empty() || self.catalogs.iter().any(fits)
    }

    pub(crate) fn limit(&self) -> String {
        format!("the token of {} is good only for {}", self.user, self.catalogs.join(", "))
    }

    pub(crate) fn own_name_for(&self, name: &str) -> String {
        format!("{}{SEPARATOR}{}", self.user, split_name(name).1)
    }
}
