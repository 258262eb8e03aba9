//! The one rule by which places, memory and disk are shared: hold no more than you leave free.
//!
//! So a lone user can have half of anything, `n` busy users tend to an equal share with as much
//! again to spare, and nobody has to know how many users there are. Accounts nest, and each level
//! leaves as much for its siblings in turn: a user's lone query can have a third.

use std::iter::successors;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// All users' credit together, which they share by the same rule. A lone user's half is enough for a
/// piece in each of their places, but not for each stream of every statement there.
const CREDIT_IN_STOCKS: usize = 4;

/// Whatever the others have had, a user has credit until they owe this part of the stock. So one
/// who asks a question for each batch of a large answer does not wait for the others' readers.
const SURE_CREDIT_IS_ONE_IN: usize = 8;

/// With this part of a stock and a query's third, its user still has no more than half.
const LITTLE_IS_ONE_IN: usize = 6;

/// What somebody holds of a stock, which is also counted in every account above it.
#[derive(Debug)]
pub(crate) struct Account {
    stock: Arc<Stock>,
    parent: Option<Arc<Account>>,
    held: AtomicUsize,
    /// The most that it has held at once.
    peak: AtomicUsize,
    /// How much has been borrowed beyond the stock.
    owed: AtomicUsize,
    /// Those who wait do so in order, and only the first of them is woken.
    queue: tokio::sync::Mutex<()>,
}

#[derive(Debug)]
struct Stock {
    size: usize,
    /// Whether all its users together have only the credit that a lone one would, besides what is sure.
    has_common_credit: bool,
    /// Makes one step of looking and taking.
    taking: Mutex<()>,
    freed: Notify,
}

/// An amount that is held until this is dropped.
pub(crate) struct Holding {
    account: Arc<Account>,
    amount: usize,
    is_credit: bool,
}

impl Account {
    /// The account of a whole stock.
    pub(super) fn of_stock(size: usize) -> Arc<Self> {
        Self::of_new_stock(size, false)
    }

    /// The same, for a stock whose holders cannot be ended when memory runs short.
    pub(super) fn of_stock_with_common_credit(size: usize) -> Arc<Self> {
        Self::of_new_stock(size, true)
    }

    fn of_new_stock(size: usize, has_common_credit: bool) -> Arc<Self> {
        let (taking, freed) = Default::default();
        Self::new(Arc::new(Stock { size, has_common_credit, taking, freed }), None)
    }

    /// A new account within this one.
    pub(super) fn open(self: &Arc<Self>) -> Arc<Self> {
        Self::new(self.stock.clone(), Some(self.clone()))
    }

    fn new(stock: Arc<Stock>, parent: Option<Arc<Self>>) -> Arc<Self> {
        let (held, peak, owed, queue) = Default::default();
        Arc::new(Self { stock, parent, held, peak, owed, queue })
    }

    pub(super) fn held(&self) -> usize {
        self.held.load(Relaxed)
    }

    /// The most that its own holdings have come to.
    pub(super) fn peak(&self) -> usize {
        self.peak.load(Relaxed).max(self.held())
    }

    /// Adds `amount` if the rule allows it.
    pub(super) fn try_add(&self, amount: usize) -> bool {
        let _taking = self.stock.taking.lock();
        let fits = amount + self.line().map(Self::held).sum::<usize>() <= self.stock.size;
        if fits {
            self.add(amount);
        }
        fits
    }

    /// The same, but while others hold little, it may have as much as it could alone. So whoever
    /// needs more than that finds out, though the stock is seldom wholly unused.
    pub(super) fn try_add_as_if_alone(&self, amount: usize) -> bool {
        let taking = self.stock.taking.lock();
        let by_others = self.line().last().map_or(0, Self::held).saturating_sub(self.held());
        if by_others <= self.stock.size / LITTLE_IS_ONE_IN && self.would_fit_alone(amount) {
            self.add(amount);
            return true;
        }
        drop(taking);
        self.try_add(amount)
    }

    /// Whether the rule would allow `amount` more if nobody else held any of the stock.
    pub(super) fn would_fit_alone(&self, amount: usize) -> bool {
        amount.saturating_add(self.line().count() * self.held()) <= self.stock.size
    }

