//! Something scarce, shared by the gateway's rule: you may take more while you hold less than is free.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use skyweave_store::budget;

use crate::Priority;

/// So little is had even when memory is short: a place, a connection, or the message of a small call.
const SMALL_BYTES: usize = 1 << 20;

/// An amount of something, and who holds how much of it.
pub struct Stock<Holder>(Mutex<Books<Holder>>);

struct Books<Holder> {
    free: usize,
    held: BTreeMap<Holder, usize>,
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
        Arc::new(Self(Mutex::new(Books { free: size, held: BTreeMap::new() })))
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
        let mut books = self.stock.0.lock();
        let held = books.held.get(&self.holder).copied().unwrap_or_default();
        let is_allowed = held + amount <= books.free;
        if is_allowed {
            books.free -= amount;
            books.held.insert(self.holder.clone(), held + amount);
            self.amount += amount;
        }
        is_allowed
    }
}

fn has_budget() -> bool {
    !if Priority::current() == Priority::High { budget::is_spent() } else { budget::is_short() }
}

impl<Holder: Ord + Clone> Drop for Holding<Holder> {
    fn drop(&mut self) {
        let mut books = self.stock.0.lock();
        books.free += self.amount;
        let held = books.held.remove(&self.holder).unwrap_or_default() - self.amount;
        if held > 0 {
            books.held.insert(self.holder.clone(), held);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
        assert!(stock.0.lock().held.is_empty());
    }
}
