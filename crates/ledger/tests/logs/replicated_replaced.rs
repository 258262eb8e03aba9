//! A follower that lives on while its log is lost, and another is founded or restored in its place.

use skyweave_consensus::MemoryDisk;
use skyweave_error::Error;
use skyweave_ledger::{Checkpoint, Entry, Ledger, Log, WriteError};
use skyweave_store::ClusterId;

use crate::members::Members;

fn founding() -> Entry {
    Entry::found(ClusterId::fresh())
}

/// Appends an entry, and folds the log after it, so many times.
async fn grow(ledger: &Ledger, folds: usize) {
    for _ in 0..folds {
        let (_, state) = ledger.propose(&founding()).await.unwrap();
        ledger.fold(Checkpoint::of(&state).unwrap()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_neither_reads_nor_writes_a_log_that_was_founded_in_the_place_of_its_own() {
    let folds = [(0, 0), (0, 1), (0, 3), (1, 0), (1, 3)];
    let cases = folds.iter().flat_map(|&(one, other)| [(false, one, other), (true, one, other)]);
    for case @ (is_replaced, folds_before, folds_after) in cases {
        let mut members = Members::start(1).await;
        let first = Ledger::new(members.log().0);
        first.propose(&founding()).await.unwrap();
        grow(&first, folds_before).await;
        let follower = Ledger::new(members.log().0);
        follower.latest().await.unwrap();
        if is_replaced {
            members.restart_on(vec![MemoryDisk::default()]).await;
        }
        let later = Ledger::new(members.log().0);
        grow(&later, folds_after).await;
        let (_, state) = later.propose(&founding()).await.unwrap();

        let proposed = follower.propose(&founding()).await.map(drop);
        let latest = follower.latest().await.map(|state| state.cluster);
        if is_replaced {
            assert!(matches!(proposed, Err(WriteError::Refused(_))), "{case:?}: {proposed:?}");
            assert_eq!(members.log().0.pin().await, Ok(state.position), "{case:?}");
            assert!(latest.unwrap_err().to_string().contains("restart the gateway"), "{case:?}");
        } else {
            assert_eq!((proposed.is_ok(), latest), (true, Ok(state.cluster)), "{case:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_is_paused_in_the_middle_of_a_proposal_does_not_go_on_with_another_log() {
    for (passes, folds) in (0..2).flat_map(|passes| [(passes, 0), (passes, 3)]) {
        let mut members = Members::start(1).await;
        let (log, gate) = members.log();
        let follower = Ledger::new(log);
        let (_, before) = follower.propose(&founding()).await.unwrap();
        let entry = founding();
        let mut proposal = std::pin::pin!(follower.propose(&entry));
        assert!(gate.run(passes, &mut proposal).await.is_none());

        members.restart_on(vec![MemoryDisk::default()]).await;
        let founder = Ledger::new(members.log().0);
        for _ in 0..3 {
            founder.propose(&founding()).await.unwrap();
        }
        grow(&founder, folds).await;
        assert!(proposal.await.is_err(), "{passes}, {folds}");
        assert!(follower.latest().await.is_err(), "{passes}, {folds}");
        assert!(
            follower.fold(Checkpoint::of(&before).unwrap()).await.is_err(),
            "{passes}, {folds}"
        );
        assert_eq!(follower.known().position, before.position, "{passes}, {folds}");
        assert_eq!(members.log().0.pin().await, Ok(founder.known().position), "{passes}, {folds}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_has_gone_back_takes_no_entry_even_if_it_has_grown_again() {
    for growth in [0, 20] {
        let mut members = Members::start(3).await;
        let (log, _) = members.log();
        log.append("kept".into()).await.unwrap();
        let copies = members.disks.iter().map(MemoryDisk::copy).collect();
        log.append("lost".into()).await.unwrap();
        members.restart_on(copies).await;
        let (other, _) = members.log();
        for _ in 0..growth {
            other.append("other".into()).await.unwrap();
        }
        let head = other.pin().await;
        let refusal = Error::from(log.append("next".into()).await.unwrap_err());
        assert!(refusal.to_string().contains("gone back"), "{refusal}");
        assert!(log.pin().await.unwrap_err().to_string().contains("gone back"));
        assert_eq!(other.pin().await, head);
    }
}
