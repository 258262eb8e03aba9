//! The path of a query: pin a version, bind it to its columns, take in its uploads, and plan.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use futures::future::ready;
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_batch::{Intake, Purpose, columns_by_name};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Batch, Catalog, Holders, Layout, SegmentIndex, Snapshot, State, Version};
use skyweave_protocol::{Heading, Prepared, Reply, Rows, Run, Stopwatch, Want};
use skyweave_query::{Binding, Find, Keep, Plan, Query, Side, Source, Task};
use skyweave_runtime::shelf::Kept;
use skyweave_runtime::workers::start;
use skyweave_sky::{Cell, Key, Radius, Region, Tiling};
use skyweave_store::StagingId;
use tokio_util::sync::CancellationToken;

use super::Answer;
use super::Reader;
use super::dispatch::Job;
use super::region_sets::look_up;
use super::saved_sides::take_as_uploads;
use super::size::are_small;
use crate::sharing::{Place, Ticket};
use crate::sorting::Incoming;
use crate::view::names::catalog_for_batch;

/// A segment's text is read from the disk, joined, gathered and put in order, and each makes a copy.
const COPIES_WHILE_BUILDING: usize = 4;

/// Two gateways' tilings differ by less than this, even during a bulk load.
const MOST_SPLITS_FOR_MISSING: usize = 1 << 15;

/// What a task is answered from, and how much of the answer is wanted.
pub(crate) struct Reading<'a> {
    pub(crate) state: &'a State,
    pub(crate) version: Version,
    pub(crate) want: Want,
    pub(crate) missing: &'a [Range<Key>],
}

impl Reader {
    pub(crate) async fn prepare_query(
        &self,
        mut query: Query,
        run: &Run,
        uploads: &[Heading],
        ticket: &Ticket,
    ) -> Result<Prepared> {
        let (state, version) = self.pin_query(&mut query, ticket).await?;
        let mut headings = uploads.to_vec();
        if run.may_cut_saved {
            take_as_uploads(&mut query, &mut headings, (&state, version))?;
        }
        let (task, intakes) =
            self.bind(query, &headings, (&state, version), Want::Rows, ticket).await?;
        let columns = |(number, heading): (usize, &Heading)| {
            let sides = [Side::Left, Side::Right].into_iter().zip(task.binding().query.sources());
            let ours = sides.filter(|(_, source)| **source == Source::Upload(number));
            let read: HashSet<usize> = ours.flat_map(|(side, _)| task.columns_read(side)).collect();
            let by_name = columns_by_name(&intakes[number].layout.schema);
            let is_read =
                |name: &String| by_name.get(name.as_str()).is_some_and(|of| read.contains(of));
            heading
                .schema
                .fields()
                .iter()
                .map(|field| field.name().clone())
                .filter(is_read)
                .collect()
        };
        Ok(Prepared {
            version,
            origin: state.origin_at(version),
            digest: Some(state.digest_at(version)?),
            may_vary: false,
            count_may_vary: false,
            private_source: None,
            sources: ticket.sources(),
            schema: task.schema().clone(),
            upload_columns: uploads.iter().enumerate().map(columns).collect(),
            upload_regions: Vec::new(),
            cuts: if headings.is_empty() {
                self.cuts_for(&task.binding().query, &state, version, run.partitions)
            } else {
                Vec::new()
            },
        })
    }

    pub(crate) async fn run_query(
        self: &Arc<Self>,
        mut query: Query,
        run: Run,
        mut uploads: Vec<Rows>,
        ticket: Arc<Ticket>,
        mut place: Place,
    ) -> Result<(Answer, Place)> {
        let mut stopwatch = Stopwatch::start();
        let (state, version) = self.pin_query(&mut query, &ticket).await?;
        stopwatch.lap("pin");
        let mut headings: Vec<_> = uploads.iter().map(|rows| rows.heading.clone()).collect();
        if run.may_cut_saved {
            for name in take_as_uploads(&mut query, &mut headings, (&state, version))? {
                let saved = (name, headings[uploads.len()].clone());
                uploads.push(self.rows_of_saved(saved, (&state, version), &ticket).await?);
            }
        }
        let (task, _) = self.bind(query, &headings, (&state, version), run.want, &ticket).await?;
        let task = Arc::new(task);
        let on_nodes = task.left_search().unwrap_or(&task).clone();
        if place.is_for_small && !are_small([on_nodes], &state, version) {
            place = self.desk.readmit(&ticket, place).await?;
        }
        let reading = Reading { state: &state, version, want: run.want, missing: &run.missing };
        let answer = match task.left_search().cloned() {
            Some(search) => {
                Box::pin(self.run_within([task, search], uploads, reading, ticket, stopwatch)).await
            }
            None => self.run_task(task, uploads, reading, ticket, stopwatch).await,
        };
        Ok((answer?, place))
    }

