//! Summing up the cluster from what this gateway knows, and a census now and then, so that watching is little load.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use skyweave_error::Result;
use skyweave_ledger::{Arrival, Catalog, Member, NodeId, Segment, Snapshot, State, Status};
use skyweave_sky::{Cell, Key};
use skyweave_store::{SegmentId, Usage};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use super::inspection::Inspection;
use super::summary::shown_rows;
use crate::Gateway;
use crate::view::census::Census;
use crate::view::roster::Sightings;
use crate::{CatalogOverview, Density, NodeOverview, Overview};

/// A ledger that takes longer has no leader, and the overview is wanted most just then.
pub(crate) const LEDGER_PATIENCE: Duration = Duration::from_secs(2);

/// An overview is shared for so many times as long as it took to sum, within these bounds.
const RESTS_PER_SUM: u32 = 20;
const SHORTEST_REST: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(15);

/// An overview, and until when it will do.
type Shared = (Arc<Overview>, Instant);

/// Each lock goes with its sum, which outlives a caller who gives up. So each takes one thread at most.
#[derive(Default)]
pub(crate) struct Lookout {
    last: Arc<Mutex<Option<Shared>>>,
    mapping: Arc<Mutex<()>>,
    pub(super) inspection: Arc<Inspection>,
}

impl Gateway {
    /// How the cluster is. It may be a few seconds old.
    pub async fn overview(&self) -> Result<Arc<Overview>> {
        let mut last = self.lookout.last.clone().lock_owned().await;
        if let Some((overview, _)) = last.as_ref().filter(|(_, until)| Instant::now() < *until) {
            return Ok(overview.clone());
        }
        let ((state, is_following), absent) =
            tokio::join!(self.best_state(), self.view.roster.ledger.absent_members());
        let census = self.lookout.inspection.census(&self.view, &state).await;
        let (sightings, began) = (self.view.roster.sightings(), Instant::now());
        let sum = move || {
            let overview =
                Arc::new(overview(&state, (&sightings, &census), is_following, absent.len()));
            *last = Some((overview.clone(), Instant::now() + rest_after(began)));
            Ok(overview)
        };
        self.view.workers.in_background(sum).await
    }

    /// The tiling, and about how many rows of `catalog` each cell has. It reads no row.
    pub async fn density(&self, catalog: String) -> Result<Density> {
        let (state, _) = self.best_state().await;
        let alone = self.lookout.mapping.clone().lock_owned().await;
        self.view
            .workers
            .in_background(move || density(&state, &catalog).inspect(|_| drop(alone)))
            .await
    }

    /// A recent state or, if the ledger does not answer, the last that was read. It says which.
    async fn best_state(&self) -> (State, bool) {
        let recent = async { self.view.enrol().await.and(self.view.roster.recent().await) };
        match timeout(LEDGER_PATIENCE, recent).await {
            Ok(Ok(state)) => (state, true),
            _ => (self.view.roster.ledger.known(), false),
        }
    }
}

/// For how long a sum that `began` then, and has just ended, is shared.
pub(super) fn rest_after(began: Instant) -> Duration {
    (RESTS_PER_SUM * began.elapsed()).clamp(SHORTEST_REST, LONGEST_REST)
}

fn overview(
    state: &State,
    (sightings, census): (&Sightings, &Census),
    is_following: bool,
    absent_ledger_members: usize,
) -> Overview {
    let members = &state.members;
    let describe = |(node, member): (NodeId, &Member)| NodeOverview {
        name: member.name.clone(),
        rack: member.rack.clone(),
        status: members.status(node),
        usage: usage(member, sightings),
        rows: 0,
    };
    let mut nodes: Vec<_> = members.iter().map(describe).collect();
    let (mut segments, mut endangered_segments, mut lost) = (0, 0, HashSet::new());
    for (_, segment) in state.catalogs.segments() {
        let mut having = members.having(&segment.holders);
        having.iter().for_each(|node| nodes[node.0 as usize].rows += u64::from(segment.rows()));
        having.retain(|node| {
            nodes[node.0 as usize].usage.is_some() && !census.lacks(*node, segment.id)
        });
        segments += 1;
        endangered_segments += u64::from(!members.is_safe(&having));
        lost.extend(having.is_empty().then_some(segment.id));
    }
    nodes.retain(|node| node.status != Status::Left);
    let mut catalogs: Vec<_> =
        state.catalogs.listed().filter_map(|catalog| catalog_overview(catalog, &lost)).collect();
    catalogs.sort_unstable_by(|a, b| a.name.cmp(&b.name));
    let saved = state.catalogs.iter().filter(|catalog| catalog.layout.is_saved());
    let saved = BTreeSet::from_iter(saved.map(|result| result.name.clone()));
    let is_withdrawn = |arrival: &&Arrival| {
        let catalog = state.catalogs.get(&arrival.catalog);
        catalog.is_none_or(|of| !of.is_in(arrival.version) || of.is_retracted(arrival.version))
    };
    Overview {
        version: state.version(),
        now: state.calendar.now,
        is_following,
        absent_ledger_members,
        nodes,
        catalogs,
        saved: saved.into_iter().collect(),
        cells: state.tiling.cells(|_| true).count() as u64,
        segments,
        endangered_segments,
        unreachable_segments: lost.len() as u64,
        tonight: state.tonight.clone(),
        withdrawn: state.tonight.iter().filter(is_withdrawn).map(|of| of.version).collect(),
    }
}

