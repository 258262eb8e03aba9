//! Counting small segments, and deciding when there are too many.
//!
//! A segment costs every gateway memory, and every query, census and repair time, however few rows
//! it has. Large segments grow only with the data. Small ones grow with the number of batches, so
//! they are bounded, in two accounts:
//!
//! - *Unmerged* segments share their cell with enough others of their catalog to be merged. The
//!   steward pays this debt. Senders are slowed when it grows, and refused when it is at its limit.
//! - *Scattered* segments are the rest, which no merge can remove. Each catalog leaves one in every
//!   cell that it touches, until it has been dropped and has expired.
//!
//! Log segments are in neither account. Each catalog has a limit on the number and the bytes of
//! those, and its senders are slowed and refused in the same way until they have been flushed.
//!
//! A catalog that owes little is never refused for what others owe, so many such catalogs could
//! take the first account past its limit. Whatever is past it therefore uses up the second too.

use std::collections::{BTreeMap, BTreeSet};

use skyweave_ledger::{Catalog, Owner, State};
use skyweave_protocol::Priority;
use skyweave_sky::Cell;

use super::inventory::Totals;
use crate::Upkeep;

/// Segments no larger than this cost more to name and open than to rewrite.
pub(crate) const SMALL_BYTES: u64 = 256 << 10;

/// Merging fewer would rewrite each row too many times.
pub(crate) const FEWEST_MERGED: usize = 4;

/// A query of a cell opens all its segments on one node, however large the cluster is.
const MOST_UNMERGED_IN_A_CELL: usize = 8_000;

/// It may open all their columns too, so a wide catalog has fewer, though always enough to merge.
const MOST_OVERHEAD_BYTES_IN_A_CELL: usize = 512 << 20;
const FEWEST_ALLOWED_IN_A_CELL: usize = 64;

/// Senders are slowed from this part of a limit onwards.
const SLOWED_FROM: f64 = 0.5;

/// Log segments wait for one another only up to this part of their limits. Past the next, flushes no
/// longer give way to visits. So senders are slowed only if flushing cannot keep up at full speed.
const WAITING_UP_TO: f64 = 0.25;
const PRESSING_FROM: f64 = 0.375;

/// A sender's backlog may come as fast as it likes, so it is slowed first, from this part onwards. That
/// keeps the tail below where live batches are slowed, and so its own flushes can go on giving way.
/// See journal/1040-a-backlog-waits-for-its-own-flushes.md.
const BACKLOG_SLOWED_FROM: f64 = 0.3;

/// Past the point where live batches are slowed, it is slowed up to so many times as hard as they can be.
const HARDEST_SLOWING_OF_A_BACKLOG: f64 = 1.5;

/// Each pod holds and flushes a tail of its own, but every gateway must know them all.
const MOST_PODS_COUNTED: usize = 8;

/// More nodes share the work of more segments, so each node adds a hundredth to the limits. But
/// every gateway must know every segment, so nodes beyond these add nothing.
const MOST_NODES_COUNTED: usize = 400;

/// A field of the telescope, or a catalog of one region, touches fewer cells than this, if all
/// those in one place of about a square degree count as one.
const MOST_PLACES_OF_A_COMPACT_BATCH: usize = 1_000;
const ORDER_OF_A_PLACE: u8 = 6;

/// So many take a gateway about 1.5 GiB. Not even a compact batch may add to them.
const MOST_SCATTERED_OF_ANY_KIND: usize = 3_000_000;

/// The small segments of a cluster at some moment.
#[derive(Clone, Default)]
pub(crate) struct Debt {
    by_name: BTreeMap<String, Account>,
    total: Account,
    scattered: usize,
    /// How many log segments there are, and their bytes.
    tails: (usize, u64),
    /// How many names have unmerged segments.
    debtors: usize,
    most_unmerged: usize,
    most_scattered: usize,
}

/// What some catalogs and loads have.
#[derive(Clone, Copy, Default)]
struct Account {
    /// Large and small.
    segments: usize,
    unmerged: usize,
    /// How much of its limit the fullest cell has used.
    fullest_cell: f64,
    /// How much of its limits the tail has used.
    tail: f64,
}

/// How the debt bears on the batches that are sent to one name.
#[derive(Clone, Copy)]
pub(crate) struct Standing {
    /// How much of its limit is used: 0 for none, and 1 or more for all.
    usage: f64,
    /// The same for its tail alone.
    tail: f64,
    scattered: usize,
    /// The unmerged segments of all names that are past the limit, and those not yet counted.
    excess: usize,
    most_scattered: usize,
}

