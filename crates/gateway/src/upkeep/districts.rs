//! When log segments are flushed, and by which gateway.
//!
//! A telescope stays on a field for a while, and then moves on. So the log segments of a [district](district_of)
//! of the sky wait until no more come, or until they are many, and are then flushed together, whoever
//! wrote them. A cell gets one large segment, which seldom needs a merge. Districts that have got
//! only a few rows wait longer, and share a flush with the others whose log segments are in their pod.
//!
//! The gateway that wrote the oldest log segment sees to it, which shares the work and takes no
//! agreement. If that one does nothing, the steward and the writers of the next get their turns.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use skyweave_error::Error;
use skyweave_ledger::{Catalog, Segment, State, district_of};
use skyweave_protocol::{Backoff, Priority};
use skyweave_sky::Cell;
use skyweave_store::SegmentId;
use tokio::time::Instant;

use crate::Upkeep;
use crate::view::debt::TailLimits;

/// The districts of one cell wait for each other, so that it gets one segment, unless it is larger than this.
const ORDER_OF_THE_LARGEST_CELL: u8 = 3;

/// With so many log segments or bytes, a district is worth a flush of its own.
const WORTHWHILE_SEGMENTS: usize = 64;
const WORTHWHILE_BYTES: u64 = 4 << 20;

/// It does not wait for more than these. A query there may have to open each log segment.
const ENOUGH_SEGMENTS: usize = 128;
const ENOUGH_BYTES: u64 = 48 << 20;

/// Each log segment of objects that move is read with the tombstones of all the later ones in its place.
/// That grows as the square of their number, so they do not wait once so many cover one cell.
const ENOUGH_LAYERS_OF_OBJECTS: usize = 16;

/// One flush has no more, counting what each column takes besides its values. One node gets them all.
const MOST_BYTES: usize = 64 << 20;

/// A flush needs room for its rows until their log segments are swept. Each time that it finds the
/// disks full, its parts shrink to a quarter, and after so many times they have 256 KiB.
const MOST_SHRINKINGS: u32 = 4;

/// Nor do its footprints have more cells, for each may bring segments. A wide district has half as many.
const MOST_PLACES: usize = 8192;

/// A district is quiet when nothing has come for this part of [`Upkeep::flush_after`]. If it never
/// is, it waits for so many times as long as that.
const PART_UNTIL_QUIET: u32 = 6;
const LONGEST_WAIT: u32 = 2;

/// The next writer gets its turn when a flush has been due for this long.
const SHORTEST_TURN: Duration = Duration::from_secs(10);

const AFTER_A_FAILURE: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(16));

/// A log segment that cannot be read is left out for this long, so that it holds up no others.
const PUT_OFF_FOR: Duration = Duration::from_secs(15);

/// Log segments of one catalog that are due to be flushed, the oldest first.
#[derive(Clone)]
pub(super) struct Due {
    pub(super) catalog: Catalog,
    pub(super) logs: Vec<Segment>,
    /// That of the log segment which made this gateway take them on. A backlog's is low.
    pub(super) written_at: Priority,
    /// How often this gateway has failed to flush the oldest.
    pub(super) failures: u32,
    /// How many of those failures were for want of room.
    refusals: u32,
}

impl Due {
    pub(super) fn new<'a>(catalog: &Catalog, logs: impl Iterator<Item = &'a Segment>) -> Self {
        let mut logs = Vec::from_iter(logs.cloned());
        logs.sort_by_key(|log| log.versions.oldest);
        Self {
            catalog: catalog.clone(),
            logs,
            written_at: Priority::High,
            failures: 0,
            refusals: 0,
        }
    }

    /// The same log segments in even parts, each of which has one set of columns and fits in one
    /// flush. The first has the oldest.
    pub(super) fn in_parts(&self) -> Vec<Self> {
        let (mut logs, mut parts) = (Vec::from_iter(&self.logs), Vec::new());
        logs.sort_by_key(|log| (log.shape != self.logs[0].shape, log.shape));
        let overhead_bytes = self.catalog.layout.overhead_bytes();
        let bytes = |log: &&Segment| log.bytes as usize + overhead_bytes;
        let most_bytes = MOST_BYTES >> (2 * self.refusals.min(MOST_SHRINKINGS));
        for alike in logs.chunk_by(|a, b| a.shape == b.shape) {
            let all: usize = alike.iter().map(bytes).sum();
            let each = all.div_ceil(all.div_ceil(most_bytes).max(1));
            let (mut taken, mut places) = (0, BTreeSet::new());
            let has_room = |log: &&Segment, _: &&Segment| {
                taken += bytes(log);
                places.extend(log.homes().iter().copied());
                let is_full = taken >= each || places.len() >= MOST_PLACES;
                if is_full {
                    (taken, places) = (0, BTreeSet::new());
                }
                !is_full
            };
            for logs in alike.chunk_by(has_room) {
                let (catalog, logs) =
                    (self.catalog.clone(), logs.iter().copied().cloned().collect());
                parts.push(Self { catalog, logs, ..*self });
            }
        }
        parts
    }
}

