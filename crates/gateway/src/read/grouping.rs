//! The path of a [grouping](skyweave_query::Grouping): the nodes find pairs, and the gateway links them.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use futures::stream::{self, StreamExt, TryStreamExt};
use parking_lot::RwLock;
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Catalog, Snapshot, State, Version};
use skyweave_protocol::{Prepared, Reply, Run, Want};
use skyweave_query::{Binding, Chains, Grouping, Plan, Query, Round, Task};
use skyweave_runtime::lane::Lane;
use skyweave_sky::Cell;

use super::Reader;
use super::{Answer, Replies};
use crate::sharing::{Holding, Place, Ticket};
use crate::view::leases::Lease;

/// A round has the rows of up to so many full cells, but only one cell if that has more than so many rows.
const CELLS_PER_ROUND: u64 = 16;
const MOST_ROWS_PER_ROUND: u64 = 1 << 19;

const RECORDS_PER_READ: usize = 1 << 16;

/// While the nodes match one round, the gateway links another.
const ROUNDS_AT_ONCE: usize = 2;

/// A grouping that has been checked and pinned to a version.
struct Grouper {
    reader: Arc<Reader>,
    ticket: Arc<Ticket>,
    pinned: (State, Version),
    names: Vec<String>,
    snapshots: Vec<Snapshot>,
    /// The match of each catalog with each, by their numbers.
    tasks: Vec<([usize; 2], Arc<Task>)>,
    schema: SchemaRef,
    chains: RwLock<(Chains, Option<Holding>)>,
    _lease: Lease,
}

impl Reader {
    pub(crate) async fn prepare_grouping(
        self: &Arc<Self>,
        grouping: Grouping,
        ticket: Arc<Ticket>,
    ) -> Result<Prepared> {
        let Grouper { pinned: (state, version), schema, .. } =
            self.grouper(grouping, ticket.clone()).await?;
        let (origin, digest) = (state.origin_at(version), Some(state.digest_at(version)?));
        Ok(Prepared {
            version,
            origin,
            digest,
            schema,
            upload_columns: Vec::new(),
            upload_regions: Vec::new(),
            cuts: Vec::new(),
            may_vary: false,
            count_may_vary: false,
            private_source: None,
            sources: ticket.sources(),
        })
    }

    pub(crate) async fn run_grouping(
        self: &Arc<Self>,
        grouping: Grouping,
        run: Run,
        ticket: Arc<Ticket>,
        mut place: Place,
    ) -> Result<(Answer, Place)> {
        if run.want == Want::Survey || !run.missing.is_empty() {
            return Err(invalid!(
                "a chain may pass through any cell, so groups cannot be partial; ask for the whole"
            ));
        }
        if place.is_for_small {
            place = self.desk.readmit(&ticket, place).await?;
        }
        let grouper = Arc::new(self.grouper(grouping, ticket).await?);
        let (schema, wants_rows) =
            (grouper.schema.clone(), run.save.is_some() || run.want == Want::Rows);
        let replies = move |_| if wants_rows { grouper.rows() } else { grouper.count() };
        Ok((Answer::new(schema, replies), place))
    }

    /// Tells `chains` of the rows that `catalog` had lost by `version`, which count in the ids of groups.
    async fn count_lost_rows(
        &self,
        chains: &mut Chains,
        (number, catalog): (usize, &Catalog),
        (state, version): (&State, Version),
    ) -> Result<()> {
        let (keys, mut after) = (&self.view.keys, Version(0));
        if catalog.has_tombstones() {
            // Any of its batches may have lost some.
            while after < version {
                let filed = keys.records_after(state, catalog, after, RECORDS_PER_READ).await?;
                let Some(last) = filed.last() else { break };
                after = last.batch.version;
                let shown = filed.iter().filter(|of| of.batch.version <= version);
                shown.for_each(|record| chains.add_batch(number, &record.batch));
            }
            let shown = catalog.unfiled_records().filter(|of| of.batch.version <= version);
            shown.for_each(|record| chains.add_batch(number, &record.batch));
            return Ok(());
        }
        for (batch, rows) in catalog.rows_retracted_by(version) {
            chains.add_retracted(number, batch, rows);
        }
        loop {
            let lapsed = keys.lapsed(state, catalog, (after, version), RECORDS_PER_READ).await?;
            let Some((_, last)) = lapsed.last() else { return Ok(()) };
            after = last.batch.version;
            lapsed.iter().for_each(|(_, record)| chains.add_batch(number, &record.batch));
        }
    }

