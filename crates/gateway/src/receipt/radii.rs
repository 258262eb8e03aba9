//! The largest radii of the catalogs that batches are matched with by a column of radii.
//!
//! The ledger knows nothing of such a column, so the first batch has it scouted. The gateway keeps what
//! was found, and afterwards scouts only the rows that the catalog has gained.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::Alteration::*;
use skyweave_ledger::{Match, OwnerId, State, Version};
use skyweave_query::{Plan, Side, Task};
use skyweave_sky::Extremes;

use super::Receipts;
use crate::sorting::Sorted;

/// Each takes 128 KiB at most, besides its conditions.
const MOST_KEPT: usize = 128;

/// The extremes of a column at some version. Batches that want them at once wait for one scout.
type Scouted = Arc<tokio::sync::Mutex<Option<(Version, Arc<Extremes>)>>>;

/// What is known, by the catalog and by the bytes of the column and the filters.
#[derive(Default)]
pub(super) struct Radii(Mutex<HashMap<(OwnerId, Vec<u8>), Scouted>>);

impl Radii {
    fn of(&self, key: (OwnerId, Vec<u8>)) -> Scouted {
        let mut all = self.0.lock();
        if all.len() >= MOST_KEPT && !all.contains_key(&key) {
            all.clear();
        }
        all.entry(key).or_default().clone()
    }
}

impl Receipts {
    /// Succeeds unless one of its `matches` would refuse a radius that a new batch of `catalog` itself brings.
    pub(crate) async fn check_radii_of_batch(
        &self,
        (catalog, sorted): (&str, &Sorted),
        matches: &[Match],
    ) -> Result<()> {
        for wanted in matches.iter().filter(|wanted| wanted.takes_radii_from(catalog)) {
            let task = self.task_of(catalog, wanted, [&sorted.layout; 2]).await?;
            let runs = sorted.runs.clone();
            let check =
                move || runs.iter().try_for_each(|run| task.check_radii(|at| run.column(at)));
            let checked = sorted.lane.compute(check).await;
            checked.map_err(|error| error.within(format_args!("the match '{}'", wanted.name)))?;
        }
        Ok(())
    }

    /// The extremes of the right side of `task`, as `state` had that `at` some version, if it has radii
    /// of its own. Its plan needs those in place of the ledger's.
    pub(super) async fn radii_for(
        &self,
        task: &Task,
        (state, at): (&State, Version),
    ) -> Result<Option<Arc<Extremes>>> {
        let Some(scout) = task.scout_of(Side::Right)? else { return Ok(None) };
        let name = scout.query.catalogs().next().ok_or_else(|| Error::internal("no catalog"))?;
        let catalog = state.catalogs.at(name, at)?;
        let column = scout.query.own_radii.as_ref().map(|radii| &radii.column);
        let field = column.and_then(|name| scout.layouts[0].schema.field_with_name(name).ok());
        let asked = (column, field.and_then(skyweave_batch::unit_of), &scout.pushdown);
        let key = postcard::to_extend(&asked, Vec::new()).map_err(Error::internal)?;
        let (scouted, task) = (self.radii.of((catalog.id(), key)), Arc::new(Task::new(scout)?));
        let (changed, mut known) = (at.min(catalog.last_altered()), scouted.lock().await);
        let (mut rows, mut extremes) = (state.catalogs.rows_at(catalog, at), Extremes::default());
        if let Some((version, earlier)) = &*known {
            let objects = catalog.layout_at(at).column_of_objects();
            let (mut has_gained, mut is_void) = (false, *version > catalog.last_altered());
            for alteration in catalog.alterations(changed.min(*version), changed.max(*version)) {
                match alteration {
                    Gained | Superseded => has_gained = true,
                    // A row that has gone may have had a radius that is refused.
                    Created | Columns | Withdrawn | Retracted => is_void = true,
                    Merged => is_void |= objects.is_some_and(|column| task.tests_column(column)),
                }
            }
            if !is_void && !has_gained {
                return Ok(Some(earlier.clone()));
            } else if !is_void && *version < changed {
                rows.versions.oldest = Version(version.0 + 1);
                extremes = Extremes::clone(earlier);
            }
        }
        let tiling = state.tiling.clone();
        let plan = Plan { task, tiling, sources: vec![rows] };
        let (cells, ticket) = (plan.cells(), self.desk.issue_for_receipt(None));
        let job = self.reader.job(plan, state, ticket);
        let extremes = Arc::new(self.reader.add_scouted(extremes, job, cells).await?);
        if known.as_ref().is_none_or(|(version, _)| *version < changed) {
            *known = Some((changed, extremes.clone()));
        }
        Ok(Some(extremes))
    }
}
