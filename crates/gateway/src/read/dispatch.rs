//! Carrying out a plan: sharing its cells among the nodes, and asking for no more than is read.

use std::collections::HashMap;
use std::iter::once;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::TryFutureExt;
use futures::stream::{BoxStream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Members, NodeId, State};
use skyweave_protocol::Reply;
use skyweave_query::{Assignment, Backlog, PIECE_BYTES, Piece, Plan, Portion, Unit, schedule};
use skyweave_runtime::peers::PATIENCE;
use skyweave_runtime::shelf::Kept;
use skyweave_runtime::turns::Asker;
use skyweave_runtime::workers::start;
use skyweave_sky::{Cell, EVERY_KEY};
use skyweave_store::{SegmentId, batch_bytes};
use tokio::task::yield_now;
use tokio::time::Instant;

use super::Reader;
use super::carrying::Uploaded;
use super::saving::Saving;
use crate::sharing::{Room, Ticket, Window};
use crate::view::leases::Lease;

/// More pieces of rows than this would only queue for the gateway's link.
const MOST_PIECES_OF_ROWS: usize = 48;

/// Sharing out this many takes less time than waiting for a core may.
const FEW_CELLS: usize = 512;

/// A plan takes this much for each of its cells, until it is carried out.
const BYTES_PER_CELL: usize = 2 * size_of::<Portion>();

/// Visits take their turns on a node as they come. Those that are still being matched after this long
/// take theirs as another user would, so that one endless visit leaves the rest half of each core.
const TIME_OF_A_QUICK_RECEIPT: Duration = Duration::from_secs(1);

/// A plan, with what it takes to carry it out.
pub(crate) struct Job {
    pub(crate) plan: Plan,
    pub(crate) members: Arc<Members>,
    pub(crate) uploads: HashMap<SegmentId, Arc<Kept>>,
    pub(crate) ticket: Arc<Ticket>,
    /// Set if the nodes are to store their pieces.
    pub(crate) saving: Option<Arc<Saving>>,
    /// Known once its cells have been weighed.
    expected_time: OnceLock<Duration>,
    began: Instant,
    _lease: Arc<Lease>,
}

impl Job {
    /// Whose turns its work takes, and how large it is.
    pub(crate) fn asker(&self) -> Asker {
        let expected_time = self.expected_time.get().copied().unwrap_or_default();
        let mut asker = Asker { expected_time, ..self.ticket.asker() };
        if self.plan.task.is_receipt() && self.began.elapsed() > TIME_OF_A_QUICK_RECEIPT {
            asker.user = "(slow visits)".into();
        }
        asker
    }

    /// A job for one step of this one, whose plan reads the same state.
    pub(crate) fn step(&self, plan: Plan, uploads: HashMap<SegmentId, Arc<Kept>>) -> Self {
        let (members, ticket, _lease) =
            (self.members.clone(), self.ticket.clone(), self._lease.clone());
        let (saving, expected_time) = Default::default();
        Self { plan, members, uploads, ticket, saving, expected_time, began: self.began, _lease }
    }

    /// The same job, whose pieces the nodes store for `saving` if they can as they are.
    pub(crate) fn storing_for(self, saving: Option<Arc<Saving>>) -> Self {
        Self { saving: saving.filter(|saving| saving.takes(self.plan.task.schema())), ..self }
    }
}

/// The units of one request.
struct Bundle {
    units: Vec<Unit>,
    /// What the backlog handed out. Units without go to the least busy node that has them.
    assignment: Option<Assignment>,
}

impl From<Vec<Unit>> for Bundle {
    fn from(units: Vec<Unit>) -> Self {
        Self { units, assignment: None }
    }
}

impl Reader {
    /// A job whose segments, as `state` has them, stay where they are for as long as it lives.
    pub(crate) fn job(&self, plan: Plan, state: &State, ticket: Arc<Ticket>) -> Job {
        let (members, uploads) = (state.members.clone(), HashMap::new());
        let (expected_time, _lease) = (OnceLock::new(), self.view.roster.lease(state).into());
        Job {
            plan,
            members,
            uploads,
            ticket,
            saving: None,
            expected_time,
            began: Instant::now(),
            _lease,
        }
    }

