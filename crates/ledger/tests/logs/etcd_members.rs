//! Real etcd processes on loopback, which end with the test.

use std::net::TcpListener;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use etcd_client::Client;
use skyweave_ledger::{EtcdAccess, EtcdLog};
use tempfile::TempDir;

pub(crate) struct Etcd {
    pub(crate) endpoints: Vec<String>,
    peers: Vec<String>,
    processes: Vec<Child>,
    folder: TempDir,
}

impl Etcd {
    pub(crate) async fn start(members: usize) -> Self {
        let mut endpoints = free_addresses(2 * members);
        let peers = endpoints.split_off(members);
        let mut etcd =
            Self { endpoints, peers, processes: Vec::new(), folder: TempDir::new().unwrap() };
        for member in 0..members {
            etcd.processes.push(etcd.spawn(member));
        }
        etcd.leader().await;
        etcd
    }

    fn spawn(&self, member: usize) -> Child {
        let program = std::env::var_os("SKYWEAVE_ETCD")
            .expect("set SKYWEAVE_ETCD to etcd's path; scripts/install-etcd.sh provides one");
        let all = self.peers.iter().enumerate().map(|(name, peer)| format!("{name}=http://{peer}"));
        let (client, peer) = (&self.endpoints[member], &self.peers[member]);
        Command::new(program)
            .current_dir(&self.folder)
            .arg(format!("--name={member}"))
            .arg(format!("--initial-cluster={}", all.collect::<Vec<_>>().join(",")))
            .arg(format!("--listen-client-urls=http://{client}"))
            .arg(format!("--advertise-client-urls=http://{client}"))
            .arg(format!("--listen-peer-urls=http://{peer}"))
            .arg(format!("--initial-advertise-peer-urls=http://{peer}"))
            .args(["--heartbeat-interval=50", "--election-timeout=400", "--pre-vote"])
            .stderr(Stdio::null())
            .spawn()
            .expect("SKYWEAVE_ETCD must name etcd; scripts/install-etcd.sh provides one")
    }

    pub(crate) async fn log(&self) -> Arc<EtcdLog> {
        log_at(&self.endpoints, "sky").await
    }

    pub(crate) async fn client(&self, member: usize) -> Client {
        Client::connect([&self.endpoints[member]], None).await.unwrap()
    }

    /// Waits until some member leads.
    pub(crate) async fn leader(&self) -> usize {
        for member in (0..self.endpoints.len()).cycle().take(1000) {
            let mut client = self.client(member).await;
            if let Ok(Ok(status)) =
                tokio::time::timeout(Duration::from_millis(200), client.status()).await
                && status.header().unwrap().member_id() == status.leader()
            {
                return member;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        panic!("etcd elected no leader");
    }

    pub(crate) fn kill(&mut self, member: usize) {
        self.processes[member].kill().unwrap();
        self.processes[member].wait().unwrap();
    }

    pub(crate) fn restart(&mut self, member: usize) {
        self.processes[member] = self.spawn(member);
    }

    pub(crate) fn signal(&self, member: usize, signal: &str) {
        let kill = format!("kill -{signal} {}", self.processes[member].id());
        assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
    }
}

impl Drop for Etcd {
    fn drop(&mut self) {
        (0..self.processes.len()).for_each(|member| self.kill(member));
    }
}

pub(crate) async fn log_at(endpoints: &[String], prefix: &str) -> Arc<EtcdLog> {
    Arc::new(EtcdLog::connect(access(endpoints, prefix)).await.unwrap())
}

pub(crate) fn access(endpoints: &[String], prefix: &str) -> EtcdAccess {
    EtcdAccess { endpoints: endpoints.to_vec(), prefix: prefix.into(), tls: None }
}

/// Each call has a loopback host to itself, so nobody takes a port while its member is down.
pub(crate) fn free_addresses(count: usize) -> Vec<String> {
    static CALLS: AtomicU8 = AtomicU8::new(2);
    let [.., high, low] = std::process::id().to_be_bytes();
    let host = format!("127.{high}.{low}.{}:0", CALLS.fetch_add(1, Ordering::Relaxed));
    let held: Vec<_> = (0..count).map(|_| TcpListener::bind(&host).unwrap()).collect();
    held.iter().map(|listener| listener.local_addr().unwrap().to_string()).collect()
}
