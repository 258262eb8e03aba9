//! Moving parcels by turns of users, and not of streams.
//!
//! The runtime goes round the tasks that are ready, so a user with thirty streams would have thirty
//! times the share of a core, and every step of another's query would wait for them all.

use std::sync::Arc;

use futures::stream::{BoxStream, StreamExt, TryStreamExt};
use skyweave_error::Result;
use skyweave_runtime::workers::start;
use tokio::sync::Mutex;
use tokio::task::yield_now;

/// One user's. It lets one of their items through each time round, which is at once if nobody waits.
#[derive(Clone, Default)]
pub(super) struct Rota(Arc<Mutex<()>>);

impl Rota {
    /// The same items, each in its turn.
    pub(super) fn pace<T: Send + 'static>(
        &self,
        items: BoxStream<'static, Result<T>>,
    ) -> BoxStream<'static, Result<T>> {
        let rota = self.clone();
        let in_turn = move |item| {
            let rota = rota.clone();
            // In a task of its own, so that a stream that nobody polls holds up no other.
            start(async move {
                let _turn = rota.0.lock().await;
                yield_now().await;
                Ok(item)
            })
        };
        items.and_then(in_turn).boxed()
    }
}

#[cfg(test)]
mod tests {
    use futures::stream;

    use super::*;

    fn items(rota: &Rota, count: usize) -> BoxStream<'static, Result<()>> {
        rota.pace(stream::repeat(Ok(())).take(count).boxed())
    }

    #[tokio::test]
    async fn thirty_streams_of_one_user_move_no_more_than_one_of_another() {
        let flooder = Rota::default();
        let flood = stream::select_all((0..30).map(|_| items(&flooder, 100)));
        let moved = flood.take_until(items(&Rota::default(), 100).count()).count().await;
        assert!((50..200).contains(&moved), "{moved}");
    }

    #[tokio::test]
    async fn a_stream_that_is_left_waiting_holds_up_no_other() {
        let rota = Rota::default();
        let mut left = items(&rota, 1);
        assert!(futures::poll!(left.next()).is_pending());
        assert_eq!(items(&rota, 3).count().await, 3);
    }
}
