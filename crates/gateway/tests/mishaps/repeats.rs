//! Keys that were first used when a null structure had the fingerprint of a structure of nulls.

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StructArray};
use arrow::datatypes::{DataType, Field};
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Change, Part, Version};
use skyweave_protocol::{Heading, Ingest, Rows, Service};

use crate::site::Site;

/// What the column of structures has in the first row.
#[derive(Clone, Copy)]
enum Shape {
    Null,
    OfNull,
    OfSeven,
}

/// Stars on both sides of the edges of cells, so that some are in margins too.
fn stars(shape: Shape) -> Rows {
    let first = matches!(shape, Shape::OfSeven).then_some(7);
    let shapes = StructArray::new(
        vec![Field::new("size", DataType::Int64, true)].into(),
        vec![Arc::new(Int64Array::from(vec![first, Some(1), Some(2)]))],
        Some(vec![!matches!(shape, Shape::Null), true, true].into()),
    );
    let columns: [(_, ArrayRef, _); 4] = [
        ("id", Arc::new(Int64Array::from(vec![1, 2, 3])), false),
        ("ra", Arc::new(Float64Array::from(vec![90.0001, 89.9999, 45.0])), false),
        ("dec", Arc::new(Float64Array::from(vec![60.0, 60.0, 0.0])), false),
        ("shape", Arc::new(shapes), true),
    ];
    let batch = RecordBatch::try_from_iter_with_nullable(columns).unwrap();
    let heading = Heading { schema: batch.schema(), names: Default::default() };
    Rows { heading, batches: stream::iter([Ok(batch)]).boxed() }
}

/// Sends a batch, or one of the two parts of a load.
async fn send(site: &Site, key: &str, index: Option<u32>, shape: Shape) -> Result<Version> {
    let (part, as_of) = (index.map(|index| Part { index, count: 2 }), site.state().await.version());
    let ingest = Ingest { part, as_of, ..Ingest::new("stars", key) };
    Ok(site.gateway().ingest(ingest, stars(shape)).await?.gather().await?.version)
}

#[tokio::test]
async fn the_same_rows_are_a_repeat_whatever_fingerprint_they_were_given_and_no_others_are() {
    const SENT: [(&str, Option<u32>); 3] = [("batch", None), ("load", Some(0)), ("load", Some(1))];
    let [written, hashed, site] = [(); 3].map(|()| Site::new());
    for (key, index) in SENT {
        send(&written, key, index, Shape::Null).await.unwrap();
        send(&hashed, key, index, Shape::OfNull).await.unwrap();
    }
    let mut shipment = written.back_up().await;
    shipment.contents.catalogs[0].unfiled =
        hashed.state().await.catalogs.get("stars").unwrap().unfiled.clone();
    site.gateway().restore(shipment).await.unwrap();

    for ((key, index), version) in SENT.into_iter().zip([1, 3, 3]) {
        assert_eq!(send(&site, key, index, Shape::Null).await, Ok(Version(version)));
        let other = send(&site, key, index, Shape::OfSeven).await;
        assert!(matches!(other, Err(Error::Conflict(_))), "{other:?}");
        let other = send(&hashed, key, index, Shape::Null).await;
        assert!(matches!(other, Err(Error::Conflict(_))), "{other:?}");
    }
    assert_eq!(site.read("stars").await, Ok(9));
}

#[tokio::test]
async fn other_rows_are_not_given_a_batchs_receipt_because_a_later_catalog_has_them() {
    let site = Arc::new(Site::new());
    let as_of = send(&site, "batch", None, Shape::Null).await.unwrap();
    // This happens once the second batch has been admitted, when its rows are asked for.
    let (Rows { heading, batches }, same_site) = (stars(Shape::OfSeven), site.clone());
    let make_anew = stream::once(async move {
        same_site.gateway().change(Change::Drop("stars".into()), as_of.into()).await?;
        send(&same_site, "batch", None, Shape::OfSeven).await.map(|_| batches)
    });
    let rows = Rows { heading, batches: make_anew.try_flatten().boxed() };
    let ingest = Ingest { as_of, ..Ingest::new("stars", "batch") };
    let sent = site.gateway().ingest(ingest, rows).await.map(|of| of.receipt.version);
    assert!(matches!(sent, Err(Error::Conflict(_))), "{sent:?}");
}
