//! An answer that is made from a private table is stored only in a private space.
//!
//! This guards against a slip, and not against a reader, who can send the rows back as their own. It is
//! the client's check because a gateway sees only an upload when an answer that has been read is saved.

use skyweave_error::{Error, Result};
use skyweave_ledger::split_name;

use super::Answer;

impl Answer {
    /// The same, for an answer to which the rows of `other` were sent as a table.
    #[must_use]
    pub fn made_from(self, other: &Self) -> Self {
        let private_source = self.private_source.or_else(|| other.private_source.clone());
        Self { private_source, ..self }
    }

    /// Succeeds unless storing its rows as `name` would let everyone read those of a private table.
    pub fn check_stays_private_as(&self, name: &str) -> Result<()> {
        match (&self.private_source, split_name(name)) {
            (Some(source), (None, _)) => Err(Error::Denied(format!(
                "this result is made from the private table '{source}', and everyone could read '{name}'; \
                 put it in your own space, as 'YOUR_USER~{name}', and share that if you mean to"
            ))),
            _ => Ok(()),
        }
    }
}