    async fn grouper(self: &Arc<Self>, grouping: Grouping, ticket: Arc<Ticket>) -> Result<Grouper> {
        let grouping = grouping.checked()?;
        let (state, version) = self.pin(grouping.at).await?;
        let state = state.seen_by(ticket.principal.as_ref());
        ticket.note_sources(grouping.catalogs.iter().map(|name| &**name), version);
        let (mut layouts, mut snapshots) = (Vec::new(), Vec::new());
        let mut chains = Chains::default();
        for (number, name) in grouping.catalogs.iter().enumerate() {
            let catalog = state.catalogs.at(name, version)?;
            catalog.check_has_positions()?;
            layouts.push(catalog.layout_at(version).clone());
            snapshots.push(state.catalogs.rows_at(catalog, version));
            self.count_lost_rows(&mut chains, (number, catalog), (&state, version)).await?;
        }
        let pairs =
            (0..layouts.len()).flat_map(|left| (0..layouts.len()).map(move |right| [left, right]));
        let tasks = pairs.map(|numbers| Ok((numbers, Arc::new(grouping.task(numbers, &layouts)?))));
        Ok(Grouper {
            tasks: tasks.collect::<Result<_>>()?,
            schema: Grouping::schema(&layouts),
            reader: self.clone(),
            names: grouping.catalogs,
            chains: RwLock::new((chains, None)),
            _lease: self.view.roster.lease(&state),
            pinned: (state, version),
            ticket,
            snapshots,
        })
    }
}

impl Grouper {
    fn rows(self: Arc<Self>) -> Replies {
        let mut rounds = self.rounds();
        // A lone round has no edges, and is matched only once.
        let lone = if rounds.len() == 1 { rounds.pop() } else { None };
        let (steps, mut done) = ((2 * rounds.len()).max(1) as f64, 0.0);
        let [first, second, last] = [(); 3].map(|()| self.clone());
        let linked =
            stream::iter(rounds.clone()).map(move |cells| first.clone().step(cells, true, false));
        let are_linked_first = lone.is_none();
        let finish = stream::once(async move {
            are_linked_first.then(|| second.chains.write().0.finish());
            stream::empty()
        });
        let labelled = stream::iter(rounds).map(move |cells| last.clone().step(cells, false, true));
        let alone = stream::iter(lone).then(move |cells| self.clone().step(cells, true, true));
        let all = linked
            .buffered(ROUNDS_AT_ONCE)
            .chain(finish.flatten())
            .chain(labelled.buffered(ROUNDS_AT_ONCE));
        let with_progress = move |(replies, held): (Vec<Reply>, Option<Holding>)| {
            done += 1.0;
            stream::iter(replies).map(move |reply| {
                let _held = &held;
                Ok(Reply { progress: done / steps, ..reply })
            })
        };
        all.chain(alone).map_ok(with_progress).try_flatten().boxed()
    }

    /// Every row is in the answer once, so it takes no match to count them.
    fn count(self: Arc<Self>) -> Replies {
        let own =
            Vec::from_iter(self.tasks.iter().filter(|([left, right], _)| left == right).cloned());
        let count = move |([number, _], task): ([usize; 2], Arc<Task>)| {
            let binding = task.binding().clone();
            let (query, layouts) =
                (Query::search(binding.query.left), binding.layouts[..1].to_vec());
            let task =
                Task::new(Binding { query, layouts, is_count: true, pushdown: None, ..binding })?;
            let plan = self.plan(Arc::new(task), &[number]);
            let cells = plan.cells();
            Ok::<_, Error>(self.replies(plan, cells))
        };
        stream::iter(own).map(count).try_flatten().boxed()
    }

