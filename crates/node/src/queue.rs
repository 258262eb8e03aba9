//! Bounding the memory of the requests that wait for a node's cores, and sharing it among users.

use std::sync::Arc;

use skyweave_protocol::User;
use skyweave_protocol::stock::{Holding, Stock};

/// All of queries' requests together. One user can have half.
const QUEUE_BYTES: usize = 1 << 30;

/// No request counts for less, so that no more than 4,096 wait.
const LEAST_REQUEST_BYTES: usize = QUEUE_BYTES / 4096;

/// Nor for more, so that any request fits on an idle node.
const MOST_REQUEST_BYTES: usize = QUEUE_BYTES / 4;

pub(super) struct Queue(Arc<Stock<User>>);

impl Queue {
    pub(super) fn new() -> Self {
        Self(Stock::new(QUEUE_BYTES))
    }

    /// Room for a request of `bytes`, unless its user holds as much already as is left free.
    pub(super) fn join(&self, user: &User, bytes: usize) -> Option<Holding<User>> {
        let mut room = self.0.open(user.clone());
        room.try_take(bytes.clamp(LEAST_REQUEST_BYTES, MOST_REQUEST_BYTES)).then_some(room)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whoever_fills_the_queue_with_many_requests_or_large_ones_is_refused_first() {
        for (bytes, admitted) in [(0, [2048, 1024]), (16 << 20, [32, 16]), (usize::MAX, [2, 1])] {
            let queue = Queue::new();
            let fill =
                |user: &str| Vec::from_iter(std::iter::from_fn(|| queue.join(&user.into(), bytes)));
            assert_eq!(["flood", "other"].map(fill).map(|held| held.len()), admitted);
        }
    }
}
