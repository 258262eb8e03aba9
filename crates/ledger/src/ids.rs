//! The range of a batch's ids, by which a query that asks for other ids passes it over.

use serde::{Deserialize, Serialize};

/// The ids from one to another, both included. Any above `i64::MAX` counts as that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "packed")]
pub struct Ids {
    /// None is less.
    pub least: i64,
    /// None is greater.
    pub most: i64,
}

/// What is taken of ids that are not integers, or whose range was never noted.
impl Default for Ids {
    fn default() -> Self {
        Self::ANY
    }
}

impl Ids {
    /// Every id.
    pub const ANY: Self = Self { least: i64::MIN, most: i64::MAX };

    /// No id.
    pub const NONE: Self = Self { least: i64::MAX, most: i64::MIN };

    /// Just `id`.
    pub fn only(id: impl TryInto<i64>) -> Self {
        let id = id.try_into().unwrap_or(i64::MAX);
        Self { least: id, most: id }
    }

    /// Whether there is none.
    pub fn is_empty(self) -> bool {
        self.least > self.most
    }

    /// Those that are also among `other`.
    #[must_use]
    pub fn shared_with(self, other: Self) -> Self {
        Self { least: self.least.max(other.least), most: self.most.min(other.most) }
    }

    /// These, `other`, and all between.
    #[must_use]
    pub fn spanning(self, other: Self) -> Self {
        Self { least: self.least.min(other.least), most: self.most.max(other.most) }
    }
}
