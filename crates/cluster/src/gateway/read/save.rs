//! The path of a saved result: answer, store each piece where it was made, copy it, and commit.
//!
//! It is staged and committed as any batch is, so it has the same promises. But its rows stay off
//! the gateway, unless a piece is too small to be a segment, the gateway made them itself, or
//! [the nodes cannot reach one another](super::piece_copies).

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::Schema;
use futures::channel::mpsc;
use futures::future::ready;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use futures::{FutureExt, SinkExt};
use parking_lot::Mutex;
use skyweave_batch::{conform, saved_layout};
use skyweave_error::{Error, Result};
use skyweave_ledger::{
    Commit, Entry, Fingerprint, Layout, NodeId, Segment, State, Target, Version,
};
use skyweave_protocol::{Destination, Errand, Patience, Reply, Save, Work};
use skyweave_query::{Efforts, Piece, Unit};
use skyweave_sky::Cell;
use skyweave_store::{SegmentId, batch_bytes};
use tokio_util::sync::CancellationToken;

use super::as_saved::point_of_segment;
use super::piece_copies::{Copying, Detours};
use crate::gateway::Gateway;
use crate::gateway::sharing::Ticket;
use crate::gateway::write::ingest::check_names;
use crate::gateway::write::staging::Staging;
use crate::peers::NodePeer;

/// A piece waits its turn to be copied, so one that is slow is seldom worth making again elsewhere.
pub(in crate::gateway) const SAVING_PATIENCE: Patience = Patience {
    silence: Duration::from_secs(1),
    at_most: Duration::from_secs(60),
    ..Patience::BRIEF
};

/// A node that is slow to copy a piece because it is busy is not helped by more copying.
const COPYING_PATIENCE: Patience =
    Patience { while_busy: Duration::from_secs(10), ..SAVING_PATIENCE };

/// Rows that come to the gateway are gathered into segments this many times the least that is stored.
const GATHERED_PER_LEAST_STORED: usize = 64;

type Replies = BoxStream<'static, Result<Reply>>;

/// One attempt to save a result.
pub(in crate::gateway) struct Saving {
    save: Save,
    layout: Arc<Layout>,
    state: State,
    ticket: Arc<Ticket>,
    staging: Arc<Staging>,
    /// Each try at a piece has a number of its own, for two nodes need not make the same rows.
    numbers: AtomicU32,
    /// How large the pieces are so far, so that a result which passes a quota is ended early.
    bytes: AtomicU64,
    pub(in crate::gateway) efforts: Mutex<Efforts>,
    stored: Mutex<Vec<Segment>>,
    detours: Mutex<Detours>,
}

impl Saving {
    /// Whether rows of `schema` can be stored just as a node makes them.
    pub(in crate::gateway) fn takes(&self, schema: &Schema) -> bool {
        let mut fields = schema.fields().iter().zip(self.layout.schema.fields());
        fields.all(|(made, stored)| made.data_type() == stored.data_type())
    }

    /// Counts in the segment of a piece that is part of the answer, as one that lost a race is not.
    pub(in crate::gateway) fn accept(&self, piece: &mut Piece) {
        self.bytes.fetch_add(piece.stored.as_ref().map_or(0, |of| of.bytes), Relaxed);
        self.stored.lock().extend(piece.stored.take());
    }

    fn fresh_segment(&self) -> SegmentId {
        self.staging.id.segment(self.numbers.fetch_add(1, Relaxed))
    }

    /// Of the cells that a piece was made from, a point in the one whose nodes have done least.
    fn choose_point(&self, units: &[Unit], maker: NodeId) -> Option<Cell> {
        let others = |point| {
            let own = self.state.placement.nodes(point).into_iter().flatten();
            own.copied().filter(move |&node| node != maker)
        };
        let points = units.iter().map(|unit| Cell::point(unit.left.keys.start));
        self.efforts.lock().begin_copying(points, others)
    }
}

impl Gateway {
    /// The replies to a `save` that has been done. They need nothing of its question, so a doubt
    /// can be settled even after the version that was asked has expired.
    pub(in crate::gateway) async fn saved_earlier(&self, save: &Save) -> Result<Option<Replies>> {
        let done = already_saved(save, &*self.latest().await?);
        Ok(done.map(|done| stream::once(ready(Ok(done))).boxed()))
    }

    /// Saves the rows that `answer` gives, whose columns are `schema`, unless that has been done.
    pub(in crate::gateway) async fn save(
        self: &Arc<Self>,
        save: Save,
        schema: &Schema,
        ticket: Arc<Ticket>,
        answer: impl FnOnce(Arc<Saving>) -> Result<Replies>,
    ) -> Result<Replies> {
        check_names(&save.name, &save.key)?;
        let layout = Arc::new(saved_layout(schema)?);
        let state = self.latest().await?;
        if let Some(done) = already_saved(&save, &state) {
            return Ok(stream::once(ready(Ok(done))).boxed());
        }
        self.check_era(save.as_of, save.era).await?;
        if self.roster.ledger.known().version() < save.as_of {
            self.latest().await?.check_has_reached(save.as_of)?;
        }
        state.check_attempt(&save.name, &save.key, None, save.as_of)?;
        state.catalogs.check_name(&save.name, true)?;
        let saving = Arc::new(Saving {
            staging: Staging::new(self.roster.lease(&state), state.position),
            numbers: AtomicU32::default(),
            bytes: AtomicU64::default(),
            efforts: Mutex::default(),
            stored: Mutex::default(),
            detours: Mutex::default(),
            save,
            layout,
            state: state.into_state(),
            ticket,
        });
        let packing = saving.layout.compressed();
        saving.staging.pack_with(move |_| packing);
        let replies = answer(saving.clone())?;
        // Each piece waits until the reader has had word of it. So the commit does not begin
        // while the reader is behind, and a save that is ended then has certainly done nothing.
        let (news, progress) = mpsc::channel(0);
        let replies = replies.and_then(move |reply @ Reply { rows, progress, .. }| {
            let (mut news, word) = (news.clone(), Reply { rows, progress, ..Reply::default() });
            async move { news.send(Ok(word)).await.map(|()| reply).map_err(Error::internal) }
        });
        let stored = self.clone().store_and_commit(saving, replies.boxed());
        Ok(stream::select(progress, stored.into_stream()).boxed())
    }

