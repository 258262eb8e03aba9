//! A gateway that has not yet heard of the latest entries says what any other would.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use skyweave_cluster::Gateway;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Change, Principal, Right, Version};
use skyweave_protocol::{Entrance, Run, Service, Want};
use skyweave_query::{Query, Source};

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
