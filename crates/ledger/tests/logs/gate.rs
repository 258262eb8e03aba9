//! A gate in front of a real member, at which a test can halt a call between any two requests.

use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use skyweave_ledger::EtcdLog;
use skyweave_ledger::etcd_protocol::{Answer, EtcdMember, Failure, Range, Transaction};
use tokio::sync::watch;

use crate::etcd_members::{Etcd, access};

pub(crate) struct Gate {
    member: Arc<dyn EtcdMember>,
    /// How many more times a request may go in or an answer come out.
    passes: Mutex<usize>,
    is_holding: watch::Sender<bool>,
}

impl Gate {
    pub(crate) async fn before(etcd: &Etcd) -> (Arc<Self>, EtcdLog) {
        let member = access(&etcd.endpoints, "sky").members().await.unwrap().remove(0);
        let (passes, is_holding) = (Mutex::new(usize::MAX), watch::Sender::new(false));
        let gate = Arc::new(Self { member, passes, is_holding });
        (gate.clone(), EtcdLog::over(vec![gate], "sky"))
    }

    /// Runs `call` for so many `passes`, and returns its result if that was enough.
    pub(crate) async fn run<T>(&self, passes: usize, call: impl Future<Output = T>) -> Option<T> {
        self.is_holding.send_replace(false);
        *self.passes.lock() = passes;
        let mut is_holding = self.is_holding.subscribe();
        let result = tokio::select! {
            result = call => Some(result),
            _ = is_holding.wait_for(|is_holding| *is_holding) => None,
        };
        *self.passes.lock() = usize::MAX;
        result
    }

    async fn pass(&self) {
        if *self.passes.lock() == 0 {
            self.is_holding.send_replace(true);
            // What is held is lost, so the call can only go on by sending another copy.
            std::future::pending::<()>().await;
        }
        *self.passes.lock() -= 1;
    }

    async fn carry<T>(&self, request: impl Future<Output = T>) -> T {
        self.pass().await;
        let answer = request.await;
        self.pass().await;
        answer
    }
}

#[async_trait]
impl EtcdMember for Gate {
    fn name(&self) -> &str {
        self.member.name()
    }

    async fn transact(&self, transaction: &Transaction) -> Result<Answer, Failure> {
        self.carry(self.member.transact(transaction)).await
    }

    async fn read(&self, ranges: &[Range]) -> Result<Answer, Failure> {
        self.carry(self.member.read(ranges)).await
    }
}
