//! The promises of [`Log`], each tested through two handles on one log.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use futures::future::join_all;
use skyweave_error::Error;
use skyweave_ledger::{Checkpoint, EmbeddedLog, Log, Position, Stretch, WriteError};

use crate::checkpoint_at;
use crate::members::Members;

type Handles = [Arc<dyn Log>; 2];

macro_rules! on_both_logs {
    ($($promise:ident),* $(,)?) => {$(
        mod $promise {
            use super::*;

            #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
            async fn embedded() {
                let folder = tempfile::tempdir().unwrap();
                let open = || Arc::new(EmbeddedLog::open(&folder.path().join("log")).unwrap());
                $promise([open(), open()]).await;
            }

            #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
            async fn replicated() {
                let members = Members::start(3).await;
                $promise([members.log().0, members.log_at(&[1, 2]).0]).await;
            }
        }
    )*};
}

on_both_logs!(
    concurrent_appends_are_read_once_each_in_order,
    a_read_returns_exactly_the_entries_between_any_two_positions,
    entries_of_every_size_come_back_whole,
    a_pin_covers_every_append_that_returned_before_it,
    a_follower_that_also_appends_misses_nobody_s_entries,
    a_fold_keeps_the_entries_since_the_checkpoint_before,
    checkpoints_of_every_size_come_back_whole,
    a_checkpoint_beyond_the_log_is_refused,
    the_newest_of_racing_folds_stands,
    followers_see_no_gap_while_folds_race_with_appends,
);

/// Appends `each` entries from every one of `tasks`, and returns them in the order of positions.
async fn fill(logs: &Handles, tasks: usize, each: usize) -> Vec<(Position, Vec<u8>)> {
    let tasks = (0..tasks).map(|task| async move {
        let mut appended = Vec::new();
        for number in 0..each {
            let entry = format!("{task} {number}").into_bytes();
            appended.push((logs[task % 2].append(entry.clone()).await.unwrap(), entry));
        }
        assert!(appended.is_sorted());
        appended
    });
    let mut appended = join_all(tasks).await.concat();
    appended.sort();
    appended
}

async fn concurrent_appends_are_read_once_each_in_order(logs: Handles) {
    let appended = fill(&logs, 200, 12).await;
    assert_eq!(
        logs[0].read(Position(0), logs[0].pin().await.unwrap()).await.unwrap().entries,
        appended
    );
}

async fn a_read_returns_exactly_the_entries_between_any_two_positions(logs: Handles) {
    let mut appended = fill(&logs, 150, 2).await;
    for _ in 0..300 {
        logs[0].pin().await.unwrap();
    }
    appended.extend(fill(&logs, 20, 5).await);
    let last = logs[1].pin().await.unwrap().0;
    for after in 0..=last {
        for (log, span) in logs.iter().zip([1, after * 7 % 400]) {
            let (after, through) = (Position(after), Position(last.min(after + span)));
            let between = appended.iter().filter(|entry| after < entry.0 && entry.0 <= through);
            let read = log.read(after, through).await.unwrap().entries;
            assert!(read.iter().eq(between), "after {after} through {through}");
        }
    }
}

async fn entries_of_every_size_come_back_whole([one, other]: Handles) {
    let mut appended = Vec::new();
    for bytes in [0, 1, 1 << 16, (1 << 16) + 1, 1 << 20, 7_000_001].into_iter().chain([60_000; 80])
    {
        let entry: Vec<_> = (0..bytes).map(|place| (place % 251) as u8).collect();
        appended.push((one.append(entry.clone()).await.unwrap(), entry));
    }
    assert!(other.read(Position(0), other.pin().await.unwrap()).await.unwrap().entries == appended);
}

async fn a_pin_covers_every_append_that_returned_before_it([one, other]: Handles) {
    assert_eq!(one.pin().await, Ok(Position(0)));
    let task = async || {
        for _ in 0..25 {
            let appended = one.append("".into()).await.unwrap();
            assert!(other.pin().await.unwrap() >= appended);
        }
    };
    join_all((0..16).map(|_| task())).await;
}

async fn a_follower_that_also_appends_misses_nobody_s_entries([one, other]: Handles) {
    let mut known = Position(0);
    for round in 0..20_u8 {
        let mut appended = Vec::new();
        for (place, log) in [&one, &other, &one, &one].into_iter().enumerate() {
            if place == 3 || round >> place & 1 == 1 {
                let entry = vec![round, place as u8];
                appended.push((log.append(entry.clone()).await.unwrap(), entry));
            }
        }
        let last = appended.last().unwrap().0;
        assert_eq!(one.read(known, last).await.unwrap().entries, appended);
        known = last;
    }
}

