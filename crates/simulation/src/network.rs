//! Messages between machines, which are late, lost or cut off, and calls made of two messages.
//!
//! As under TCP, a caller learns sooner or later that a message was lost, but not which.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{AbortHandle, Abortable};
use tokio::time::sleep;

use crate::checkers::Promise;
use crate::setup::Host;
use crate::world::World;

/// Linux waits at least this long before it sends a lone packet again.
const RESEND_AFTER_MS: u64 = 205;

/// What a message does when it arrives, inside the process that it was sent to.
pub(crate) type Delivery = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub(crate) struct Network {
    /// By when they are due, and then by when they were sent.
    in_flight: BTreeMap<(u64, u64), (Host, Host, Delivery)>,
    sent: u64,
    calls: u64,
    /// The reply channels of calls that will never be answered, by when the calls began.
    broken: BTreeMap<u64, Box<dyn Send>>,
    /// Until each time, nothing gets from the first machines to the second.
    pub(crate) cuts: Vec<(u64, BTreeSet<Host>, BTreeSet<Host>)>,
    /// Until this time, one message in so many is lost, as many are very late, and as many double.
    pub(crate) weather: (u64, u32),
    /// One in twenty of the messages to or from these machines has to be sent again, as under TCP.
    pub(crate) lossy: BTreeSet<Host>,
    /// The machines whose processes are down or paused.
    pub(crate) silent: BTreeSet<Host>,
}

impl Network {
    pub(crate) fn is_cut(&self, from: Host, to: Host, now_ms: u64) -> bool {
        (self.cuts.iter()).any(|cut| now_ms < cut.0 && cut.1.contains(&from) && cut.2.contains(&to))
    }

    pub(crate) fn next_due_ms(&self) -> u64 {
        self.in_flight.keys().next().map_or(u64::MAX, |(due_ms, _)| *due_ms)
    }

    fn post(&mut self, due_ms: u64, message: (Host, Host, Delivery)) {
        self.sent += 1;
        self.in_flight.insert((due_ms, self.sent), message);
    }
}

impl World {
    /// Whether the weather strikes this message.
    pub(crate) fn is_unlucky(&self, what: &'static str) -> bool {
        let (until_ms, one_in) = self.network.lock().weather;
        let is_unlucky = self.trace.now_ms() < until_ms && self.dice.one_in(one_in);
        if is_unlucky {
            self.trace.count(what, 1);
        }
        is_unlucky
    }

    pub(crate) fn send(&self, from: Host, to: Host, delivery: impl FnOnce() + Send + 'static) {
        // A process that is killed says no goodbyes, whatever its destructors would like.
        if self.network.lock().silent.contains(&from) {
            return;
        }
        let is_lossy = [from, to].iter().any(|host| self.network.lock().lossy.contains(host));
        let delay_ms = match self.is_unlucky("messages delayed") {
            true => self.dice.of_any_scale(20..5 * self.setup.lease_ms()),
            false if is_lossy && self.dice.one_in(20) => RESEND_AFTER_MS,
            false => self.dice.within(1..5),
        };
        if !self.is_unlucky("messages lost") {
            self.network
                .lock()
                .post(self.trace.now_ms() + delay_ms, (from, to, Box::new(delivery)));
        }
    }

    /// Loses every message that is on its way to some machines.
    pub(crate) fn reset_connections(&self, is_reset: impl Fn(Host) -> bool) {
        let mut network = self.network.lock();
        let lost: Vec<_> =
            network.in_flight.extract_if(.., |_, (_, to, _)| is_reset(*to)).collect();
        drop(network);
        drop(lost);
    }

    /// The next message that arrives by now, and where.
    pub(crate) fn receive(&self) -> Option<(Host, Delivery)> {
        let now_ms = self.trace.now_ms();
        self.network.lock().broken.clear();
        loop {
            let mut network = self.network.lock();
            let due = network.in_flight.first_entry().filter(|first| first.key().0 <= now_ms)?;
            let ((_, number), (from, to, delivery)) = due.remove_entry();
            if !network.is_cut(from, to, now_ms) {
                self.trace.mix(&number.to_le_bytes());
                return Some((to, delivery));
            }
            if !self.dice.one_in(10) {
                network.post(now_ms + self.dice.within(200..2000), (from, to, delivery));
            }
            // What a lost message holds may send another as it is dropped.
            drop(network);
        }
    }

    /// Has `serve` run at `to`, and gives its reply, or nothing if the connection breaks.
    ///
    /// If the caller goes away, that may or may not reach the server and stop it.
    pub(crate) async fn call<T: Send + 'static>(
        self: &Arc<Self>,
        from: Host,
        to: Host,
        serve: impl Future<Output = Option<T>> + Send + 'static,
    ) -> Option<T> {
        let ((reply, replied), (abort, abortable)) = (oneshot::channel(), AbortHandle::new_pair());
        let (world, reply) = (self.clone(), Owed::new(self, reply));
        let serve = async move {
            match AssertUnwindSafe(serve).catch_unwind().await {
                Ok(Some(answer)) => world.send(to, from, || reply.give(answer)),
                Ok(None) => {}
                Err(_) => world.trace.violate(Promise::Composure, format_args!("{to} panicked")),
            }
        };
        self.send(from, to, || drop(tokio::spawn(Abortable::new(serve, abortable))));
        let mut hang_up = HangUp { world: self, from, to, abort: Some(abort) };
        let answer = replied.await.ok();
        if answer.is_none() {
            sleep(Duration::from_millis(self.dice.of_any_scale(1..8000))).await;
        }
        hang_up.abort = None;
        answer
    }
}

/// A reply that is owed. A dying runtime drops its tasks in an order that depends on other threads,
/// so their callers are not woken then, but afterwards and in turn.
struct Owed<T: Send + 'static> {
    world: Arc<World>,
    call: u64,
    channel: Option<oneshot::Sender<T>>,
}

impl<T: Send> Owed<T> {
    fn new(world: &Arc<World>, channel: oneshot::Sender<T>) -> Self {
        let mut network = world.network.lock();
        network.calls += 1;
        Self { world: world.clone(), call: network.calls, channel: Some(channel) }
    }

    fn give(mut self, answer: T) {
        drop(self.channel.take().map(|channel| channel.send(answer)));
    }
}

impl<T: Send> Drop for Owed<T> {
    fn drop(&mut self) {
        if let Some(channel) = self.channel.take() {
            self.world.network.lock().broken.insert(self.call, Box::new(channel));
        }
    }
}

struct HangUp<'a> {
    world: &'a World,
    from: Host,
    to: Host,
    abort: Option<AbortHandle>,
}

impl Drop for HangUp<'_> {
    fn drop(&mut self) {
        if let Some(abort) = self.abort.take().filter(|_| self.world.dice.one_in(2)) {
            self.world.send(self.from, self.to, move || abort.abort());
        }
    }
}
