//! Machines that restart, or take one another's names and addresses.

use skyweave_ledger::{Beat, Change, Checkpoint, Decision, EmbeddedLog, Log, Stretch, Version};
use skyweave_node::StorageNode;
use skyweave_protocol::Node;
use skyweave_runtime::Workers;
use skyweave_store::memory::Memory;
use skyweave_store::{Scratch, Store};
use tempfile::TempDir;
use tokio_util::task::AbortOnDropHandle;

use super::*;
use crate::Upkeep;
use crate::service::admin::membership::examine;
use crate::upkeep::steward::Steward;
use crate::view::census::sighted;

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
        let machines = Self::unfounded();
        machines.new_roster().call_roll().await.unwrap();
        machines
    }

    fn unfounded() -> Self {
        let folder = TempDir::new().unwrap();
        let log = Arc::new(EmbeddedLog::open(&folder.path().join("ledger")).unwrap());
        let machines = Self { at: Arc::default(), disks: Mutex::default(), log, _folder: folder };
        FOUNDERS.iter().for_each(|name| machines.install(name, name));
        machines
    }

    /// Starts a node with an empty disk.
    fn install(&self, name: &str, address: &str) {
        self.disks.lock().insert(name.to_owned(), Memory::default());
        self.start(name, address);
    }

    /// Starts a node on the disk that it last had. Its first letter is its rack.
    fn start(&self, name: &str, address: &str) {
        let store = Arc::new(Store::on(Arc::new(self.disks.lock()[name].clone())).unwrap());
        let nobody: Connect = Arc::new(|_| Err(skyweave_error::Error::Unavailable("down".into())));
        let spill = Scratch::in_memory();
        let node =
            StorageNode::new(name, &name[..1], store, spill, Workers::inline(), nobody, None);
        self.at.lock().insert(address.to_owned(), node);
    }

    /// That of a gateway that has just started.
    fn new_roster(&self) -> Roster {
        self.roster_cut_off_from(&[])
    }

    fn roster_cut_off_from(&self, cut: &'static [&str]) -> Roster {
        self.roster_on(self.log.clone(), cut)
    }

    fn roster_on(&self, log: Arc<dyn Log>, cut: &'static [&str]) -> Roster {
        let at = self.at.clone();
        let connect: Connect = Arc::new(move |address| {
            let node = at.lock().get(address).cloned().map(|node| node as Arc<dyn Node>);
            node.filter(|_| !cut.contains(&address))
                .ok_or_else(|| Error::Unavailable("down".into()))
        });
        Roster::new(Ledger::new(log), connect, FOUNDERS.map(String::from).into())
    }

    /// Runs a process that stands by to be the steward, and that has lost its links to some nodes.
    async fn stand_by(&self, name: &str, cut: &'static [&str]) -> AbortOnDropHandle<()> {
        let roster = Arc::new(self.roster_cut_off_from(cut));
        roster.call_roll().await.unwrap();
        roster.has_heard_enough.store(true, std::sync::atomic::Ordering::SeqCst);
        let upkeep = Upkeep { collect_after: Duration::from_secs(12), ..Upkeep::default() };
        let (workers, tiling) = (Workers::inline(), Default::default());
        let steward = Steward {
            name: name.into(),
            roster: roster.clone(),
            keys: Arc::new(crate::view::keys::Keys::new(roster.clone())),
            workers,
            upkeep,
            tiling,
        };
        AbortOnDropHandle::new(tokio::spawn(async move {
            let is_in_office = Default::default();
            let steward = steward.stand_by(|| true, &is_in_office);
            tokio::join!(roster.follow(), roster.make_rounds("any"), steward);
        }))
    }

    async fn join(&self, address: &str) -> Result<State> {
        self.new_roster().welcome(&address.to_owned()).await
    }

    async fn address_of_the_first(&self) -> String {
        self.new_roster().call_roll().await.unwrap().members.get(NodeId(0)).address.clone()
    }
}

/// A log in which a rival founds the cluster after it has been looked at so many times.
struct Overtaken {
    log: Arc<EmbeddedLog>,
    rival: Roster,
    looks_left: Mutex<i32>,
}

#[async_trait::async_trait]
impl Log for Overtaken {
    async fn append(&self, entry: Vec<u8>) -> Result<Position, WriteError> {
        self.log.append(entry).await
    }

    async fn pin(&self) -> Result<Position> {
        *self.looks_left.lock() -= 1;
        if *self.looks_left.lock() == -1 {
            self.rival.call_roll().await?;
        }
        self.log.pin().await
    }

    async fn read(&self, after: Position, through: Position) -> Result<Stretch> {
        self.log.read(after, through).await
    }

    async fn fold(&self, checkpoint: Checkpoint) -> Result<()> {
        self.log.fold(checkpoint).await
    }

    async fn absent_members(&self) -> Vec<String> {
        Vec::new()
    }
}

