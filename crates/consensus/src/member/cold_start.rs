//! Beginning a new epoch, when the last one has no quorum and never will.
//!
//! The founder has every waiting member pledge itself, and then asks them all again. A process that
//! drops a pledge also drops its identity. So if the answers are the same, there was an instant at
//! which all were waiting at once, and after which no earlier epoch can have a quorum.
//!
//! The founder's addresses may lead to a machine that has been replaced, and whose disk is stale.
//! So it first has each of the others confirm that it finds the same processes.

use bytes::Bytes;
use futures::future::join_all;

use super::Member;
use super::waiting::LONG_PATIENCE;
use crate::heritage::log_of;
use crate::plan::{Census, Plan};
use crate::protocol::{Ask, Failure, Pledge, Said, Status, refused};
use crate::record::{Identity, Record, first_term};

impl Member {
    /// Begins an epoch of `ledger`, or of a new one, with those that are in the census.
    pub(super) async fn begin_epoch(
        &self,
        census: &Census<'_>,
        ledger: Option<u64>,
    ) -> Result<(), String> {
        self.confirm_census(census).await?;
        let identity_at = |place: usize| census.statuses[place].as_ref().map(|of| of.identity);
        let highest = |status: &Status| {
            let of_log = status.disk.end.map_or(0, |end| (end.term >> 32) as u32);
            status.pledge.map_or(0, |pledge| pledge.epoch).max(status.disk.promised).max(of_log)
        };
        let pledge = Pledge {
            ledger: ledger.unwrap_or_else(|| self.draw(&mut self.core.lock())),
            epoch: 1 + census.present().map(|(_, status)| highest(status)).max().unwrap_or(0),
            founder: identity_at(self.settings.place).ok_or("this disk to be examined")?,
            is_founding: ledger.is_none(),
        };
        let round = async |ask: fn(Identity, Pledge, bool) -> Ask| {
            let answers = (0..self.links.len()).map(async |place| {
                let Some(identity) = identity_at(place) else { return Ok(None) };
                let ask = ask(identity, pledge, census.outdated.contains(&place));
                let status = self.status_of(place, ask, LONG_PATIENCE).await;
                let holds = |of: &Status| of.identity == identity && of.pledge == Some(pledge);
                let missing = || format!("{} to pledge itself", self.settings.names[place]);
                status.filter(holds).map(Some).ok_or_else(missing)
            });
            join_all(answers).await.into_iter().collect::<Result<Vec<_>, _>>()
        };
        round(|identity, pledge, is_outdated| Ask::Pledge { identity, pledge, is_outdated })
            .await?;
        let pledged = self.census_of(round(|_, _, _| Ask::Status).await?);

        let is_on_disk = |of: &&Status| of.disk.is_writable && of.disk.promised == pledge.epoch;
        let able = Vec::from_iter(pledged.statuses.iter().map(|of| of.as_ref().filter(is_on_disk)));
        if pledged.plan(None) != Plan::Begin(ledger)
            || able.iter().flatten().count() < pledged.quorum()
        {
            return Err("the members to agree on the newest disk".into());
        }
        let absent = pledged.named(self.others().filter(|place| identity_at(*place).is_none()));
        if !absent.is_empty() {
            self.warn(&format!("presuming {absent} lost"));
        }
        self.say(match ledger {
            Some(_) => "no quorum is running; starting from this disk, which is the newest",
            None => "founding a new ledger",
        });

        let is_heir = self.core.lock().disk.offered_heritage().is_some();
        let inherited = match self.settings.heritage.as_ref().filter(|_| is_heir) {
            Some(old) => {
                Some(old.load().await.map_err(|cause| format!("the old files ({cause})"))?)
            }
            None => None,
        };
        let ticket = (pledge.founder, Some(pledge));
        let roster = {
            let core = &mut *self.core.lock();
            core.check(ticket)?;
            if let Some(stretch) = inherited {
                let piece_bytes = self.settings.tuning.piece_bytes;
                *core.log_mut() = log_of(pledge.ledger, pledge.epoch, stretch, piece_bytes);
                core.log_mut().base.converted = pledged.latest_old_end();
            }
            // The others get identities that nobody has, which they can later replace like any other.
            let voter = |of: &Option<&Status>| of.map_or_else(|| self.draw(core), |of| of.identity);
            let record = Record::Epoch {
                epoch: pledge.epoch,
                voters: able.iter().map(voter).collect(),
                occupants: able.iter().map(|status| status.map(|status| status.occupant)).collect(),
            };
            core.log_mut().push(first_term(pledge.epoch), &record, Bytes::new());
            self.save_soon(core);
            core.log().last_roster()
        };
        let index = roster.began;
        self.take_seat(ticket, roster, index).await
    }

