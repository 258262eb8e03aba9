//! Schedules of faults that are too particular for a seed to come upon.

use std::io;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use protobuf::Message as _;
use raft::eraftpb::{Message, MessageType};
use tokio::time::{sleep, timeout};

use super::clients::Follower;
use super::faults::Nemesis;
use super::story::{heal, read_everything, until_all_vote};
use super::world::{CLIENTS, PLACES, TUNING, World, ms};
use crate::log::Log;
use crate::protocol::{Answer, Ask, Copy, Proposal, RunningStatus, Said, Wanted, refused};
use crate::record::{Content, Record, Roster, first_term};
use crate::{
    End, Heritage, HeritageSummary, Link, Member, MemoryDisk, Reply, Request, Settings, Status,
    Stretch,
};

pub(super) fn nemesis_of(world: &Arc<World>) -> Nemesis {
    let (spoiled, copies) = Default::default();
    Nemesis { kinds: super::faults::ALL_KINDS, world: world.clone(), spoiled, allowance: 2, copies }
}

pub(super) async fn founded(seed: u64) -> (Arc<World>, Nemesis, Follower) {
    let world = World::new(seed);
    let (nemesis, follower) = (nemesis_of(&world), Follower::new(&world, 0));
    (0..PLACES).for_each(|place| world.start(CLIENTS + place, true));
    until_all_vote(&nemesis).await.unwrap();
    follower.append().await.unwrap();
    (world, nemesis, follower)
}

pub(super) fn member_at(nemesis: &Nemesis, place: usize) -> Arc<Member> {
    nemesis.world.process(nemesis.machine(place)).unwrap().member.clone()
}

