//! Whether a node has a core free to match another order, which senders ask when nodes are busy.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;

/// No sender waits as long, so this only keeps forgotten questions from piling up.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// How many orders the node has taken first and has yet to match.
#[derive(Default)]
pub(super) struct Occupancy(watch::Sender<usize>);

/// Counts as one of those orders until it is dropped.
pub(super) struct Occupant<'a>(&'a Occupancy);

impl Occupancy {
    pub(super) fn enter(&self) -> Occupant<'_> {
        self.0.send_modify(|orders| *orders += 1);
        Occupant(self)
    }

    pub(super) async fn until_fewer_than(&self, cores: usize) {
        let _ = timeout(LONGEST_WAIT, self.0.subscribe().wait_for(|&orders| orders < cores)).await;
    }
}

impl Drop for Occupant<'_> {
    fn drop(&mut self) {
        self.0.0.send_modify(|orders| *orders -= 1);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_is_free_as_soon_as_it_has_fewer_orders_than_cores() {
        let occupancy = Occupancy::default();
        let mut orders = Vec::from([(); 3].map(|()| occupancy.enter()));
        let mut free = pin!(occupancy.until_fewer_than(2));
        for is_free in [false, false, true] {
            assert_eq!(poll!(&mut free).is_ready(), is_free);
            orders.pop();
        }
    }
}
