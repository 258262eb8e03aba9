//! A follower holds up no collection, and is never led on into another store's history.

use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_ledger::Version;
use skyweave_protocol::{Page, Poll, Service, Start};

use crate::site::{Site, stars};

async fn page(site: &Site, start: Start) -> Result<Page> {
    site.gateway().history(Poll { waits: true, ..Poll::new("stars", start) }).await
}

#[tokio::test(start_paused = true)]
async fn the_fence_passes_a_follower_that_waits() {
    let site = Site::with_stars().await;
    tokio::spawn(site.gateway().keep_watch());
    let (began, mut start) = (site.state().await.calendar.now, Start::Since(Version(1)));
    let until = tokio::time::Instant::now() + Duration::from_secs(60);
    let mut calls = 0;
    while tokio::time::Instant::now() < until {
        let Page { events, cursor, .. } = page(&site, start).await.unwrap();
        assert_eq!(events, []);
        (start, calls) = (Start::After(cursor), calls + 1);
    }
    assert!(calls <= 12, "{calls} calls cannot all have waited");
    assert!(site.state().await.calendar.fence > began);
}

#[tokio::test]
async fn a_follower_goes_on_in_a_restored_store_only_if_that_has_all_that_it_was_given() {
    let (site, [older, current, other]) = (Site::with_stars().await, [(); 3].map(|()| Site::new()));
    older.gateway().restore(site.back_up().await).await.unwrap();
    site.ingest("second", stars()).await.unwrap();
    current.gateway().restore(site.back_up().await).await.unwrap();
    let start = Start::After(page(&site, Start::Beginning).await.unwrap().cursor);

    for (site, keys) in [(&older, &["b", "c"][..]), (&other, &["first", "second", "c"])] {
        for key in keys {
            site.ingest(key, stars()).await.unwrap();
        }
        let refusal = page(site, start).await;
        assert!(matches!(&refusal, Err(Error::NotFound(why)) if why.contains("replaced")));
    }
    current.ingest("third", stars()).await.unwrap();
    let events = page(&current, start).await.unwrap().events;
    assert_eq!(Vec::from_iter(events.iter().map(|event| &event.key)), ["third"]);
}
