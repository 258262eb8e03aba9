//! Nodes fetch only the rows of log segments that they need, and flush those themselves.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
use futures::stream::{self, StreamExt, TryStreamExt};
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusRecorder};
use skyweave_gateway::Gateway;
use skyweave_ledger::{Change, Entry};
use skyweave_protocol::{Heading, Rows, Run, Service, Want};
use skyweave_query::{Query, Source};
use skyweave_sky::{Angle, Position, Radius, Region};
use tokio::time::sleep;

use crate::groups::{pairs, send, tail};
use crate::site::Site;

const ROWS: usize = 900;
const STEP_DEG: f64 = 4.0 / 3600.0;

/// Where a line begins that crosses from one district into another, and one that does not.
const ACROSS_AN_EDGE: f64 = 1.0;
const WITHIN_A_DISTRICT: f64 = 10.0;

/// Rows along a degree of a parallel, so many arcseconds north of it, with so many more columns.
fn line(west_deg: f64, north_arcsec: f64, more: usize) -> Rows {
    rows_at(
        (0..ROWS).map(|row| west_deg + row as f64 * STEP_DEG),
        1.0 + north_arcsec / 3600.0,
        more,
    )
}

pub(crate) fn rows_at(ra_deg: impl Iterator<Item = f64>, dec_deg: f64, more: usize) -> Rows {
    let ra: ArrayRef = Arc::new(Float64Array::from_iter_values(ra_deg));
    let columns: [(String, ArrayRef); 3] = [
        ("id".into(), Arc::new(Int64Array::from_iter_values(0..ra.len() as i64))),
        ("ra".into(), ra.clone()),
        ("dec".into(), Arc::new(Float64Array::from_value(dec_deg, ra.len()))),
    ];
    let more = (0..more).map(|number| (format!("flux_{number}"), ra.clone()));
    let batch = RecordBatch::try_from_iter(columns.into_iter().chain(more)).unwrap();
    let heading = Heading { schema: batch.schema(), names: Default::default() };
    Rows { heading, batches: stream::iter([Ok(batch)]).boxed() }
}

/// Twelve nodes and small cells, of which a line crosses many. "stars" has one line, already cut.
async fn site(west_deg: f64, more: usize) -> Site {
    let site = Site::of(12, |settings| settings.tiling.shallowest_order = 10);
    site.ingest("first", line(west_deg, 0.0, more)).await.unwrap();
    site
}

async fn count(site: &Site, query: Query) -> u64 {
    count_at(site.gateway(), query).await
}

async fn count_at(gateway: Arc<Gateway>, query: Query) -> u64 {
    let replies = gateway.run(Run::new(query, Want::Rows), Vec::new()).await.unwrap();
    replies.try_fold(0, async |rows, reply| Ok(rows + reply.rows)).await.unwrap()
}

async fn own_pairs(site: &Site) -> u64 {
    let stars = || Source::Catalog("stars".into());
    count(site, Query::all_pairs(stars(), stars(), Radius::from_arcsec(5.0).unwrap())).await
}

pub(crate) fn counted(recorder: &PrometheusRecorder, name: &str) -> usize {
    let (text, name) = (recorder.handle().render(), format!("skyweave_{name}_total "));
    let line = text.lines().find_map(|it| it.strip_prefix(&name));
    line.map_or(0, |count| count.parse().unwrap())
}

pub(crate) fn rows_fetched(recorder: &PrometheusRecorder) -> usize {
    counted(recorder, "rows_fetched")
}

#[tokio::test(start_paused = true)]
async fn a_long_tail_on_many_nodes_costs_a_light_curve_one_fetch_and_a_flush_none() {
    const NODES: u8 = 26;
    let site = Site::of(NODES, |settings| settings.tiling.shallowest_order = 10);
    let recorder = PrometheusBuilder::new().build_recorder();
    let _recording = metrics::set_default_local_recorder(&recorder);
    // These lie across the middle of one cell of order 5.
    let ra_deg = || (0..30).map(|row| 44.4 + 0.04 * f64::from(row));
    for visit in 0..=40 {
        site.ingest(&visit.to_string(), rows_at(ra_deg(), 1.2, 0)).await.unwrap();
    }
    assert_eq!(tail(&site).await, 40);
    // A star at the edge of a cell is asked of two nodes.
    let requests = Arc::new(AtomicUsize::new(0));
    let noted = requests.clone();
    let gateway = site.gateway_with_delays(move |_, call| {
        noted.fetch_add((call == "answer").into(), Relaxed);
        0
    });
    for ra_deg in ra_deg() {
        let star = Position::new(ra_deg, 1.2).unwrap();
        let region = Some(Region::cone(star, Angle::from_arcsec(1.0)).unwrap());
        let curve = Query { region, ..Query::search(Source::Catalog("stars".into())) };
        let before = (counted(&recorder, "log_fetches"), requests.load(Relaxed));
        assert_eq!(count_at(gateway.clone(), curve).await, 41);
        assert!(counted(&recorder, "log_fetches") - before.0 <= requests.load(Relaxed) - before.1);
    }
    let for_curves = counted(&recorder, "log_fetches");
    assert_eq!(requests.load(Relaxed), 36);
    assert!((1..=36).contains(&for_curves), "{for_curves}");

    tokio::spawn(site.gateway().keep_watch());
    sleep(Duration::from_secs(30)).await;
    assert_eq!((tail(&site).await, site.read("stars").await), (0, Ok(41 * 30)));
    assert_eq!(counted(&recorder, "log_fetches"), for_curves);
}

