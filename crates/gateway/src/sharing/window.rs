//! How far a job may run ahead of its reader, in bytes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::stream::{self, Stream, StreamExt};
use skyweave_error::Result;
use skyweave_protocol::Reply;

use super::account::{Account, Holding};
use super::streams::Streams;

/// However small the pieces have been, the next may be whole. It then overdraws only this many times.
const MOST_SURPRISE: usize = 4;

/// The pieces that one job has asked for, and that its reader has not yet taken.
pub(crate) struct Window {
    run: Arc<Streams>,
    account: Arc<Account>,
    piece_bytes: usize,
    /// The room that the next piece is given.
    likely_bytes: AtomicUsize,
}

/// Memory for one piece, from before it is asked for until its reader has taken it.
pub(crate) struct Room(Holding);

impl Room {
    /// A stream of `reply` alone. Chained with others, it frees the room when the next is asked for.
    pub(crate) fn until_taken(self, reply: Reply) -> impl Stream<Item = Result<Reply>> {
        let Self(holding) = self;
        stream::iter([Ok(reply)]).inspect(move |_| {
            let _held = &holding;
        })
    }
}

impl Window {
    pub(super) fn new(run: &Arc<Streams>, piece_bytes: usize) -> Self {
        Self {
            run: run.clone(),
            account: run.open(),
            piece_bytes,
            likely_bytes: piece_bytes.into(),
        }
    }

    /// Waits for room to send `request_bytes` and get another piece. An empty window has it even
    /// if the stock is gone, so that no job waits for another user's reader.
    pub(crate) async fn room(&self, request_bytes: usize) -> Room {
        let take = || match (self.account.held(), request_bytes + self.likely_bytes.load(Relaxed)) {
            (0, bytes) => self.run.try_borrow(&self.account, bytes),
            (_, bytes) => self.account.try_take(bytes),
        };
        Room(self.account.wait_for(take).await)
    }

    /// Exchanges `room` for that of the piece that came.
    pub(crate) fn fit(&self, mut room: Room, bytes: usize) -> Room {
        let remembered = self.likely_bytes.load(Relaxed) / 2;
        let likely = bytes.max(remembered).max(self.piece_bytes / MOST_SURPRISE);
        self.likely_bytes.store(likely, Relaxed);
        room.0.resize(bytes);
        room
    }

    /// Units that were handed back as too much for one piece are no sign of small pieces to come.
    pub(crate) fn expect_whole_pieces(&self) {
        self.likely_bytes.fetch_max(self.piece_bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Makes the runs of a new user.
    fn user(stock: &Arc<Account>) -> impl Fn() -> Arc<Streams> {
        let (account, debtor) = (stock.open(), Arc::default());
        move || Streams::new(account.clone(), Arc::clone(&debtor))
    }

    fn fill(window: &Window) -> Vec<Room> {
        std::iter::from_fn(|| window.room(0).now_or_never()).collect()
    }

    #[test]
    fn stalled_readers_leave_every_other_user_one_piece_at_a_time() {
        let stock = Account::of_stock(1000);
        let windows: Vec<_> = (0..20).map(|_| Window::new(&user(&stock)(), 100)).collect();
        let stalled: Vec<_> = windows.iter().map(fill).collect();
        assert_eq!((stalled[0].len(), stalled[19].len()), (4, 1));
        let late = Window::new(&user(&stock)(), 100);
        assert_eq!([(); 2].map(|()| fill(&late).len()), [1, 1]);
    }

    #[test]
    fn a_user_of_many_runs_cannot_overdraw_for_each() {
        let stock = Account::of_stock(1000);
        let (greedy, other) = (user(&stock), user(&stock));
        let stalled: Vec<_> = (0..64).map(|_| fill(&Window::new(&greedy(), 100))).collect();
        assert_eq!(stalled.iter().flatten().count(), 20);
        assert_eq!(fill(&Window::new(&other(), 100)).len(), 3, "nor narrow another's window");
    }

    #[test]
    fn all_users_together_overdraw_by_a_bounded_amount_and_two_pieces_each() {
        let stock = Account::of_stock(1000);
        let stall = |runs: &dyn Fn() -> Arc<Streams>| {
            Vec::from_iter((0..64).flat_map(|_| fill(&Window::new(&runs(), 100))))
        };
        let stalled: Vec<_> = (0..12).map(|_| stall(&user(&stock))).collect();
        assert!(stalled.iter().all(|pieces| !pieces.is_empty()));
        assert!(stalled.iter().flatten().count() <= 10 + 40 + 2 * 12);
    }

    #[test]
    fn a_user_who_is_reading_one_answer_can_have_another_when_others_have_had_all_the_credit() {
        let stock = Account::of_stock(1000);
        let (union, reader) = (user(&stock)(), user(&stock));
        let stalled = Vec::from_iter((0..50).flat_map(|_| fill(&Window::new(&union, 100))));
        let outer = fill(&Window::new(&reader(), 100));
        assert!(stalled.len() >= 50 && !outer.is_empty());
        assert!(!fill(&Window::new(&reader(), 100)).is_empty());
    }

    #[test]
    fn statements_whose_unread_pieces_are_all_the_credit_go_on_one_at_a_time() {
        let stock = Account::of_stock(50);
        let (greedy, other) = (user(&stock), user(&stock));
        let [first, second] = [greedy(), greedy()];
        let unread =
            [&first, &second].map(|run| Window::new(run, 50).room(0).now_or_never().unwrap());
        let fill_streams = |run| Vec::from_iter((0..8).flat_map(|_| fill(&Window::new(run, 50))));
        let beyond = fill_streams(&first);
        assert_eq!((beyond.len(), fill_streams(&second).len()), (8, 0));
        assert_eq!([greedy(), other()].map(|run| fill(&Window::new(&run, 50)).len()), [0, 1]);

        let (window, [of_first, _of_second]) = (Window::new(&second, 50), unread);
        let mut waiting = Box::pin(window.room(0));
        drop(beyond);
        assert!(waiting.as_mut().now_or_never().is_none());
        drop(of_first);
        let _room = waiting.now_or_never().unwrap();
        assert_eq!(fill_streams(&second).len(), 8);
    }

    #[test]
    fn small_pieces_widen_a_window_and_a_large_one_narrows_it_again() {
        let window = Window::new(&Streams::new(Account::of_stock(1000), Arc::default()), 100);
        let width_after = |sizes: &[usize]| {
            sizes.iter().for_each(|&bytes| drop(window.fit(fill(&window).remove(0), bytes)));
            fill(&window).len()
        };
        assert_eq!([width_after(&[]), width_after(&[1, 1, 1]), width_after(&[100])], [6, 21, 6]);
    }
}
