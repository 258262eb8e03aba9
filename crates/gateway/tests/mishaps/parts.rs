//! A group's pairs are found in parts: on the nodes and in the gateway, before its commit and after.
//! Wherever the rows are, and whatever happens meanwhile, each table is just what its query gives.

use std::num::NonZeroU16;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray};
use arrow::util::display::array_value_to_string;
use futures::future::join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use metrics_exporter_prometheus::PrometheusBuilder;
use skyweave_batch::Declared;
use skyweave_gateway::{Gateway, Settings};
use skyweave_ledger::{AtEpoch, Change, Condition, Entry, Find, Keep, Match, Side, Uncertainty};
use skyweave_protocol::{Heading, Ingest, Receipt, Rows, Run, Service, Want};
use skyweave_sky::{Prior, Radius};
use tokio::time::{Instant, sleep};

use crate::groups::tail;
use crate::site::{HELD, Site, TIME_HELD};
use crate::tail::{counted, rows_fetched};

/// Four cells of every order meet here.
const CORNER: (f64, f64) = (45.0, 0.0);

/// A batch of more rows than this gets segments of its own.
const MOST_GROUPED_ROWS: u64 = 40;

/// Rows on a grid of arcseconds near `place`, so that there are ties. Ids repeat, and names do not.
fn scattered(seed: u64, count: u64, place: (f64, f64), more: &[&str]) -> Rows {
    let draws = |column: u64, end: u64| {
        let mixed =
            move |row: u64| (seed << 32 | column << 24 | row).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        (0..count)
            .map(mixed)
            .map(move |it| ((it ^ it >> 29).wrapping_mul(0xBF58_476D_1CE4_E5B9) >> 33) % end)
    };
    let degrees = |column, middle: f64| -> ArrayRef {
        let each = draws(column, 41).map(|arcsec| middle + (arcsec as f64 - 20.0) / 3600.0);
        Arc::new(Float64Array::from_iter_values(each))
    };
    let mags: ArrayRef = Arc::new(Float64Array::from_iter_values(draws(3, 10).map(|it| it as f64)));
    let names = StringArray::from_iter_values((0..count).map(|row| format!("{seed}/{row}")));
    let columns: [(&str, ArrayRef); 5] = [
        ("id", Arc::new(Int64Array::from_iter_values(draws(0, 20).map(|it| it as i64)))),
        ("ra", degrees(1, place.0)),
        ("dec", degrees(2, place.1)),
        ("mag", mags.clone()),
        ("name", Arc::new(names)),
    ];
    let more = more.iter().map(|&name| (name, mags.clone()));
    let batch = RecordBatch::try_from_iter(columns.into_iter().chain(more)).unwrap();
    let heading = Heading { schema: batch.schema(), names: Default::default() };
    Rows { heading, batches: stream::iter([Ok(batch)]).boxed() }
}

fn visit(seed: u64) -> Rows {
    scattered(seed, 25, CORNER, &[])
}

/// Each `find` with each `keep`, for the batch's own catalog and another, within the margin and beyond.
fn every_kind() -> Vec<Match> {
    let mut all = Vec::new();
    for (catalog, arcsec) in [("stars", 3.0), ("stars", 15.0), ("other", 3.0), ("other", 15.0)] {
        for find in [Find::All, Find::Nearest(NonZeroU16::new(2).unwrap()), Find::Mutual] {
            for keep in [Keep::Matched, Keep::Left, Keep::Unmatched] {
                let side = [None, Some(Side::Right), Some(Side::Left)][all.len() / 2 % 3];
                let bright = Condition { sql: "mag < 7".into(), side };
                all.push(Match {
                    name: all.len().to_string(),
                    find,
                    keep,
                    columns: vec!["name".into()],
                    conditions: Vec::from_iter((all.len() % 2 == 0).then_some(bright)),
                    ..Match::all_pairs(catalog, Radius::from_arcsec(arcsec).unwrap())
                });
            }
        }
    }
    all
}

/// Sends all the `batches` at the same instant.
async fn send_all(gateway: Arc<Gateway>, batches: Vec<(Ingest, Rows)>) -> Vec<Receipt> {
    let as_of = gateway.clone().version().await.unwrap();
    let send = async |(ingest, rows)| {
        let acknowledged = gateway.clone().ingest(Ingest { as_of, ..ingest }, rows).await;
        acknowledged.unwrap().gather().await.unwrap()
    };
    join_all(batches.into_iter().map(send)).await
}

async fn send(gateway: Arc<Gateway>, ingest: Ingest, rows: Rows) -> Receipt {
    send_all(gateway, vec![(ingest, rows)]).await.remove(0)
}

fn asking(key: &str, matches: Vec<Match>) -> Ingest {
    Ingest { matches: matches.into(), ..Ingest::new("stars", key) }
}

