//! The streams of one run, which may wait for their user's other readers, but not for each other.
//!
//! A join leaves one stream unread until another has ended. If unread pieces have used up the
//! user's credit, that other must still have room. So a run that holds something may go beyond the
//! credit, by one piece for each stream. Only one of a user's runs may at a time, which bounds the
//! memory, and that one waits for none, so the rest have their turns.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::account::{Account, Holding};

/// The last of a user's runs to go beyond their credit. No other may until it holds nothing.
pub(super) type Debtor = Mutex<Weak<Streams>>;

pub(super) struct Streams {
    of_user: Arc<Account>,
    debtor: Arc<Debtor>,
    accounts: Mutex<Vec<Arc<Account>>>,
}

impl Streams {
    pub(super) fn new(of_user: Arc<Account>, debtor: Arc<Debtor>) -> Arc<Self> {
        Arc::new(Self { of_user, debtor, accounts: Mutex::default() })
    }

    /// The account of one more stream.
    pub(super) fn open(&self) -> Arc<Account> {
        let account = self.of_user.open();
        self.accounts.lock().push(account.clone());
        account
    }

    /// Credit for a `stream` of this run's that holds nothing.
    pub(super) fn try_borrow(
        self: &Arc<Self>,
        stream: &Arc<Account>,
        bytes: usize,
    ) -> Option<Holding> {
        stream.try_borrow(bytes).or_else(|| {
            let mut debtor = self.debtor.lock();
            let is_in_the_way = |run: Arc<Self>| !Arc::ptr_eq(&run, self) && run.holds_any();
            (self.holds_any() && !debtor.upgrade().is_some_and(is_in_the_way)).then(|| {
                *debtor = Arc::downgrade(self);
                stream.borrow(bytes)
            })
        })
    }

    pub(super) fn held(&self) -> usize {
        self.accounts.lock().iter().map(|account| account.held()).sum()
    }

    /// The sum of each stream's peak.
    pub(super) fn peak(&self) -> usize {
        self.accounts.lock().iter().map(|account| account.peak()).sum()
    }

    fn holds_any(&self) -> bool {
        self.held() > 0
    }
}