    /// Succeeds if each member in the census finds each of the others at its own address for that one.
    async fn confirm_census(&self, census: &Census<'_>) -> Result<(), String> {
        let counted = Vec::from_iter(census.present().map(|(place, of)| (place, of.identity)));
        let witnesses = self.others().filter(|place| census.statuses[*place].is_some());
        let pairs = witnesses.flat_map(|witness| counted.iter().map(move |of| (witness, *of)));
        let pairs = Vec::from_iter(pairs.filter(|(witness, (place, _))| witness != place));
        let answers = pairs.into_iter().map(async |(witness, (place, identity))| {
            let names = &self.settings.names;
            match self.ask(witness, Ask::Vouch { place, identity }, LONG_PATIENCE).await {
                Ok(Said::Vouched(true)) => Ok(()),
                Ok(_) => Err(format!(
                    "{} to find the same {} as this member does; give every member the same \
                     addresses",
                    names[witness], names[place]
                )),
                Err(_) => Err(format!("{} to answer", names[witness])),
            }
        });
        join_all(answers).await.into_iter().collect()
    }

    /// Promises that this identity will run in no epoch below the pledge's, and puts that on disk.
    pub(super) async fn pledge(
        &self,
        identity: Identity,
        pledge: Pledge,
        is_outdated: bool,
    ) -> Result<(), Failure> {
        {
            let core = &mut *self.core.lock();
            let disk = core.disk.status(core.log());
            let is_foreign = disk.ledger.is_some_and(|own| own != pledge.ledger);
            if core.ticket().is_none_or(|(own, _)| own != identity) {
                return refused("it is not the process that was waiting");
            } else if pledge.epoch <= core.disk.promised {
                return refused("it has pledged itself to an epoch as high");
            } else if disk.has_history && (is_foreign || pledge.is_founding) {
                return refused("it belongs to another ledger");
            }
            self.adopt(core, pledge.ledger);
            (core.pledge, core.disk.promised) = (Some(pledge), pledge.epoch);
            core.disk.is_whole |= pledge.is_founding;
            // This excuses the turn that the epoch would give, but none that was missed before.
            core.disk.is_last_turn &= is_outdated;
            self.save_soon(core);
        }
        // A disk that cannot be written shows as that, and its pledge still binds the process.
        let _ = self.flush().await;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, OnceLock};
    use std::time::Duration;

    use async_trait::async_trait;
    use parking_lot::Mutex;
    use tokio::time::sleep;

    use super::*;
    use crate::{Link, MemoryDisk, Reply, Request, Settings, Tuning};

    fn start(
        place: usize,
        count: usize,
        links: Vec<Arc<dyn Link>>,
        disk: &MemoryDisk,
    ) -> Arc<Member> {
        let settings = Settings {
            names: (0..count).map(|place| place.to_string()).collect(),
            place,
            machine: 0,
            may_found: true,
            presumed_lost: Vec::new(),
            presume_lost_after: None,
            seed: place as u128,
            heritage: None,
            tuning: Tuning::default(),
        };
        let member = Member::new(settings, links, Arc::new(disk.clone()));
        let running = member.clone();
        tokio::spawn(async move { running.run().await });
        member
    }

