//! No client can stop the collection of garbage by stalling. The clock of these tests is simulated.

use std::time::Duration;

use futures::channel::mpsc;
use futures::poll;
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::Match;
use skyweave_protocol::{Ingest, Rows, Run, Sequel, Service, Shipment, Want};
use skyweave_query::{Query, Question, Source, Statement};
use skyweave_runtime::telemetry;
use skyweave_sky::Radius;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::site::{IDLE, Mishap, ROWS, Site, stars};

const MOMENT: Duration = Duration::from_millis(10);

fn with_a_steward(site: Site) -> Site {
    tokio::spawn(site.gateway().keep_watch());
    site
}

/// Whether the fence passes all the work that is under way now, within `time`.
async fn fence_passes(site: &Site, time: Duration) -> bool {
    let began = site.state().await.calendar.now;
    sleep(time).await;
    site.state().await.calendar.fence > began
}

/// A table that stalls after its first rows, which come a little late.
fn stalling() -> Rows {
    let Rows { heading, batches } = stars();
    let late = batches.then(async |batch| {
        sleep(Duration::from_secs(1)).await;
        batch
    });
    Rows { heading, batches: late.chain(stream::pending()).boxed() }
}

/// A table whose sender is never silent for long, but sends only batches without rows.
fn stalling_noisily() -> Rows {
    let Rows { heading, .. } = stars();
    let empty = arrow::array::RecordBatch::new_empty(heading.schema.clone());
    let batches = stream::repeat(empty).then(async |batch| {
        sleep(IDLE / 4).await;
        Ok(batch)
    });
    Rows { heading, batches: batches.boxed() }
}

async fn assert_ended_for_stalling<T>(call: JoinHandle<Result<T>>) {
    assert!(call.is_finished());
    let error = call.await.unwrap().err();
    assert!(matches!(&error, Some(Error::Unavailable(why)) if why.contains("for its client")));
}

