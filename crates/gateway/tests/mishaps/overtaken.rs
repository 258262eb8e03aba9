//! An attempt that comes after a drop is told what became of its call's earlier attempts.

use skyweave_ledger::{CallOutcome, Change, Part, Version};
use skyweave_protocol::{Ingest, Service};

use crate::site::{Site, stars};

#[tokio::test]
async fn the_call_that_committed_gets_its_receipt_and_any_other_may_begin_again() {
    for (part, is_forgotten) in
        [(None, false), (None, true), (Some(Part { index: 0, count: 2 }), false)]
    {
        let site = Site::with_stars().await;
        let send = async |call| {
            let ingest = Ingest { call, part, as_of: Version(1), ..Ingest::new("stars", "second") };
            site.gateway().ingest(ingest, stars()).await.map(|told| told.receipt.version)
        };
        assert_eq!(send(Some(7)).await, Ok(Version(2)));
        site.gateway().change(Change::Drop("stars".into()), Version(2).into()).await.unwrap();
        if is_forgotten {
            site.gateway().change(Change::Expire(Version(3)), Version(3).into()).await.unwrap();
        }
        assert_eq!(send(Some(7)).await, Ok(Version(2)));
        assert!(send(Some(8)).await.unwrap_err().is_outdated());
        assert!(send(None).await.unwrap_err().is_overtaken());
        assert_eq!(site.state().await.version(), Version(3));
    }
}

#[tokio::test]
async fn a_call_from_before_the_record_is_settled_by_its_key_unless_that_came_since() {
    let site = Site::with_stars().await;
    site.ingest("second", stars()).await.unwrap();
    site.fold().await;
    let settle = async |key| {
        site.another_gateway().settle(7, Version(1).into(), Some(Ingest::new("stars", key))).await
    };
    assert_eq!(settle("first").await, Ok(CallOutcome::Nothing));
    assert_eq!(settle("second").await, Ok(CallOutcome::Forgotten));
    assert_eq!(settle("third").await, Ok(CallOutcome::Nothing));
}

#[tokio::test]
async fn a_gateway_that_has_just_started_never_lets_a_stored_call_begin_again_after_a_drop() {
    for is_forgotten in [false, true] {
        let site = Site::with_stars().await;
        let ingest = Ingest { call: Some(7), as_of: Version(1), ..Ingest::new("stars", "second") };
        site.gateway().ingest(ingest.clone(), stars()).await.unwrap();
        site.gateway().change(Change::Drop("stars".into()), Version(2).into()).await.unwrap();
        if is_forgotten {
            site.gateway().change(Change::Expire(Version(3)), Version(3).into()).await.unwrap();
        }
        site.fold().await;
        let refusal = site.another_gateway().ingest(ingest.clone(), stars()).await.err().unwrap();
        assert!(refusal.is_overtaken() && !refusal.is_outdated(), "{refusal}");
        let outcome = site.another_gateway().settle(7, Version(1).into(), Some(ingest)).await;
        assert_eq!(outcome, Ok(CallOutcome::Forgotten));
        assert_eq!(site.state().await.version(), Version(3));
    }
}
