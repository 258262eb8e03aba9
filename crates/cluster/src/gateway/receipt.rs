//! Receipts. Their matches are a query of the batch at its own version, so they never change.

use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::try_join_all;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Commit, Load, SegmentIndex, State, Version};
use skyweave_protocol::{Ingest, Matches, Receipt, Timings};
use skyweave_query::{Binding, Plan, Query, Source, Task};
use skyweave_sky::Radius;

use super::Gateway;
use super::commit::earlier;
use super::dispatch::Job;

impl Gateway {
    /// The receipt for an ingest that `state` has.
    pub(super) async fn receipt_of(
        self: &Arc<Self>,
        ingest: &Ingest,
        state: &State,
    ) -> Result<Receipt> {
        let whole = state.batch(&ingest.catalog, &ingest.key);
        let (version, commit) = whole
            .or(earlier(state, ingest))
            .ok_or_else(|| Error::internal("a commit is missing"))?;
        let matches = if ingest.matches.is_empty() { &commit.matches } else { &ingest.matches };
        let parts_awaited = state.load(&ingest.catalog, &ingest.key).map_or(0, Load::parts_awaited);
        Ok(Receipt { parts_awaited, ..self.receipt_for(state, *version, commit, matches).await? })
    }

    pub(super) async fn receipt_for(
        self: &Arc<Self>,
        state: &State,
        version: Version,
        commit: &Commit,
        matches: &[(String, Radius)],
    ) -> Result<Receipt> {
        let mut batch = SegmentIndex::default();
        if !matches.is_empty() {
            commit.segments.iter().for_each(|segment| batch.insert(version, segment.clone()));
        }
        let batch = &batch;
        let with = |(catalog, radius): &(String, Radius)| {
            let (catalog, radius) = (catalog.clone(), *radius);
            async move {
                let (left, right) = (
                    state.catalog(&commit.catalog, version)?,
                    state.catalog(&catalog, state.version)?,
                );
                let query = Query::all_pairs(
                    Source::Catalog(commit.catalog.clone()),
                    Source::Catalog(catalog.clone()),
                    radius,
                );
                let layouts = vec![left.layout.clone(), right.layout.clone()];
                let task = Arc::new(Task::new(Binding {
                    query,
                    layouts,
                    left_since: version,
                    is_count: false,
                })?);
                let (schema, sources) =
                    (task.schema().clone(), vec![batch.clone(), right.segments.clone()]);
                let plan = Plan { task, version, tiling: state.tiling.clone(), sources };
                let cells = plan.cells();
                let replies = self.dispatch(Job::new(plan, state), cells);
                Ok::<_, Error>(Matches {
                    catalog,
                    schema,
                    batches: replies.map_ok(|reply| reply.batches).try_concat().await?,
                })
            }
        };
        let matches: Vec<_> = matches.iter().map(with).collect();
        Ok(Receipt {
            key: commit.key.clone(),
            version,
            rows: commit.fingerprint.rows,
            parts_awaited: 0,
            matches: try_join_all(matches).await?,
            timings: Timings::default(),
        })
    }
}