    /// The answer to a match with regions, given its `search` for the left rows.
    async fn run_within(
        self: &Arc<Self>,
        [task, mut search]: [Arc<Task>; 2],
        uploads: Vec<Rows>,
        reading: Reading<'_>,
        ticket: Arc<Ticket>,
        stopwatch: Stopwatch,
    ) -> Result<Answer> {
        let set = self.regions_for(&task, (reading.state, reading.version), &ticket)?.await?;
        let held = ticket.hold_rows(set.bytes()).ok_or_else(|| {
            Error::overloaded("the regions do not fit in your share of the gateway; try again")
        })?;
        let lane = self.view.workers.lane(false).on_behalf_of(&ticket.asker());
        // Of a whole catalog, only the rows that are near some region need leave their nodes.
        if let Query { left: Source::Catalog(_), batch: None, region: None, .. } =
            &task.binding().query
        {
            let (set, whole) = (set.clone(), search);
            let narrow =
                move || set.surroundings().map_or(Ok(whole.clone()), |it| whole.narrowed_to(it));
            search = lane.compute(narrow).await?;
        }
        let is_survey = reading.want == Want::Survey;
        let left = self.run_task(search, uploads, reading, ticket, stopwatch).await?;
        let schema = task.schema().clone();
        let replies = move |_| match is_survey {
            true => left.replies(),
            false => look_up(task, set, left.replies(), lane),
        };
        Ok(Answer::new(schema, replies).holding(held))
    }

    /// The answer to a query that is bound already, whether it came alone or in a statement.
    pub(crate) async fn run_task(
        self: &Arc<Self>,
        task: Arc<Task>,
        uploads: Vec<Rows>,
        Reading { state, version, want, missing }: Reading<'_>,
        ticket: Arc<Ticket>,
        mut stopwatch: Stopwatch,
    ) -> Result<Answer> {
        let headings: Vec<_> = uploads.iter().map(|rows| rows.heading.clone()).collect();
        let intakes = self.intakes(&task.binding().query, &headings, state)?;
        let plan = Plan { task, tiling: state.tiling.clone(), sources: Vec::new() };
        let mut job = self.job(plan, state, ticket);
        let mut uploaded = Vec::new();
        for (table, (rows, intake)) in uploads.into_iter().zip(intakes).enumerate() {
            let incoming = Incoming {
                intake,
                batches: rows.batches,
                table,
                first_place: 0,
                may_be_visit: false,
                asker: job.ticket.asker(),
            };
            uploaded.push(self.upload(incoming, state, &mut job).await?);
        }
        stopwatch.lap("upload");
        let task = job.plan.task.clone();
        for (source, side) in task.binding().query.sources().zip([Side::Left, Side::Right]) {
            job.plan.sources.push(match source {
                Source::Catalog(name) => snapshot(&task, side, name, state, version)?,
                Source::Upload(number) => uploaded[*number].clone(),
            });
        }
        Box::pin(self.scout(&mut job, want, missing)).await?;
        cut_around(missing, &mut job.plan.tiling)?;
        job.plan.prepare_unlimited()?;
        let mut parts = Vec::new();
        for job in self.in_parts(job, want).await? {
            parts.push(self.with_cells(job).await?);
        }
        let schema = task.schema().clone();
        if want == Want::Survey {
            let (job, cells) = parts.remove(0);
            let missing = self.survey(&job, cells).await?;
            let reply = Reply { missing, progress: 1.0, ..Reply::default() };
            return Ok(Answer::new(schema, |_| stream::once(ready(Ok(reply))).boxed()));
        }
        let is_wanted = |cell: &Cell| {
            let next = missing.get(missing.partition_point(|keys| keys.end <= cell.keys().start));
            next.is_none_or(|keys| !keys.contains(&cell.keys().start))
        };
        parts.iter_mut().for_each(|(_, cells)| cells.retain(is_wanted));
        stopwatch.lap("plan");
        let span = tracing::Span::current();
        let cell_count: usize = parts.iter().map(|(_, cells)| cells.len()).sum();
        let log = stream::once(async move {
            stopwatch.lap("answer");
            let timings = stopwatch.finish("skyweave_query_seconds");
            tracing::info!(parent: &span, version = version.0, cells = cell_count, %timings, "answered");
        });
        let (reader, log) = (self.clone(), log.filter_map(|()| ready(None)));
        Ok(Answer::new(schema, move |saving| {
            reader.carry_out_parts(parts, saving).chain(log).boxed()
        }))
    }

