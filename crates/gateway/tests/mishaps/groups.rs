//! Small batches share a file and an entry, and each is still answered by itself.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
use futures::future::join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_gateway::Settings;
use skyweave_ledger::{Match, Version};
use skyweave_protocol::{Acknowledgement, Heading, Hints, Ingest, Receipt, Rows, Service};
use skyweave_sky::Radius;
use tokio::time::{Instant, sleep};

use crate::debt::until;
use crate::site::{Mishap, ROWS, Site, stars};

/// So many rows at the position of [`stars`], or at another declination.
fn pile(count: usize, dec: f64) -> Rows {
    let columns: [(&str, ArrayRef); 3] = [
        ("id", Arc::new(Int64Array::from_iter_values(0..count as i64))),
        ("ra", Arc::new(Float64Array::from(vec![1.0; count]))),
        ("dec", Arc::new(Float64Array::from(vec![dec; count]))),
    ];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let heading = Heading { schema: batch.schema(), names: Default::default() };
    Rows { heading, batches: stream::iter([Ok(batch)]).boxed() }
}

/// Three nodes, whose catalog "stars" has one batch in a segment of its own.
async fn site(adjust: impl FnOnce(&mut Settings)) -> Site {
    let site = Site::of(3, adjust);
    site.ingest("first", stars()).await.unwrap();
    site
}

/// Sends a batch that is to be matched with its own catalog.
async fn begin(site: &Site, key: &str, rows: Rows) -> Result<Acknowledgement> {
    let matches = [Match::all_pairs("stars", Radius::from_arcsec(1.0)?)].into();
    site.gateway().ingest(Ingest { matches, ..Ingest::new("stars", key) }, rows).await
}

pub(crate) async fn send(site: &Site, key: &str, rows: Rows) -> Result<Receipt> {
    begin(site, key, rows).await?.gather().await
}

/// Sends one row far from the others, whose group stays under way for a second. It gets version 2.
async fn hold_up_groups(site: &Site) {
    site.plant(Mishap::Delay);
    tokio::spawn(site.ingest("ahead", pile(1, -50.0)));
    sleep(Duration::from_millis(1)).await;
}

/// Sends piles of these sizes with these keys a millisecond apart, so that their order is known.
async fn send_all(site: &Site, batches: &[(&str, usize)]) -> Vec<Result<Receipt>> {
    let in_turn = async |(&(key, rows), turn): (&(&str, usize), u64)| {
        sleep(Duration::from_millis(turn)).await;
        send(site, key, pile(rows, 1.0)).await
    };
    join_all(batches.iter().zip(0..).map(in_turn)).await
}

pub(crate) fn pairs(receipt: &Receipt) -> usize {
    receipt.matches[0].batches.iter().flatten().map(RecordBatch::num_rows).sum()
}

fn packs(site: &Site) -> usize {
    let names = site.disks.iter().flat_map(|(disk, _)| disk.state().names.clone().into_keys());
    names.filter(|name| name.ends_with(".pack")).count()
}

pub(crate) async fn tail(site: &Site) -> usize {
    site.state().await.catalogs.get("stars").unwrap().segments.tail().len()
}

#[tokio::test(start_paused = true)]
async fn concurrent_batches_share_one_entry_and_one_file_on_each_node() {
    let site = site(|_| {}).await;
    hold_up_groups(&site).await;
    let (before, files) = (site.state().await, packs(&site));
    let keys = Vec::from_iter((0..20).map(|key| key.to_string()));
    let sent = send_all(&site, &Vec::from_iter(keys.iter().map(|key| (&key[..], 2)))).await;
    assert!(sent.into_iter().map(|receipt| receipt.unwrap().version.0).eq(3..23));
    assert_eq!((site.state().await.position.0, packs(&site)), (before.position.0 + 1, files + 3));
}

#[tokio::test(start_paused = true)]
async fn a_sender_who_is_alone_waits_for_no_group() {
    let (site, began) = (site(|_| {}).await, Instant::now());
    for key in ["a", "b", "c"] {
        send(&site, key, pile(2, 1.0)).await.unwrap();
    }
    assert_eq!((began.elapsed(), tail(&site).await), (Duration::ZERO, 3));
}

