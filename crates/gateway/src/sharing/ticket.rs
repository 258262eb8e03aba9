//! One run of a question: whose it is, what it may hold, how far it has come, and when it must end.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Catalogs, Sources, Version};
use skyweave_protocol::{Reply, Run, Running, User};
use skyweave_runtime::turns::Asker;
use skyweave_store::{Charge, Quota, fresh_id};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::account::{Account, Holding};
use super::pool::Pool;
use super::rota::Rota;
use super::stalls::ReaderWatch;
use super::streams::{Debtor, Streams};
use super::{Accounts, Limits, Window};

/// A run's claim on the gateway. Whatever works for the run holds it.
pub(crate) struct Ticket {
    pub(crate) user: User,
    /// Whose share it uses. A receipt has its sender here, though it takes its turns as nobody.
    pub(crate) payer: User,
    pub(crate) principal: Option<Arc<skyweave_ledger::Principal>>,
    pub(super) id: String,
    pub(super) limits: Limits,
    pub(super) rota: Rota,
    pub(super) reader: Arc<ReaderWatch>,
    pub(super) question: String,
    issued: Instant,
    time_allowed: Duration,
    accounts: Accounts,
    /// Within the working memory, so that uploads leave some of that for the statement that reads them.
    upload_memory: Arc<Account>,
    streams: Arc<Streams>,
    state: Mutex<State>,
    cancelled: Notify,
}

#[derive(Default)]
struct State {
    fate: Fate,
    rows: u64,
    progress: f64,
    sources: Sources,
}

#[derive(Default)]
enum Fate {
    #[default]
    Open,
    Shielded,
    Ended(Error),
}

impl Ticket {
    pub(super) fn new(
        run: &Run,
        accounts: Accounts,
        debtor: Arc<Debtor>,
        rota: Rota,
        limits: Limits,
    ) -> Arc<Self> {
        Arc::new(Self {
            user: run.user.clone(),
            payer: run.user.clone(),
            principal: run.principal.clone(),
            id: Self::listed_id(run.id.unwrap_or(fresh_id().as_u64_pair().1)),
            rota,
            question: run.summary(),
            time_allowed: run.time_left.unwrap_or(Duration::MAX),
            ..Self::blank(accounts, debtor, limits)
        })
    }

    /// A run's id as its user sees it.
    pub(super) fn listed_id(id: u64) -> String {
        format!("{:012x}", id % (1 << 48))
    }

    /// A ticket that is nobody's, and has no deadline.
    pub(super) fn blank(accounts: Accounts, debtor: Arc<Debtor>, limits: Limits) -> Self {
        let (user, id, rota, reader, question, state, cancelled) = Default::default();
        let (issued, time_allowed) = (Instant::now(), Duration::MAX);
        let streams = Streams::new(accounts.answer_memory.clone(), debtor);
        Self {
            user,
            payer: User::default(),
            principal: None,
            id,
            limits,
            rota,
            reader,
            question,
            issued,
            time_allowed,
            upload_memory: accounts.working_memory.open(),
            accounts,
            streams,
            state,
            cancelled,
        }
    }

    /// Whose turns its work takes, here and on the nodes.
    pub(crate) fn asker(&self) -> Asker {
        Asker {
            user: self.user.clone(),
            job: u64::from_str_radix(&self.id, 16).unwrap_or_default(),
            ..Asker::default()
        }
    }

