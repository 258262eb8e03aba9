//! Which processes a local cluster has, in which racks, and what that lets it promise.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use skyweave_error::{Result, invalid};

const RACKS_FOR_THE_FULL_PROMISE: usize = 5;

/// What a cluster is made with. Nodes can be added, and the rest is fixed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shape {
    /// How many storage nodes.
    pub nodes: usize,
    /// How many racks they are spread over.
    pub racks: usize,
    /// How many gateways, if not one in each of up to five racks.
    pub gateways: Option<usize>,
    /// Whether clients reach the gateways over TLS.
    pub tls: bool,
    /// Whether the HTTP pages answer without a token.
    pub anonymous_read: bool,
    /// Whether fewer than five racks will do.
    pub accepts_weaker_promise: bool,
    /// The gateways' `--relay-visits`.
    #[serde(default)]
    pub relays_visits: bool,
    /// The gateways' `--rows-per-cell`.
    pub rows_per_cell: Option<u64>,
    /// The gateways' `--margin`.
    pub margin_arcsec: Option<f64>,
    /// The gateways' `--traffic-per-cell`.
    pub traffic_per_cell: Option<u64>,
    /// The gateways' `--repair-after`. No process here waits for a machine to boot.
    pub repair_after: Duration,
    /// The gateways' `--collect-after`.
    pub collect_after_seconds: u64,
    /// The gateways' `--keep-versions`.
    pub keep_versions: Option<Duration>,
    /// Whether each process is kept to one core, by `taskset`.
    pub is_pinned: bool,
    /// The gateways' flags for what they share among users, such as `--queries=8`.
    pub limits: Option<Vec<String>>,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            nodes: RACKS_FOR_THE_FULL_PROMISE,
            racks: RACKS_FOR_THE_FULL_PROMISE,
            gateways: None,
            tls: false,
            anonymous_read: false,
            accepts_weaker_promise: false,
            relays_visits: false,
            rows_per_cell: None,
            margin_arcsec: None,
            traffic_per_cell: None,
            repair_after: Duration::from_secs(20),
            collect_after_seconds: 30,
            keep_versions: None,
            is_pinned: false,
            limits: None,
        }
    }
}

/// What a process does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It is a member of the ledger.
    Ledger,
    /// It keeps segments.
    Node,
    /// It serves clients.
    Gateway,
}

impl Role {
    /// The command that runs it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Ledger => "ledger",
            Self::Node => "node",
            Self::Gateway => "gateway",
        }
    }
}

/// One process of a cluster, running or not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    /// Its name, such as `node-3`.
    pub name: String,
    /// What it does.
    pub role: Role,
    /// Its rack's name.
    pub rack: String,
    /// Where it takes gRPC calls.
    pub address: String,
    /// Where a gateway serves HTTP, or a member of the ledger hears from the others.
    pub second_address: Option<String>,
}

impl Shape {
    pub(super) fn check(&self) -> Result<()> {
        let Self { nodes, racks, .. } = *self;
        if racks == 0 || self.gateways == Some(0) {
            return Err(invalid!("a cluster needs a rack and a gateway; ask for at least one"));
        }
        if nodes < racks {
            return Err(invalid!(
                "{nodes} nodes cannot fill {racks} racks; give more --nodes or fewer --racks"
            ));
        }
        match self.weaker_promise() {
            Some(promise) if !self.accepts_weaker_promise => Err(invalid!(
                "surviving the loss of a rack and one more machine takes \
                 {RACKS_FOR_THE_FULL_PROMISE} racks; use as many, or give --accept-weaker-promise, \
                 which means that {promise}"
            )),
            _ => Ok(()),
        }
    }

    /// What is still promised, if that is less than surviving a rack and one more machine.
    pub fn weaker_promise(&self) -> Option<&'static str> {
        match (self.count(Role::Ledger), self.nodes) {
            (1, 1) => Some("nothing is copied: losing the node's disk or the ledger's loses data"),
            (1, _) => Some(
                "data survives the loss of any one node, but not of a rack: the ledger has one \
                 member, whose death stops the cluster and whose disk cannot be replaced",
            ),
            (3, _) => Some(
                "data and queries survive the loss of any one rack, but not of one more machine \
                 as well: the ledger has three members and needs two. Ingest stops while the \
                 nodes that are left cannot hold safe copies",
            ),
            _ => None,
        }
    }

    fn count(&self, role: Role) -> usize {
        match (role, self.racks) {
            (Role::Ledger, RACKS_FOR_THE_FULL_PROMISE..) => RACKS_FOR_THE_FULL_PROMISE,
            (Role::Ledger, 3..) => 3,
            (Role::Ledger, _) => 1,
            (Role::Node, _) => self.nodes,
            (Role::Gateway, racks) => {
                self.gateways.unwrap_or(racks.min(RACKS_FOR_THE_FULL_PROMISE))
            }
        }
    }

    /// Deals each role's processes to the racks in turn.
    pub(super) fn processes(
        &self,
        mut next_address: impl FnMut() -> Result<String>,
    ) -> Result<Vec<Process>> {
        let mut processes = Vec::new();
        for role in [Role::Node, Role::Gateway, Role::Ledger] {
            for number in 0..self.count(role) {
                processes.push(Process {
                    name: format!("{}-{number}", role.name()),
                    role,
                    rack: format!("rack-{}", number % self.racks),
                    address: next_address()?,
                    second_address: (role != Role::Node).then(&mut next_address).transpose()?,
                });
            }
        }
        Ok(processes)
    }
}
