//! Saving an answer as a table: it is staged and committed as any batch is, so it has the same promises.
//!
//! The nodes [store most pieces](crate::read::Saving) where they make them. The rows that come to
//! the gateway instead are gathered into segments here.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use futures::channel::mpsc;
use futures::future::ready;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use futures::{FutureExt, SinkExt};
use skyweave_batch::{conform, saved_layout};
use skyweave_error::{Error, Result};
use skyweave_ledger::{
    Commit, Fingerprint, Layout, Outcome, Segment, Staged, State, Target, Version,
    check_stays_private,
};
use skyweave_protocol::{Reply, Save};
use skyweave_runtime::workers::start;
use skyweave_sky::Cell;
use skyweave_store::{SegmentId, batch_bytes};

use super::Writer;
use super::commit::entry_of;
use crate::read::{Answer, Replies, Saving, point_of_segment};
use crate::sharing::Ticket;
use crate::view::names::check_names;

/// Rows that come to the gateway are gathered into segments this many times the least that is stored.
const GATHERED_PER_LEAST_STORED: usize = 64;

impl Writer {
    /// The replies to a `save` that has been done. They need nothing of its question, so a doubt
    /// can be settled even after the version that was asked has expired.
    pub(crate) async fn saved_earlier(&self, save: &Save) -> Result<Option<Replies>> {
        let done = already_saved(save, &*self.view.latest().await?);
        Ok(done.map(|done| stream::once(ready(Ok(done))).boxed()))
    }

    /// Saves the rows that `answer` gives, unless that has been done.
    pub(crate) async fn save(
        self: &Arc<Self>,
        save: Save,
        answer: Answer,
        ticket: Arc<Ticket>,
    ) -> Result<Replies> {
        check_names(&save.name, &save.key)?;
        let layout = Arc::new(saved_layout(&answer.schema)?);
        let state = self.view.latest().await?;
        if let Some(done) = already_saved(&save, &state) {
            return Ok(stream::once(ready(Ok(done))).boxed());
        }
        self.view.check_era(save.as_of, save.era).await?;
        if self.view.roster.ledger.known().version() < save.as_of {
            self.view.latest().await?.check_has_reached(save.as_of)?;
        }
        state.check_attempt(&save.name, &save.key, None, save.as_of)?;
        state.catalogs.check_name(&save.name, true)?;
        let saving = Saving::new(layout, self.view.roster.lease(&state), state.into_state());
        let replies = answer.stored_for(saving.clone());
        // Each piece waits until the reader has had word of it. So the commit does not begin
        // while the reader is behind, and a save that is ended then has certainly done nothing.
        let (news, progress) = mpsc::channel(0);
        let replies = replies.and_then(move |reply @ Reply { rows, progress, .. }| {
            let (mut news, word) = (news.clone(), Reply { rows, progress, ..Reply::default() });
            async move { news.send(Ok(word)).await.map(|()| reply).map_err(Error::internal) }
        });
        let stored = self.clone().store_and_commit(save, ticket, saving, replies.boxed());
        Ok(stream::select(progress, stored.into_stream()).boxed())
    }

