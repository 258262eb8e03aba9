//! What one request to a node may hold, and what comes of one that takes several turns.

#![cfg(test)]

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, Int64Array, RecordBatch, StringArray};
use arrow::compute::take_record_batch;
use arrow::datatypes::Int64Type;
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_gateway::{Gateway, Limits, Settings, Upkeep};
use skyweave_ledger::{EmbeddedLog, Ledger, Match, Part, Version};
use skyweave_node::StorageNode;
use skyweave_protocol::{Connect, Heading, Ingest, Reply, Rows, Run, Save, Service, Want};
use skyweave_query::{Find, PIECE_BYTES, Query, Question, Source, Statement};
use skyweave_runtime::Workers;
use skyweave_sky::{Radius, TilingPolicy};
use skyweave_store::memory::Memory;
use skyweave_store::{Scratch, Store};
use tempfile::TempDir;

/// Four turns' worth. Their ids alone fill a piece in the third.
const ROWS: i64 = 3_500_000;

/// So that the whole sky goes into one request.
const HUGE_COST: u64 = 1 << 40;

/// Rows with ids from 0, spread over the sky.
fn stars(rows: i64) -> RecordBatch {
    let spread = |step: f64| (0..rows).map(move |id| (id as f64 * step).fract());
    let ra = Float64Array::from_iter_values(spread(0.754_877_666_2).map(|of| 360.0 * of));
    let dec = spread(0.569_840_291).map(|of| (2.0 * of - 1.0).asin().to_degrees());
    let columns: [(_, ArrayRef); 3] = [
        ("id", Arc::new(Int64Array::from_iter_values(0..rows))),
        ("ra", Arc::new(ra)),
        ("dec", Arc::new(Float64Array::from_iter_values(dec))),
    ];
    RecordBatch::try_from_iter(columns).unwrap()
}

fn noted(stars: RecordBatch, note: impl Fn(usize) -> String) -> RecordBatch {
    let notes = StringArray::from_iter_values((0..stars.num_rows()).map(note));
    let columns = stars.columns().iter().cloned().chain([Arc::new(notes) as ArrayRef]);
    RecordBatch::try_from_iter(["id", "ra", "dec", "note"].into_iter().zip(columns)).unwrap()
}

fn sent(batch: RecordBatch) -> Rows {
    let heading = Heading { schema: batch.schema(), names: Default::default() };
    Rows { heading, batches: stream::iter([Ok(batch)]).boxed() }
}

/// A gateway and one node, whose one catalog is `stars`. Each piece is one reply.
async fn site(stars: RecordBatch, least_request_cost: u64) -> (Arc<Gateway>, TempDir) {
    site_with(stars, Limits { least_request_cost, ..Limits::default() }, Scratch::in_memory()).await
}

async fn site_with(
    stars: RecordBatch,
    limits: Limits,
    scratch: Scratch,
) -> (Arc<Gateway>, TempDir) {
    let (folder, disk) = (TempDir::new().unwrap(), Memory::default());
    disk.state().total_bytes = 1 << 40;
    let (store, workers) = (Arc::new(Store::on(Arc::new(disk)).unwrap()), Workers::inline());
    let (spill, nobody): (_, Connect) = (Scratch::in_memory(), Arc::new(|_| unreachable!()));
    let node = StorageNode::new("a", "1", store, spill, workers.clone(), nobody, None);
    let settings = Settings {
        name: "gateway".into(),
        nodes: vec!["a".into()],
        tiling: TilingPolicy {
            rows_per_cell: stars.num_rows() as u64 / 100,
            ..TilingPolicy::default()
        },
        upkeep: Upkeep::default(),
        most_batches: Gateway::MOST_BATCHES,
        limits: Limits { reply_bytes: 1 << 30, ..limits },
        accepts_weaker_promise: true,
        direct: None,
    };
    let ledger = Ledger::new(Arc::new(EmbeddedLog::open(&folder.path().join("ledger")).unwrap()));
    let connect: Connect = Arc::new(move |_| Ok(node.clone()));
    let gateway = Gateway::new(ledger, connect, scratch, workers, settings);
    let ingest = Ingest::new("stars", "all");
    gateway.clone().ingest(ingest, sent(stars)).await.unwrap();
    (gateway, folder)
}

/// The replies that have rows, or count some.
async fn pieces(gateway: &Arc<Gateway>, run: Run, uploads: Vec<Rows>) -> Vec<Reply> {
    let replies = gateway.clone().run(run, uploads).await.unwrap();
    let replies: Vec<Reply> = replies.try_collect().await.unwrap();
    replies.into_iter().filter(|reply| reply.rows > 0).collect()
}

async fn rows_of(gateway: &Arc<Gateway>, question: impl Into<Question>) -> Vec<Reply> {
    pieces(gateway, Run::new(question, Want::Rows), Vec::new()).await
}

fn first_column(pieces: &[Reply]) -> Vec<i64> {
    let batches = pieces.iter().flat_map(|piece| &piece.batches);
    batches.flat_map(|of| of.column(0).as_primitive::<Int64Type>().values().to_vec()).collect()
}

