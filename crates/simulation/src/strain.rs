//! How much work a whole visit is when its cluster is busy, partly full, or without gateways.
//!
//! As for a [backlog](crate::backlog), each call keeps its node busy for a while, and the work is counted.

use std::sync::Arc;

use skyweave_sky::Position;

use crate::cluster::Cluster;
use crate::setup::{CLIENTS, Host};
use crate::stars::Stars;
use crate::workload::Client;
use crate::world::World;

const SENDERS: usize = 16;
const VISITS: usize = 12 * SENDERS;
const ROWS_OF_A_VISIT: usize = 4;
const FIELDS: usize = 8;

/// A cluster keeps up with a visit in each such time.
const GAP_MS: u64 = 100;

/// What a night's visits meet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strain {
    /// Nothing: they come no faster than they are stored.
    None,
    /// They all come at once.
    Burst,
    /// Half of the nodes have no room. The others are one in each rack.
    FullDisks,
    /// Half-way through, every gateway is down for two seconds.
    GatewaysRestart,
}

/// What the visits cost in all.
#[derive(Clone, Copy, Debug, Default)]
pub struct Toll {
    /// How many were stored.
    pub visits: u64,
    /// How often a gateway was sent a visit's rows.
    pub relays: u64,
    /// How many rows the nodes were sent to store.
    pub rows_sent: u64,
}

/// Plays the same visits under any `strain`.
pub(crate) fn play(world: &Arc<World>, strain: Strain) -> Toll {
    let stars = Arc::new(Stars::draw(&world.dice, world.setup.settings.tiling));
    let mut cluster = Cluster::new(world.clone());
    let client = |number| Client::new(world, Host::Client(number % CLIENTS), stars.clone());
    let senders = Vec::from_iter((0..SENDERS).map(client));
    cluster.run_for(4000);
    senders[0].begin(&mut cluster, |client| async move { client.send_references().await });
    cluster.run_for(2000);

    let send = |cluster: &mut Cluster, visit: usize| {
        let at = Position::new(20.0 + 40.0 * (visit % FIELDS) as f64, 10.0);
        let rows =
            stars.around(&world.dice, &[at.expect("a field is on the sky")], ROWS_OF_A_VISIT);
        let world = world.clone();
        senders[visit % SENDERS].begin(cluster, |client| async move {
            let is_stored = client.send_patiently(rows).await;
            world.trace.count("whole visits stored", is_stored.into());
        });
    };
    let finish = |cluster: &mut Cluster| {
        while senders.iter().any(Client::is_busy) && !world.trace.has_violation() {
            cluster.run_for(100);
        }
        let counts = world.trace.outcome().counts;
        ["whole visits stored", "batches relayed", "rows sent to nodes"]
            .map(|what| counts.get(what).copied().unwrap_or_default())
    };
    // These create the catalog, give the fields their nodes, and open each sender's links.
    for visit in 0..2 * SENDERS {
        send(&mut cluster, visit);
        cluster.run_for(5 * GAP_MS);
    }
    let before = finish(&mut cluster);

    if strain == Strain::FullDisks {
        for bay in &world.disks.lock().bays[..world.setup.racks] {
            let used_bytes = bay.disk.state().used_bytes();
            bay.disk.state().total_bytes = used_bytes;
        }
    }
    cluster.run_for(8000);
    for visit in 0..VISITS {
        if strain == Strain::GatewaysRestart && visit == VISITS / 2 {
            (0..world.setup.gateways)
                .for_each(|of| cluster.take_down(Host::Gateway(of), true, 2000));
        }
        send(&mut cluster, visit);
        if strain != Strain::Burst {
            cluster.run_for(GAP_MS);
        }
    }
    let after = finish(&mut cluster);
    let [visits, relays, rows_sent] = [0, 1, 2].map(|at| after[at] - before[at]);
    Toll { visits, relays, rows_sent }
}
