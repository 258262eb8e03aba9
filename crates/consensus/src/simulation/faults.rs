//! The faults, which never leave more disks bad than the promise allows.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::clients::Follower;
use super::folders::used_files;
use super::world::{CLIENTS, Machine, PLACES, World, ms};
use crate::{Disk, MemoryDisk};

pub(super) const ALL_KINDS: usize = 24;

/// The first seeds do without the last three kinds of fault, and so have more of each of the others.
pub(super) fn kinds_in(seed: u64) -> usize {
    if seed < 300 { ALL_KINDS - 3 } else { ALL_KINDS }
}

pub(super) struct Nemesis {
    /// How many kinds of fault it draws from.
    pub(super) kinds: usize,
    pub(super) world: Arc<World>,
    /// Since when each place's disk may have been bad. It is good once a later process votes.
    pub(super) spoiled: [Option<Instant>; PLACES],
    /// How many disks may be bad, besides those that are presumed lost throughout.
    pub(super) allowance: usize,
    pub(super) copies: [Vec<MemoryDisk>; PLACES],
}

impl Nemesis {
    pub(super) fn machine(&self, place: usize) -> usize {
        self.world.state.lock().current[place]
    }

    pub(super) fn is_voting(&self, place: usize) -> bool {
        let status = self.world.process(self.machine(place)).and_then(|of| of.member.status());
        status.is_some_and(|status| status.is_voting())
    }

    pub(super) fn leader(&self) -> Option<usize> {
        let status = |place| self.world.process(self.machine(place))?.member.status();
        (0..PLACES).find(|place| status(*place).is_some_and(|status| status.is_leader()))
    }

    /// The places in a random order, in which the leader's is often the first.
    pub(super) fn shuffled(&self) -> [usize; PLACES] {
        let mut places = [0, 1, 2, 3, 4];
        (1..PLACES).for_each(|last| places.swap(last, self.world.below(last + 1)));
        if let Some(leader) = self.leader().filter(|_| self.world.one_in(2)) {
            places.sort_by_key(|place| *place != leader);
        }
        places
    }

    fn note_returns(&mut self) {
        for other in 0..PLACES {
            let began = self.world.process(self.machine(other)).map(|process| process.began);
            let is_back = self.is_voting(other);
            self.spoiled[other].take_if(|since| is_back && began.is_some_and(|at| at > *since));
        }
    }

    /// Counts the place's disk as bad from now on, if the promise allows that.
    fn spoil(&mut self, place: usize) -> bool {
        self.note_returns();
        let lost = self.world.state.lock().presumed_lost.clone();
        let is_bad = |other: &usize| *other == place || self.spoiled[*other].is_some();
        let may =
            (0..PLACES).filter(|of| is_bad(of) && !lost.contains(of)).count() <= self.allowance;
        self.spoiled[place] = self.spoiled[place].filter(|_| !may).or(may.then(Instant::now));
        may
    }

    fn start_after(&self, machine: usize, wait: Duration) {
        let world = self.world.clone();
        tokio::spawn(async move {
            sleep(wait).await;
            world.start(machine, false);
        });
    }

    fn restart(&self, place: usize, most_ms: u64) {
        self.world.kill(self.machine(place), self.world.one_in(2));
        self.start_after(self.machine(place), self.world.span(most_ms));
    }

    pub(super) fn pause(&self, place: usize, span: Duration) {
        if let Some(process) = self.world.process(self.machine(place)) {
            tracing::info!("m{place} is paused for {span:?}");
            let mut until = process.paused_until.lock();
            *until = (Instant::now() + span).max(*until);
        }
    }

    /// Cuts these machines off from all the others, in one direction or in both.
    pub(super) fn cut(&self, side: Vec<usize>, span: Duration, is_one_way: bool) {
        tracing::info!(is_one_way, "machines {side:?} are cut off for {span:?}");
        let mut state = self.world.state.lock();
        let rest = Vec::from_iter((0..state.machines.len()).filter(|of| !side.contains(of)));
        let mut cuts = vec![(side.clone(), rest.clone()), (rest, side)];
        if is_one_way {
            cuts.remove(self.world.below(2));
        }
        state.cuts.retain(|cut| cut.0 > Instant::now());
        state.cuts.extend(cuts.into_iter().map(|(from, to)| (Instant::now() + span, from, to)));
    }