    /// The job and its cells. Testing those against a costly region takes a turn, and can be stopped.
    pub(crate) async fn with_cells(&self, job: Job) -> Result<(Job, Vec<Cell>)> {
        if !job.plan.task.binding().query.has_costly_region() {
            let cells = job.plan.cells();
            return Ok((job, cells));
        }
        let abandoned = CancellationToken::new();
        let _when_dropped = abandoned.clone().drop_guard();
        let lane = self.view.workers.lane(false).on_behalf_of(&job.asker());
        lane.compute(move || {
            let cells = job.plan.cells_but(|_| abandoned.is_cancelled());
            Ok((job, cells))
        })
        .await
    }

    /// The version to answer at, and the latest state. The rows of an old version never change, but
    /// only the latest state knows who may see them, whether they have expired, and which keys came later.
    pub(crate) async fn pin(&self, at: Option<Version>) -> Result<(State, Version)> {
        let state = self.view.latest().await?.into_state();
        let version = at.unwrap_or(state.version());
        state.check_version(version)?;
        Ok((self.view.keys.recall_totals(state, version).await?, version))
    }

    /// The same for a query. A match that names a batch is answered at that batch's version.
    async fn pin_query(&self, query: &mut Query, ticket: &Ticket) -> Result<(State, Version)> {
        let (state, version) = self.pin(query.at).await?;
        let state = state.seen_by(ticket.principal.as_ref());
        ticket.note_sources(query.catalogs(), version);
        let Some(key) = &query.batch else { return Ok((state, version)) };
        let Source::Catalog(name) = &query.left else {
            return Err(invalid!("a table has no batches; name a catalog, or leave the batch out"));
        };
        let state = self.view.keys.recall(state, (name, version), &[key]).await?;
        let catalog = state.catalogs.at(name, version)?;
        let own = batch_in(catalog, key)?.version;
        if query.join.is_none() {
            // A saved result is one batch that never changes, and may have had another name then.
            if catalog.layout.is_saved() && own <= version {
                query.batch = None;
                return Ok((state, version));
            }
            let version = version_to_search(&state, (catalog, key), own, query.at)?;
            return Ok((self.view.keys.recall_totals(state, version).await?, version));
        }
        if query.at.is_some_and(|at| at != own) {
            return Err(invalid!(
                "batch '{key}' is matched at its own version, which is {own}; ask for no other"
            ));
        }
        state.check_version(own)?;
        Ok((self.view.keys.recall_totals(state, own).await?, own))
    }

