//! The path of a statement: DataFusion works on threads of its own, and its leaves run as queries.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Layout, State, Version};
use skyweave_protocol::{Heading, Prepared, Priority, Reply, Rows, Run, Stopwatch, Want};
use skyweave_query::{Query, Statement, Task};
use skyweave_runtime::workers::relay;
use skyweave_sky::Key;
use skyweave_sql::{Cluster, Context, Memory, Planned, Upload};
use skyweave_store::{Charge, budget};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::Answer;
use super::Reader;
use super::query::Reading;
use super::size::are_small;
use crate::sharing::{Place, Pool, Ticket, UserThreads};
use crate::view::leases::Lease;

/// In processor time. The largest statements that the guard lets through take a few seconds.
const LONGEST_PLANNING: Duration = Duration::from_secs(30);

/// A statement that is planned in this time has not taken much memory.
const USUAL_PLANNING: Duration = Duration::from_millis(200);

/// The gateway, as one statement sees it.
struct Leaves {
    reader: Arc<Reader>,
    pinned: (State, Version),
    ticket: Arc<Ticket>,
    pool: Arc<Pool>,
    want: Want,
    missing: Vec<Range<Key>>,
    /// The runtime that the call came on, which is the one that talks to nodes.
    home: Handle,
    /// In a server, its user's own. An embedded store has only one user.
    threads: Option<Arc<UserThreads>>,
    /// A leaf may begin long after the version was pinned.
    _lease: Lease,
}

impl Cluster for Leaves {
    fn layouts(&self, query: &Query, uploads: &[Heading]) -> Result<Vec<Arc<Layout>>> {
        let intakes = self.reader.intakes(query, uploads, &self.pinned.0)?;
        super::query::layouts(query, &intakes, &self.pinned.0, self.pinned.1)
    }

    fn note_sources(&self, names: &[&str]) {
        self.ticket.note_sources(names.iter().copied(), self.pinned.1);
    }

    fn hold_for_planning(&self, bytes: usize) -> Result<Charge> {
        // An embedded store refuses nothing for being busy.
        Ok(Box::new(self.threads.as_ref().map(|_| self.ticket.hold_plan(bytes)).transpose()?))
    }

    fn answer(
        self: Arc<Self>,
        task: Arc<Task>,
        uploads: Vec<Rows>,
    ) -> BoxStream<'static, Result<Reply>> {
        let (home, aside) = (self.home.clone(), Handle::current());
        let computed = |rows: Rows| Rows { batches: relay(&aside, rows.batches), ..rows };
        let uploads = uploads.into_iter().map(computed).collect();
        let begin = async move { self.run(task, uploads).await.map(Answer::replies) };
        relay(&home, stream::once(begin).try_flatten().boxed())
    }
}

impl Reader {
    pub(crate) async fn prepare_statement(
        self: &Arc<Self>,
        statement: Statement,
        partitions: Option<u16>,
        uploads: &[Heading],
        ticket: Arc<Ticket>,
    ) -> Result<Prepared> {
        let names = |heading: &Heading| {
            heading.schema.fields().iter().map(|field| field.name().clone()).collect()
        };
        let empty = empty_uploads(&statement, uploads.iter())?;
        let leaves = self.leaves(&statement, Want::Rows, Vec::new(), ticket.clone()).await?;
        let (state, version) = leaves.pinned.clone();
        let context = leaves.clone().context(empty, CancellationToken::new());
        let planner = leaves.clone();
        let roles = Vec::from_iter(uploads.iter().map(|heading| heading.names.clone()));
        let plan = async move {
            let planned = planner.plan(&statement, context, Want::Rows).await?;
            let regions =
                Vec::from_iter(statement.uploads.iter().zip(roles).map(|(name, roles)| {
                    planned.regions_read_of(name, [roles.ra.as_deref()?, roles.dec.as_deref()?])
                }));
            // A stripe is a partial answer, which lacks the other stripes.
            let may_be_striped = planned.check_may_be_partial(&[]).is_ok();
            let striped = planned.only_task().ok().flatten().filter(|_| may_be_striped);
            let variation = (planned.may_vary(), planned.count_may_vary());
            Ok((planned.schema().clone(), striped, variation, regions))
        };
        let (schema, striped, (may_vary, count_may_vary), upload_regions) =
            leaves.aside(plan).await?;
        let cuts = striped
            .filter(|_| uploads.is_empty())
            .map(|task| self.cuts_for(&task.binding().query, &state, version, partitions));
        let upload_columns = uploads.iter().map(names).collect();
        let (origin, digest) = (state.origin_at(version), Some(state.digest_at(version)?));
        let cuts = cuts.unwrap_or_default();
        Ok(Prepared {
            version,
            schema,
            upload_columns,
            upload_regions,
            cuts,
            origin,
            digest,
            may_vary,
            count_may_vary,
            private_source: None,
            sources: ticket.sources(),
        })
    }

