//! A node's part of a flush: it makes the segments of its own cells from the rows of log segments.

use std::time::Duration;

use arrow::array::ArrayRef;
use skyweave_batch::Recipe;
use skyweave_error::{Error, Result};
use skyweave_protocol::{Addresses, Errand, Made, SkyRows};
use skyweave_store::NewSegment;
use tokio::time::timeout;

use super::StorageNode;
use super::merging::describe;
use super::sky_rows::{Found, rows_fetched};
use super::yielding::in_portions;

/// Some flushes fetch their rows while another computes or writes.
pub(super) const FLUSHES_AT_ONCE: usize = 3;

/// A flush whose rows do not come must not keep its turn for ever.
const LONGEST_FETCH: Duration = Duration::from_secs(60);

impl StorageNode {
    /// Follows recipes whose old segments are log segments. Unlike a merge, this never rests, for
    /// each match gets dearer while it waits.
    pub(super) async fn flush(&self, errand: Errand<Recipe>) -> Result<Vec<Option<Vec<Made>>>> {
        let _turn = self.flushes.acquire().await.map_err(Error::internal)?;
        let mut outcomes = Vec::new();
        for recipe in errand.items {
            let found = self.rows_to_flush(&recipe, &errand.addresses).await;
            let Ok(found) = found.inspect_err(|error| tracing::warn!(%error, "cannot flush"))
            else {
                outcomes.push(None);
                continue;
            };
            metrics::counter!("skyweave_rows_fetched_to_flush_total")
                .increment(rows_fetched(&found));
            let make = move || recipe.flush(found.into_iter().map(columns).collect::<Result<_>>()?);
            let made = if errand.is_pressing {
                self.workers.in_background(make).await?
            } else {
                self.workers.as_chore(make).await?
            };
            outcomes.push(Some(made.iter().map(describe).collect()));
            let segments = made.into_iter().map(|new| (new.id, NewSegment::Encoded(new.encoded)));
            // A visit's sync then waits behind one portion at most.
            for (_, portion) in in_portions(segments.collect(), |(_, rows)| rows.bytes()) {
                self.write_segments(errand.epoch, portion).await?;
            }
        }
        Ok(outcomes)
    }

    async fn rows_to_flush(&self, recipe: &Recipe, addresses: &Addresses) -> Result<Vec<Found>> {
        let layout = &recipe.layout;
        let wanted = Vec::from_iter(recipe.old.iter().map(|log| {
            let (columns, areas) = ((0..=layout.version()).collect(), recipe.areas().collect());
            let rows = SkyRows {
                segment: log.id,
                columns,
                key: layout.key(),
                areas: Some(areas),
                circles: None,
            };
            (rows, &log.holders)
        }));
        let found = timeout(LONGEST_FETCH, self.find_rows(&wanted, addresses)).await;
        found.map_err(|_| Error::Unavailable("the rows of log segments did not come".into()))?
    }
}

fn columns(found: Found) -> Result<Vec<ArrayRef>> {
    found.rows.map_or(Ok(Vec::new()), |kept| Ok(kept.rows.load()?.into_parts().1))
}
