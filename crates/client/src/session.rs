//! What a client tries, how often, and what it may then say. None of this blocks a thread.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::{CallOutcome, Change, Version};
use skyweave_protocol::{
    Field, Ingest, MOST_ROWS_OF_A_VISIT, Moment, Patience, Peer, Receipt, Recipient, Rows, Service,
    is_turned_away,
};
use skyweave_store::fresh_id;
use tokio::time::{Instant, timeout};

use crate::Courier;
use crate::courier::Way;
use crate::crowd::{Circumstances, Crowd};
use crate::detours::Detours;
use crate::doubt::{Doubt, in_doubt};
use crate::gateways::{GatewayPeer, Gateways, Persistence};
use crate::scouting::{Scouting, Urgency};
use crate::sending::Sending;
use crate::unused_keys::UnusedKeys;
use crate::window::{Turn, Windows, widening_after};

/// A refusal is tried again for this long, which outlasts an election or a gateway's restart.
const QUERY_PERSISTENCE: Duration = Duration::from_secs(3);

/// A visit, and a turn at a busy gateway, are worth waiting for: they are tried until the call's
/// timeout or, if it has none, for this long.
const LONG_PERSISTENCE: Duration = Duration::from_secs(30);

/// One attempt at a bulk load may take longer than that. And its parts are taken only as fast as
/// they are merged, so each of many loaders may have a long wait for its turn.
const LOAD_PERSISTENCE: Duration = Duration::from_hours(1);

/// Such a part is as cheap to send twice as a usual visit, so it waits no longer for a silent gateway.
const MOST_ROWS_OF_A_SMALL_PART: u64 = 20_000;

/// A batch waits for its turn for this part of its time. One that left later would end in doubt.
const PART_FOR_A_TURN: f64 = 0.8;

/// When a new connection tries another gateway too. Its first batches may have a catalog to create,
/// and nothing tells yet how long their matches take.
const FIRST_BATCH_IS_LATE: Duration = Duration::from_secs(10);
const FIRST_QUESTION_IS_LATE: Duration = Duration::from_secs(1);

/// A relayed batch of this many rows is given twice as long as one of a few.
const ROWS_THAT_DOUBLE_A_RELAY: u64 = 2000;

/// An ingest that has failed, even by timing out, may take this long more to look up its key.
const LAST_LOOK: Duration = Duration::from_millis(500);
const TIME_BETWEEN_LAST_LOOKS: Duration = Duration::from_millis(100);

/// A catalog, a key and the index of a part.
type BatchName = (String, String, Option<u32>);

fn name_of(Ingest { catalog, key, part, .. }: &Ingest) -> BatchName {
    (catalog.clone(), key.clone(), part.map(|part| part.index))
}

/// The asynchronous core of a [`Sky`](crate::Sky). Any of its calls may be dropped half-way.
pub struct Session {
    pub(crate) gateways: Gateways,
    courier: Option<Courier>,
    /// The ingests that ended in doubt, and might yet commit.
    keys_in_doubt: Mutex<HashMap<BatchName, Vec<Doubt>>>,
    /// The latest version that a cluster has told this connection of.
    heard: Mutex<Option<Moment>>,
    small_batches: Windows,
    visits: Windows,
    last_looks: UnusedKeys,
    /// How long its relayed batches, its handovers and its quick questions usually take.
    relays: Scouting,
    handovers: Scouting,
    questions: Scouting,
    crowd: Crowd,
    detours: Detours,
}

impl Session {
    /// A session with a cluster's gateways, of which there must be at least one.
    pub fn with(gateways: Vec<Arc<Peer<dyn Service>>>) -> Self {
        Self::new(Gateways::Remote(gateways, 0.into()))
    }

    /// The same session, whose visits go straight to the nodes whenever they can.
    #[must_use]
    pub fn with_courier(self, courier: Courier) -> Self {
        Self { courier: Some(courier), ..self }
    }