fn usage(member: &Member, sightings: &Sightings) -> Option<Usage> {
    let greeting = sightings.get(&member.address)?.answer.as_ref().ok()?;
    (greeting.disk == member.disk).then_some(greeting.usage)
}

fn catalog_overview(catalog: &Catalog, lost: &HashSet<SegmentId>) -> Option<CatalogOverview> {
    let [_, ra, dec] = catalog.layout.role_names()?;
    let mut unreachable: Vec<Range<Key>> = Vec::new();
    let lost = homes(catalog).filter(|segment| lost.contains(&segment.id));
    // A cell comes before those that it contains.
    for keys in BTreeSet::from_iter(lost.flat_map(Segment::homes)).into_iter().map(|of| of.keys()) {
        let before = unreachable.pop_if(|last| last.end >= keys.start).unwrap_or(keys.clone());
        unreachable.push(before.start..before.end.max(keys.end));
    }
    Some(CatalogOverview {
        name: catalog.name.clone(),
        position_columns: [ra, dec].map(String::from),
        version: catalog.last_changed(),
        rows: shown_rows(catalog),
        unreachable,
    })
}

/// The segments that may have rows of the latest version at home.
fn homes(catalog: &Catalog) -> impl Iterator<Item = &Segment> {
    let is_retracted = |segment: &Segment| {
        !segment.versions.is_mixed() && catalog.is_retracted(segment.versions.oldest)
    };
    let is_gone =
        move |segment: &Segment| segment.sifted.gone_by.is_some() || is_retracted(segment);
    catalog.segments.iter().filter(move |segment| segment.home_rows > 0 && !is_gone(segment))
}

/// The ledger knows how many rows are retracted or hidden, but not which merged segment has them. So those that
/// may have some share the rows that the others leave.
fn rows_shown_by_segment(
    catalog: &Catalog,
    latest: Snapshot,
) -> impl Iterator<Item = (&Segment, f64)> {
    let (mut whole, mut mixed) = (Vec::new(), Vec::new());
    for segment in homes(catalog) {
        let sized = (segment, f64::from(segment.committed_rows()));
        match latest.retracted_among(segment.versions)[..] {
            [] if !catalog.has_tombstones() => whole.push(sized),
            [gone] if gone.shared_with(segment.versions) == Some(segment.versions) => {}
            _ => mixed.push(sized),
        }
    }
    let sum = |sized: &[(&Segment, f64)]| sized.iter().map(|(_, rows)| rows).sum::<f64>();
    let share = (shown_rows(catalog) as f64 - sum(&whole)).max(0.0) / sum(&mixed).max(1.0);
    whole.into_iter().chain(mixed.into_iter().map(move |(segment, rows)| (segment, rows * share)))
}

fn density(state: &State, name: &str) -> Result<Density> {
    let catalog = state.catalogs.at(name, state.version())?;
    catalog.check_has_positions()?;
    let mut totals: BTreeMap<Cell, f32> = BTreeMap::new();
    for (segment, rows) in
        rows_shown_by_segment(catalog, state.catalogs.rows_at(catalog, state.version()))
    {
        for &home in segment.homes() {
            // The footprint of a log segment may be finer than the tiling.
            let whole = home.min(state.tiling.home(home.keys().start));
            *totals.entry(whole).or_default() += rows as f32 / segment.homes().len() as f32;
        }
    }
    let cells: Vec<Cell> = state.tiling.cells(|_| true).collect();
    let mut rows = vec![0.0; cells.len()];
    for (whole, total) in totals {
        let first = cells.partition_point(|cell| cell.keys().end <= whole.keys().start);
        let each = cells[first..].iter().zip(&mut rows[first..]);
        for (cell, rows) in each.take_while(|(cell, _)| whole.contains(**cell)) {
            *rows += total / 4_f32.powi((cell.order() - whole.order()).into());
        }
    }
    let orders = cells.iter().map(|cell| cell.order()).collect();
    Ok(Density { version: state.version(), total_rows: shown_rows(catalog), orders, rows })
}
