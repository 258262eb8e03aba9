//! A gateway that has not yet heard of the latest entries says what any other would.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray};
use futures::{StreamExt, TryStreamExt, stream};
use skyweave_error::{Error, Result};
use skyweave_gateway::{Gateway, Guarded};
use skyweave_ledger::{Change, Grant, Match, Part, Principal, Right, TokenId, Version};
use skyweave_protocol::{Entrance, Heading, Ingest, Rows, Run, Service, Want};
use skyweave_query::{Query, Source};
use skyweave_sky::Radius;

use crate::site::{ROWS, Site, stars};

/// A gateway that has just followed the ledger, and will not again unless a call makes it.
async fn falling_behind(site: &Site) -> Arc<Gateway> {
    let gateway = site.another_gateway();
    let _ = tokio::time::timeout(Duration::from_millis(1100), gateway.clone().keep_watch()).await;
    gateway
}

fn as_user(gateway: Arc<Gateway>, user: &str) -> Arc<dyn Service> {
    gateway.enter(Principal::new(user, &[Right::Read, Right::Ingest]))
}

async fn change(site: &Site, change: Change) {
    site.gateway().change(change, site.state().await.version().into()).await.unwrap();
}

fn search(name: &str, version: u64) -> Query {
    Query { at: Some(Version(version)), ..Query::search(Source::Catalog(name.into())) }
}

async fn count(gateway: Arc<dyn Service>, query: Query) -> Result<u64> {
    let replies = gateway.run(Run::new(query, Want::Rows), Vec::new()).await?;
    replies.try_fold(0, async |rows, reply| Ok(rows + reply.rows)).await
}