    pub(crate) fn new(gateways: Gateways) -> Self {
        let (keys_in_doubt, heard, last_looks) = Default::default();
        let is_remote = matches!(gateways, Gateways::Remote(..));
        let [small_batches, visits] = match is_remote {
            true => [Windows::narrow(), Windows::for_visits()],
            false => [Windows::wide(), Windows::wide()],
        };
        let [relays, handovers, questions] =
            [FIRST_BATCH_IS_LATE, FIRST_BATCH_IS_LATE, FIRST_QUESTION_IS_LATE].map(Scouting::new);
        Self {
            gateways,
            courier: None,
            keys_in_doubt,
            heard,
            small_batches,
            visits,
            last_looks,
            relays,
            handovers,
            questions,
            crowd: Crowd::default(),
            detours: Detours::default(),
        }
    }

    /// Makes a call that does no harm twice, on whichever gateway will answer it.
    pub async fn ask<T, Asked: Future<Output = Result<T>>>(
        &self,
        ask: impl Fn(Arc<Peer<dyn Service>>) -> Asked,
    ) -> Result<T> {
        self.ask_within(None, ask).await
    }

    pub(crate) async fn ask_within<T, Asked: Future<Output = Result<T>>>(
        &self,
        time_left: Option<Duration>,
        ask: impl Fn(Arc<Peer<dyn Service>>) -> Asked,
    ) -> Result<T> {
        self.gateways.call(Patience::BRIEF, persistence_of_a_query(time_left), ask).await
    }

    /// The same for a call that is little work for a gateway, which is soon left if it is slow.
    pub async fn ask_quickly<T, Asked: Future<Output = Result<T>>>(
        &self,
        time_left: Option<Duration>,
        ask: impl Fn(Arc<Peer<dyn Service>>) -> Asked,
    ) -> Result<T> {
        let urgency = self.questions.of(Patience::BRIEF, 1);
        self.gateways.call_for(None, None, urgency, persistence_of_a_query(time_left), ask).await
    }

    /// Makes one step of a change or a save. If the caller gave a timeout, no fault ends this
    /// sooner, for giving up early could leave a doubt that one more attempt would have settled.
    pub(crate) async fn insist<T, Asked: Future<Output = Result<T>>>(
        &self,
        time_left: Option<Duration>,
        ask: impl Fn(Arc<Peer<dyn Service>>) -> Asked,
    ) -> Result<T> {
        if time_left.is_none() {
            return self.ask(ask).await;
        }
        self.gateways.call(Patience::BRIEF, Persistence::in_all(most_of(time_left)), ask).await
    }

    /// What a sender asks of `catalog` on the way to storing a batch. This is part of its write, so it is
    /// tried for as long as the batch itself would be. One who may not write is left to that batch's refusal.
    pub(crate) async fn recipient(
        &self,
        catalog: &str,
        most_keys: u16,
        time_left: Option<Duration>,
    ) -> Result<Option<Recipient>> {
        let ask =
            |gateway: GatewayPeer| gateway.far.clone().recipient(catalog.to_owned(), most_keys);
        match self
            .gateways
            .call(Patience::BRIEF, Persistence::in_all(most_of(time_left)), ask)
            .await
        {
            Err(Error::Denied(_) | Error::NotFound(_)) => Ok(None),
            found => found,
        }
    }

    /// Gets ready to take the visits of `catalog` straight to the nodes, if it has a courier.
    pub async fn expect_visits(&self, catalog: &str) -> Result<()> {
        let Some(courier) = &self.courier else { return Ok(()) };
        let chart = self.ask(|gateway| gateway.far.clone().chart(catalog.to_owned())).await?;
        courier.learn(catalog, chart).await
    }

