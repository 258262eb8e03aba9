//! A flush does its work once, whatever is slow, and stores nothing that another node has not checked.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arrow::array::{AsArray, Float64Array};
use arrow::datatypes::Float64Type;
use futures::TryStreamExt;
use parking_lot::Mutex;
use skyweave_gateway::Gateway;
use skyweave_protocol::{Ingest, Service};
use skyweave_store::nameless;
use tokio::time::sleep;

use crate::groups::tail;
use crate::site::Site;
use crate::slow_link::LOST;
use crate::tail::rows_at;

const SECOND: Duration = Duration::from_secs(1);

/// A gateway that keeps watch, and the nodes that it has made each call of.
struct Watched {
    gateway: Arc<Gateway>,
    calls: Arc<Mutex<BTreeMap<String, Vec<String>>>>,
}

impl Watched {
    /// `delay_ms` is given the name of a call, and how many such there have been before.
    async fn on(
        site: &Site,
        delay_ms: impl Fn(&str, usize) -> u64 + Send + Sync + 'static,
    ) -> Self {
        site.ingest("first", rows_at([10.0].into_iter(), 1.0, 0)).await.unwrap();
        let calls = Arc::new(Mutex::new(BTreeMap::<String, Vec<String>>::new()));
        let noted = calls.clone();
        let gateway = site.gateway_with_delays(move |node, call| {
            let mut calls = noted.lock();
            let nodes = calls.entry(call.into()).or_default();
            nodes.push(node.into());
            delay_ms(call, nodes.len() - 1)
        });
        tokio::spawn(gateway.clone().keep_watch());
        Self { gateway, calls }
    }

    /// Sends so many rows to a small patch on the equator.
    async fn visit(&self, key: impl ToString, ra_deg: f64, rows: u32) {
        let rows = rows_at((0..rows).map(|row| ra_deg + f64::from(row) * 1e-4), 1.0, 0);
        let ingest = Ingest::new("stars", key.to_string());
        self.gateway.clone().ingest(ingest, rows).await.unwrap();
    }

    fn count(&self, call: &str) -> usize {
        self.calls.lock().get(call).map_or(0, Vec::len)
    }
}

#[tokio::test(start_paused = true)]
async fn a_field_is_flushed_once_soon_after_the_telescope_has_left_it() {
    let site = Site::of(6, |_| {});
    let watched = Watched::on(&site, |_, _| 0).await;
    for visit in 0..100 {
        watched.visit(visit, 10.0, 50).await;
        sleep(SECOND / 5).await;
    }
    assert_eq!(tail(&site).await, 100);
    sleep(3 * SECOND).await;
    assert_eq!((tail(&site).await, site.read("stars").await), (0, Ok(5001)));
    assert_eq!(["make_images", "store_images"].map(|call| watched.count(call)), [1, 3]);
}

#[tokio::test(start_paused = true)]
async fn a_field_that_is_never_left_keeps_a_short_tail_whether_its_visits_are_many_or_few() {
    for (gap, longest) in [(SECOND / 50, 160), (SECOND, 22)] {
        let site = Site::of(6, |_| {});
        let watched = Watched::on(&site, |_, _| 0).await;
        for visit in 0..3 * longest {
            watched.visit(visit, 10.0, 1).await;
            sleep(gap).await;
            assert!(visit % 8 > 0 || tail(&site).await <= longest);
        }
        assert!((2..=3).contains(&watched.count("make_images")));
    }
}

#[tokio::test(start_paused = true)]
async fn lone_visits_all_over_the_sky_share_their_flushes() {
    let site = Site::of(6, |_| {});
    let watched = Watched::on(&site, |_, _| 0).await;
    for visit in 0..170 {
        watched.visit(visit, f64::from(2 * visit), 5).await;
        sleep(SECOND / 10).await;
    }
    sleep(12 * SECOND).await;
    assert_eq!((tail(&site).await, site.read("stars").await), (0, Ok(851)));
    assert!(watched.count("make_images") <= 3);
}

