//! The direct route's first half: deciding where each cell of a visit goes, without seeing a row.

use std::collections::BTreeMap;
use std::sync::Arc;

use skyweave_batch::heading_bytes;
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Catalog, Find, Match, Members, NodeId, Nodes, Segment, Snapshot, State};
use skyweave_protocol::{
    Access, Brief, Chart, Hints, MOST_ROWS_OF_A_VISIT, Order, Outline, Patience, Route, Seal, Visit,
};
use skyweave_query::{Plan, Task};
use skyweave_sky::{Cell, Tiling, TilingPolicy};
use skyweave_store::StagingId;

use super::Writer;
use super::admit::check_batch;
use super::assuming;
use crate::DirectRoute;
use crate::replication::stand_ins::Chooser;

/// Each order costs three nodes a file and a sync, where a gateway writes one for each node. So a
/// visit that has more orders than there are nodes must have this many rows for each.
const LEAST_ROWS_PER_ORDER: u64 = 250;

/// A route is planned among the visits, so it must be quick. No telescope's field has so many cells.
const MOST_CUTS: usize = 10_000;

/// A brief has the columns of every catalog that the visit is matched with, and goes with each order.
const MOST_HEADING_BYTES: usize = 4 << 20;

/// A visit's segments, by their cells' own nodes and the stops that they are to go to.
type Groups<'a> = BTreeMap<(&'a Nodes, Nodes), Vec<Segment>>;

impl Writer {
    pub(crate) async fn draw_chart(&self, catalog: &str) -> Result<Option<Chart>> {
        let Some(DirectRoute { authority_pem, .. }) = &self.view.settings.direct else {
            return Ok(None);
        };
        let state = self.view.latest().await?.into_state();
        let Catalog { created, layout, .. } = state.catalogs.at(catalog, state.version())?.clone();
        layout.check_has_positions(catalog)?;
        let address = |node| state.members.get(node).address.clone();
        let nodes = state.members.serving().map(address).collect();
        let access = Access { authority_pem: authority_pem.get().to_vec(), pass: String::new() };
        let cluster = state.cluster.ok_or_else(|| Error::internal("the cluster has no name"))?;
        Ok(Some(Chart {
            created,
            charted: state.version(),
            cluster,
            layout,
            tiling: state.tiling,
            nodes,
            access,
        }))
    }

    /// A stale state will do: the commit checks the copies again, and what the rows were matched with.
    pub(crate) async fn plan_route(
        self: &Arc<Self>,
        outline: Outline,
        user: Arc<str>,
    ) -> Result<Route> {
        let _admitted = self.take_place(user, Hints::default()).await?;
        check(&outline)?;
        let Some(DirectRoute { seal, .. }) = self.view.settings.direct.clone() else {
            return Ok(Route::default());
        };
        self.view.enrol().await?;
        let (writer, mut state) = (self.clone(), self.view.roster.recent().await?);
        // The chart may come from a gateway that has heard of a new catalog or column before this one.
        if state.version() < outline.visit.charted {
            state = self.view.latest().await?.into_state();
        }
        let batch = (&outline.visit.catalog[..], &outline.visit.key[..], &[][..]);
        let state = self.view.keys.recall_batch(state, batch).await?;
        let Catalog { name, layout, .. } = charted(&state, &outline.visit)?;
        let tasks = self
            .receipts
            .tasks_of((name, layout), &outline.visit.matches, (&state, state.version()))
            .await?;
        self.view
            .workers
            .lane(true)
            .compute(move || writer.route_in(&state, outline, tasks, &seal))
            .await
    }

