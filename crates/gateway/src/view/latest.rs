//! The latest state, as a type of its own.
//!
//! A plain [`State`] may be stale. That will do to plan a batch or to let it in, for the ledger
//! judges its commit again. Nothing judges a refusal again, or a table that has been shown.

use std::ops::Deref;

use skyweave_error::Result;
use skyweave_ledger::{Principal, Right, State, Use, Version};

use super::View;

/// A state that has every entry which was acknowledged before it was asked for.
pub(crate) struct Latest(State);

impl Deref for Latest {
    type Target = State;

    fn deref(&self) -> &State {
        &self.0
    }
}

#[expect(clippy::disallowed_methods, reason = "this is the state that may decide")]
impl Latest {
    pub(crate) fn into_state(self) -> State {
        self.0
    }

    /// Succeeds if `who` may make this use of `name`.
    pub(crate) fn check_use(&self, who: &Principal, name: &str, wanted: Use) -> Result<()> {
        self.catalogs.check_use(who, name, wanted)
    }

    /// Whether `who` may read what was called `name` at `version`.
    pub(crate) fn shows(&self, who: &Principal, name: &str, version: Version) -> bool {
        who.has(Right::Read) && self.catalogs.is_visible(who, name, version)
    }
}

impl View {
    /// Until it has greeted the nodes, a gateway can't tell a ledger that has lost entries.
    pub(crate) async fn latest(&self) -> Result<Latest> {
        self.enrol().await?;
        let state = self.roster.latest().await?;
        let may_be_behind = self.retract_old_batches_if_embedded().await;
        Ok(Latest(if may_be_behind { self.roster.ledger.known() } else { state }))
    }
}