    async fn store_and_commit(
        self: Arc<Self>,
        save: Save,
        ticket: Arc<Ticket>,
        saving: Arc<Saving>,
        replies: Replies,
    ) -> Result<Reply> {
        let Saving { layout, state, staging, .. } = &*saving;
        let author = ticket.principal.as_ref().map(|principal| principal.author());
        let space = state.catalogs.limiting_space(author.as_ref(), &save.name);
        let mut rows = 0;
        let batches = replies.map(|reply| {
            let reply = reply?;
            rows += reply.rows;
            let bytes = reply.batches.iter().map(batch_bytes).sum::<usize>() as u64;
            let bytes = saving.add_bytes(bytes);
            space.iter().try_for_each(|space| space.check_room(bytes))?;
            Ok::<_, Error>(stream::iter(reply.batches).map(Ok))
        });
        let segment_bytes =
            GATHERED_PER_LEAST_STORED * self.view.settings.limits.least_stored_bytes;
        let groups =
            gather(batches.try_flatten().boxed(), segment_bytes).map_ok(|(bytes, batches)| {
                let (id, layout) = (saving.fresh_segment(), layout.clone());
                let point = point_of_segment(id.number);
                (bytes, move || Ok(vec![segment_of(id, point, &layout, &batches)?]))
            });
        let mut segments = self.stager.stage_groups(staging, groups.boxed(), state, false).await?;
        segments.extend(saving.take_stored());
        if segments.iter().map(|segment| u64::from(segment.home_rows)).sum::<u64>() != rows {
            return Err(Error::internal("the rows that were stored are not those of the answer"));
        }

        let count = segments.len();
        // The key stands for the question and its version, so any two attempts are the same.
        let fingerprint = Fingerprint { rows, ..Fingerprint::default() };
        let Save { key, as_of, call, .. } = save.clone();
        let commit = Commit { key, as_of, fingerprint, author, call, ..Commit::default() };
        let target = Target::Like(layout.clone());
        let entry = entry_of(staging, (&save.name, &target), Staged::Cells(segments), vec![commit]);
        // Its sources may have been unshared while the rows were stored.
        // Others queue behind this look at the ledger, so it must not wait for the reader to poll it.
        let view = self.view.clone();
        let catalogs =
            start(async move { view.latest().await.map(|it| it.into_state().catalogs) }).await?;
        ticket.check_rights(&catalogs)?;
        check_stays_private(catalogs.first_private_of(&ticket.sources()).as_deref(), &save.name)?;
        ticket.shield()?;
        match self.publish(staging, entry).await {
            Ok((Outcome { version, .. }, _)) => {
                tracing::info!(
                    name = save.name,
                    rows,
                    segments = count,
                    version = version.0,
                    "saved"
                );
                Ok(saved_at(version))
            }
            // A statement with a limit inside it may have given another attempt other rows.
            Err(error @ Error::Conflict(_)) => {
                already_saved(&save, &self.view.roster.ledger.known()).ok_or(error)
            }
            Err(error) => Err(error),
        }
    }
}

fn already_saved(Save { name, key, as_of, call, .. }: &Save, state: &State) -> Option<Reply> {
    // This very call may have saved it, and the name have gone to another table since.
    if let Some((version, _)) =
        call.and_then(|call| state.stored_by(call, *as_of, (name, key, None)))
    {
        return Some(saved_at(version));
    }
    let saved = state.catalogs.get(name).filter(|catalog| catalog.layout.is_saved())?;
    // The newest batch of a catalog is never filed, and a saved result has no other.
    saved.unfiled.get(key.as_str()).map(|batch| saved_at(batch.version))
}

fn saved_at(version: Version) -> Reply {
    Reply { saved: Some(version), progress: 1.0, ..Reply::default() }
}

/// The batches in groups that each make a segment, with their bytes.
fn gather(
    batches: BoxStream<'_, Result<RecordBatch>>,
    segment_bytes: usize,
) -> BoxStream<'_, Result<(usize, Vec<RecordBatch>)>> {
    let batches = batches.try_filter(|batch| ready(batch.num_rows() > 0));
    let groups = stream::try_unfold(batches.fuse(), move |mut batches| async move {
        let (mut bytes, mut group) = (0, Vec::new());
        while bytes < segment_bytes
            && let Some(batch) = batches.try_next().await?
        {
            // A row takes some room even if all its columns are of the null type.
            bytes += batch_bytes(&batch).max(batch.num_rows());
            group.push(batch);
        }
        Ok((!group.is_empty()).then_some(((bytes, group), batches)))
    });
    groups.boxed()
}

/// A segment of rows that came to the gateway, at a point drawn at random.
fn segment_of(
    id: SegmentId,
    point: Cell,
    layout: &Layout,
    batches: &[RecordBatch],
) -> Result<(Segment, RecordBatch)> {
    let batches = batches.iter().map(|batch| conform(batch, layout)).collect::<Result<Vec<_>>>()?;
    let rows = concat_batches(&layout.schema, &batches).map_err(Error::internal)?;
    Ok((Segment::saved(id, point, &rows), rows))
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, StringArray};

    use super::*;

    #[tokio::test]
    async fn no_number_of_empty_batches_passes_for_the_end_of_an_answer() {
        let names = Arc::new(StringArray::from(vec!["Vega"])) as ArrayRef;
        let row = RecordBatch::try_from_iter([("name", names)]).unwrap();
        let batches = stream::repeat(row.slice(0, 0)).take(100).chain(stream::iter([row.clone()]));
        let groups = gather(batches.map(Ok).boxed(), 10).map_ok(|(_, group)| group);
        assert_eq!(groups.try_concat().await, Ok(vec![row]));
    }
}