#[tokio::test(start_paused = true)]
async fn a_key_that_came_after_the_version_asked_for_is_known() {
    let site = Site::with_stars().await;
    let behind = falling_behind(&site).await;
    site.ingest("second", stars()).await.unwrap();
    let refusal = count(behind, Query { batch: Some("second".into()), ..search("stars", 1) }).await;
    assert!(
        matches!(&refusal, Err(Error::NotFound(why)) if why.contains("came at")),
        "{refusal:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_version_that_has_just_expired_is_not_answered() {
    let site = Site::with_stars().await;
    site.ingest("second", stars()).await.unwrap();
    let behind = falling_behind(&site).await;
    change(&site, Change::Expire(Version(2))).await;
    assert!(matches!(count(behind, search("stars", 1)).await, Err(Error::NotFound(_))));
}

#[tokio::test(start_paused = true)]
async fn a_table_that_has_just_become_private_is_hidden_in_its_old_versions() {
    let site = Site::with_stars().await;
    site.save().await.try_collect::<Vec<_>>().await.unwrap();
    let ada = as_user(falling_behind(&site).await, "ada");
    assert_eq!(count(ada.clone(), search("copy", 2)).await, Ok(ROWS));
    change(&site, Change::Rename("copy".into(), "vera~copy".into())).await;
    assert!(matches!(count(ada, search("copy", 2)).await, Err(Error::NotFound(_))));
}

/// One star that has `value` in one more column.
fn star_with(column: &str, value: ArrayRef) -> Rows {
    let degrees = Arc::new(Float64Array::from(vec![1.0])) as ArrayRef;
    let columns = [("id", integer(1)), ("ra", degrees.clone()), ("dec", degrees), (column, value)];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let heading = Heading { schema: batch.schema(), names: Default::default() };
    Rows { heading, batches: stream::iter([Ok(batch)]).boxed() }
}

fn integer(value: i64) -> ArrayRef {
    Arc::new(Int64Array::from(vec![value]))
}

#[tokio::test(start_paused = true)]
async fn a_match_may_ask_for_a_column_that_has_just_been_added() {
    let site = Site::with_stars().await;
    site.gateway().ingest(Ingest::new("night", "first"), stars()).await.unwrap();
    let behind = falling_behind(&site).await;
    let release = Ingest { may_evolve: true, ..Ingest::new("stars", "second") };
    site.gateway().ingest(release, star_with("rv", integer(12))).await.unwrap();
    let mut wanted = Match::all_pairs("stars", Radius::USUAL_MARGIN);
    wanted.columns = vec!["right_rv".into()];
    let visit =
        Ingest { matches: [wanted].into(), as_of: Version(2), ..Ingest::new("night", "second") };
    let receipt = behind.ingest(visit, stars()).await.unwrap().receipt;
    assert!(receipt.matches[0].schema.field_with_name("right_rv").is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_match_may_not_ask_for_a_column_that_only_a_dropped_catalog_had() {
    let site = Site::new();
    site.ingest("first", star_with("rv", integer(12))).await.unwrap();
    site.gateway().ingest(Ingest::new("night", "first"), stars()).await.unwrap();
    let behind = falling_behind(&site).await;
    change(&site, Change::Drop("stars".into())).await;
    let reload = Ingest { as_of: Version(3), ..Ingest::new("stars", "second") };
    site.gateway().ingest(reload, stars()).await.unwrap();
    let mut wanted = Match::all_pairs("stars", Radius::USUAL_MARGIN);
    wanted.columns = vec!["right_rv".into()];
    let visit =
        Ingest { matches: [wanted].into(), as_of: Version(4), ..Ingest::new("night", "second") };
    let refusal = behind.ingest(visit, stars()).await.err();
    assert!(
        matches!(&refusal, Some(Error::InvalidInput(why)) if why.contains("rv")),
        "{refusal:?}"
    );
    assert_eq!(site.state().await.version(), Version(4));
}

#[tokio::test(start_paused = true)]
async fn values_that_only_a_dropped_catalog_would_refuse_are_asked_for_again() {
    let site = Site::new();
    let float = star_with("gaia_id", Arc::new(Float64Array::from(vec![1.0])));
    site.ingest("first", float).await.unwrap();
    let behind = falling_behind(&site).await;
    change(&site, Change::Drop("stars".into())).await;
    let send = async || {
        let ingest = Ingest { as_of: Version(2), ..Ingest::new("stars", "second") };
        let sent = behind.clone().ingest(ingest, star_with("gaia_id", integer(i64::MAX))).await;
        sent.map(|sent| sent.receipt.version)
    };
    assert!(send().await.unwrap_err().may_pass());
    assert_eq!(send().await, Ok(Version(3)));
}

#[tokio::test(start_paused = true)]
async fn a_batch_is_not_cut_short_for_a_quota_that_has_just_been_raised() {
    let site = Site::new();
    let send = async |gateway, key, bytes| {
        let rows = star_with("note", Arc::new(StringArray::from(vec!["x".repeat(bytes)])));
        let copies = rows.batches.flat_map(|row| stream::repeat(row).take(50)).boxed();
        let rows = Rows { batches: copies, ..rows };
        as_user(gateway, "vera").ingest(Ingest::new("vera~notes", key), rows).await.map(drop)
    };
    change(&site, Change::Quota("vera".into(), 5 << 20)).await;
    send(site.gateway(), "first", 1).await.unwrap();
    let behind = falling_behind(&site).await;
    change(&site, Change::Quota("vera".into(), 1 << 30)).await;
    assert_eq!(send(behind, "large", 1_000_000).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_retraction_that_an_unshare_overtakes_on_its_way_to_the_log_is_void() {
    let (site, catalog) = (Site::new(), || "vera~stars".to_owned());
    site.gateway().ingest(Ingest::new(catalog(), "slow"), stars()).await.unwrap();
    let share = |grant| Change::Share { catalog: catalog(), user: "ada".into(), grant };
    change(&site, share(Some(Grant::Write))).await;
    let retraction = Change::Retract { catalog: catalog(), key: "slow".into() };
    let retracted = as_user(site.gateway(), "ada").change(retraction, Version(2).into());
    let unshared = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        change(&site, share(None)).await;
    };
    assert!(matches!(tokio::join!(retracted, unshared).0, Err(Error::Denied(_))));
}

#[tokio::test(start_paused = true)]
async fn an_overview_lacks_a_table_that_has_just_been_unshared() {
    let (site, catalog) = (Site::new(), || "vera~stars".to_owned());
    site.gateway().ingest(Ingest::new(catalog(), "first"), stars()).await.unwrap();
    let share = |grant| Change::Share { catalog: catalog(), user: "ada".into(), grant };
    change(&site, share(Some(Grant::Read))).await;
    let ada = Guarded::new(falling_behind(&site).await, Principal::new("ada", &[Right::Read]));
    let shown = async || ada.overview().await.map(|of| of.catalogs.len());
    assert_eq!(shown().await, Ok(1));
    change(&site, share(None)).await;
    assert_eq!(shown().await, Ok(0));
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_has_just_started_shows_a_revoked_token_nothing() {
    let (site, token) = (Site::with_stars().await, TokenId(7));
    change(&site, Change::Revoke(token)).await;
    let ada = Principal { token: Some(token), ..Principal::new("ada", &[Right::Admin]) };
    let started = || Guarded::new(site.another_gateway(), ada.clone());
    let refusals = [
        started().overview().await.err(),
        started().recipient("stars".into(), 9).await.err(),
        started().space(None).await.err(),
        started().health().await.err(),
        started().catalogs().await.err(),
    ];
    assert!(refusals.iter().all(|of| matches!(of, Some(Error::Denied(_)))), "{refusals:?}");
}

#[tokio::test(start_paused = true)]
async fn an_overview_has_a_table_that_has_just_been_shared() {
    let (site, catalog) = (Site::new(), || "vera~stars".to_owned());
    site.gateway().ingest(Ingest::new(catalog(), "first"), stars()).await.unwrap();
    let ada = Guarded::new(falling_behind(&site).await, Principal::new("ada", &[Right::Read]));
    let grant = Some(Grant::Read);
    change(&site, Change::Share { catalog: catalog(), user: "ada".into(), grant }).await;
    assert_eq!(ada.overview().await.map(|of| of.catalogs.len()), Ok(1));
}

#[tokio::test(start_paused = true)]
async fn a_call_that_is_made_again_gets_no_match_with_a_table_that_has_just_been_unshared() {
    let (site, catalog) = (Site::new(), || "vera~stars".to_owned());
    site.gateway().ingest(Ingest::new(catalog(), "first"), stars()).await.unwrap();
    let share = |grant| Change::Share { catalog: catalog(), user: "ada".into(), grant };
    change(&site, share(Some(Grant::Read))).await;
    let matches = [Match::all_pairs(catalog(), Radius::USUAL_MARGIN)].into();
    let visit = Ingest { matches, as_of: Version(2), call: Some(7), ..Ingest::new("night", "one") };
    let sent = as_user(site.gateway(), "ada").ingest(visit.clone(), stars()).await;
    assert_eq!(sent.unwrap().receipt.matches.len(), 1);
    let reader = falling_behind(&site).await.enter(Principal::new("ada", &[Right::Read]));
    change(&site, share(None)).await;
    assert_eq!(reader.ingest(visit, stars()).await.unwrap().receipt.matches.len(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_batch_is_not_refused_for_the_parts_of_a_load_that_has_just_been_retracted() {
    let site = Site::of(1, |settings| settings.limits.record_bytes = 3000);
    site.ingest("first", stars()).await.unwrap();
    for index in 0.. {
        let part = Ingest { part: Some(Part { index, count: 99 }), ..Ingest::new("load", "all") };
        if site.gateway().ingest(part, stars()).await.is_err() {
            break;
        }
    }
    let behind = falling_behind(&site).await;
    change(&site, Change::Retract { catalog: "load".into(), key: "all".into() }).await;
    assert_eq!(behind.ingest(Ingest::new("stars", "second"), stars()).await.map(drop), Ok(()));
}