    /// The cells that have any rows, in order and in rounds.
    fn rounds(&self) -> Vec<Vec<Cell>> {
        let most_rows = MOST_ROWS_PER_ROUND
            .min(CELLS_PER_ROUND.saturating_mul(self.reader.view.settings.tiling.rows_per_cell));
        let has_rows =
            |cell| self.snapshots.iter().any(|snapshot| snapshot.segments.overlaps(cell));
        let (mut rounds, mut room) = (Vec::<Vec<Cell>>::new(), 0);
        for cell in self.pinned.0.tiling.cells(has_rows) {
            let rows =
                self.snapshots.iter().map(|snapshot| snapshot.segments.estimate_rows(cell)).sum();
            match rounds.last_mut().filter(|_| rows <= room) {
                Some(round) => round.push(cell),
                None => {
                    rounds.push(vec![cell]);
                    room = most_rows;
                }
            }
            room = room.saturating_sub(rows);
        }
        rounds
    }

    /// Matches the rows of a round's `cells`, and then `links` them to the other rounds', `labels` them, or both.
    async fn step(
        self: Arc<Self>,
        cells: Vec<Cell>,
        links: bool,
        labels: bool,
    ) -> Result<(Vec<Reply>, Option<Holding>)> {
        let keys = cells[0].keys().start..cells[cells.len() - 1].keys().end;
        let (mut round, mut held, is_alone) = (Round::new(keys), None, links && labels);
        // A pair that crosses from one round to another must be seen from both.
        for (numbers, task) in self.tasks.clone() {
            if is_alone && numbers[0] > numbers[1] {
                continue;
            }
            let plan = self.plan(task, &numbers);
            let cells = Vec::from_iter(
                cells.iter().copied().filter(|&cell| plan.sources[0].segments.overlaps(cell)),
            );
            let mut replies = self.replies(plan, cells);
            while let Some(Reply { batches, .. }) = replies.try_next().await? {
                let add = move || {
                    batches.iter().try_for_each(|pairs| round.add(numbers, pairs)).map(|()| round)
                };
                round = self.lane().compute(add).await?;
                self.hold(&mut held, round.bytes())?;
            }
        }
        let (lane, mut batches) = (self.lane(), Vec::new());
        lane.compute(move || {
            if links {
                let (chains, held) = &mut *self.chains.write();
                chains.add(&round);
                self.hold(held, chains.bytes())?;
                is_alone.then(|| chains.finish());
            }
            if labels {
                batches = self.chains.read().0.label(&round, &self.names, &self.schema)?;
            }
            let rows = batches.into_iter().map(|rows| Reply {
                rows: rows.num_rows() as u64,
                batches: vec![rows],
                ..Reply::default()
            });
            Ok((rows.chain([Reply::default()]).collect(), held))
        })
        .await
    }

    fn plan(&self, task: Arc<Task>, numbers: &[usize]) -> Plan {
        let sources = numbers.iter().map(|&number| self.snapshots[number].clone()).collect();
        Plan { task, tiling: self.pinned.0.tiling.clone(), sources }
    }

    fn replies(&self, plan: Plan, cells: Vec<Cell>) -> Replies {
        self.reader.dispatch(self.reader.job(plan, &self.pinned.0, self.ticket.clone()), cells)
    }

    fn lane(&self) -> Lane {
        self.reader.view.workers.lane(false).on_behalf_of(&self.ticket.asker())
    }

    /// Charges so many `bytes` to the user's share, in place of what was `held`.
    fn hold(&self, held: &mut Option<Holding>, bytes: usize) -> Result<()> {
        *held = None;
        *held = Some(self.ticket.hold_rows(bytes).ok_or_else(|| {
            Error::Unavailable(
                "the groups need more than your share of the gateway's memory; try again, or use a smaller radius or fewer catalogs".into(),
            )
        })?);
        Ok(())
    }
}
