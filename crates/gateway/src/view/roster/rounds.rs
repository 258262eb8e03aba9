//! Greeting a few nodes at a time, so that greetings cost little even in a large cluster.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use skyweave_ledger::State;
use skyweave_protocol::Patience;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::Roster;

/// Greetings notice a node's return, keep links open, and tell nodes how far the ledger is.
pub(crate) const ROUND: Duration = Duration::from_secs(1);

/// About how many nodes that are well a round greets. A cluster no larger is greeted whole.
pub(crate) const NODES_PER_ROUND: usize = 32;

/// But each is greeted at least once in so many rounds. Networks forget the way to a machine after
/// half a minute of silence, and a visit would then wait while it is found again.
const MOST_TURNS: usize = 20;

impl Roster {
    /// Greets the nodes in turn, until something calls for the whole roll: a node that is not as the
    /// ledger has it, or a long silence of them all.
    ///
    /// Each `name` has its own order, so any process soon meets a node that any other has just told.
    pub(crate) async fn make_rounds(self: &Arc<Self>, name: &str) {
        let (surprise, mut under_way) = (Arc::new(Notify::new()), BTreeMap::new());
        let rounds = async {
            for round in (0..).take_while(|_| !self.is_out_of_touch()) {
                under_way.retain(|_, greeting: &mut AbortOnDropHandle<()>| !greeting.is_finished());
                let mut due = self.due(&self.ledger.known(), name, round);
                due.retain(|address| !under_way.contains_key(address));
                let pause = ROUND / (due.len() as u32 + 1);
                for address in due {
                    sleep(pause).await;
                    let greeting = self.clone().call_on(address.clone(), surprise.clone());
                    under_way.insert(address, AbortOnDropHandle::new(tokio::spawn(greeting)));
                }
                sleep(pause).await;
            }
        };
        tokio::select! {
            biased;
            () = surprise.notified() => {}
            () = rounds => {}
        }
    }

    /// The nodes that are in doubt, and then those whose turn it is.
    fn due(&self, state: &State, name: &str, round: u64) -> Vec<String> {
        let addresses = self.addresses(state);
        // A silent ledger may come back as an old copy, and only one node may know better.
        let most_turns = if self.is_adrift() { 1 } else { MOST_TURNS };
        let turns = addresses.len().div_ceil(NODES_PER_ROUND).min(most_turns) as u64;
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let disks: BTreeMap<_, _> =
            state.members.iter().map(|(_, member)| (&member.address, member.disk)).collect();
        let sightings = self.sightings.lock();
        let answer = |address: &str| sightings.get(address)?.answer.as_ref().ok();
        let is_well = |address: &&String| {
            answer(address).is_some_and(|greeting| disks.get(address) == Some(&greeting.disk))
                && (self.peers.get(address))
                    .is_ok_and(|peer| peer.far.is_linked() && !peer.is_suspect(Patience::SHORT))
        };
        let (mut well, in_doubt): (Vec<_>, Vec<_>) = addresses.into_iter().partition(is_well);
        well.retain(|address| hasher.hash_one((name, address)) % turns == round % turns);
        in_doubt.into_iter().chain(well).cloned().collect()
    }

