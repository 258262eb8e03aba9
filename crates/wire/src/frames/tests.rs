//! Both ends of a connection, joined by a pipe in memory.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::FutureExt;
use futures::future::{join_all, ready};
use tokio::io::{DuplexStream, duplex};
use tokio::runtime::Handle;

use super::*;
use crate::exchange::Inbox;

const SECOND: Duration = Duration::from_secs(1);
const KEEP_ALIVE: KeepAlive = KeepAlive { every: SECOND, timeout: SECOND };

/// A line that gives the far end of each new connection to `accept`.
fn line_to<Served: Future<Output: Send> + Send + 'static>(
    accept: impl Fn(DuplexStream) -> Served + Send + Sync + 'static,
) -> Line {
    let dial = move || {
        let (near, far) = duplex(4096);
        tokio::spawn(accept(far));
        ready(Ok(Box::new(near) as Box<dyn Duplex>)).boxed()
    };
    Line::new("a node", Box::new(dial), KEEP_ALIVE, Handle::current())
}

/// A line to a server that sends each parcel back, unless its note says otherwise. Each call that
/// the server is working on has a clone of the second result.
fn echo() -> (Line, Arc<()>) {
    let token = Arc::new(());
    let weak = Arc::downgrade(&token);
    let answer = move |parcel: FlightData| {
        let held = weak.upgrade();
        async move {
            let _held = held;
            match &parcel.app_metadata[..] {
                b"wait" => sleep(100 * SECOND).await,
                b"panic" => panic!("as asked"),
                _ => {}
            }
            Ok(parcel)
        }
    };
    (line_to(move |far| serve(far, KEEP_ALIVE, answer.clone())), token)
}

fn parcel(note: &[u8], bytes: usize) -> FlightData {
    let body = Vec::from_iter((0..bytes).map(|place| ((place + bytes) % 251) as u8));
    FlightData::new().with_app_metadata(note.to_vec()).with_data_body(body)
}

#[tokio::test(start_paused = true)]
async fn parcels_of_any_size_share_a_connection_and_each_comes_back_whole() {
    let sizes = [0, 1, FRAME_BYTES - 1, FRAME_BYTES, FRAME_BYTES + 1, 3 * FRAME_BYTES];
    let parcels = sizes.map(|note| sizes.map(|body| parcel(&vec![7; note], body))).concat();
    let (line, _) = echo();
    let replies = join_all(parcels.iter().map(|parcel| line.call(parcel.clone()))).await;
    assert!(replies.into_iter().map(Result::unwrap).eq(parcels));
}

#[tokio::test(start_paused = true)]
async fn a_small_call_overtakes_a_large_one_which_may_then_be_given_up_half_sent() {
    let (line, _) = echo();
    tokio::select! {
        biased;
        _ = line.call(parcel(b"", 50 * FRAME_BYTES)) => panic!("the large call ended first"),
        small = line.call(parcel(b"", 9)) => assert_eq!(small, Ok(parcel(b"", 9))),
    }
    assert_eq!(line.call(parcel(b"", 5)).await, Ok(parcel(b"", 5)));
}

#[tokio::test(start_paused = true)]
async fn work_stops_when_its_call_or_its_line_is_dropped_but_a_long_call_is_waited_for() {
    let (line, token) = echo();
    assert!(line.call(parcel(b"wait", 0)).await.is_ok());
    let calls_under_way = || sleep(SECOND).map(|()| Arc::strong_count(&token) - 1);
    let [mut first, mut second] = [(); 2].map(|()| line.call(parcel(b"wait", 0)).boxed());
    assert!(futures::poll!(&mut first).is_pending() && futures::poll!(&mut second).is_pending());
    assert_eq!(calls_under_way().await, 2);
    drop(first);
    assert_eq!(calls_under_way().await, 1);
    std::mem::forget(second);
    drop(line);
    assert_eq!(calls_under_way().await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_panic_fails_only_its_own_call() {
    let (line, _) = echo();
    let (long, failed) =
        tokio::join!(line.call(parcel(b"wait", 0)), line.call(parcel(b"panic", 0)));
    let failed = Inbox::of_one(failed.unwrap()).note::<()>().await;
    assert!(long.is_ok() && matches!(failed, Err(Error::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn a_connection_that_is_closed_silent_or_garbled_fails_its_calls_and_is_made_again() {
    let connections = AtomicUsize::new(0);
    let line = line_to(move |mut far| {
        let number = connections.fetch_add(1, Relaxed);
        async move {
            match number {
                0 => return,
                1 => {}
                2 => far.write_all(b"HTTP/1.1 400 Bad Request").await.unwrap(),
                _ => drop(serve(&mut far, KEEP_ALIVE, |parcel| ready(Ok(parcel))).await),
            }
            pending::<()>().await;
        }
    });
    for cause in ["failed", "fell silent", "another protocol"] {
        let failure = line.call(parcel(b"", 1)).await.unwrap_err();
        assert!(failure.may_pass() && failure.to_string().contains(cause), "{failure}");
    }
    assert!(line.call(parcel(b"", 1)).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_silent_connection_is_replaced_though_every_call_on_it_was_soon_given_up() {
    let connections = Arc::new(AtomicUsize::new(0));
    let counter = connections.clone();
    let line = line_to(move |far| {
        counter.fetch_add(1, Relaxed);
        pending::<()>().map(|()| drop(far))
    });
    for _ in 0..2 {
        timeout(SECOND / 10, line.call(parcel(b"", 1))).await.unwrap_err();
        sleep(3 * SECOND).await;
    }
    assert_eq!(connections.load(Relaxed), 2);
}
