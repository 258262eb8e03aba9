//! How much work a camera's batch is when it is one of a backlog.
//!
//! Here each call keeps its node busy for a while, so the cluster can fall behind. The work is
//! counted and not timed, so it is the same on every machine.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_sky::Position;

use crate::cluster::Cluster;
use crate::setup::{CLIENTS, Host};
use crate::stars::Stars;
use crate::workload::Client;
use crate::world::World;

const DETECTORS: usize = 48;

/// The camera goes round these. They are more than the gateways, so some share one.
const FIELDS: usize = 8;

const CALL_MS: u64 = 40;

/// A cluster keeps up with a visit in each such time.
const GAP_MS: u64 = 700;

/// What a batch cost on average.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    /// The calls to gateways, with pings and further attempts. One attempt is two calls here.
    pub gateway_calls: f64,
    /// Its share of the calls to nodes, and of the ledger's entries for groups.
    pub calls: f64,
    /// The longest wait of a batch that was sent when it was taken.
    pub longest_live_wait_ms: u64,
    /// How long the last batch of the backlog waited.
    pub longest_wait_ms: u64,
}

/// Counts a call of this `name` to a `node`, and says how long that will take to have served it.
pub(crate) fn wait_for_node(world: &World, node: usize, name: &str) -> Option<Duration> {
    let is_work = !["ping", "greet", "stock", "sweep"].contains(&name);
    let until_ms = &mut world.busy_until_ms.as_ref().filter(|_| is_work)?.lock()[node];
    world.trace.count("calls that took time", 1);
    let now_ms = world.trace.now_ms();
    *until_ms = now_ms.max(*until_ms) + CALL_MS;
    Some(Duration::from_millis(*until_ms - now_ms))
}

/// Plays so many `visits` of a backlog, if it `is_backlog`, and then a round of live ones. Otherwise all are live.
pub(crate) fn play(world: &Arc<World>, visits: usize, is_backlog: bool) -> Work {
    let stars = Arc::new(Stars::draw(&world.dice, world.setup.settings.tiling));
    let mut cluster = Cluster::new(world.clone());
    let client = |number| Client::new(world, Host::Client(number % CLIENTS), stars.clone());
    let detectors = Vec::from_iter((0..DETECTORS).map(client));
    cluster.run_for(4000);
    detectors[0].begin(&mut cluster, |client| async move { client.send_references().await });
    cluster.run_for(2000);

    let send = |cluster: &mut Cluster, visit: usize, longest_ms: &Arc<Mutex<u64>>| {
        for (number, detector) in detectors.iter().enumerate() {
            let ra_deg = 20.0 + 40.0 * (visit % FIELDS) as f64 + 0.02 * (number % 8) as f64;
            let at = Position::new(ra_deg, 10.0 + 0.02 * (number / 8) as f64);
            let rows = stars.around(&world.dice, &[at.expect("a field is on the sky")], 1);
            let (world, longest_ms, due_ms) = (world.clone(), longest_ms.clone(), cluster.now_ms());
            detector.begin(cluster, |client| async move {
                let is_stored = client.send_patiently(rows).await;
                let wait_ms = if is_stored { world.trace.now_ms() - due_ms } else { u64::MAX };
                let longest_ms = &mut *longest_ms.lock();
                *longest_ms = wait_ms.max(*longest_ms);
            });
        }
    };
    let finish = |cluster: &mut Cluster| {
        while detectors.iter().any(Client::is_busy) && !world.trace.has_violation() {
            cluster.run_for(100);
        }
        // The last log segments are flushed.
        cluster.run_for(8000);
        let counts = world.trace.outcome().counts;
        let count = |what| counts.get(what).copied().unwrap_or_default();
        let entries = ["groups", "groups void", "associations", "associations void"].map(count);
        [count("calls to gateways"), count("calls that took time") + entries.iter().sum::<u64>()]
    };
    // The first visit creates the catalog.
    send(&mut cluster, 0, &Arc::default());
    let before = finish(&mut cluster);

    let (live, late) = (Arc::default(), Arc::default());
    for visit in 0..visits + FIELDS {
        let is_live = !is_backlog || visit >= visits;
        if is_live {
            cluster.run_for(GAP_MS);
        }
        send(&mut cluster, visit, if is_live { &live } else { &late });
    }
    let after = finish(&mut cluster);
    let each = |at: usize| (after[at] - before[at]) as f64 / ((visits + FIELDS) * DETECTORS) as f64;
    let [longest_live_wait_ms, longest_wait_ms] = [live, late].map(|longest_ms| *longest_ms.lock());
    Work { gateway_calls: each(0), calls: each(1), longest_live_wait_ms, longest_wait_ms }
}
