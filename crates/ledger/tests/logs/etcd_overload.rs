//! A ledger that is only slow must not be buried in copies of its requests. The clock is simulated.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use skyweave_ledger::etcd_protocol::{Answer, EtcdMember, Failure, Page, Pair, Range, Transaction};
use skyweave_ledger::{EtcdLog, Log};
use tokio::time::{Instant, sleep_until};

/// Runs transactions one after another, even those whose callers have left.
struct Consensus {
    time_for_each: Duration,
    busy_until: Mutex<Instant>,
    transactions: AtomicU32,
}

/// It says of every entry that it is filed already.
struct Member {
    consensus: Arc<Consensus>,
    delay: Mutex<Duration>,
}

#[async_trait]
impl EtcdMember for Member {
    fn name(&self) -> &str {
        "member"
    }

    async fn transact(&self, _: &Transaction) -> Result<Answer, Failure> {
        let Consensus { time_for_each, busy_until, transactions } = &*self.consensus;
        transactions.fetch_add(1, Relaxed);
        let answered = {
            let mut busy_until = busy_until.lock();
            *busy_until = Instant::now().max(*busy_until) + *time_for_each;
            *busy_until + *self.delay.lock()
        };
        sleep_until(answered).await;
        let pair = Pair { key: String::new(), value: Vec::new(), revision: 2 };
        let pages = vec![Page { pairs: vec![pair], more: false }; 2];
        Ok(Answer { revision: 3, passed: false, pages })
    }

    async fn read(&self, _: &[Range]) -> Result<Answer, Failure> {
        unreachable!()
    }
}

fn members(time_for_each: Duration) -> [Arc<Member>; 5] {
    let busy_until = Mutex::new(Instant::now());
    let consensus = Arc::new(Consensus { time_for_each, busy_until, transactions: 0.into() });
    let member = |()| Arc::new(Member { consensus: consensus.clone(), delay: Mutex::default() });
    [(); 5].map(member)
}

fn log_on(members: &[Arc<Member>]) -> EtcdLog {
    EtcdLog::over(members.iter().map(|member| member.clone() as _).collect(), "sky")
}

/// How long it takes so many `senders` to append so many entries `each`.
async fn append(log: &EtcdLog, senders: u32, each: u32) -> Duration {
    let began = Instant::now();
    let send = async |_| {
        for _ in 0..each {
            log.append(Vec::new()).await?;
        }
        Ok::<_, skyweave_ledger::WriteError>(())
    };
    try_join_all((0..senders).map(send)).await.unwrap();
    began.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_ledger_with_a_queue_is_not_sent_each_request_again_and_again() {
    let members = members(Duration::from_millis(4));
    let gateways = [(); 5].map(|()| log_on(&members));
    join_all(gateways.iter().map(|log| append(log, 20, 20))).await;
    // Each needs two, for two members must answer.
    let transactions = members[0].consensus.transactions.load(Relaxed);
    assert!(transactions < 5 * 20 * 20 * 5 / 2, "{transactions}");
}

#[tokio::test(start_paused = true)]
async fn two_members_that_grow_slow_by_degrees_are_left_for_others() {
    let members = members(Duration::from_micros(100));
    let log = log_on(&members);
    for delay_ms in (40..=600).step_by(20) {
        members[..2].iter().for_each(|slow| *slow.delay.lock() = Duration::from_millis(delay_ms));
        append(&log, 10, 1).await;
    }
    assert!(append(&log, 10, 1).await < Duration::from_millis(20));
}

#[tokio::test(start_paused = true)]
async fn two_members_that_fall_silent_are_soon_left_though_the_ledger_was_slow_just_before() {
    for pair in (0..5).flat_map(|one| (0..one).map(move |other| [one, other])) {
        let members = members(Duration::from_millis(20));
        let log = log_on(&members);
        append(&log, 16, 3).await;
        pair.iter().for_each(|&silent| *members[silent].delay.lock() = Duration::from_hours(1));
        assert!(append(&log, 2, 1).await < Duration::from_secs(2), "{pair:?}");
    }
}
