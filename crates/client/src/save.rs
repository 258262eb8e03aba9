//! Saving an answer as a table, and knowing whether a failed attempt may have done so.

use futures::TryStreamExt;
use futures::future::ready;
use futures::stream::BoxStream;
use skyweave_error::{Error, Result};
use skyweave_ledger::Version;
use skyweave_protocol::{Reply, Save};

use crate::gateways::GatewayPeer;
use crate::{Doubt, Session};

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
