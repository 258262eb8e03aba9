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
    send_part_as_of(site, index, site.state().await.version()).await
}

async fn send_part_as_of(site: &Site, index: u32, as_of: Version) -> Result<Receipt> {
    let part = Some(Part { index, count: 2 });
    let (matches, waited) = Default::default();
    let ingest =
        Ingest { catalog: "stars".into(), key: "load".into(), matches, part, as_of, waited };
    site.gateway().ingest(ingest, stars()).await?.gather().await
}

#[tokio::test]
async fn a_batch_that_began_before_a_load_is_sent_again_so_that_both_have_the_same_columns() {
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
    assert!(matches!(sending.await.unwrap(), Err(Error::Unavailable(_))));

    site.ingest("visit", reordered()).await.unwrap();
    send_part(&site, 1).await.unwrap();
    assert_eq!(site.read("stars").await, Ok(3 * ROWS));
}

/// Only a commit of format 9 can bring this about, so one is appended here by hand.
#[tokio::test]
async fn a_load_that_can_no_longer_join_its_catalog_is_told_a_remedy_that_works() {
    let (site, other) = (Site::new(), Site::new());
    other.ingest("visit", reordered()).await.unwrap();
    send_part(&site, 0).await.unwrap();
    site.create_empty(other.state().await.catalogs.get("stars").unwrap()).await;

    let refusal = send_part(&site, 1).await.unwrap_err();
    assert!(matches!(&refusal, Error::InvalidInput(why) if why.contains("retract")), "{refusal}");
    let retract = Change::Retract { catalog: "stars".into(), key: "load".into() };
    site.gateway().change(retract, site.state().await.version()).await.unwrap();
    for index in 0..2 {
        send_part(&site, index).await.unwrap();
    }
    assert_eq!(site.read("stars").await, Ok(2 * ROWS));
}

#[tokio::test]
async fn a_late_part_of_a_retracted_load_is_refused_after_a_restore_too() {
    let (site, restored) = (Site::with_stars().await, Site::new());
    let first_sent = site.state().await.version();
    send_part(&site, 0).await.unwrap();
    let retract = Change::Retract { catalog: "stars".into(), key: "load".into() };
    site.gateway().change(retract, site.state().await.version()).await.unwrap();
    let state = site.state().await;
    let all = Vec::from_iter(state.catalogs.segments().map(|(_, segment)| Ok(segment.id)));
    let shipment = site.gateway().back_up(stream::iter(all).boxed()).await.unwrap();
    restored.gateway().restore(shipment).await.unwrap();

    let late = send_part_as_of(&restored, 1, first_sent).await;
    assert!(matches!(late, Err(Error::Unavailable(_))), "{late:?}");
    for index in 0..2 {
        assert_eq!(restored.read("stars").await, Ok(ROWS));
        send_part(&restored, index).await.unwrap();
    }
    assert_eq!(restored.read("stars").await, Ok(3 * ROWS));
}
