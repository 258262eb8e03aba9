//! What is owed is bounded, and repair never waits for merging. The clock of these tests is simulated.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
use futures::future::join_all;
use futures::stream::{self, StreamExt};
use skyweave_error::{Error, Result};
use skyweave_gateway::Settings;
use skyweave_ledger::{Change, Part, Segment};
use skyweave_protocol::{Heading, Health, Ingest, Receipt, Rows, Service};
use skyweave_store::{StagingId, nameless};
use tokio::time::{Instant, sleep};

use crate::site::{ROWS, Site, stars};

/// One catalog may have half of these.
const MOST_UNMERGED: usize = 80;

/// A site with a steward, whose gateway has counted its segments.
async fn site(nodes: u8, adjust: impl FnOnce(&mut Settings)) -> Site {
    let site = Site::without_groups(nodes, adjust);
    tokio::spawn(site.gateway().keep_watch());
    until(&site, |health| health.steward.is_some()).await;
    site
}

/// One that soon has too many segments, because no merge takes effect.
async fn site_that_is_behind() -> Site {
    let site = site(1, |settings| settings.upkeep.most_unmerged = MOST_UNMERGED).await;
    site.take_merges(false);
    site
}

pub(crate) async fn until(site: &Site, is_so: impl Fn(&Health) -> bool) -> Health {
    let began = Instant::now();
    loop {
        sleep(Duration::from_secs(1)).await;
        let health = site.gateway().health().await.unwrap();
        if is_so(&health) {
            return health;
        }
        assert!(began.elapsed() < Duration::from_secs(60), "{health:?}");
    }
}

async fn send(site: &Site, catalog: &str, key: usize, rows: Rows) -> Result<Receipt> {
    send_part(site, catalog, key, None, rows).await
}

async fn send_part(
    site: &Site,
    catalog: &str,
    key: usize,
    part: Option<Part>,
    rows: Rows,
) -> Result<Receipt> {
    let (as_of, key) = (site.gateway().version().await?, key.to_string());
    let ingest = Ingest { part, as_of, ..Ingest::new(catalog, key) };
    site.gateway().ingest(ingest, rows).await?.gather().await
}

fn is_overload(outcome: &Result<Receipt>) -> bool {
    outcome.as_ref().is_err_and(Error::is_overload)
}

/// Rows that are spread evenly over the sky.
fn scattered(count: u32) -> Rows {
    scattered_with_columns(count, 0)
}

/// The same, with so many columns besides ids and positions.
pub(crate) fn scattered_with_columns(count: u32, more: usize) -> Rows {
    let ra = (0..count).map(|row| f64::from(row) * 137.508 % 360.0);
    let dec = (0..count).map(|row| (f64::from(2 * row + 1) / f64::from(count) - 1.0).asin());
    rows_at(ra.collect(), dec.map(f64::to_degrees).collect(), more)
}

fn rows_at(ra: Float64Array, dec: Float64Array, more: usize) -> Rows {
    let columns: [(&str, ArrayRef); 3] = [
        ("id", Arc::new(Int64Array::from_iter_values(0..ra.len() as i64))),
        ("ra", Arc::new(ra)),
        ("dec", Arc::new(dec)),
    ];
    let more = Vec::from_iter((0..more).map(|at| (format!("flux{at}"), columns[0].1.clone())));
    let columns = columns.map(|(name, values)| (name.to_owned(), values)).into_iter().chain(more);
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let heading = Heading { schema: batch.schema(), names: Default::default() };
    Rows { heading, batches: stream::iter([Ok(batch)]).boxed() }
}

#[tokio::test(start_paused = true)]
async fn a_sender_is_slowed_then_refused_and_gets_through_once_the_debt_is_paid() {
    let (site, mut waits) = (site_that_is_behind().await, Vec::new());
    let first = send(&site, "stars", 0, stars()).await.unwrap();
    for key in 1..MOST_UNMERGED / 2 {
        let began = Instant::now();
        send(&site, "stars", key, stars()).await.unwrap();
        waits.push(began.elapsed());
    }
    assert!(waits[15].is_zero() && !waits[25].is_zero() && waits[25] < waits[35], "{waits:?}");
    assert!(is_overload(&send(&site, "stars", 99, stars()).await));
    let health = site.gateway().health().await.unwrap();
    assert_eq!((health.unmerged_segments, health.slowed_catalogs), (40, vec!["stars".into()]));

    // Nothing that is stored is denied, and other catalogs go on.
    assert_eq!(send(&site, "stars", 0, stars()).await.unwrap().version, first.version);
    assert!(matches!(send(&site, "stars", 0, scattered(1)).await, Err(Error::Conflict(_))));
    for key in 0..10 {
        send(&site, "others", key, stars()).await.unwrap();
    }

    site.take_merges(true);
    until(&site, |health| health.unmerged_segments == 0).await;
    sleep(Duration::from_secs(1)).await;
    send(&site, "stars", 99, stars()).await.unwrap();
    assert_eq!(site.read("stars").await, Ok(41 * ROWS));
}

