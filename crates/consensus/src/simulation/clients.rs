//! Clients that append, pin, read and fold, and the record against which every answer is checked.
//!
//! An entry is its number, repeated. A checkpoint is the position and number of every entry so far,
//! so an entry that is lost, moved or doubled shows in it for ever.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{join, join_all};
use tokio::time::sleep;

use super::world::{TUNING, World, ms};
use crate::{AppendError, Client, Link, Stretch};

#[derive(Default)]
pub(super) struct History {
    numbers: u32,
    /// The position and number of every entry that any client has read, from the first on.
    log: Vec<(u64, u32)>,
    read: BTreeSet<u32>,
    acknowledged: BTreeMap<u64, u32>,
    refused: BTreeSet<u32>,
}

impl History {
    pub(super) fn newest_acknowledged(&self) -> u64 {
        self.acknowledged.last_key_value().map_or(0, |(position, _)| *position)
    }

    /// The newest position that any client knows of.
    fn newest(&self) -> u64 {
        self.newest_acknowledged().max(self.log.last().map_or(0, |last| last.0))
    }

    /// Takes note of the whole log as one client has it, of which the first entries have been `noted`.
    fn note_read(&mut self, log: &[(u64, u32)], noted: usize) -> Result<(), String> {
        for (place, &(position, number)) in log.iter().enumerate().skip(noted) {
            if let Some(other) = self.log.get(place) {
                if *other != (position, number) {
                    return Err(format!("a fork: entry {place} is {other:?} and {:?}", log[place]));
                }
                continue;
            }
            let before = self.log.last().map_or(0, |last| last.0);
            let mut between = self.acknowledged.range(before + 1..=position.max(before + 1));
            if let Some(lost) = between.find(|(at, of)| (**at, **of) != (position, number)) {
                return Err(format!("the acknowledged entry {lost:?} is lost"));
            } else if !self.read.insert(number) {
                return Err(format!("entry {number} is in the log twice"));
            } else if self.refused.contains(&number) {
                return Err(format!("entry {number} was refused, and is in the log"));
            }
            self.log.push((position, number));
        }
        Ok(())
    }

    fn note_append(
        &mut self,
        number: u32,
        outcome: &Result<u64, AppendError>,
        floor: u64,
    ) -> Result<(), String> {
        match *outcome {
            Ok(position) => {
                let is_passed = self.log.last().is_some_and(|last| last.0 >= position);
                let is_missing = is_passed && self.log.binary_search(&(position, number)).is_err();
                if position <= floor
                    || is_missing
                    || self.acknowledged.insert(position, number).is_some()
                {
                    return Err(format!(
                        "entry {number} was acknowledged at {position}, which was taken"
                    ));
                }
            }
            Err(AppendError::Refused(_)) if self.read.contains(&number) => {
                return Err(format!("entry {number} is in the log, and was refused"));
            }
            Err(AppendError::Refused(_)) => drop(self.refused.insert(number)),
            Err(AppendError::InDoubt(_)) => {}
        }
        Ok(())
    }
}

fn entry(number: u32) -> Vec<u8> {
    number.to_le_bytes().repeat(if number.is_multiple_of(16) {
        300
    } else {
        1 + number as usize % 9
    })
}

/// One client, with the log as far as it has read.
pub(super) struct Follower {
    world: Arc<World>,
    pub(super) client: Client,
    log: tokio::sync::Mutex<Vec<(u64, u32)>>,
}

impl Follower {
    pub(super) fn new(world: &Arc<World>, machine: usize) -> Self {
        Self::over(world, world.links(machine))
    }

    pub(super) fn over(world: &Arc<World>, links: Vec<Arc<dyn Link>>) -> Self {
        let client = Client::new(links, world.within(0..u64::MAX).into(), TUNING);
        Self { world: world.clone(), client, log: tokio::sync::Mutex::default() }
    }

    fn check(&self, outcome: Result<(), String>) {
        outcome.unwrap_or_else(|violation| self.world.violate(violation));
    }

