//! Why a call was [unavailable](crate::Error::Unavailable), as a type that code can decide by.

use std::fmt::{self, Display};
use std::ops::Deref;

use serde::{Deserialize, Serialize};

/// A message for people, and a cause for code. No decision reads the message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setback {
    /// What was wrong, and then the remedy.
    pub message: String,
    /// What tells the caller how to go on.
    pub cause: Cause,
    /// How long the caller had best wait before it tries again. It is zero if that is not known.
    #[serde(default)]
    pub retry_after_ms: u16,
    /// Whether a disk is full. This is no [`Cause`], because clients of release 0.6 must be able to read it.
    #[serde(default)]
    pub is_full: bool,
}

/// The causes that call for something other than simply trying again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// Any other, such as a machine that does not answer.
    Other,
    /// A failure that no input should be able to cause. It does not show how far the call had come.
    Internal,
    /// The process is well, but has no room for the call just now, so waiting is likely to help.
    Overloaded,
    /// No attempt that knew of the same version has committed, or will. One that knows of a later may.
    Outdated,
    /// No attempt that knows of the same version can commit from now on, though an earlier one may have.
    Overtaken,
    /// The ledger took nothing, because something that the work relied on has changed.
    Stale(Stale),
    /// Nobody is reading the output any more.
    ClosedPipe,
}

/// What changed between the preparing of an entry and its turn in the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stale {
    /// The catalog's columns, so the batch must be fitted to them again.
    Columns,
    /// Which keys are in files, so its keys must be looked up again.
    KeyLookup,
    /// Its key was taken by a batch with other columns, so its rows must be hashed again as those.
    Fingerprint,
    /// A node may have lost what it confirmed, so its copies must be confirmed again.
    Copies,
    /// Objects were founded nearby, so its rows must be associated again.
    Objects,
    /// Another batch of its group is void, and it may have used that one's objects.
    Group,
    /// Rows that it withdraws may have come or gone, or its ids are reserved for a call that withdraws.
    Rows,
}

impl Cause {
    /// The word that a message begins with, by which people and their alarms know it.
    pub(crate) fn label(self) -> &'static str {
        match self {
            Self::Internal => "internal error: ",
            Self::Overloaded => "overloaded: ",
            Self::Outdated => "outdated: ",
            Self::Overtaken => "overtaken: ",
            Self::Other | Self::Stale(_) | Self::ClosedPipe => "",
        }
    }
}

impl Setback {
    /// A setback of which nothing more is known than its `cause`.
    pub fn new(cause: Cause, message: String) -> Self {
        Self { message, cause, retry_after_ms: 0, is_full: false }
    }
}

impl From<&str> for Setback {
    fn from(message: &str) -> Self {
        Self::new(Cause::Other, message.to_owned())
    }
}

impl Deref for Setback {
    type Target = str;

    fn deref(&self) -> &str {
        &self.message
    }
}

impl Display for Setback {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.message.fmt(formatter)
    }
}
