//! The attempts at one batch, and what each leaves for the next.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::Version;
use skyweave_protocol::{
    Acknowledgement, Hints, Ingest, Moment, Receipt, RelayReason, Remainder, Rows, Service,
};
use tokio::time::{Instant, sleep, timeout_at};

use crate::Doubt;
use crate::courier::{Staged, Way};
use crate::gateways::GatewayPeer;

/// How long a call that a drop has overtaken waits for the answer to a slower attempt.
const WAIT_AFTER_A_DROP: Duration = Duration::from_secs(5);
const TIME_BETWEEN_LOOKS: Duration = Duration::from_millis(20);

/// Several of its attempts may be under way at once.
pub(crate) struct Sending<'a, Read> {
    ingest: &'a Ingest,
    doubt: &'a Doubt,
    rows: Read,
    /// It changes only if a gateway refuses the batch's vouchers.
    way: Mutex<Way>,
    /// The version that attempts are made as of. Without one, the next asks its gateway.
    as_of: Mutex<Option<Moment>>,
    began: Instant,
    /// Each attempt has a clone of this until it ends.
    under_way: Arc<()>,
    /// When an attempt as of each version was first found to have been overtaken by a drop.
    overtaken: Mutex<BTreeMap<Version, Instant>>,
}

impl<'a, Read: Fn() -> Rows> Sending<'a, Read> {
    pub(crate) fn new(
        ingest: &'a Ingest,
        doubt: &'a Doubt,
        rows: Read,
        way: Way,
        as_of: Option<Moment>,
        began: Instant,
    ) -> Self {
        let (way, as_of) = (Mutex::new(way), Mutex::new(as_of));
        let (under_way, overtaken) = Default::default();
        Self { ingest, doubt, rows, way, as_of, began, under_way, overtaken }
    }

    /// The version that the next attempt would be made as of, unless it would ask for one.
    pub(crate) fn as_of(&self) -> Option<Moment> {
        *self.as_of.lock()
    }

    /// Makes an attempt, and another if the gateway only wants a later version. That gateway has just
    /// been seen to work, and the next may not.
    /// It may turn the batch away if it is told how busy the others are.
    pub(crate) async fn try_at(
        &self,
        gateway: GatewayPeer,
        others_busy_percent: Option<u8>,
    ) -> Result<Result<Receipt>> {
        let hints = Hints { others_busy_percent, ..self.ingest.hints };
        match self.attempt_with(gateway.clone(), hints).await {
            Err(error) if error.is_outdated() && self.as_of().is_none() => {
                Box::pin(self.attempt(gateway)).await
            }
            ended => ended,
        }
    }

    /// Makes one attempt. An inner error is one that no further attempt could overcome.
    pub(crate) async fn attempt(&self, gateway: GatewayPeer) -> Result<Result<Receipt>> {
        self.attempt_with(gateway, self.ingest.hints).await
    }

    async fn attempt_with(&self, gateway: GatewayPeer, hints: Hints) -> Result<Result<Receipt>> {
        let Self { doubt, as_of, .. } = self;
        let (gateway, under_way) = (gateway.far.clone(), self.under_way.clone());
        if as_of.lock().is_none() {
            let latest = gateway.clone().now().await?;
            as_of.lock().get_or_insert(latest);
        }
        let known = as_of.lock().unwrap_or_default();
        let ingest = Ingest {
            as_of: known.version,
            era: known.era,
            waited: self.began.elapsed(),
            hints,
            ..self.ingest.clone()
        };
        ingest.call.iter().for_each(|&call| doubt.note_call(call, known));
        let way = self.way.lock().clone();
        let sent = match way {
            Way::Relay(relay_reason) => {
                self.relay(gateway, Ingest { hints: Hints { relay_reason, ..hints }, ..ingest })
                    .await
            }
            Way::Direct(staged) => self.hand_over(gateway, &ingest, &staged).await,
        };
        // The ledger has no record of a call that only repeats a batch. Once that is acknowledged, a
        // later version would store it again in a new catalog, of which its receipt says nothing.
        let is_outdated = sent.as_ref().is_err_and(Error::is_outdated);
        let keeps_its_version = is_outdated && doubt.acknowledged().is_some();
        if is_outdated && !keeps_its_version && *as_of.lock() == Some(known) {
            doubt.dispel();
        }
        // Attempts that may both land share a version, so that no drop can come between.
        let Err(error) = sent else { return Ok(sent) };
        // To ask a busy gateway for a later one would be one call more for each refusal.
        let is_still_good = error.is_overload() && self.ingest.part.is_none();
        as_of.lock().take_if(|_| doubt.is_clear() && !is_still_good);
        // The answer to a slower attempt may yet bring a receipt, or clear the way for a later version.
        let is_last = Arc::strong_count(&under_way) == 2;
        if !(error.is_overtaken() || keeps_its_version) || *as_of.lock() != Some(known) {
            return Err(error);
        }
        drop(under_way);
        let since = *self.overtaken.lock().entry(known.version).or_insert_with(Instant::now);
        let others_end = async {
            while Arc::strong_count(&self.under_way) > 1 {
                sleep(TIME_BETWEEN_LOOKS).await;
            }
        };
        let is_final = is_last || timeout_at(since + WAIT_AFTER_A_DROP, others_end).await.is_err();
        if is_final { Ok(Err(error)) } else { Err(error) }
    }