    /// No fault here is beyond the promise, so no member may ever say that the ledger has gone back.
    fn check_failure(&self, reason: &str) {
        if reason.contains("restore its newest copy") {
            self.world.violate(format!("a client was told: {reason}"));
        }
    }

    pub(super) async fn append(&self) -> Option<u64> {
        let (number, floor) = {
            let mut history = self.world.history.lock();
            history.numbers += 1;
            (history.numbers, history.newest())
        };
        let outcome = self.client.append(entry(number)).await;
        let noted = self.world.history.lock().note_append(number, &outcome, floor);
        self.check(noted);
        match &outcome {
            Ok(_) => self.world.count("acknowledged"),
            Err(AppendError::Refused(reason)) => {
                (self.world.count("refused"), self.check_failure(reason)).0
            }
            Err(AppendError::InDoubt(reason)) => {
                (self.world.count("in doubt"), self.check_failure(reason)).0
            }
        }
        outcome.ok()
    }

    pub(super) async fn pin(&self) -> Option<u64> {
        let floor = self.world.history.lock().newest();
        let pinned = self.client.pin().await.inspect_err(|of| self.check_failure(of)).ok()?;
        self.world.count("pins");
        if pinned < floor {
            self.world.violate(format!("a pin gave {pinned} after {floor} was known"));
        }
        Some(pinned)
    }

    pub(super) async fn read(&self, through: u64) -> Option<()> {
        let log = &mut *self.log.lock().await;
        let (after, mut noted) = (log.last().map_or(0, |last| last.0), log.len());
        let read = self.client.read(after, through).await;
        let Stretch { checkpoint, entries } = read.inspect_err(|of| self.check_failure(of)).ok()?;
        if let Some((position, state)) = checkpoint {
            self.world.count("checkpoints read");
            (*log, noted) = (postcard::from_bytes(&state).unwrap_or_default(), 0);
            if log.last().map(|last| last.0) != Some(position) {
                self.world.violate(format!("the checkpoint of {position} is wrong"));
            }
        }
        for (position, bytes) in entries {
            let number = bytes.first_chunk().map_or(0, |first| u32::from_le_bytes(*first));
            if bytes != entry(number) {
                self.world.violate(format!("the entry at {position} is damaged"));
            }
            log.push((position, number));
        }
        if log.last().map_or(0, |last| last.0) < through {
            self.world.violate(format!("a read through {through} fell short"));
        }
        let noted = self.world.history.lock().note_read(log, noted);
        self.check(noted);
        Some(())
    }

    pub(super) async fn fold(&self) -> Option<()> {
        let log = self.log.lock().await.clone();
        let folded = self.client.fold(log.last()?.0, postcard::to_stdvec(&log).unwrap()).await;
        folded
            .inspect_err(|reason| self.check_failure(reason))
            .ok()
            .map(|()| self.world.count("folds"))
    }

    /// A poll may lack no entry that was known a quarter of a second before.
    async fn follow(&self) -> Option<()> {
        let floor = self.world.history.lock().newest();
        sleep(ms(250)).await;
        let after = self.log.lock().await.last().map_or(0, |last| last.0);
        let followed = self.client.follow(after).await;
        let followed = followed.inspect_err(|reason| self.check_failure(reason)).ok()?;
        self.world.count("polls");
        if followed < floor {
            self.world.violate(format!("a poll gave {followed} long after {floor} was known"));
        }
        self.read(followed).await
    }

    /// Three tasks share the client, as a gateway's do, and never end.
    pub(super) async fn work(self, pause_ms: u64, folds_one_in: u64) {
        let task = async || {
            loop {
                sleep(ms(self.world.within(1..pause_ms))).await;
                let reached =
                    if self.world.one_in(2) { self.append().await } else { self.pin().await };
                if let Some(reached) = reached.filter(|_| !self.world.one_in(4)) {
                    self.read(reached).await;
                }
                if self.world.one_in(folds_one_in) {
                    self.fold().await;
                }
            }
        };
        let follow = async {
            loop {
                sleep(ms(self.world.within(1..2000))).await;
                self.follow().await;
            }
        };
        join(join_all([task(), task()]), follow).await;
    }
}