    /// Leads to a member that gives up each pledge as soon as it has answered, if it is fickle.
    #[derive(Default)]
    struct Direct {
        member: OnceLock<Arc<Member>>,
        is_fickle: Mutex<bool>,
    }

    #[async_trait]
    impl Link for Direct {
        fn name(&self) -> &str {
            "direct"
        }

        async fn call(&self, request: &Request) -> Reply {
            let Some(member) = self.member.get() else { return refused("it is down") };
            let reply = member.answer(request.clone()).await;
            if matches!(request.0, Ask::Pledge { .. }) && *self.is_fickle.lock() {
                member.renew(&mut member.core.lock());
            }
            reply
        }

        fn send(&self, request: Request) {
            let member = self.member.get().cloned();
            tokio::spawn(async move { member.map(|member| member.receive(request)) });
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_epoch_begins_unless_all_hold_their_pledges_at_once() {
        let directs = [(); 3].map(|()| Arc::new(Direct::default()));
        *directs[2].is_fickle.lock() = true;
        let members = [0, 1, 2].map(|place| {
            let links = directs.iter().map(|direct| direct.clone() as _).collect();
            directs[place].member.get_or_init(|| start(place, 3, links, &MemoryDisk::default()))
        });
        sleep(Duration::from_secs(5)).await;
        assert!(members.iter().all(|member| member.last_index() == 0));
        *directs[2].is_fickle.lock() = false;
        sleep(Duration::from_secs(5)).await;
        assert!(members.iter().all(|member| member.status().unwrap().is_voting()));
    }

    /// Runs three members on copies of these disks for a while. Gives their disks and statuses.
    async fn run_on(disks: [&MemoryDisk; 3], is_fickle: bool) -> ([MemoryDisk; 3], [Status; 3]) {
        let (disks, directs) =
            (disks.map(MemoryDisk::copy), [(); 3].map(|()| Arc::new(Direct::default())));
        let members = [0, 1, 2].map(|place| {
            *directs[place].is_fickle.lock() = is_fickle;
            let links = directs.iter().map(|direct| direct.clone() as _).collect();
            directs[place].member.get_or_init(|| start(place, 3, links, &disks[place]))
        });
        sleep(Duration::from_secs(5)).await;
        (disks, members.map(|member| member.status().unwrap()))
    }

    #[tokio::test(start_paused = true)]
    async fn an_old_disk_is_still_old_after_a_pledge_that_led_to_no_epoch() {
        let (old, _) = run_on([&MemoryDisk::default(); 3], false).await;
        let (new, _) = run_on(old.each_ref(), false).await;
        let (pledged, statuses) = run_on([&new[0], &old[1], &new[2]], true).await;
        assert!(statuses[1].disk.promised > 2 && statuses[1].running.is_none());
        assert!(statuses[1].is_outdated_in(&statuses[2].tenancies));

        let (_, statuses) = run_on(pledged.each_ref(), false).await;
        assert!(statuses.iter().all(Status::is_voting));
        assert!(!statuses[1].is_outdated_in(&statuses[2].tenancies));
    }

    #[tokio::test(start_paused = true)]
    async fn an_epoch_that_was_pledged_is_not_pledged_again_even_after_a_restart() {
        let mut disk = MemoryDisk::default();
        for (epoch, is_taken) in [(7, true), (7, false), (6, false), (8, true)] {
            let links = (0..3).map(|_| Arc::new(Direct::default()) as _).collect();
            let member = start(0, 3, links, &disk);
            sleep(Duration::from_secs(1)).await;
            let pledge = Pledge { ledger: 1, epoch, founder: 2, is_founding: false };
            let pledged = member.pledge(member.status().unwrap().identity, pledge, false).await;
            assert_eq!(pledged.is_ok(), is_taken, "{epoch}");
            disk = disk.copy();
            disk.lose_power(|| true);
        }
    }
}
