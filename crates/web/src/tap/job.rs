//! A query that is answered while its client is away, and whose answer waits in memory.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::TryStreamExt;
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::Sources;
use skyweave_protocol::{Backoff, User};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::query::Query;
use crate::encoders::BreakingOff;
use crate::parameters::counted;
use crate::stock::{Holding, Stock};
use crate::{Caller, Encoder, Parameters};

pub(super) const LONGEST_RUN: Duration = Duration::from_hours(1);
pub(super) const USUAL_LIFE: Duration = Duration::from_hours(4);
pub(super) const LONGEST_LIFE: Duration = Duration::from_hours(24);

/// A job that finds no place or no memory on the gateway asks again after these.
const QUEUE_PAUSES: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(10));

pub(super) struct Job {
    pub(super) id: String,
    pub(super) owner: User,
    /// Whether an admin token made it. Its user's other tokens see less, and so must not see this.
    is_operators: bool,
    pub(super) created: SystemTime,
    /// Whoever waits for another phase watches this.
    pub(super) state: watch::Sender<State>,
    memory: Arc<Stock<User>>,
    _place: Holding<User>,
}

pub(super) struct State {
    pub(super) phase: Phase,
    pub(super) parameters: Parameters,
    pub(super) started: Option<SystemTime>,
    pub(super) ended: Option<SystemTime>,
    pub(super) duration: Duration,
    pub(super) destruction: SystemTime,
    work: Option<AbortOnDropHandle<()>>,
    parameters_memory: Holding<User>,
}

pub(super) enum Phase {
    Pending,
    Queued,
    Executing,
    Completed(Document),
    Failed(Error),
    Aborted(Error),
}

/// A whole answer. It counts against its user until the job and its last reader are gone.
#[derive(Clone)]
pub(super) struct Document {
    pub(super) content_type: &'static str,
    pub(super) bytes: Bytes,
    /// It is given out only while its reader may still see these.
    pub(super) sources: Arc<Sources>,
}

impl Phase {
    pub(super) fn name(&self) -> &'static str {
        match self {
            Self::Pending => "PENDING",
            Self::Queued => "QUEUED",
            Self::Executing => "EXECUTING",
            Self::Completed(_) => "COMPLETED",
            Self::Failed(_) => "ERROR",
            Self::Aborted(_) => "ABORTED",
        }
    }

    pub(super) fn is_final(&self) -> bool {
        !matches!(self, Self::Pending | Self::Queued | Self::Executing)
    }

    pub(super) fn error(&self) -> Option<&Error> {
        let (Self::Failed(error) | Self::Aborted(error)) = self else { return None };
        Some(error)
    }
}

impl Job {
    pub(super) fn new(caller: &Caller, place: Holding<User>, memory: Arc<Stock<User>>) -> Self {
        let (owner, is_operators, created) =
            (caller.user.clone(), caller.guarded.is_operator(), now());
        let state = watch::Sender::new(State {
            phase: Phase::Pending,
            parameters: Parameters::default(),
            started: None,
            ended: None,
            duration: LONGEST_RUN,
            destruction: created + USUAL_LIFE,
            work: None,
            parameters_memory: memory.open(owner.clone()),
        });
        let id = uuid::Uuid::new_v4().simple().to_string();
        Self { id, owner, is_operators, created, state, memory, _place: place }
    }

    pub(super) fn is_shown_to(&self, caller: &Caller) -> bool {
        self.owner == caller.user && (!self.is_operators || caller.guarded.is_operator())
    }

    pub(super) fn set_parameters(&self, given: Parameters) -> Result<()> {
        self.while_pending(|state| {
            let bytes = given.texts().map(|(name, value)| name.len() + value.len()).sum();
            if !state.parameters_memory.try_take(bytes) {
                return Err(Error::overloaded("your jobs fill your share of memory; delete some"));
            }
            state.parameters.update(given, "UPLOAD")
        })
    }

    /// UWS writes "as long as it takes" as 0.
    pub(super) fn set_duration(&self, seconds: u64) -> Result<()> {
        let wanted = if seconds == 0 { LONGEST_RUN } else { Duration::from_secs(seconds) };
        self.while_pending(|state| {
            state.duration = wanted.min(LONGEST_RUN);
            Ok(())
        })
    }

