//! What a running member finds out by asking the others, since Raft would never tell it: that they
//! have gone on without it, that its epoch has lost its quorum for good, and how slow the network is.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::Member;
use super::office::NEVER;
use super::waiting::PATIENCE;
use crate::plan::Census;
use crate::protocol::Ask;

const TICKS_BETWEEN_LOOKS: u32 = 25;
const TICKS_BETWEEN_LOOKS_WITHOUT_A_LEADER: u32 = 5;
/// An election takes two round trips, which must fit well within its shortest timeout.
const TICKS_FOR_A_ROUND_TRIP: u32 = 3;

impl Member {
    /// Returns once this member has left Raft.
    pub(super) async fn watch_the_others(&self) {
        let (tick, mut seemed_lost) = (self.settings.tuning.tick, false);
        let mut heritage = self.settings.heritage.as_ref();
        let mut last_measured = Instant::now();
        loop {
            let began = Instant::now();
            let ask = async |place| {
                let status = self.status_of(place, Ask::Status, PATIENCE).await;
                let wait = status.is_some().then(|| began.elapsed());
                (status, wait)
            };
            let answers = join_all((0..self.links.len()).map(ask)).await;
            let (statuses, waits): (Vec<_>, Vec<_>) = answers.into_iter().unzip();
            let census = self.census_of(statuses);
            let quorum_time = quorum_time(&census, &waits);
            let mut waits = Vec::from_iter(waits.into_iter().flatten());
            waits.sort_unstable();
            let round_trip = waits.get(census.quorum() - 1).copied().unwrap_or(Duration::ZERO);
            // A look that waits for a silent member lasts as long as several, and must count as those.
            let since = began - std::mem::replace(&mut last_measured, began + round_trip);
            let looks = (since.div_duration_f32(tick * TICKS_BETWEEN_LOOKS) as u32).max(1);
            let (has_leader, may_retire) = {
                let core = &mut *self.core.lock();
                let identity = core.identity;
                let Some(running) = core.running_mut() else { return };
                running.office.look(began, quorum_time, running.is_leader());
                let pace = 1 + round_trip.div_duration_f32(tick * TICKS_FOR_A_ROUND_TRIP) as u32;
                let forgotten = if running.leader().is_some() { looks } else { 0 };
                running.pace.look(pace, forgotten);
                let ours =
                    census.present().filter(|(_, of)| of.disk.ledger == running.log().ledger);
                let mut rosters = ours.filter_map(|(_, of)| Some(&of.running.as_ref()?.roster));
                // A census takes time, and may catch the members in the middle of a change.
                let was_lost = std::mem::replace(&mut seemed_lost, census.should_halt());
                if census.is_replaced()
                    || rosters.any(|of| of.age() > running.roster.age() && !of.has(identity))
                {
                    self.warn("the others have gone on without this process");
                    return self.renew(core);
                } else if was_lost && seemed_lost {
                    self.warn("the quorum is lost for good; halting, to compare disks");
                    return self.renew(core);
                }
                (running.leader().is_some(), running.is_serving())
            };
            if let Some(old) = heritage.filter(|_| may_retire)
                && old.retire().await.is_ok()
            {
                (heritage, self.core.lock().disk.heritage) = (None, None);
            }
            let is_calm = has_leader && !seemed_lost;
            sleep(
                tick * if is_calm {
                    TICKS_BETWEEN_LOOKS
                } else {
                    TICKS_BETWEEN_LOOKS_WITHOUT_A_LEADER
                },
            )
            .await;
        }
    }
}

/// How long a quorum would take to store an entry, given how long each member took to answer.
fn quorum_time(census: &Census<'_>, waits: &[Option<Duration>]) -> Duration {
    let running = census.present().filter(|(_, status)| status.running.is_some());
    let times =
        running.filter_map(|(place, status)| Some(waits[place]?.saturating_add(status.save_time)));
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    times.get(census.quorum() - 1).copied().unwrap_or(NEVER)
}
