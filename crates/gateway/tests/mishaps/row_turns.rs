//! A slow change of rows is not kept out by quick ones, and holds others up only while it is alive.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::{ArrayRef, Float64Array, RecordBatch, StringArray};
use futures::stream::{self, StreamExt};
use skyweave_error::Result;
use skyweave_gateway::Gateway;
use skyweave_ledger::{Change, Entry, Ids, Level, Queueing, Reservation, Spots, Turn};
use skyweave_protocol::{Heading, Ingest, Rows, Service, Withdraws};
use skyweave_sky::Radius;
use tokio::time::{Instant, sleep, timeout};

use crate::site::Site;

/// Stores or withdraws rows whose ids are these `numbers` as text, and so overlap all others.
async fn send(gateway: Arc<Gateway>, key: &str, numbers: Range<u64>, how: Withdraws) -> Result<()> {
    let degrees = Arc::new(Float64Array::from_value(1.0, numbers.clone().count())) as ArrayRef;
    let ids = Arc::new(StringArray::from_iter_values(numbers.map(|of| format!("ZTF{of}"))));
    let columns = [("id", ids as ArrayRef), ("ra", degrees.clone()), ("dec", degrees)];
    let count = if how == Withdraws::Listed { 1 } else { 3 };
    let batch = RecordBatch::try_from_iter(columns.into_iter().take(count)).unwrap();
    let heading = Heading { schema: batch.schema(), names: Default::default() };
    let rows = Rows { heading, batches: stream::iter([Ok(batch)]).boxed() };
    let ingest = Ingest { withdraws: how, ..Ingest::new("alerts", key) };
    gateway.ingest(ingest, rows).await?.gather().await.map(drop)
}

async fn with_alerts(site: Site) -> Site {
    send(site.gateway(), "first", 0..100, Withdraws::Nothing).await.unwrap();
    site
}

async fn rows_hidden_by(site: &Site, key: &str) -> u64 {
    site.state().await.catalogs.get("alerts").unwrap().batch(key).unwrap().unwrap().hidden.rows
}

/// A gateway that takes so many `seconds` to store anything, and a count of how often it has.
fn slow_gateway(site: &Site, seconds: u64) -> (Arc<Gateway>, Arc<AtomicU64>) {
    let stagings = Arc::new(AtomicU64::new(0));
    let count = stagings.clone();
    let delay_ms = move |_: &str, call: &str| {
        count.fetch_add((call == "stage").into(), Relaxed);
        1000 * seconds * u64::from(call == "stage")
    };
    (site.gateway_with_delays(delay_ms), stagings)
}

/// Withdraws the first 50 ids through a `slow` gateway, while another upserts the `corrected` ones.
async fn withdraw_beside_upserts(site: &Site, slow: Arc<Gateway>, corrected: Range<u64>) {
    let quick = async {
        for number in 0..60 {
            let key = format!("fix {number}");
            send(site.gateway(), &key, corrected.clone(), Withdraws::SameIds).await.unwrap();
            sleep(Duration::from_millis(700)).await;
        }
    };
    tokio::select! {
        () = quick => panic!("the withdrawal was starved"),
        done = send(slow, "gone", 0..50, Withdraws::Listed) => done.unwrap(),
    }
}

#[tokio::test(start_paused = true)]
async fn a_withdrawal_stages_nothing_again_for_upserts_of_other_rows() {
    let site = with_alerts(Site::new()).await;
    let (slow, stagings) = slow_gateway(&site, 3);
    withdraw_beside_upserts(&site, slow, 99..100).await;
    assert_eq!((stagings.load(Relaxed), site.read("alerts").await), (1, Ok(50)));
}

#[tokio::test(start_paused = true)]
async fn a_slow_withdrawal_keeps_its_turn_while_others_upsert_its_own_rows() {
    let site = with_alerts(Site::new()).await;
    withdraw_beside_upserts(&site, slow_gateway(&site, 5).0, 0..1).await;
    assert_eq!(rows_hidden_by(&site, "gone").await, 50);
}