async fn a_fold_keeps_the_entries_since_the_checkpoint_before(logs: Handles) {
    let appended = fill(&logs, 50, 16).await;
    let at = |place: usize| appended[place].0;
    let stretch = |checkpoint: Option<usize>, places: std::ops::Range<usize>| Stretch {
        checkpoint: checkpoint.map(|place| checkpoint_at(at(place), 9)),
        entries: appended[places].to_vec(),
    };
    let read = async |after, through| logs[1].read(after, through).await.unwrap();

    logs[0].fold(checkpoint_at(at(400), 9)).await.unwrap();
    assert_eq!(read(Position(0), at(799)).await, stretch(Some(400), 401..800));
    assert_eq!(read(at(0), at(799)).await, stretch(None, 1..800));

    logs[0].fold(checkpoint_at(at(700), 9)).await.unwrap();
    logs[0].fold(checkpoint_at(at(600), 9)).await.unwrap();
    logs[0].fold(checkpoint_at(at(700), 5)).await.unwrap();
    assert_eq!(read(at(400), at(799)).await, stretch(None, 401..800));
    assert_eq!(read(at(399), at(750)).await, stretch(Some(700), 701..751));
    assert_eq!(read(at(3), at(4)).await, stretch(Some(700), 0..0));

    logs[0].fold(checkpoint_at(at(799), 9)).await.unwrap();
    assert_eq!(logs[1].pin().await, Ok(at(799)));
    assert!(logs[1].append("next".into()).await.unwrap() > at(799));
}

async fn checkpoints_of_every_size_come_back_whole([one, other]: Handles) {
    for bytes in [0, 1, 1 << 18, 9_000_001, 2 << 20] {
        let checkpoint = checkpoint_at(one.append("".into()).await.unwrap(), bytes);
        one.fold(checkpoint.clone()).await.unwrap();
        let read = other.read(Position(0), checkpoint.position).await.unwrap();
        assert!(read == Stretch { checkpoint: Some(checkpoint), entries: Vec::new() });
    }
}

async fn a_checkpoint_beyond_the_log_is_refused([one, other]: Handles) {
    let last = one.append("a".into()).await.unwrap();
    let refused = one.fold(checkpoint_at(Position(last.0 + 1), 9)).await;
    assert!(matches!(refused, Err(Error::Unavailable(_))));
    assert_eq!(other.read(Position(0), last).await.unwrap().checkpoint, None);
}

async fn the_newest_of_racing_folds_stands(logs: Handles) {
    for round in 0..4 {
        let appended = fill(&logs, 6, 1).await;
        // In some rounds the newest finishes first, and in others last.
        let checkpoint =
            |place: usize| checkpoint_at(appended[place].0, (place + round) % 4 * 900_000);
        let folds = (0..6).map(|place| logs[place % 2].fold(checkpoint(place)));
        assert!(join_all(folds).await.iter().all(Result::is_ok));
        let read = logs[0].read(Position(0), appended[5].0).await.unwrap();
        assert!(read.checkpoint == Some(checkpoint(5)));
    }
}

/// The state is a number for each entry so far, so a gap, a repeat or a swap shows in it for ever.
async fn followers_see_no_gap_while_folds_race_with_appends(logs: Handles) {
    let (acknowledged, folds) = (RefCell::new(Vec::new()), Cell::new(0));
    let (numbers, restarts) = (Cell::new(0_u32), Cell::new(0));
    let write = async |writer: usize| {
        while folds.get() < 40 {
            let number = numbers.replace(numbers.get() + 1);
            let entry = number.to_le_bytes().repeat(if number % 16 == 0 { 80_000 } else { 1 });
            let appended = logs[writer % 2].append(entry).await;
            acknowledged.borrow_mut().push((number.to_le_bytes(), appended));
        }
    };
    let catch_up = async |log: &dyn Log, known: &mut Checkpoint| {
        let through = log.pin().await.unwrap();
        let Stretch { checkpoint, entries } = log.read(known.position, through).await.unwrap();
        if let Some(checkpoint) = checkpoint {
            assert!(checkpoint.state.starts_with(&known.state));
            restarts.set(restarts.get() + 1);
            *known = checkpoint;
        }
        for (position, entry) in entries {
            assert!(position > known.position);
            known.state.extend(&entry[..4]);
            known.position = position;
        }
        assert!(known.position >= through);
    };
    let follow = async |follower: usize| {
        let (log, mut known) = (&*logs[follower % 2], checkpoint_at(Position(0), 0));
        while folds.get() < 40 {
            catch_up(log, &mut known).await;
            if follower < 2 {
                log.fold(known.clone()).await.unwrap();
                folds.set(folds.get() + 1);
            }
            let wake = (folds.get() + follower.saturating_sub(2) * 3).min(40);
            while folds.get() < wake {
                tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            }
        }
        known
    };
    let (_, followers) = tokio::join!(join_all((0..12).map(write)), join_all((0..5).map(follow)));

    let mut last = checkpoint_at(Position(0), 0);
    catch_up(&*logs[0], &mut last).await;
    for mut known in followers {
        catch_up(&*logs[1], &mut known).await;
        assert!(known == last);
    }
    let (mut logged, mut certain): (Vec<_>, _) = (last.state.chunks(4).collect(), Vec::new());
    for (number, appended) in acknowledged.take() {
        match appended {
            Ok(position) => certain.push((position, number)),
            Err(WriteError::InDoubt(_)) => {
                logged.iter().position(|it| *it == number).map(|place| logged.remove(place));
            }
            Err(error) => assert!(matches!(error, WriteError::Refused(Error::Unavailable(_)))),
        }
    }
    certain.sort();
    assert!(logged.into_iter().eq(certain.iter().map(|(_, number)| number)));
    assert!(certain.len() > 12 && restarts.get() > 1);
}
