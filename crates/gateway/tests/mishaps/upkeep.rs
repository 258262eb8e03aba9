//! A cluster's founding, its steward, flushing and folding, whatever the pace and the settings.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use skyweave_error::Error;
use skyweave_protocol::{Ingest, Service};
use tokio::time::{Instant, sleep};

use crate::groups::tail;
use crate::site::{ROWS, Site, stars};
use crate::slow_link::LOST;

#[tokio::test(start_paused = true)]
async fn the_log_is_folded_promptly_however_long_garbage_is_kept() {
    let site = Site::of(1, |settings| {
        settings.upkeep.collect_after = Duration::from_hours(24);
        settings.upkeep.least_fold_bytes = 1;
    });
    tokio::spawn(site.gateway().keep_watch());
    site.ingest("first", stars()).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    assert!(site.has_checkpoint().await);
}

#[tokio::test(start_paused = true)]
async fn a_flush_is_not_made_again_because_the_ledger_is_slow_to_take_it() {
    let (site, errands) = (Site::with_stars().await, Arc::new(AtomicUsize::new(0)));
    let counted = errands.clone();
    let gateway = site.gateway_with_delays(move |_, call| {
        counted.fetch_add((call == "make_images").into(), Relaxed);
        0
    });
    site.take_merges(false);
    gateway.clone().ingest(Ingest::new("stars", "small"), stars()).await.unwrap();
    tokio::spawn(gateway.keep_watch());
    sleep(Duration::from_secs(16)).await;
    assert_eq!((errands.load(Relaxed), tail(&site).await), (1, 1));
    site.take_merges(true);
    sleep(Duration::from_millis(10)).await;
    assert_eq!(tail(&site).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_new_cluster_takes_no_batch_until_all_its_nodes_have_answered() {
    let (site, is_late) = (Site::of(6, |_| {}), Arc::new(AtomicBool::new(true)));
    let is_silent = is_late.clone();
    let gateway =
        site.gateway_with_delays(
            move |node, _| {
                if node == "f" && is_silent.load(Relaxed) { LOST } else { 0 }
            },
        );
    tokio::spawn(gateway.clone().keep_watch());
    let send =
        async || gateway.clone().ingest(Ingest::new("stars", "first"), stars()).await.map(drop);
    sleep(Duration::from_secs(60)).await;
    let refusal = send().await;
    assert!(
        matches!(&refusal, Err(Error::Unavailable(why)) if why.contains("f has never answered")),
        "{refusal:?}"
    );
    is_late.store(false, Relaxed);
    sleep(Duration::from_secs(60)).await;
    assert_eq!((send().await, site.read("stars").await), (Ok(()), Ok(ROWS)));
}

#[tokio::test(start_paused = true)]
async fn a_dead_steward_is_replaced_in_half_the_time_for_which_garbage_is_kept() {
    for (kept_seconds, lived_seconds) in [(12, 20), (12, 21), (600, 702), (600, 750)] {
        let kept = Duration::from_secs(kept_seconds);
        let site = Site::of(3, |settings| settings.upkeep.collect_after = kept);
        let steward = async || site.state().await.term.steward;
        let first = tokio::spawn(site.gateway().keep_watch());
        sleep(Duration::from_secs(5)).await;
        let second = tokio::spawn(site.another_gateway().keep_watch());
        sleep(Duration::from_secs(lived_seconds - 5)).await;
        assert_eq!(steward().await.as_deref(), Some("gateway"));
        first.abort();
        let died = Instant::now();
        while steward().await.as_deref() != Some("another") {
            // The others look at the ledger once a second.
            assert!(died.elapsed() <= kept / 2 + Duration::from_secs(1), "{kept:?}");
            sleep(Duration::from_millis(500)).await;
        }
        second.abort();
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_crowded_cell_is_merged_without_rests_and_beside_a_silent_replica() {
    for (batches, is_crowded) in [(20, false), (200, true)] {
        let site = Site::without_groups(6, |settings| {
            settings.upkeep.repair_after = Duration::from_hours(1)
        });
        for key in 0..batches {
            site.ingest(&key.to_string(), stars()).await.unwrap();
        }
        let state = site.state().await;
        let holder = state.catalogs.segments().next().unwrap().1.holders[0].node;
        let (silent, hasty) =
            (state.members.get(holder).name.clone(), Arc::new(AtomicUsize::new(0)));
        let counted = hasty.clone();
        let gateway = site.gateway_with_delays(move |node, call| {
            counted.fetch_add((call == "recut without rests").into(), Relaxed);
            if node == silent { LOST } else { 0 }
        });
        let watch = tokio::spawn(gateway.keep_watch());
        sleep(Duration::from_secs(60)).await;
        let left = site.state().await.catalogs.segments().count() as u64;
        assert_eq!((left, hasty.load(Relaxed)), if is_crowded { (1, 3) } else { (batches, 0) });
        assert_eq!(site.read("stars").await, Ok(batches * ROWS));
        watch.abort();
    }
}

#[tokio::test(start_paused = true)]
async fn batches_are_refused_while_nobody_folds_the_log_and_taken_once_another_gateway_has() {
    let site = Site::of(1, |settings| settings.upkeep.most_unfolded_bytes = 20_000);
    let (mut stored, mut refusal) = (0, None);
    while stored < 100 && refusal.is_none() {
        refusal = site.ingest(&stored.to_string(), stars()).await.err();
        stored += u64::from(refusal.is_none());
    }
    assert!(refusal.is_some_and(|refusal| refusal.is_overload()) && stored > 10, "{stored}");
    assert_eq!(site.read("stars").await, Ok(stored * ROWS));
    assert!(site.ingest("0", stars()).await.is_ok(), "a repeat is owed its receipt");
    tokio::spawn(site.another_gateway().keep_watch());
    sleep(Duration::from_secs(30)).await;
    site.ingest("next", stars()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_version_is_kept_for_the_part_of_a_second_too() {
    let kept = Duration::from_millis(900);
    let site = Site::of(1, |settings| settings.upkeep.keep_versions = kept);
    tokio::spawn(site.gateway().keep_watch());
    for round in 0..20 {
        sleep(Duration::from_millis(170 * round)).await;
        let began = Instant::now();
        let next = site.ingest(&round.to_string(), stars()).await.unwrap().version;
        while site.state().await.calendar.horizon < next {
            sleep(Duration::from_millis(100)).await;
        }
        assert!(began.elapsed() >= kept, "{round}");
    }
}
