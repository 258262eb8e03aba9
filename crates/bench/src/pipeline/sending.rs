//! Sending each batch when it is due. However many are under way, they take only a few threads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{self, channel};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use skyweave_client::{Batch, Outbox, Receipt, Sky};
use skyweave_error::Result;

use super::calls::Caller;
use super::plan::{Part, Plan};
use super::record::Answered;
use super::shape::Sender;
use crate::sender::since_ms;
use crate::threads::{join, sleep_until};

/// So many threads look at receipts, after their waits have been timed.
const READERS: usize = 16;

/// So many threads make the large visits of one connection.
const MAKERS_OF_VISITS: usize = 32;

/// A connection's later batches stay unmade, as if on its disk, and that is part of their wait.
/// This is more than an outbox sends at once, so it spares the sender's memory and not the cluster.
const MOST_UNANSWERED: usize = 640;

/// A part's place, its outcome, and how long after it was due it left and ended.
type Ended = (usize, Result<Receipt>, f64, f64);

/// How many batches of a connection have been made and not answered.
#[derive(Default)]
struct Unanswered {
    count: Mutex<usize>,
    has_fallen: Condvar,
}

impl Unanswered {
    fn add(&self, most: usize) {
        let mut count = self.count.lock();
        self.has_fallen.wait_while(&mut count, |count| *count >= most);
        *count += 1;
    }

    fn remove(&self) {
        *self.count.lock() -= 1;
        self.has_fallen.notify_one();
    }
}

/// One thread's way of sending.
struct Lane<'a> {
    outbox: &'a Outbox,
    unanswered: Arc<Unanswered>,
    start: Instant,
    ended: mpsc::Sender<Ended>,
}

impl Plan {
    /// A batch's columns are made this long before it is taken, so that this is no part of its wait.
    pub(super) fn making(&self) -> Duration {
        Duration::from_millis(if self.pipeline.sender == Sender::Visits { 500 } else { 30 })
    }
}

impl Caller<'_> {
    /// Sends `parts`, which are in the order in which they are due, and says what became of each.
    pub(super) fn send_all(
        &self,
        ways: &BTreeMap<usize, Sky>,
        start: Instant,
        parts: &[&Part],
    ) -> Vec<Answered> {
        let (ended, outcomes) = channel();
        let outcomes = Mutex::new(outcomes);
        let look = |(place, outcome, late_ms, wait_ms): Ended| {
            let sent = (&ways[&parts[place].connection], parts[place]);
            (place, self.look_at(sent, outcome, late_ms, wait_ms))
        };
        let read = || Vec::from_iter(std::iter::from_fn(|| outcomes.lock().recv().ok()).map(look));

        // A backlog has threads of its own, but shares its outbox with the live batches.
        let makers = if self.plan.pipeline.sender == Sender::Visits { MAKERS_OF_VISITS } else { 1 };
        let mut lanes = BTreeMap::<_, Vec<_>>::new();
        for (place, &part) in parts.iter().enumerate() {
            let lane = (part.connection, part.stream.is_held(), place % makers);
            lanes.entry(lane).or_default().push((place, part));
        }
        let open =
            |(number, sky): (&usize, &Sky)| (*number, (Outbox::new(sky.clone()), Arc::default()));
        let outboxes = BTreeMap::from_iter(ways.iter().map(open));
        let mut answers: Vec<(usize, Answered)> = thread::scope(|scope| {
            let readers = [(); READERS].map(|()| scope.spawn(read));
            for ((connection, is_held, _), own) in lanes {
                let (outbox, unanswered) = &outboxes[&connection];
                let unanswered = if is_held { Arc::default() } else { Arc::clone(unanswered) };
                let lane = Lane { outbox, unanswered, start, ended: ended.clone() };
                scope.spawn(move || self.send(&lane, &own, is_held));
            }
            drop(ended);
            readers.into_iter().flat_map(join).collect()
        });
        answers.sort_unstable_by_key(|(place, _)| *place);
        answers.into_iter().map(|(_, answered)| answered).collect()
    }

    /// Makes each batch when it is taken, and sends it when it is due. A backlog is all made first.
    fn send(&self, lane: &Lane, parts: &[(usize, &Part)], is_held: bool) {
        let make = |&(place, part): &(usize, &Part)| {
            sleep_until(lane.start + part.taken - self.plan.making());
            lane.unanswered.add(if is_held { usize::MAX } else { MOST_UNANSWERED });
            let due = lane.start + part.due;
            (place, due, self.call(due).and_then(|_| self.batch_of(part)))
        };
        for together in parts.chunks(if is_held { parts.len() } else { 1 }) {
            for made in Vec::from_iter(together.iter().map(make)) {
                self.put(lane, made);
            }
        }
    }

    fn put(&self, lane: &Lane, (place, due, batch): (usize, Instant, Result<Batch>)) {
        sleep_until(due);
        let (late_ms, ended, unanswered) =
            (since_ms(due), lane.ended.clone(), lane.unanswered.clone());
        let end = move |outcome| {
            _ = ended.send((place, outcome, late_ms, since_ms(due)));
            unanswered.remove();
        };
        let put = |batch| lane.outbox.put(batch, String::new(), self.call(due)?, end.clone());
        batch.and_then(put).unwrap_or_else(|error| end(Err(error)));
    }
}