    pub(super) fn set_destruction(&self, wanted: SystemTime) {
        self.state.send_modify(|state| state.destruction = wanted.min(self.created + LONGEST_LIFE));
    }

    /// Starts the work, unless that has been done.
    pub(super) fn run(self: &Arc<Self>, caller: Caller) {
        let _was_started = self.while_pending(|state| {
            let (job, parameters, duration) =
                (self.clone(), state.parameters.clone(), state.duration);
            let work = tokio::spawn(async move {
                let answered = timeout(duration, job.answer(&parameters, &caller));
                job.end(match answered.await {
                    Ok(Ok(document)) => Phase::Completed(document),
                    Ok(Err(error @ Error::Cancelled(_))) => Phase::Aborted(error),
                    Ok(Err(error)) => Phase::Failed(error),
                    Err(_) => Phase::Aborted(Error::Cancelled(format!(
                        "the job took over {duration:?}; ask for less, or use /tap/sync"
                    ))),
                });
            });
            (state.phase, state.started) = (Phase::Executing, Some(now()));
            state.work = Some(AbortOnDropHandle::new(work));
            Ok(())
        });
    }

    pub(super) fn result(&self) -> Result<Document> {
        match &self.state.borrow().phase {
            Phase::Completed(document) => Ok(document.clone()),
            other => Err(Error::NotFound(format!(
                "the job has no result, for its phase is {}; look at the job",
                other.name()
            ))),
        }
    }

    pub(super) fn abort(&self) {
        self.end(Phase::Aborted(Error::Cancelled("the job was aborted".into())));
    }

    fn go_on(&self, phase: Phase) {
        self.state.send_modify(|state| {
            if !state.phase.is_final() {
                state.phase = phase;
            }
        });
    }

    /// The first ending stands. It stops the work, and lets go of the uploads.
    fn end(&self, phase: Phase) {
        self.state.send_modify(|state| {
            if !state.phase.is_final() {
                (state.phase, state.ended, state.work) = (phase, Some(now()), None);
                state.parameters.forget_files();
            }
        });
    }

    fn while_pending(&self, change: impl FnOnce(&mut State) -> Result<()>) -> Result<()> {
        let mut outcome = Err(Error::conflict("the job has begun; make another"));
        self.state.send_modify(|state| {
            if matches!(state.phase, Phase::Pending) {
                outcome = change(state);
            }
        });
        outcome
    }

    async fn answer(&self, parameters: &Parameters, caller: &Caller) -> Result<Document> {
        let query = Query::new(parameters, caller)?;
        let mut pauses = QUEUE_PAUSES;
        loop {
            // Nothing has been sent to anyone, so it can begin again however far it has come.
            match self.attempt(&query, caller).await {
                Err(error) if error.is_overload() => self.go_on(Phase::Queued),
                document => return document,
            }
            sleep(pauses.fail()).await;
        }
    }

    async fn attempt(&self, query: &Query, caller: &Caller) -> Result<Document> {
        let (answer, sources) = query.ask(caller).await?;
        self.go_on(Phase::Executing);
        // A failure is the job's, and not a note at the end of its result.
        let encoder = BreakingOff(query.format.encoder(&answer.schema, caller)?);
        let content_type = encoder.content_type();
        let (mut bytes, mut memory) = (Vec::new(), self.memory.open(self.owner.clone()));
        let mut chunks = answer.encode(Box::new(encoder), query.most_rows);
        while let Some(chunk) = chunks.try_next().await? {
            if !memory.try_take(chunk.len()) {
                return Err(invalid!(
                    "the answer does not fit in your share of the memory for jobs; delete some, or use /tap/sync, which has no limit"
                ));
            }
            bytes.extend(chunk);
        }
        bytes.shrink_to_fit();
        let bytes = counted(bytes.into(), Arc::new(memory));
        Ok(Document { content_type, bytes, sources: sources.into() })
    }
}

#[expect(clippy::disallowed_methods, reason = "it dates the jobs, and changes no answer")]
pub(super) fn now() -> SystemTime {
    SystemTime::now()
}
