//! Flushing and folding go on, whatever the ledger's pace and the settings.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use skyweave_protocol::{Ingest, Service};
use tokio::time::sleep;

use crate::groups::tail;
use crate::site::{Site, stars};

#[tokio::test(start_paused = true)]
async fn the_log_is_folded_promptly_however_long_garbage_is_kept() {
    let site = Site::of(1, |settings| {
        settings.upkeep.collect_after = Duration::from_hours(24);
        settings.upkeep.least_fold_bytes = 1;
    });
    tokio::spawn(site.gateway().keep_watch());
    site.ingest("first", stars()).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    assert!(site.has_checkpoint().await);
}

#[tokio::test(start_paused = true)]
async fn a_flush_is_not_made_again_because_the_ledger_is_slow_to_take_it() {
    let (site, errands) = (Site::with_stars().await, Arc::new(AtomicUsize::new(0)));
    let counted = errands.clone();
    let gateway = site.gateway_with_delays(move |_, call| {
        counted.fetch_add((call == "recut").into(), Relaxed);
        0
    });
    site.take_merges(false);
    gateway.clone().ingest(Ingest::new("stars", "small"), stars()).await.unwrap();
    tokio::spawn(gateway.keep_watch());
    sleep(Duration::from_secs(11)).await;
    assert_eq!((errands.load(Relaxed), tail(&site).await), (1, 1));
    site.take_merges(true);
    sleep(Duration::from_millis(10)).await;
    assert_eq!(tail(&site).await, 0);
}
