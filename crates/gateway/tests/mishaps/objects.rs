//! Gateways that found objects in one place neither starve one another nor wait for the dead.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Entry, Queueing, Spots, Turn};
use skyweave_protocol::{Ingest, Rows, Service};
use skyweave_sky::{Position, Radius};
use tokio::time::{Instant, sleep};

use crate::site::{ROWS, Site, stars};

/// So many rows at one position. They found an object unless an earlier batch had as many.
async fn send(gateway: std::sync::Arc<impl Service>, key: &str, rows: u64) {
    try_sending(gateway, key, rows).await.unwrap();
}

async fn try_sending(gateway: std::sync::Arc<impl Service>, key: &str, rows: u64) -> Result<()> {
    let Rows { heading, batches } = stars();
    let batches = batches.map_ok(move |all| all.slice(0, rows as usize)).boxed();
    let ingest = Ingest { associate: Some(Radius::USUAL_MARGIN), ..Ingest::new("night", key) };
    gateway.ingest(ingest, Rows { heading, batches }).await?.gather().await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn a_slow_gateway_gets_its_turn_while_a_quick_one_keeps_founding_objects() {
    let site = Site::new();
    send(site.gateway(), "quick-1", 1).await;
    let quick = async {
        for rows in 2..=ROWS {
            send(site.gateway(), &format!("quick-{rows}"), rows).await;
            sleep(Duration::from_millis(40)).await;
        }
    };
    tokio::select! {
        () = quick => panic!("the slow gateway was starved"),
        () = send(site.another_gateway(), "slow", 1) => {}
    }
}

#[tokio::test(start_paused = true)]
async fn the_turn_of_a_gateway_that_has_died_holds_up_only_one_batch() {
    let (site, patience) = (Site::new(), Duration::from_secs(2));
    send(site.gateway(), "first", 1).await;
    let spots = Spots::of(&[Position::new(1.0, 1.0).unwrap().key()], Radius::USUAL_MARGIN);
    site.append(&Entry::Turn(Queueing::Ask(Turn {
        id: 1,
        catalog: "night".into(),
        spots,
        patience,
        ids: None,
    })))
    .await;
    site.gateway().version().await.unwrap();
    for (key, seconds) in [("second", 2), ("third", 0)] {
        let began = Instant::now();
        send(site.gateway(), key, 1).await;
        assert_eq!(began.elapsed().as_secs(), seconds);
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_with_a_slow_link_holds_up_others_only_briefly_and_sends_its_caller_elsewhere() {
    let site = Site::new();
    send(site.gateway(), "quick-1", 1).await;
    let crawling = site.gateway_with_delays(|_, call| if call == "stage" { 12_000 } else { 0 });
    let quick = async {
        for rows in 2..=ROWS {
            let began = Instant::now();
            send(site.gateway(), &format!("quick-{rows}"), rows).await;
            assert!(began.elapsed().as_secs() < 5, "{:?}", began.elapsed());
            sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        () = quick => panic!("the slow gateway kept its caller"),
        sent = try_sending(crawling, "far", 1) => assert!(matches!(sent, Err(Error::Unavailable(_)))),
    }
    assert!(site.gateway().receipt("night".into(), "far".into()).await.unwrap().is_none());
}

#[tokio::test(start_paused = true)]
async fn a_long_search_for_objects_is_listed_and_its_batch_is_not_stored_if_it_is_cancelled() {
    let site = Site::new();
    send(site.gateway(), "first", 1).await;
    let gateway =
        site.gateway_with_delays(
            |_, call| if ["answer", "read_all"].contains(&call) { 20_000 } else { 0 },
        );
    let sending = tokio::spawn(try_sending(gateway.clone(), "costly", 2));
    sleep(Duration::from_secs(10)).await;
    let listed = gateway.clone().running(None).await.unwrap().remove(0);
    assert_eq!(listed.question, "associate batch 'costly' of night");
    assert_eq!(gateway.clone().cancel(listed.id, None).await, Ok(true));
    assert!(matches!(sending.await.unwrap(), Err(Error::Cancelled(_))));
    sleep(Duration::from_secs(60)).await;
    assert!(gateway.receipt("night".into(), "costly".into()).await.unwrap().is_none());
}

/// Sends a batch to one gateway again and again until it is stored, as a client with no other does.
async fn insist(gateway: std::sync::Arc<impl Service>) {
    while let Err(error) = try_sending(gateway.clone(), "far", 1).await {
        assert!(matches!(error, Error::Unavailable(_)), "{error}");
    }
}

/// Founds an object every two seconds. Gives how many seconds each batch waited that waited at all.
async fn waits_of_a_quick_sender(site: &Site) -> Vec<u64> {
    let mut waits = Vec::new();
    for rows in 2..=ROWS {
        let began = Instant::now();
        send(site.gateway(), &format!("quick-{rows}"), rows).await;
        waits.extend(Some(began.elapsed().as_secs()).filter(|seconds| *seconds > 0));
        sleep(Duration::from_secs(2)).await;
    }
    waits
}

/// Stores a batch through a gateway whose attempts take so many `seconds`. Gives a rival's waits.
async fn store_slowly(seconds: u64) -> Vec<u64> {
    let site = Site::new();
    send(site.gateway(), "quick-1", 1).await;
    let delay_ms = move |_: &str, call: &str| if call == "stage" { 1000 * seconds } else { 0 };
    let insisting = tokio::spawn(insist(site.gateway_with_delays(delay_ms)));
    let waits = waits_of_a_quick_sender(&site).await;
    assert!(insisting.is_finished(), "an attempt of {seconds} s never succeeded");
    insisting.await.unwrap();
    waits
}

#[tokio::test(start_paused = true)]
async fn a_batch_whose_only_gateway_is_slow_is_stored_and_others_wait_for_one_turn() {
    for seconds in [5, 12, 25] {
        let waits = store_slowly(seconds).await;
        assert!(matches!(waits[..], [wait] if wait <= 30), "{waits:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn others_wait_for_only_one_attempt_of_a_slow_gateway() {
    for seconds in [5, 12, 25] {
        let waits = store_slowly(seconds).await;
        assert!(matches!(waits[..], [wait] if wait <= seconds + 1), "{waits:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn nobody_waits_for_a_batch_that_no_turn_is_long_enough_for() {
    let site = Site::new();
    send(site.gateway(), "quick-1", 1).await;
    let crawling = site.gateway_with_delays(|_, call| if call == "stage" { 40_000 } else { 0 });
    tokio::spawn(insist(crawling));
    assert_eq!(waits_of_a_quick_sender(&site).await, [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_long_turn_ends_within_seconds_if_its_gateway_has_died() {
    let (site, patience) = (Site::new(), Duration::from_secs(30));
    send(site.gateway(), "first", 1).await;
    let spots = Spots::of(&[Position::new(1.0, 1.0).unwrap().key()], Radius::USUAL_MARGIN);
    site.append(&Entry::Turn(Queueing::Ask(Turn {
        id: 1,
        catalog: "night".into(),
        spots,
        patience,
        ids: None,
    })))
    .await;
    site.gateway().version().await.unwrap();
    assert_eq!(waits_of_a_quick_sender(&site).await, [4]);
}

#[tokio::test(start_paused = true)]
async fn a_batch_whose_attempt_takes_most_of_a_turn_is_stored_beside_a_rival_that_never_rests() {
    for (attempt_ms, rival_ms) in [(2500, 400), (3800, 400), (2500, 900)] {
        let site = Site::new();
        send(site.gateway(), "quick-1", 1).await;
        let taking = |ms: u64| site.gateway_with_delays(move |_, of| ms * u64::from(of == "stage"));
        let rival = taking(rival_ms);
        let quick = async {
            for rows in 2..=ROWS {
                send(rival.clone(), &format!("quick-{rows}"), rows).await;
            }
        };
        tokio::select! {
            () = quick => panic!("an attempt of {attempt_ms} ms never succeeded"),
            () = insist(taking(attempt_ms)) => {}
        }
    }
}
