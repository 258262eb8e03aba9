//! A load may leave a cell's segments on other nodes than its parts'. Few of their rows then move.

use std::num::NonZeroU16;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use futures::stream::{self, StreamExt, TryStreamExt};
use metrics_exporter_prometheus::PrometheusBuilder;
use skyweave_ledger::{Condition, Entry, Match};
use skyweave_protocol::{Heading, Ingest, Rows, Run, Service, Want};
use skyweave_query::{Find, Keep, Query};
use skyweave_sky::{Cell, Position, Radius};

use crate::site::Site;
use crate::tail::rows_fetched;

const ROWS_PER_LOAD: i64 = 40_000;

/// A cell that is about seven arcminutes wide.
fn field() -> Cell {
    Cell::containing(Position::new(10.0, 1.0).unwrap().key(), 9)
}

/// Rows that are scattered as if at random over the middle of the field.
fn scattered(ids: Range<i64>) -> Rows {
    let centre = field().centre();
    let along = |middle: f64, step: f64| -> ArrayRef {
        let each = ids.clone().map(|id| middle + 0.08 * (((id * id) as f64 * step).fract() - 0.5));
        Arc::new(Float64Array::from_iter_values(each))
    };
    let columns = [
        ("id", Arc::new(Int64Array::from_iter_values(ids.clone())) as ArrayRef),
        ("ra", along(centre.ra_deg(), 0.754_877_666_246_692_7)),
        ("dec", along(centre.dec_deg(), 0.569_840_290_998_053_2)),
    ];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let heading = Heading { schema: batch.schema(), names: Default::default() };
    Rows { heading, batches: stream::iter([Ok(batch)]).boxed() }
}

/// "stars" has one segment for the whole field, and one for each quarter, which has nodes of its own.
async fn loaded(nodes: u8, has_groups: bool) -> Site {
    let site =
        if has_groups { Site::of(nodes, |_| {}) } else { Site::without_groups(nodes, |_| {}) };
    site.ingest("whole", scattered(0..ROWS_PER_LOAD)).await.unwrap();
    visit(&site, 100_000..100_001, Vec::new()).await;
    site.append(&Entry::Place(field().children().map(|part| (part, 40 << 20)).collect())).await;
    site.read("stars").await.unwrap();
    site.ingest("quarters", scattered(ROWS_PER_LOAD..2 * ROWS_PER_LOAD)).await.unwrap();
    site
}

/// Every kind of match with "stars" at this radius.
fn matches(arcsec: f64) -> Vec<Match> {
    let finds = [Find::All, Find::Nearest(NonZeroU16::new(3).unwrap()), Find::Mutual];
    let each = finds.into_iter().flat_map(|find| {
        [Keep::Matched, Keep::Left, Keep::Unmatched].map(|keep| Match {
            name: format!("{find:?}_{keep:?}").replace(['(', ')'], "").to_lowercase(),
            find,
            keep,
            ..Match::all_pairs("stars", Radius::from_arcsec(arcsec).unwrap())
        })
    });
    each.collect()
}

type Pairs = Vec<(Option<i64>, Option<i64>)>;

fn pairs<'a>(batches: impl Iterator<Item = &'a RecordBatch>) -> Pairs {
    let ids = |batch: &'a RecordBatch, column| batch.column(column).as_primitive::<Int64Type>();
    let mut pairs =
        Vec::from_iter(batches.flat_map(|batch| ids(batch, 0).iter().zip(ids(batch, 1))));
    pairs.sort_unstable();
    pairs
}

async fn visit(site: &Site, ids: Range<i64>, matches: Vec<Match>) -> Vec<Pairs> {
    let ingest = Ingest {
        as_of: site.state().await.version(),
        matches: matches.into(),
        ..Ingest::new("visits", ids.start.to_string())
    };
    let receipt = site.gateway().ingest(ingest, scattered(ids)).await.unwrap().gather().await;
    receipt.unwrap().matches.iter().map(|table| pairs(table.batches.iter().flatten())).collect()
}

async fn answer(site: &Site, query: Query) -> Pairs {
    let replies = site.gateway().run(Run::new(query, Want::Rows), Vec::new()).await.unwrap();
    let replies: Vec<_> = replies.try_collect().await.unwrap();
    pairs(replies.iter().flat_map(|reply| &reply.batches))
}

#[tokio::test(start_paused = true)]
async fn a_small_batch_moves_only_the_rows_near_its_own() {
    for has_groups in [true, false] {
        let site = loaded(15, has_groups).await;
        let recorder = PrometheusBuilder::new().build_recorder();
        let _recording = metrics::set_default_local_recorder(&recorder);
        let found = visit(&site, 200_000..200_050, matches(1.0)[..1].into()).await[0].len();
        let fetched = rows_fetched(&recorder);
        assert!(found > 50 && (1..3 * found).contains(&fetched), "{fetched} for {found} pairs");
    }
}

#[tokio::test(start_paused = true)]
async fn the_nearest_few_move_few_rows_unless_a_condition_may_rule_those_out() {
    let (one, many) = (loaded(1, true).await, loaded(15, true).await);
    let recorder = PrometheusBuilder::new().build_recorder();
    let _recording = metrics::set_default_local_recorder(&recorder);
    let mut nearest = matches(30.0).swap_remove(3);
    let send = |site| visit(site, 200_000..200_050, vec![nearest.clone()]);
    assert_eq!(send(&many).await, send(&one).await);
    let fetched = rows_fetched(&recorder);
    // Each of the 50 circles holds over a thousand rows of each load.
    assert!((1..50 * 60).contains(&fetched), "{fetched}");

    nearest.conditions.push(Condition { sql: "right_id % 50 = 0".into(), side: None });
    let send = |site| visit(site, 300_000..300_050, vec![nearest.clone()]);
    let expected = send(&one).await;
    assert_eq!((expected[0].len(), send(&many).await), (3 * 50, expected));
}

#[tokio::test(start_paused = true)]
async fn receipts_are_those_of_a_node_that_has_every_segment() {
    for has_groups in [true, false] {
        let (one, many) = (loaded(1, has_groups).await, loaded(15, has_groups).await);
        // The last has too many pairs for a piece, and the one before too many rows to name each.
        let cases = [(50, 0.5), (20, 70.0), (4000, 0.5), (600, 30.0)];
        for (first, (rows, arcsec)) in (200_000..).step_by(10_000).zip(cases) {
            let send = |site| visit(site, first..first + rows, matches(arcsec));
            let expected = send(&one).await;
            assert!(!expected[0].is_empty());
            assert!(send(&many).await == expected, "{rows} rows at {arcsec} arcseconds");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_catalog_is_matched_with_itself_as_on_a_node_that_has_every_segment() {
    let (one, many) = (loaded(1, true).await, loaded(15, true).await);
    for wanted in matches(0.8) {
        let query = Query::of_match("stars", &wanted);
        let expected = answer(&one, query.clone()).await;
        assert!(!expected.is_empty() || wanted.keep == Keep::Unmatched);
        assert!(answer(&many, query).await == expected, "{}", wanted.name);
    }
}
