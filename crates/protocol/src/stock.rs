//! Something scarce, shared by the gateway's rule: you may take more while you hold less than is free.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use skyweave_store::budget;
use tokio::sync::Notify;

use crate::Priority;

/// So little is had even when memory is short: a place, a connection, or the message of a small call.
const SMALL_BYTES: usize = 1 << 20;

/// An amount of something, and who holds how much of it.
pub struct Stock<Holder> {
    books: Mutex<Books<Holder>>,
    /// Tells those who wait that some has been given back.
    returns: Notify,
}

struct Books<Holder> {
    free: usize,
    held: BTreeMap<Holder, usize>,
    /// The queue of each holder who is waiting for more.
    queues: BTreeMap<Holder, Weak<tokio::sync::Mutex<()>>>,
}

/// A part of a stock, which goes back when this is dropped.
pub struct Holding<Holder: Ord + Clone> {
    stock: Arc<Stock<Holder>>,
    holder: Holder,
    amount: usize,
}

impl<Holder: Ord + Clone> Stock<Holder> {
    /// A stock of which nobody holds any.
    pub fn new(size: usize) -> Arc<Self> {
        let books = Books { free: size, held: BTreeMap::new(), queues: BTreeMap::new() };
        Arc::new(Self { books: books.into(), returns: Notify::new() })
    }

    /// An empty holding.
    pub fn open(self: &Arc<Self>, holder: Holder) -> Holding<Holder> {
        Holding { stock: self.clone(), holder, amount: 0 }
    }
}

impl<Holder: Ord + Clone> Holding<Holder> {
    /// How much it is.
    pub fn amount(&self) -> usize {
        self.amount
    }

    /// Takes `amount` more, if that is within its holder's share, and within the process's budget.
    pub fn try_take(&mut self, amount: usize) -> bool {
        if self.amount + amount > SMALL_BYTES && !has_budget() {
            return false;
        }
        let mut books = self.stock.books.lock();
        let held = books.held.get(&self.holder).copied().unwrap_or_default();
        let is_allowed = held + amount <= books.free;
        if is_allowed {
            books.free -= amount;
            books.held.insert(self.holder.clone(), held + amount);
            self.amount += amount;
        }
        is_allowed
    }

    /// The same, but waits until enough has been given back. One holder's calls are served in order.
    pub async fn take(&mut self, amount: usize) {
        let stock = self.stock.clone();
        let queue = {
            let queues = &mut stock.books.lock().queues;
            queues.retain(|_, queue| queue.strong_count() > 0);
            let queue = queues.get(&self.holder).and_then(Weak::upgrade).unwrap_or_default();
            queues.insert(self.holder.clone(), Arc::downgrade(&queue));
            queue
        };
        let _first = queue.lock().await;
        loop {
            let returned = stock.returns.notified();
            if self.try_take(amount) {
                return;
            }
            returned.await;
        }
    }
}

fn has_budget() -> bool {
    !if Priority::current() == Priority::High { budget::is_spent() } else { budget::is_short() }
}

impl<Holder: Ord + Clone> Drop for Holding<Holder> {
    fn drop(&mut self) {
        let mut books = self.stock.books.lock();
        books.free += self.amount;
        let held = books.held.remove(&self.holder).unwrap_or_default() - self.amount;
        if held > 0 {
            books.held.insert(self.holder.clone(), held);
        }
        if self.amount > 0 && !books.queues.is_empty() {
            self.stock.returns.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_holder_s_calls_wait_in_order_and_hold_up_nobody_else() {
        let stock = Stock::new(2);
        let [mut first, mut second, mut third] = [(); 3].map(|()| stock.open("ada"));
        assert!(first.take(1).now_or_never().is_some());
        let mut waits = [second.take(1).boxed(), third.take(1).boxed()];
        assert!(waits.iter_mut().all(|wait| wait.now_or_never().is_none()));
        assert!(stock.open("vera").take(1).now_or_never().is_some());
        drop(first);
        waits.reverse();
        assert_eq!(waits.each_mut().map(FutureExt::now_or_never), [None, Some(())]);
    }

    #[test]
    fn each_holder_gets_half_of_what_the_others_leave_until_they_give_it_back() {
        let stock = Stock::new(16);
        let take_all = |holder| {
            let mut holding = stock.open(holder);
            while holding.try_take(1) {}
            holding
        };
        let (ada, vera) = (take_all("ada"), take_all("vera"));
        assert_eq!((ada.amount, vera.amount, take_all("ada").amount), (8, 4, 0));
        drop((ada, vera));
        assert_eq!(take_all("vera").amount, 8);
        assert!(stock.books.lock().held.is_empty());
    }
}