    /// Checks a query and compiles it. If that could take long, it is done in its user's turn.
    pub(crate) async fn bind(
        &self,
        mut query: Query,
        uploads: &[Heading],
        (state, version): (&State, Version),
        want: Want,
        ticket: &Ticket,
    ) -> Result<(Task, Vec<Arc<Intake>>)> {
        if uploads.len() > 2 {
            return Err(invalid!("a query has two sides; send no more tables than that with it"));
        }
        let describe = |query: &Query| {
            let intakes = self.intakes(query, uploads, state)?;
            Ok::<_, skyweave_error::Error>((layouts(query, &intakes, state, version)?, intakes))
        };
        if query.at_epoch.is_none()
            && query.within.is_none()
            && uploads.iter().any(|heading| heading.names.motion.is_of_time())
            && let [left, right] = &describe(&query)?.0[..]
        {
            query.at_epoch = skyweave_query::implied_epoch([left, right])?;
        }
        let (layouts, intakes) = describe(&query)?;
        let binding = Binding {
            is_of_batches: query.batch.is_some(),
            is_for_group: false,
            is_spread: false,
            query,
            layouts,
            is_count: want != Want::Rows,
            pushdown: None,
        };
        let is_slow = binding.is_slow_to_compile() || binding.query.has_costly_region();
        let stop = CancellationToken::new();
        let _stop_if_dropped = stop.clone().drop_guard();
        let compile = move || {
            binding.query.region.iter().try_for_each(Region::check)?;
            Ok((Task::unless_stopped(binding, &stop)?, intakes))
        };
        if !is_slow {
            return compile();
        }
        self.view.workers.lane(false).on_behalf_of(&ticket.asker()).compute(compile).await
    }

    /// A query must be bound and run with one `state`, for its uploads' margins depend on that.
    pub(crate) fn intakes(
        &self,
        query: &Query,
        uploads: &[Heading],
        state: &State,
    ) -> Result<Vec<Arc<Intake>>> {
        let intake = |(number, heading): (usize, &Heading)| {
            let purpose = Purpose::Upload(self.upload_margin(query, number, state)?);
            Intake::new(&heading.schema, &heading.names, purpose).map(Arc::new)
        };
        uploads.iter().enumerate().map(intake).collect()
    }

    /// An upload is cut for one query, so its margin need be no wider than that query reaches.
    /// It has none if that is wider than a new catalog's would be.
    fn upload_margin(&self, query: &Query, number: usize, state: &State) -> Result<Radius> {
        let radii = match &query.join {
            Some(join) if join.keep == Keep::Both => 1.0 + f64::from(join.find == Find::Mutual),
            Some(join) if join.find == Find::Mutual && query.left == Source::Upload(number) => 2.0,
            Some(join) if join.right == Source::Upload(number) => 1.0,
            _ => return Ok(Radius::ZERO),
        };
        let reach_arcsec =
            radii * query.join.as_ref().map_or(0.0, |join| join.radius.angle().arcsec());
        let widest = state.tiling.fitting_margin(self.view.settings.tiling.margin);
        if query.at_epoch.is_some()
            || query.join.as_ref().is_some_and(|join| join.radius == Radius::UNLIMITED)
        {
            return Ok(widest);
        }
        Radius::from_arcsec(if reach_arcsec <= widest.angle().arcsec() {
            reach_arcsec
        } else {
            0.0
        })
    }

    /// Cuts an upload into segments that the job carries, and refines the job's tiling to fit them.
    async fn upload(&self, incoming: Incoming, state: &State, job: &mut Job) -> Result<Snapshot> {
        let scratch = self.sorter.scratch.charged_to(job.ticket.clone());
        let sorted = self.sorter.sort(incoming, &scratch).await?;
        let cuts = self.sorter.cut(&sorted, state, &job.plan.tiling).await?;
        let begin = |group: Range<usize>| {
            let (cuts, scratch, lane) = (cuts.clone(), scratch.share(), sorted.lane.clone());
            async move {
                let bytes: usize = cuts.cuts[group.clone()].iter().map(|cut| cut.bytes).sum();
                let memory = lane.reserve(COPIES_WHILE_BUILDING * bytes).await?;
                let build = move || {
                    group
                        .map(|number| Kept::new(cuts.segment(number)?, scratch.share()))
                        .collect::<Result<Vec<_>>>()
                        .inspect(|_| drop(memory))
                };
                Ok::<_, Error>(start(async move { lane.compute(build).await }))
            }
        };
        let built: Vec<_> = stream::iter(cuts.groups(8 << 20))
            .then(begin)
            .try_buffered(usize::MAX)
            .try_concat()
            .await?;
        self.sorter.confirm(&sorted).await?;
        let (staging, mut index) = (StagingId::fresh(), SegmentIndex::default());
        for ((number, cut), rows) in (0..).zip(&cuts.cuts).zip(built) {
            let id = staging.segment(number);
            index.insert(cut.as_segment(id, Holders::new()));
            job.plan.tiling.refine_to(cut.cell);
            job.uploads.insert(id, rows);
        }
        let mut snapshot = Snapshot { segments: index, ..Snapshot::default() };
        snapshot.shapes.extremes = sorted.seen.extremes.clone();
        Ok(snapshot)
    }
}