#[tokio::test(start_paused = true)]
async fn a_batch_is_not_ended_while_the_bytes_of_its_next_message_still_come() {
    let (site, Rows { heading, batches }) = (Site::with_stars().await, stars());
    let slow = batches.then(async |batch| {
        for _bytes in 0..8 {
            sleep(IDLE / 2).await;
        }
        batch
    });
    let sent = site.ingest("slow", Rows { heading, batches: slow.boxed() }).await;
    assert!(sent.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_stalls_holds_up_nothing_and_is_ended_whether_or_not_its_key_is_used() {
    let site = with_a_steward(Site::with_stars().await);
    for key in ["first", "second"] {
        let sending = tokio::spawn(site.ingest(key, stalling()));
        assert!(fence_passes(&site, IDLE / 2).await, "{key}");
        sleep(IDLE).await;
        assert_ended_for_stalling(sending).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_stalls_is_ended() {
    let site = with_a_steward(Site::with_stars().await);
    let (upload, stored) = (Source::Upload(0), Source::Catalog("stars".into()));
    let questions: [Question; 2] = [
        Query::all_pairs(upload, stored, Radius::USUAL_MARGIN).into(),
        Statement { uploads: vec!["mine".into()], ..Statement::new("SELECT * FROM mine") }.into(),
    ];
    for question in questions {
        for rows in [stalling(), stalling_noisily()] {
            let run = Run::new(question.clone(), Want::Rows);
            let running = tokio::spawn(site.gateway().run(run, vec![rows]));
            assert!(fence_passes(&site, 3 * IDLE).await);
            assert_ended_for_stalling(running).await;
        }
    }
}

/// A server that gathers small replies into one frame asks for another, finds none ready, and then
/// waits for room to send that frame.
#[tokio::test(start_paused = true)]
async fn a_reader_that_stalls_just_after_asking_for_more_is_ended() {
    let site = with_a_steward(Site::with_stars().await);
    let mut replies = site.search("stars").await;
    assert!(poll!(replies.next()).is_pending());
    assert!(fence_passes(&site, 3 * IDLE).await);
    assert!(matches!(replies.try_next().await, Err(Error::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn a_sender_that_never_reads_its_pairs_is_ended_and_is_not_told_that_nothing_was_stored() {
    let site = with_a_steward(Site::with_stars().await);
    let (matches, as_of) =
        ([Match::all_pairs("stars", Radius::ZERO)].into(), site.state().await.version());
    let ingest = Ingest { matches, as_of, ..Ingest::new("night", "a") };
    let unread = site.gateway().ingest(ingest, stars()).await.unwrap();
    assert!(fence_passes(&site, 3 * IDLE).await);
    assert!(matches!(unread.gather().await, Err(Error::OutcomeUnknown(_))));
}

#[tokio::test(start_paused = true)]
async fn a_save_whose_reader_stalls_during_the_commit_is_ended_in_doubt_and_keeps_its_rows() {
    let site = with_a_steward(Site::with_stars().await);
    site.plant(Mishap::Delay);
    let mut replies = site.save().await;
    while site.state().await.catalogs.get("copy").is_none() {
        let _ = poll!(replies.next());
        sleep(MOMENT).await;
    }
    assert!(fence_passes(&site, 3 * IDLE).await);
    assert!(matches!(replies.try_next().await, Err(Error::OutcomeUnknown(_))));
    assert_eq!(site.read("copy").await, Ok(ROWS));
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_stalls_is_ended() {
    let contents = Site::with_stars().await.state().await.contents().unwrap();
    let site = with_a_steward(Site::new());
    let shipment = Shipment {
        contents,
        leaps: Default::default(),
        mark: None,
        segments: stream::pending().boxed(),
    };
    let restoring = tokio::spawn(site.gateway().restore(shipment));
    assert!(fence_passes(&site, 3 * IDLE).await);
    assert_ended_for_stalling(restoring).await;
}

#[tokio::test(start_paused = true)]
async fn a_back_up_holds_the_fence_only_while_it_copies_and_may_go_on_after_a_stall() {
    let site = with_a_steward(Site::with_stars().await);
    let (want, wanted) = mpsc::unbounded();
    let Shipment { contents, mut segments, .. } =
        site.gateway().back_up(wanted.boxed()).await.unwrap();
    let (began, id) = (site.state().await.calendar.now, contents.segments().next().unwrap().1.id);
    let mut copy = async || {
        want.unbounded_send(Ok(id)).unwrap();
        assert_eq!(segments.try_next().await.unwrap().unwrap().0, id);
    };
    for _ in 0..4 {
        sleep(IDLE / 2).await;
        copy().await;
    }
    assert!(site.state().await.calendar.fence <= began);
    assert!(fence_passes(&site, 3 * IDLE).await);
    copy().await;
}

#[tokio::test(start_paused = true)]
async fn health_and_the_metrics_say_for_how_long_a_slow_call_has_held_up_collection() {
    telemetry::install().unwrap();
    let site = with_a_steward(Site::with_stars().await);
    let held_up = async || {
        let metrics = site.gateway().metrics(false).await.unwrap().remove(0);
        let gauges = ["skyweave_held_up_seconds", "skyweave_oldest_lease_seconds"];
        let health = site.gateway().health().await.unwrap();
        (health.held_up_seconds, gauges.map(|name| metrics.value(name) as u64))
    };
    let replies = site.search("stars").await;
    sleep(IDLE * 3 / 4).await;
    let (in_health, [in_metrics, oldest_lease]) = held_up().await;
    // The two are read one after the other, and a beat may come between.
    assert!(in_health.abs_diff(in_metrics) <= 2, "{in_health} and {in_metrics}");
    assert!((IDLE.as_secs() / 3..oldest_lease).contains(&in_metrics), "{in_metrics}");
    drop(replies);
    sleep(IDLE).await;
    assert_eq!(held_up().await.0, 0);
}

#[tokio::test(start_paused = true)]
async fn a_sender_that_reads_its_pairs_slowly_and_steadily_gets_them_all() {
    let site = Site::of(1, |settings| settings.limits.reply_bytes = 1000);
    site.ingest("first", stars()).await.unwrap();
    let matches = vec![Match::all_pairs("stars", Radius::USUAL_MARGIN)].into();
    let as_of = site.state().await.version();
    let ingest = Ingest { matches, as_of, ..Ingest::new("visits", "slow") };
    let mut rest = site.gateway().ingest(ingest, stars()).await.unwrap().rest;
    let mut pairs = 0;
    while let Some(sequel) = rest.try_next().await.unwrap() {
        if let Sequel::Pairs(_, batches) = sequel {
            let rows: u64 = batches.iter().map(|batch| batch.num_rows() as u64).sum();
            sleep(Duration::from_millis(20 * rows)).await;
            pairs += rows;
        }
    }
    assert_eq!(pairs, ROWS * ROWS);
}