#[tokio::test(start_paused = true)]
async fn a_cold_start_does_not_count_a_replaced_machine_that_one_member_still_finds() {
    let (world, mut nemesis, follower) = founded(1).await;
    // The new machine is admitted only while the misled member does not answer it.
    nemesis.pause(0, ms(8000));
    nemesis.replace(4, &[CLIENTS]).unwrap();
    sleep(ms(12_000)).await;
    assert!((0..PLACES).all(|place| nemesis.is_voting(place)));
    for place in [3, 0] {
        follower.append().await.unwrap();
        sleep(ms(200)).await;
        world.kill(nemesis.machine(place), false);
    }
    follower.append().await.unwrap();

    [1, 2, 4].into_iter().for_each(|place| world.kill(nemesis.machine(place), true));
    [1, 2].into_iter().for_each(|place| nemesis.set_disk(place, MemoryDisk::default()));
    (0..4).for_each(|place| world.start(nemesis.machine(place), false));
    sleep(ms(20_000)).await;
    heal(&mut nemesis);
    until_all_vote(&nemesis).await.unwrap();
    let read = read_everything(&Follower::new(&world, 1)).await;
    assert_eq!((read, world.state.lock().violations.clone()), (Ok(()), Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn a_leader_with_a_stuck_disk_hands_over_whichever_follower_dies() {
    for after in 1..PLACES {
        let (world, nemesis, follower) = founded(2).await;
        let leader = nemesis.leader().unwrap();
        world.disk(nemesis.machine(leader)).set_stuck(true);
        let kill = async {
            sleep(ms(100)).await;
            world.kill(nemesis.machine((leader + after) % PLACES), false);
        };
        let (appended, ()) = tokio::join!(timeout(ms(2000), follower.append()), kill);
        assert!(matches!(appended, Ok(Some(_))), "follower {after} died");
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_with_a_stuck_disk_stops_taking_entries_and_later_catches_up() {
    let (world, nemesis, follower) = founded(3).await;
    let place = (nemesis.leader().unwrap() + 1) % PLACES;
    let (member, disk) = (member_at(&nemesis, place), world.disk(nemesis.machine(place)));
    disk.set_stuck(true);
    follower.append().await.unwrap();
    sleep(ms(3000)).await;
    let (before, mut last) = (member.last_index(), 0);
    for _ in 0..200 {
        last = follower.append().await.unwrap();
    }
    sleep(ms(3000)).await;
    assert_eq!(member.last_index(), before);
    disk.set_stuck(false);
    sleep(ms(3000)).await;
    assert!(member.last_index() >= last);
}

/// The library keeps a note of each `Ready` until the disk has caught up.
#[tokio::test(start_paused = true)]
async fn heartbeats_leave_no_notes_in_a_member_whose_disk_is_stuck() {
    let (world, nemesis, follower) = founded(3).await;
    let place = (nemesis.leader().unwrap() + 1) % PLACES;
    let member = member_at(&nemesis, place);
    world.disk(nemesis.machine(place)).set_stuck(true);
    follower.append().await.unwrap();
    sleep(ms(5000)).await;
    let before = member.last_unsaved_ready().unwrap();
    sleep(ms(60_000)).await;
    assert_eq!(member.last_unsaved_ready(), Some(before));
}

#[tokio::test(start_paused = true)]
async fn a_proposal_that_no_client_would_make_is_not_appended() {
    let (_world, nemesis, _) = founded(4).await;
    let leader = member_at(&nemesis, nemesis.leader().unwrap());
    let read = leader.answer(Request(Ask::Read { seen: None, wanted: Wanted::Nothing })).await;
    let Ok(Answer(Said::Read(news))) = read else { panic!("{read:?}") };
    let propose = async |number, content, bytes| {
        let (seen, data, wanted) = (news.seen, vec![0; bytes].into(), Wanted::Nothing);
        let proposal = Proposal { name: (1, number), seen, run: None, content, data, wanted };
        leader.answer(Request(Ask::Propose(proposal))).await.is_ok()
    };
    assert!(propose(0, Content::Piece, TUNING.piece_bytes).await);
    let piece = leader.last_index();
    let taken = [
        propose(1, Content::Entry { pieces: Vec::new() }, TUNING.piece_bytes + 1).await,
        propose(2, Content::Entry { pieces: vec![piece; 2] }, 1).await,
        propose(3, Content::Checkpoint { position: 1 << 40, pieces: Vec::new() }, 1).await,
    ];
    assert_eq!((taken, leader.last_index()), ([false; 3], piece));

    let content = Content::Entry { pieces: (0..=1 << 16).collect() };
    let (seen, data, wanted) = (news.seen, Bytes::new(), Wanted::Nothing);
    let proposal = Proposal { name: (1, 4), seen, run: None, content, data, wanted };
    let refusal = leader.answer(Request(Ask::Propose(proposal))).await.unwrap_err();
    assert_eq!(refusal, crate::Failure::Hopeless("a value may have at most 65536 pieces".into()));
}

/// Stops every member, and starts it on a copy of its disk among `disks`, or else on its own.
async fn restart_all(nemesis: &Nemesis, disks: Option<&[MemoryDisk]>) -> Vec<MemoryDisk> {
    let (world, machines) =
        (&nemesis.world, Vec::from_iter((0..PLACES).map(|at| nemesis.machine(at))));
    sleep(ms(500)).await;
    machines.iter().for_each(|&machine| world.kill(machine, false));
    let left = Vec::from_iter(machines.iter().map(|&machine| world.disk(machine).copy()));
    for (place, &machine) in machines.iter().enumerate() {
        disks.iter().for_each(|disks| nemesis.set_disk(place, disks[place].copy()));
        world.start(machine, false);
    }
    until_all_vote(nemesis).await.unwrap();
    left
}

/// The sleeper has seen nothing that the old copy lacks, and both its runs begin at the same slot.
#[tokio::test(start_paused = true)]
async fn an_entry_that_slept_through_a_rollback_is_refused() {
    let (world, nemesis, sleeper) = founded(5).await;
    let old = restart_all(&nemesis, None).await;
    let head = sleeper.client.pin().await.unwrap();
    let run = sleeper.client.run();
    Follower::new(&world, 1).client.append_in(Some(run), vec![1]).await.unwrap();

    restart_all(&nemesis, Some(&old)).await;
    for bytes in [1, 2 * TUNING.piece_bytes] {
        let appended = sleeper.client.append_in(Some(run), vec![2; bytes]).await;
        assert!(appended.is_err(), "{appended:?}");
    }
    assert_eq!(sleeper.client.pin().await, Ok(head));
    assert!(!sleeper.client.run().is(run));
}

#[tokio::test(start_paused = true)]
async fn a_run_outlasts_its_leader_its_members_and_its_first_slot() {
    let (world, nemesis, Follower { client, .. }) = founded(6).await;
    let run = client.run();
    for place in 0..PLACES {
        world.kill(nemesis.machine(place), true);
        world.start(nemesis.machine(place), false);
        until_all_vote(&nemesis).await.unwrap();
        let position = client.append_in(Some(run), vec![1]).await.unwrap();
        client.fold(position, vec![2]).await.unwrap();
    }
    assert!(client.run().is(run));
}

/// Old files with the entries at the positions from 1 to `last`.
struct OldFiles {
    last: u64,
    digests: Vec<(u64, u64)>,
    is_retired: Mutex<bool>,
}

#[async_trait]
impl Heritage for OldFiles {
    async fn examine(&self) -> io::Result<Option<HeritageSummary>> {
        let (end, digests) = (End { term: 2, index: self.last }, self.digests.clone());
        Ok((!*self.is_retired.lock()).then_some(HeritageSummary { ledger: 7, end, digests }))
    }

    async fn load(&self) -> io::Result<Stretch> {
        let entries = (1..=self.last).map(|position| (position, vec![1; 400])).collect();
        Ok(Stretch { checkpoint: None, entries })
    }

    async fn retire(&self) -> io::Result<()> {
        *self.is_retired.lock() = true;
        Ok(())
    }
}

fn start_on_old_files(world: &Arc<World>, place: usize, last: u64, digest: u64) -> Arc<OldFiles> {
    let files =
        Arc::new(OldFiles { last, digests: vec![(last, digest)], is_retired: false.into() });
    world.state.lock().machines[CLIENTS + place].heritage = Some(files.clone());
    world.start(CLIENTS + place, false);
    files
}

#[tokio::test(start_paused = true)]
async fn a_move_that_the_old_build_has_overtaken_deletes_nothing() {
    // The founder's own old files may or may not have been among those that went on.
    for founders_last in [20, 10] {
        let world = World::new(5);
        let nemesis = nemesis_of(&world);
        for place in 0..PLACES {
            world.disk(CLIENTS + place).set_delay(ms(5));
            start_on_old_files(&world, place, 10, 0);
        }
        while member_at(&nemesis, 4).status().is_none_or(|status| status.running.is_none()) {
            sleep(ms(1)).await;
        }
        (0..PLACES).for_each(|place| world.kill(CLIENTS + place, false));

        let lasts = [20, 20, 20, 20, founders_last].into_iter().enumerate();
        let files = Vec::from_iter(lasts.map(|(at, last)| start_on_old_files(&world, at, last, 0)));
        sleep(ms(10_000)).await;
        assert!(files.iter().all(|files| !*files.is_retired.lock()));
        let ends = std::mem::take(&mut world.state.lock().violations);
        assert!(!ends.is_empty() && ends.iter().all(|end| end.contains("the old build has run")));

        // This is what the message asks for.
        for place in 0..PLACES {
            nemesis.set_disk(place, MemoryDisk::default());
            world.start(CLIENTS + place, false);
        }
        until_all_vote(&nemesis).await.unwrap();
        assert_eq!(member_at(&nemesis, 0).committed_after(0).len(), 20);
    }
}

/// Stops a move of ten entries as soon as the last member has converted them.
async fn interrupted_move(seed: u64) -> (Arc<World>, Nemesis) {
    let world = World::new(seed);
    let nemesis = nemesis_of(&world);
    for place in 0..PLACES {
        world.disk(CLIENTS + place).set_delay(ms(5));
        start_on_old_files(&world, place, 10, 0);
    }
    while member_at(&nemesis, 4).status().is_none_or(|status| status.running.is_none()) {
        sleep(ms(1)).await;
    }
    (0..PLACES).for_each(|place| world.kill(CLIENTS + place, false));
    (world, nemesis)
}

#[tokio::test(start_paused = true)]
async fn a_move_does_not_prefer_a_stale_conversion_that_a_person_forgot_to_clear() {
    let (world, nemesis) = interrupted_move(9).await;
    (0..4).for_each(|place| nemesis.set_disk(place, MemoryDisk::default()));
    let lasts = [20, 20, 20, 10, 10].into_iter().enumerate();
    let files = Vec::from_iter(lasts.map(|(at, last)| start_on_old_files(&world, at, last, 0)));
    sleep(ms(10_000)).await;
    assert!(files.iter().all(|files| !*files.is_retired.lock()));
    assert!((0..PLACES).all(|at| member_at(&nemesis, at).status().unwrap().pledge.is_none()));

    world.kill(CLIENTS + 4, false);
    nemesis.set_disk(4, MemoryDisk::default());
    world.start(CLIENTS + 4, false);
    until_all_vote(&nemesis).await.unwrap();
    assert_eq!(member_at(&nemesis, 0).committed_after(0).len(), 20);
}

#[tokio::test(start_paused = true)]
async fn old_files_that_return_after_a_move_are_deleted_only_if_they_go_no_further() {
    for (last, is_deleted) in [(5, true), (10, true), (11, false)] {
        let (world, nemesis) = interrupted_move(10).await;
        (0..PLACES).for_each(|place| world.start(CLIENTS + place, false));
        until_all_vote(&nemesis).await.unwrap();
        world.kill(CLIENTS, false);
        nemesis.set_disk(0, MemoryDisk::default());
        let files = start_on_old_files(&world, 0, last, 0);
        sleep(ms(10_000)).await;
        assert_eq!([*files.is_retired.lock(), nemesis.is_voting(0)], [is_deleted; 2]);
        assert!((1..PLACES).all(|place| nemesis.is_voting(place)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_loses_nothing_at_whichever_step_the_power_fails() {
    interrupt_every_step_of_a_move(30).await;
}

/// Its members' steps are then as short as their messages take, and so fall in other orders.
#[tokio::test(start_paused = true)]
async fn nor_does_a_move_on_quick_disks() {
    interrupt_every_step_of_a_move(5).await;
}

/// Every call of a disk takes longer than the step from one try to the next.
async fn interrupt_every_step_of_a_move(delay_ms: u64) {
    for moment in (0..).step_by(delay_ms as usize - 1) {
        let world = World::new(11);
        let nemesis = nemesis_of(&world);
        let files = [(0, 10), (1, 10), (2, 20), (3, 10), (4, 10)].map(|(place, last)| {
            world.disk(CLIENTS + place).set_delay(ms(delay_ms));
            start_on_old_files(&world, place, last, 0)
        });
        sleep(ms(moment)).await;
        let has_ended = files.iter().all(|files| *files.is_retired.lock());
        (0..PLACES).for_each(|place| world.kill(CLIENTS + place, true));
        (0..PLACES).for_each(|place| world.start(CLIENTS + place, false));
        until_all_vote(&nemesis).await.unwrap();
        assert_eq!(member_at(&nemesis, 0).committed_after(0).len(), 20, "at {moment} ms");
        (0..PLACES).for_each(|place| world.kill(CLIENTS + place, false));
        if has_ended {
            break;
        }
        assert!(moment < 10_000, "the move does not end");
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_ends_though_its_log_takes_long_to_write() {
    let world = World::new(6);
    let nemesis = nemesis_of(&world);
    for place in 0..PLACES {
        world.disk(CLIENTS + place).set_delay(ms(200));
        start_on_old_files(&world, place, 160, 0);
    }
    until_all_vote(&nemesis).await.unwrap();
    assert_eq!(member_at(&nemesis, 0).committed_after(0).len(), 160);
}

#[tokio::test(start_paused = true)]
async fn a_move_waits_if_the_only_two_copies_of_the_newest_entries_differ() {
    for (digest, is_moved) in [(1, true), (2, false)] {
        let world = World::new(7);
        world.start(CLIENTS + 3, false);
        let files = [(0, 10, 0), (1, 10, 0), (2, 20, 1), (4, 20, digest)]
            .map(|(place, last, digest)| start_on_old_files(&world, place, last, digest));
        sleep(ms(10_000)).await;
        assert!(files.iter().all(|files| *files.is_retired.lock() == is_moved));
    }
}

/// A source that breaks off after giving two changes of voters, and then lags behind both.
#[derive(Default)]
struct Relapsing {
    joiner: OnceLock<Arc<Member>>,
    copies: Mutex<usize>,
    has_seen_it_lead: Mutex<bool>,
}

#[async_trait]
impl Link for Relapsing {
    fn name(&self) -> &str {
        "relapsing"
    }

    async fn call(&self, request: &Request) -> Reply {
        let joiner = self.joiner.get().unwrap().status().unwrap();
        let (mut log, mut roster) = (Log::empty(7), Roster::default());
        let began = Record::Epoch {
            epoch: 1,
            voters: vec![joiner.identity, 2, 3, 4, 5],
            occupants: Vec::new(),
        };
        roster.apply(log.push(first_term(1), &began, Bytes::new()), &began);
        if matches!(request.0, Ask::Status) {
            let running = Some(RunningStatus { roster, ..RunningStatus::default() });
            let mut status = Status { place: 1, identity: 2, running, ..joiner };
            status.disk.ledger = Some(7);
            return Ok(Answer(Said::Status(status.into())));
        }
        let mut copies = self.copies.lock();
        *copies += 1;
        if *copies == 2 {
            return refused("it has gone");
        } else if *copies == 1 {
            for (place, identity) in [(3, 14), (4, 15)] {
                let swap = Record::Swap { place, identity, occupant: Default::default() };
                log.push(first_term(1) + 1, &swap, Bytes::new());
                log.push(first_term(1) + 1, &Record::Settle, Bytes::new());
            }
        }
        let (slots, roster) =
            (log.slots_after(0).cloned().collect(), (*copies > 2).then_some(roster));
        let copy = Copy { base: None, after: log.base.mark, slots, committed: 0, roster };
        Ok(Answer(Said::Copy(copy.into())))
    }

    /// The two processes that were replaced still run, and vote for whoever asks them.
    fn send(&self, request: Request) {
        let Ask::Raft { ledger, epoch, message, commit_time, .. } = request.0 else { return };
        let asked = Message::parse_from_bytes(&message).unwrap();
        let msg_type = match asked.msg_type {
            MessageType::MsgRequestPreVote => MessageType::MsgRequestPreVoteResponse,
            MessageType::MsgRequestVote => MessageType::MsgRequestVoteResponse,
            MessageType::MsgAppend => return *self.has_seen_it_lead.lock() = true,
            _ => return,
        };
        for (place, identity) in [(3, 4), (4, 5)] {
            let (to, term) = (asked.from, asked.term);
            let vote = Message { msg_type, from: identity, to, term, ..Message::default() };
            let message = vote.write_to_bytes().unwrap().into();
            let vote = Request(Ask::Raft { ledger, epoch, from: place, message, commit_time });
            let joiner = self.joiner.get().unwrap().clone();
            tokio::spawn(async move { joiner.receive(vote) });
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_joiner_runs_under_the_newest_roster_that_it_has_copied() {
    let settings = Settings {
        names: (0..PLACES).map(|place| place.to_string()).collect(),
        place: 0,
        machine: 0,
        may_found: false,
        presumed_lost: Vec::new(),
        presume_lost_after: None,
        seed: 8,
        heritage: None,
        tuning: TUNING,
    };
    let source = Arc::new(Relapsing::default());
    let links = (0..PLACES).map(|_| source.clone() as _).collect();
    let joiner =
        source.joiner.get_or_init(|| Member::new(settings, links, Arc::new(MemoryDisk::default())));
    let _ = timeout(ms(1000), joiner.run()).await;
    assert!(!*source.has_seen_it_lead.lock(), "replaced voters made it a second leader");
    assert_eq!(joiner.last_index(), 5);
    assert_eq!(joiner.status().unwrap().running.unwrap().roster.voters[1..], [2, 3, 14, 15]);
}
