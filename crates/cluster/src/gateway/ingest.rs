//! The path of a batch: check, sort, place, stage, commit, match.

use std::sync::Arc;

use skyweave_batch::{Cuts, Intake, Purpose};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Entry, State};
use skyweave_protocol::{Ingest, Receipt, Rows, Stopwatch};

use super::Gateway;
use super::commit::{Staged, conflict, earlier};
use super::sorting::{Incoming, Sorted};
use super::staging::Staging;

/// The rows of a part take the places from its index times this. No part has a trillion rows.
const PLACES_PER_PART: u64 = 1 << 40;

const MOST_PARTS: u32 = 1 << 20;

impl Gateway {
    pub(super) async fn take_batch(
        self: &Arc<Self>,
        ingest: &Ingest,
        rows: Rows,
    ) -> Result<Receipt> {
        let mut stopwatch = Stopwatch::start();
        let staged = self.stage_batch(ingest, rows, &mut stopwatch).await?;
        let state = self.commit(ingest, staged).await?;
        stopwatch.lap("commit");
        let receipt = self.receipt_of(ingest, &state).await;
        stopwatch.lap("match");
        let receipt = receipt.map_err(|error| {
            Error::OutcomeUnknown(format!(
                "the batch is stored, but has no receipt yet ({error}); send the same key again"
            ))
        })?;
        let timings = stopwatch.finish("skyweave_ingest_seconds");
        let (catalog, key, version) = (&ingest.catalog, &ingest.key, receipt.version.0);
        tracing::info!(catalog, key, rows = receipt.rows, version, %timings, "ingested");
        Ok(Receipt { timings, ..receipt })
    }

    /// Everything before the commit. Whatever fails here, nothing has been applied.
    async fn stage_batch(
        self: &Arc<Self>,
        ingest: &Ingest,
        rows: Rows,
        stopwatch: &mut Stopwatch,
    ) -> Result<Staged> {
        check(ingest)?;
        self.enrol().await?;
        let state = self.state_for(ingest).await?;
        let is_resent = earlier(&state, ingest).is_some()
            || state.batch(&ingest.catalog, &ingest.key).is_some();
        let load = ingest.part.and_then(|_| state.load(&ingest.catalog, &ingest.key));
        let known = load
            .map(|load| &load.layout)
            .or(state.catalogs.get(&ingest.catalog).map(|catalog| &catalog.layout));
        let purpose = known.map_or(Purpose::Create(self.settings.tiling.margin), Purpose::Append);
        let intake = match Intake::new(&rows.heading.schema, &rows.heading.names, purpose) {
            Err(_) if is_resent => return Err(conflict(ingest)),
            intake => Arc::new(intake?),
        };
        let first_place = ingest.part.map_or(0, |part| u64::from(part.index) * PLACES_PER_PART);
        let (layout, staging) = (intake.layout.clone(), Staging::new());
        let incoming = Incoming {
            intake,
            batches: rows.batches,
            table: 0,
            first_place,
            may_be_visit: ingest.part.is_none(),
        };
        stopwatch.lap("admit");
        if is_resent {
            let fingerprint = self.fingerprint(incoming).await?;
            stopwatch.lap("check");
            return Ok(Staged { layout, fingerprint, segments: Vec::new(), staging });
        }
        let sorted = self.sort(incoming).await?;
        stopwatch.lap("sort");
        let (cuts, state) = self.cut_and_place(&sorted, state).await?;
        stopwatch.lap("cut");
        let segments = self.stage(&staging, &cuts, &state, sorted.is_visit).await?;
        stopwatch.lap("stage");
        Ok(Staged { layout, fingerprint: sorted.fingerprint, segments, staging })
    }

    /// A state that knows the batch's catalogs. It may be stale, for the commit checks it again.
    async fn state_for(&self, ingest: &Ingest) -> Result<State> {
        let matched = || ingest.matches.iter().map(|(catalog, _)| catalog);
        let known = self.ledger.known();
        let is_behind_nodes = known.version < *self.highest_version.lock();
        if !is_behind_nodes
            && ingest.part.is_none()
            && matched().chain([&ingest.catalog]).all(|name| known.catalogs.contains_key(name))
        {
            return Ok(known);
        }
        let state = self.latest().await?;
        for name in matched().filter(|name| **name != ingest.catalog) {
            state.catalog(name, state.version)?;
        }
        Ok(state)
    }

    /// Cuts the batch by a tiling all of whose cells have nodes.
    async fn cut_and_place(&self, sorted: &Sorted, mut state: State) -> Result<(Arc<Cuts>, State)> {
        let is_placed = |cuts: &Cuts, state: &State| {
            cuts.cuts.iter().all(|cut| state.placement.nodes(cut.cell).is_some())
        };
        let mut cuts = self.cut(sorted, &state, &state.tiling).await?;
        // A bulk load is announced even if its cells are placed, so that later cells avoid its nodes.
        if !sorted.is_visit || !is_placed(&cuts, &state) {
            let rows =
                cuts.cuts.iter().map(|cut| (cut.cell, u64::from(cut.home_rows + cut.margin_rows)));
            state = self.record(&Entry::Place(rows.collect())).await?;
            if !is_placed(&cuts, &state) {
                // Another batch got there first, with smaller cells. All of them are placed now.
                cuts = self.cut(sorted, &state, &state.tiling).await?;
            }
        }
        Ok((cuts, state))
    }
}

fn check(ingest: &Ingest) -> Result<()> {
    let Ingest { catalog, key, matches, part, .. } = ingest;
    let is_plain = |c: char| c.is_alphanumeric() || "_-.+".contains(c);
    if catalog.len() > 128
        || !catalog.chars().all(is_plain)
        || !catalog.contains(char::is_alphanumeric)
        || catalog.starts_with('.')
    {
        return Err(invalid!(
            "'{catalog}' cannot name a catalog; use up to 128 letters, digits and _-.+"
        ));
    }
    if !(1..=1024).contains(&key.len()) {
        return Err(invalid!("the key is {} bytes long; give one of 1 to 1024", key.len()));
    }
    let mut named = std::collections::HashSet::new();
    if let Some((twice, _)) = matches.iter().find(|(name, _)| !named.insert(name)) {
        return Err(invalid!("'{twice}' is to be matched twice; name it once"));
    }
    match part {
        Some(part) if part.index >= part.count || part.count > MOST_PARTS => Err(invalid!(
            "there is no part {} of {}; count parts from 0, and have at most {MOST_PARTS}",
            part.index,
            part.count
        )),
        Some(_) if !matches.is_empty() => {
            Err(invalid!("a part has no matches; match the catalog when it is whole"))
        }
        _ => Ok(()),
    }
}