    /// Sends a batch to one gateway after another. Only [`Session::conclude`] makes an error true.
    pub async fn send(
        &self,
        ingest: &Ingest,
        doubt: &Doubt,
        rows: impl Fn() -> Rows,
        row_count: Option<u64>,
        time_left: Option<Duration>,
    ) -> Result<Receipt> {
        let catalog = &ingest.catalog;
        let mut ingest = Ingest { call: Some(new_call()), ..ingest.clone() };
        // A part in doubt is refused for good if its version is too old, and can spare a round trip.
        // A rerun would pass for this call's own work if it had been stored since that version.
        let heard = || self.heard.lock().filter(|_| ingest.part.is_none() && !ingest.must_be_new);
        let (as_of, began) = (heard(), Instant::now());
        let is_load =
            ingest.part.is_some() || row_count.is_none_or(|rows| rows > MOST_ROWS_OF_A_VISIT);
        let mut persistence = match time_left {
            Some(_) => Persistence::in_all(most_of(time_left)),
            None if is_load => {
                Persistence { after_a_fault: Some(LONG_PERSISTENCE), in_all: LOAD_PERSISTENCE }
            }
            None => Persistence::of(LONG_PERSISTENCE),
        };
        let (is_small, mut turn) = (row_count < Some(Courier::LEAST_ROWS), None);
        if !is_load {
            let windows = if is_small { &self.small_batches } else { &self.visits };
            let in_line = windows.queue(catalog, ingest.hints.patch.map(Field::of));
            turn = Some(self.wait_for_turn(in_line, &ingest, doubt, persistence.in_all).await?);
        }
        let (as_of, left) = (as_of.or_else(heard), Instant::now());
        (ingest.hints.is_backlog, ingest.hints.window) =
            turn.as_ref().and_then(Turn::lane).unwrap_or_default();
        let way = match self.courier.as_ref().zip(row_count) {
            Some((courier, count)) => {
                let time = persistence.in_all.saturating_sub(began.elapsed());
                let way = courier.stage(&self.gateways, &ingest, (&rows, count), time).await;
                way.inspect_err(|refusal| turn.iter().for_each(|turn| turn.note(Err(refusal))))?
            }
            None => Way::Relay(None),
        };
        persistence.in_all = persistence.in_all.saturating_sub(began.elapsed());
        let patch = ingest.hints.patch;
        // Another gateway would store it apart from its neighbours, so it had better wait for its own.
        ingest.hints.may_wait = patch.map(|_| persistence.in_all / 2);
        let ingest = &ingest;
        let urgency = match row_count {
            _ if matches!(way, Way::Direct(_)) => self.handovers.of(Patience::SHORT, 1),
            _ if patch.is_some() || ingest.hints.is_backlog => {
                let busy_percent = self.detours.highest_busy_percent();
                let is_backlog = ingest.hints.is_backlog;
                Urgency::in_a_crowd(&self.crowd, Circumstances { is_backlog, busy_percent })
            }
            Some(rows @ ..=MOST_ROWS_OF_A_VISIT) if ingest.part.is_none() => {
                self.relays.of(Patience::BRIEF, 1 + (rows / ROWS_THAT_DOUBLE_A_RELAY) as u32)
            }
            Some(..=MOST_ROWS_OF_A_SMALL_PART) => Patience::BRIEF.into(),
            _ => Patience::LONG.into(),
        };
        let sending = Sending::new(ingest, doubt, rows, way, as_of, began);
        let note = |sent: &Result<Result<Receipt>>| {
            // A gateway sees only the end of a visit that went straight to the nodes.
            let widening = |receipt: &Receipt| match is_small {
                true => receipt.widening,
                false => widening_after(left.elapsed()).min(receipt.widening),
            };
            let ended = sent.as_ref().and_then(Result::as_ref).map(widening);
            turn.iter().for_each(|turn| turn.note(ended));
        };
        let attempt = |gateway: GatewayPeer| {
            // A backlog runs on the low threads, of which a gateway's load says nothing.
            let live = patch.filter(|_| !ingest.hints.is_backlog);
            let offer = live.and_then(|cell| self.detours.offer(cell, gateway.address()));
            sending.try_at(gateway.clone(), offer).inspect(move |sent| match (sent, patch) {
                (Err(error), Some(cell)) if is_turned_away(error) => {
                    self.detours.note_turned_away(cell, gateway.address());
                }
                (Ok(Ok(Receipt { steering: Some(steering), .. })), _) => {
                    self.detours.heed(gateway.address(), *steering);
                    note(sent);
                }
                _ => note(sent),
            })
        };
        let sent = loop {
            let (patch, since) = (patch.map(|cell| self.detours.patch_at(cell)), Instant::now());
            let sent = self.gateways.call_for(patch, turn.as_ref(), urgency, persistence, attempt);
            match sent.await {
                // Only two gateways may do that, and each only once.
                Err(error) if is_turned_away(&error) => {}
                sent => break sent.flatten(),
            }
            persistence.in_all = persistence.in_all.saturating_sub(since.elapsed());
        };
        // Versions go back only if an older back-up was restored. What was heard before is then void.
        if sending.as_of().zip(as_of).is_some_and(|(now, then)| now.version < then.version) {
            *self.heard.lock() = sending.as_of();
        }
        if sent.as_ref().err().is_none_or(Error::may_pass) {
            return sent;
        }
        let time_left = || time_left.map(|left| left.saturating_sub(began.elapsed()));
        let Ok(CallOutcome::Committed(_)) =
            Box::pin(self.settle(doubt, Some(ingest), time_left())).await
        else {
            return Box::pin(self.beside_earlier_calls(sent, ingest, time_left())).await;
        };
        // The gateway that refused had not heard of that yet, and the next attempt gets the receipt.
        let again = |gateway| {
            sending.attempt(gateway).map(|sent| match sent {
                Err(refusal) if !refusal.may_pass() => {
                    Ok(Err(Error::OutcomeUnknown(refusal.to_string())))
                }
                sent => sent,
            })
        };
        Box::pin(self.insist(time_left(), again)).await.flatten()
    }

