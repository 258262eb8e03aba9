//! A wide catalog that is spread thinly takes far more memory than its values, and is staged in parts.

use futures::stream::{self, StreamExt};
use skyweave_protocol::Service;

use crate::debt::scattered_with_columns;
use crate::site::Site;

/// How many groups of segments the site's node has been sent, each of which was in memory at once.
fn groups(site: &Site) -> usize {
    site.disks[0].0.state().names.keys().filter(|name| name.ends_with(".pack")).count()
}

#[tokio::test]
async fn a_few_rows_with_very_many_columns_are_neither_stored_nor_restored_all_at_once() {
    let [site, other] = [(); 2].map(|()| Site::of(1, |of| of.tiling.shallowest_order = 2));
    site.ingest("first", scattered_with_columns(100, 1300)).await.unwrap();
    assert!(groups(&site) > 1);

    let wanted = Vec::from_iter(site.state().await.catalogs.segments().map(|(_, of)| Ok(of.id)));
    let shipment = site.gateway().back_up(stream::iter(wanted).boxed()).await.unwrap();
    other.gateway().restore(shipment).await.unwrap();
    assert!(groups(&other) > 1);
    assert_eq!(other.read("stars").await, Ok(100));
}