#[tokio::test(start_paused = true)]
async fn a_slow_step_or_a_lost_copy_does_not_have_the_segments_made_again() {
    for (step, ms) in [("make_images", 90_000), ("digest_logs", 9000), ("store_images", LOST)] {
        let site = Site::of(6, |_| {});
        let delay_ms = move |call: &str, before| if call == step && before == 0 { ms } else { 0 };
        let watched = Watched::on(&site, delay_ms).await;
        watched.visit("small", 10.0, 900).await;
        sleep(120 * SECOND).await;
        assert_eq!((tail(&site).await, site.read("stars").await), (0, Ok(901)), "{step}");
        assert_eq!(watched.count("make_images"), 1, "{step}");
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_cannot_reach_each_other_still_get_what_was_flushed() {
    let site = Site::of(6, |_| {});
    site.are_nodes_apart.store(true, Relaxed);
    let watched = Watched::on(&site, |_, _| 0).await;
    for visit in 0..20 {
        watched.visit(visit, 10.0, 1000).await;
    }
    sleep(12 * SECOND).await;
    assert_eq!((tail(&site).await, site.read("stars").await), (0, Ok(20_001)));
}

#[tokio::test(start_paused = true)]
async fn a_flush_that_keeps_failing_is_tried_less_and_less_often() {
    let site = Site::of(3, |_| {});
    let watched = Watched::on(&site, |_, _| 0).await;
    watched.visit("small", 10.0, 9).await;
    site.disks.iter().for_each(|(disk, _)| disk.state().total_bytes = 1);
    sleep(100 * SECOND).await;
    assert!((5..=16).contains(&watched.count("make_images")), "{}", watched.count("make_images"));
    site.disks.iter().for_each(|(disk, _)| disk.state().total_bytes = 1 << 40);
    sleep(20 * SECOND).await;
    assert_eq!((tail(&site).await, site.read("stars").await), (0, Ok(10)));
}

#[tokio::test(start_paused = true)]
async fn a_tail_that_is_larger_than_the_reserve_of_full_disks_is_flushed_in_parts() {
    let site = Site::of(3, |_| {});
    let first_is_late =
        |call: &str, before| 20_000 * u64::from((call, before) == ("make_images", 0));
    let watched = Watched::on(&site, first_is_late).await;
    for visit in 0..400 {
        watched.visit(visit, 10.0, 750).await;
    }
    assert_eq!(tail(&site).await, 400);
    for (disk, _) in &site.disks {
        let used_bytes = disk.state().used_bytes();
        disk.state().total_bytes = used_bytes / 7 * 8;
    }
    sleep(900 * SECOND).await;
    assert_eq!((tail(&site).await, site.read("stars").await), (0, Ok(300_001)));
}

#[tokio::test(start_paused = true)]
async fn one_holder_with_a_wrong_value_that_passes_its_checksum_spoils_no_copy() {
    for bad in 0..3 {
        let site = Site::of(3, |_| {});
        let watched = Watched::on(&site, |_, _| 0).await;
        watched.visit("small", 10.0, 9).await;
        let state = site.state().await;
        let log = state.catalogs.get("stars").unwrap().segments.tail().next().unwrap().id;
        let store = &site.disks[bad].1;
        let mut columns = store.copy(log, None).unwrap();
        columns[2] = Arc::new(Float64Array::from_value(1.0 + 1e-9, 9));
        store.discard(log.staging);
        store.stage(state.calendar.now, &[(log, nameless(columns).unwrap())]).unwrap();

        sleep(1000 * SECOND).await;
        assert_eq!(tail(&site).await, 0);
        let replies: Vec<_> = site.search("stars").await.try_collect().await.unwrap();
        let batches = replies.iter().flat_map(|reply| &reply.batches);
        let decs = batches.flat_map(|rows| rows["dec"].as_primitive::<Float64Type>().values());
        assert_eq!(Vec::from_iter(decs.copied()), [1.0; 10]);
    }
}

#[tokio::test(start_paused = true)]
async fn few_rows_in_very_many_places_are_flushed_in_parts() {
    let site = Site::of(3, |_| {});
    let watched = Watched::on(&site, |_, _| 0).await;
    for visit in 0..50 {
        let rows = rows_at((0..200).map(f64::from), f64::from(visit) - 25.0, 0);
        watched
            .gateway
            .clone()
            .ingest(Ingest::new("stars", visit.to_string()), rows)
            .await
            .unwrap();
    }
    assert_eq!(tail(&site).await, 50);
    sleep(12 * SECOND).await;
    assert_eq!((tail(&site).await, site.read("stars").await), (0, Ok(10_001)));
    assert_eq!(watched.count("make_images"), 2);
}
