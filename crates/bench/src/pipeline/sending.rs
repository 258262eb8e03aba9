//! Sending each batch when it is due. However many are under way, a connection takes one thread.

use std::collections::BTreeMap;
use std::sync::mpsc::{Sender, channel};
use std::thread;
use std::time::Instant;

use parking_lot::Mutex;
use skyweave_client::{Outbox, Receipt, Sky};
use skyweave_error::Result;

use super::calls::{Answered, Caller};
use super::plan::Part;
use super::playing::MAKING;
use crate::sender::since_ms;
use crate::threads::{join, sleep_until};

/// So many threads look at receipts, after their waits have been timed.
const READERS: usize = 16;

/// A part's place, its outcome, and how long after it was due it left and ended.
type Ended = (usize, Result<Receipt>, f64, f64);

impl Caller<'_> {
    /// Sends `parts`, which are in the order in which they are due, and says what became of each.
    pub(super) fn send_all(&self, ways: &[Sky], start: Instant, parts: &[&Part]) -> Vec<Answered> {
        let way_of = |connection: usize| &ways[connection % ways.len()];
        let (ended, outcomes) = channel();
        let outcomes = Mutex::new(outcomes);
        let read = || {
            let look = |(place, outcome, late_ms, wait_ms): Ended| {
                (
                    place,
                    self.look_at(
                        (way_of(parts[place].connection), parts[place]),
                        outcome,
                        late_ms,
                        wait_ms,
                    ),
                )
            };
            Vec::from_iter(std::iter::from_fn(|| outcomes.lock().recv().ok()).map(look))
        };
        let mut by_connection = BTreeMap::<_, Vec<_>>::new();
        for (place, &part) in parts.iter().enumerate() {
            by_connection.entry(part.connection).or_default().push((place, part));
        }
        let mut answers: Vec<(usize, Answered)> = thread::scope(|scope| {
            let readers = [(); READERS].map(|()| scope.spawn(read));
            for (connection, own) in by_connection {
                let (outbox, ended) = (Outbox::new(way_of(connection).clone()), ended.clone());
                let send = move |(place, part): (usize, &Part)| {
                    self.send(&outbox, (place, part), start + part.due, ended.clone());
                };
                scope.spawn(move || own.into_iter().for_each(send));
            }
            drop(ended);
            readers.into_iter().flat_map(join).collect()
        });
        answers.sort_unstable_by_key(|(place, _)| *place);
        answers.into_iter().map(|(_, answered)| answered).collect()
    }

    /// Makes a batch, waits until it is due, and begins to send it.
    fn send(
        &self,
        outbox: &Outbox,
        (place, part): (usize, &Part),
        due: Instant,
        ended: Sender<Ended>,
    ) {
        sleep_until(due - MAKING);
        let batch = self.batch_of(part);
        sleep_until(due);
        let late_ms = since_ms(due);
        let end = move |outcome| _ = ended.send((place, outcome, late_ms, since_ms(due)));
        let put = |batch| outbox.put(batch, String::new(), self.call(due)?, end.clone());
        batch.and_then(put).unwrap_or_else(|error| end(Err(error)));
    }
}
