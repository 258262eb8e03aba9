//! A crowd of appends through one handle, on a model of a slow member and a clock that is paused.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::join_all;
use skyweave_ledger::etcd_protocol::{Answer, EtcdMember, Failure, Range, Transaction};
use skyweave_ledger::{EtcdLog, Log, WriteError};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

/// It passes fifty transactions a second, in their order of arrival, until it falls silent.
#[derive(Default)]
struct Slow {
    revision: Mutex<u64>,
    is_silent: AtomicBool,
}

#[async_trait]
impl EtcdMember for Slow {
    fn name(&self) -> &'static str {
        "slow"
    }

    async fn transact(&self, _: &Transaction) -> Result<Answer, Failure> {
        if self.is_silent.load(Ordering::Relaxed) {
            std::future::pending::<()>().await;
        }
        let mut revision = self.revision.lock().await;
        sleep(Duration::from_millis(20)).await;
        *revision += 1;
        Ok(Answer { revision: *revision, passed: true, pages: Vec::new() })
    }

    async fn read(&self, _: &[Range]) -> Result<Answer, Failure> {
        Err(Failure::Refused("this model keeps nothing".into()))
    }
}

#[tokio::test(start_paused = true)]
async fn every_append_of_a_crowd_gets_through_a_slow_ledger() {
    let log = EtcdLog::over(vec![Arc::new(Slow::default())], "sky");
    let appends = join_all((0..1000).map(|_| log.append("a".into()))).await;
    assert_eq!(appends.iter().filter(|append| append.is_err()).count(), 0);
}

#[tokio::test(start_paused = true)]
async fn without_a_quorum_a_long_queue_fails_as_soon_as_one_append_and_few_are_in_doubt() {
    let member = Arc::new(Slow::default());
    let log = EtcdLog::over(vec![member.clone()], "sky");
    log.pin().await.unwrap();
    member.is_silent.store(true, Ordering::Relaxed);
    let is_in_doubt = async |number: u64| {
        sleep(Duration::from_millis(10 * number)).await;
        let began = Instant::now();
        // Pins come too, and each that is sent keeps the others waiting.
        let (append, _) = tokio::join!(log.append("a".into()), log.pin());
        assert!(began.elapsed() <= Duration::from_millis(5100), "{:?}", began.elapsed());
        matches!(append.unwrap_err(), WriteError::InDoubt(_))
    };
    let doubts = join_all((0..2000).map(is_in_doubt)).await;
    assert!(doubts.into_iter().filter(|doubt| *doubt).count() <= 32);
}