#[track_caller]
fn assert_each_id_once(pieces: &[Reply]) {
    let mut ids = first_column(pieces);
    ids.sort_unstable();
    assert!(ids.into_iter().eq(0..ROWS));
    assert_eq!(pieces.iter().map(|piece| piece.rows).sum::<u64>(), ROWS as u64);
}

fn search(catalog: &str, columns: &[&str]) -> Query {
    let columns = columns.iter().map(|&column| column.into()).collect();
    Query { columns, ..Query::search(Source::Catalog(catalog.into())) }
}

#[tokio::test]
async fn a_piece_that_fills_between_turns_or_within_one_hands_back_just_the_rest() {
    let (gateway, _folder) = site(stars(ROWS), HUGE_COST).await;
    for (columns, turns) in [(&["id"][..], 3), (&["id", "ra", "dec"], 1)] {
        let pieces = rows_of(&gateway, search("stars", columns)).await;
        assert_eq!((pieces[0].batches.len(), pieces.len() > 1), (turns, true));
        assert_each_id_once(&pieces);
    }
}

#[tokio::test]
async fn a_later_turn_that_hands_some_back_spoils_none_before_it_or_after() {
    // Four rows at one position are more than a piece, and a plan cannot know that.
    let is_wide = |id| [1000, 1010, 1020, 1030].contains(&id);
    let note = |id| "x".repeat(if is_wide(id) { PIECE_BYTES / 4 } else { 0 });
    let places = (0..ROWS as usize).map(|id| if is_wide(id) { 1000 } else { id as i64 });
    let stars = stars(ROWS);
    let moved = take_record_batch(&stars, &Int64Array::from_iter_values(places)).unwrap();
    let columns = [&stars.columns()[..1], &moved.columns()[1..]].concat();
    let stars = RecordBatch::try_new(stars.schema(), columns).unwrap();
    let (gateway, _folder) = site(noted(stars, note), HUGE_COST).await;
    let text = "SELECT id, note FROM stars WHERE id % 10 = 0";
    let pieces = rows_of(&gateway, Statement::new(text)).await;
    assert!((2..=3).contains(&pieces[0].batches.len()), "{}", pieces[0].batches.len());
    let mut ids = first_column(&pieces);
    ids.sort_unstable();
    assert!(pieces.len() > 1 && ids.into_iter().eq((0..ROWS).step_by(10)));
}

#[tokio::test]
async fn counts_stages_and_limits_take_in_every_turn_once() {
    let (gateway, _folder) = site(stars(ROWS), HUGE_COST).await;
    let counted = pieces(&gateway, Run::new(search("stars", &[]), Want::Count), Vec::new()).await;
    assert_eq!(Vec::from_iter(counted.iter().map(|piece| piece.rows)), [ROWS as u64]);
    for (text, expected) in [
        ("SELECT sum(id) FROM stars", vec![ROWS * (ROWS - 1) / 2]),
        ("SELECT count(*) FROM stars GROUP BY id % 2", vec![ROWS / 2; 2]),
        ("SELECT id FROM stars ORDER BY id DESC LIMIT 20", (ROWS - 20..ROWS).rev().collect()),
        ("SELECT id - id FROM stars LIMIT 5", vec![0; 5]),
    ] {
        assert_eq!(first_column(&rows_of(&gateway, Statement::new(text)).await), expected);
    }
}

#[tokio::test]
async fn a_batch_that_waited_on_disk_keeps_each_text_with_its_row() {
    let (rows, folder) = (50_000, TempDir::new().unwrap());
    let stars = noted(stars(rows), |id| id.to_string());
    let (gateway, _folder) = site_with(
        stars,
        Limits { least_request_cost: HUGE_COST, ..Limits::default() },
        Scratch::new(folder.path(), 0),
    )
    .await;
    let text = "SELECT count(DISTINCT id) FROM stars WHERE note = CAST(id AS VARCHAR)";
    assert_eq!(first_column(&rows_of(&gateway, Statement::new(text)).await), [rows]);
}

#[tokio::test]
async fn a_saved_piece_has_the_rows_of_all_its_turns() {
    let (gateway, _folder) = site(stars(ROWS), HUGE_COST).await;
    let save = Some(Save {
        name: "ids".into(),
        key: "once".into(),
        as_of: Version(1),
        era: None,
        call: None,
    });
    let run = Run { save, ..Run::new(search("stars", &["id"]), Want::Rows) };
    pieces(&gateway, run, Vec::new()).await;
    assert_each_id_once(&rows_of(&gateway, search("ids", &[])).await);
}