#[tokio::test(start_paused = true)]
async fn a_receipt_has_nodes_fetch_no_recent_row_and_a_light_curve_next_to_none() {
    for west_deg in [ACROSS_AN_EDGE, WITHIN_A_DISTRICT] {
        let (site, recorder) = (site(west_deg, 5).await, PrometheusBuilder::new().build_recorder());
        let _recording = metrics::set_default_local_recorder(&recorder);
        for visit in 1..=3 {
            let receipt = send(&site, &visit.to_string(), line(west_deg, 0.2 * visit as f64, 5))
                .await
                .unwrap();
            assert_eq!(pairs(&receipt), visit * ROWS);
        }
        assert_eq!(rows_fetched(&recorder), 0);

        for row in (0..ROWS).step_by(30) {
            let star = Position::new(west_deg + row as f64 * STEP_DEG, 1.0).unwrap();
            let region = Some(Region::cone(star, Angle::from_arcsec(1.0)).unwrap());
            let curve = Query { region, ..Query::search(Source::Catalog("stars".into())) };
            assert_eq!(count(&site, curve).await, 4);
        }
        let for_each_curve = rows_fetched(&recorder) / 30;
        assert!((1..3 * ROWS / 20).contains(&for_each_curve), "{for_each_curve}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_flush_gives_each_cell_one_segment_with_its_margin_however_many_columns_there_are() {
    for (west_deg, more) in
        [ACROSS_AN_EDGE, WITHIN_A_DISTRICT].into_iter().flat_map(|at| [(at, 0), (at, 997)])
    {
        let site = site(west_deg, more).await;
        for visit in 1..=2 {
            site.ingest(
                &visit.to_string(),
                rows_at(
                    (0..100).map(|row| west_deg + f64::from(9 * row + 1) * STEP_DEG),
                    1.0,
                    more,
                ),
            )
            .await
            .unwrap();
        }
        // Each new row has three partners in the line, and one in the other visit.
        let expected = (ROWS - 1 + 2 * 3 * 100 + 100) as u64;
        assert_eq!((tail(&site).await, own_pairs(&site).await), (2, expected));
        tokio::spawn(site.gateway().keep_watch());
        sleep(Duration::from_secs(12)).await;
        assert_eq!((tail(&site).await, own_pairs(&site).await), (0, expected));
        let state = site.state().await;
        let all = state.catalogs.get("stars").unwrap().segments.cut();
        let flushed = Vec::from_iter(all.filter(|it| it.versions.newest.0 > 1).map(|it| it.cell));
        let cells = BTreeSet::from_iter(&flushed);
        assert!(cells.len() >= 10, "{flushed:?}");
        for cell in cells {
            let segments = flushed.iter().filter(|other| *other == cell).count();
            assert_eq!(segments, 1, "{flushed:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_node_hands_back_of_an_excerpt_names_the_rows_of_the_whole_log_segment() {
    let site = site(ACROSS_AN_EDGE, 0).await;
    // The pile has too many pairs for one piece, and is in the middle of its log segments.
    for key in ["a", "b"] {
        let piles = (0..1000)
            .map(|row| if (10..990).contains(&row) { 30.5 } else { 30.0 + f64::from(row) / 1e3 });
        site.ingest(key, rows_at(piles, 1.0, 0)).await.unwrap();
    }
    // The few rows at either end are 3.6 arcseconds apart.
    let (in_the_pile, at_each_end) = (1960 * 1959 / 2, 10 + 9 * 4);
    assert_eq!(tail(&site).await, 2);
    assert_eq!(own_pairs(&site).await, ROWS as u64 - 1 + in_the_pile + 2 * at_each_end);
}

#[tokio::test(start_paused = true)]
async fn the_log_segments_of_a_dropped_catalog_are_not_said_to_wait_for_a_flush() {
    let site = Site::of(1, |settings| settings.upkeep.flush_after = Duration::from_hours(1));
    let recorder = PrometheusBuilder::new().build_recorder();
    let _recording = metrics::set_default_local_recorder(&recorder);
    tokio::spawn(site.gateway().keep_watch());
    for key in ["first", "logged"] {
        site.ingest(key, line(WITHIN_A_DISTRICT, 0.0, 0)).await.unwrap();
    }
    sleep(Duration::from_secs(30)).await;
    assert!(recorder.handle().render().contains("skyweave_tail_segments 1\n"));
    let version = site.state().await.version();
    site.append(&Entry::change(Change::Drop("stars".into()), version)).await;
    sleep(Duration::from_secs(30)).await;
    assert!(recorder.handle().render().contains("skyweave_tail_segments 0\n"));
}
