//! Noticing that a client has stalled, so that it cannot hold a lease for ever.
//!
//! Whatever holds a lease while it waits for a client must wait through one of these.

use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::future::poll_fn;
use futures::stream::{self, BoxStream, FuturesUnordered, Stream, StreamExt};
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_protocol::Rows;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::view::leases::Lease;

/// The items that a client sends, which end with an error if nothing at all comes for `idle`.
pub(crate) fn unless_stalled<T: Send + 'static>(
    items: BoxStream<'static, Result<T>>,
    idle: Duration,
) -> BoxStream<'static, Result<T>> {
    unless_stalled_or_empty(items, idle, |_| false)
}

/// The same for a table. A sender of empty batches makes no progress, and so has stalled too.
pub(crate) fn rows_unless_stalled(Rows { heading, batches }: Rows, idle: Duration) -> Rows {
    Rows { heading, batches: unless_stalled_or_empty(batches, idle, |batch| batch.num_rows() == 0) }
}

fn unless_stalled_or_empty<T: Send + 'static>(
    items: BoxStream<'static, Result<T>>,
    idle: Duration,
    is_empty: fn(&T) -> bool,
) -> BoxStream<'static, Result<T>> {
    let next = move |mut items: BoxStream<'static, Result<T>>| async move {
        let (began, mut patience) = (Instant::now(), idle);
        while !patience.is_zero()
            && let Some(item) = next_unless_silent(&mut items, patience).await
        {
            match item? {
                Some(item) if is_empty(&item) => patience = idle.saturating_sub(began.elapsed()),
                item => return Ok(item.map(|item| (item, items))),
            }
        }
        Err(Error::unavailable(format!(
            "the call was ended after waiting {idle:?} for its client; make it again, and keep sending"
        )))
    };
    stream::try_unfold(items, next).boxed()
}

/// The next item, however long its bytes take, unless none of them comes for `idle`.
async fn next_unless_silent<T>(
    items: &mut BoxStream<'static, Result<T>>,
    idle: Duration,
) -> Option<Result<Option<T>>> {
    let news = Notify::new();
    // This set polls the stream only when the stream asks for it, which it does when bytes have come.
    let mut next = FuturesUnordered::from_iter([poll_fn(|context| {
        let polled = items.poll_next_unpin(context);
        news.notify_one();
        polled.map(Option::transpose)
    })]);
    tokio::select! {
        biased;
        item = next.next() => item,
        () = async { while timeout(idle, news.notified()).await.is_ok() {} } => None,
    }
}

/// Measures for how long a stream has been waiting for its reader.
///
/// A stream waits for its reader after it has given an item, and also after it has woken the
/// reader to say that it can go on. The second case matters because a server may ask for one more
/// item, find none ready, and then wait for ever for room to send those that it has.
#[derive(Default)]
pub(crate) struct ReaderWatch {
    awaited_since: Mutex<Option<Instant>>,
    last_heard: Mutex<Option<Instant>>,
    reader: AtomicWaker,
}

impl ReaderWatch {
    /// Polls `items` on behalf of the reader.
    pub(crate) fn poll<Items: Stream + Unpin>(
        self: &Arc<Self>,
        items: &mut Items,
        reader: &Context<'_>,
    ) -> Poll<Option<Items::Item>> {
        self.reader.register(reader.waker());
        *self.awaited_since.lock() = None;
        let polled = items.poll_next_unpin(&mut Context::from_waker(&Waker::from(self.clone())));
        if polled.is_ready() {
            self.await_reader();
        }
        polled
    }

    /// Notes that the stream is now waiting for its reader, unless it was already.
    pub(crate) fn await_reader(&self) {
        self.awaited_since.lock().get_or_insert_with(Instant::now);
    }

    /// For how long it has been waiting. That is zero while the reader is waiting for the stream.
    pub(crate) fn waited(&self) -> Duration {
        self.awaited_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Notes that the reader says that it is still working through the items that it has.
    pub(crate) fn hear(&self) {
        *self.last_heard.lock() = Some(Instant::now());
    }

    /// For how long it has been waiting without word from its reader.
    pub(crate) fn idle(&self) -> Duration {
        self.waited().min(self.last_heard.lock().map_or(Duration::MAX, |at| at.elapsed()))
    }
}

impl Wake for ReaderWatch {
    fn wake(self: Arc<Self>) {
        self.await_reader();
        self.reader.wake();
    }
}

/// A lease that is given up for good once it has not been renewed for a while.
pub(crate) struct LapsingLease {
    renewal: Arc<Notify>,
    _holder: AbortOnDropHandle<()>,
}

impl LapsingLease {
    pub(crate) fn new(lease: Lease, idle: Duration) -> Self {
        let renewal = Arc::new(Notify::new());
        let renewed = renewal.clone();
        let holder = tokio::spawn(async move {
            while timeout(idle, renewed.notified()).await.is_ok() {}
            drop(lease);
        });
        Self { renewal, _holder: AbortOnDropHandle::new(holder) }
    }

    pub(crate) fn renew(&self) {
        self.renewal.notify_one();
    }
}
