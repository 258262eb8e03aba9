//! Nodes that the gateway can reach, and that cannot reach one another.

use std::sync::atomic::Ordering::Relaxed;

use futures::TryStreamExt;

use crate::site::{ROWS, Site, stars};

#[tokio::test(start_paused = true)]
async fn the_gateway_carries_the_pieces_of_a_save_that_nodes_cannot_fetch() {
    let site = Site::of(3, |settings| settings.limits.least_stored_bytes = 1);
    site.are_nodes_apart.store(true, Relaxed);
    site.ingest("first", stars()).await.unwrap();
    site.save().await.try_collect::<Vec<_>>().await.unwrap();
    assert_eq!(site.read("copy").await, Ok(ROWS));
    for segment in site.state().await.catalogs.get("copy").unwrap().segments.iter() {
        let copies =
            Vec::from_iter(site.disks.iter().map(|(_, of)| of.copy(segment.id, None).unwrap()));
        assert!(copies.iter().all(|copy| *copy == copies[0]));
    }
}
