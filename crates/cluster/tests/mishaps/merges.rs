//! What a merge has replaced is deleted only once the merged segment has been seen.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::sleep;

use crate::site::{ROWS, Site, stars};

/// Many times as long as garbage is kept.
const A_LONG_WHILE: Duration = Duration::from_secs(120);

fn packs(site: &Site) -> BTreeMap<String, usize> {
    let mut files = site.disks[0].0.state().names.clone();
    files.retain(|name, _| name.ends_with(".pack"));
    files
}

#[tokio::test(start_paused = true)]
async fn the_originals_of_a_merged_segment_that_is_missing_are_kept_until_it_is_back() {
    let site = Site::new();
    for key in ["a", "b", "c", "d"] {
        site.ingest(key, stars()).await.unwrap();
    }
    let originals = packs(&site);
    tokio::spawn(site.gateway().keep_watch());
    while !site.state().await.has_retired() {
        sleep(Duration::from_millis(100)).await;
    }
    let mut merged = packs(&site);
    merged.retain(|name, _| !originals.contains_key(name));
    site.disks[0].0.state().names.retain(|name, _| !merged.contains_key(name));
    sleep(A_LONG_WHILE).await;
    assert_eq!(packs(&site), originals);

    site.disks[0].0.state().names.extend(merged.clone());
    sleep(A_LONG_WHILE).await;
    assert_eq!(packs(&site), merged);
    assert_eq!(site.read("stars").await, Ok(4 * ROWS));
}
