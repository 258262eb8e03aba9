//! Upkeep goes on beside a machine or a link that is alive and useless.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
use futures::stream::{self, StreamExt};
use skyweave_gateway::Gateway;
use skyweave_ledger::{Change, Entry};
use skyweave_protocol::{Heading, Rows, Service};
use tokio::time::sleep;

use crate::site::{Site, stars};
use crate::slow_link::{LOST, ONLY_HALF};

const SCATTERED_ROWS: u32 = 1500;

async fn wait(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

/// Makes `steward` the steward, with the site's own gateway standing by.
async fn install(site: &Site, steward: Arc<Gateway>) {
    tokio::spawn(steward.keep_watch());
    while site.state().await.term.steward.is_none() {
        wait(1).await;
    }
    tokio::spawn(site.gateway().keep_watch());
}

/// Six nodes, of which one has lost its copy of the only segment.
async fn site_with_a_lost_copy() -> Site {
    let site = Site::without_groups(6, |_| {});
    site.ingest("first", stars()).await.unwrap();
    let (disk, _) = site.disks.iter().find(|(_, store)| store.usage().stored_bytes > 0).unwrap();
    disk.state().names.retain(|name, _| !name.ends_with(".pack"));
    assert_eq!(endangered(&site).await, 1);
    site
}

async fn endangered(site: &Site) -> u64 {
    site.gateway().health().await.unwrap().endangered_segments
}

#[tokio::test(start_paused = true)]
async fn a_steward_whose_greetings_arrive_but_whose_work_does_not_gives_way() {
    for lost in ["copy", "take_stock"] {
        let site = site_with_a_lost_copy().await;
        let delay_ms = move |_: &str, call: &str| if call == lost { LOST } else { 0 };
        install(&site, site.gateway_with_delays(delay_ms)).await;
        wait(150).await;
        assert_eq!(endangered(&site).await, 0, "{lost}");
        assert_eq!(site.state().await.term.number, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_steward_stays_while_only_two_nodes_fail_it() {
    let site = site_with_a_lost_copy().await;
    let delay_ms = |node: &str, call: &str| match (node, call) {
        ("a" | "b", "copy" | "take_stock") => LOST,
        _ => 0,
    };
    install(&site, site.gateway_with_delays(delay_ms)).await;
    wait(300).await;
    assert_eq!((endangered(&site).await, site.state().await.term.number), (0, 1));
}

#[tokio::test(start_paused = true)]
async fn the_office_stops_moving_once_every_gateway_has_failed_in_it() {
    let site = site_with_a_lost_copy().await;
    for _ in 0..2 {
        let gateway = site.gateway_with_delays(|_, call| if call == "copy" { LOST } else { 0 });
        tokio::spawn(gateway.keep_watch());
    }
    wait(500).await;
    let state = site.state().await;
    assert_eq!(state.term.number, 2);
    assert!(state.calendar.now.0 > 450, "the beats must go on, for collection goes by them");
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_has_given_way_still_takes_over_from_one_that_is_cut_off() {
    let site = site_with_a_lost_copy().await;
    let began = tokio::time::Instant::now();
    let is_early = move || began.elapsed() < Duration::from_secs(150);
    let lost_if = |is_lost: bool| if is_lost { LOST } else { 0 };
    let first = site.gateway_with_delays(move |_, call| lost_if(is_early() && call == "copy"));
    tokio::spawn(first.keep_watch());
    wait(5).await;
    let second = site.gateway_with_delays(move |node, _| lost_if(!is_early() && node < "e"));
    tokio::spawn(second.keep_watch());
    for term in [2, 3] {
        wait(145).await;
        assert_eq!(site.state().await.term.number, term);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_the_stewards_sweeps_do_not_reach_is_swept_by_another_gateway() {
    for is_wholly_cut in [true, false] {
        let site = Site::without_groups(3, |_| {});
        site.ingest("kept", stars()).await.unwrap();
        let stored_bytes = || site.disks[0].1.usage().stored_bytes;
        let kept_bytes = stored_bytes();
        site.ingest("mistake", stars()).await.unwrap();
        let is_lost =
            move |node: &str, call: &str| node == "a" && (is_wholly_cut || call == "sweep");
        let delay_ms = move |node: &str, call: &str| if is_lost(node, call) { LOST } else { 0 };
        install(&site, site.gateway_with_delays(delay_ms)).await;
        let retract = Change::Retract { catalog: "stars".into(), key: "mistake".into() };
        site.append(&Entry::change(retract, site.state().await.version())).await;
        let version = site.state().await.version();
        site.append(&Entry::change(Change::Expire(version), version)).await;
        wait(90).await;
        assert_eq!((stored_bytes(), site.state().await.term.number), (kept_bytes, 1));
    }
}

/// So many nodes with so many batches, each of which has a segment in hundreds of cells.
async fn site_with_many_cells(nodes: u8, batches: u64) -> Site {
    let site = Site::without_groups(nodes, |settings| settings.tiling.shallowest_order = 3);
    let degrees = |at: fn(u32) -> f64| Float64Array::from_iter_values((0..SCATTERED_ROWS).map(at));
    let columns: [(&str, ArrayRef); 3] = [
        ("id", Arc::new(Int64Array::from_iter_values(0..SCATTERED_ROWS.into()))),
        ("ra", Arc::new(degrees(|row| f64::from(row % 60) * 6.0 + 0.3))),
        ("dec", Arc::new(degrees(|row| f64::from(row / 60) * 6.0 - 72.3))),
    ];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    for key in 0..batches {
        let heading = Heading { schema: batch.schema(), names: Default::default() };
        let rows = Rows { heading, batches: stream::iter([Ok(batch.clone())]).boxed() };
        site.ingest(&key.to_string(), rows).await.unwrap();
    }
    site
}

async fn unmerged_beside_a_slow_node(nodes: u8, delay_ms: u64, seconds: u64) -> u64 {
    let site = site_with_many_cells(nodes, 4).await;
    assert!(site.gateway().health().await.unwrap().unmerged_segments > 2000);
    let delay = move |node: &str, call: &str| match (node, call) {
        ("a", "recut" | "copy") => delay_ms,
        _ => 0,
    };
    install(&site, site.gateway_with_delays(delay)).await;
    wait(seconds).await;
    assert_eq!(site.read("stars").await, Ok(4 * u64::from(SCATTERED_ROWS)));
    site.gateway().health().await.unwrap().unmerged_segments
}

#[tokio::test(start_paused = true)]
async fn merging_does_not_go_at_the_pace_of_the_slowest_node() {
    for delay_ms in [4000, 12_000] {
        assert_eq!(unmerged_beside_a_slow_node(5, delay_ms, 40).await, 0, "{delay_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn cells_are_merged_while_a_node_that_does_not_hold_them_is_at_its_first_errand() {
    let site = site_with_many_cells(12, 4).await;
    let delay_ms = |node: &str, call: &str| if (node, call) == ("a", "recut") { 14_000 } else { 0 };
    install(&site, site.gateway_with_delays(delay_ms)).await;
    wait(10).await;
    let state = site.state().await;
    let (slow, _) = state.members.iter().find(|(_, member)| member.name == "a").unwrap();
    let segments = Vec::from_iter(state.catalogs.segments().map(|(_, segment)| segment));
    let cells = Vec::from_iter(segments.chunk_by(|a, b| a.cell == b.cell));
    for of_cell in &cells {
        let is_on_it = of_cell[0].holders.iter().any(|holder| holder.node == slow);
        assert_eq!(of_cell.len(), if is_on_it { 4 } else { 1 });
    }
    assert!(cells.len() > 500);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_merged_twice_when_a_node_hands_back_part_of_each_errand() {
    let (site, recipes) = (site_with_many_cells(3, 4).await, Arc::new(AtomicUsize::new(0)));
    let cells = site.gateway().health().await.unwrap().unmerged_segments as usize / 4;
    let counted = recipes.clone();
    let delay_ms = move |node: &str, call: &str| {
        counted.fetch_add((call == "recipe").into(), Relaxed);
        if (node, call) == ("a", "recipes") { ONLY_HALF } else { 0 }
    };
    install(&site, site.gateway_with_delays(delay_ms)).await;
    wait(60).await;
    assert_eq!(site.gateway().health().await.unwrap().unmerged_segments, 0);
    assert_eq!(recipes.load(Relaxed), 3 * cells);
}

#[tokio::test(start_paused = true)]
async fn a_slow_node_still_merges_if_no_other_can_stand_in() {
    assert_eq!(unmerged_beside_a_slow_node(3, 3000, 900).await, 0);
}

#[tokio::test(start_paused = true)]
async fn lost_copies_do_not_wait_for_a_slow_node() {
    let site = site_with_many_cells(5, 1).await;
    site.disks[0].0.state().names.retain(|name, _| !name.ends_with(".pack"));
    let delay_ms = |node: &str, call: &str| if (node, call) == ("a", "copy") { 12_000 } else { 0 };
    install(&site, site.gateway_with_delays(delay_ms)).await;
    wait(60).await;
    assert_eq!(endangered(&site).await, 0);
}
