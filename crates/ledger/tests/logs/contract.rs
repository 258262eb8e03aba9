//! The promises of [`Log`], each tested through two handles on one log.

use std::sync::Arc;

use futures::future::join_all;
use skyweave_ledger::{EmbeddedLog, Log, Proposal, Version};

use crate::etcd_members::{Etcd, log_at};
use crate::plain;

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
            async fn etcd() {
                let etcd = Etcd::start(3).await;
                $promise([etcd.log().await, log_at(&etcd.endpoints[1..], "sky").await]).await;
            }
        }
    )*};
}

on_both_logs!(
    an_entry_joins_only_if_every_register_holds_what_it_expects,
    one_of_many_racing_claims_wins,
    concurrent_appends_are_read_once_each_in_order,
    a_read_returns_exactly_the_entries_between_any_two_versions,
    entries_of_every_size_come_back_whole,
    a_pin_covers_every_append_that_returned_before_it,
);

fn claim(register: &str, expected: Option<Version>) -> Proposal {
    Proposal {
        expects: vec![(register.into(), expected)],
        sets: vec![register.into()],
        ..plain("")
    }
}

async fn an_entry_joins_only_if_every_register_holds_what_it_expects([one, other]: Handles) {
    assert_eq!(one.pin().await.unwrap(), Version(0));
    let name = &"銀河/\0 ".repeat(150);
    assert_eq!(one.append(claim(name, Some(Version(0)))).await, Ok(None));
    let first = one.append(claim(name, None)).await.unwrap().unwrap();
    assert_eq!(other.append(claim(name, None)).await, Ok(None));
    assert_eq!(other.append(claim(name, Some(Version(first.0 + 1)))).await, Ok(None));

    let mut both = claim("b", None);
    both.expects.push((name.clone(), None));
    assert_eq!(other.append(both.clone()).await, Ok(None));
    both.expects[1].1 = Some(first);
    both.sets.push("b".into());
    let second = other.append(both).await.unwrap().unwrap();

    let third = one.append(claim("b", Some(second))).await.unwrap().unwrap();
    let fourth = one.append(claim(name, Some(first))).await.unwrap().unwrap();
    assert_eq!(other.append(claim(name, Some(first))).await, Ok(None));
    let read = other.read(Version(0), other.pin().await.unwrap()).await.unwrap();
    assert!(read.iter().map(|entry| entry.0).eq([first, second, third, fourth]));
}

async fn one_of_many_racing_claims_wins(logs: Handles) {
    let mut holder = None;
    for _ in 0..10 {
        let claims = logs.iter().cycle().take(16).map(|log| log.append(claim("lease", holder)));
        let won: Vec<_> = join_all(claims).await.into_iter().filter_map(Result::unwrap).collect();
        assert_eq!(won.len(), 1);
        holder = Some(won[0]);
    }
    assert_eq!(logs[0].read(Version(0), holder.unwrap()).await.unwrap().len(), 10);
}

/// Appends `each` entries from every one of `tasks`, and returns them in the order of versions.
async fn fill(logs: &Handles, tasks: usize, each: usize) -> Vec<(Version, Vec<u8>)> {
    let tasks = (0..tasks).map(|task| async move {
        let mut appended = Vec::new();
        for number in 0..each {
            let entry = format!("{task} {number}").into_bytes();
            appended.push((logs[task % 2].append(plain(&*entry)).await.unwrap().unwrap(), entry));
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
    assert_eq!(logs[0].read(Version(0), logs[0].pin().await.unwrap()).await.unwrap(), appended);
}

async fn a_read_returns_exactly_the_entries_between_any_two_versions(logs: Handles) {
    let mut appended = fill(&logs, 150, 2).await;
    for _ in 0..300 {
        logs[0].pin().await.unwrap();
    }
    appended.extend(fill(&logs, 20, 5).await);
    let last = logs[1].pin().await.unwrap().0;
    for after in 0..=last {
        for (log, span) in logs.iter().zip([1, after * 7 % 400]) {
            let (after, through) = (Version(after), Version(last.min(after + span)));
            let between = appended.iter().filter(|entry| after < entry.0 && entry.0 <= through);
            let read = log.read(after, through).await.unwrap();
            assert!(read.iter().eq(between), "after {after} through {through}");
        }
    }
}

async fn entries_of_every_size_come_back_whole([one, other]: Handles) {
    let mut appended = Vec::new();
    for bytes in [0, 1, 1 << 16, (1 << 16) + 1, 1 << 20, 7_000_001].into_iter().chain([60_000; 80])
    {
        let entry: Vec<_> = (0..bytes).map(|place| (place % 251) as u8).collect();
        appended.push((one.append(plain(&*entry)).await.unwrap().unwrap(), entry));
    }
    assert!(other.read(Version(0), other.pin().await.unwrap()).await.unwrap() == appended);
}

async fn a_pin_covers_every_append_that_returned_before_it([one, other]: Handles) {
    let task = async || {
        for _ in 0..25 {
            let appended = one.append(plain("")).await.unwrap().unwrap();
            assert!(other.pin().await.unwrap() >= appended);
        }
    };
    join_all((0..16).map(|_| task())).await;
}