/// Small segments that are on their way to the ledger.
#[derive(Clone, Copy, Default)]
pub(crate) struct Arriving {
    /// For the name in question.
    pub(crate) own: usize,
    /// For all names.
    pub(crate) all: usize,
}

/// The small segments that one batch would add.
#[derive(Clone, Copy, Default)]
pub(crate) struct Addition {
    pub(crate) small: usize,
    is_scattered: bool,
}

/// How many log segments one catalog may have, and how many bytes in them.
#[derive(Clone, Copy)]
pub(crate) struct TailLimits(f64, f64);

/// How much of those limits is used: 0 for none, and 1 or more for all.
#[derive(Clone, Copy)]
pub(crate) struct Backlog(pub(crate) f64);

impl TailLimits {
    pub(crate) fn of(state: &State, upkeep: &Upkeep) -> Self {
        let pods = state.members.pods().iter().len().clamp(1, MOST_PODS_COUNTED) as f64;
        Self(upkeep.most_tail_segments as f64 * pods, upkeep.most_tail_bytes as f64 * pods)
    }

    /// What the whole tail of `catalog` uses.
    pub(crate) fn used_by(self, catalog: &Catalog) -> Backlog {
        self.backlog(catalog.segments.tail().map(|log| (1, log.bytes)))
    }

    /// What some piles of log segments use together, given the count and the bytes of each.
    pub(crate) fn backlog(self, piles: impl Iterator<Item = (usize, u64)>) -> Backlog {
        let (count, bytes) = piles.fold((0, 0), |sum, pile| (sum.0 + pile.0, sum.1 + pile.1));
        Backlog((count as f64 / self.0).max(bytes as f64 / self.1))
    }
}

impl Backlog {
    /// Whether these log segments may wait for more to join them.
    pub(crate) fn may_wait(self) -> bool {
        self.0 <= WAITING_UP_TO
    }

    /// Whether those that were `written_at` this priority must be flushed without giving way to visits.
    pub(crate) fn is_pressing(self, written_at: Priority) -> bool {
        self.0 > if written_at == Priority::High { PRESSING_FROM } else { SLOWED_FROM }
    }
}

impl FromIterator<Cell> for Addition {
    fn from_iter<Cells: IntoIterator<Item = Cell>>(cells: Cells) -> Self {
        let place =
            |cell: Cell| Cell::containing(cell.keys().start, cell.order().min(ORDER_OF_A_PLACE));
        let places: Vec<_> = cells.into_iter().map(place).collect();
        let small = places.len();
        Self {
            small,
            is_scattered: BTreeSet::from_iter(places).len() > MOST_PLACES_OF_A_COMPACT_BATCH,
        }
    }
}

impl Debt {
    /// That of `state`, whose `totals` these are.
    pub(crate) fn count(state: &State, totals: &Totals, upkeep: &Upkeep) -> Self {
        let nodes = state.members.serving().count().min(MOST_NODES_COUNTED);
        let [most_unmerged, most_scattered] =
            [upkeep.most_unmerged, upkeep.most_scattered].map(|most| most + most * nodes / 100);
        let mut debt = Self { most_unmerged, most_scattered, ..Self::default() };
        for owner in cut_by_the_tiling(state) {
            let mut account = Account { segments: owner.segments.count(), ..Account::default() };
            let most_in_a_cell = (MOST_OVERHEAD_BYTES_IN_A_CELL / owner.layout.overhead_bytes())
                .clamp(FEWEST_ALLOWED_IN_A_CELL, MOST_UNMERGED_IN_A_CELL);
            if let Some(small) = totals.small.get(&owner.id) {
                let [scattered, unmerged] = small.scattered_and_unmerged();
                debt.scattered += scattered;
                account.unmerged = unmerged;
                account.fullest_cell =
                    small.most_unmerged_in_a_cell() as f64 / most_in_a_cell as f64;
            }
            let count = owner.segments.tail().len();
            let bytes: u64 = owner.segments.tail().map(|log| log.bytes).sum();
            account.tail = TailLimits::of(state, upkeep).backlog([(count, bytes)].into_iter()).0;
            // The log segments of a dropped catalog wait only to expire.
            if owner.catalog.is_some_and(|catalog| catalog.dropped.is_none()) {
                debt.tails = (debt.tails.0 + count, debt.tails.1 + bytes);
            }
            debt.total.add(account);
            if let Some(name) = owner.name {
                debt.by_name.entry(name.to_owned()).or_default().add(account);
            }
        }
        debt.debtors = debt.by_name.values().filter(|own| own.unmerged > 0).count();
        debt
    }

    pub(crate) fn unmerged(&self) -> usize {
        self.total.unmerged
    }

    pub(crate) fn scattered(&self) -> usize {
        self.scattered
    }

