//! A sender may get its chart from one gateway, and its route from another that knows less.

use futures::{StreamExt, TryStreamExt, stream};
use skyweave_gateway::DirectRoute;
use skyweave_protocol::{Chart, Heading, Ingest, Outline, Rows, Seal, Service, Visit};

use crate::site::{Site, stars};

async fn stars_with_a_new_column() -> Rows {
    let old = stars().batches.try_next().await.unwrap().unwrap();
    let columns =
        ["id", "ra", "dec", "flags"].into_iter().zip(old.columns().iter().cloned().cycle());
    let batch = arrow::array::RecordBatch::try_from_iter(columns).unwrap();
    let heading = Heading { schema: batch.schema(), names: Default::default() };
    Rows { heading, batches: stream::iter([Ok(batch)]).boxed() }
}

#[tokio::test(start_paused = true)]
async fn a_route_has_the_columns_of_the_chart_though_its_gateway_had_not_heard_of_them() {
    let direct = DirectRoute { seal: Seal::new(b"key"), authority_pem: Vec::new().into() };
    let site = Site::of(3, |settings| settings.direct = Some(direct));
    site.ingest("first", stars()).await.unwrap();
    let behind = site.another_gateway();
    let visit = async {
        tokio::time::sleep(std::time::Duration::from_millis(1100)).await;
        let ingest = Ingest { may_evolve: true, ..Ingest::new("stars", "second") };
        site.gateway().ingest(ingest, stars_with_a_new_column().await).await.unwrap();

        let Chart { created, charted, cluster, layout, .. } =
            site.gateway().chart("stars".into()).await.unwrap().unwrap();
        let (catalog, key) = ("stars".into(), "third".into());
        let (matches, fingerprint, may_evolve) = Default::default();
        let visit =
            Visit { catalog, created, charted, cluster, key, matches, fingerprint, may_evolve };
        let route =
            behind.clone().route(Outline { visit, cuts: Vec::new(), bytes: 0 }).await.unwrap();
        assert_eq!(route.orders.unwrap().0.read().unwrap().layout, layout);
    };
    tokio::select! {
        _ = behind.clone().keep_watch() => unreachable!(),
        () = visit => {}
    }
}
