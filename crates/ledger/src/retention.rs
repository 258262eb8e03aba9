//! Keeping a catalog's batches for a while, and then retracting them.
//!
//! Batches come of age in the order of their versions. So one small record, a [`Lapse`], says that all
//! of them up to some version are retracted, and costs a follower the same however many those are.

use std::sync::Arc;
use std::time::Duration;

use imbl::Vector;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};

use crate::{Catalog, Catalogs, Level, OwnerId, PackedMap, Record, State, Time, Version};

/// For how long a catalog keeps its batches, and which of them that has retracted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Retention {
    /// A batch is retracted at this age. Without it, batches stay.
    pub span: Option<Duration>,
    /// The version that last set that.
    changed: Version,
    /// In order, each with all that the earlier ones have.
    lapses: Vector<Lapse>,
    /// The `at` of each lapse that has been [joined](Self::expire) with a later one, by its `through`.
    #[serde(default)]
    joined: PackedMap<Version, Version>,
}

/// All the batches that a catalog's retention had retracted by some version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lapse {
    /// That version.
    pub at: Version,
    /// The version of the last of those batches. No earlier one is left.
    pub through: Version,
    /// How many batches the catalog has had up to that one.
    passed: u64,
    /// How many rows they have, less those that they have hidden.
    passed_rows: u64,
    /// How many of them had not been retracted already.
    pub batches: u64,
    /// How many rows those have.
    pub rows: u64,
}

/// A gateway's word that a catalog's oldest batches have come of age.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Aged {
    /// The catalog.
    pub owner: OwnerId,
    /// This is void if its retention has been set since this version.
    as_of: Version,
    /// The version of the last of those batches.
    pub through: Version,
    /// How many batches the catalog has had up to that one.
    batches: u64,
    /// How many rows they have, less those that they have hidden.
    rows: u64,
}

impl Aged {
    /// A page of a catalog's history has whole versions, so none may retract many more batches than this.
    pub const MOST_BATCHES: usize = 4096;

    /// The batches of `catalog` up to the `last` are older than it keeps them.
    pub fn new(catalog: &Catalog, last: &Record) -> Self {
        Self {
            owner: catalog.id(),
            as_of: catalog.retention.changed,
            through: last.batch.version,
            batches: last.before.batches + 1,
            rows: (last.before.rows.saturating_add(last.batch.fingerprint.rows))
                .saturating_sub(last.batch.hidden.rows),
        }
    }
}

impl Retention {
    /// The span of so many `days`.
    pub fn span_of(days: f64) -> Result<Duration> {
        let span = Duration::try_from_secs_f64(days * 86_400.0).ok().filter(|of| !of.is_zero());
        span.ok_or_else(|| {
            invalid!("batches cannot be kept for {days} days; give a number above 0")
        })
    }

    /// The span in days.
    pub fn days(&self) -> Option<f64> {
        self.span.map(|span| span.as_secs_f64() / 86_400.0)
    }

    /// What it has retracted so far. All of that is zero if it is nothing.
    pub fn lapsed(&self) -> Lapse {
        self.lapses.back().copied().unwrap_or_default()
    }

    /// The same as of `version`. For one that has expired, this may be less than it was.
    pub fn lapsed_by(&self, version: Version) -> Lapse {
        let last = self.count_while(|lapse| lapse.at <= version).checked_sub(1);
        last.map(|place| self.lapses[place]).unwrap_or_default()
    }

    /// The first lapse after `version`.
    pub fn first_after(&self, version: Version) -> Option<Lapse> {
        self.lapses.get(self.count_while(|lapse| lapse.at <= version)).copied()
    }

    /// The version at which it retracted `batch`, if it has.
    pub fn retraction_of(&self, batch: Version) -> Option<Version> {
        let at = self.lapses.get(self.count_while(|lapse| lapse.through < batch))?.at;
        Some(self.joined.range(batch..).next().map_or(at, |(_, joined)| joined.min(at)))
    }

    /// The last batch that it had retracted by `version`, even if that has expired, or else 0.
    pub fn last_retracted_by(&self, version: Version) -> Version {
        let mut last = self.lapsed_by(version).through;
        // Batches lapse in order, so this halves the range in which the last of them may lie.
        let mut end = self.joined.last().map_or(last, |(through, _)| through);
        while last < end {
            let middle = Version(last.0.midpoint(end.0) + 1);
            match self.joined.range(middle..).next() {
                Some((through, at)) if at <= version => last = through,
                _ => end = Version(middle.0 - 1),
            }
        }
        last
    }

    fn count_while(&self, is_early: impl Fn(&Lapse) -> bool) -> usize {
        let order = |lapse: &Lapse| true.cmp(&is_early(lapse)).then(std::cmp::Ordering::Less);
        self.lapses.binary_search_by(order).unwrap_or_else(|count| count)
    }