/// Twelve nodes, on which "stars" and "other" each have some rows in cells and three log segments.
/// The gateway that wrote those is not the site's own.
async fn site(adjust: impl FnOnce(&mut Settings)) -> (Site, Arc<Gateway>) {
    let site = Site::of(12, |settings| {
        settings.limits.most_grouped_rows = MOST_GROUPED_ROWS;
        settings.upkeep.flush_after = Duration::from_secs(1);
        adjust(settings);
    });
    let other = site.another_gateway();
    for (seed, catalog) in (100..108).zip(["stars", "other"].into_iter().cycle()) {
        send(other.clone(), Ingest::new(catalog, seed.to_string()), visit(seed)).await;
    }
    site.gateway().version().await.unwrap();
    (site, other)
}

fn lines(batches: &[RecordBatch]) -> Vec<Vec<String>> {
    let line = |batch: &RecordBatch, row| {
        batch.columns().iter().map(|column| array_value_to_string(column, row).unwrap()).collect()
    };
    let each =
        batches.iter().flat_map(|batch| (0..batch.num_rows()).map(move |row| line(batch, row)));
    let mut lines = Vec::from_iter(each);
    lines.sort();
    lines
}

async fn assert_as_queried(site: &Site, receipts: &[Receipt]) {
    for receipt in receipts {
        let mut pairs = 0;
        for table in &receipt.matches {
            let run = Run::new(receipt.query("stars", table), Want::Rows);
            let replies = site.gateway().run(run, Vec::new()).await.unwrap();
            let queried = replies.map_ok(|reply| reply.batches).try_concat().await.unwrap();
            let given = lines(table.batches.as_ref().unwrap());
            assert_eq!(given, lines(&queried), "{} {:?}", receipt.key, table.wanted);
            pairs += given.len();
        }
        assert!(pairs > 0);
    }
}

/// The receipts of batches that ask for every kind of table. Most of them share a group.
async fn send_group<const N: usize>(site: &Site, keys: [&str; N]) -> Vec<Receipt> {
    let seed = |key: &str| key.bytes().map(u64::from).sum::<u64>() + 1000;
    send_all(site.gateway(), keys.map(|key| (asking(key, every_kind()), visit(seed(key)))).into())
        .await
}

#[tokio::test(start_paused = true)]
async fn a_gateway_fetches_each_log_segment_of_another_once_and_the_nodes_fetch_nothing() {
    let ((site, _), recorder) = (site(|_| {}).await, PrometheusBuilder::new().build_recorder());
    let _recording = metrics::set_default_local_recorder(&recorder);
    let mut receipts = send_group(&site, ["a", "b", "c"]).await;
    receipts.extend(send_group(&site, ["d", "e", "f"]).await);
    let large = scattered(7, MOST_GROUPED_ROWS + 1, CORNER, &[]);
    receipts.push(send(site.gateway(), asking("large", every_kind()), large).await);
    let counts = ["tail_fetches", "matches_alone", "rows_fetched"].map(|of| counted(&recorder, of));
    assert_eq!(counts, [6, 0, 0]);
    assert_as_queried(&site, &receipts).await;
}

#[tokio::test(start_paused = true)]
async fn the_nodes_search_the_log_segments_for_which_a_gateway_has_no_room() {
    // These leave a match room for none of the log segments, and for some.
    for tail_bytes in [0, 16_000] {
        let (site, _) = site(|settings| settings.limits.tail_bytes = tail_bytes).await;
        let recorder = PrometheusBuilder::new().build_recorder();
        let _recording = metrics::set_default_local_recorder(&recorder);
        let mut receipts = send_group(&site, ["a", "b", "c"]).await;
        receipts.extend(send_group(&site, ["d", "e", "f"]).await);
        assert_eq!(counted(&recorder, "tail_fetches") > 0, tail_bytes > 0);
        assert!(rows_fetched(&recorder) > 0 && counted(&recorder, "matches_alone") == 0);
        assert!(counted_gauge(&recorder.handle().render()) <= tail_bytes);
        assert_as_queried(&site, &receipts).await;
    }
}

fn counted_gauge(metrics: &str) -> usize {
    let line = metrics.lines().find_map(|it| it.strip_prefix("skyweave_tail_memory_bytes "));
    line.unwrap().parse().unwrap()
}

/// Has something happen `meanwhile`, after a group's first search and before its commit.
async fn assert_right_despite(meanwhile: impl AsyncFnOnce(&Site, Arc<Gateway>)) {
    let (site, other) = site(|_| {}).await;
    let happening = async {
        sleep(TIME_HELD / 20).await;
        meanwhile(&site, other).await;
        site.state().await.version()
    };
    let (receipts, changed) =
        tokio::join!(send_group(&site, ["held a", "held b", "held c"]), happening);
    assert!(receipts.iter().all(|receipt| receipt.version > changed));
    assert_as_queried(&site, &receipts).await;
}

