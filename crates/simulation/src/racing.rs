//! How often a call is overtaken when withdrawals, upserts and plain batches race for one catalog.
//!
//! Each sender begins its next call as soon as the last has ended, and all their ranges of ids overlap.
//! Commits are counted and nothing is timed, so the figures are the same on every machine.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_ledger::{Ids, Version};
use skyweave_protocol::Withdraws;
use skyweave_reference::Source;

use crate::cluster::Cluster;
use crate::history::Parcel;
use crate::setup::{CLIENTS, Host, LEDGER_MEMBERS};
use crate::stars::{Stars, id};
use crate::workload::Client;
use crate::world::World;

/// So many senders withdraw or upsert, and half as many send plain batches.
const CHANGERS: usize = 8;

/// The gateways go in turn, and at worst a call is the last of all the senders at its own gateway.
/// That includes whatever is committed while its rows are on their way.
pub const MOST_CHANGES_AHEAD: usize = CHANGERS * LEDGER_MEMBERS;

const CATALOG: &str = "night";
const CHANGES_PER_SENDER: usize = 25;
const ROWS_PER_CALL: usize = 4;
const PATIENCE: Duration = Duration::from_secs(60);

/// What became of the calls whose senders waited for them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Race {
    /// The most withdrawals and upserts of others that were committed during one such call.
    pub most_ahead_of_a_change: usize,
    /// The same, during one plain batch.
    pub most_ahead_of_a_batch: usize,
    /// How many calls failed.
    pub failures: usize,
    /// How many turns were still in the queue once the last batch had been stored.
    pub turns_left: usize,
}

struct Track {
    world: Arc<World>,
    stars: Arc<Stars>,
    /// All senders upsert some of these rows.
    shared: Vec<Source>,
    /// Each of these ids is withdrawn once.
    spare: Mutex<Vec<i64>>,
    race: Mutex<Race>,
}

impl Track {
    fn parcel(&self, client: &Client, withdraws: Withdraws) -> Parcel {
        let dice = &self.world.dice;
        let (mut rows, mut listed) = (self.stars.visit(dice, ROWS_PER_CALL), Vec::new());
        if withdraws == Withdraws::Listed {
            rows.clear();
            listed.extend(self.spare.lock().drain(..ROWS_PER_CALL));
        } else if withdraws == Withdraws::SameIds {
            let same = &self.shared[dice.within(0..self.shared.len() - ROWS_PER_CALL)..];
            rows.iter_mut().zip(same).for_each(|(row, old)| row.id = old.id.clone());
        }
        Parcel { withdraws, listed, ..Parcel::new(CATALOG.into(), client.key(), None, rows) }
    }

    /// How many withdrawals and upserts there are between two versions.
    fn changes_between(&self, after: Version, before: Version) -> usize {
        let catalogs = self.world.history.lock().latest();
        let between =
            catalogs[CATALOG].values().filter(|of| after < of.version && of.version < before);
        between.filter(|of| of.parcels[0].withdraws != Withdraws::Nothing).count()
    }

    /// Makes one call, and notes how often it was overtaken.
    async fn run(&self, client: &Client, withdraws: Withdraws) {
        let parcel = Arc::new(self.parcel(client, withdraws));
        let began = self.world.history.lock().state.version();
        if !client.send_within(PATIENCE, parcel.clone(), Vec::new()).await {
            return self.race.lock().failures += 1;
        }
        let version = self.world.history.lock().latest()[CATALOG][&parcel.key].version;
        let (changes, race) = (self.changes_between(began, version), &mut *self.race.lock());
        let most = match withdraws {
            Withdraws::Nothing => &mut race.most_ahead_of_a_batch,
            _ => &mut race.most_ahead_of_a_change,
        };
        *most = changes.max(*most);
    }
}

/// Plays one race. If it `has_deaths`, some callers give up at any moment, and gateways are killed.
pub(crate) fn play(world: &Arc<World>, has_deaths: bool) -> Race {
    let (dice, stars) = (&world.dice, Stars::draw(&world.dice, world.setup.settings.tiling));
    let (stars, mut cluster) = (Arc::new(stars), Cluster::new(world.clone()));
    let client = |number| Client::new(world, Host::Client(number % CLIENTS), stars.clone());
    let (changers, others) =
        (Vec::from_iter((0..CHANGERS).map(client)), Vec::from_iter((0..CHANGERS / 2).map(client)));
    let shared = stars.visit(dice, 40);
    let spare = stars.visit(dice, CHANGERS * CHANGES_PER_SENDER * ROWS_PER_CALL);
    let first = Parcel::new(CATALOG.into(), "first".into(), None, [&shared[..], &spare].concat());
    cluster.run_for(4000);
    others[0].begin(&mut cluster, |client| async move {
        client.send_within(PATIENCE, first.into(), Vec::new()).await;
    });
    cluster.run_for(2000);

    let (spare, race) = (Mutex::new(spare.iter().map(id).collect()), Mutex::default());
    let track = Arc::new(Track { world: world.clone(), stars: stars.clone(), shared, spare, race });
    for changer in &changers {
        let track = track.clone();
        changer.begin(&mut cluster, |client| async move {
            for _ in 0..CHANGES_PER_SENDER {
                let dice = &track.world.dice;
                let withdraws = dice.pick(&[Withdraws::Listed, Withdraws::SameIds]);
                if has_deaths && dice.one_in(4) {
                    let patience = Duration::from_millis(dice.of_any_scale(10..1000));
                    let parcel = track.parcel(&client, withdraws).into();
                    client.send_within(patience, parcel, Vec::new()).await;
                } else {
                    track.run(&client, withdraws).await;
                }
            }
        });
    }
    let send_batch = |cluster: &mut Cluster, sender: &Arc<Client>| {
        let track = track.clone();
        sender.begin(cluster, |client| async move { track.run(&client, Withdraws::Nothing).await });
    };
    let turns = || world.history.lock().state.turns.for_any_of(CATALOG, Ids::ANY).len();
    let mut gateways_to_kill = 0..if has_deaths { 2 } else { 0 };
    while changers.iter().any(Client::is_busy) && !world.trace.has_violation() {
        others.iter().filter(|of| !of.is_busy()).for_each(|of| send_batch(&mut cluster, of));
        if turns() >= 2
            && dice.one_in(10)
            && let Some(gateway) = gateways_to_kill.next()
        {
            world.trace.note("gateways killed in a race", gateway);
            cluster.take_down(Host::Gateway(gateway), false, 3000);
        }
        cluster.run_for(5);
    }
    send_batch(&mut cluster, &changers[0]);
    while changers.iter().chain(&others).any(Client::is_busy) && !world.trace.has_violation() {
        cluster.run_for(100);
    }
    cluster.run_for(1000);
    let race = *track.race.lock();
    Race { turns_left: turns(), ..race }
}
