//! What a merge has replaced is deleted only once the merged segment has been seen.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use skyweave_ledger::{Change, Part};
use skyweave_protocol::{Ingest, Rows, Service};
use tokio::time::sleep;

use crate::site::{ROWS, Site, stars};

/// Many times as long as garbage is kept.
const A_LONG_WHILE: Duration = Duration::from_secs(120);

/// Enough for a load to be merged before it is whole.
const PARTS: u32 = 30;

fn packs(site: &Site) -> BTreeMap<String, usize> {
    let mut files = site.disks[0].0.state().names.clone();
    files.retain(|name, _| name.ends_with(".pack"));
    files
}

#[tokio::test(start_paused = true)]
async fn the_originals_of_a_merged_segment_that_is_missing_are_kept_until_it_is_back() {
    let site = Site::without_groups(1, |_| {});
    for key in ["a", "b", "c", "d"] {
        site.ingest(key, stars()).await.unwrap();
    }
    lose_the_merged_segment_for_a_while(&site, async {}).await;
    assert_eq!(site.read("stars").await, Ok(4 * ROWS));
}

#[tokio::test(start_paused = true)]
async fn log_segments_are_kept_while_what_they_were_flushed_to_is_missing() {
    let site = Site::new();
    site.ingest("empty", Rows { batches: stream::empty().boxed(), ..stars() }).await.unwrap();
    for key in ["a", "b", "c", "d"] {
        site.ingest(key, stars()).await.unwrap();
    }
    assert_eq!(site.state().await.catalogs.get("stars").unwrap().segments.tail().len(), 4);
    lose_the_merged_segment_for_a_while(&site, async {}).await;
    assert_eq!(site.read("stars").await, Ok(4 * ROWS));
}

#[tokio::test(start_paused = true)]
async fn the_merged_parts_of_a_load_are_kept_too_whether_or_not_it_is_whole_by_then() {
    for is_whole in [false, true] {
        let site = Site::new();
        for index in 1..PARTS {
            send_part(&site, index, stars()).await;
        }
        // The last part has no rows, and so adds no file.
        let no_rows = || Rows { batches: stream::empty().boxed(), ..stars() };
        let finish = async {
            if is_whole {
                send_part(&site, 0, no_rows()).await;
            }
        };
        lose_the_merged_segment_for_a_while(&site, finish).await;
        send_part(&site, 0, no_rows()).await;
        assert_eq!(site.read("stars").await, Ok(u64::from(PARTS - 1) * ROWS));
    }
}

async fn send_part(site: &Site, index: u32, rows: Rows) {
    let part = Some(Part { index, count: PARTS });
    let ingest = Ingest { part, ..Ingest::new("stars", "load") };
    site.gateway().ingest(ingest, rows).await.unwrap().gather().await.unwrap();
}

/// Has a steward merge all the segments, and checks that they stay just as long as the result is gone.
async fn lose_the_merged_segment_for_a_while(site: &Site, meanwhile: impl Future<Output = ()>) {
    let originals = packs(site);
    tokio::spawn(site.gateway().keep_watch());
    while !site.state().await.has_retired() {
        sleep(Duration::from_millis(100)).await;
    }
    let mut merged = packs(site);
    merged.retain(|name, _| !originals.contains_key(name));
    site.disks[0].0.state().names.retain(|name, _| !merged.contains_key(name));
    meanwhile.await;
    sleep(A_LONG_WHILE).await;
    assert_eq!(packs(site), originals);

    site.disks[0].0.state().names.extend(merged.clone());
    sleep(A_LONG_WHILE).await;
    assert_eq!(packs(site), merged);
}

#[tokio::test(start_paused = true)]
async fn a_merged_segment_loses_an_expired_retraction_whose_record_is_filed() {
    let site = Site::without_groups(3, |settings| settings.upkeep.unfiled_batches = 2);
    for key in 0..12 {
        site.ingest(&key.to_string(), stars()).await.unwrap();
    }
    tokio::spawn(site.gateway().keep_watch());
    let stored_rows = async || {
        sleep(A_LONG_WHILE).await;
        let stars = site.state().await.catalogs.get("stars").unwrap().clone();
        assert!(stars.batch("1").is_err());
        Vec::from_iter(stars.segments.iter().map(|segment| u64::from(segment.home_rows)))
    };
    let change = async |change| {
        site.gateway().change(change, site.gateway().now().await.unwrap()).await.unwrap()
    };
    assert_eq!(stored_rows().await, [12 * ROWS]);
    let version = change(Change::Retract { catalog: "stars".into(), key: "1".into() }).await;
    assert_eq!(stored_rows().await, [12 * ROWS]);
    change(Change::Expire(version)).await;
    assert_eq!((stored_rows().await, site.read("stars").await), (vec![11 * ROWS], Ok(11 * ROWS)));
}
