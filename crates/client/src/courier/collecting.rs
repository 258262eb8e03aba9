//! Getting a voucher for each of a visit's orders, and repeating only those that have none.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, TryStreamExt};
use skyweave_error::Error;
use skyweave_protocol::{Delivered, Order, Patience, Sealed};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::delivering::Round;
use super::is_passing;
use crate::gateways::AFTER_OVERLOADS;

/// Busy nodes can seem silent to one another for a moment. If an order fails so often although its
/// sender can reach them, the links between them are broken.
const MOST_FAULTS: usize = 3;

/// Nodes that answer pings may still wait for ever on a stuck disk, and an order has fewer stand-ins
/// than a gateway. A node that is only busy has stored or refused some rows by this time.
const STUCK: Patience = Patience { to_store: Duration::from_secs(10), ..Patience::BRIEF };

/// Why a visit has not got all its vouchers.
pub(super) enum Failure {
    /// Its nodes were busy until its time was up, or will never take it.
    Refused(Error),
    /// An order has expired, or its nodes have no room.
    NeedsOtherOrders(Error),
    /// Some of its nodes are out of reach or stuck.
    Broken,
}

impl Round {
    /// Carries out all the `orders`, which have so many `bytes`. Busy nodes are waited for during `time`.
    pub(super) async fn collect(
        self: &Arc<Self>,
        orders: Vec<Sealed<Order>>,
        bytes: u64,
        time: Duration,
    ) -> Result<Vec<Delivered>, Failure> {
        let signs_of_life = Arc::new(Notify::new());
        let start = |order| {
            let task = tokio::spawn(self.clone().insist(order, time, signs_of_life.clone()));
            AbortOnDropHandle::new(task).map(|ended| ended.unwrap_or(Err(Failure::Broken)))
        };
        let mut deliveries: FuturesUnordered<_> = orders.into_iter().map(start).collect();
        let mut all = Vec::new();
        loop {
            // This is a guess, so the relay is paid for like any other repeat.
            let is_stuck =
                sleep(STUCK.storing(bytes).at_most).then(|()| self.hedge.budget().draw());
            tokio::select! {
                biased;
                next = deliveries.try_next() => match next? {
                    Some(delivered) => all.push(delivered),
                    None => return Ok(all),
                },
                () = signs_of_life.notified() => {}
                _ = is_stuck => return Err(Failure::Broken),
            }
        }
    }

    /// Delivers one order until it has a voucher, with a pause after each failure.
    async fn insist(
        self: Arc<Self>,
        order: Sealed<Order>,
        time: Duration,
        signs_of_life: Arc<Notify>,
    ) -> Result<Delivered, Failure> {
        let (began, mut faults, mut backoff) = (Instant::now(), 0, AFTER_OVERLOADS);
        loop {
            let error = match self.deliver(&order).await {
                Ok(delivered) => return Ok(delivered),
                Err(error) => error,
            };
            if !is_passing(&error) {
                return Err(Failure::Refused(error));
            } else if error.is_full() || error.is_outdated() {
                return Err(Failure::NeedsOtherOrders(error));
            } else if error.is_overload() {
                signs_of_life.notify_one();
            } else {
                faults += 1;
                if faults == MOST_FAULTS || !self.is_in_reach(&order).await {
                    return Err(Failure::Broken);
                }
            }
            let pause = backoff.fail() + error.retry_after();
            if began.elapsed() + pause >= time {
                return Err(if error.is_overload() {
                    Failure::Refused(error)
                } else {
                    Failure::Broken
                });
            }
            sleep(pause).await;
        }
    }
}