    /// A sender who repeats a call that ended in doubt takes a refusal to mean that its batch is not
    /// stored. One for a name or a right comes before any look at the key, so those calls are settled first.
    async fn beside_earlier_calls(
        &self,
        sent: Result<Receipt>,
        ingest: &Ingest,
        time_left: Option<Duration>,
    ) -> Result<Receipt> {
        let Err(refusal @ (Error::NotFound(_) | Error::Denied(_))) = &sent else { return sent };
        let earlier = self.keys_in_doubt.lock().get(&name_of(ingest)).cloned();
        for doubt in earlier.filter(|_| !ingest.must_be_new).unwrap_or_default() {
            let news = match self.settle(&doubt, Some(ingest), time_left).await {
                Ok(CallOutcome::Committed(version)) => {
                    // If that catalog has been dropped, the refusal is true of what has its name now.
                    let ask = |at: GatewayPeer| at.far.clone().recipient(ingest.catalog.clone(), 0);
                    let now = self.insist(time_left, ask).await;
                    if now.is_ok_and(|now| now.is_none_or(|catalog| catalog.created > version)) {
                        continue;
                    }
                    format!("stored it at version {version}")
                }
                _ if doubt.is_clear() => continue,
                _ => "may have stored it".into(),
            };
            // The key is in doubt, so this is concluded as `OutcomeUnknown`.
            return Err(Error::unavailable(format!("an earlier call {news}, but now {refusal}")));
        }
        sent
    }

    /// Ends a call, and finds out what its attempts have done. If any is in doubt, the ledger voids
    /// those that linger, and its record says whether one was applied before.
    pub(crate) async fn settle(
        &self,
        doubt: &Doubt,
        batch: Option<&Ingest>,
        time_left: Option<Duration>,
    ) -> Result<CallOutcome> {
        let Some((call, as_of)) = doubt.unsettled_call() else { return Ok(CallOutcome::Nothing) };
        let outcome = self
            .insist(time_left, |gateway| gateway.far.clone().settle(call, as_of, batch.cloned()))
            .await?;
        match outcome {
            CallOutcome::Committed(_) => {}
            CallOutcome::Nothing => doubt.dispel(),
            CallOutcome::Forgotten => doubt.note_closed(),
        }
        Ok(outcome)
    }

