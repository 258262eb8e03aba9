//! Who a piece of work is for.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The name in a token. An embedded store has one user, whose name is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct User(Arc<str>);

impl From<&str> for User {
    fn from(name: &str) -> Self {
        Self(name.into())
    }
}

impl From<User> for Arc<str> {
    fn from(User(name): User) -> Self {
        name
    }
}

impl fmt::Display for User {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.0)
    }
}