    pub(crate) fn most_scattered(&self) -> usize {
        self.most_scattered
    }

    /// How many log segments wait to be flushed, and their bytes.
    pub(crate) fn tails(&self) -> (usize, u64) {
        self.tails
    }

    /// The names whose senders are slowed or refused.
    pub(crate) fn slowed(&self) -> impl Iterator<Item = &str> {
        let is_slowed = |own: &Account| self.usage(*own, self.total.unmerged) > SLOWED_FROM;
        self.by_name.iter().filter(move |(_, own)| is_slowed(own)).map(|(name, _)| name.as_str())
    }

    /// Whether the segments of `name`, or of a dropped catalog, must be merged as soon as they can be.
    pub(crate) fn is_pressing(&self, name: Option<&str>) -> bool {
        let own = name.and_then(|name| self.by_name.get(name)).copied().unwrap_or_default();
        self.load(own, self.total.unmerged) > SLOWED_FROM
    }

    /// How `name` stands in a `later` state, without counting again. Whatever has been committed
    /// since the count, or is `arriving`, is taken to be small and to be owed in both accounts.
    pub(crate) fn standing(&self, later: &State, name: &str, arriving: Arriving) -> Standing {
        let Arriving { mut own, mut all } = arriving;
        for owner in cut_by_the_tiling(later) {
            all += owner.segments.count();
            own += if owner.name == Some(name) { owner.segments.count() } else { 0 };
        }
        let counted = self.by_name.get(name).copied().unwrap_or_default();
        let own = Account { unmerged: counted.unmerged_at(own), ..counted };
        Standing {
            usage: self.usage(own, self.total.unmerged_at(all)),
            tail: own.tail,
            scattered: self.scattered,
            excess: self.total.unmerged.saturating_sub(self.most_unmerged)
                + all.saturating_sub(self.total.segments),
            most_scattered: self.most_scattered,
        }
    }

    /// Whatever the others owe, a name may have its equal share of half the limit.
    fn usage(&self, own: Account, all_unmerged: usize) -> f64 {
        let share = self.most_unmerged as f64 / (2 * (self.debtors + 1)) as f64;
        let of_its_share = (own.unmerged as f64 / share).max(own.fullest_cell);
        self.load(own, all_unmerged).min(of_its_share).max(own.tail)
    }

    /// A name may owe as much as is left free, so one that floods the cluster leaves half to the rest.
    fn load(&self, own: Account, all_unmerged: usize) -> f64 {
        let of_the_whole = (own.unmerged + all_unmerged) as f64 / self.most_unmerged as f64;
        of_the_whole.max(own.fullest_cell)
    }
}

impl Account {
    fn add(&mut self, other: Self) {
        self.segments += other.segments;
        self.unmerged += other.unmerged;
        self.fullest_cell = self.fullest_cell.max(other.fullest_cell);
        self.tail = self.tail.max(other.tail);
    }

    /// About how many are unmerged, now that there are so many `segments`.
    fn unmerged_at(self, segments: usize) -> usize {
        (self.unmerged + segments).saturating_sub(self.segments)
    }
}

impl Standing {
    /// How hard to slow a batch. For a live one, that is from 0 to 1.
    pub(crate) fn slowing(self, is_backlog: bool) -> f64 {
        let live = ((self.usage - SLOWED_FROM) / (1.0 - SLOWED_FROM)).clamp(0.0, 1.0);
        let backlog = (self.tail - BACKLOG_SLOWED_FROM) / (SLOWED_FROM - BACKLOG_SLOWED_FROM);
        if is_backlog { backlog.clamp(live, HARDEST_SLOWING_OF_A_BACKLOG) } else { live }
    }

    /// Whether no batch is to be taken until some segments have been merged.
    pub(crate) fn is_at_its_limit(self) -> bool {
        self.usage >= 1.0
    }

    /// Whether a batch may bring these small segments, none of which may ever be merged.
    pub(crate) fn has_room_for(self, added: Addition) -> bool {
        Self { scattered: self.scattered + self.excess, ..self }.will_have_room_for(added)
    }

    /// The same, if only the segments count that no merge can remove.
    pub(crate) fn will_have_room_for(self, added: Addition) -> bool {
        let most =
            if added.is_scattered { self.most_scattered } else { MOST_SCATTERED_OF_ANY_KIND };
        added.small == 0 || self.scattered < most
    }
}

/// A saved result's segments are not cut by the tiling, and grow only with its rows.
pub(crate) fn cut_by_the_tiling(state: &State) -> impl Iterator<Item = Owner<'_>> {
    state.catalogs.owners().filter(|owner| !owner.layout.is_saved())
}
