//! Saving an answer as a table, and knowing whether a failed attempt may have done so.

use std::collections::HashMap;
use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::ready;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::Version;
use skyweave_protocol::{Reply, Save};

use crate::gateways::GatewayPeer;
use crate::{Doubt, Session};

/// The names under which one answer has been saved or may have been, each with how many calls did so.
#[derive(Clone, Default)]
pub(crate) struct Names(Arc<Mutex<HashMap<String, usize>>>);

impl Names {
    /// The outcome of `save`. That this call did nothing is no news of a table that another made.
    pub(crate) fn save(
        &self,
        name: &str,
        save: impl FnOnce() -> Result<Version>,
    ) -> Result<Version> {
        *self.0.lock().entry(name.to_owned()).or_default() += 1;
        let error = match save() {
            Err(error @ (Error::Unavailable(_) | Error::Cancelled(_))) => error,
            outcome => return outcome,
        };
        let mut names = self.0.lock();
        let calls = names.entry(name.to_owned()).or_insert(1);
        *calls -= 1;
        Err(match calls {
            0 => error,
            _ => Error::OutcomeUnknown(format!(
                "another call may have saved it ({error}); ask again"
            )),
        })
    }
}

impl Session {
    /// Has one gateway after another `run` a query to save it. Only [`Doubt::conclude_change`]
    /// makes an error true.
    pub async fn save(
        &self,
        name: &str,
        key: &str,
        doubt: &Doubt,
        run: impl Fn(GatewayPeer, Save) -> BoxStream<'static, Result<Reply>>,
    ) -> Result<Version> {
        // An attempt that lands late must not bring back a table that was dropped since.
        let as_of = self.ask(|gateway| gateway.far.clone().version()).await?;
        let save = Save { name: name.to_owned(), key: key.to_owned(), as_of };
        let attempt = |gateway| {
            let mut saved = run(gateway, save.clone()).try_filter_map(|of| ready(Ok(of.saved)));
            let unsaid =
                || Error::OutcomeUnknown("the gateway did not say that it is saved".into());
            doubt.attempt_change(async move { saved.try_next().await?.ok_or_else(unsaid) })
        };
        self.ask(attempt).await.inspect(|&version| self.hear_of(version))
    }
}