    fn route_in(
        &self,
        state: &State,
        outline: Outline,
        tasks: Vec<Arc<Task>>,
        seal: &Seal,
    ) -> Result<Route> {
        let Outline { visit, cuts, bytes } = outline;
        let catalog = charted(state, &visit)?;
        let policy = self.view.tiling_policy(state);
        // Only a gateway that sees a table's own columns can tell whether it brings its rows' objects, or too large a radius.
        if state.catalogs.companion(&visit.catalog, state.version()).is_some()
            || visit.matches.iter().any(|wanted| wanted.takes_radii_from(&visit.catalog))
            || cuts.len() > MOST_CUTS
            || catalog.batch(&visit.key)?.is_some()
            || visit.fingerprint.rows > MOST_ROWS_OF_A_VISIT
            || cuts.iter().any(|&(cell, ..)| cell.order() > policy.deepest_order())
        {
            return Ok(Route::default());
        }
        if is_too_fine(state, &policy, &cuts) {
            return Err(invalid!("the chart is finer than its rows call for; get another"));
        }
        let added = cuts.iter().map(|&(cell, ..)| cell).collect();
        match self.refusal_for_debt(state, &visit.catalog, added) {
            Some(refusal) if refusal.is_overload() => {
                metrics::counter!("skyweave_overloads_total").increment(1);
                return Err(refusal);
            }
            // This one does not pass, and only a relay can tell which of the segments are small.
            Some(_) => return Ok(Route::default()),
            None => {}
        }
        let finer = cuts.iter().flat_map(|&(cell, rows, _)| finer(state, &policy, cell, rows));
        let finer = finer.collect();

        let (members, staging) = (&state.members, StagingId::fresh());
        let is_suspect = |node| {
            self.stager.is_suspect(members, node, Patience::BRIEF)
                || !self.view.roster.has_room(members, node, bytes)
        };
        let Some(groups) = group(state, &policy, &cuts, staging, is_suspect) else {
            return Ok(Route { finer, orders: None });
        };
        let is_scattered = groups.len() > members.iter().len()
            && visit.fingerprint.rows < LEAST_ROWS_PER_ORDER * groups.len() as u64;
        if is_scattered
            || !groups.keys().all(|(_, nodes)| members.is_safe(nodes))
            || !self.all_have_room(members, &groups, bytes)
        {
            return Ok(Route::default());
        }

        let rights = matched_on_nodes(state, catalog, &visit, &tasks, &cuts)?;
        let headings = rights.iter().flatten().map(|right| heading_bytes(&right.layout.schema));
        if headings.sum::<usize>() > MOST_HEADING_BYTES {
            return Ok(Route::default());
        }
        let brief = Brief {
            visit,
            staging,
            epoch: state.calendar.now,
            position: state.position,
            cells: cuts.iter().map(|&(cell, ..)| cell).collect(),
            layout: catalog.layout.clone(),
            planned: state.version(),
            assumed: assuming::assumed_of(catalog),
            matched: rights.iter().map(|right| Some((*right)?.layout.clone())).collect(),
        };
        let mut tiling = state.tiling.clone();
        cuts.iter().for_each(|&(cell, ..)| tiling.refine_to(cell));
        let rows = |right: Option<_>| Some(state.catalogs.rows_at(right?, brief.planned));
        let rights = rights.into_iter().map(rows).collect();
        let orders = orders(&brief, groups, (tasks, rights), &tiling, members, is_suspect)?;
        let orders = orders.map(|order| seal.close(&order)).collect::<Result<_>>()?;
        Ok(Route { finer, orders: Some((seal.close(&brief)?, orders)) })
    }

    /// Whether each node has said that it has room for its part of a visit of so many `bytes`. One
    /// that has not is in an order only if no other would do, and its disk may just not know its size.
    fn all_have_room(&self, members: &Members, groups: &Groups<'_>, bytes: u64) -> bool {
        let rows_of = |of: &Segment| u64::from(of.home_rows) + u64::from(of.margin_rows);
        let (mut by_node, mut all_rows) = (BTreeMap::<NodeId, u64>::new(), 0);
        for ((_, stops), segments) in groups {
            let rows: u64 = segments.iter().map(rows_of).sum();
            stops.iter().for_each(|&node| *by_node.entry(node).or_default() += rows);
            all_rows += rows;
        }
        let has_room =
            |(node, rows)| self.view.roster.has_room(members, node, bytes / all_rows * rows);
        by_node.into_iter().all(has_room)
    }
}

/// The catalog whose chart `visit` was cut by.
fn charted<'a>(state: &'a State, visit: &Visit) -> Result<&'a Catalog> {
    if state.cluster != Some(visit.cluster) {
        return Err(invalid!("the chart is of another cluster; get another"));
    }
    let catalog = state.catalogs.at(&visit.catalog, state.version())?;
    catalog.check_has_positions()?;
    if catalog.created != visit.created {
        return Err(invalid!("the chart is of a catalog that has been dropped; get another"));
    }
    // The sender has checked its rows by the chart's columns.
    if catalog.shapes.at(visit.charted) != catalog.shapes.at(state.version()) {
        return Err(invalid!("the catalog's columns have changed since the chart; get another"));
    }
    Ok(catalog)
}

/// None if a cell is too full for one segment, or has no nodes yet.
fn group<'a>(
    state: &'a State,
    policy: &TilingPolicy,
    cuts: &[(Cell, u32, u32)],
    staging: StagingId,
    is_suspect: impl Fn(NodeId) -> bool + Copy,
) -> Option<Groups<'a>> {
    let mut groups = Groups::new();
    for (number, &(cell, home_rows, margin_rows)) in (0..).zip(cuts) {
        let fits = u64::from(home_rows) + u64::from(margin_rows) <= policy.rows_per_cell;
        let own = state.placement.nodes(cell).filter(|_| fits)?;
        let (id, (versions, shape, bytes, holders)) = (staging.segment(number), Default::default());
        let segment = Segment {
            id,
            cell,
            versions,
            shape,
            home_rows,
            margin_rows,
            bytes,
            holders,
            log: None,
            sifted: Default::default(),
            merged_through: Default::default(),
        };
        let chooser = Chooser { cell, own, members: &state.members, is_suspect };
        let stops = chooser.to_complete(Nodes::new(), &[]);
        groups.entry((own, stops)).or_default().push(segment);
    }
    Some(groups)
}

