//! Sending batches in the background, so that one thread can keep many of them under way.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use futures::FutureExt;
use skyweave_error::{Error, Result};
use skyweave_protocol::Receipt;
use tokio::sync::{Mutex, Semaphore};
use tokio::task::spawn_blocking;

use crate::doubt::in_doubt;
use crate::ingesting::Ingesting;
use crate::input::locate;
use crate::window::Source;
use crate::{Batch, Call, Courier, Session, Sky};

/// Further batches wait for their turn here, but for small ones in memory, which wait in their
/// connection's [window](crate::window), where live ones can pass them.
const MOST_UNDER_WAY: usize = 512;

/// So many tables without a key are looked for at once. Each of those takes a thread, and hashes on every core.
const MOST_LOOKS: usize = 4;

/// Sends the batches that are put in it, all at once and in no particular order.
pub struct Outbox {
    sky: Sky,
    turns: Arc<Semaphore>,
    looks: Arc<Semaphore>,
    /// Files that may share rows are looked for and sent again one at a time. Together, each round
    /// would store only one of them.
    second_turn: Arc<Mutex<()>>,
}

impl Outbox {
    /// An outbox for `sky`.
    pub fn new(sky: Sky) -> Self {
        let [turns, looks] = [MOST_UNDER_WAY, MOST_LOOKS].map(Semaphore::new).map(Arc::new);
        Self { sky, turns, looks, second_turn: Arc::default() }
    }

    /// Begins [`Sky::ingest_with_spare_key`], and gives its outcome to `ended`, which must be quick.
    ///
    /// Rows in memory or in a stream have been copied by the time that this returns. If it fails,
    /// nothing has been sent, and `ended` is not called.
    pub fn put(
        &self,
        batch: Batch,
        spare_key: String,
        call: Call,
        ended: impl FnOnce(Result<Receipt>) + Send + 'static,
    ) -> Result<()> {
        self.begin((batch, spare_key), false, call, ended)
    }

    /// The same for [`Sky::ingest_once`]. The rows are looked for in the background too.
    pub fn put_once(
        &self,
        batch: Batch,
        spare_key: String,
        call: Call,
        ended: impl FnOnce(Result<Receipt>) + Send + 'static,
    ) -> Result<()> {
        self.begin((batch, spare_key), true, call, ended)
    }

    fn begin(
        &self,
        (mut batch, spare_key): (Batch, String),
        is_once: bool,
        mut call: Call,
        ended: impl FnOnce(Result<Receipt>) + Send + 'static,
    ) -> Result<()> {
        let given = batch.input.table.clone();
        let copy = if given.is_repeatable() {
            self.sky.0.runtime.wait(&mut call, async { given.lasting() })
        } else {
            self.sky.wait_for_copy(|| given.lasting(), &mut call)
        };
        batch.input.table = locate(copy, std::slice::from_ref(&batch.input))?;

        let (sky, call) = (self.sky.clone(), Call::default().within(call.time_left()));
        let table = &batch.input.table;
        let is_small = table.is_in_memory() && table.rows() < Some(Courier::LEAST_ROWS);
        let places = u32::from(is_once || !is_small || batch.part.is_some());
        let turn = self.turns.clone().acquire_many_owned(places);
        let second_turn = self.second_turn.clone();
        let looks = is_once.then(|| self.looks.clone());
        self.sky.0.runtime.start(Source::current().scope(async move {
            let _turn = turn.await;
            let keyed = match looks {
                Some(looks) => keyed_by_rows(sky.clone(), &looks, batch, call).await,
                None => Ok((batch, call)),
            };
            let (batch, call) = match keyed {
                Ok(keyed) => keyed,
                Err(refusal) => {
                    drop(sky);
                    return ended(Err(refusal));
                }
            };
            let key = batch
                .key
                .as_ref()
                .or(batch.key_of_rows.as_ref().map(|(key, _)| key))
                .unwrap_or(&spare_key)
                .clone();
            let outcome = AssertUnwindSafe(ingest(&sky, &second_turn, batch, spare_key, call));
            let outcome = outcome.catch_unwind().await;
            // Whoever hears of the last outcome may close the store, and expect it to be free.
            drop(sky);
            ended(outcome.unwrap_or_else(|_| Err(in_doubt(&Error::internal("a panic"), &key))));
        }));
        Ok(())
    }
}

async fn keyed_by_rows(
    sky: Sky,
    looks: &Semaphore,
    batch: Batch,
    mut call: Call,
) -> Result<(Batch, Call)> {
    let _turn = in_time(looks.acquire(), &mut call).await?;
    spawn_blocking(move || sky.keyed_by_rows(batch, call)).await.map_err(Error::internal)?
}

async fn in_time<T>(turn: impl Future<Output = T>, call: &mut Call) -> Result<T> {
    tokio::select! {
        timed_out = call.timed_out() => Err(timed_out),
        turn = turn => Ok(turn),
    }
}

async fn ingest(
    sky: &Sky,
    second_turn: &Mutex<()>,
    batch: Batch,
    spare_key: String,
    mut call: Call,
) -> Result<Receipt> {
    let looked_for = batch.key_of_rows.is_some().then(|| batch.clone());
    let mut sent = send(&sky.0.session, batch, spare_key, &mut call).await;
    let Some(batch) = looked_for else { return sent };
    if batch.needs_another_look(&sent) {
        let _turn = in_time(second_turn.lock(), &mut call).await?;
        let (sky, batch) = (sky.clone(), batch.clone());
        let again = spawn_blocking(move || sky.ingest_once(batch, call)).await;
        sent = again.unwrap_or_else(|panic| std::panic::resume_unwind(Box::new(panic)));
    }
    batch.unless_retracted_earlier(sent?)
}

async fn send(
    session: &Session,
    batch: Batch,
    spare_key: String,
    call: &mut Call,
) -> Result<Receipt> {
    let (ingest, may_be_resent, input) = batch.into_request(spare_key)?;
    let ingesting = Ingesting::new(session, ingest, may_be_resent, &input, call);
    let sent = tokio::select! {
        biased;
        timed_out = call.timed_out() => Err(timed_out),
        sent = ingesting.send_or_repeat(input) => sent,
    };
    ingesting.conclude(sent).await
}