/// Makes cells begin and end where the `missing` ranges do, for the gateway that surveyed may have
/// known a finer tiling than this one does.
fn cut_around(missing: &[Range<Key>], tiling: &mut Tiling) -> Result<()> {
    let most_splits = tiling.splits() + MOST_SPLITS_FOR_MISSING;
    for key in missing.iter().flat_map(|keys| [keys.start, keys.end]) {
        tiling.cut_at(key);
        if tiling.splits() > most_splits {
            return Err(invalid!(
                "the missing ranges are far finer than the cells; send those of a survey"
            ));
        }
    }
    Ok(())
}

/// The rows of the catalog called `name` that one side of `task` may read.
pub(crate) fn snapshot(
    task: &Task,
    side: Side,
    name: &str,
    state: &State,
    version: Version,
) -> Result<Snapshot> {
    let catalog = catalog_in(&task.binding().query, name, state, version)?;
    Ok(match (&task.binding().query.batch, side) {
        (Some(key), Side::Left) => {
            let batch = batch_in(catalog, key)?;
            task.check_repeats_receipt(batch, state)?;
            state.catalogs.rows_of_batch(catalog, batch, version)
        }
        _ => state.catalogs.rows_having(catalog, task.ids(side), version),
    })
}

/// The catalog that `query` means by `name`.
fn catalog_in<'a>(
    query: &Query,
    name: &str,
    state: &'a State,
    version: Version,
) -> Result<&'a Catalog> {
    match &query.batch {
        Some(key) => catalog_for_batch(state, name, key, version),
        None => state.catalogs.at(name, version),
    }
}

/// The version at which to read the rows of a batch that came at `own`. Unless one is asked for, that
/// is its own or, once that has expired, the last that has the batch, if that has it as it was stored.
fn version_to_search(
    state: &State,
    (catalog, key): (&Catalog, &str),
    own: Version,
    at: Option<Version>,
) -> Result<Version> {
    let (oldest, retraction) = (state.calendar.horizon, catalog.retraction_of(own));
    let last = retraction.map_or(state.version(), |retraction| Version(retraction.0 - 1));
    let version = at.unwrap_or(if own >= oldest { own } else { last });
    let problem = match retraction {
        Some(retraction) if last < oldest => {
            format!(
                "was retracted at version {retraction}, and the versions that had it have expired"
            )
        }
        Some(retraction) if version > last => {
            format!("was retracted at version {retraction}; ask for version {last}, or for none")
        }
        _ if version < own => format!("came at version {own}; ask for that version, or for none"),
        _ if at.is_none() && !catalog.shows_as_stored(own, version) => format!(
            "came at version {own}, which has expired, and rows have been withdrawn or objects merged since; \
             ask for version {last} to see what it has now. A follower can read the catalog at that version, and follow since then"
        ),
        _ => return Ok(version),
    };
    Err(Error::NotFound(format!("batch '{key}' {problem}")))
}

fn batch_in<'a>(catalog: &'a Catalog, key: &str) -> Result<&'a Batch> {
    catalog.batch(key)?.ok_or_else(|| {
        let name = &catalog.name;
        Error::NotFound(format!(
            "catalog '{name}' has no batch with the key '{key}'; check the key"
        ))
    })
}

/// The layout of each of the query's sources.
pub(crate) fn layouts(
    query: &Query,
    intakes: &[Arc<Intake>],
    state: &State,
    version: Version,
) -> Result<Vec<Arc<Layout>>> {
    let layout = |source: &Source| match source {
        Source::Catalog(name) => {
            Ok(catalog_in(query, name, state, version)?.layout_at(version).clone())
        }
        Source::Upload(number) => match intakes.get(*number) {
            Some(intake) => Ok(intake.layout.clone()),
            None => {
                Err(invalid!("the query names table {number}, which did not come with it; send it"))
            }
        },
    };
    query.sources().map(layout).collect()
}