    async fn call_on(self: Arc<Self>, address: String, surprise: Arc<Notify>) {
        let (began, state) = (Instant::now(), self.ledger.known());
        let Some(cluster) = state.cluster else { return };
        let Some(member) = self.greet(&address, cluster, &state, false).await else { return };
        // One node's word keeps a process in touch, but only the whole roll puts it back in touch.
        if !self.is_out_of_touch() {
            self.note_answer(began);
        }
        let is_news = |state: &State| {
            state.members.named(&member.name) != Some(&member) && !self.is_stray(state, &member)
        };
        let mut state = self.ledger.known();
        // Every gateway meets a returning node within a second, and most are not the first.
        if is_news(&state) || !self.starts(&state, std::slice::from_ref(&member)).is_empty() {
            state = self.latest().await.unwrap_or(state);
        }
        if is_news(&state) {
            surprise.notify_one();
        } else {
            self.note_starts(state, &[member]).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use skyweave_error::Error;
    use skyweave_ledger::{EmbeddedLog, Ledger};
    use skyweave_protocol::{Connect, Node};
    use skyweave_store::memory::Memory;
    use skyweave_store::{Scratch, Store};
    use tempfile::TempDir;
    use tokio::time::timeout;

    use super::*;
    use crate::view::roster::IN_TOUCH_FOR;
    use skyweave_node::StorageNode;
    use skyweave_runtime::Workers;

    /// A roster that has called the roll, and a switch that lets it reach the node called 0.
    async fn roster(nodes: usize) -> (Arc<Roster>, Arc<AtomicBool>, TempDir) {
        let (folder, is_up) = (TempDir::new().unwrap(), Arc::new(AtomicBool::new(false)));
        let (path, switch) = (folder.path().to_owned(), is_up.clone());
        let ledger = Ledger::new(Arc::new(EmbeddedLog::open(&path.join("ledger")).unwrap()));
        let connect: Connect = Arc::new(move |name| {
            let down = || Error::Unavailable("down".into());
            (name != "0" || switch.load(Relaxed)).then_some(()).ok_or_else(down)?;
            let store = Arc::new(Store::on(Arc::new(Memory::default()))?);
            let (spill, nobody) = (Scratch::new(&path, 0), Arc::new(move |_: &str| Err(down())));
            let node = StorageNode::new(name, name, store, spill, Workers::inline(), nobody, None);
            Ok(node as Arc<dyn Node>)
        });
        let roster = Roster::new(ledger, connect, (0..nodes).map(|of| of.to_string()).collect());
        roster.call_roll().await.unwrap();
        (Arc::new(roster), is_up, folder)
    }

    /// How many nodes are greeted within so many milliseconds.
    async fn greeted_within(roster: &Arc<Roster>, span_ms: u64) -> usize {
        let began = Instant::now();
        timeout(Duration::from_millis(span_ms), roster.make_rounds("a")).await.unwrap_err();
        roster.sightings().values().filter(|sighting| sighting.began > began).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_cluster_is_greeted_a_few_at_a_time_and_a_small_one_every_second() {
        let (large, _, _folder) = roster(400).await;
        assert!((1..=5).contains(&greeted_within(&large, 100).await));
        assert!((20..=45).contains(&greeted_within(&large, 1000).await));
        assert_eq!(greeted_within(&large, 14_000).await, 400);
        assert!(!large.is_out_of_touch());
        let (small, _, _folder) = roster(32).await;
        assert_eq!(greeted_within(&small, 1000).await, 32);
    }

    #[tokio::test(start_paused = true)]
    async fn no_node_of_a_thousand_goes_half_a_minute_without_a_greeting() {
        let (roster, _, _folder) = roster(1000).await;
        assert_eq!(greeted_within(&roster, 25_000).await, 1000);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_in_doubt_does_not_wait_for_its_turn() {
        let (roster, is_up, _folder) = roster(400).await;
        let (peer, began) = (roster.peers.get("7").unwrap(), Instant::now());
        peer.check(async { Err::<(), _>(Error::Unavailable("reset".into())) }).await.unwrap_err();
        greeted_within(&roster, 200).await;
        assert!(roster.sightings()["7"].began > began && !peer.is_suspect(Patience::SHORT));
        is_up.store(true, Relaxed);
        timeout(ROUND / 5, roster.make_rounds("a")).await.expect("a stranger ends the rounds");
    }

    #[tokio::test(start_paused = true)]
    async fn every_node_is_asked_what_it_has_heard_before_a_silent_ledger_could_be_replaced() {
        let (roster, _, _folder) = roster(400).await;
        *roster.last_followed.lock() = Some(Instant::now());
        assert_eq!(greeted_within(&roster, IN_TOUCH_FOR.as_millis() as u64).await, 400);
    }

    #[tokio::test(start_paused = true)]
    async fn one_answer_does_not_put_a_process_back_in_touch() {
        let (roster, _, _folder) = roster(40).await;
        sleep(11 * ROUND).await;
        roster.clone().call_on("7".into(), Arc::default()).await;
        assert!(roster.is_out_of_touch());
    }
}