    /// Notes that the run reads what had these `names` at `version`. Without a token, all may be read.
    pub(crate) fn note_sources<'a>(
        &self,
        names: impl IntoIterator<Item = &'a str>,
        version: Version,
    ) {
        if self.principal.is_some() {
            self.state
                .lock()
                .sources
                .extend(names.into_iter().map(|name| (name.to_owned(), version)));
        }
    }

    /// The tables that it reads.
    pub(crate) fn sources(&self) -> Sources {
        self.state.lock().sources.clone()
    }

    /// Succeeds if its token is still good, and these `catalogs` still show it all that it reads.
    pub(crate) fn check_rights(&self, catalogs: &Catalogs) -> Result<()> {
        let Some(who) = &self.principal else { return Ok(()) };
        who.standing.check()?;
        catalogs.check_still_shown(who, &self.state.lock().sources)
    }

    /// A window for one stream of pieces, each of which may be as large as `piece_bytes`.
    pub(crate) fn window(&self, piece_bytes: usize) -> Window {
        Window::new(&self.streams, piece_bytes)
    }

    /// Memory for a plan, out of the user's share.
    pub(crate) fn hold_plan(&self, bytes: usize) -> Result<Holding> {
        self.accounts.plan_memory.try_take(bytes).ok_or_else(|| {
            Error::overloaded(
                "your plans fill your share of the gateway; try again, or ask about less at once",
            )
        })
    }

    /// Memory for rows that the gateway works on, if the user's share has so much.
    pub(crate) fn hold_rows(&self, bytes: usize) -> Option<Holding> {
        self.accounts.working_memory.try_take(bytes)
    }

    /// Waits for memory to encode a reply of wide rows. A user who holds none has it at once, and
    /// so never waits for another user's reader.
    pub(super) async fn hold_wide_rows(&self, bytes: usize) -> Holding {
        let account = &self.accounts.wide_row_memory;
        let credit = || (account.held() == 0).then(|| account.borrow(bytes));
        account.wait_for(|| account.try_take(bytes).or_else(credit)).await
    }

    /// Memory for the operators of SQL, out of the user's share. They get an error past it.
    pub(crate) fn memory_pool(&self) -> Arc<Pool> {
        // One run may have a third of the whole.
        Pool::new(self.accounts.working_memory.clone(), self.limits.working_memory_bytes / 3)
    }

    /// Call this just before a commit. If it succeeds, no deadline and no cancelling will end the
    /// run with an error that says that nothing happened. If it fails, do not commit.
    pub(crate) fn shield(&self) -> Result<()> {
        match &mut self.state.lock().fate {
            Fate::Ended(reason) => return Err(reason.clone()),
            fate => *fate = Fate::Shielded,
        }
        Ok(())
    }

    /// The result of `work`, unless the run must end first.
    pub(crate) async fn guard<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            reason = self.end() => Err(reason),
            result = work => result,
        }
    }

    /// Waits until the run must end, and says why.
    pub(super) async fn end(&self) -> Error {
        loop {
            let cancelled = pin!(self.cancelled.notified());
            match self.check() {
                Ok(good_for) => _ = timeout(good_for, cancelled).await,
                Err(reason) => return reason,
            }
        }
    }

    /// How long the run can surely go on unless it is cancelled, or why it cannot.
    fn check(&self) -> Result<Duration> {
        let mut state = self.state.lock();
        let idle = self.limits.idle;
        let patience_left = idle.saturating_sub(self.reader.idle());
        let reason = match (&state.fate, self.time_left(), patience_left) {
            (Fate::Ended(reason), ..) => return Err(reason.clone()),
            (Fate::Shielded, _, Duration::ZERO) => Error::OutcomeUnknown(format!(
                "the save was ended during its commit, after waiting {idle:?} for its client; ask again"
            )),
            (Fate::Shielded, ..) => return Ok(patience_left),
            (_, Duration::ZERO, _) => {
                Error::Unavailable("the call timed out; make it again, allowing it longer".into())
            }
            (.., Duration::ZERO) => Error::unavailable(format!(
                "the query was ended after waiting {idle:?} for its client; ask again, and keep reading"
            )),
            (_, time_left, _) => return Ok(time_left.min(patience_left)),
        };
        state.fate = Fate::Ended(reason.clone());
        Err(reason)
    }

    pub(super) fn time_left(&self) -> Duration {
        self.time_allowed.saturating_sub(self.issued.elapsed())
    }

    /// Ends the run, and says whether it was still going.
    pub(super) fn cancel(&self) -> Result<bool> {
        self.end_with(Error::Cancelled(format!("query {} was cancelled", self.id)))
    }

    /// The same, for any `reason`.
    pub(super) fn end_with(&self, reason: Error) -> Result<bool> {
        let id = &self.id;
        match &mut self.state.lock().fate {
            Fate::Ended(_) => return Ok(false),
            Fate::Shielded => return Err(invalid!("query {id} is committing; let it finish")),
            fate => *fate = Fate::Ended(reason),
        }
        self.cancelled.notify_waiters();
        Ok(true)
    }

    /// The memory that it has been charged for.
    pub(super) fn held_bytes(&self) -> usize {
        self.streams.held() + self.accounts.working_memory.held() + self.accounts.plan_memory.held()
    }

    /// The memory that it may really hold. A piece is no longer charged once a statement has taken
    /// it, but it may then wait inside the statement for as long as the reader does.
    pub(super) fn likely_bytes(&self) -> usize {
        self.streams.peak() + self.accounts.working_memory.held() + self.accounts.plan_memory.held()
    }

    pub(super) fn note_reply(&self, reply: &Reply) {
        let mut state = self.state.lock();
        state.rows += reply.rows;
        state.progress = reply.progress;
    }

    pub(super) fn describe(&self) -> Option<Running> {
        let state = self.state.lock();
        (!matches!(state.fate, Fate::Ended(_))).then(|| Running {
            id: self.id.clone(),
            user: self.user.clone(),
            question: self.question.clone(),
            age: self.issued.elapsed(),
            progress: state.progress,
            rows: state.rows,
        })
    }
}

/// Uploads, and the rows that a statement works on, are kept in the run's working memory, and then on its share of the disk.
impl Quota for Ticket {
    fn memory(&self, bytes: usize) -> Option<Charge> {
        Some(Box::new(self.upload_memory.try_take(bytes)?))
    }

    fn disk(&self, bytes: usize) -> Result<Charge> {
        let (disk, user) = (&self.accounts.upload_disk, &self.user);
        if let Some(holding) = disk.try_take(bytes) {
            metrics::counter!("skyweave_spilled_bytes_total").increment(bytes as u64);
            return Ok(Box::new(holding));
        }
        if 3 * (disk.held() + bytes) > self.limits.upload_disk_bytes {
            return Err(invalid!(
                "the upload, or what must be sorted, grouped or joined, is too large for the gateway's disk, where a query may have {} MiB (a third of --upload-disk); do it in parts, or choose fewer columns",
                (self.limits.upload_disk_bytes / 3) >> 20
            ));
        }
        Err(Error::overloaded(format!(
            "the queries of user {user} fill their share of the gateway's disk; try again"
        )))
    }
}
