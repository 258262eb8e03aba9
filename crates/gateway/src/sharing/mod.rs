//! Sharing a gateway among its users: admitting queries, bounding what they hold, and ending them.

mod account;
mod admission;
mod pool;
mod reading;
mod rota;
mod shedding;
pub(crate) mod stalls;
mod streams;
mod threads;
mod ticket;
mod window;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::Author;
use skyweave_protocol::{Run, Running, User};
use skyweave_store::fresh_id;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};

use self::account::Account;
pub(crate) use self::account::Holding;
pub(crate) use self::admission::{Admission, Admitted};
pub(crate) use self::pool::Pool;
use self::rota::Rota;
use self::streams::Debtor;
pub(crate) use self::threads::{ThreadsByUser, UserThreads};
pub(crate) use self::ticket::Ticket;
pub(crate) use self::window::{Room, Window};
use crate::Limits;

/// A call waits this long for its turn. After that, its sender had better try another gateway.
pub(crate) const WAIT_FOR_A_TURN: Duration = Duration::from_secs(1);

/// More of a user's queries than this would only wait to be refused, with their uploads in memory.
const MOST_WAITING: usize = 32;

/// The stock of memory for the pairs of receipts, which is apart from what queries share. Its
/// senders share it as users do, but together they have only the credit of one.
const RECEIPT_MEMORY_BYTES: usize = 512 << 20;

/// A sender who stops reading its pairs holds memory that other visits need, so it is ended soon.
const LONGEST_STALL_OF_A_RECEIPT: Duration = Duration::from_secs(30);

/// The work for a batch is listed among the queries once it has taken this long. A visit's never does.
const BATCH_IS_LISTED_AFTER: Duration = Duration::from_secs(5);

/// The stock of memory for plans. A plan of the whole sky on a large cluster takes a few megabytes.
const PLAN_MEMORY_BYTES: usize = 512 << 20;

/// The stock of memory for encoding replies that are large because their rows are.
const WIDE_ROW_MEMORY_BYTES: usize = 512 << 20;

/// The accounts of a gateway, a user or a query.
#[derive(Clone)]
struct Accounts {
    answer_memory: Arc<Account>,
    working_memory: Arc<Account>,
    upload_disk: Arc<Account>,
    plan_memory: Arc<Account>,
    wide_row_memory: Arc<Account>,
}

impl Accounts {
    fn of_stocks(sizes: [usize; 3]) -> Self {
        let [answer_memory, working_memory, upload_disk] = sizes.map(Account::of_stock);
        let plan_memory = Account::of_stock(PLAN_MEMORY_BYTES);
        let wide_row_memory = Account::of_stock(WIDE_ROW_MEMORY_BYTES);
        Self { answer_memory, working_memory, upload_disk, plan_memory, wide_row_memory }
    }

    fn open(&self) -> Self {
        Self {
            answer_memory: self.answer_memory.open(),
            working_memory: self.working_memory.open(),
            upload_disk: self.upload_disk.open(),
            plan_memory: self.plan_memory.open(),
            wide_row_memory: self.wide_row_memory.open(),
        }
    }
}

/// One user's part of the gateway.
struct Share {
    accounts: Accounts,
    debtor: Arc<Debtor>,
    /// The same for the pairs of their receipts.
    receipts: (Arc<Account>, Arc<Debtor>),
    rota: Rota,
    /// Small queries also have a queue of their own, so that they never wait behind large ones.
    small: Queue,
    any: Queue,
}

/// A place to run in, until this is dropped.
pub(crate) struct Place {
    /// A run that has such a place must give it up if its plan turns out to be large.
    pub(crate) is_for_small: bool,
    _held: Box<dyn Send + Sync>,
}

impl Place {
    /// That of a run which is part of a batch, and has been `admitted` as one.
    pub(crate) fn of_a_batch(admitted: Admitted) -> Self {
        Self::new(false, admitted)
    }

    fn new(is_for_small: bool, held: impl Send + Sync + 'static) -> Self {
        Self { is_for_small, _held: Box::new(held) }
    }
}

struct Queue {
    places: Arc<Account>,
    waiting: Semaphore,
}

/// Where queries get their tickets and their places.
pub(crate) struct Desk {
    limits: Limits,
    places: Arc<Account>,
    accounts: Accounts,
    shares: Mutex<BTreeMap<User, Arc<Share>>>,
    tickets: Mutex<Vec<Weak<Ticket>>>,
    newly_listed: Notify,
    receipt_memory: Arc<Account>,
    /// What else all receipts share. None of it is waited for.
    receipts: Accounts,
}

