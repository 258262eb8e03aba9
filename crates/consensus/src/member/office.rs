//! When a leader gives way: it keeps its office by committing, and not by answering heartbeats.
//!
//! Every member works out how long a commit would take if it led, and says so with each of Raft's
//! messages. A slow leader hands over to one that would be several times as quick. Where all are
//! slow there is no such member, and so the leader stays. See `journal/0500-when-a-leader-gives-way.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::record::Identity;

/// The time of a member that cannot commit at all. No time counts as longer.
pub(super) const NEVER: Duration = Duration::from_secs(4);
/// A leader that commits within this is never replaced.
const SLOW: Duration = Duration::from_millis(240);
/// A successor must be this many times as quick.
const GAIN: u32 = 3;
/// A slow network must last this long, and through two looks, before it costs a leader its office.
const LASTING: Duration = Duration::from_millis(1500);
/// What a follower has said counts for this long, because it may have died since.
const OFFER_KEEPS_FOR: Duration = Duration::from_secs(1);
/// To lead may itself be what makes a member slow. So one that has given way claims no less than this
/// until a successor has done well for a while, or else the office would go round and round.
const HANDICAP: Duration = Duration::from_secs(1);
const SUCCESSOR_PROVES_ITSELF_IN: Duration = Duration::from_secs(10);
const LONGEST_HANDICAP: Duration = Duration::from_secs(300);

/// What one member knows of who would commit how quickly.
#[derive(Default)]
pub(super) struct Office {
    /// How long its own disk takes over a save.
    pub(super) save_time: Duration,
    /// How long a quorum took to answer it and to save, at its last look.
    quorum_time: Duration,
    /// The commit times of those that answer its heartbeats, and when each was heard.
    offers: BTreeMap<Identity, (Duration, Instant)>,
    /// Since when every look has found that another would do better.
    outdone_since: Option<Instant>,
    /// Nothing is proposed during a handover, so one that does not succeed is given up for a while.
    gives_way_until: Option<Instant>,
    /// When it last gave way, and when it last knew the leader of the day to be slow.
    handicap: Option<(Instant, Instant)>,
}

impl Office {
    /// What it tells the others.
    pub(super) fn commit_time(&self, is_leader: bool) -> Duration {
        let handicap = self.handicap.filter(|_| !is_leader).map_or(Duration::ZERO, |_| HANDICAP);
        self.measured_time().max(handicap)
    }

    /// A leader answers only for what its own disk has.
    fn measured_time(&self) -> Duration {
        self.quorum_time.max(self.save_time).min(NEVER)
    }

    pub(super) fn hear_follower(&mut self, identity: Identity, commit_time: Duration) {
        self.offers.insert(identity, (commit_time, Instant::now()));
    }

    pub(super) fn hear_leader(&mut self, commit_time: Duration) {
        if let Some((_, last_slow)) = self.handicap.as_mut().filter(|_| commit_time > SLOW) {
            *last_slow = Instant::now();
        }
    }

    /// Takes note of a look at the others, which `began` then.
    pub(super) fn look(&mut self, began: Instant, quorum_time: Duration, is_leader: bool) {
        self.quorum_time = quorum_time;
        self.offers.retain(|_, (_, heard)| heard.elapsed() < OFFER_KEEPS_FOR);
        self.handicap.take_if(|(since, last_slow)| {
            since.elapsed() > LONGEST_HANDICAP || last_slow.elapsed() > SUCCESSOR_PROVES_ITSELF_IN
        });
        let (now, time) = (Instant::now(), self.measured_time());
        if !is_leader || self.quicker_than(time).is_empty() {
            self.outdone_since = None;
        } else if self.outdone_since.take_if(|since| since.elapsed() >= LASTING).is_some() {
            (self.gives_way_until, self.handicap) = (Some(now + 2 * time), Some((now, now)));
        } else if !self.is_giving_way() {
            self.outdone_since.get_or_insert(began);
        }
    }

    fn is_giving_way(&self) -> bool {
        self.gives_way_until.is_some_and(|until| Instant::now() < until)
    }

    /// Those to whom a leader should hand over now. If its disk `is_behind` what the others have
    /// committed, that shows them to be well, and it need not wait for a look.
    pub(super) fn successors(&self, is_behind: bool) -> Vec<Identity> {
        match (self.is_giving_way(), is_behind) {
            (true, _) => self.quicker_than(self.measured_time()),
            (false, true) => self.quicker_than(self.save_time.min(NEVER)),
            (false, false) => Vec::new(),
        }
    }

    fn quicker_than(&self, own: Duration) -> Vec<Identity> {
        let quicker = self.offers.iter().filter(|(_, (offer, heard))| {
            own > SLOW && offer.saturating_mul(GAIN) < own && heard.elapsed() < OFFER_KEEPS_FOR
        });
        quicker.map(|(identity, _)| *identity).collect()
    }
}