    /// A batch's turn to be sent, if that comes early enough in the `time` that it has.
    async fn wait_for_turn<'a>(
        &self,
        turn: Turn<'a>,
        ingest: &Ingest,
        doubt: &Doubt,
        time: Duration,
    ) -> Result<Turn<'a>> {
        let at_most = time.mul_f64(PART_FOR_A_TURN);
        if timeout(at_most, turn.wait()).await.is_ok() {
            return Ok(turn);
        }
        let refusal = turn.refusal();
        drop(turn);
        // A busy gateway may need longer than the last look has. To ask any sooner would not do, for
        // another sender may store the key for as long as this batch waits.
        let is_unused = timeout(time - at_most, Box::pin(self.look_for_key(ingest))).await;
        doubt.is_key_unused.store(is_unused == Ok(true), Relaxed);
        Err(refusal)
    }

    /// What the caller is told of a batch, once its sending has ended or has been given up.
    pub async fn conclude(
        &self,
        ingest: Ingest,
        may_be_resent: bool,
        doubt: Doubt,
        sent: Result<Receipt>,
    ) -> Result<Receipt> {
        let result = match sent.map_err(|error| doubt.conclude(error, &ingest.key)) {
            Err(error @ Error::Unavailable(_))
                if may_be_resent && !self.is_unused(&ingest, &doubt).await =>
            {
                Err(in_doubt(&error, &ingest.key))
            }
            result => result,
        };
        result
            .iter()
            .for_each(|&Receipt { version, era, .. }| self.hear_of(Moment { version, era }));
        let (mut in_doubt, name) = (self.keys_in_doubt.lock(), name_of(&ingest));
        match &result {
            Err(Error::OutcomeUnknown(_)) => {
                in_doubt.entry(name).or_default().extend((!doubt.is_clear()).then_some(doubt))
            }
            Ok(_) => drop(in_doubt.remove(&name)),
            Err(_) => {}
        }
        result
    }

    /// Asks for a change. Only [`Doubt::conclude_change`] makes an error true.
    pub async fn change(
        &self,
        change: &Change,
        doubt: &Doubt,
        time_left: Option<Duration>,
    ) -> Result<Version> {
        let began = Instant::now();
        let as_of = self.rehearse(change, time_left).await?;
        let time_left = || time_left.map(|left| left.saturating_sub(began.elapsed()));
        let Change::Drain(node) = change else {
            return self.change_as_of(change, as_of, doubt, time_left()).await;
        };
        // A drain makes no version, so a position keeps a late attempt from undoing a later join.
        let since = self.insist(time_left(), |gateway| gateway.far.clone().position()).await?;
        let attempt = |gateway: GatewayPeer| {
            doubt.attempt_change(gateway.far.clone().drain(node.clone(), since)).map(until_refused)
        };
        self.insist(time_left(), attempt).await.flatten()
    }

    /// What would be refused is refused here, where a gateway that fails leaves no doubt. And an
    /// attempt that lands late must not touch a catalog that has taken the name since this version.
    async fn rehearse(&self, change: &Change, time_left: Option<Duration>) -> Result<Moment> {
        self.insist(time_left, |gateway| gateway.far.clone().rehearse(change.clone())).await
    }

    async fn change_as_of(
        &self,
        change: &Change,
        mut as_of: Moment,
        doubt: &Doubt,
        time_left: Option<Duration>,
    ) -> Result<Version> {
        let began = Instant::now();
        let time_left = || time_left.map(|left| left.saturating_sub(began.elapsed()));
        // The ledger keeps no record of a call that makes no version.
        let is_recorded =
            !matches!(change, Change::Expire(_) | Change::Drain(_) | Change::Serve(_));
        let changed = loop {
            let call = doubt.unsettled_call().map_or_else(new_call, |(call, _)| call);
            if is_recorded {
                doubt.note_call(call, as_of);
            }
            let attempt = |gateway: GatewayPeer| {
                let changed = gateway.far.clone().change_in_call(change.clone(), as_of, Some(call));
                doubt.attempt_change(changed).map(until_refused)
            };
            let refusal = match self.insist(time_left(), attempt).await? {
                Ok(version) => break Ok(version),
                Err(refusal) => refusal,
            };
            match self.settle(doubt, None, time_left()).await {
                Ok(CallOutcome::Committed(version)) => break Ok(version),
                // What it was meant for has changed, as when a load that was to be given up is whole.
                _ if refusal.is_outdated() && doubt.is_clear() => {}
                _ => break Err(refusal),
            }
            as_of = self.rehearse(change, time_left()).await?;
        };
        changed.inspect(|&version| self.hear_of(Moment { version, ..as_of }))
    }

    /// Puts the running node at `address` in service, and gives its name.
    pub(crate) async fn join(&self, address: &str, time_left: Option<Duration>) -> Result<String> {
        let began = Instant::now();
        let since = self.ask_within(time_left, |gateway| gateway.far.clone().position()).await?;
        let attempt = |gateway: GatewayPeer| {
            gateway.far.clone().join(address.to_owned(), Some(since)).map(until_refused)
        };
        let time_left = time_left.map(|left| left.saturating_sub(began.elapsed()));
        self.ask_within(time_left, attempt).await.flatten()
    }

    /// Saves the next ingest a round trip. An embedded store, which is tried only once, asks anew.
    pub(crate) fn hear_of(&self, moment: Moment) {
        if let Gateways::Remote(..) = self.gateways {
            let mut known = self.heard.lock();
            let is_later = |of: &Moment| of.era == moment.era && of.version > moment.version;
            *known = known.filter(is_later).or(Some(moment));
        }
    }

    /// Whether no earlier call is known to have used this key. A caller who sends a key again to
    /// settle a doubt takes `Unavailable` to be about the batch, and not just about this call.
    async fn is_unused(&self, ingest: &Ingest, doubt: &Doubt) -> bool {
        if ingest.part.is_some() || self.keys_in_doubt.lock().contains_key(&name_of(ingest)) {
            return false;
        }
        let look = self.look_for_key(ingest);
        doubt.is_key_unused.load(Relaxed) || timeout(LAST_LOOK, look).await == Ok(true)
    }

    /// Whether a gateway says that the key is unused.
    async fn look_for_key(&self, ingest: &Ingest) -> bool {
        let Ingest { catalog, key, .. } = ingest;
        let ask = |keys: Vec<String>| {
            self.ask(move |gateway| gateway.far.clone().are_unused(catalog.clone(), keys.clone()))
        };
        self.last_looks.include((catalog, key), TIME_BETWEEN_LAST_LOOKS, ask).await
    }
}

