//! An answer that is made from a private table is stored only in a private space.
//!
//! This guards against a slip, and not against a reader, who can send the rows back as their own. It is
//! the client's check because a gateway sees only an upload when an answer that has been read is saved.

use skyweave_error::Result;
use skyweave_ledger::{Sources, check_stays_private, split_name};
use skyweave_protocol::{Run, Want};
use skyweave_query::Statement;

use super::Answer;
use crate::gateways::GatewayPeer;
use crate::{Call, Sky};

/// The tables that an answer is made from.
#[derive(Clone, Default)]
pub(super) struct Provenance {
    /// One that not everyone could read when the answer was asked for.
    private_source: Option<String>,
    /// All of them, with the connection that each was read through.
    sources: Vec<(Sky, Sources)>,
}

impl Provenance {
    pub(super) fn new(sky: &Sky, private_source: Option<String>, sources: Sources) -> Self {
        let sources = Vec::from_iter((!sources.is_empty()).then(|| (sky.clone(), sources)));
        Self { private_source, sources }
    }
}

impl Answer {
    /// The same, for an answer to which the rows of `other` were sent as a table.
    #[must_use]
    pub fn made_from(mut self, other: &Self) -> Self {
        let Provenance { private_source, sources } = other.provenance.clone();
        self.provenance.private_source = self.provenance.private_source.or(private_source);
        self.provenance.sources.extend(sources);
        self
    }

    /// Succeeds unless storing its rows as `name` would let everyone read those of a table that
    /// was private when they were asked for, or is now.
    pub fn check_stays_private_as(&self, name: &str, call: &mut Call) -> Result<()> {
        check_stays_private(self.provenance.private_source.as_deref(), name)?;
        for (sky, sources) in
            self.provenance.sources.iter().filter(|_| split_name(name).0.is_none())
        {
            let run = Run {
                made_from: sources.clone(),
                ..Run::new(Statement::new("SELECT 1"), Want::Rows)
            };
            let prepare =
                |gateway: GatewayPeer| gateway.far.clone().prepare(run.clone(), Vec::new());
            // This is a step of a write, so it outlasts a fault as the write itself would.
            let prepared = sky.0.session.insist(call.time_left(), prepare);
            let prepared = sky.0.runtime.wait(call, prepared)?;
            check_stays_private(prepared.private_source.as_deref(), name)?;
        }
        Ok(())
    }
}
