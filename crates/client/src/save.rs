//! Saving an answer as a table, and knowing whether a failed attempt may have done so.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::ready;
use futures::stream::BoxStream;
use futures::{FutureExt, TryStreamExt};
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::{CallOutcome, Version};
use skyweave_protocol::{Moment, Reply, Save};
use tokio::time::Instant;

use crate::gateways::GatewayPeer;
use crate::session::{new_call, until_refused};
use crate::{Doubt, Session};

/// The names under which one answer has been saved or may have been.
#[derive(Clone, Default)]
pub(crate) struct Names(Arc<Mutex<HashMap<String, Saves>>>);

/// The calls that have tried to save one answer under one name.
#[derive(Default)]
struct Saves {
    /// How many are under way, or have saved it, or may have.
    count: usize,
    /// Those that ended in doubt, and have not been settled since.
    unsettled: Vec<Doubt>,
}

impl Names {
    /// The outcome of `save`, which is given a doubt of its own and those of earlier calls.
    /// That this call did nothing is no news of a table that another made.
    pub(crate) fn save(
        &self,
        name: &str,
        save: impl FnOnce(&Doubt, &[Doubt]) -> Result<Version>,
    ) -> Result<Version> {
        let earlier = self.with(name, |saves| {
            saves.count += 1;
            saves.unsettled.clone()
        });
        let doubt = Doubt::default();
        let saved = save(&doubt, &earlier).map_err(|error| doubt.conclude_change(error));
        saved.map_err(|error| {
            self.with(name, |saves| {
                if let Error::OutcomeUnknown(_) = error {
                    saves.unsettled.push(doubt);
                    return error;
                }
                saves.count -= 1 + saves.unsettled.extract_if(.., |other| other.is_clear()).count();
                match error {
                    Error::Unavailable(_) | Error::Cancelled(_) if saves.count > 0 => {
                        Error::OutcomeUnknown(format!(
                            "another call may have saved it ({error}); ask again"
                        ))
                    }
                    _ => error,
                }
            })
        })
    }

    pub(crate) fn may_have_any(&self) -> bool {
        self.0.lock().values().any(|saves| saves.count > 0)
    }

    fn with<T>(&self, name: &str, work: impl FnOnce(&mut Saves) -> T) -> T {
        work(self.0.lock().entry(name.to_owned()).or_default())
    }
}

impl Session {
    /// The outcome of `save`, which repeats some `earlier` calls that ended in doubt. A refusal says
    /// that the table is not there and will not be, so those are settled before it is given.
    pub(crate) async fn save_again(
        &self,
        (doubt, earlier): (&Doubt, &[Doubt]),
        time_left: impl Fn() -> Option<Duration>,
        save: impl AsyncFn() -> Result<Version>,
    ) -> Result<Version> {
        let refusal = match save().await {
            Err(refusal) if !refusal.may_pass() && !matches!(refusal, Error::Cancelled(_)) => {
                refusal
            }
            outcome => return outcome,
        };
        for other in earlier {
            let settled = self.settle(other, None, time_left()).await;
            settled.map_err(|_| Error::unavailable(&refusal))?;
        }
        // One of them may have landed since the refusal.
        let may_be_there = doubt.is_clear() && !earlier.iter().all(Doubt::is_clear);
        if may_be_there { save().await } else { Err(refusal) }
    }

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
        let time_left = || time_left.map(|left| left.saturating_sub(began.elapsed()));
        let call = new_call();
        doubt.note_call(call, Moment { version: as_of, era });
        let save =
            Save { name: name.to_owned(), key: key.to_owned(), as_of, era, call: Some(call) };
        let attempt = |gateway| {
            let mut saved = run(gateway, save.clone()).try_filter_map(|of| ready(Ok(of.saved)));
            let unsaid =
                || Error::OutcomeUnknown("the gateway did not say that it is saved".into());
            doubt
                .attempt_change(async move { saved.try_next().await?.ok_or_else(unsaid) })
                .map(until_refused)
        };
        let mut saved = self.insist(time_left(), attempt).await?;
        if saved.is_err()
            && let Ok(CallOutcome::Committed(version)) = self.settle(doubt, None, time_left()).await
        {
            saved = Ok(version);
        }
        saved.inspect(|&version| self.hear_of(Moment { version, era }))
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
        let opened = skyweave_embedded::open_embedded(folder.path(), TilingPolicy::default()).await;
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