#[tokio::test(start_paused = true)]
async fn each_batch_of_a_group_has_its_own_verdict_and_refused_rows_are_never_shown() {
    let site = site(|_| {}).await;
    hold_up_groups(&site).await;
    let batches = [("a", 2), ("a", 3), ("a", 2), ("b", 5)];
    let (sent, bad) = tokio::join!(send_all(&site, &batches), send(&site, "c", pile(7, 99.0)));
    assert!(matches!(bad, Err(Error::InvalidInput(_))));
    assert!(matches!(sent[1], Err(Error::Conflict(_))));
    let told = [0, 2, 3].map(|at| sent[at].as_ref().map(|of| (of.version, pairs(of))).unwrap());
    assert_eq!(told, [(Version(3), 201), (Version(3), 201), (Version(4), 520)]);
    assert_eq!((tail(&site).await, site.read("stars").await), (2, Ok(ROWS + 8)));

    let restored = Site::of(3, |_| {});
    restored.gateway().restore(site.back_up().await).await.unwrap();
    for site in [site, restored] {
        assert_eq!(site.read("stars").await, Ok(ROWS + 8));
        // A gateway that did not write a log segment flushes it too, once it is the steward.
        tokio::spawn(site.gateway().keep_watch());
        sleep(Duration::from_secs(30)).await;
        assert_eq!((tail(&site).await, site.read("stars").await), (0, Ok(ROWS + 8)));
        assert_eq!(pairs(&send(&site, "b", pile(5, 1.0)).await.unwrap()), 520);
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_with_very_many_pairs_gets_them_all_and_so_do_the_others_of_its_group() {
    for crowd in [300, 1000] {
        let site = site(|_| {}).await;
        hold_up_groups(&site).await;
        let sent = send_all(&site, &[("a", 2), ("crowd", crowd), ("b", 1)]).await;
        let found = Vec::from_iter(sent.iter().map(|receipt| pairs(receipt.as_ref().unwrap())));
        assert_eq!(found, [201, crowd * 102 + crowd * (crowd - 1) / 2, 102 + crowd]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_sender_who_stalls_in_sending_or_in_reading_holds_up_nobody() {
    let (site, began) = (site(|_| {}).await, Instant::now());
    let unfinished =
        Rows { batches: pile(2, 1.0).batches.chain(stream::pending()).boxed(), ..stars() };
    let _sending = tokio::spawn(site.ingest("unfinished", unfinished));
    hold_up_groups(&site).await;
    let (_unread, read) =
        tokio::join!(begin(&site, "unread", pile(2, 50.0)), send(&site, "read", pile(1, 1.0)));
    assert_eq!((pairs(&read.unwrap()), began.elapsed() < Duration::from_millis(50)), (100, true));
}

#[tokio::test(start_paused = true)]
async fn an_entry_in_doubt_leaves_all_its_batches_in_doubt_and_keeps_their_rows() {
    for mishap in [Mishap::Panic, Mishap::InternalError] {
        let site = site(|_| {}).await;
        hold_up_groups(&site).await;
        site.plant(mishap);
        let sent = send_all(&site, &[("a", 2), ("b", 3)]).await;
        assert!(sent.iter().all(|outcome| matches!(outcome, Err(Error::OutcomeUnknown(_)))));
        assert_eq!(site.read("stars").await, Ok(ROWS + 6));
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_segment_that_is_lost_fails_queries_and_holds_up_no_other_flush() {
    let site = site(|_| {}).await;
    let kept = Vec::from_iter(site.disks.iter().map(|(disk, _)| disk.state().names.clone()));
    send(&site, "lost", pile(2, 1.0)).await.unwrap();
    site.disks.iter().zip(kept).for_each(|((disk, _), kept)| disk.state().names = kept);
    site.ingest("sound", pile(3, 50.0)).await.unwrap();
    tokio::spawn(site.gateway().keep_watch());
    let health = until(&site, |health| health.steward.is_some()).await;
    assert_eq!(health.unreachable_segments, 1);
    let read: Result<Vec<_>> = site.search("stars").await.try_collect().await;
    assert!(matches!(read, Err(Error::Unavailable(_))));
    sleep(Duration::from_secs(30)).await;
    assert_eq!(tail(&site).await, 1);
}

#[tokio::test(start_paused = true)]
async fn health_warns_of_late_batches_for_a_while() {
    let site = site(|_| {}).await;
    tokio::spawn(site.gateway().keep_watch());
    tokio::spawn(site.gateway().report_waits());
    until(&site, |health| health.steward.is_some()).await;
    for (key, rows, waited_ms) in [("prompt", 2, 900), ("late", 2, 1100), ("large", 2000, 1100)] {
        let ingest =
            Ingest { waited: Duration::from_millis(waited_ms), ..Ingest::new("stars", key) };
        site.gateway().ingest(ingest, pile(rows, 1.0)).await.unwrap().gather().await.unwrap();
    }
    for (seconds, late) in [(5, 1), (120, 0)] {
        sleep(Duration::from_secs(seconds)).await;
        assert_eq!(site.gateway().health().await.unwrap().late_batches, late);
    }
}

#[tokio::test(start_paused = true)]
async fn senders_are_slowed_and_then_refused_until_a_long_or_large_tail_has_been_flushed() {
    let limits: [fn(&mut Settings); 2] = [
        |settings| settings.upkeep.most_tail_segments = 10,
        |settings| settings.upkeep.most_tail_bytes = 10 * 48 * ROWS,
    ];
    for limit in limits {
        let (site, mut waits) = (site(limit).await, Vec::new());
        tokio::spawn(site.gateway().keep_watch());
        site.take_merges(false);
        for key in 0..10 {
            let began = Instant::now();
            site.ingest(&key.to_string(), stars()).await.unwrap();
            waits.push(began.elapsed());
            sleep(Duration::from_secs(1)).await;
        }
        assert!(waits[4].is_zero() && !waits[7].is_zero() && waits[7] < waits[9], "{waits:?}");
        assert!(site.ingest("last", stars()).await.is_err_and(|error| error.is_overload()));
        assert_eq!(site.gateway().health().await.unwrap().slowed_catalogs, ["stars"]);
        assert_eq!(site.ingest("0", stars()).await.unwrap().version, Version(2));

        site.take_merges(true);
        until(&site, |health| health.slowed_catalogs.is_empty()).await;
        sleep(Duration::from_secs(1)).await;
        site.ingest("last", stars()).await.unwrap();
        assert_eq!(site.read("stars").await, Ok(12 * ROWS));
    }
}

#[tokio::test(start_paused = true)]
async fn a_backlog_is_slowed_for_a_long_tail_before_live_batches_are() {
    let site = site(|settings| settings.upkeep.most_tail_segments = 20).await;
    tokio::spawn(site.gateway().keep_watch());
    site.take_merges(false);
    let mut waits_ms = Vec::new();
    for key in 0..11 {
        let hints = Hints { is_backlog: key % 2 == 0, ..Hints::default() };
        let ingest = Ingest { hints, ..Ingest::new("stars", key.to_string()) };
        let began = Instant::now();
        site.gateway().ingest(ingest, stars()).await.unwrap().gather().await.unwrap();
        waits_ms.push(began.elapsed().as_millis());
        sleep(Duration::from_secs(1)).await;
    }
    let [.., live, backlog] = waits_ms[..] else { unreachable!() };
    assert!(waits_ms[..7] == [0; 7] && live == 0 && backlog >= 1000, "{waits_ms:?}");
}

/// Nearly a megabyte, as one of a camera's groups has.
fn wide_pile() -> Rows {
    let ones = Arc::new(Float64Array::from(vec![1.0; 1000])) as ArrayRef;
    let names = ["ra".into(), "dec".into()].into_iter().chain((0..110).map(|of| format!("c{of}")));
    let ids = ("id".into(), Arc::new(Int64Array::from_iter_values(0..1000)) as ArrayRef);
    let batch =
        RecordBatch::try_from_iter(names.map(|name| (name, ones.clone())).chain([ids])).unwrap();
    let heading = Heading { schema: batch.schema(), names: Default::default() };
    Rows { heading, batches: stream::iter([Ok(batch)]).boxed() }
}

#[tokio::test(start_paused = true)]
async fn a_large_group_soon_leaves_a_slow_holder_if_such_groups_are_usually_quick() {
    let (site, slow) = (Site::of(5, |_| {}), Arc::new(parking_lot::Mutex::new("")));
    let named = slow.clone();
    let gateway = site.gateway_with_delays(move |node, call| match call {
        "stage" if node == *named.lock() => 4000,
        "stage" => 20,
        _ => 0,
    });
    for (key, node) in ["", "", "", "a", "b", "c", "d", "e"].into_iter().enumerate() {
        *slow.lock() = node;
        let (ingest, began) = (Ingest::new("night", key.to_string()), Instant::now());
        gateway.clone().ingest(ingest, wide_pile()).await.unwrap().gather().await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(1), "{:?}", began.elapsed());
        sleep(Duration::from_secs(20)).await;
    }
}