    pub(crate) async fn run_statement(
        self: &Arc<Self>,
        statement: Statement,
        run: Run,
        rows: Vec<Rows>,
        ticket: Arc<Ticket>,
        mut place: Place,
    ) -> Result<(Answer, Place)> {
        if statement.echoes && run.save.is_none() {
            return Err(invalid!("an answer's rows can be sent back only to be saved"));
        }
        let mut uploads = empty_uploads(&statement, rows.iter().map(|rows| &rows.heading))?;
        let (want, is_partial) = (run.want, run.want == Want::Survey || !run.missing.is_empty());
        let (scratch, is_saved) =
            (self.sorter.scratch.charged_to(ticket.clone()), run.save.is_some());
        let leaves = self.leaves(&statement, want, run.missing.clone(), ticket).await?;
        let stop = CancellationToken::new();
        let stop_when_dropped = stop.clone().drop_guard();
        let (planner, missing, (state, version)) =
            (leaves.clone(), run.missing, leaves.pinned.clone());
        let plan = async move {
            for (upload, rows) in uploads.iter_mut().zip(rows) {
                upload.receive(rows.batches, &scratch).await?;
            }
            let context = planner.clone().context(uploads, stop);
            // A count is planned otherwise than its rows, and it is their plan that decides.
            if is_partial && want != Want::Rows {
                planner
                    .plan(&statement, context.clone(), Want::Rows)
                    .await?
                    .check_may_be_partial(&missing)?;
            }
            let planned = planner.plan(&statement, context, want).await?;
            if is_partial && want == Want::Rows {
                planned.check_may_be_partial(&missing)?;
            }
            let only_task = if is_saved { planned.only_task()? } else { None };
            let is_misplaced = place.is_for_small
                && !are_small(planned.tasks()?.into_iter().map(Arc::new), &state, version);
            Ok((planned, only_task, is_misplaced, Handle::current()))
        };
        let (planned, only_task, is_misplaced, aside) = leaves.aside(plan).await?;
        if is_misplaced {
            place = self.desk.readmit(&leaves.ticket, place).await?;
        }
        let schema = planned.schema().clone();
        let pool = leaves.pool.clone();
        let blame = move |error| pool.blame(error);
        let saved = match run.saved_key.filter(|_| planned.may_vary() && !is_partial) {
            Some(key) => {
                self.as_saved((&key, &schema), want, leaves.ticket.principal.as_ref()).await?
            }
            None => None,
        };
        let answer = match (saved, only_task) {
            (Some(saved), _) => Answer::new(schema, |_| saved),
            // The nodes can store the pieces where they make them. Their plan has lost the labels
            // of computed columns.
            (None, Some(task)) => {
                let mut answer = leaves.run(Arc::new(task), Vec::new()).await?;
                answer.schema = schema;
                answer
            }
            (None, None) => Answer::new(schema, move |_| {
                relay(&aside, planned.replies()).map_err(blame).boxed()
            }),
        };
        Ok((answer.holding(stop_when_dropped), place))
    }

