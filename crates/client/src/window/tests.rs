use futures::future::join_all;
use tokio::time::sleep;

use super::*;

/// How long a batch waited for its turn in milliseconds, and whether it was then in a backlog.
type Waited = (u64, bool);

const AT_ONCE: Waited = (0, false);

fn has_come(turn: &Turn<'_>) -> bool {
    turn.wait().now_or_never().is_some()
}

fn another_thread() -> Source {
    std::thread::spawn(Source::current).join().unwrap()
}

fn every(gap_ms: u64, count: u64, from_ms: u64) -> Vec<u64> {
    (0..count).map(|number| from_ms + gap_ms * number).collect()
}

/// Sends batches at `times_ms`. Each receipt asks for this `widening`, and takes as long as
/// `takes_ms` says from when the batch left, and whether it is in a backlog.
async fn send(
    windows: &Windows,
    (widening, takes_ms): (f32, fn(u64, bool) -> u64),
    times_ms: &[u64],
) -> Vec<Waited> {
    let began = Instant::now();
    let send = async |&time_ms: &u64| {
        sleep(Duration::from_millis(time_ms)).await;
        let turn = windows.queue("stars", None);
        turn.wait().await;
        let (left_ms, is_backlog) = (began.elapsed().as_millis() as u64, turn.lane().unwrap().0);
        sleep(Duration::from_millis(takes_ms(left_ms, is_backlog))).await;
        turn.note(Ok(widening));
        (left_ms - time_ms, is_backlog)
    };
    join_all(times_ms.iter().map(send)).await
}

fn half_a_second(_: u64, _: bool) -> u64 {
    500
}

#[tokio::test(start_paused = true)]
async fn a_backlog_stays_in_its_sender_and_live_batches_pass_it() {
    let (windows, times_ms) = (Windows::narrow(), [vec![0; 200], every(400, 40, 10)].concat());
    let waits = send(&windows, (0.0, half_a_second), &times_ms).await;
    let count = |is_so: fn(&&Waited) -> bool| waits[..200].iter().filter(is_so).count();
    assert!(count(|wait| wait.1) == 199 && count(|wait| wait.0 > 15_000) > 64, "{waits:?}");
    assert!(waits[200..].iter().all(|&(ms, _)| ms < 1500), "{:?}", &waits[200..]);
    assert_eq!(waits[210..], [AT_ONCE; 30]);
    assert!(windows.all.lock().is_empty());
}

#[tokio::test(start_paused = true)]
async fn live_batches_that_come_in_the_midst_of_another_threads_backlog_do_not_wait_for_it() {
    let (windows, [backlog, live]) = (Windows::narrow(), [every(5, 200, 0), every(250, 40, 2)]);
    let pace = (0.0, (|_, is_backlog| if is_backlog { 2000 } else { 100 }) as fn(_, _) -> _);
    let live = another_thread().scope(send(&windows, pace, &live));
    let (backlog, live) = tokio::join!(send(&windows, pace, &backlog), live);
    assert_eq!(live, [AT_ONCE; 40]);
    assert!(backlog[1..].iter().all(|wait| wait.1), "{backlog:?}");
}

#[tokio::test(start_paused = true)]
async fn the_live_batches_after_a_surge_pass_it_even_if_it_is_stored_more_slowly_than_they_come() {
    let times_ms = [every(16, 200, 0), every(125, 80, 3300)].concat();
    let takes_ms = |_, is_backlog| if is_backlog { 4000 } else { 200 };
    let waits = send(&Windows::narrow(), (0.0, takes_ms), &times_ms).await;
    assert!(waits[1..200].iter().all(|wait| wait.1), "{waits:?}");
    assert_eq!(waits[200..], [AT_ONCE; 80]);
}

/// The live lane stands still for so long, and the backlog's is always slow.
fn stalled_for<const STALL_MS: u64>(left_ms: u64, is_backlog: bool) -> u64 {
    if is_backlog { 4000 } else { 100 + STALL_MS.saturating_sub(left_ms) }
}

#[tokio::test(start_paused = true)]
async fn a_detector_that_meets_a_short_stall_never_joins_the_backlogs() {
    let waits = send(&Windows::narrow(), (0.0, stalled_for::<4000>), &every(250, 80, 0)).await;
    assert!(waits.iter().all(|&(ms, is_backlog)| ms < 4000 && !is_backlog), "{waits:?}");
    assert_eq!(waits[20..], [AT_ONCE; 60]);
}