    async fn relay(&self, gateway: Arc<dyn Service>, ingest: Ingest) -> Result<Receipt> {
        let rows = (self.rows)();
        self.gather(self.doubt.attempt(rows, |rows| gateway.ingest(ingest, rows)).await?).await
    }

    async fn hand_over(
        &self,
        gateway: Arc<dyn Service>,
        ingest: &Ingest,
        staged: &Staged,
    ) -> Result<Receipt> {
        let handover = gateway.clone().hand_over(staged.handover(ingest));
        let handed = self.doubt.attempt_change(handover).await;
        // A verdict against the vouchers is final, so the next attempt brings the rows. But a gateway
        // that is down, or cannot reach its ledger, has not judged them.
        let may_be_void = |of: &Error| matches!(of, Error::Unavailable(_)) && !of.is_overload();
        if handed.as_ref().is_err_and(may_be_void) && gateway.now().await.is_ok() {
            *self.way.lock() = Way::Relay(Some(RelayReason::Broken));
        }
        let Remainder { acknowledgement, standing } = handed?;
        staged.complete(self.gather(acknowledgement).await?, &standing)
    }

    async fn gather(&self, acknowledgement: Acknowledgement) -> Result<Receipt> {
        self.doubt.acknowledge(acknowledgement.receipt.clone());
        acknowledgement.gather().await
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
    use futures::channel::oneshot;
    use futures::{FutureExt, StreamExt, stream};
    use skyweave_ledger::{Change, Part};
    use skyweave_protocol::{Heading, Peer};
    use skyweave_sky::TilingPolicy;

    use super::*;

    const RELAY: Way = Way::Relay(None);

    fn star() -> Rows {
        let degrees = Arc::new(Float64Array::from(vec![1.0])) as ArrayRef;
        let id = Arc::new(Int64Array::from(vec![1])) as ArrayRef;
        let columns = [("id", id), ("ra", degrees.clone()), ("dec", degrees)];
        let row = RecordBatch::try_from_iter(columns).unwrap();
        let heading = Heading { schema: row.schema(), names: Default::default() };
        Rows { heading, batches: stream::iter([Ok(row)]).boxed() }
    }

    /// How a part's stalled attempt ends, a second one after a drop, and a third. The stalled one
    /// goes on once the second has been refused, or else only once the second has ended.
    async fn attempts_beside_a_drop(is_soon: bool) -> [Result<Result<Receipt>>; 3] {
        let folder = tempfile::tempdir().unwrap();
        let opened = skyweave_embedded::open_embedded(folder.path(), TilingPolicy::default()).await;
        let (store, _lock) = opened.unwrap();
        let gateway = Peer::<dyn Service>::new("only", store.clone());
        let first = Ingest::new("stars", "a");
        let before = store.clone().ingest(first.clone(), star()).await.unwrap().receipt.version;
        let before = Moment::from(before);

        // The rows of the first attempt stall once the gateway has begun to read them.
        let ((began, has_begun), (release, released)) = (oneshot::channel(), oneshot::channel());
        let stall = Mutex::new(Some(async move {
            began.send(()).unwrap();
            released.await.unwrap()
        }));
        let rows = || {
            let (Rows { heading, batches }, stall) = (star(), stall.lock().take());
            let stalled = futures::future::OptionFuture::from(stall).map(|_: Option<()>| batches);
            Rows { heading, batches: stalled.flatten_stream().boxed() }
        };
        let part = Ingest { key: "load".into(), part: Some(Part { index: 0, count: 2 }), ..first };
        let doubt = Doubt::default();
        let sending = Sending::new(&part, &doubt, rows, RELAY, Some(before), Instant::now());
        let hedge = async {
            has_begun.await.unwrap();
            store.clone().change(Change::Drop("stars".into()), before).await.unwrap();
            let second = sending.attempt(gateway.clone());
            if !is_soon {
                return (second.await, release.send(()));
            }
            let once_refused = async {
                while sending.overtaken.lock().is_empty() {
                    sleep(TIME_BETWEEN_LOOKS).await;
                }
                release.send(())
            };
            tokio::join!(second, once_refused)
        };
        let (slow, (hedge, released)) = tokio::join!(sending.attempt(gateway.clone()), hedge);
        released.unwrap();
        [slow, hedge, sending.attempt(gateway).await]
    }

    #[tokio::test]
    async fn a_batch_that_a_drop_has_outdated_is_sent_again_to_the_gateway_that_said_so() {
        let folder = tempfile::tempdir().unwrap();
        let opened = skyweave_embedded::open_embedded(folder.path(), TilingPolicy::default()).await;
        let ((store, _lock), first) = (opened.unwrap(), Ingest::new("stars", "a"));
        let before = store.clone().ingest(first, star()).await.unwrap().receipt.version.into();
        store.clone().change(Change::Drop("stars".into()), before).await.unwrap();
        let (ingest, doubt) = (Ingest::new("stars", "b"), Doubt::default());
        let sending = Sending::new(&ingest, &doubt, star, RELAY, Some(before), Instant::now());
        let sent = sending.try_at(Peer::<dyn Service>::new("only", store), None).await;
        assert_eq!(sent.flatten().map(|receipt| receipt.rows), Ok(1));
    }

    #[tokio::test]
    async fn a_repeat_that_has_been_acknowledged_is_not_stored_again_after_a_drop() {
        let folder = tempfile::tempdir().unwrap();
        let opened = skyweave_embedded::open_embedded(folder.path(), TilingPolicy::default()).await;
        let ((store, _lock), ingest) = (opened.unwrap(), Ingest::new("stars", "a"));
        let stored = store.clone().ingest(ingest.clone(), star()).await.unwrap().receipt.version;
        let (gateway, doubt) = (Peer::<dyn Service>::new("only", store.clone()), Doubt::default());
        let sending = Sending::new(&ingest, &doubt, star, RELAY, None, Instant::now());
        assert!(sending.try_at(gateway.clone(), None).await.flatten().is_ok());
        store.clone().change(Change::Drop("stars".into()), stored.into()).await.unwrap();

        // This stands for a scout that was sent while the first attempt's pairs were on their way.
        assert!(sending.try_at(gateway, None).await.is_ok_and(|outcome| outcome.is_err()));
        assert_eq!(doubt.acknowledged().map(|receipt| receipt.version), Some(stored));
        assert!(store.catalogs().await.unwrap().is_empty());
    }

    #[tokio::test]
    async fn a_drop_does_not_end_a_call_while_a_slower_attempt_may_still_be_answered() {
        let [slow, hedge, next] = attempts_beside_a_drop(true).await;
        assert!(
            [slow.err(), hedge.err()].iter().all(|of| of.as_ref().is_some_and(Error::may_pass))
        );
        assert!(next.flatten().is_ok());
    }

    #[tokio::test]
    async fn a_drop_ends_a_call_whose_slower_attempt_is_not_answered_soon() {
        let [_, hedge, _] = attempts_beside_a_drop(false).await;
        assert!(hedge.is_ok_and(|outcome| outcome.is_err_and(|error| error.is_overtaken())));
    }
}