#[tokio::test]
async fn a_request_carries_no_more_of_an_upload_than_its_answer_may_have() {
    let rows = 50_000;
    let (gateway, _folder) = site(stars(rows), 10_000).await;
    let (upload, stored) = (Source::Upload(0), Source::Catalog("stars".into()));
    let run = Run::new(Query::all_pairs(upload, stored, Radius::USUAL_MARGIN), Want::Count);
    let pieces = pieces(&gateway, run, vec![sent(noted(stars(rows), |_| "x".repeat(1000)))]).await;
    assert_eq!(pieces.iter().map(|piece| piece.rows).sum::<u64>(), rows as u64);
    // At this least cost, an answer may have 1.2 MB.
    let most_rows = pieces.iter().map(|piece| piece.rows).max().unwrap();
    assert!(most_rows <= 1200, "{most_rows}");
}

#[tokio::test]
async fn many_small_batches_in_a_cell_share_their_requests() {
    let (gateway, _folder) = site(stars(100_000), HUGE_COST).await;
    let batches = 2500;
    for key in 0..batches {
        let ingest = Ingest::new("night", key.to_string());
        gateway.clone().ingest(ingest, sent(stars(2).slice(1, 1))).await.unwrap();
    }
    let night = || Source::Catalog("night".into());
    let run = Run::new(Query::all_pairs(night(), night(), Radius::ZERO), Want::Count);
    let pieces = pieces(&gateway, run, Vec::new()).await;
    assert_eq!(pieces.iter().map(|piece| piece.rows).sum::<u64>(), batches * (batches - 1) / 2);
    assert!(pieces.len() < 100, "{}", pieces.len());
}

#[tokio::test]
async fn a_batch_with_too_many_matches_is_refused() {
    let (gateway, _folder) = site_with(stars(1000), Limits::default(), Scratch::in_memory()).await;
    let matches = (0..101).map(|name| Match::all_pairs(name.to_string(), Radius::ZERO)).collect();
    let ingest = Ingest { matches, ..Ingest::new("keys", "key") };
    let refusal = gateway.ingest(ingest, sent(stars(0))).await.map(drop).unwrap_err();
    assert!(refusal.to_string().contains("with 100 catalogs"));
}

#[tokio::test]
async fn the_parts_of_an_unfinished_load_count_among_the_records() {
    let limits = Limits { record_bytes: 3000, ..Limits::default() };
    let (gateway, _folder) = site_with(stars(1), limits, Scratch::in_memory()).await;
    let send = async |index| {
        let part = Some(Part { index, count: 1000 });
        let ingest = Ingest { part, ..Ingest::new("load", "load") };
        gateway.clone().ingest(ingest, sent(stars(0))).await.map(drop).map_err(|of| of.to_string())
    };
    let mut stored = 0;
    while stored < 100 && send(stored).await.is_ok() {
        stored += 1;
    }
    assert!((10..60).contains(&stored), "{stored}");
    assert!(send(stored).await.is_err_and(|of| of.contains("parts of unfinished loads")));
}

#[tokio::test]
async fn missing_ranges_that_no_survey_could_have_found_are_refused() {
    let (gateway, _folder) = site(stars(1000), HUGE_COST).await;
    let count = async |ranges: u64, spacing: u64, length: u64| {
        let missing = (0..ranges).map(|n| n * spacing..n * spacing + length).collect();
        let run = Run { missing, ..Run::new(search("stars", &[]), Want::Count) };
        gateway.clone().run(run, Vec::new()).await.map(drop).map_err(|error| error.to_string())
    };
    assert_eq!(count(3000, 1 << 46, 1 << 44).await, Ok(()));
    assert!(count(3000, 1 << 46, 1).await.is_err_and(|of| of.contains("finer than the cells")));
    assert!(count(600_000, 0, 0).await.is_err_and(|of| of.contains("over 500000 missing")));
}

#[tokio::test]
async fn the_many_wide_neighbours_of_one_row_come_a_few_at_a_time() {
    let line = |rows: i64| {
        let degrees = Float64Array::from_iter_values((0..rows).map(|id| 70.0 + id as f64 / 1e5));
        let (ids, degrees) = (stars(rows).column(0).clone(), Arc::new(degrees) as ArrayRef);
        RecordBatch::try_from_iter([("id", ids), ("ra", degrees.clone()), ("dec", degrees)])
            .unwrap()
    };
    let (gateway, _folder) = site(noted(line(100), |_| "x".repeat(1 << 20)), HUGE_COST).await;
    let stored = Source::Catalog("stars".into());
    let mut query = Query::all_pairs(Source::Upload(0), stored, Radius::USUAL_MARGIN);
    query.columns = vec!["right_note".into()];
    query.join.as_mut().unwrap().find = Find::Nearest(90.try_into().unwrap());
    let pieces = pieces(&gateway, Run::new(query, Want::Rows), vec![sent(line(1))]).await;
    assert!(pieces.iter().all(|piece| piece.rows as usize <= 3 * (PIECE_BYTES >> 20)));
    let batches = pieces.iter().flat_map(|piece| &piece.batches);
    let ids = batches.flat_map(|of| of.column(1).as_primitive::<Int64Type>().values().to_vec());
    let mut ids: Vec<_> = ids.collect();
    ids.sort_unstable();
    assert_eq!(ids, Vec::from_iter(0..90));
}