    pub(super) fn set_disk(&self, place: usize, disk: MemoryDisk) {
        let machine = self.machine(place);
        self.world.kill(machine, false);
        disk.set_delay(ms(self.world.within(0..6)));
        self.world.state.lock().machines[machine].disk = disk;
    }

    fn copy_disk(&mut self, place: usize) {
        self.copies[place].push(self.world.disk(self.machine(place)).copy());
    }

    /// Kills the member, and leaves its disk empty, damaged, old, or another member's.
    fn ruin(&mut self, place: usize) {
        if !self.spoil(place) {
            return;
        }
        let (world, copies) = (&self.world, &self.copies[place]);
        let (what, disk) = match world.below(8) {
            0 => {
                ("copies of another's disk", world.disk(self.machine((place + 1) % PLACES)).copy())
            }
            1 | 2 => ("damaged disks", world.disk(self.machine(place)).copy()),
            3..6 if !copies.is_empty() => ("old disks", copies[world.below(copies.len())].copy()),
            _ => ("empty disks", MemoryDisk::default()),
        };
        if what == "damaged disks" {
            disk.flip_a_bit(|count| world.below(count));
        }
        tracing::info!("m{place}: {what}");
        world.count(what);
        self.set_disk(place, disk);
    }

    /// A new machine takes the place. The old one runs on, and some never hear of the change.
    pub(super) fn replace(&mut self, place: usize, misled: &[usize]) -> Option<usize> {
        self.spoil(place).then_some(())?;
        // The new machine starts in this very instant, and its first process is to count as later.
        self.spoiled[place] = Some(Instant::now() - ms(1));
        self.world.count("old machines");
        let (old, new) = {
            let state = &mut *self.world.state.lock();
            let (old, new) = (state.current[place], state.machines.len());
            state.current[place] = new;
            state.machines.push(Machine { place, addresses: state.current, ..Machine::default() });
            for (number, machine) in state.machines.iter_mut().enumerate() {
                if number != old && !misled.contains(&number) {
                    machine.addresses[place] = new;
                }
            }
            (old, new)
        };
        tracing::info!("machine {new} replaces {old} as m{place}, unknown to {misled:?}");
        self.world.start(new, false);
        Some(old)
    }

    pub(super) fn correct_addresses(&mut self) {
        let state = &mut *self.world.state.lock();
        state.machines.iter_mut().for_each(|machine| machine.addresses = state.current);
    }

    pub(super) async fn strike(&mut self) {
        self.note_returns();
        let (world, places) = (self.world.clone(), self.shuffled());
        let (first, machines) = (places[0], places.map(|place| self.machine(place)));
        let everyone = world.state.lock().machines.len();
        let some = |odds| Vec::from_iter((0..everyone).filter(|_| world.one_in(odds)));
        match world.below(self.kinds) {
            0 | 1 => self.restart(first, 3000),
            2 => places[..2 + world.below(2)].iter().for_each(|place| self.restart(*place, 3000)),
            3 => self.pause(first, world.span(4000)),
            4 | 5 => {
                self.cut([&machines[..1], &some(3)].concat(), world.span(8000), world.one_in(2))
            }
            6 => {
                world.state.lock().weather =
                    Some((Instant::now() + world.span(6000), world.within(4..30)))
            }
            7 => places.into_iter().for_each(|place| self.copy_disk(place)),
            8 | 9 => {
                self.ruin(first);
                self.start_after(machines[0], world.span(3000));
            }
            10 | 11 => {
                world.count("losses of all power");
                machines.into_iter().for_each(|machine| world.kill(machine, true));
                places[..world.below(3)].iter().for_each(|place| self.ruin(*place));
                machines
                    .into_iter()
                    .for_each(|machine| self.start_after(machine, world.span(2000)));
            }
            12 => drop(self.replace(first, &some(3))),
            13 => {
                // Old machines boot again too.
                let machine = CLIENTS + world.below(everyone - CLIENTS);
                world.kill(machine, true);
                self.start_after(machine, world.span(2000));
                if world.one_in(2) {
                    self.correct_addresses();
                }
            }
            14 => {
                let (disk, span) = (world.disk(machines[0]), world.span(8000));
                let set =
                    if world.one_in(2) { MemoryDisk::set_full } else { MemoryDisk::set_stuck };
                tracing::info!("the disk of m{first} fails for {span:?}");
                world.count("full or stuck disks");
                set(&disk, true);
                tokio::spawn(async move { set(&disk, (sleep(span).await, false).1) });
            }
            15 if self.spoil(first) => {
                tracing::info!("a bit of m{first} flips");
                world.count("bits flipped under a member");
                world.state.lock().flipped.push(machines[0]);
                world.disk(machines[0]).flip_a_bit(|count| world.below(count));
            }
            16 => self.leave_one_copy(places).await,
            17 => self.split_around_an_old_machine(places).await,
            18 => self.strand_a_leader(machines[0]).await,
            19 => self.go_back_to_an_old_address(places).await,
            20 => self.interrupt_cold_starts(places).await,
            21 => self.lose_files_of_three(places).await,
            22 => self.delay_by_degrees(machines[0]),
            _ => self.replace_behind_a_members_back(places).await,
        }
    }

