use super::*;
use crate::protocol::{DiskStatus, RunningStatus};

const ABSENT: Option<Status> = None;

fn with_disk(end: Option<End>, is_writable: bool) -> Option<Status> {
    let ledger = end.map(|_| 7);
    let disk = DiskStatus { ledger, end, is_writable, has_history: true, ..DiskStatus::default() };
    Some(Status { disk, ..Status::default() })
}

fn at(term: u64, index: u64) -> Option<Status> {
    with_disk(Some(End { term, index }), true)
}

fn read_only(index: u64) -> Option<Status> {
    with_disk(Some(End { term: 2, index }), false)
}

fn damaged() -> Option<Status> {
    with_disk(None, true)
}

/// It runs under the identity that the roster has for its place.
fn running(is_voting: bool) -> Option<Status> {
    let roster = Roster { epoch: 1, voters: vec![1, 2, 3, 4, 5], ..Roster::default() };
    let running = Some(RunningStatus { roster, is_voting, ..RunningStatus::default() });
    at(2, 9).map(|status| Status { running, ..status })
}

fn excuse(names: &str) -> Excuse {
    Excuse { named: names.bytes().map(|name| usize::from(name - b'a')).collect(), overdue: None }
}

/// The plan of each member that is waiting.
fn plans(seen: [Option<Status>; 5], lost: &str, unconfirmed: &str) -> Vec<(char, Plan)> {
    let (names, mut seen) = (["a", "b", "c", "d", "e"].map(String::from), seen.to_vec());
    for (place, status) in (1..).zip(&mut seen).filter_map(|(at, of)| Some((at, of.as_mut()?))) {
        let is_running = status.running.is_some();
        status.identity = if is_running { place } else { 100 + place };
        status.excuse = excuse(if is_running { "" } else { lost });
    }
    let unconfirmed = Some(excuse(unconfirmed)).filter(|excuse| !excuse.named.is_empty());
    let is_waiting = |place: &usize| seen[*place].as_ref().is_some_and(|of| of.running.is_none());
    let plan = |place| {
        Census::new(&names, place, seen.clone()).plan(unconfirmed.as_ref().map(|of| (of, "FILE")))
    };
    (0..5).filter(is_waiting).map(|place| ((b'a' + place as u8).into(), plan(place))).collect()
}

fn who_begins(seen: [Option<Status>; 5], lost: &str) -> String {
    let beginning = plans(seen, lost, "").into_iter().filter(|of| of.1 == Plan::Begin(Some(7)));
    beginning.map(|(name, _)| name).collect()
}

#[test]
fn old_files_that_share_their_damage_with_a_copy_are_not_moved() {
    let old = |index, digests: &[u64]| {
        at(2, index)
            .map(|status| Status { digests: (1..).zip(digests.to_vec()).collect(), ..status })
    };
    let (sound, rotten) = (|| old(8, &[1]), || old(9, &[2, 4]));
    assert_eq!(who_begins([old(9, &[1, 3]), sound(), sound(), rotten(), rotten()], ""), "a");
    assert_eq!(who_begins([old(3, &[]), sound(), sound(), rotten(), rotten()], ""), "");
    assert_eq!(who_begins([old(3, &[]), sound(), sound(), damaged(), rotten()], ""), "c");
}

#[test]
fn only_the_member_with_the_newest_disk_begins_an_epoch() {
    assert_eq!(who_begins([at(3, 5), at(2, 9), at(2, 7), at(2, 7), at(2, 6)], ""), "a");
    assert_eq!(who_begins([damaged(), damaged(), at(2, 9), at(2, 7), at(2, 9)], ""), "e");
    assert_eq!(who_begins([at(2, 1), at(2, 1), damaged(), damaged(), damaged()], ""), "");
}

#[test]
fn nobody_begins_while_a_member_is_absent_and_not_presumed_lost() {
    let seen = || [at(2, 1), at(2, 2), at(2, 1), ABSENT, ABSENT];
    assert_eq!(who_begins(seen(), "d"), "");
    assert_eq!(who_begins(seen(), "de"), "b");
    assert_eq!(who_begins([at(2, 1), at(2, 2), damaged(), ABSENT, ABSENT], "de"), "");
}

#[test]
fn running_members_are_halted_only_if_they_cannot_recover_and_all_have_answered() {
    let plan = |seen, lost| plans(seen, lost, "").remove(0).1;
    let (voter, stranded) = (|| running(true), || running(false));
    assert_eq!(plan([stranded(), stranded(), at(2, 1), at(2, 1), damaged()], ""), Plan::Halt);
    assert_eq!(plan([stranded(), stranded(), at(2, 1), ABSENT, ABSENT], "de"), Plan::Halt);
    assert!(matches!(
        plan([stranded(), stranded(), at(2, 1), at(2, 1), ABSENT], ""),
        Plan::Wait(_)
    ));
    assert_eq!(plan([stranded(), stranded(), stranded(), at(9, 9), at(9, 9)], ""), Plan::Join(2));
    assert_eq!(plan([voter(), voter(), voter(), at(9, 9), ABSENT], "abc"), Plan::Join(2));
}

#[test]
fn a_read_only_disk_is_passed_over_only_for_one_as_new() {
    assert_eq!(who_begins([at(2, 9), at(2, 7), at(2, 6), at(2, 8), read_only(9)], ""), "a");
    assert_eq!(who_begins([read_only(9), at(2, 8), at(2, 8), at(2, 8), read_only(1)], ""), "");
    assert_eq!(who_begins([at(2, 9), at(2, 9), read_only(1), read_only(1), read_only(1)], ""), "");
}

#[test]
fn two_disks_are_believed_only_once_just_those_that_lack_one_are_named() {
    let seen = || [at(2, 1), damaged(), at(2, 2), damaged(), ABSENT];
    assert_eq!(who_begins(seen(), "bde"), "c");
    assert_eq!(who_begins(seen(), "be"), "");
    assert_eq!(who_begins(seen(), "abde"), "");
    assert_eq!(who_begins([at(2, 1), damaged(), ABSENT, damaged(), damaged()], "bde"), "");
    assert_eq!(who_begins([at(2, 1), ABSENT, at(2, 2), ABSENT, ABSENT], "bde"), "");
    assert_eq!(who_begins([(); 5].map(|()| damaged()), "abcde"), "");
}

#[test]
fn naming_a_majority_starts_nobody_until_a_person_confirms_it_and_holds_up_nobody_either() {
    let asks = |plan: &Plan| matches!(plan, Plan::Wait(what) if what.ends_with("the file FILE"));
    let held = plans([at(2, 1), at(2, 1), damaged(), ABSENT, ABSENT], "", "cde");
    assert!(held.iter().all(|(_, plan)| asks(plan)));
    let free = plans([at(2, 1), at(2, 1), damaged(), at(2, 1), at(2, 2)], "", "cde");
    assert_eq!(free[4].1, Plan::Begin(Some(7)));
}