    async fn leaves(
        self: &Arc<Self>,
        statement: &Statement,
        want: Want,
        missing: Vec<Range<Key>>,
        ticket: Arc<Ticket>,
    ) -> Result<Arc<Leaves>> {
        let (state, version) = self.pin(statement.at).await?;
        let pinned = (state.seen_by(ticket.principal.as_ref()), version);
        let (_lease, home) = (self.view.roster.lease(&pinned.0), Handle::current());
        let threads = Priority::is_divided().then(|| self.statement_threads.of(&ticket.user));
        let (reader, threads, pool) = (self.clone(), threads.transpose()?, ticket.memory_pool());
        Ok(Arc::new(Leaves { reader, pinned, ticket, pool, want, missing, home, threads, _lease }))
    }
}

impl Leaves {
    /// Runs `work` on the threads that the statement computes on. Dropping this stops it.
    async fn aside<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let Some(threads) = &self.threads else {
            return self.reader.view.workers.aside(work).await;
        };
        AbortOnDropHandle::new(threads.handle.spawn(work)).await.map_err(Error::internal)?
    }

    /// Plans `statement` when it is its user's turn for a core, and charges them for the time.
    async fn plan(
        &self,
        statement: &Statement,
        context: Arc<Context>,
        want: Want,
    ) -> Result<Planned> {
        let lane = self.reader.view.workers.lane(false).on_behalf_of(&self.ticket.asker());
        let (statement, abandoned) = (statement.clone(), CancellationToken::new());
        let _when_dropped = abandoned.clone().drop_guard();
        let workers = self.reader.view.workers.clone();
        let planning = async move {
            let spent = workers.time_this_thread();
            let checkpoint = move || {
                if abandoned.is_cancelled() {
                    return Err(Error::internal("nobody is waiting for the plan"));
                }
                if spent() > LONGEST_PLANNING {
                    return Err(invalid!(
                        "the statement takes over {LONGEST_PLANNING:?} to plan; simplify it, or save a part of it first"
                    ));
                }
                if budget::is_short() && spent() > USUAL_PLANNING {
                    return Err(Error::overloaded(
                        "the gateway is short of memory to plan in; try again",
                    ));
                }
                Ok(())
            };
            Planned::new(&statement, context, want, Arc::new(checkpoint)).await
        };
        lane.compute_aside(planning).await
    }

    async fn run(&self, task: Arc<Task>, uploads: Vec<Rows>) -> Result<Answer> {
        let Self { reader, pinned: (state, version), ticket, want, missing, .. } = self;
        let reading = Reading { state, version: *version, want: *want, missing };
        reader.run_task(task, uploads, reading, ticket.clone(), Stopwatch::start()).await
    }

    fn context(self: Arc<Self>, uploads: Vec<Upload>, stop: CancellationToken) -> Arc<Context> {
        let most_bytes = self.pool.most_bytes;
        let scratch = Arc::new(self.reader.sorter.scratch.charged_to(self.ticket.clone()));
        let (memory, pinned) =
            (Memory { pool: self.pool.clone(), most_bytes, scratch }, self.pinned.clone());
        Context::new(self, pinned, uploads, memory, stop)
    }
}

fn empty_uploads<'a>(
    statement: &Statement,
    headings: impl ExactSizeIterator<Item = &'a Heading>,
) -> Result<Vec<Upload>> {
    let (names, tables) = (&statement.uploads, headings.len());
    if names.len() != tables || names.iter().collect::<HashSet<_>>().len() != tables {
        return Err(invalid!(
            "{tables} tables came with the statement; give each a name of its own"
        ));
    }
    names
        .iter()
        .zip(headings)
        .map(|(name, heading)| Upload::new(statement, name, &heading.schema))
        .collect()
}
