//! A follower that lives on while its log is lost, and another is founded in its place.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::join_all;
use parking_lot::Mutex;
use skyweave_error::Result;
use skyweave_ledger::{Checkpoint, EmbeddedLog, Entry, Ledger, Log, Position, Stretch, WriteError};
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

/// The first of two logs until the process is paused, at the start of a chosen call, and then the second.
struct Swapped {
    logs: [Arc<EmbeddedLog>; 2],
    pause_in: Mutex<Option<&'static str>>,
    is_swapped: AtomicBool,
}

impl Swapped {
    async fn at(&self, call: &str) -> &EmbeddedLog {
        if self.pause_in.lock().take_if(|chosen| *chosen == call).is_some() {
            self.is_swapped.store(true, Relaxed);
            tokio::time::advance(Duration::from_secs(60)).await;
        }
        &self.logs[usize::from(self.is_swapped.load(Relaxed))]
    }
}

#[async_trait]
impl Log for Swapped {
    async fn append(&self, entry: Vec<u8>) -> Result<Position, WriteError> {
        self.at("append").await.append(entry).await
    }

    async fn pin(&self) -> Result<Position> {
        self.at("pin").await.pin().await
    }

    async fn read(&self, after: Position, through: Position) -> Result<Stretch> {
        self.at("read").await.read(after, through).await
    }

    async fn fold(&self, checkpoint: Checkpoint) -> Result<()> {
        self.at("fold").await.fold(checkpoint).await
    }

    async fn absent_members(&self) -> Vec<String> {
        Vec::new()
    }

    fn can_be_replaced(&self) -> bool {
        true
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_is_paused_in_the_middle_of_a_proposal_does_not_go_on_with_another_log() {
    for (call, folds) in [("append", 0), ("read", 0), ("read", 3)] {
        let folder = tempfile::tempdir().unwrap();
        let open = |name| Arc::new(EmbeddedLog::open(&folder.path().join(name)).unwrap());
        let (logs, (pause_in, is_swapped)) = (["old", "new"].map(open), Default::default());
        let (new, log) = (logs[1].clone(), Arc::new(Swapped { logs, pause_in, is_swapped }));
        let (follower, founder) = (Ledger::new(log.clone()), Ledger::new(new.clone()));
        for _ in 0..3 {
            founder.propose(&founding()).await.unwrap();
        }
        grow(&founder, folds).await;
        let (_, before) = follower.propose(&founding()).await.unwrap();

        *log.pause_in.lock() = Some(call);
        assert!(follower.propose(&founding()).await.is_err(), "{call}, {folds}");
        assert!(follower.latest().await.is_err(), "{call}, {folds}");
        assert!(follower.fold(Checkpoint::of(&before).unwrap()).await.is_err(), "{call}, {folds}");
        assert_eq!(follower.known().position, before.position, "{call}, {folds}");
        assert_eq!(new.pin().await, Ok(founder.known().position), "{call}, {folds}");
    }
}
