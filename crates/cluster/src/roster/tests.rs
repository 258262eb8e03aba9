//! Machines that restart, or take one another's names and addresses.

use skyweave_ledger::{Beat, Change, Decision, EmbeddedLog};
use skyweave_protocol::Node;
use skyweave_store::memory::Memory;
use skyweave_store::{Scratch, Store};
use tempfile::TempDir;

use super::*;
use crate::{StorageNode, Workers};

/// Four founders, each of which is called what its address is.
struct Machines {
    at: Arc<Mutex<BTreeMap<String, Arc<StorageNode>>>>,
    /// The latest disk of each name.
    disks: Mutex<BTreeMap<String, Memory>>,
    log: Arc<EmbeddedLog>,
    _folder: TempDir,
}

const FOUNDERS: [&str; 4] = ["a", "b", "c", "d"];

impl Machines {
    async fn founded() -> Self {
        let folder = TempDir::new().unwrap();
        let log = Arc::new(EmbeddedLog::open(&folder.path().join("ledger")).unwrap());
        let machines = Self { at: Arc::default(), disks: Mutex::default(), log, _folder: folder };
        FOUNDERS.iter().for_each(|name| machines.install(name, name));
        machines.new_roster().call_roll().await.unwrap();
        machines
    }

    /// Starts a node with an empty disk.
    fn install(&self, name: &str, address: &str) {
        self.disks.lock().insert(name.to_owned(), Memory::default());
        self.start(name, address);
    }

    /// Starts a node on the disk that it last had.
    fn start(&self, name: &str, address: &str) {
        let store = Arc::new(Store::on(Arc::new(self.disks.lock()[name].clone())).unwrap());
        let (spill, nobody): (_, Connect) = (Scratch::in_memory(), Arc::new(|_| unreachable!()));
        let node = StorageNode::new(name, name, store, spill, Workers::inline(), nobody, None);
        self.at.lock().insert(address.to_owned(), node);
    }

    /// That of a gateway that has just started.
    fn new_roster(&self) -> Roster {
        let at = self.at.clone();
        let connect: Connect = Arc::new(move |address| {
            let node = at.lock().get(address).cloned().map(|node| node as Arc<dyn Node>);
            node.ok_or_else(|| Error::Unavailable("down".into()))
        });
        Roster::new(Ledger::new(self.log.clone()), connect, FOUNDERS.map(String::from).into())
    }

    async fn join(&self, address: &str) -> Result<State> {
        self.new_roster().call_roll_with(Some(&address.to_owned())).await
    }

    async fn address_of_the_first(&self) -> String {
        self.new_roster().call_roll().await.unwrap().members.get(NodeId(0)).address.clone()
    }
}

#[tokio::test(start_paused = true)]
async fn a_machine_that_boots_after_it_was_replaced_is_ignored() {
    let machines = Machines::founded().await;
    let old = machines.at.lock().remove("a").unwrap();
    machines.install("a", "new");
    machines.join("new").await.unwrap();

    machines.at.lock().insert("a".into(), old);
    assert_eq!(machines.address_of_the_first().await, "new");
    let replacement = machines.at.lock().remove("new").unwrap();
    assert_eq!(machines.address_of_the_first().await, "new", "while its replacement is down");
    machines.at.lock().insert("new".into(), replacement);
    machines.install("a", "a");
    assert_eq!(machines.address_of_the_first().await, "new", "with its disk wiped");
    assert!(matches!(machines.join("a").await, Err(Error::InvalidInput(_))));
}

#[tokio::test(start_paused = true)]
async fn a_node_at_the_address_of_one_that_has_left_is_greeted() {
    let machines = Machines::founded().await;
    let (roster, beat) = (machines.new_roster(), Beat { seconds: 1, ..Beat::default() });
    roster.record(&Entry::Change(Change::Drain("d".into()), Version(0))).await.unwrap();
    roster.record(&Entry::Decide(0, Decision::Beat(beat))).await.unwrap();
    let state = roster.record(&Entry::Decide(0, Decision::Release(NodeId(3)))).await.unwrap();
    assert_eq!(state.members.status(NodeId(3)), Status::Left);

    machines.at.lock().remove("a");
    machines.install("a", "d");
    machines.join("d").await.unwrap();
    let restarted = machines.new_roster();
    restarted.call_roll().await.unwrap();
    assert_eq!(restarted.sightings()["d"].answer.as_ref().unwrap().name, "a");
}

#[tokio::test(start_paused = true)]
async fn two_machines_that_claim_the_name_of_a_silent_node_stop_no_gateway() {
    let machines = Machines::founded().await;
    machines.at.lock().remove("a");
    machines.install("a", "b");
    machines.install("a", "c");
    assert_eq!(machines.address_of_the_first().await, "a");
    assert!(matches!(machines.join("b").await, Err(Error::InvalidInput(_))));
}

#[tokio::test(start_paused = true)]
async fn a_roll_succeeds_though_too_few_nodes_are_back_for_a_start_to_be_recorded() {
    let machines = Machines::founded().await;
    let mut down = std::mem::take(&mut *machines.at.lock());
    down.remove("a");
    machines.start("a", "a");
    let roster = machines.new_roster();
    let knows_start = async || {
        let state = roster.call_roll().await.unwrap();
        state.knows_start(NodeId(0), roster.sightings()["a"].answer.as_ref().unwrap().incarnation)
    };
    assert!(!knows_start().await);
    machines.at.lock().extend(down);
    assert!(knows_start().await);
}
