//! When log segments are flushed, and by which gateway.
//!
//! All the log segments of a *district* of the sky are flushed together, whoever wrote them. A cell
//! then gets one segment and not one from each gateway, and so seldom needs a merge. The gateway that
//! wrote the oldest sees to it, which shares the work and takes no agreement. If that one does
//! nothing, the writers of the next get their turns, and at last the steward.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use skyweave_ledger::{Catalog, OwnerId, Segment, State};
use skyweave_sky::Cell;
use skyweave_store::SegmentId;
use tokio::time::Instant;

/// A cell of this order is about 30 degrees wide, so few of a telescope's fields lie in two.
const ORDER_OF_A_DISTRICT: u8 = 1;

/// A district does not wait for more log segments or bytes than this. Every match near them opens each.
const ENOUGH_SEGMENTS: usize = 128;
const ENOUGH_BYTES: u64 = 32 << 20;

/// No district waits while its catalog has so many in all.
const ENOUGH_IN_ALL: usize = 1024;

/// One flush has no more, counting what each column takes besides its values. A node may get them all.
const MOST_BYTES: usize = 64 << 20;

/// The steward takes over a log segment that has waited this many times as long as it should have.
const PATIENCE_WITH_OTHERS: u32 = 3;

/// The next writer gets its turn when a district has seen no flush for this long.
const SHORTEST_TURN: Duration = Duration::from_secs(10);

/// A log segment that cannot be read is left out for this long, so that it holds up no others.
const PUT_OFF_FOR: Duration = Duration::from_secs(15);

/// A catalog and a part of the sky.
pub(super) type District = (OwnerId, Cell);

/// Log segments of one catalog that are to be flushed together.
#[derive(Clone)]
pub(super) struct Flush {
    pub(super) catalog: Catalog,
    pub(super) logs: Vec<Segment>,
    /// Whether more are due than one flush can take.
    pub(super) is_behind: bool,
}

impl Flush {
    /// The first of `logs`, and as many others with the same columns as fit.
    pub(super) fn of(catalog: &Catalog, mut logs: Vec<&Segment>) -> Self {
        let shape = logs.first().map(|log| log.shape);
        logs.retain(|log| Some(log.shape) == shape);
        let (overhead_bytes, mut bytes) = (catalog.layout.overhead_bytes(), 0);
        let fits = |log: &&&Segment| {
            let has_room = bytes < MOST_BYTES;
            bytes += log.bytes as usize + overhead_bytes;
            has_room
        };
        let taken = Vec::from_iter(logs.iter().take_while(fits).map(|&log| log.clone()));
        Self { catalog: catalog.clone(), is_behind: taken.len() < logs.len(), logs: taken }
    }
}

/// What a gateway remembers about the tails.
#[derive(Default)]
pub(super) struct Waiting {
    /// The log segments that this gateway wrote.
    pub(super) own: BTreeSet<SegmentId>,
    /// When each log segment was first seen.
    since: BTreeMap<SegmentId, Instant>,
    /// Those that could not be read, and when.
    unreadable: BTreeMap<SegmentId, Instant>,
    fronts: BTreeMap<District, Front>,
}

/// The oldest log segment of a district.
#[derive(Clone, Copy)]
struct Front {
    log: SegmentId,
    /// When it became the oldest.
    since: Instant,
    /// Whether this gateway, as the steward, has taken over the district's overdue log segments.
    is_taken_over: bool,
}

impl Waiting {
    pub(super) fn put_off(&mut self, log: SegmentId) {
        self.unreadable.insert(log, Instant::now());
    }

    /// Notes that another gateway was first to flush in `district`, and so needs no help.
    pub(super) fn give_back(&mut self, district: District) {
        self.fronts.entry(district).and_modify(|front| front.is_taken_over = false);
    }

    /// The flushes that are due from this gateway, if log segments are to wait for `patience`.
    pub(super) fn due(
        &mut self,
        state: &State,
        patience: Duration,
        is_steward: bool,
    ) -> Vec<(District, Flush)> {
        let now = Instant::now();
        let logs = state.catalogs.iter().flat_map(|catalog| catalog.segments.tail());
        self.since = logs.map(|log| (log.id, *self.since.get(&log.id).unwrap_or(&now))).collect();
        self.own.retain(|log| self.since.contains_key(log));
        self.unreadable.retain(|_, at| now - *at < PUT_OFF_FOR);

        let (earlier, mut due) = (std::mem::take(&mut self.fronts), Vec::new());
        let cell_of = |log: &Segment| Cell::containing(log.cell.keys().start, ORDER_OF_A_DISTRICT);
        for catalog in state.catalogs.iter() {
            let tail = catalog.segments.tail().filter(|log| !self.unreadable.contains_key(&log.id));
            // They are in order of cell.
            let mut tail = Vec::from_iter(tail);
            let is_long = tail.len() >= ENOUGH_IN_ALL;
            for logs in tail.chunk_by_mut(|a, b| cell_of(a) == cell_of(b)) {
                logs.sort_by_key(|log| log.versions.oldest);
                let (district, log) = ((catalog.id(), cell_of(logs[0])), logs[0].id);
                let new = Front { log, since: now, is_taken_over: false };
                let mut front = *earlier.get(&district).unwrap_or(&new);
                if front.log != log {
                    (front.log, front.since) = (log, now);
                }
                let (waited, stalled) = (now - self.since[&log], now - front.since);
                front.is_taken_over = is_steward
                    && waited >= patience.saturating_mul(PATIENCE_WITH_OTHERS)
                    && (front.is_taken_over || stalled >= patience);
                self.fronts.insert(district, front);

                let turn = stalled.div_duration_f64(patience.saturating_mul(2).max(SHORTEST_TURN));
                let is_ours = self.own.contains(&logs[turn as usize % logs.len()].id);
                let is_due = waited >= patience
                    || is_long
                    || logs.len() >= ENOUGH_SEGMENTS
                    || logs.iter().map(|log| log.bytes).sum::<u64>() >= ENOUGH_BYTES;
                if is_due && (is_ours || front.is_taken_over) {
                    due.push((district, Flush::of(catalog, logs.to_vec())));
                }
            }
        }
        due.sort_by_key(|(_, flush)| flush.logs[0].versions.oldest);
        due
    }
}