#[tokio::test(start_paused = true)]
async fn a_stall_does_not_leave_live_batches_in_a_backlog_that_is_slow() {
    let waits = send(&Windows::narrow(), (0.0, stalled_for::<6000>), &every(250, 80, 0)).await;
    assert!(waits.iter().any(|wait| wait.1), "{waits:?}");
    assert_eq!(waits[40..], [AT_ONCE; 40]);
}

#[tokio::test(start_paused = true)]
async fn a_flood_goes_in_order_through_the_narrowest_window_and_none_of_it_passes_for_live() {
    for gap_ms in [20, 55] {
        let times_ms = every(gap_ms, 400, 0);
        let waits = send(&Windows::narrow(), (-0.5, half_a_second), &times_ms).await;
        let left_ms = Vec::from_iter((100..360).map(|at| times_ms[at] + waits[at].0));
        assert!(left_ms.is_sorted() && left_ms[80] - left_ms[72] == 1000, "{left_ms:?}");
        assert!(waits[100..].iter().all(|wait| wait.1), "{waits:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_widens_at_once_if_there_is_room_and_stays_so() {
    let windows = Windows::narrow();
    let visit = async || send(&windows, (127.0, half_a_second), &[0; 189]).await;
    assert_eq!(visit().await.into_iter().map(|wait| wait.0).max(), Some(500));
    assert!(visit().await.iter().all(|wait| !wait.1));
    assert_eq!(visit().await, [AT_ONCE; 189]);
}

#[tokio::test(start_paused = true)]
async fn batches_that_never_end_do_not_stop_their_connection() {
    let takes_ms = |left_ms, _| if left_ms < 5000 { 1 << 30 } else { 500 };
    let waits = send(&Windows::narrow(), (0.0, takes_ms), &every(50, 9, 0)).await;
    assert_eq!(waits[..4], [AT_ONCE; 4]);
    assert_eq!((waits[4], waits[8]), ((4000, true), (6000, true)));
}

#[tokio::test(start_paused = true)]
async fn a_quick_sender_is_not_held_when_two_of_its_batches_come_together() {
    let waits = send(&Windows::narrow(), (0.0, half_a_second), &[0, 40, 45, 80]).await;
    assert_eq!(waits, [AT_ONCE; 4]);
}

#[tokio::test(start_paused = true)]
async fn a_small_burst_is_held_briefly_only_the_first_time() {
    let windows = Windows::narrow();
    let burst = async || send(&windows, (0.0, half_a_second), &[0, 1, 2]).await;
    assert_eq!(burst().await, [AT_ONCE, (100, false), (99, false)]);
    assert_eq!(burst().await, [AT_ONCE; 3]);
    send(&windows, (0.0, half_a_second), &every(1000, BURST_MEMORY.into(), 0)).await;
    assert!(windows.all.lock().is_empty());
}

#[tokio::test(start_paused = true)]
async fn the_last_batches_of_a_backlog_stay_in_its_lane_when_they_are_refused() {
    let (windows, busy) = (Windows::narrow(), Error::overloaded("busy"));
    let mut turns = Vec::from([(); 9].map(|()| windows.queue("stars", None)));
    assert!(turns[..5].iter().all(has_come));
    turns[1].note(Ok(4.0));
    turns.drain(..2);
    assert!(turns.iter().all(has_come));
    turns[0].note(Err(&busy));
    assert!(turns[0].renew().now_or_never().is_none());
    turns.pop();
    assert!(has_come(&turns[0]) && turns[0].lane().unwrap().0);
}

#[tokio::test(start_paused = true)]
async fn batches_that_were_refused_are_sent_again_only_as_the_window_allows() {
    let (windows, busy) = (Windows::wide(), Error::overloaded("busy"));
    let mut turns = Vec::from([(); 6].map(|()| windows.queue("stars", None)));
    assert!(turns.iter().all(has_come));
    turns.iter().for_each(|turn| turn.note(Err(&busy)));
    let may_go = turns.iter().map(|turn| turn.renew().now_or_never().is_some());
    assert_eq!(Vec::from_iter(may_go), [false, false, true, true, true, true]);
    turns[5] = windows.queue("stars", None);
    assert_eq!(Vec::from_iter(turns.iter().map(has_come)), [false, true, true, true, true, false]);
    assert_eq!(turns[5].refusal(), busy);
    assert!(has_come(&windows.queue("galaxies", None)));
    drop(turns);
    assert!(windows.all.lock().is_empty());
}