impl Desk {
    pub(crate) fn new(limits: Limits) -> Self {
        let Limits { answer_memory_bytes, working_memory_bytes, upload_disk_bytes, .. } = limits;
        let accounts =
            Accounts::of_stocks([answer_memory_bytes, working_memory_bytes, upload_disk_bytes]);
        let (shares, tickets, newly_listed) = Default::default();
        let receipts = Accounts::of_stocks([0, RECEIPT_MEMORY_BYTES / 2, 0]).open();
        let receipt_memory = Account::of_stock_with_common_credit(RECEIPT_MEMORY_BYTES);
        let places = Account::of_stock(limits.queries);
        Self { limits, places, accounts, shares, tickets, newly_listed, receipt_memory, receipts }
    }

    /// A ticket for the pairs of a receipt, which wait for nothing that queries hold. Those
    /// of a group have no one `sender`, and wait for no reader.
    pub(crate) fn issue_for_receipt(&self, sender: Option<&Author>) -> Arc<Ticket> {
        let user = sender.map(|sender| User::from(&*sender.user)).unwrap_or_default();
        let (accounts, debtor, limits) = self.for_batches_of(&user);
        let mut ticket = Ticket::blank(accounts, debtor, limits);
        (ticket.id, ticket.payer) = (Ticket::listed_id(fresh_id().as_u64_pair().1), user);
        Arc::new(ticket)
    }

    fn for_batches_of(&self, user: &User) -> (Accounts, Arc<Debtor>, Limits) {
        let (answer_memory, debtor) = self.share(user).receipts.clone();
        let idle = self.limits.idle.min(LONGEST_STALL_OF_A_RECEIPT);
        (
            Accounts { answer_memory, ..self.receipts.clone() },
            debtor,
            Limits { idle, ..self.limits },
        )
    }

    /// Lists some `work` for a batch of `author` if this is awaited for long, and ends if that is cancelled.
    pub(crate) async fn until_cancelled(
        &self,
        author: Option<&Author>,
        work: impl Fn() -> String,
    ) -> Error {
        loop {
            sleep(BATCH_IS_LISTED_AFTER).await;
            // It holds nothing, so it is only listed again if it is ended for want of memory.
            let mut ticket = Ticket::blank(self.receipts.open(), Arc::default(), self.limits);
            ticket.id = Ticket::listed_id(fresh_id().as_u64_pair().1);
            ticket.user = author.map(|author| User::from(&*author.account)).unwrap_or_default();
            ticket.question = work();
            if let cancelled @ Error::Cancelled(_) = self.list(Arc::new(ticket)).end().await {
                return cancelled;
            }
        }
    }

    /// A ticket for `run`, by which it can be listed and cancelled from now on.
    pub(crate) fn issue(&self, run: &Run) -> Arc<Ticket> {
        if !run.is_for_a_batch {
            return self.list(self.unlisted_ticket(run));
        }
        let (accounts, debtor, limits) = self.for_batches_of(&run.user);
        self.list(Ticket::new(run, accounts, debtor, Rota::default(), limits))
    }

    fn list(&self, ticket: Arc<Ticket>) -> Arc<Ticket> {
        let mut tickets = self.tickets.lock();
        tickets.retain(|ticket| ticket.strong_count() > 0);
        tickets.push(Arc::downgrade(&ticket));
        self.newly_listed.notify_one();
        ticket
    }

    /// A ticket for only planning `run`. It is not listed, and ends with its call.
    pub(crate) fn unlisted_ticket(&self, run: &Run) -> Arc<Ticket> {
        let Share { accounts: of_user, debtor, rota, .. } = &*self.share(&run.user);
        // Each of the run's windows opens an account of its own, and it sends one reply at a time.
        let Accounts { answer_memory, wide_row_memory, .. } = of_user.clone();
        let accounts = Accounts { answer_memory, wide_row_memory, ..of_user.open() };
        Ticket::new(run, accounts, debtor.clone(), rota.clone(), self.limits)
    }