#[tokio::test(start_paused = true)]
async fn an_upsert_counts_the_rows_that_came_and_went_during_its_look_up() {
    let site = with_alerts(Site::new()).await;
    send(site.gateway(), "second", 40..60, Withdraws::Nothing).await.unwrap();
    let meanwhile = async {
        sleep(Duration::from_millis(1500)).await;
        send(site.gateway(), "some", 0..3, Withdraws::Listed).await.unwrap();
        send(site.gateway(), "third", 2..7, Withdraws::Nothing).await.unwrap();
        let retraction = Change::Retract { catalog: "alerts".into(), key: "second".into() };
        site.append(&Entry::change(retraction, site.state().await.version())).await;
    };
    let upsert = send(slow_gateway(&site, 3).0, "fix", 0..50, Withdraws::SameIds);
    tokio::join!(upsert, meanwhile).0.unwrap();
    assert_eq!(rows_hidden_by(&site, "fix").await, 47 + 5);
    assert_eq!(site.read("alerts").await, Ok(100));
}

/// How many batches in a row give up after 300 ms, before one is stored.
async fn hasty_failures(site: &Site) -> u64 {
    site.gateway().version().await.unwrap();
    for number in 0..20 {
        let key = format!("live {number}");
        let batch = send(site.gateway(), &key, 200..201, Withdraws::Nothing);
        if let Ok(stored) = timeout(Duration::from_millis(300), batch).await {
            return stored.map(|()| number).unwrap();
        }
    }
    panic!("the catalog takes no hasty batch");
}

#[tokio::test(start_paused = true)]
async fn a_turn_ends_with_its_call() {
    let site = with_alerts(Site::new()).await;
    let has_queued = async {
        while site.state().await.turns.for_any_of("alerts", Ids::ANY).is_empty() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        () = withdraw_beside_upserts(&site, slow_gateway(&site, 5).0, 0..1) => panic!("it had no turn"),
        () = has_queued => {}
    }
    assert_eq!(hasty_failures(&site).await, 0);
}

fn turn_for(ids: Ids) -> Entry {
    let (spots, patience) = (Spots::of(&[], Radius::ZERO), Duration::from_secs(30));
    Entry::Turn(Queueing::Ask(Turn {
        id: 1,
        catalog: "alerts".into(),
        spots,
        patience,
        ids: Some(ids),
    }))
}

#[tokio::test(start_paused = true)]
async fn the_turn_of_a_dead_gateway_ends_in_two_seconds_though_no_batch_waits_so_long() {
    let site = with_alerts(Site::new()).await;
    site.append(&turn_for(Ids::ANY)).await;
    assert_eq!(hasty_failures(&site).await, 2000 / 300);
}

#[tokio::test(start_paused = true)]
async fn a_batch_waits_for_no_turn_of_another_catalog() {
    let site = with_alerts(Site::new()).await;
    site.append(&turn_for(Ids::ANY)).await;
    site.gateway().version().await.unwrap();
    let began = Instant::now();
    site.ingest("first", crate::site::stars()).await.unwrap();
    assert_eq!(began.elapsed().as_secs(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_reservation_that_the_last_release_left_behind_blocks_nothing() {
    for (level, failures) in [(Level::FIRST, 1), (Level::SECOND, 0)] {
        let site = Site::new();
        let mut founding = Entry::found(skyweave_store::ClusterId::fresh());
        if let Entry::Nodes(news) = &mut founding {
            news.level = Some(Level::FIRST);
        }
        site.append(&founding).await;
        let site = with_alerts(site).await;
        let catalog = site.state().await.catalogs.get("alerts").unwrap().id();
        site.append(&Entry::Reserve(Reservation { catalog, number: 7, ids: Ids::ANY })).await;
        site.append(&Entry::Raise(level)).await;
        assert_eq!(hasty_failures(&site).await, failures);
        withdraw_beside_upserts(&site, slow_gateway(&site, 1).0, 0..1).await;
    }
}
