//! What a seed decides before anything runs: the cluster, its settings, and what it is in for.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use skyweave_gateway::{DirectRoute, Limits, Settings, Upkeep};
use skyweave_protocol::Seal;
use skyweave_sky::{Radius, TilingPolicy};

use crate::dice::Dice;

pub(crate) const LEDGER_MEMBERS: usize = 5;
pub(crate) const CLIENTS: usize = 2;

/// From this seed on, clusters are greeted in turns, and have two pods or are one node short.
pub const FIRST_LARGE_SEED: u64 = 1_000_000;

/// With these seeds, two of the catalogs have objects.
pub const SEEDS_WITH_OBJECTS: Range<u64> = 500_000..FIRST_LARGE_SEED;

/// With these too, and their entries are late, so that groups keep losing and join the queue.
pub const SEEDS_WITH_TURNS: Range<u64> = 900_000..FIRST_LARGE_SEED;

/// With these seeds, clients also withdraw and upsert rows. Every third has objects too.
pub const SEEDS_WITH_WITHDRAWALS: Range<u64> = 400_000..450_000;

/// With these seeds, the objects of "night" move, and clients seed, upsert, merge and withdraw them.
/// With every second, they change rows too, and with every fifth their entries are late.
pub const SEEDS_WITH_SURVEYS: Range<u64> = 450_000..480_000;

/// With these seeds, an entry is always held up, and filings and resent batches may overtake it.
pub const SEEDS_WITH_OVERTAKING: Range<u64> = 498_000..SEEDS_SHORT_OF_RACKS.start;

/// In these, catalogs keep their batches for some seconds only.
pub const SEEDS_WITH_RETENTION: Range<u64> = 480_000..490_000;

/// In these too. All the clocks of one rack are wrong, its gateway's included, and that rack is often cut off.
pub const SEEDS_WITH_A_WRONG_RACK: Range<u64> = 490_000..495_000;

/// With these seeds, a cluster has fewer than five racks, and nobody has accepted that.
pub const SEEDS_SHORT_OF_RACKS: Range<u64> = 499_000..SEEDS_WITH_OBJECTS.start;

/// A machine. Each runs one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Host {
    Node(usize),
    Gateway(usize),
    Member(usize),
    Client(usize),
}

impl fmt::Display for Host {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(number) => write!(out, "node{number}"),
            Self::Gateway(number) => write!(out, "gateway{number}"),
            Self::Member(number) => write!(out, "member{number}"),
            Self::Client(number) => write!(out, "client{number}"),
        }
    }
}

/// The number of the node that has this name or address.
pub(crate) fn node_called(name: &str) -> usize {
    name.trim_start_matches("node").parse().expect("only nodes have addresses")
}

/// Which faults a run has, and so how much is demanded of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Scenario {
    /// None, so that no query may fail.
    Calm,
    /// One node at a time is briefly down, which must move nothing.
    Blips,
    /// Any, but disks lose no more than a rack and a node before they are whole again.
    Storm,
    /// Any at all. Rows may be lost, but no answer may be wrong or silently short.
    Ruin,
    /// The whole ledger goes back to an earlier copy, and the cluster must stop.
    Rollback,
    /// None, but there are too few racks for the promise, and the cluster must take no batch.
    ShortOfRacks,
}

#[derive(Debug)]
pub(crate) struct Setup {
    pub(crate) scenario: Scenario,
    pub(crate) racks: usize,
    /// The last of them, beyond those that the settings name, wait to be joined.
    pub(crate) nodes: usize,
    pub(crate) gateways: usize,
    pub(crate) settings: Settings,
    pub(crate) working_ms: u64,
    /// Whether timers are as exact, and elections as quick, as real ones. That makes a run slow.
    pub(crate) is_punctual: bool,
}