    /// Three acknowledge, two of them are rolled back, and the third is slow to boot.
    async fn leave_one_copy(&mut self, [holder, old @ .., laggard, other]: [usize; PLACES]) {
        let world = self.world.clone();
        [laggard, other].into_iter().for_each(|place| world.kill(self.machine(place), false));
        let copies = old.map(|place| world.disk(self.machine(place)).copy());
        sleep(ms(world.within(100..900))).await;
        (0..PLACES).for_each(|place| world.kill(self.machine(place), true));
        for (place, copy) in old.into_iter().zip(copies) {
            if self.spoil(place) {
                world.count("old disks");
                self.set_disk(place, copy);
            }
        }
        let most_ms = |place| if place == holder { 6000 } else { 200 };
        (0..PLACES)
            .for_each(|place| self.start_after(self.machine(place), world.span(most_ms(place))));
    }

    /// A replacement has the last copy of some entries, and in the cold start all have the old address.
    async fn go_back_to_an_old_address(&mut self, places: [usize; PLACES]) {
        let (world, holder) = (self.world.clone(), places[0]);
        let Some(old) = self.is_voting(holder).then(|| self.replace(holder, &[])).flatten() else {
            return;
        };
        sleep(ms(world.within(200..3000))).await;
        if !self.is_voting(holder) {
            return;
        }
        self.note_returns();
        self.leave_one_copy(places).await;
        tracing::info!("all are given the address of machine {old} for m{holder}");
        world.count("cold starts with only old addresses");
        world.state.lock().machines.iter_mut().for_each(|machine| machine.addresses[holder] = old);
        if world.one_in(2) {
            world.kill(old, true);
            world.start(old, false);
        }
        sleep(ms(world.within(500..4000))).await;
        self.correct_addresses();
    }

    /// One member learns of a replacement from a checkpoint alone. It runs on into a cold start in which
    /// all have the old address, and the replacement has the last copy of some entries.
    async fn replace_behind_a_members_back(
        &mut self,
        [holder, emptied @ .., laggard, absentee]: [usize; PLACES],
    ) {
        let world = self.world.clone();
        world.kill(self.machine(absentee), false);
        let old = self.is_voting(holder).then(|| self.replace(holder, &[])).flatten();
        sleep(ms(world.within(1000..4000))).await;
        world.start(self.machine(absentee), false);
        sleep(ms(world.within(200..1000))).await;
        let Some(old) = old.filter(|_| (0..PLACES).all(|place| self.is_voting(place))) else {
            return;
        };
        self.note_returns();
        world.count("replacements that a member missed");
        world.kill(self.machine(laggard), false);
        sleep(ms(200)).await;
        self.cut(vec![self.machine(absentee)], ms(1000), false);
        sleep(ms(900)).await;
        world.kill(self.machine(holder), true);
        for place in emptied {
            world.kill(self.machine(place), true);
            if self.spoil(place) {
                self.set_disk(place, MemoryDisk::default());
            }
        }
        tracing::info!("all are given the address of machine {old} for m{holder}");
        world.state.lock().machines.iter_mut().for_each(|machine| machine.addresses[holder] = old);
        (0..PLACES).for_each(|place| self.start_after(self.machine(place), world.span(200)));
        sleep(ms(world.within(2000..6000))).await;
        self.correct_addresses();
    }