/// The number that all the attempts of a new call are to carry.
pub(crate) fn new_call() -> u64 {
    fresh_id().as_u128() as u64
}

/// Makes an inner error of a refusal that every further attempt as of the same version would get too.
pub(crate) fn until_refused<T>(outcome: Result<T>) -> Result<Result<T>> {
    match outcome {
        Err(error) if error.may_pass() && !error.is_overtaken() && !error.is_outdated() => {
            Err(error)
        }
        last => Ok(last),
    }
}

fn persistence_of_a_query(time_left: Option<Duration>) -> Persistence {
    Persistence { after_a_fault: Some(QUERY_PERSISTENCE), in_all: most_of(time_left) }
}

/// The last round ends just before the timeout, so that the error can say what went wrong.
fn most_of(time_left: Option<Duration>) -> Duration {
    time_left.map_or(LONG_PERSISTENCE, |left| left.mul_f64(0.9))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;

    use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
    use futures::{StreamExt, stream};
    use skyweave_ledger::Part;
    use skyweave_protocol::Heading;
    use skyweave_sky::TilingPolicy;
    use skyweave_wire::RemoteGateway;

    use super::*;

    fn star() -> RecordBatch {
        let degrees = Arc::new(Float64Array::from(vec![1.0])) as ArrayRef;
        let ids = Arc::new(Int64Array::from(vec![1])) as ArrayRef;
        let star = [("id", ids), ("ra", degrees.clone()), ("dec", degrees)];
        RecordBatch::try_from_iter(star).unwrap()
    }

    #[tokio::test]
    async fn a_part_that_is_refused_after_a_long_upload_is_sent_again() {
        is_sent_again_after_a_long_upload(Some(Part { index: 0, count: 1 }), Some(1)).await;
    }

    #[tokio::test]
    async fn a_table_of_unknown_size_that_is_refused_after_a_long_upload_is_sent_again() {
        is_sent_again_after_a_long_upload(None, None).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_part_soon_leaves_a_silent_gateway_and_a_large_one_does_not() {
        let deaf = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = deaf.local_addr().unwrap().to_string();
        for (row_count, gateways_asked) in [(5_000, 2), (500_000, 1)] {
            let reach = |()| Arc::new(RemoteGateway::new(&address, None, None).unwrap());
            let gateways = [(); 2].map(reach).map(|far| Peer::<dyn Service>::new("deaf", far));
            let (session, doubt) = (Session::with(gateways.to_vec()), Doubt::default());
            let ingest = ingest_of(Some(Part { index: 0, count: 1 }));
            tokio::select! {
                _ = session.send(&ingest, &doubt, || unreachable!(), Some(row_count), None) => panic!(),
                asked = async {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                    gateways.iter().map(|gateway| gateway.calls()).sum::<usize>()
                } => assert_eq!(asked, gateways_asked),
            }
        }
    }

    /// Sends a star, and counts the attempts that this takes.
    async fn attempts_to_send(session: &Session, key: &str) -> usize {
        let (ingest, doubt, attempts) =
            (Ingest::new("stars", key), Doubt::default(), Mutex::new(0));
        let rows = || {
            *attempts.lock() += 1;
            let heading = Heading { schema: star().schema(), names: Default::default() };
            Rows { heading, batches: stream::iter([Ok(star())]).boxed() }
        };
        // Without a count of rows, a slow attempt is not hedged soon.
        let sent = session.send(&ingest, &doubt, rows, None, None).await;
        session.conclude(ingest, false, doubt, sent).await.unwrap();
        attempts.into_inner()
    }

    #[tokio::test]
    async fn a_version_is_unlearned_if_the_cluster_lacks_it_but_not_if_a_gateway_merely_lags() {
        let folder = tempfile::tempdir().unwrap();
        let open = async || {
            let opened = skyweave_embedded::open_embedded(folder.path(), TilingPolicy::default());
            let (gateway, lock) = opened.await.unwrap();
            (Session::with(vec![Peer::<dyn Service>::new("only", gateway)]), lock)
        };
        let ((session, _lock), (other, _other_lock)) = (open().await, open().await);
        attempts_to_send(&session, "a").await;
        attempts_to_send(&other, "b").await;
        session.hear_of(Version(2).into());
        assert_eq!(attempts_to_send(&session, "c").await, 1);

        session.hear_of(Version(20).into());
        assert_eq!(attempts_to_send(&session, "d").await, 2);
        assert_eq!(session.heard.lock().map(|of| of.version), Some(Version(4)));
    }

    #[tokio::test]
    async fn a_key_that_is_stored_while_its_batch_waits_is_not_said_to_be_unused() {
        let folder = tempfile::tempdir().unwrap();
        let opened = skyweave_embedded::open_embedded(folder.path(), TilingPolicy::default()).await;
        let (gateway, _lock) = opened.unwrap();
        let [session, other] = [(); 2]
            .map(|()| Session::with(vec![Peer::<dyn Service>::new("only", gateway.clone())]));
        let (ingest, doubt) = (Ingest::new("stars", "a"), Doubt::default());
        let ahead = Vec::from_iter((0..1000).map(|_| session.small_batches.queue("stars", None)));
        let (turn, time) = (session.small_batches.queue("stars", None), Duration::from_secs(1));
        let mut waiting = Box::pin(session.wait_for_turn(turn, &ingest, &doubt, time));

        tokio::time::pause();
        assert!(timeout(time.mul_f64(0.9 * PART_FOR_A_TURN), &mut waiting).await.is_err());
        tokio::time::resume();
        attempts_to_send(&other, "a").await;
        let refusal = waiting.await.err().unwrap();
        drop(ahead);
        let told = session.conclude(ingest.clone(), true, doubt.clone(), Err(refusal)).await;
        assert!(matches!(told, Err(Error::OutcomeUnknown(_))), "{told:?}");
    }

    fn ingest_of(part: Option<Part>) -> Ingest {
        Ingest { part, ..Ingest::new("stars", "load") }
    }

    async fn is_sent_again_after_a_long_upload(part: Option<Part>, row_count: Option<u64>) {
        let folder = tempfile::tempdir().unwrap();
        let opened = skyweave_embedded::open_embedded(folder.path(), TilingPolicy::default()).await;
        let (gateway, _lock) = opened.unwrap();
        let session = Session::with(vec![Peer::<dyn Service>::new("only", gateway)]);
        let star = star();

        let has_been_refused = Arc::new(AtomicBool::new(false));
        let rows = || {
            let heading = Heading { schema: star.schema(), names: Default::default() };
            let (star, has_been_refused) = (star.clone(), has_been_refused.clone());
            let batch = async move {
                if has_been_refused.swap(true, Relaxed) {
                    return Ok(star);
                }
                tokio::time::pause();
                tokio::time::advance(2 * LONG_PERSISTENCE).await;
                tokio::time::resume();
                Err(Error::overloaded("merging is behind"))
            };
            Rows { heading, batches: stream::once(batch).boxed() }
        };
        let sent = session.send(&ingest_of(part), &Doubt::default(), rows, row_count, None).await;
        assert_eq!(sent.map(|receipt| receipt.rows), Ok(1));
    }

    /// How the retraction of an unfinished load or of a batch ends, if one attempt is in doubt and
    /// these changes come before the next.
    async fn retraction_after(part: Option<Part>, meanwhile: &[Change]) -> Result<Version> {
        let folder = tempfile::tempdir().unwrap();
        let opened = skyweave_embedded::open_embedded(folder.path(), TilingPolicy::default()).await;
        let (gateway, _lock) = opened.unwrap();
        let session = Session::with(vec![Peer::<dyn Service>::new("only", gateway.clone())]);
        let (ingest, star) = (Ingest { part, ..Ingest::new("stars", "a") }, star());
        let heading = Heading { schema: star.schema(), names: Default::default() };
        let rows = Rows { heading, batches: stream::iter([Ok(star)]).boxed() };
        gateway.clone().ingest(ingest, rows).await.unwrap();

        let (as_of, doubt) = (gateway.clone().now().await.unwrap(), Doubt::default());
        assert!(
            doubt.attempt_change(std::future::pending::<Result<()>>()).now_or_never().is_none()
        );
        doubt.note_call(7, as_of);
        for change in meanwhile {
            let call = (*change == retraction()).then_some(7);
            gateway.clone().change_in_call(change.clone(), as_of, call).await.unwrap();
        }
        let for_ever = Some(Duration::from_hours(1));
        let retracted = session.change_as_of(&retraction(), as_of, &doubt, for_ever).await;
        retracted.map_err(|error| doubt.conclude_change(error))
    }

    #[tokio::test]
    async fn a_load_that_becomes_whole_while_it_is_being_retracted_is_retracted_all_the_same() {
        let folder = tempfile::tempdir().unwrap();
        let opened = skyweave_embedded::open_embedded(folder.path(), TilingPolicy::default()).await;
        let (gateway, _lock) = opened.unwrap();
        let session = Session::with(vec![Peer::<dyn Service>::new("only", gateway.clone())]);
        let send_part = async |index| {
            let heading = Heading { schema: star().schema(), names: Default::default() };
            let rows = Rows { heading, batches: stream::iter([Ok(star())]).boxed() };
            let part = ingest_of(Some(Part { index, count: 2 }));
            gateway.clone().ingest(Ingest { key: "a".into(), ..part }, rows).await.unwrap();
        };
        let (change, for_ever) = (retraction(), Some(Duration::from_hours(1)));
        send_part(0).await;
        let as_of = session.rehearse(&change, for_ever).await.unwrap();
        send_part(1).await;
        let retracted = session.change_as_of(&change, as_of, &Doubt::default(), for_ever).await;
        assert_eq!(retracted, Ok(Version(3)));
    }

    fn retraction() -> Change {
        Change::Retract { catalog: "stars".into(), key: "a".into() }
    }

    #[tokio::test]
    async fn a_retraction_in_doubt_is_settled_by_its_next_attempt_though_its_catalog_is_forgotten()
    {
        let drop = || Change::Drop("stars".into());
        for part in [None, Some(Part { index: 0, count: 2 })] {
            assert_eq!(retraction_after(part, &[retraction()]).await, Ok(Version(2)));
            let overtaken = retraction_after(part, &[drop()]).await;
            assert!(matches!(&overtaken, Err(Error::NotFound(why)) if why.contains("dropped")));
        }
        let all = [retraction(), drop(), Change::Expire(Version(3))];
        assert_eq!(retraction_after(None, &all).await, Ok(Version(2)));
    }
}
