//! The range of a batch's ids, by which a query that asks for other ids passes it over.

use serde::{Deserialize, Serialize};

/// The ids from one to another, both included. Any above `i64::MAX` counts as that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ids {
    /// None is less.
    pub(crate) least: i64,
    /// None is greater.
    pub(crate) most: i64,
}

/// What is taken of ids that are not integers, or whose range was never noted.
impl Default for Ids {
    fn default() -> Self {
        Self::ANY
    }
}

impl Ids {
    /// Every id.
    pub(crate) const ANY: Self = Self { least: i64::MIN, most: i64::MAX };

    /// No id.
    pub(crate) const NONE: Self = Self { least: i64::MAX, most: i64::MIN };

    /// Just `id`.
    pub(crate) fn only(id: impl TryInto<i64>) -> Self {
        let id = id.try_into().unwrap_or(i64::MAX);
        Self { least: id, most: id }
    }

    /// These, `other`, and all between.
    #[must_use]
    pub(crate) fn spanning(self, other: Self) -> Self {
        Self { least: self.least.min(other.least), most: self.most.max(other.most) }
    }
}
