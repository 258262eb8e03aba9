//! Saving an answer as a table, and knowing whether a failed attempt may have done so.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::ready;
use futures::stream::BoxStream;
use futures::{FutureExt, TryStreamExt};
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::Version;
use skyweave_protocol::{Moment, Reply, Save};
use tokio::time::Instant;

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
            outcome @ (Ok(_) | Err(Error::OutcomeUnknown(_))) => return outcome,
            Err(error) => error,
        };
        let mut names = self.0.lock();
        let calls = names.entry(name.to_owned()).or_insert(1);
        *calls -= 1;
        Err(match error {
            Error::Unavailable(_) | Error::Cancelled(_) if *calls > 0 => Error::OutcomeUnknown(
                format!("another call may have saved it ({error}); ask again"),
            ),
            _ => error,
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
        time_left: Option<Duration>,
        run: impl Fn(GatewayPeer, Save) -> BoxStream<'static, Result<Reply>>,
    ) -> Result<Version> {
        // An attempt that lands late must not bring back a table that was dropped since.
        let began = Instant::now();
        let Moment { version: as_of, era } =
            self.insist(time_left, |gateway| gateway.far.clone().now()).await?;
        let time_left = time_left.map(|left| left.saturating_sub(began.elapsed()));
        let save = Save { name: name.to_owned(), key: key.to_owned(), as_of, era };
        let attempt = |gateway| {
            let mut saved = run(gateway, save.clone()).try_filter_map(|of| ready(Ok(of.saved)));
            let unsaid =
                || Error::OutcomeUnknown("the gateway did not say that it is saved".into());
            let saved =
                doubt.attempt_change(async move { saved.try_next().await?.ok_or_else(unsaid) });
            // Once the name has been dropped, every further attempt would be refused too.
            saved.map(|saved| match saved {
                Err(error) if error.is_outdated() => {
                    doubt.dispel();
                    Ok(Err(error))
                }
                Err(error) if !error.is_overtaken() => Err(error),
                last => Ok(last),
            })
        };
        self.insist(time_left, attempt)
            .await?
            .inspect(|&version| self.hear_of(Moment { version, era }))
    }
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};
    use skyweave_protocol::{Peer, Service};
    use skyweave_sky::TilingPolicy;

    use super::*;

    #[tokio::test]
    async fn an_overload_is_waited_out_for_as_long_as_the_timeout_allows() {
        let folder = tempfile::tempdir().unwrap();
        let opened = skyweave_cluster::open_embedded(folder.path(), TilingPolicy::default()).await;
        let (gateway, _lock) = opened.unwrap();
        let session = Session::with(vec![Peer::<dyn Service>::new("only", gateway)]);
        let first_asked = Mutex::new(None);
        let busy_for_a_minute = |_, _| {
            // The store works on real threads, so the clock is taken over only once it has answered.
            let since = *first_asked.lock().get_or_insert_with(|| {
                tokio::time::pause();
                Instant::now()
            });
            let reply = match since.elapsed().as_secs() {
                ..60 => Err(Error::overloaded("the gateway is busy")),
                60.. => Ok(Reply { saved: Some(Version(1)), ..Reply::default() }),
            };
            stream::iter([reply]).boxed()
        };
        let (doubt, time_left) = (Doubt::default(), Some(Duration::from_secs(3600)));
        let saved = session.save("pairs", "key", &doubt, time_left, busy_for_a_minute).await;
        assert_eq!(saved, Ok(Version(1)));
    }
}