/// What a gateway remembers about the tails.
#[derive(Default)]
pub(super) struct Waiting {
    /// The log segments that this gateway wrote, and at what priority.
    pub(super) own: BTreeMap<SegmentId, Priority>,
    seen: HashMap<SegmentId, Seen>,
    /// The oldest log segment of each flush that is due, from any gateway, and since when it has been.
    due_since: BTreeMap<SegmentId, Instant>,
}

/// What is known of one log segment.
#[derive(Clone, Copy)]
struct Seen {
    since: Instant,
    district: Cell,
    /// Whether this gateway is flushing it.
    is_under_way: bool,
    /// When it was last found to be unreadable.
    put_off: Option<Instant>,
    failures: u32,
    refusals: u32,
    backoff: Backoff,
}

/// Log segments that would be flushed together.
#[derive(Default)]
struct Pile<'a> {
    logs: Vec<&'a Segment>,
    is_due: bool,
}

impl Pile<'_> {
    fn size(&self) -> (usize, u64) {
        (self.logs.len(), self.logs.iter().map(|log| log.bytes).sum())
    }
}

impl Waiting {
    pub(super) fn put_off(&mut self, log: SegmentId) {
        self.seen.entry(log).and_modify(|seen| seen.put_off = Some(Instant::now()));
    }

    /// Notes that this gateway is no longer flushing `logs`. Any that are left must pause.
    pub(super) fn end(&mut self, logs: &[Segment], errors: &[Error]) {
        for log in logs {
            let Some(seen) = self.seen.get_mut(&log.id) else { continue };
            seen.is_under_way = false;
            if !errors.is_empty() {
                seen.failures += 1;
                seen.refusals += u32::from(errors.iter().any(Error::is_full));
                seen.backoff.fail();
            }
        }
    }

    /// The flushes that this gateway is to begin now. Each is under way until its [end](Self::end).
    pub(super) fn begin(&mut self, state: &State, upkeep: &Upkeep, is_steward: bool) -> Vec<Due> {
        self.look_at(state);
        let (now, patience) = (Instant::now(), upkeep.flush_after);
        let (earlier, mut begun) = (std::mem::take(&mut self.due_since), Vec::new());
        for catalog in state.catalogs.iter() {
            let mut piles = self.piles(state, catalog, patience);
            hurry(&mut piles, TailLimits::of(state, upkeep));
            for Pile { mut logs, .. } in piles.into_iter().filter(|pile| pile.is_due) {
                logs.sort_by_key(|log| log.versions.oldest);
                let since = *earlier.get(&logs[0].id).unwrap_or(&now);
                self.due_since.insert(logs[0].id, since);
                let turn = (now - since).div_duration_f64(patience.max(SHORTEST_TURN)) as usize;
                let own = self.own.get(&logs[turn % logs.len()].id).copied();
                let is_ours = own.is_some() || (is_steward && now - since >= patience);
                let Seen { failures, refusals, backoff, .. } = self.seen[&logs[0].id];
                let is_under_way = logs.iter().any(|log| self.seen[&log.id].is_under_way);
                if is_ours && !is_under_way && backoff.left().is_zero() {
                    for log in &logs {
                        self.seen.entry(log.id).and_modify(|seen| seen.is_under_way = true);
                    }
                    let due = Due::new(catalog, logs.into_iter());
                    begun.push(Due {
                        written_at: own.unwrap_or(due.written_at),
                        failures,
                        refusals,
                        ..due
                    });
                }
            }
        }
        begun.sort_by_key(|due| due.logs[0].versions.oldest);
        begun
    }

