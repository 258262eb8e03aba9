//! All that lies outside the processes, and that the checkers may therefore look at.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use skyweave_gateway::Gateway;
use skyweave_node::StorageNode;
use skyweave_sky::Radius;
use skyweave_store::memory::Memory;

use crate::dice::Dice;
use crate::disks::Disks;
use crate::history::{History, Parcel};
use crate::holdups::Holdup;
use crate::ledger::Machine;
use crate::network::Network;
use crate::requests::Requests;
use crate::setup::{
    FIRST_LARGE_SEED, Host, LEDGER_MEMBERS, SEEDS_SHORT_OF_RACKS, SEEDS_WITH_A_WRONG_RACK,
    SEEDS_WITH_OBJECTS, SEEDS_WITH_OVERTAKING, SEEDS_WITH_RETENTION, SEEDS_WITH_SURVEYS,
    SEEDS_WITH_TURNS, SEEDS_WITH_WITHDRAWALS, Scenario, Setup,
};
use crate::trace::Trace;
use crate::{Bug, Night};

/// There is only one thread. The locks are for the sake of traits that demand `Sync`.
pub(crate) struct World {
    pub(crate) setup: Setup,
    pub(crate) bug: Option<Bug>,
    /// Whether clients follow catalogs. Their waits make a run slower, so most runs have none.
    pub(crate) has_followers: bool,
    /// Whether clients change columns and replace batches. The other runs have fixed columns.
    pub(crate) has_revisions: bool,
    /// Whether clients set retentions, and ask which version a time stands for.
    pub(crate) has_retention: bool,
    /// Whose clock is wrong, and whether it is ahead.
    pub(crate) wrong_clock: Option<(Host, bool)>,
    /// Whether all the clocks in its rack are wrong with it, as if they were those of one machine.
    pub(crate) has_wrong_rack: bool,
    /// Whether clients withdraw and upsert rows.
    pub(crate) has_withdrawals: bool,
    /// Whether the objects of "night" move, and clients change them.
    pub(crate) has_survey: bool,
    /// Whether the batches of "night" and "scratch" ask for objects.
    has_objects: bool,
    /// Whether a visit's handover is sometimes late. It is not where visits' waits are measured.
    pub(crate) has_late_handovers: bool,
    /// Whether other entries may void one that is held up.
    pub(crate) has_overtaking: bool,
    /// Whether entries that found objects are late.
    pub(crate) has_late_objects: bool,
    /// If set, a node serves one call at a time, and is busy until then. Senders keep to patches too.
    pub(crate) busy_until_ms: Option<Mutex<Vec<u64>>>,
    /// Whether each gateway turns away every patch that it may. Work takes no time here, so none is ever busy.
    pub(crate) turns_patches_away: bool,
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
        let mut setup = Setup::draw(&dice, seed >= FIRST_LARGE_SEED);
        if bug == Some(Bug::ForgetsNewestLog) {
            // It is planted in the nodes, which match a batch with the tail only if its gateway has no room.
            setup.settings.limits.tail_bytes = 0;
        } else if bug == Some(Bug::ForgetsHighestPosition) {
            setup.scenario = Scenario::Rollback;
        } else if bug == Some(Bug::AssumesWeakerPromise) || SEEDS_SHORT_OF_RACKS.contains(&seed) {
            setup = setup.short_of_racks();
        } else if SEEDS_WITH_OVERTAKING.contains(&seed) {
            setup.scenario = Scenario::Storm;
        }
        let of_objects = [Bug::TrustsOldObjects, Bug::ShowsObjectNumbers];
        let of_revisions = [Bug::KeepsReplaced, Bug::TrustsOldColumns];
        let has_wrong_rack = SEEDS_WITH_A_WRONG_RACK.contains(&seed);
        let has_survey = SEEDS_WITH_SURVEYS.contains(&seed);
        Arc::new(Self {
            has_survey,
            has_followers: bug.map_or(seed % 4 == 3, |bug| bug == Bug::SkipsPages),
            has_revisions: bug.map_or(seed % 4 >= 2, |bug| of_revisions.contains(&bug)),
            has_withdrawals: SEEDS_WITH_WITHDRAWALS.contains(&seed)
                || (has_survey && seed.is_multiple_of(2)),
            has_objects: SEEDS_WITH_OBJECTS.contains(&seed)
                || has_survey
                || (SEEDS_WITH_WITHDRAWALS.contains(&seed) && seed.is_multiple_of(3))
                || bug.is_some_and(|bug| of_objects.contains(&bug)),
            has_wrong_rack,
            has_retention: SEEDS_WITH_RETENTION.contains(&seed)
                || has_wrong_rack
                || (SEEDS_WITH_WITHDRAWALS.contains(&seed) && seed % 5 == 1),
            wrong_clock: Some((
                [Host::Gateway(0), Host::Gateway(1), Host::Node(0)][(seed % 3) as usize],
                seed % 5 < 3,
            )),
            has_late_handovers: true,
            has_overtaking: SEEDS_WITH_OVERTAKING.contains(&seed),
            has_late_objects: SEEDS_WITH_TURNS.contains(&seed)
                || (has_survey && seed.is_multiple_of(5)),
            ..Self::plain(setup, dice, bug, trace)
        })
    }

    pub(crate) fn at_peak(seed: u64, night: Night, trace: Arc<Trace>) -> Arc<Self> {
        let plain = Self::plain(Setup::at_peak(), Dice::new(seed), None, trace);
        Arc::new(Self { has_objects: night == Night::Camera, ..plain })
    }

    /// The same for a camera, with nodes that can fall behind.
    pub(crate) fn of_limited_capacity(seed: u64, trace: Arc<Trace>) -> Arc<Self> {
        let plain = Self::plain(Setup::at_peak(), Dice::new(seed), None, trace);
        let busy_until_ms = Some(vec![0; plain.setup.nodes].into());
        Arc::new(Self { has_objects: true, busy_until_ms, ..plain })
    }

    /// The same without objects, so that visits go straight to the nodes.
    pub(crate) fn for_whole_visits(seed: u64, trace: Arc<Trace>) -> Arc<Self> {
        let world = Arc::into_inner(Self::of_limited_capacity(seed, trace));
        Arc::new(Self { has_objects: false, ..world.expect("it has only just been made") })
    }

    /// For a camera again, with gateways that each take themselves for the busiest.
    pub(crate) fn of_busy_gateways(seed: u64, trace: Arc<Trace>) -> Arc<Self> {
        let world = Arc::into_inner(Self::of_limited_capacity(seed, trace));
        Arc::new(Self { turns_patches_away: true, ..world.expect("it has only just been made") })
    }

    fn plain(setup: Setup, dice: Dice, bug: Option<Bug>, trace: Arc<Trace>) -> Self {
        Self {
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
            has_followers: false,
            has_revisions: false,
            has_retention: false,
            wrong_clock: None,
            has_wrong_rack: false,
            has_withdrawals: false,
            has_survey: false,
            has_objects: false,
            has_late_handovers: false,
            has_overtaking: false,
            has_late_objects: false,
            busy_until_ms: None,
            turns_patches_away: false,
            dice,
            trace,
        }
    }

    pub(crate) fn has_objects_in(&self, catalog: &str) -> bool {
        self.has_objects && ["night", "scratch"].contains(&catalog)
    }

    pub(crate) fn is_survey(&self, catalog: &str) -> bool {
        self.has_survey && catalog == crate::checkers::surveys::SURVEY
    }

    /// The radius with which `parcel` asks for objects. That of a large one is wider than the margin.
    pub(crate) fn association_radius(&self, parcel: &Parcel) -> Option<Radius> {
        let margins = if parcel.rows.len() > 32 { 1.2 } else { 0.5 };
        let radius =
            Radius::from_arcsec(margins * self.setup.settings.tiling.margin.angle().arcsec());
        radius.ok().filter(|_| self.has_objects_in(&parcel.catalog))
    }

    /// The place of a member that takes itself for the ledger's leader.
    pub(crate) fn leader(&self) -> Option<usize> {
        let leads = |place: &usize| {
            let member = self.ledger.lock()[*place].member.clone();
            member.and_then(|member| member.status()).is_some_and(|status| status.is_leader())
        };
        (0..LEDGER_MEMBERS).find(leads)
    }

    /// Says that `host` has come to `step`, where an ambush may be waiting.
    pub(crate) fn spring(&self, step: &'static str, host: Host) {
        let mut ambush = self.ambush.lock();
        if *ambush == Ambush::Set(step) {
            *ambush = Ambush::Sprung(host);
        }
    }
}
