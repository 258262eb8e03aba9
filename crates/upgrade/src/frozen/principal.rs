//! Who sent an entry, and the names of users' private tables.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::objects::COMPANION_SUFFIX;

/// `vera~stars` is the table `stars` in the private space of the user `vera`.
///
/// No earlier release allowed this character in a name, and it needs no escape in a path or an address.
const SEPARATOR: char = '~';

/// The user whose private space has the table called `name`, if any does, and the rest of the name.
pub(crate) fn split_name(name: &str) -> (Option<&str>, &str) {
    name.rsplit_once(SEPARATOR).map_or((None, name), |(user, rest)| (Some(user), rest))
}

pub(crate) fn space_of(name: &str) -> Option<&str> {
    split_name(name).0
}

/// The catalog whose owner and grants count for `name`. A catalog's objects have none of their own.
pub(crate) fn governing_name(name: &str) -> &str {
    name.strip_suffix(COMPANION_SUFFIX).unwrap_or(name)
}

/// Who sent a batch, as its commit records it, so that the ledger can judge whether they may.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Author {
    /// The name that their token was issued to.
    pub(crate) user: Arc<str>,
    pub(crate) is_operator: bool,
    pub(crate) is_curator: bool,
    pub(crate) takes_ownership: bool,
}