    fn look_at(&mut self, state: &State) {
        let new = |log: &Segment| Seen {
            since: Instant::now(),
            district: district_of(log.homes()),
            is_under_way: false,
            put_off: None,
            failures: 0,
            refusals: 0,
            backoff: AFTER_A_FAILURE,
        };
        let tails = || state.catalogs.iter().map(|catalog| catalog.segments.tail());
        let mut all = HashMap::with_capacity(tails().map(|tail| tail.len()).sum());
        let seen = |log: &Segment| self.seen.get(&log.id).copied().unwrap_or_else(|| new(log));
        all.extend(tails().flatten().map(|log| (log.id, seen(log))));
        self.seen = all;
        self.own.retain(|log, _| self.seen.contains_key(log));
    }

    /// The tail of `catalog`, as it would be flushed now.
    fn piles<'a>(&self, state: &State, catalog: &'a Catalog, patience: Duration) -> Vec<Pile<'a>> {
        let (now, mut districts) = (Instant::now(), BTreeMap::<Cell, Pile<'_>>::new());
        for log in catalog.segments.tail() {
            let Seen { district, put_off, .. } = self.seen[&log.id];
            if put_off.is_none_or(|at| now - at >= PUT_OFF_FOR) {
                districts.entry(district).or_default().logs.push(log);
            }
        }
        let mut cells = BTreeMap::<Cell, Pile<'_>>::new();
        for (district, Pile { logs, .. }) in districts {
            let key = district.keys().start;
            let order = state.tiling.home(key).order().max(ORDER_OF_THE_LARGEST_CELL);
            let pile = cells.entry(Cell::containing(key, order.min(district.order()))).or_default();
            pile.is_due |= logs.len() >= ENOUGH_SEGMENTS || are_deep(catalog, &logs);
            pile.logs.extend(logs);
        }
        let waited = |log: &&Segment| now - self.seen[&log.id].since;
        let (mut piles, mut shared) = (Vec::new(), BTreeMap::<_, Pile<'_>>::new());
        for pile in cells.into_values() {
            let waits = || pile.logs.iter().map(waited);
            let is_over = waits().all(|wait| wait >= patience / PART_UNTIL_QUIET)
                || waits().any(|wait| wait >= patience.saturating_mul(LONGEST_WAIT));
            let (count, bytes) = pile.size();
            if pile.is_due || count >= WORTHWHILE_SEGMENTS || bytes >= WORTHWHILE_BYTES {
                piles
                    .push(Pile { is_due: pile.is_due || is_over || bytes >= ENOUGH_BYTES, ..pile });
                continue;
            }
            for log in pile.logs {
                let pod = log.holders.first().map(|holder| state.members.pods().of(holder.node));
                let pile = shared.entry((pod, is_over)).or_default();
                pile.is_due |= is_over && waited(&log) >= patience;
                pile.logs.push(log);
            }
        }
        piles.extend(shared.into_values());
        piles
    }
}

/// Whether these `logs` are of objects that move, and too many of them cover one cell.
fn are_deep(catalog: &Catalog, logs: &[&Segment]) -> bool {
    if !(catalog.is_tallied() || catalog.is_tombstones()) {
        return false;
    }
    let mut cells = Vec::from_iter(logs.iter().flat_map(|log| log.homes()));
    cells.sort_unstable();
    cells.chunk_by(|a, b| a == b).any(|layers| layers.len() >= ENOUGH_LAYERS_OF_OBJECTS)
}

/// Makes the largest of the piles that would wait due, until the others are not too many.
fn hurry(piles: &mut [Pile<'_>], limits: TailLimits) {
    let backlog = |pile: &Pile<'_>| limits.backlog([pile.size()].into_iter());
    let mut waiting = Vec::from_iter(piles.iter_mut().filter(|pile| !pile.is_due));
    waiting.sort_by_cached_key(|pile| backlog(pile).0.to_bits());
    let mut kept = (0, 0);
    for pile in waiting {
        let (count, bytes) = pile.size();
        kept = (kept.0 + count, kept.1 + bytes);
        pile.is_due = !limits.backlog([kept].into_iter()).may_wait();
    }
}