    /// The answer for the left rows of `cells`.
    pub(crate) fn dispatch(
        self: &Arc<Self>,
        job: Job,
        cells: Vec<Cell>,
    ) -> BoxStream<'static, Result<Reply>> {
        let mut width = 2 * self.view.workers.cores().max(job.members.iter().len());
        let sends_rows = !job.plan.task.binding().is_count && job.saving.is_none();
        if sends_rows {
            width = width.min(MOST_PIECES_OF_ROWS);
        }
        // The pieces of a receipt have sizes that are known beforehand.
        let is_guessed = sends_rows && !job.plan.task.is_receipt();
        let window = Arc::new(job.ticket.window(if is_guessed { PIECE_BYTES } else { 0 }));
        let (reader, job) = (self.clone(), Arc::new(job));
        let replies = async move {
            let region = job.plan.task.binding().query.region.as_ref();
            let region_bytes = region.map_or(0, |region| region.bytes_in(once(EVERY_KEY)));
            let planned = job.ticket.hold_plan(cells.len() * BYTES_PER_CELL + region_bytes)?;
            let backlog = reader.backlog(&job, cells, width).await?;
            job.expected_time.get_or_init(|| backlog.expected_time());
            let backlog = Arc::new(Mutex::new(backlog));
            let bundles = reader.bundles(&job, &backlog);
            let begin = move |bundle| reader.clone().begin(job.clone(), window.clone(), bundle);
            let reply = move |(Piece { batches, rows, .. }, room): (Piece, Room)| {
                let _held = &planned;
                let progress = backlog.lock().progress();
                room.until_taken(Reply { batches, rows, progress, ..Reply::default() })
            };
            Ok::<_, Error>(schedule(bundles, width, begin).map_ok(reply).try_flatten())
        };
        replies.try_flatten_stream().boxed()
    }

    async fn backlog(
        self: &Arc<Self>,
        job: &Arc<Job>,
        cells: Vec<Cell>,
        width: usize,
    ) -> Result<Backlog> {
        let (reader, planned) = (self.clone(), job.clone());
        let is_small =
            cells.len() <= FEW_CELLS && !job.plan.task.binding().query.has_costly_region();
        let least_cost = self.view.settings.limits.least_request_cost;
        let plan = move || {
            let portions = planned.plan.portions(&cells, width, least_cost, &planned.members);
            Ok(Backlog::new(portions, width, least_cost, |node| reader.load_of(&planned, node)))
        };
        if is_small {
            plan()
        } else {
            let lane = self.view.workers.lane(job.plan.task.is_receipt());
            lane.on_behalf_of(&job.ticket.asker()).compute(plan).await
        }
    }

    /// How many requests of this gateway's `node` has, unless it is silent.
    fn load_of(&self, job: &Job, node: NodeId) -> Option<usize> {
        let peer = self.view.roster.peer(&job.members, node).ok()?;
        (!peer.is_suspect(PATIENCE)).then(|| peer.calls())
    }

    /// The backlog's units, which are planned only when a request is due.
    fn bundles(
        self: &Arc<Self>,
        job: &Arc<Job>,
        backlog: &Arc<Mutex<Backlog>>,
    ) -> impl Iterator<Item = Bundle> + use<> {
        let (reader, job, backlog) = (self.clone(), job.clone(), backlog.clone());
        let bundles = std::iter::from_fn(move || {
            let mut efforts = job.saving.as_ref().map(|saving| saving.efforts.lock());
            let is_silent = |node| reader.load_of(&job, node).is_none();
            let assignment = backlog.lock().take(is_silent, efforts.as_deref_mut())?;
            drop(efforts);
            let (job, mut cells) = (job.clone(), assignment.cells.clone().into_iter());
            let is_lone = cells.len() == 1;
            let bundles = std::iter::from_fn(move || match is_lone {
                true => cells.next().map(|cell| job.plan.bundles(cell)),
                false => (cells.len() > 0).then(|| vec![job.plan.first_units(&mut cells)]),
            });
            let mut assignment = Some(assignment);
            Some(
                bundles.flatten().map(move |units| Bundle { units, assignment: assignment.take() }),
            )
        });
        bundles.flatten().filter(|bundle| !bundle.units.is_empty())
    }

    /// Waits for memory for a request and for its piece, and then sets the request going.
    async fn begin(
        self: Arc<Self>,
        job: Arc<Job>,
        window: Arc<Window>,
        bundle: Bundle,
    ) -> impl Future<Output = Result<(Piece, Room)>> {
        let (task, units) = (&job.plan.task, &bundle.units);
        if task.binding().has_no_radius() {
            // Naming so many segments takes time. Others get their turn, and the call may end here.
            yield_now().await;
        }
        let uploads = Uploaded::named_by(units, &job);
        let piece_bytes = if task.is_receipt() { task.piece_bytes(units) } else { 0 };
        let room = window
            .room(task.binding().request_bytes(units) + uploads.moving_bytes() + piece_bytes)
            .await;
        start(self.answer(job, window, bundle, uploads, room))
    }

    async fn answer(
        self: Arc<Self>,
        job: Arc<Job>,
        window: Arc<Window>,
        Bundle { units, assignment }: Bundle,
        uploads: Uploaded,
        room: Room,
    ) -> Result<(Piece, Room)> {
        let mut piece = if uploads.travels() {
            self.send(&job, units, assignment, self.load(uploads).await?).await?
        } else {
            self.answer_here(&job, units, uploads).await?
        };
        job.saving.iter().for_each(|saving| saving.accept(&mut piece));
        let room = window.fit(room, piece.batches.iter().map(batch_bytes).sum());
        if piece.rows == 0 && !piece.rest.is_empty() {
            window.expect_whole_pieces();
        }
        Ok((piece, room))
    }
}
