//! A run's traffic with its client, who may stop sending or reading at any moment, and for good.

use std::sync::Arc;
use std::task::Waker;

use arrow::array::RecordBatch;
use futures::future::ready;
use futures::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use skyweave_error::Result;
use skyweave_protocol::{Reply, Rows, Sequel};
use skyweave_store::batch_bytes;
use tokio_util::task::AbortOnDropHandle;

use super::stalls::rows_unless_stalled;
use super::{Place, Ticket};

/// XML is the worst: it can write six bytes for one.
const COPIES_WHILE_ENCODING: usize = 8;

type Replies = BoxStream<'static, Result<Reply>>;

impl Ticket {
    /// The same rows, in their user's turns, which end with an error if their sender stalls.
    pub(crate) fn receive(&self, rows: Rows) -> Rows {
        let Rows { heading, batches } = rows_unless_stalled(rows, self.limits.idle);
        Rows { heading, batches: self.rota.pace(batches) }
    }

    /// The same rows in small replies, each in its user's turn, until the run must end.
    pub(crate) fn deliver(self: Arc<Self>, replies: Replies, place: Place) -> Replies {
        let (ticket, most_bytes) = (self.clone(), self.limits.reply_bytes);
        let parts = replies.map_ok(move |reply| stream::iter(divide(reply, most_bytes)).map(Ok));
        let payer = self.clone();
        let parts = parts.try_flatten().and_then(move |part| payer.clone().with_room(part));
        let replies = self.rota.pace(parts.try_flatten().boxed());
        self.watch(replies.inspect_ok(move |reply| ticket.note_reply(reply)).boxed(), place)
    }

    /// The rest of a receipt in small pieces, so that a slow reader is not taken for a stalled one.
    pub(crate) fn deliver_pairs(
        self: Arc<Self>,
        rest: BoxStream<'static, Result<Sequel>>,
        place: impl Send + 'static,
    ) -> BoxStream<'static, Result<Sequel>> {
        let most_bytes = self.limits.reply_bytes;
        let parts = rest.map_ok(move |all| stream::iter(divide_pairs(all, most_bytes)).map(Ok));
        self.watch(parts.try_flatten().boxed(), place)
    }

    /// A stream of `reply` alone. If its rows are too wide for it to be small, it first waits for
    /// the memory to encode it, and holds that until the next reply is asked for.
    async fn with_room(self: Arc<Self>, reply: Reply) -> Result<impl Stream<Item = Result<Reply>>> {
        let bytes: usize = reply.batches.iter().map(batch_bytes).sum();
        let mut room = None;
        if bytes > 2 * self.limits.reply_bytes {
            room = Some(self.hold_wide_rows(COPIES_WHILE_ENCODING * bytes).await);
        }
        Ok(stream::iter([Ok(reply)]).inspect(move |_| {
            let _held = &room;
        }))
    }

    /// The same items, until the run must end. Then `items` and `place` are dropped, whether or
    /// not anybody is reading, and the next item is the reason.
    pub(crate) fn watch<Item: Send + 'static>(
        self: Arc<Self>,
        items: BoxStream<'static, Result<Item>>,
        place: impl Send + 'static,
    ) -> BoxStream<'static, Result<Item>> {
        let items = items.inspect(move |_| {
            let _held = &place;
        });
        let shared = Arc::new(Mutex::new(items.boxed()));
        let (ticket, watched) = (self.clone(), shared.clone());
        let watchdog = AbortOnDropHandle::new(tokio::spawn(async move {
            let reason = ticket.end().await;
            tracing::info!(user = %ticket.user, query = ticket.id, %reason, "ended");
            *watched.lock() = stream::once(ready(Err(reason))).boxed();
            Waker::from(ticket.reader.clone()).wake();
        }));
        self.reader.await_reader();
        let next = stream::poll_fn(move |context| {
            let _held = &watchdog;
            self.reader.poll(&mut *shared.lock(), context)
        });
        next.boxed()
    }
}

/// A reply that has been handed over is out of the run's hands, and is copied twice on its way to
/// the wire. So it is kept small: a stalled link holds little, and the copies stay in the cache.
fn divide(reply: Reply, most_bytes: usize) -> Vec<Reply> {
    if reply.batches.iter().map(batch_bytes).sum::<usize>() <= most_bytes {
        return vec![reply];
    }
    let reply_of = |part: RecordBatch| {
        let (rows, progress) = (part.num_rows() as u64, reply.progress);
        Reply { batches: vec![part], rows, progress, ..Reply::default() }
    };
    slices(&reply.batches, most_bytes).map(reply_of).collect()
}

/// The same for the pairs of a receipt.
fn divide_pairs(sequel: Sequel, most_bytes: usize) -> Vec<Sequel> {
    match sequel {
        Sequel::Pairs(number, all) if all.iter().map(batch_bytes).sum::<usize>() > most_bytes => {
            slices(&all, most_bytes).map(|part| Sequel::Pairs(number, vec![part])).collect()
        }
        small => vec![small],
    }
}

fn slices(batches: &[RecordBatch], most_bytes: usize) -> impl Iterator<Item = RecordBatch> {
    batches.iter().flat_map(move |batch| {
        let (rows, count) = (batch.num_rows(), batch_bytes(batch).div_ceil(most_bytes).max(1));
        let step = rows.div_ceil(count).max(1);
        (0..rows).step_by(step).map(move |first| batch.slice(first, step.min(rows - first)))
    })
}
