//! All that lies outside the processes, and that the checkers may therefore look at.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use skyweave_cluster::{Gateway, StorageNode};
use skyweave_store::memory::Memory;

use crate::Bug;
use crate::dice::Dice;
use crate::disks::Disks;
use crate::history::History;
use crate::holdups::Holdup;
use crate::ledger::Machine;
use crate::network::Network;
use crate::requests::Requests;
use crate::setup::{FIRST_LARGE_SEED, Host, LEDGER_MEMBERS, Setup};
use crate::trace::Trace;

/// There is only one thread. The locks are for the sake of traits that demand `Sync`.
pub(crate) struct World {
    pub(crate) setup: Setup,
    pub(crate) bug: Option<Bug>,
    /// Whether clients follow catalogs. Their waits make a run slower, so most runs have none.
    pub(crate) has_followers: bool,
    /// Whether clients change columns and replace batches. The other runs have fixed columns.
    pub(crate) has_revisions: bool,
    pub(crate) dice: Dice,
    pub(crate) trace: Arc<Trace>,
    pub(crate) network: Mutex<Network>,
    pub(crate) ledger: Mutex<[Machine; LEDGER_MEMBERS]>,
    pub(crate) disks: Mutex<Disks>,
    pub(crate) history: Mutex<History>,
    /// The nodes that are running, each with the disk that it was started on.
    pub(crate) nodes: Mutex<BTreeMap<usize, (Arc<StorageNode>, Memory)>>,
    pub(crate) gateways: Mutex<BTreeMap<usize, Arc<Gateway>>>,
    /// Until when each gateway may be out of touch with the ledger.
    pub(crate) troubled_until_ms: Mutex<Vec<u64>>,
    pub(crate) ambush: Mutex<Ambush>,
    pub(crate) holdup: Mutex<Holdup>,
    pub(crate) requests: Mutex<Requests>,
    /// The keys of visits that have had orders, and have not been relayed since.
    pub(crate) routed: Mutex<BTreeSet<String>>,
}

/// A fault that waits for a process to be in the middle of something, which chance seldom finds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ambush {
    None,
    /// For whoever next comes to the step with this name.
    Set(&'static str),
    Sprung(Host),
}

impl World {
    pub(crate) fn new(seed: u64, bug: Option<Bug>, trace: Arc<Trace>) -> Arc<Self> {
        let dice = Dice::new(seed);
        let setup = Setup::draw(&dice, seed >= FIRST_LARGE_SEED);
        Arc::new(Self {
            disks: Mutex::new(Disks::new(setup.nodes, bug)),
            troubled_until_ms: Mutex::new(vec![0; setup.gateways]),
            ambush: Mutex::new(Ambush::None),
            holdup: Mutex::default(),
            requests: Mutex::default(),
            routed: Mutex::default(),
            network: Mutex::default(),
            ledger: Mutex::default(),
            history: Mutex::default(),
            nodes: Mutex::default(),
            gateways: Mutex::default(),
            setup,
            bug,
            has_followers: bug.map_or(seed % 4 == 3, |bug| bug == Bug::SkipsPages),
            has_revisions: bug.is_none() && seed % 4 >= 2,
            dice,
            trace,
        })
    }

    /// Says that `host` has come to `step`, where an ambush may be waiting.
    pub(crate) fn spring(&self, step: &'static str, host: Host) {
        let mut ambush = self.ambush.lock();
        if *ambush == Ambush::Set(step) {
            *ambush = Ambush::Sprung(host);
        }
    }
}
