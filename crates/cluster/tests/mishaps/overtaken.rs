//! An attempt that comes after a drop is told what became of its call's earlier attempts.

use skyweave_ledger::{Change, Part, Version};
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