    /// A place to plan and run in. If it `may_be_small`, one that is kept for small runs will do.
    pub(crate) async fn admit(&self, ticket: &Ticket, may_be_small: bool) -> Result<Place> {
        let share = self.share(&ticket.user);
        if let Some(held) = share.any.places.try_take(1) {
            return Ok(Place::new(false, held));
        }
        let is_for_small = may_be_small;
        let Queue { places, waiting } = if is_for_small { &share.small } else { &share.any };
        if let Some(held) = places.try_take(1) {
            return Ok(Place::new(is_for_small, held));
        }
        // A refusal that comes after the caller's timeout explains nothing.
        let patience = WAIT_FOR_A_TURN.min(ticket.time_left() / 4);
        if let Ok(_waiting) = waiting.try_acquire()
            && let Some(held) = timeout(patience, places.wait_for(|| places.try_take(1))).await.ok()
        {
            return Ok(Place::new(is_for_small, held));
        }
        metrics::counter!("skyweave_overloads_total").increment(1);
        let (user, all) = (&ticket.user, self.places.held());
        Err(Error::overloaded(match share.small.places.held() + share.any.places.held() {
            0 => format!("other users' {all} queries fill the gateway; try again"),
            own => format!(
                "user {user} has {own} of the gateway's {all} queries, which is their share; \
                 try again, send fewer at once, or cancel some"
            ),
        }))
    }

    /// Gives up a small run's place, and waits briefly for one that any may have.
    pub(crate) async fn readmit(&self, ticket: &Ticket, place: Place) -> Result<Place> {
        drop(place);
        self.admit(ticket, false).await
    }

    /// The queries of `whose`, or of everybody, oldest first.
    pub(crate) fn running(&self, whose: Option<&User>) -> Vec<Running> {
        self.tickets(whose).iter().filter_map(|ticket| ticket.describe()).collect()
    }

    /// Cancels a query, and says whether there was one of that `id`.
    pub(crate) fn cancel(&self, id: &str, whose: Option<&User>) -> Result<bool> {
        let mut stripes = self.tickets(whose).into_iter().filter(|ticket| ticket.id == id);
        stripes.try_fold(false, |was_any, ticket| Ok(ticket.cancel()? || was_any))
    }

    /// Notes that the client of the run with this id is still reading.
    pub(crate) fn note_reading(&self, id: u64, whose: Option<&User>) {
        let id = Ticket::listed_id(id);
        let stripes = self.tickets(whose).into_iter().filter(|ticket| ticket.id == id);
        stripes.for_each(|ticket| ticket.reader.hear());
    }

    /// Brings the gauges up to date.
    pub(crate) fn measure(&self) {
        metrics::gauge!("skyweave_queries_running").set(self.places.held() as f64);
    }

    fn tickets(&self, whose: Option<&User>) -> Vec<Arc<Ticket>> {
        let is_theirs = |ticket: &Arc<Ticket>| whose.is_none_or(|user| *user == ticket.user);
        self.tickets.lock().iter().filter_map(Weak::upgrade).filter(is_theirs).collect()
    }

    fn share(&self, user: &User) -> Arc<Share> {
        let open = || {
            let places = self.places.open();
            let queue = || Queue { places: places.open(), waiting: Semaphore::new(MOST_WAITING) };
            Arc::new(Share {
                accounts: self.accounts.open(),
                debtor: Arc::default(),
                receipts: (self.receipt_memory.open(), Arc::default()),
                rota: Rota::default(),
                small: queue(),
                any: queue(),
            })
        };
        self.shares.lock().entry(user.clone()).or_insert_with(open).clone()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use skyweave_ledger::Principal;

    use super::*;

    #[tokio::test]
    async fn one_senders_unread_receipts_hold_up_no_others_and_no_group() {
        let desk = Desk::new(Limits::default());
        let room = |user: Option<&str>| {
            let author = user.map(|user| Principal::new(user, &[]).author());
            let window = desk.issue_for_receipt(author.as_ref()).window(0);
            tokio::task::coop::unconstrained(window.room(16 << 20)).now_or_never()
        };
        let stall = |user| Vec::from_iter((0..128).filter_map(|_| room(Some(user))));
        let unread = ["ada", "ben"].map(stall);
        assert_eq!(unread.each_ref().map(Vec::len), [64, 5]);
        assert!(room(Some("vera")).is_some() && room(None).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_limited_token_may_cancel_its_own_batch_and_its_users_other_tokens_do_not_see_it() {
        let desk = Desk::new(Limits::default());
        let limited = Principal { catalogs: vec!["night".into()], ..Principal::new("vera", &[]) };
        let (author, account) = (limited.author(), User::from(limited.account().as_str()));
        let cancel = async {
            sleep(2 * BATCH_IS_LISTED_AFTER).await;
            assert!(desk.running(Some(&"vera".into())).is_empty());
            desk.cancel(&desk.running(Some(&account))[0].id, Some(&account))
        };
        let ended = tokio::join!(desk.until_cancelled(Some(&author), || "match".into()), cancel);
        assert!(matches!(ended, (Error::Cancelled(_), Ok(true))));
    }
}