    /// Adds what is in use already, whatever the rule says.
    pub(super) fn add(&self, amount: usize) {
        self.line().for_each(|account| _ = account.held.fetch_add(amount, Relaxed));
    }

    pub(super) fn subtract(&self, amount: usize) {
        self.line().for_each(|account| _ = account.held.fetch_sub(amount, Relaxed));
        self.stock.freed.notify_waiters();
    }

    /// Takes `amount` if the rule allows it.
    pub(super) fn try_take(self: &Arc<Self>, amount: usize) -> Option<Holding> {
        self.try_add(amount).then(|| Holding { account: self.clone(), amount, is_credit: false })
    }

    /// Takes `amount` whatever the rule says. Such credit is not taken from the stock, or one
    /// user's could leave nothing for the others.
    pub(super) fn borrow(self: &Arc<Self>, amount: usize) -> Holding {
        let mut credit = Holding { account: self.clone(), amount: 0, is_credit: true };
        credit.resize(amount);
        credit
    }

    /// The same, unless the account above has had its share of the credit.
    pub(super) fn try_borrow(self: &Arc<Self>, amount: usize) -> Option<Holding> {
        let _taking = self.stock.taking.lock();
        let above = self.parent.as_deref().map_or(0, Self::held);
        let owed = |account: Option<&Self>| account.map_or(0, |of| of.owed.load(Relaxed));
        let (size, by_all) = (self.stock.size, owed(self.line().last()));
        let is_sure = owed(self.parent.as_deref()) <= size / SURE_CREDIT_IS_ONE_IN;
        let above = if self.stock.has_common_credit { above.max(by_all) } else { above };
        let is_due = above + above.max(by_all) < CREDIT_IN_STOCKS * size;
        (is_sure || is_due).then(|| self.borrow(amount))
    }

    /// Waits its turn, and then tries `take` whenever some of the stock is freed.
    pub(super) async fn wait_for(&self, take: impl Fn() -> Option<Holding>) -> Holding {
        let _first = self.queue.lock().await;
        loop {
            let freed = pin!(self.stock.freed.notified());
            match take() {
                Some(holding) => return holding,
                None => freed.await,
            }
        }
    }

    fn line(&self) -> impl Iterator<Item = &Self> {
        successors(Some(self), |account| account.parent.as_deref())
    }
}

impl Holding {
    /// Holds `amount` instead, whatever the rule says.
    pub(super) fn resize(&mut self, amount: usize) {
        let before = std::mem::replace(&mut self.amount, amount);
        self.account.peak.fetch_max(self.account.held(), Relaxed);
        for account in self.account.line().filter(|of| !self.is_credit || of.parent.is_some()) {
            account.held.fetch_add(amount.wrapping_sub(before), Relaxed);
        }
        for account in self.account.line().filter(|_| self.is_credit) {
            account.owed.fetch_add(amount.wrapping_sub(before), Relaxed);
        }
        if amount <= before {
            self.account.stock.freed.notify_waiters();
        }
    }
}

impl Drop for Holding {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn all_it_can(account: &Arc<Account>) -> Vec<Holding> {
        std::iter::from_fn(|| account.try_take(1)).collect()
    }

    #[test]
    fn each_greedy_user_leaves_half_of_what_there_was() {
        let stock = Account::of_stock(64);
        let taken: Vec<_> = (0..4).map(|_| all_it_can(&stock.open())).collect();
        assert_eq!(taken.iter().map(Vec::len).collect::<Vec<_>>(), [32, 16, 8, 4]);
        drop(taken);
        assert_eq!(stock.held(), 0);
    }

    #[test]
    fn a_user_never_has_more_than_half_however_many_queries_ask() {
        let user = Account::of_stock(96).open();
        let taken: Vec<_> = (0..100).map(|_| all_it_can(&user.open())).collect();
        assert_eq!((taken[0].len(), user.held()), (32, 48));
    }

    #[test]
    fn a_latecomer_gets_an_equal_share_as_the_first_user_gives_back() {
        let stock = Account::of_stock(90);
        let (first, second) = (stock.open(), stock.open());
        let (mut early, mut late) = (all_it_can(&first), Vec::new());
        for _ in 0..45 {
            early.pop();
            early.extend(all_it_can(&first));
            late.extend(all_it_can(&second));
        }
        assert!(first.held().abs_diff(second.held()) <= 1, "{first:?} and {second:?}");
    }
}
