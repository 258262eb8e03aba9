//! A failure after an entry has entered the log must neither delete its rows nor deny them.

use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_protocol::{Priority, Service};

use crate::site::{Mishap, ROWS, Site, stars};

/// A server runs loads, saves and restores on low threads. Those reach the ledger through another
/// task, whose panic comes back as an error.
fn mishaps_on_a_low_thread() -> [Mishap; 2] {
    Priority::lower();
    [Mishap::Panic, Mishap::InternalError]
}

#[track_caller]
fn assert_in_doubt<T>(outcome: Result<T>) {
    let error = outcome.err();
    assert!(matches!(error, Some(Error::OutcomeUnknown(_))), "{error:?}");
}

#[tokio::test]
async fn a_batch_keeps_its_rows_and_is_in_doubt() {
    for mishap in mishaps_on_a_low_thread() {
        let site = Site::with_stars().await;
        site.plant(mishap);
        let sent = site.ingest("second", stars()).await;
        assert_eq!(site.read("stars").await, Ok(2 * ROWS), "{mishap:?}");
        assert_in_doubt(sent);
    }
}

#[tokio::test]
async fn a_save_keeps_its_rows_and_is_in_doubt() {
    for mishap in mishaps_on_a_low_thread() {
        let site = Site::with_stars().await;
        site.plant(mishap);
        let saved = site.save().await.try_collect::<Vec<_>>().await;
        assert_eq!(site.read("copy").await, Ok(ROWS), "{mishap:?}");
        assert_in_doubt(saved);
    }
}

#[tokio::test]
async fn a_restore_keeps_its_rows_and_is_in_doubt() {
    for mishap in mishaps_on_a_low_thread() {
        let (origin, site) = (Site::with_stars().await, Site::new());
        let state = origin.state().await;
        let wanted = Vec::from_iter(state.catalogs.segments().map(|(_, segment)| Ok(segment.id)));
        let shipment = origin.gateway().back_up(stream::iter(wanted).boxed()).await.unwrap();
        site.plant(mishap);
        let restored = site.gateway().restore(shipment).await;
        assert_eq!(site.read("stars").await, Ok(ROWS), "{mishap:?}");
        assert_in_doubt(restored);
    }
}