#[tokio::test(start_paused = true)]
async fn a_process_joins_the_cluster_that_another_founds_just_before_it() {
    for looks in 0..6 {
        let machines = Machines::unfounded();
        let (log, rival) = (machines.log.clone(), machines.new_roster());
        let log = Arc::new(Overtaken { log, rival, looks_left: Mutex::new(looks) });
        let state = machines.roster_on(log, &[]).call_roll().await.unwrap();
        assert_eq!(state.members.iter().len(), FOUNDERS.len());
    }
}

/// A log whose members have made a cold start, of which its reader hears only when they refuse an entry.
struct Restarted {
    log: Arc<EmbeddedLog>,
    run: Mutex<Run>,
    heard: Mutex<Run>,
}

#[async_trait::async_trait]
impl Log for Restarted {
    async fn append(&self, entry: Vec<u8>) -> Result<Position, WriteError> {
        self.log.append(entry).await
    }

    fn run(&self) -> Run {
        *self.heard.lock()
    }

    async fn append_in(&self, run: Option<Run>, entry: Vec<u8>) -> Result<Position, WriteError> {
        *self.heard.lock() = *self.run.lock();
        match run.is_none_or(|run| run.is(self.run())) {
            true => self.append(entry).await,
            false => Err(WriteError::Refused(Error::unavailable("another run"))),
        }
    }

    async fn pin(&self) -> Result<Position> {
        self.log.pin().await
    }

    async fn read(&self, after: Position, through: Position) -> Result<Stretch> {
        self.log.read(after, through).await
    }

    async fn fold(&self, checkpoint: Checkpoint) -> Result<()> {
        self.log.fold(checkpoint).await
    }