    /// Nobody can ask for the versions before `horizon`, so lapses up to there are joined while they fit in a page.
    /// From level 2 on, a few bytes still say when each of those was.
    pub(crate) fn expire(self: &mut Arc<Self>, horizon: Version, level: Level) {
        if self.count_while(|lapse| lapse.at <= horizon) < 2 {
            return;
        }
        let (mut kept, mut joined, mut passed) = (Vector::new(), self.joined.clone(), 0);
        let mut lapses = self.lapses.iter().copied().peekable();
        while let Some(lapse) = lapses.next() {
            let takes_it_in = |next: &Lapse| {
                next.at <= horizon && next.passed - passed <= Aged::MOST_BATCHES as u64
            };
            if !lapses.peek().is_some_and(takes_it_in) {
                passed = lapse.passed;
                kept.push_back(lapse);
            } else if level >= Level::SECOND {
                joined.insert(lapse.through, lapse.at);
            }
        }
        let retention = Arc::make_mut(self);
        (retention.lapses, retention.joined) = (kept, joined);
    }
}

impl State {
    /// When `catalog` was restored from a back-up, unless it has had a batch or been given a retention since.
    /// A copy leaps as a restored store does, but that does not count.
    pub fn unused_since_restore(&self, catalog: &Catalog) -> Option<Time> {
        let restored = self.restored_from?.version;
        let Catalogs { timeline, leaps, .. } = &self.catalogs;
        let is_unused = catalog.totals().last.max(catalog.retention.changed) <= restored;
        timeline.time_of_leap(leaps.count_after(restored)).filter(|_| is_unused)
    }
}

impl Catalog {
    /// The first version without `batch`, if that has been retracted in any way.
    pub fn retraction_of(&self, batch: Version) -> Option<Version> {
        self.retracted.get(&batch).or_else(|| self.retention.retraction_of(batch))
    }

    /// Whether it has been.
    pub fn is_retracted(&self, batch: Version) -> bool {
        self.retracted.contains_key(&batch)
            || self.retention.lapses.back().is_some_and(|last| batch <= last.through)
    }

    /// Whether any batch was retracted after the version `then`, and by `now`.
    pub(crate) fn has_retracted_between(&self, then: Version, now: Version) -> bool {
        self.retracted_after(then).next().is_some_and(|(at, _)| at <= now)
            || self.retention.first_after(then).is_some_and(|lapse| lapse.at <= now)
    }

    fn lapse(&mut self, aged: &Aged, at: Version, level: Level) {
        let last = self.retention.lapsed();
        if level >= Level::SECOND {
            self.hiding.note_lapsed(last.through, aged.through);
        }
        let [by_them, of_them] = self.hiding.forget_through(aged.through);
        let mut rows = (aged.rows + by_them).saturating_sub(last.passed_rows + of_them);
        // The batches that were retracted by name are counted already.
        let mut batches = aged.batches - last.passed;
        for (_, withdrawn) in self.withdrawn.range(Version(last.through.0 + 1)..=aged.through) {
            (batches, rows) = (batches - 1, rows.saturating_sub(withdrawn.rows));
        }
        self.sizes.iter_mut().for_each(|sizes| sizes.retract_through(aged.through, rows));
        Arc::make_mut(&mut self.retention).lapses.push_back(Lapse {
            at,
            through: aged.through,
            passed: aged.batches,
            passed_rows: aged.rows,
            batches: last.batches + batches,
            rows: last.rows + rows,
        });
    }
}

impl Catalogs {
    /// Sets for how long the catalog that was called `name` at `as_of` keeps its batches.
    ///
    /// An attempt that lingers must not undo a later change. So even one that changes nothing takes a
    /// version, and voids those from before it.
    pub(crate) fn retain(
        &mut self,
        name: &str,
        span: Option<Duration>,
        as_of: Version,
    ) -> Result<Version> {
        self.check_objects_last(name, None, self.version)?;
        let catalog = self.at(name, as_of)?;
        if catalog.layout.is_saved() {
            return Err(invalid!(
                "'{name}' is a saved result, which has no batches to retract; drop it instead"
            ));
        }
        let (id, changed) = (catalog.id(), catalog.retention.changed);
        if changed > as_of && span == catalog.retention.span {
            return Ok(changed);
        }
        if changed > as_of || catalog.dropped.is_some() {
            return Err(Error::outdated(format!("'{name}' has changed meanwhile; ask again")));
        }
        let version = self.next_version();
        let retention = Arc::make_mut(&mut self.by_creation[&id].retention);
        (retention.span, retention.changed) = (span, version);
        Ok(version)
    }

    pub(crate) fn retract_aged(&mut self, aged: &Aged, level: Level) -> Result<()> {
        let catalog = self.with_id(aged.owner).filter(|catalog| catalog.dropped.is_none());
        let Some(Catalog { retention, .. }) =
            catalog.filter(|of| of.retention.changed == aged.as_of)
        else {
            return Err(Error::conflict(
                "the catalog has been dropped, or given another retention",
            ));
        };
        if aged.through > retention.lapsed().through {
            let at = self.next_version();
            self.by_creation[&aged.owner].lapse(aged, at, level);
        }
        Ok(())
    }
}