#[tokio::test(start_paused = true)]
async fn batches_that_come_at_once_cannot_all_take_the_same_room() {
    let site = site_that_is_behind().await;
    let outcomes = join_all((0..50).map(|key| send(&site, "stars", key, scattered(200)))).await;
    assert!(outcomes.iter().all(|outcome| outcome.is_ok() || is_overload(outcome)));
    // Each makes a segment in all 12 cells, so the fourth reaches the limit.
    assert_eq!(outcomes.iter().filter(|outcome| outcome.is_ok()).count(), 4);
}

#[tokio::test(start_paused = true)]
async fn the_parts_of_a_load_are_merged_before_it_is_whole_so_that_any_number_get_through() {
    const PARTS: u32 = 100;
    let (site, mut refusals) = (site_that_is_behind().await, 0);
    for index in 0..PARTS {
        let part = Some(Part { index, count: PARTS });
        while let Err(error) = send_part(&site, "stars", 0, part, stars()).await {
            refusals += 1;
            assert!(error.is_overload() && refusals < 30, "{error}");
            site.take_merges(true);
            sleep(Duration::from_secs(1)).await;
        }
    }
    assert!(refusals > 0);
    assert_eq!(site.read("stars").await, Ok(u64::from(PARTS) * ROWS));
}

#[tokio::test(start_paused = true)]
async fn dropped_catalogs_refuse_only_scattered_batches_and_only_until_they_expire() {
    let adjust = |settings: &mut Settings| {
        (settings.tiling.shallowest_order, settings.upkeep.most_scattered) = (4, 2000);
    };
    let site = site(1, adjust).await;
    let change = async |change| {
        let version = site.gateway().version().await.unwrap();
        site.gateway().change(change, version.into()).await.unwrap()
    };
    let mut latest = Default::default();
    for name in ["first", "second"] {
        send(&site, name, 0, scattered(1200)).await.unwrap();
        latest = change(Change::Drop(name.into())).await;
    }
    assert!(until(&site, |_| true).await.scattered_segments > 2000);
    sleep(Duration::from_secs(1)).await;
    let refusal = send(&site, "third", 0, scattered(1200)).await.unwrap_err();
    assert!(refusal.may_pass() && !refusal.is_overload(), "{refusal}");
    assert!(refusal.to_string().contains("expire"), "{refusal}");
    send(&site, "stars", 0, stars()).await.unwrap();

    change(Change::Expire(latest)).await;
    until(&site, |health| health.scattered_segments < 10).await;
    send(&site, "third", 0, scattered(1200)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn lost_copies_are_made_again_while_a_merge_is_stuck() {
    let site = site(3, |_| {}).await;
    site.take_merges(false);
    for key in 0..5 {
        send(&site, "stars", key, stars()).await.unwrap();
    }
    let packs = || site.disks[0].0.state().names.keys().filter(|of| of.ends_with(".pack")).count();
    until(&site, |_| packs() == 6).await;

    // The disk takes nothing until the loss has been counted, or repair might come first.
    let room = std::mem::replace(&mut site.disks[0].0.state().total_bytes, 1);
    site.disks[0].0.state().names.retain(|name, _| !name.ends_with(".pack"));
    assert_eq!(site.gateway().health().await.unwrap().endangered_segments, 5);
    site.disks[0].0.state().total_bytes = room;
    assert_eq!(until(&site, |health| health.endangered_segments == 0).await.segments, 5);
}

#[tokio::test(start_paused = true)]
async fn a_merge_that_panics_stops_no_other_and_shows_in_health() {
    let site = site(1, |_| {}).await;
    send(&site, "stars", 0, stars()).await.unwrap();
    let state = site.state().await;
    let stars_catalog = state.catalogs.get("stars").unwrap();
    let like = stars_catalog.segments.iter().next().unwrap();
    // Their keys are of the wrong type.
    let numbers: ArrayRef = Arc::new(Float64Array::from(vec![1.0; ROWS as usize]));
    let odd = [(); 4].map(|()| Segment { id: StagingId::fresh().segment(0), ..like.clone() });
    for segment in &odd {
        let rows = nameless(vec![numbers.clone(); 5]).unwrap();
        site.disks[0].1.stage(state.calendar.now, &[(segment.id, rows)]).unwrap();
    }
    let mut odd_catalog = stars_catalog.clone();
    odd_catalog.name = "odd".into();
    site.create_by_hand(&odd_catalog, odd.into()).await;

    for key in 1..10 {
        send(&site, "stars", key, stars()).await.unwrap();
    }
    until(&site, |health| (health.segments, health.unmergeable_segments) == (5, 4)).await;
    assert_eq!(site.read("stars").await, Ok(10 * ROWS));
}

/// Sends a batch once the gateway has counted the last, and says whether it was taken.
async fn send_after_a_count(site: &Site, catalog: &str, key: usize, rows: Rows) -> bool {
    sleep(Duration::from_secs(2)).await;
    let outcome = send(site, catalog, key, rows).await;
    assert!(matches!(outcome, Ok(_) | Err(Error::Unavailable(_))));
    outcome.is_ok()
}

#[tokio::test(start_paused = true)]
async fn catalogs_of_four_batches_each_cannot_pass_between_the_two_limits() {
    const ROWS: u32 = 1200;
    let adjust = |settings: &mut Settings| {
        settings.tiling.shallowest_order = 4;
        (settings.upkeep.most_unmerged, settings.upkeep.most_scattered) = (1000, 4000);
    };
    let site = site(1, adjust).await;
    site.take_merges(false);
    // Three batches are scattered segments, and the fourth makes unmerged ones of them all.
    for name in ["first", "second", "third"] {
        for key in 0..4 {
            send_after_a_count(&site, name, key, scattered(ROWS)).await;
        }
    }
    let segments = site.gateway().health().await.unwrap().segments;
    assert!((4000..1000 + 4000 + 2 * u64::from(ROWS)).contains(&segments), "{segments}");
}

#[tokio::test(start_paused = true)]
async fn a_catalog_that_owes_little_goes_on_in_a_cluster_that_is_far_past_its_limit() {
    let adjust = |settings: &mut Settings| {
        (settings.tiling.shallowest_order, settings.upkeep.most_unmerged) = (2, MOST_UNMERGED);
    };
    let site = site(1, adjust).await;
    site.take_merges(false);
    for key in 0..4 {
        assert!(send_after_a_count(&site, "flood", key, scattered(200)).await);
    }
    assert!(!send_after_a_count(&site, "flood", 4, scattered(200)).await);
    for key in 0..10 {
        assert!(send_after_a_count(&site, "stars", key, stars()).await, "{key}");
    }
}

#[tokio::test(start_paused = true)]
async fn replicas_that_differ_do_not_keep_the_rest_of_their_cell_from_being_merged() {
    let site = Site::of(3, |_| {});
    send(&site, "stars", 0, stars()).await.unwrap();
    let state = site.state().await;
    let stars_catalog = state.catalogs.get("stars").unwrap();
    let like = stars_catalog.segments.iter().next().unwrap();
    let odd = Segment { id: StagingId::fresh().segment(0), ..like.clone() };
    for ((_, store), id) in site.disks.iter().zip(0..) {
        let mut columns = store.read(like.id, &[0, 1, 2, 3, 4]).unwrap().arrays;
        columns[0] = Arc::new(Int64Array::from(vec![id; ROWS as usize]));
        store.stage(state.calendar.now, &[(odd.id, nameless(columns).unwrap())]).unwrap();
    }
    site.create_by_hand(stars_catalog, vec![odd]).await;

    tokio::spawn(site.gateway().keep_watch());
    for key in 1..60 {
        send(&site, "stars", key, stars()).await.unwrap();
        sleep(Duration::from_secs(3)).await;
    }
    let segments = site.gateway().health().await.unwrap().segments;
    assert!(segments < 30, "{segments}");
}

#[tokio::test(start_paused = true)]
async fn a_cell_may_have_fewer_unmerged_segments_if_they_have_very_many_columns() {
    let site = Site::new();
    for (name, columns) in [("narrow", 100), ("wide", 1300)] {
        send(&site, name, 0, scattered_with_columns(1, columns)).await.unwrap();
        let state = site.state().await;
        let catalog = state.catalogs.get(name).unwrap();
        let (like, staging) = (catalog.segments.iter().next().unwrap(), StagingId::fresh());
        let more = (0..400).map(|number| Segment { id: staging.segment(number), ..like.clone() });
        site.create_by_hand(catalog, more.collect()).await;
    }
    assert_eq!(site.gateway().health().await.unwrap().slowed_catalogs, ["wide"]);
}

#[tokio::test(start_paused = true)]
async fn a_visit_to_very_many_small_cells_is_not_taken_for_a_scattered_batch() {
    let adjust = |settings: &mut Settings| {
        (settings.tiling.shallowest_order, settings.upkeep.most_scattered) = (9, 0);
    };
    let site = site(1, adjust).await;
    let [ra, dec] = [1, 40].map(|step| (0..1600).map(move |row| f64::from(row / step % 40) / 6.0));
    sleep(Duration::from_secs(2)).await;
    send(&site, "field", 0, rows_at(ra.collect(), dec.collect(), 0)).await.unwrap();
    assert!(site.gateway().health().await.unwrap().scattered_segments > 1000);
    assert!(!send_after_a_count(&site, "sky", 0, scattered(5000)).await);
}