    async fn store_and_commit(
        self: Arc<Self>,
        saving: Arc<Saving>,
        replies: Replies,
    ) -> Result<Reply> {
        let Saving { save, layout, state, staging, .. } = &*saving;
        let author = saving.ticket.principal.as_ref().map(|principal| principal.author());
        let space = state.catalogs.limiting_space(author.as_ref(), &save.name);
        let mut rows = 0;
        let batches = replies.map(|reply| {
            let reply = reply?;
            rows += reply.rows;
            let bytes = reply.batches.iter().map(batch_bytes).sum::<usize>() as u64;
            let bytes = bytes + saving.bytes.fetch_add(bytes, Relaxed);
            space.iter().try_for_each(|space| space.check_room(bytes))?;
            Ok::<_, Error>(stream::iter(reply.batches).map(Ok))
        });
        let segment_bytes = GATHERED_PER_LEAST_STORED * self.settings.limits.least_stored_bytes;
        let groups =
            gather(batches.try_flatten().boxed(), segment_bytes).map_ok(|(bytes, batches)| {
                let (number, layout) = (saving.numbers.fetch_add(1, Relaxed), layout.clone());
                let (id, point) = (staging.id.segment(number), point_of_segment(number));
                (bytes, move || Ok(vec![segment_of(id, point, &layout, &batches)?]))
            });
        let mut segments = self.stager.stage_groups(staging, groups.boxed(), state, false).await?;
        segments.append(&mut saving.stored.lock());
        if segments.iter().map(|segment| u64::from(segment.home_rows)).sum::<u64>() != rows {
            return Err(Error::internal("the rows that were stored are not those of the answer"));
        }

        let count = segments.len();
        let commit = Entry::Commit(Commit {
            catalog: save.name.clone(),
            key: save.key.clone(),
            part: None,
            as_of: save.as_of,
            target: Target::Like(layout.clone()),
            // The key stands for the question and its version, so any two attempts are the same.
            fingerprint: Fingerprint { rows, ..Fingerprint::default() },
            epoch: staging.lease.epoch,
            segments,
            matches: [].into(),
            fit: None,
            author,
            call: save.call,
            replaces: Vec::new(),
            look: None,
        });
        saving.ticket.shield()?;
        match self.publish(staging, commit).await {
            Ok((version, _)) => {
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
                already_saved(save, &self.roster.ledger.known()).ok_or(error)
            }
            Err(error) => Err(error),
        }
    }

    /// Has `node` answer `work` and keep the piece, and then has other nodes copy it.
    pub(in crate::gateway) async fn answer_and_store(
        &self,
        saving: &Saving,
        &(node, ref peer): &(NodeId, NodePeer),
        work: Work,
    ) -> Result<Piece> {
        let Saving { state, staging, .. } = saving;
        let (members, epoch, units) = (&state.members, staging.lease.epoch, work.units.clone());
        let (disk, segment) = (members.get(node).disk_in_calls(), saving.fresh_segment());
        staging.involve(node, peer);
        let least_bytes = self.settings.limits.least_stored_bytes;
        let destination = Some(Destination { disk, epoch, segment, least_bytes });
        let mut piece = peer.far.answer(Work { destination, ..work }).await?;
        saving.efforts.lock().end_making(node, piece.clock.take());
        let Some(mut segment) = piece.stored.take() else { return Ok(piece) };
        segment.cell = saving.choose_point(&units, node).unwrap_or(segment.cell);
        segment.holders.push(members.holder(node));

        // Once the only copy is out of reach, asking one stand-in after another would be in vain.
        let is_lost = CancellationToken::new();
        let copy = |taker: NodeId, taker_peer: NodePeer, _: &[usize]| {
            let copying = Copying {
                errand: Errand {
                    disk: members.get(taker).disk_in_calls(),
                    epoch,
                    items: vec![segment.clone()],
                    packings: saving.staging.packings([&segment]),
                    addresses: vec![(node, members.get(node).address.clone())],
                    is_pressing: false,
                },
                maker: peer.clone(),
                taker: taker_peer,
                are_cut_off: [node, taker].map(|of| saving.detours.lock().is_cut_off(of)),
                is_lost: is_lost.clone(),
            };
            copying.run(self.workers.lane(false))
        };
        let secured =
            self.stager.secure(staging, vec![segment.clone()], state, COPYING_PATIENCE, &[], copy);
        let secured = is_lost.run_until_cancelled(secured).await.ok_or_else(|| {
            Error::Unavailable(format!("node {} lost a piece", members.get(node).name))
        })?;
        let stored = secured?.pop();
        let takers = stored.iter().flat_map(|of| &of.holders).filter(|of| of.node != node);
        takers.for_each(|taker| saving.efforts.lock().end_copying(taker.node));
        Ok(Piece { stored, ..piece })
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
