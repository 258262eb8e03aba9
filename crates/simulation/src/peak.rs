//! How long visits wait when one blow strikes a cluster in the midst of a night.
//!
//! Work takes no time here. So the waits show just what timeouts, elections and round trips add up
//! to, and they are the same on a busy machine as on an idle one.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::cluster::Cluster;
use crate::setup::{CLIENTS, Host, LEDGER_MEMBERS, node_called};
use crate::stars::Stars;
use crate::workload::Client;
use crate::world::World;

const BEFORE_THE_BLOW_MS: u64 = 4000;
const AFTER_THE_BLOW_MS: u64 = 8000;

/// A gateway that has been paused for this long is out of touch, and must greet every node again.
const LONG_PAUSE_MS: u64 = 11_000;

/// A starved process runs only once in this time, so it still answers every ping soon enough.
const STARVED_PERIOD_MS: u64 = 150;

const FOR_EVER_MS: u64 = 1_000_000;

/// Who is sending.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Night {
    /// Four senders take 28 visits a second straight to the nodes.
    WholeVisits,
    /// Twelve detectors send their parts of six visits a second, in groups and with objects.
    Camera,
}

/// What goes wrong. The rack is that of the ledger's leader, and has a gateway and two nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Blow {
    /// Nothing does.
    None,
    /// Its processes are killed.
    RackDies,
    /// They are paused, so no connection is reset.
    RackFallsSilent,
    /// So is a node of another rack.
    RackAndNodeFallSilent,
    /// It hears everybody, but no other server hears it.
    RackIsNotHeard,
    /// One in twenty of its messages has to be sent again.
    RackLosesPackets,
    /// One node is paused.
    NodePauses,
    /// One node takes four seconds to store any rows. It is a holder of a log segment, if there is any.
    SyncsAreSlow,
    /// Only the ledger's leader is paused.
    LeaderPauses,
    /// A gateway hardly gets its core.
    GatewayStarves,
    /// A gateway goes on after a long pause, while the rest of its rack stays silent.
    GatewayResumes,
    /// Three gateways of five answer their clients, but cannot reach the ledger.
    GatewaysLoseTheLedger,
}

/// The wait of each visit that was due after the blow. A camera's is that of its slowest detector.
pub(crate) fn play(world: &Arc<World>, night: Night, blow: Blow) -> Vec<u64> {
    let (dice, stars) = (&world.dice, Stars::draw(&world.dice, world.setup.settings.tiling));
    let (senders, parts, gap_ms) = if night == Night::Camera { (12, 12, 160) } else { (4, 1, 36) };
    let (stars, mut cluster) = (Arc::new(stars), Cluster::new(world.clone()));
    let client = |number| Client::new(world, Host::Client(number % CLIENTS), stars.clone());
    let clients = Vec::from_iter((0..senders).map(client));
    cluster.run_for(4000);
    clients[0].begin(&mut cluster, |client| async move { client.send_references().await });
    cluster.run_for(1000);

    let pause_ms = if blow == Blow::GatewayResumes { LONG_PAUSE_MS } else { 0 };
    let [before, after] =
        [BEFORE_THE_BLOW_MS, AFTER_THE_BLOW_MS + pause_ms].map(|ms| (ms / gap_ms) as usize);
    let waits_ms = Arc::new(Mutex::new(vec![0; before + after]));
    for visit in 0..before + after {
        if visit == before {
            strike(&mut cluster, blow);
        }
        for part in 0..parts {
            let (world, waits_ms, due_ms) = (world.clone(), waits_ms.clone(), cluster.now_ms());
            let rows = match night {
                Night::WholeVisits => stars.visit(dice, 8),
                Night::Camera => stars.of_detector(dice, visit % 4 * parts + part),
            };
            clients[(visit * parts + part) % senders].begin(&mut cluster, |client| async move {
                let is_stored = client.send_patiently(rows).await;
                let wait_ms = if is_stored { world.trace.now_ms() - due_ms } else { u64::MAX };
                let longest_ms = &mut waits_ms.lock()[visit];
                *longest_ms = wait_ms.max(*longest_ms);
            });
        }
        cluster.run_for(gap_ms);
    }
    while clients.iter().any(Client::is_busy) && !world.trace.has_violation() {
        cluster.run_for(100);
    }
    waits_ms.lock().split_off(before)
}

fn strike(cluster: &mut Cluster, blow: Blow) {
    let world = cluster.world.clone();
    world.trace.note("blows", format_args!("{blow:?}"));
    let leader = world.leader().expect("a calm ledger has a leader");
    let (rack, others): (BTreeSet<_>, BTreeSet<_>) =
        world.setup.servers().into_iter().partition(|&host| world.setup.rack(host) == leader);
    let (gateway, other_node) = (Host::Gateway(leader), Host::Node(leader + 1));
    let mut silence = |host| cluster.pause_with(host, FOR_EVER_MS, false);
    match blow {
        Blow::None => {}
        Blow::RackDies => {
            rack.into_iter().for_each(|host| cluster.take_down(host, true, FOR_EVER_MS))
        }
        Blow::RackFallsSilent => rack.into_iter().for_each(silence),
        Blow::RackAndNodeFallSilent => rack.into_iter().chain([other_node]).for_each(silence),
        Blow::RackIsNotHeard => cluster.cut(rack, others, FOR_EVER_MS),
        Blow::RackLosesPackets => world.network.lock().lossy = rack,
        Blow::NodePauses => silence(other_node),
        Blow::SyncsAreSlow => {
            let state = world.history.lock().state.clone();
            let log = state.catalogs.iter().find_map(|catalog| catalog.segments.tail().next());
            let node = log.map(|log| node_called(&state.members.get(log.holders[0].node).address));
            world.disks.lock().bays[node.unwrap_or(leader + 1)].sync_ms = Some(4000);
        }
        Blow::LeaderPauses => silence(Host::Member(leader)),
        Blow::GatewayStarves => {
            for period in 0..3 * AFTER_THE_BLOW_MS / STARVED_PERIOD_MS {
                cluster.after(period * STARVED_PERIOD_MS, move |cluster| {
                    cluster.pause_with(gateway, STARVED_PERIOD_MS - 1, false);
                });
            }
        }
        Blow::GatewayResumes => {
            rack.into_iter().filter(|&host| host != gateway).for_each(silence);
            cluster.pause_with(gateway, LONG_PAUSE_MS, false);
        }
        Blow::GatewaysLoseTheLedger => {
            let members = (0..LEDGER_MEMBERS).map(Host::Member).collect();
            cluster.cut((0..3).map(Host::Gateway).collect(), members, FOR_EVER_MS);
        }
    }
}