/// For each of a visit's matches, its catalog if the nodes can find the pairs. Those with the
/// visit's own catalog depend on its version, and those beyond the margin on other nodes.
fn matched_on_nodes<'a>(
    state: &'a State,
    own: &Catalog,
    visit: &Visit,
    tasks: &[Arc<Task>],
    cuts: &[(Cell, u32, u32)],
) -> Result<Vec<Option<&'a Catalog>>> {
    let right = |(wanted @ Match { catalog: name, radius, find, .. }, task): (&Match, _)| {
        let right = state.catalogs.at(name, state.version())?;
        right.check_has_positions()?;
        if wanted.own_radii.is_some() || wanted.within.is_some() {
            // A galaxy or a region may reach the visit from far beyond any margin.
            return Ok(None);
        }
        // An order would repeat the merges of its objects for each segment.
        if right.merges_by(state.version()).is_some() {
            return Ok(None);
        }
        if *name != visit.catalog && assuming::is_widened(wanted, [&own.layout, &right.layout]) {
            let cells = cuts.iter().map(|&(cell, ..)| cell);
            return Ok(assuming::is_local(task, [own, right], cells, state).then_some(right));
        }
        let is_local = *name != visit.catalog && radius.angle() <= right.layout.margin.angle();
        let has_rivals =
            *find != Find::Mutual || radius.angle() + radius.angle() <= own.layout.margin.angle();
        Ok((is_local && has_rivals).then_some(right))
    };
    visit.matches.iter().zip(tasks).map(right).collect()
}

/// An order for each group, with the units that match its segments with `rights`.
fn orders(
    brief: &Brief,
    groups: Groups<'_>,
    (tasks, rights): (Vec<Arc<Task>>, Vec<Option<Snapshot>>),
    tiling: &Tiling,
    members: &Members,
    is_suspect: impl Fn(NodeId) -> bool + Copy,
) -> Result<impl Iterator<Item = Order>> {
    let segments = groups.values().flatten().cloned().collect();
    let mut left = Snapshot { segments, ..Snapshot::default() };
    left.shapes.extremes = brief.assumed.clone();
    let plan = |(task, right): (_, Option<Snapshot>)| {
        let sources = vec![left.clone(), right?];
        Some(Plan { task, tiling: tiling.clone(), sources })
    };
    let plans: Vec<_> = tasks.into_iter().zip(rights).map(plan).collect();

    let order = move |((own, nodes), segments): ((&Nodes, Nodes), Vec<Segment>)| {
        let cells: Vec<_> = segments.iter().flat_map(|of| tiling.cells_in(of.cell)).collect();
        let units = |plan: &Option<Plan>| {
            plan.iter().flat_map(|plan| cells.iter().flat_map(|&of| plan.units(of))).collect()
        };
        let chain = Chooser { cell: segments[0].cell, own, members, is_suspect }.chain(&nodes);
        let units = plans.iter().map(units).collect();
        Order { staging: brief.staging, segments, chain, units }
    };
    Ok(groups.into_iter().map(order))
}

/// The cells that a sender should cut by, in place of `cell`, which is getting `new_rows`.
fn finer(state: &State, policy: &TilingPolicy, cell: Cell, new_rows: u32) -> Vec<Cell> {
    if state.tiling.is_split(cell) {
        return state.tiling.cells_in(cell).collect();
    }
    let splits = new_rows > 0 && policy.splits(cell, new_rows.into(), || state.estimate_rows(cell));
    cell.children().take(splits.into()).collect()
}

/// Whether committing `cuts` would split a cell that twice the rows would not. A split is for ever.
fn is_too_fine(state: &State, policy: &TilingPolicy, cuts: &[(Cell, u32, u32)]) -> bool {
    let mut new_rows: BTreeMap<Cell, u64> = BTreeMap::new();
    for &(cell, home_rows, _) in cuts {
        for whole in cell.ancestors().rev().take_while(|&of| !state.tiling.is_split(of)) {
            *new_rows.entry(whole).or_default() += u64::from(home_rows);
        }
    }
    let may_split = |(cell, rows)| policy.splits(cell, 2 * rows, || 2 * state.estimate_rows(cell));
    !new_rows.into_iter().all(may_split)
}

fn check(Outline { visit, cuts, .. }: &Outline) -> Result<()> {
    check_batch(&visit.catalog, &visit.key, &visit.matches)?;
    let home_rows: u64 = cuts.iter().map(|&(_, rows, _)| u64::from(rows)).sum();
    let are_apart = cuts.windows(2).all(|pair| pair[0].0.keys().end <= pair[1].0.keys().start);
    let have_rows = cuts.iter().all(|&(_, home, margin)| home > 0 || margin > 0);
    if !(are_apart && have_rows) || home_rows != visit.fingerprint.rows {
        return Err(invalid!("the outline's cells do not tally with its rows; cut it again"));
    }
    Ok(())
}
