//! Bulk loads whose catalog is created with other columns, or restored, at the worst moment.

use futures::channel::oneshot;
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Change, Part, Version};
use skyweave_protocol::{Heading, Ingest, Receipt, Rows, Service};

use crate::site::{ROWS, Site, stars};

fn reordered() -> Rows {
    const ORDER: [usize; 3] = [2, 0, 1];
    let Rows { heading, batches } = stars();
    let heading = Heading { schema: heading.schema.project(&ORDER).unwrap().into(), ..heading };
    Rows { heading, batches: batches.map_ok(|batch| batch.project(&ORDER).unwrap()).boxed() }
}

/// Sends one of the two parts of a load of "stars".
async fn send_part(site: &Site, index: u32) -> Result<Receipt> {
    send_rows(site, index, site.state().await.version(), stars()).await
}

async fn send_rows(site: &Site, index: u32, as_of: Version, rows: Rows) -> Result<Receipt> {
    let part = Some(Part { index, count: 2 });
    let ingest = Ingest { part, as_of, ..Ingest::new("stars", "load") };
    site.gateway().ingest(ingest, rows).await?.gather().await
}

#[tokio::test]
async fn a_batch_that_began_before_a_load_takes_the_columns_of_that_load_without_being_sent_again()
{
    let (site, Rows { heading, batches }) = (Site::new(), reordered());
    let ((admitted, admission), (resume, resumption)) = (oneshot::channel(), oneshot::channel());
    let slow = stream::once(async move {
        admitted.send(()).unwrap();
        resumption.await.map(|()| batches).unwrap()
    });
    let sending =
        tokio::spawn(site.ingest("visit", Rows { heading, batches: slow.flatten().boxed() }));
    admission.await.unwrap();
    send_part(&site, 0).await.unwrap();
    resume.send(()).unwrap();
    sending.await.unwrap().unwrap();
    let catalogs = site.state().await.catalogs;
    assert_eq!(
        catalogs.get("stars").unwrap().layout,
        catalogs.load("stars", "load").unwrap().layout
    );

    site.ingest("visit", reordered()).await.unwrap();
    send_part(&site, 1).await.unwrap();
    assert_eq!(site.read("stars").await, Ok(3 * ROWS));
}

#[tokio::test]
async fn a_node_that_keeps_restarting_does_not_stop_a_load() {
    let site = Site::of(5, |_| {});
    site.ingest("first", stars()).await.unwrap();
    let state = site.state().await;
    let (_, segment) = state.catalogs.segments().next().unwrap();
    site.keep_doubting(segment.holders[0].node);
    for index in 0..2 {
        send_part(&site, index).await.unwrap();
    }
    assert_eq!(site.read("stars").await, Ok(3 * ROWS));
}

/// Only a commit of format 9 can bring this about, so one is appended here by hand.
#[tokio::test]
async fn a_load_joins_a_catalog_that_was_begun_meanwhile_with_its_columns_in_another_order() {
    let (site, other) = (Site::new(), Site::new());
    other.ingest("visit", reordered()).await.unwrap();
    send_part(&site, 0).await.unwrap();
    site.create_empty(other.state().await.catalogs.get("stars").unwrap()).await;

    send_part(&site, 1).await.unwrap();
    assert_eq!(site.read("stars").await, Ok(2 * ROWS));
}

#[tokio::test]
async fn a_late_part_of_a_retracted_load_is_refused_after_a_restore_too() {
    let (site, restored) = (Site::with_stars().await, Site::new());
    let first_sent = site.state().await.version();
    send_part(&site, 0).await.unwrap();
    let retract = Change::Retract { catalog: "stars".into(), key: "load".into() };
    site.gateway().change(retract, site.state().await.version().into()).await.unwrap();
    restored.gateway().restore(site.back_up().await).await.unwrap();

    let late = send_rows(&restored, 1, first_sent, stars()).await;
    assert!(late.as_ref().is_err_and(Error::is_overtaken), "{late:?}");
    for index in 0..2 {
        assert_eq!(restored.read("stars").await, Ok(ROWS));
        send_part(&restored, index).await.unwrap();
    }
    assert_eq!(restored.read("stars").await, Ok(3 * ROWS));
}

#[tokio::test]
async fn a_part_that_was_admitted_before_a_restore_is_refused_after_it() {
    let (site, restored) = (Site::with_stars().await, Site::new());
    let (Rows { heading, batches }, (resume, resumed)) = (stars(), oneshot::channel::<()>());
    let (admit, admitted) = oneshot::channel();
    let held_back = stream::once(async move {
        admit.send(()).unwrap();
        resumed.await.map(|()| batches).map_err(Error::internal)
    });
    let rows = Rows { heading, batches: held_back.try_flatten().boxed() };
    let restore = async {
        admitted.await.unwrap();
        restored.gateway().restore(site.back_up().await).await.unwrap();
        resume.send(()).unwrap();
    };
    let (late, ()) = tokio::join!(send_rows(&restored, 1, Version(0), rows), restore);
    assert!(late.as_ref().is_err_and(Error::is_overtaken), "{late:?}");
}
