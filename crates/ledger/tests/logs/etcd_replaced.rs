//! A follower that lives on while its log is lost, and another is founded in its place.

use std::time::Duration;

use futures::future::join_all;
use skyweave_ledger::{Checkpoint, Entry, Ledger, Log, WriteError};
use skyweave_store::ClusterId;

use crate::etcd_members::{Etcd, log_at};

/// Longer than a follower goes without looking at which log it has.
const SILENCE: Duration = Duration::from_millis(2100);

fn founding() -> Entry {
    Entry::Found(ClusterId::fresh())
}

/// Appends an entry, and folds the log after it, so many times.
async fn grow(ledger: &Ledger, folds: usize) {
    for _ in 0..folds {
        let (_, state) = ledger.propose(&founding()).await.unwrap();
        ledger.fold(Checkpoint::of(&state).unwrap()).await.unwrap();
    }
}

#[tokio::test]
async fn a_follower_neither_reads_nor_writes_a_log_that_was_founded_in_the_place_of_its_own() {
    let etcd = Etcd::start(1).await;
    let check = async |(is_replaced, folds_before, folds_after): (bool, usize, usize)| {
        let prefix = format!("{is_replaced}-{folds_before}-{folds_after}");
        let log = async || log_at(&etcd.endpoints, &prefix).await;
        let first = Ledger::new(log().await);
        first.propose(&founding()).await.unwrap();
        grow(&first, folds_before).await;
        let follower = Ledger::new(log().await);
        follower.latest().await.unwrap();
        if is_replaced {
            let all = etcd_client::DeleteOptions::new().with_prefix();
            etcd.client(0).await.delete(format!("{prefix}/"), Some(all)).await.unwrap();
        }
        let later = Ledger::new(log().await);
        grow(&later, folds_after).await;
        let (_, state) = later.propose(&founding()).await.unwrap();
        tokio::time::sleep(SILENCE).await;

        let proposed = follower.propose(&founding()).await.map(drop);
        let latest = follower.latest().await.map(|state| state.cluster);
        if is_replaced {
            assert!(matches!(proposed, Err(WriteError::Refused(_))), "{prefix}: {proposed:?}");
            assert_eq!(log().await.pin().await, Ok(state.position), "{prefix}");
            assert!(latest.unwrap_err().to_string().contains("restart the gateway"), "{prefix}");
        } else {
            assert_eq!((proposed.is_ok(), latest), (true, Ok(state.cluster)), "{prefix}");
        }
    };
    let folds = [(0, 0), (0, 1), (0, 3), (1, 0), (1, 3)];
    let cases = folds.iter().flat_map(|&(one, other)| [(false, one, other), (true, one, other)]);
    join_all(cases.map(check)).await;
}