    async fn absent_members(&self) -> Vec<String> {
        Vec::new()
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_cold_start_the_nodes_are_asked_again_however_lately_they_answered() {
    for lost_entries in [0, 3] {
        let machines = Machines::founded().await;
        let (log, (run, heard)) = (machines.log.clone(), Default::default());
        let log = Arc::new(Restarted { log, run, heard });
        let sleeper = machines.roster_on(log.clone(), &[]);
        let mut state = sleeper.call_roll().await.unwrap();
        let (head, drain) = (state.position, Entry::change(Change::Drain("d".into()), Version(0)));

        state.position.0 += lost_entries;
        machines.new_roster().greet("a", state.cluster.unwrap(), &state, false).await.unwrap();
        *log.run.lock() = postcard::from_bytes(&[2, 9, 0]).unwrap();
        let is_taken = sleeper.propose(&drain).await.is_ok();
        assert_eq!([is_taken, log.pin().await.unwrap() > head], [lost_entries == 0; 2]);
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
async fn a_join_greets_only_its_node_and_a_namesake() {
    let machines = Machines::founded().await;
    let roster = machines.new_roster();
    roster.call_roll().await.unwrap();
    for (name, address, greeted) in [("e", "e", &["e"][..]), ("a", "twin", &["a", "twin"])] {
        machines.install(name, address);
        sleep(ROUND).await;
        let began = Instant::now();
        assert_eq!(roster.welcome(&address.to_owned()).await.is_ok(), greeted.len() == 1);
        let mut sightings = roster.sightings();
        sightings.retain(|_, last| last.began >= began);
        assert_eq!(Vec::from_iter(sightings.keys()), greeted);
    }
}

#[tokio::test(start_paused = true)]
async fn of_two_running_machines_at_one_address_the_later_disk_soon_stays() {
    let machines = Machines::founded().await;
    let finds = async |node: &Arc<StorageNode>| {
        machines.at.lock().insert("a".into(), node.clone());
        machines.new_roster().call_roll().await.unwrap().members.holder(NodeId(0)).generation
    };
    machines.start("a", "a");
    let (old, old_disk) = (machines.at.lock()["a"].clone(), machines.disks.lock()["a"].clone());
    assert_eq!(finds(&old).await, 0);
    machines.install("a", "a");
    let (new, mut generations) = (machines.at.lock()["a"].clone(), Vec::new());
    for found in [&new, &old].repeat(4) {
        generations.push(finds(found).await);
    }
    assert_eq!(generations, [1, 0, 1, 0, 1, 1, 1, 1]);

    machines.disks.lock().insert("a".into(), old_disk);
    machines.start("a", "a");
    let restarted = machines.at.lock()["a"].clone();
    assert_eq!(finds(&restarted).await, 0, "the disk has been mounted again");
}

#[tokio::test(start_paused = true)]
async fn a_wiped_machine_takes_its_name_back_only_by_a_join() {
    let machines = Machines::founded().await;
    machines.at.lock().remove("a");
    machines.install("a", "new");
    machines.join("new").await.unwrap();

    machines.install("a", "a");
    machines.at.lock().remove("new");
    assert_eq!(machines.address_of_the_first().await, "new", "while its replacement restarts");
    machines.join("a").await.unwrap();
    assert_eq!(machines.address_of_the_first().await, "a");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_joined_elsewhere_with_its_disk_goes_back_only_by_a_join() {
    let machines = Machines::founded().await;
    machines.at.lock().remove("a");
    machines.start("a", "new");
    let state = machines.join("new").await.unwrap();
    let serve = Entry::change(Change::Serve("a".into()), state.version());
    machines.new_roster().record(&serve).await.unwrap();

    machines.start("a", "a");
    machines.at.lock().remove("new");
    assert_eq!(machines.address_of_the_first().await, "new", "while its new machine restarts");
    machines.join("a").await.unwrap();
    assert_eq!(machines.address_of_the_first().await, "a");
}

#[tokio::test(start_paused = true)]
async fn a_node_at_the_address_of_one_that_has_left_is_greeted() {
    let machines = Machines::founded().await;
    let (roster, beat) = (machines.new_roster(), Beat { seconds: 1, ..Beat::default() });
    roster.record(&Entry::change(Change::Drain("d".into()), Version(0))).await.unwrap();
    roster.record(&Entry::decide(0, Decision::Beat(beat))).await.unwrap();
    let state = roster.record(&Entry::decide(0, Decision::Release(NodeId(3)))).await.unwrap();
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
    let copied = machines.at.lock().remove("a").unwrap();
    machines.at.lock().extend(["b", "c"].map(|address| (address.into(), copied.clone())));
    assert_eq!(machines.address_of_the_first().await, "a", "with copies of its disk");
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

#[tokio::test(start_paused = true)]
async fn a_node_is_not_taken_for_the_one_whose_address_and_disk_id_it_has() {
    let machines = Machines::founded().await;
    let roster = machines.new_roster();
    let member = roster.call_roll().await.unwrap().members.get(NodeId(0)).clone();
    let twin = Member { name: "twin".into(), ..member.clone() };
    let is_sighted = |member| sighted(&member, Status::Serving, &roster.sightings()).is_ok();
    assert_eq!([member, twin].map(is_sighted), [true, false]);
}

#[tokio::test(start_paused = true)]
async fn health_does_not_call_a_node_silent_for_its_dead_twin() {
    let machines = Machines::founded().await;
    let disk = machines.disks.lock()["a"].fork();
    disk.state().names.retain(|name, _| !name.starts_with("cluster-"));
    machines.disks.lock().insert("a2".into(), disk);
    machines.start("a2", "a");
    machines.join("a").await.unwrap();
    let roster = machines.new_roster();
    roster.call_roll().await.unwrap();
    let health = examine(&roster, &Workers::inline(), Upkeep::default()).await.unwrap();
    assert_eq!((health.nodes.len(), health.is_healthy()), (5, true));
    let silent = health.nodes.iter().filter(|node| node.trouble.is_some());
    assert_eq!(Vec::from_iter(silent.map(|node| &node.member.name[..])), ["a"]);
}

#[tokio::test(start_paused = true)]
async fn a_steward_that_reaches_few_nodes_gives_way_but_only_to_one_that_reaches_most() {
    let (machines, most) = (Machines::founded().await, &["b", "c", "d"]);
    let term_after = async |seconds| {
        sleep(Duration::from_secs(seconds)).await;
        let term = Ledger::new(machines.log.clone()).latest().await.unwrap().term;
        (term.number, term.steward.unwrap())
    };
    let first = machines.stand_by("first", most).await;
    assert_eq!(term_after(5).await, (1, "first".into()));
    let _second = machines.stand_by("second", most).await;
    assert_eq!(term_after(60).await, (1, "first".into()));
    drop(first);
    assert_eq!(term_after(30).await, (2, "second".into()));
    let _sound = machines.stand_by("sound", &[]).await;
    assert_eq!(term_after(30).await, (3, "sound".into()));
}

#[tokio::test(start_paused = true)]
async fn a_process_is_badly_placed_while_the_last_copies_of_a_segment_are_out_of_its_reach() {
    let machines = Machines::founded().await;
    let (roster, silent) = (machines.new_roster(), machines.at.lock().remove("d").unwrap());
    roster.call_roll().await.unwrap();
    assert!(roster.is_well_placed());
    roster.note_out_of_reach([NodeId(3)].into());
    assert!(!roster.is_well_placed());
    machines.at.lock().insert("d".into(), silent);
    roster.call_roll().await.unwrap();
    assert!(roster.is_well_placed());
}

#[tokio::test(start_paused = true)]
async fn one_node_in_each_of_half_the_racks_is_not_most_nodes() {
    let machines = Machines::founded().await;
    for name in ["a2", "b2", "c2", "d2"] {
        machines.install(name, name);
        machines.join(name).await.unwrap();
    }
    let reaches_most = async |cut| {
        let roster = machines.roster_cut_off_from(cut);
        roster.call_roll().await.unwrap();
        roster.reaches_most_nodes()
    };
    assert!(reaches_most(&["a", "a2", "b"]).await);
    assert!(!reaches_most(&["a", "a2", "b", "b2", "c", "d"]).await);
}