    /// Three acknowledge, and lose their newest files. That is one disk too many, so the ledger must
    /// stay down until the files are put back.
    async fn lose_files_of_three(&mut self, [holders @ .., laggard, other]: [usize; PLACES]) {
        let world = self.world.clone();
        if !(0..PLACES).all(|place| self.is_voting(place)) {
            return;
        }
        self.correct_addresses();
        [laggard, other].into_iter().for_each(|place| world.kill(self.machine(place), false));
        sleep(ms(world.within(100..900))).await;
        (0..PLACES).for_each(|place| world.kill(self.machine(place), true));
        tracing::info!("{holders:?} lose their newest files");
        world.count("folders without their newest files");
        let disks = holders.map(|place| world.disk(self.machine(place)));
        let copies = disks.each_ref().map(MemoryDisk::copy);
        for disk in disks {
            // The very newest may have nothing that was acknowledged.
            for name in used_files(&disk).await.iter().rev().take(2 << world.below(6)) {
                disk.remove(name).await.unwrap();
            }
        }
        (0..PLACES).for_each(|place| world.start(self.machine(place), false));
        sleep(ms(world.within(500..3000))).await;
        for (place, copy) in holders.into_iter().zip(copies) {
            self.set_disk(place, copy);
            world.start(self.machine(place), false);
        }
    }

    /// A machine's messages grow late so gradually that no heartbeat is missed.
    fn delay_by_degrees(&self, machine: usize) {
        let (world, steps) = (self.world.clone(), self.world.within(20..120));
        tracing::info!("the links of machine {machine} grow late");
        world.count("late links");
        world.state.lock().delays.insert(machine, Duration::ZERO);
        tokio::spawn(async move {
            for _ in 0..steps {
                sleep(ms(100)).await;
                world.state.lock().delays.entry(machine).and_modify(|delay| *delay += ms(10));
            }
            world.state.lock().delays.remove(&machine);
        });
    }

    /// The old machine, a member that has not heard of its replacement and one more are cut off together.
    async fn split_around_an_old_machine(
        &mut self,
        [misled, replaced, third, ..]: [usize; PLACES],
    ) {
        let (misled, third) = (self.machine(misled), self.machine(third));
        let Some(old) = self.replace(replaced, &[misled, third][..1 + self.world.below(2)]) else {
            return;
        };
        let new = self.machine(replaced);
        let until = Instant::now() + ms(3000);
        self.world.state.lock().cuts.push((until, vec![misled, new], vec![misled, new]));
        sleep(self.world.span(2000)).await;
        self.cut(vec![0, old, misled, third], ms(self.world.within(500..2500)), false);
    }

    /// A leader sleeps through an election, and wakes among late answers, with a client to itself.
    async fn strand_a_leader(&mut self, machine: usize) {
        let span = ms(self.world.within(400..900));
        if let Some(process) = self.world.process(machine) {
            *process.paused_until.lock() = Instant::now() + span;
            process.echo(self.world.clone());
        }
        let place = self.world.state.lock().machines[machine].place;
        let follower = Follower::over(&self.world, self.world.links(0)[place..=place].into());
        tokio::spawn(async move {
            sleep(span - ms(10)).await;
            follower.pin().await
        });
        let members = Vec::from_iter(CLIENTS..self.world.state.lock().machines.len());
        let (now, mut state) = (Instant::now(), self.world.state.lock());
        state.cuts.push((now + span + ms(30), members.clone(), vec![machine]));
        state.cuts.push((
            now + span + ms(200),
            vec![0],
            members.into_iter().filter(|of| *of != machine).collect(),
        ));
    }

    /// Members are killed, paused and cut off in the middle of beginning an epoch.
    async fn interrupt_cold_starts(&mut self, places: [usize; PLACES]) {
        let world = self.world.clone();
        places[..3].iter().for_each(|place| self.restart(*place, 20));
        for _ in 0..world.within(1..8) {
            sleep(ms(world.within(1..250))).await;
            let place = world.below(PLACES);
            match world.below(4) {
                0 => self.pause(place, world.span(3000)),
                1 => self.cut(vec![self.machine(place)], world.span(3000), true),
                2 => self.copy_disk(place),
                _ => self.restart(place, 200),
            }
        }
    }
}