impl Setup {
    pub(crate) fn draw(dice: &Dice, is_large: bool) -> Self {
        let scenario = match dice.within(0..20) {
            0 => Scenario::Calm,
            1 => Scenario::Blips,
            2 => Scenario::Rollback,
            3..6 => Scenario::Ruin,
            _ => Scenario::Storm,
        };
        let racks = dice.within(3..6);
        let founders = dice.within(if is_large { 39..41 } else { racks..9 });
        let seconds = |choices: &[u64]| Duration::from_secs(dice.pick(choices));
        let upkeep = Upkeep {
            repair_after: seconds(if scenario == Scenario::Blips { &[24] } else { &[2, 5, 12] }),
            collect_after: seconds(&[6, 6, 12]),
            keep_versions: seconds(&[3, 20, 10_000]),
            traffic_per_cell: dice.pick(&[10, 50, u64::MAX]),
            least_fold_bytes: dice.pick(&[2_000, 20_000]),
            flush_after: seconds(&[0, 2, 8]),
            unfiled_batches: dice.pick(&[1, 1, 2, 4]),
            most_hashes_per_file: dice.pick(&[4, 30]),
            // Stores are crowded from the start, from some time on, or never.
            most_fine_segments: [0, 1000, usize::MAX][founders % 3],
            ..Upkeep::default()
        };
        let tiling = TilingPolicy {
            rows_per_cell: dice.pick(&[40, 120, 400]),
            shallowest_order: 0,
            margin: Radius::from_arcsec(dice.pick(&[2.0, 10.0])).expect("a margin is a radius"),
        };
        let is_cramped = scenario == Scenario::Storm && dice.one_in(8);
        let roomy = Limits {
            least_request_cost: dice.pick(&[1, 100, 100_000]),
            least_stored_bytes: dice.pick(&[1, 20, 300, 64 << 10]),
            most_grouped_rows: dice.pick(&[0, 20, 1000, 1000]),
            ..Limits::default()
        };
        let cramped = Limits { queries: 9, answer_memory_bytes: 1, reply_bytes: 500, ..roomy };
        let settings = Settings {
            name: String::new(),
            nodes: (0..founders).map(|number| Host::Node(number).to_string()).collect(),
            tiling,
            upkeep,
            most_batches: if is_cramped { 3 } else { 256 },
            limits: if is_cramped { cramped } else { roomy },
            accepts_weaker_promise: true,
            direct: (!dice.one_in(5)).then(|| DirectRoute {
                seal: Seal::new(b"simulated"),
                authority_pem: Vec::new().into(),
            }),
        };
        let latecomers = dice.within(if is_large { 3..8 } else { 0..3 });
        let (nodes, gateways) = (founders + latecomers, dice.within(2..4));
        let working_ms = dice.within(40_000..70_000);
        Self { scenario, racks, nodes, gateways, settings, working_ms, is_punctual: false }
    }

    /// The same cluster in at most four racks, with nobody to accept the weaker promise.
    pub(crate) fn short_of_racks(mut self) -> Self {
        self.settings.accepts_weaker_promise = false;
        Self { scenario: Scenario::ShortOfRacks, racks: self.racks.min(4), ..self }
    }

    /// Five racks, each with two nodes, a gateway and a member, and the usual settings.
    pub(crate) fn at_peak() -> Self {
        let (scenario, racks, nodes) = (Scenario::Storm, LEDGER_MEMBERS, 2 * LEDGER_MEMBERS);
        let settings = Settings {
            name: String::new(),
            nodes: (0..nodes).map(|number| Host::Node(number).to_string()).collect(),
            tiling: TilingPolicy { rows_per_cell: 120, ..TilingPolicy::default() },
            upkeep: Upkeep { unfiled_batches: 64, ..Upkeep::default() },
            most_batches: 256,
            limits: Limits::default(),
            accepts_weaker_promise: false,
            direct: Some(DirectRoute {
                seal: Seal::new(b"simulated"),
                authority_pem: Vec::new().into(),
            }),
        };
        Self { scenario, racks, nodes, gateways: racks, settings, working_ms: 0, is_punctual: true }
    }

    /// Every machine but the clients.
    pub(crate) fn servers(&self) -> Vec<Host> {
        let (nodes, gateways) = (0..self.nodes, 0..self.gateways);
        let ours = nodes.map(Host::Node).chain(gateways.map(Host::Gateway));
        ours.chain((0..LEDGER_MEMBERS).map(Host::Member)).collect()
    }

    pub(crate) fn rack(&self, host: Host) -> usize {
        let (Host::Node(number)
        | Host::Gateway(number)
        | Host::Member(number)
        | Host::Client(number)) = host;
        number % self.racks
    }

    pub(crate) fn lease_ms(&self) -> u64 {
        self.settings.upkeep.collect_after.as_millis() as u64
    }
}
