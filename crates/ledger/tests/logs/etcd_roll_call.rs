//! Which members the log calls absent, on models of them and a clock that is paused.

use std::sync::Arc;

use async_trait::async_trait;
use skyweave_ledger::etcd_protocol::{Answer, EtcdMember, Failure, Range, Transaction};
use skyweave_ledger::{EtcdLog, Log};
use tokio::time::Instant;

/// It answers every read, with a revision that depends on how many seconds have passed.
struct Model {
    name: &'static str,
    revision_after: fn(u64) -> u64,
    began: Instant,
}

#[async_trait]
impl EtcdMember for Model {
    fn name(&self) -> &str {
        self.name
    }

    async fn transact(&self, _: &Transaction) -> Result<Answer, Failure> {
        Err(Failure::Refused("this model is only read".into()))
    }

    async fn read(&self, _: &[Range]) -> Result<Answer, Failure> {
        let revision = (self.revision_after)(self.began.elapsed().as_secs());
        Ok(Answer { revision, passed: true, pages: Vec::new() })
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_answers_but_stays_behind_is_absent_and_one_that_is_only_slow_is_not() {
    let member = |name, revision_after| -> Arc<dyn EtcdMember> {
        Arc::new(Model { name, revision_after, began: Instant::now() })
    };
    let members = vec![
        member("stuck", |_| 99),
        member("slow", |seconds| 10 + seconds),
        member("sound", |_| 100),
        member("sound too", |_| 100),
        member("running ahead", |_| 9000),
    ];
    assert_eq!(EtcdLog::over(members, "sky").absent_members().await, ["stuck"]);
}