async fn add_to_both(gateway: &Arc<Gateway>, rows: impl Fn(u64) -> Rows) {
    for (seed, catalog) in [(1, "stars"), (2, "other")] {
        send(
            gateway.clone(),
            Ingest { may_evolve: true, ..Ingest::new(catalog, "new") },
            rows(seed),
        )
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn rows_that_come_between_the_search_and_the_commit_are_matched_too() {
    assert_right_despite(async |_, other| add_to_both(&other, visit).await).await;
    let large = |seed| scattered(seed, 2 * MOST_GROUPED_ROWS, CORNER, &[]);
    assert_right_despite(async |_, other| add_to_both(&other, large).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_flush_between_the_search_and_the_commit_neither_loses_a_pair_nor_repeats_one() {
    assert_right_despite(async |site, other| {
        add_to_both(&other, visit).await;
        tokio::spawn(other.keep_watch());
        while tail(site).await > 0 {
            sleep(Duration::from_millis(50)).await;
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_retraction_between_the_search_and_the_commit_takes_its_rows_out_of_the_tables() {
    assert_right_despite(async |site, _| {
        for (catalog, key) in [("stars", "100"), ("other", "103")] {
            let change = Change::Retract { catalog: catalog.into(), key: key.into() };
            site.append(&Entry::change(change, site.state().await.version())).await;
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_column_that_is_added_between_the_search_and_the_commit_is_in_the_tables() {
    let (site, other) = site(|_| {}).await;
    let all = |of: Match| Match { columns: vec!["*".into()], ..of };
    let ingest = asking(HELD, every_kind().into_iter().map(all).collect());
    let widening = async {
        sleep(TIME_HELD / 20).await;
        let ingest = Ingest { may_evolve: true, ..Ingest::new("other", "wider") };
        send(other, ingest, scattered(2, 25, CORNER, &["flux"])).await;
    };
    let (receipt, ()) = tokio::join!(send(site.gateway(), ingest, visit(1)), widening);
    assert!(receipt.matches.last().unwrap().schema.index_of("right_flux").is_ok());
    assert_as_queried(&site, &[receipt]).await;
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_its_group_does_not_store_leaves_the_others_their_own_pairs() {
    let (site, _) = site(|_| {}).await;
    // Which batches leave together is not fixed, so this goes on until a repeat has shared a group.
    for round in 0..50 {
        let [ahead, twice, other] = ["ahead", "twice", "other"].map(|key| format!("{key} {round}"));
        let receipts = send_group(&site, [&ahead, &twice, &twice, &other]).await;
        assert_as_queried(&site, &receipts).await;
        let state = site.state().await;
        let mut logs = state.catalogs.get("stars").unwrap().segments.tail();
        if logs.any(|log| log.committed_rows() < log.home_rows) {
            return;
        }
    }
    panic!("no batch ever shared a group with its repeat");
}

#[tokio::test(start_paused = true)]
async fn log_segments_of_the_same_cell_that_are_out_of_reach_are_not_read() {
    let ((site, other), place) = (site(|_| {}).await, |step: u64| (46.0 + 0.05 * step as f64, 1.0));
    for step in 0..30 {
        let rows = scattered(step, 5, place(step), &[]);
        send(other.clone(), Ingest::new("stars", step.to_string()), rows).await;
    }
    let recorder = PrometheusBuilder::new().build_recorder();
    let _recording = metrics::set_default_local_recorder(&recorder);
    let receipt = send(site.gateway(), asking("a", every_kind()), visit(1)).await;
    assert_eq!((tail(&site).await, counted(&recorder, "tail_fetches")), (34, 6));
    assert_as_queried(&site, &[receipt]).await;
}

#[tokio::test(start_paused = true)]
async fn the_nodes_are_asked_for_tables_while_a_group_waits_for_its_objects_and_its_copies() {
    let (site, _) = site(|_| {}).await;
    let slow = site
        .gateway_with_delays(|_, call| if ["answer", "stage"].contains(&call) { 10 } else { 0 });
    let matches = ["night", "other"].map(|of| Match::all_pairs(of, Radius::USUAL_MARGIN)).into();
    let ingest =
        Ingest { matches, associate: Some(Radius::USUAL_MARGIN), ..Ingest::new("night", "") };
    let keyed = |key: u64| Ingest { key: key.to_string(), ..ingest.clone() };
    send(slow.clone(), keyed(0), visit(0)).await;
    let flushing = tokio::spawn(slow.clone().keep_watch());
    sleep(Duration::from_secs(20)).await;
    flushing.abort();
    for key in 1..4 {
        let began = Instant::now();
        send(slow.clone(), keyed(key), visit(key)).await;
        assert_eq!(began.elapsed(), Duration::from_millis(20));
    }
}

#[tokio::test(start_paused = true)]
async fn the_groups_of_one_field_are_shared_among_all_the_copies_of_its_cell() {
    static ASKED: [AtomicUsize; 3] = [const { AtomicUsize::new(0) }; 3];
    let site = Site::of(3, |_| {});
    send(site.gateway(), Ingest::new("other", "all"), scattered(0, 5, (20.0, 1.0), &[])).await;
    let gateway = site.gateway_with_delays(|node, call| {
        ASKED[usize::from(node.as_bytes()[0] - b'a')].fetch_add((call == "answer").into(), Relaxed);
        0
    });
    for step in 0..30 {
        let place = (19.0 + 0.4 * (step % 6) as f64, 0.3 + 0.4 * (step / 6) as f64);
        let wanted = vec![Match::all_pairs("other", Radius::USUAL_MARGIN)];
        send(gateway.clone(), asking(&step.to_string(), wanted), scattered(step, 5, place, &[]))
            .await;
    }
    let asked = ASKED.each_ref().map(|count| count.load(Relaxed));
    assert!(asked.iter().all(|&count| 6 * count >= asked.iter().sum()), "{asked:?}");
}

#[tokio::test(start_paused = true)]
async fn a_neighbour_that_commits_meanwhile_is_fetched_only_if_a_row_of_it_may_be_a_partner() {
    for (apart_deg, is_fetched) in [(0.05, false), (0.0, true)] {
        let (site, radius) = (Site::of(3, |_| {}), Radius::from_arcsec(3.0).unwrap());
        let ingest = |key| Ingest {
            associate: Some(radius),
            ..asking(key, vec![Match::all_pairs("stars", radius)])
        };
        let at = |east_deg: f64| scattered(1, 25, (20.0 + east_deg, 1.0), &[]);
        // Both groups find all their objects here, so neither is associated again.
        for (key, east_deg) in [("own", 0.0), ("neighbour", apart_deg)] {
            send(site.gateway(), ingest(key), at(east_deg)).await;
        }
        let recorder = PrometheusBuilder::new().build_recorder();
        let _recording = metrics::set_default_local_recorder(&recorder);
        let neighbour = async {
            sleep(TIME_HELD / 20).await;
            send(site.another_gateway(), ingest("meanwhile"), at(apart_deg)).await;
            counted(&recorder, "tail_fetches")
        };
        let (receipt, before) =
            tokio::join!(send(site.gateway(), ingest(HELD), at(0.0)), neighbour);
        assert_eq!(counted(&recorder, "tail_fetches") - before, usize::from(is_fetched));
        assert_as_queried(&site, &[receipt]).await;
    }
}

/// A visit of that `year`, whose rows have errors and move by up to 13 arcseconds in a thousand years.
fn moving(seed: u64, year: f64) -> Rows {
    let mut rows = scattered(seed, 25, CORNER, &["east", "north"]);
    let motion = &mut rows.heading.names.motion;
    motion.declare("pm", ["east", "north"].map(|of| Declared::Column(of.into())).into()).unwrap();
    motion.declare("epoch", vec![Declared::Number(year)]).unwrap();
    motion.declare("error", vec![Declared::Number(1.0)]).unwrap();
    rows
}

#[tokio::test(start_paused = true)]
async fn rows_that_move_and_probabilities_are_right_though_a_batch_reaches_farther_than_any_before()
{
    let site = Site::of(12, |_| {});
    let other = site.another_gateway();
    for (seed, catalog) in (100..106).zip(["stars", "other"].into_iter().cycle()) {
        send(other.clone(), Ingest::new(catalog, seed.to_string()), moving(seed, 2990.0)).await;
    }
    let prior = Prior { completeness: 0.5, density: Some(1e5), order: Prior::USUAL_ORDER };
    let at_one_epoch = |of: Match| Match { at_epoch: Some(AtEpoch::Year(3000.0)), ..of };
    let mut matches = every_kind();
    for catalog in ["stars", "other"] {
        for (find, prior) in
            [(Find::All, None), (Find::All, Some(prior)), (Find::Best, Some(prior))]
        {
            let (name, uncertainty) =
                (matches.len().to_string(), Uncertainty { sigma: Some(3.0), prior });
            matches.push(Match {
                name,
                find,
                uncertainty,
                ..Match::all_pairs(catalog, Radius::USUAL_MARGIN)
            });
        }
    }
    let matches = Vec::from_iter(matches.into_iter().map(at_one_epoch));
    for (seed, year) in [(1, 2990.0), (2, 1000.0), (3, 1000.0)] {
        let receipt =
            send(site.gateway(), asking(&seed.to_string(), matches.clone()), moving(seed, year))
                .await;
        assert_as_queried(&site, &[receipt]).await;
    }
}
