//! What a sender on the direct route cannot get away with, and what it gets round.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray, UInt64Array};
use arrow::compute::concat_batches;
use futures::FutureExt;
use futures::stream::{self, FuturesUnordered, StreamExt, TryStreamExt};
use skyweave_client::{Courier, Doubt, Reach, Session};
use skyweave_error::{Error, Result};
use skyweave_fuzz::racks::{Cargo, Racks, with_nodes_in, with_racks};
use skyweave_fuzz::site::{ingest, rows, stars};
use skyweave_ledger::{Beat, Change, Decision, Entry, Ids, Member, Part, Version};
use skyweave_protocol::{
    Brief, Delivery, Era, Handover, Health, Hello, Ingest, Moment, Peer, Receipt, Rows, Run, Save,
    Seal, Sealed, SegmentList, Service, Stop, Sweep, Voucher, Want,
};
use skyweave_query::{Query, Source};
use skyweave_runtime::Workers;
use skyweave_security::Right;
use skyweave_sky::{Cell, Position};
use skyweave_store::{Epoch, SegmentId};
use skyweave_wire::{connect_as_sender, connect_to_nodes};

fn cargo(racks: &Racks, key: &str) -> Cargo {
    racks.cut(key, stars(40), &racks.chart.tiling)
}

async fn deliveries(racks: &Racks, key: &str) -> Vec<Delivery> {
    racks.route(&cargo(racks, key)).await.unwrap()
}

fn stops(delivery: &Delivery) -> Vec<Stop> {
    delivery.order.read().unwrap().chain.stops
}

/// The same delivery, with another column in place of one in each of its segments.
fn with_column(delivery: &Delivery, number: usize, column: fn(usize) -> ArrayRef) -> Delivery {
    let alter = |rows: &RecordBatch| {
        let mut columns = rows.columns().to_vec();
        columns[number] = column(rows.num_rows());
        RecordBatch::try_new(rows.schema(), columns).unwrap()
    };
    Delivery { rows: delivery.rows.iter().map(alter).collect(), ..delivery.clone() }
}

fn renamed(delivery: &Delivery) -> Delivery {
    with_column(delivery, 3, |rows| Arc::new(StringArray::from(vec!["other"; rows])))
}

#[track_caller]
fn assert_refused<T>(outcome: Result<T>, words: &str) {
    let refusal = outcome.err().map(|error| error.to_string()).unwrap_or_default();
    assert!(refusal.contains(words), "{refusal}");
}

async fn batches_of_night(racks: &Racks) -> u64 {
    racks.gateway.clone().catalogs().await.unwrap()[0].batches
}

/// Keeps the disk at `address` from doing anything, until the result is dropped.
fn jam(racks: &Racks, address: &str) -> mpsc::Receiver<()> {
    let disk = racks.disks.iter().find(|(at, _)| at == address).unwrap().1.clone();
    let (jammed, is_jammed) = mpsc::sync_channel(0);
    std::thread::spawn(move || {
        let _held = disk.state();
        while jammed.send(()).is_ok() {}
    });
    is_jammed.recv().unwrap();
    is_jammed
}

/// Hands a visit over and reads all its pairs. Gives its version, and which vouchers' pairs stood.
async fn commit(racks: &Racks, handover: Handover) -> (Version, Vec<bool>) {
    let remainder = racks.gateway.clone().hand_over(handover).await.unwrap();
    let receipt = remainder.acknowledgement.gather().await.unwrap();
    assert!(receipt.matches.iter().all(|matches| matches.batches.is_some()));
    (receipt.version, remainder.standing)
}

#[test]
fn nothing_is_taken_that_another_key_has_sealed() {
    with_racks(async |racks| {
        let (forger, all) = (Seal::new(b"mallory's"), deliveries(racks, "a").await);
        let brief = forger.close(&all[0].brief.read().unwrap()).unwrap();
        let order = forger.close(&all[0].order.read().unwrap()).unwrap();
        for forged in [
            Delivery { brief: brief.clone(), ..all[0].clone() },
            Delivery { order, ..all[0].clone() },
        ] {
            assert_refused(racks.deliver(&forged, 0).await, "seal");
        }
        let genuine = racks.deliver_all(&all).await.unwrap();
        let mut vouchers = genuine.vouchers.clone();
        vouchers[0] = forger.close(&vouchers[0].read().unwrap()).unwrap();
        for forged in [Handover { brief, ..genuine.clone() }, Handover { vouchers, ..genuine }] {
            assert_refused(racks.gateway.clone().hand_over(forged).await, "seal");
        }
        assert_eq!(batches_of_night(racks).await, 1);
    });
}

#[test]
fn a_visit_commits_once_and_only_with_a_voucher_for_each_of_its_own_orders() {
    with_racks(async |racks| {
        let (ours, theirs) = (deliveries(racks, "a").await, deliveries(racks, "b").await);
        let mixed = Delivery { brief: theirs[0].brief.clone(), ..ours[0].clone() };
        assert_refused(racks.deliver(&mixed, 0).await, "not as its order says");

        let genuine = racks.deliver_all(&ours).await.unwrap();
        let (own, other) = (&genuine.vouchers, racks.deliver_all(&theirs).await.unwrap().vouchers);
        assert!(own.len() > 1);
        let rest = &own[1..];
        for vouchers in [
            Vec::new(),
            rest.into(),
            [&own[1..2], rest].concat(),
            [&own[..1], own].concat(),
            [&other[..1], rest].concat(),
            other,
        ] {
            let handed = racks.gateway.clone().hand_over(Handover { vouchers, ..genuine.clone() });
            assert_refused(handed.await, "one for each order");
        }
        assert_eq!(batches_of_night(racks).await, 1);
        let version = async || commit(racks, genuine.clone()).await.0;
        assert_eq!(version().await, version().await);
        assert_eq!(batches_of_night(racks).await, 2);
    });
}

#[test]
fn a_handover_is_refused_as_of_a_version_before_its_catalog_was_dropped_or_its_match_made() {
    with_racks(async |racks| {
        let admin = racks.gateway_for(&[Right::Admin]);
        let as_of =
            admin.clone().change(Change::Drop("night".into()), Version(2).into()).await.unwrap();
        let mut cargo = cargo(racks, "a");
        let anew = async |catalog, as_of| {
            let ingest = Ingest { as_of, ..ingest(catalog, "anew") };
            admin.clone().ingest(ingest, rows(stars(40))).await.unwrap().receipt.version
        };
        cargo.outline.visit.created = anew("night", as_of).await;
        std::sync::Arc::make_mut(&mut cargo.outline.visit.matches)[0].catalog = "comets".into();
        let latest = anew("comets", as_of).await;

        let genuine = racks.deliver_all(&racks.route(&cargo).await.unwrap()).await.unwrap();
        let hand_over =
            |as_of| racks.gateway.clone().hand_over(Handover { as_of, ..genuine.clone() });
        assert_refused(hand_over(Version(2)).await, "was dropped");
        assert_refused(hand_over(as_of).await, "is newer");
        let (version, _) = commit(racks, Handover { as_of: latest, ..genuine.clone() }).await;
        assert_eq!(version, Version(latest.0 + 1));
    });
}

#[test]
fn nothing_is_done_as_of_a_version_that_the_cluster_has_not_reached() {
    let next = |now: Moment| Moment { version: Version(now.version.0 + 1), ..now };
    assert_nothing_is_done(next, "not reached");
}

#[test]
fn nothing_is_done_as_of_a_version_of_another_cluster() {
    let era = Some(Era { cluster: skyweave_store::ClusterId::fresh(), opening: None });
    assert_nothing_is_done(|now| Moment { era, ..now }, "has been replaced");
}

/// Makes each kind of attempt as of what `distort` makes of the present.
fn assert_nothing_is_done(distort: impl Fn(Moment) -> Moment, why: &str) {
    with_racks(async |racks| {
        let admin = racks.gateway_for(&[Right::Admin]);
        let now = admin.clone().now().await.unwrap();
        let Moment { version: as_of, era } = distort(now);
        let genuine = racks.deliver_all(&deliveries(racks, "a").await).await.unwrap();
        assert_refused(admin.clone().hand_over(Handover { as_of, era, ..genuine }).await, why);
        let relayed = Ingest { as_of, era, ..ingest("night", "b") };
        assert_refused(admin.clone().ingest(relayed, rows(stars(40))).await, why);
        let drop = Change::Drop("night".into());
        assert_refused(admin.clone().change(drop, distort(now)).await, why);
        let save = Some(Save { name: "copy".into(), key: "once".into(), as_of, era, call: None });
        let search = Run::new(Query::search(Source::Catalog("stars".into())), Want::Rows);
        let replies = stream::once(admin.clone().run(Run { save, ..search }, Vec::new()));
        assert_refused(replies.try_flatten().try_collect::<Vec<_>>().await, why);
        assert_eq!(admin.now().await, Ok(now));
    });
}

#[test]
fn no_pairs_stand_with_a_catalog_that_was_made_anew_elsewhere_on_the_sky() {
    with_racks(async |racks| {
        let admin = racks.gateway_for(&[Right::Admin]);
        let [first, second] = [deliveries(racks, "a").await, deliveries(racks, "b").await];
        let standing = async |deliveries| {
            let handover = racks.deliver_all(deliveries).await.unwrap();
            commit(racks, handover).await.1
        };
        assert!(!standing(&first).await.contains(&false));

        let as_of =
            admin.clone().change(Change::Drop("stars".into()), Version(3).into()).await.unwrap();
        let mut columns = stars(1).columns().to_vec();
        columns[1] = Arc::new(Float64Array::from(vec![180.0]));
        let far = rows(RecordBatch::try_new(stars(1).schema(), columns).unwrap());
        admin.ingest(Ingest { as_of, ..ingest("stars", "anew") }, far).await.unwrap();
        assert!(!standing(&second).await.contains(&true));
    });
}

/// The copies of `segment` that the nodes have, whether or not the ledger knows of them.
async fn copies(racks: &Racks, segment: SegmentId) -> Vec<Vec<ArrayRef>> {
    let (connect, mut copies) = (connect_to_nodes(racks.secrets.to_nodes()), Vec::new());
    for (address, _) in &racks.disks {
        copies.extend(connect(address).unwrap().read((segment, None)).await);
    }
    copies
}

async fn assert_copies_are_alike(
    racks: &Racks,
    vouchers: impl IntoIterator<Item = Sealed<Voucher>>,
) {
    for segment in vouchers.into_iter().flat_map(|voucher| voucher.read().unwrap().segments) {
        let copies = copies(racks, segment.id).await;
        assert!(copies.len() >= 3 && copies.iter().all(|copy| *copy == copies[0]));
    }
}

#[test]
fn no_delivery_changes_the_rows_of_an_earlier_one_whatever_name_its_sender_asks_for() {
    with_racks(async |racks| {
        let all = deliveries(racks, "a").await;
        let handover = racks.deliver_all(&all).await.unwrap();
        commit(racks, handover.clone()).await;
        let segment = handover.vouchers[0].read().unwrap().segments[0].id;
        let before = copies(racks, segment).await;
        for stop in 0..3 {
            let other = Delivery { stored_as: Some(segment.staging), ..renamed(&all[0]) };
            assert!(racks.deliver(&other, stop).await.unwrap().voucher.is_some());
        }
        assert_eq!(copies(racks, segment).await, before);
    });
}

#[test]
fn rows_that_race_to_different_stops_never_share_a_name() {
    with_racks(async |racks| {
        for _ in 0..20 {
            let one = deliveries(racks, "a").await.remove(0);
            let other = renamed(&one);
            let (one, other) = tokio::join!(racks.deliver(&one, 0), racks.deliver(&other, 1));
            assert_copies_are_alike(racks, [one, other].map(|of| of.unwrap().voucher.unwrap()))
                .await;
        }
    });
}

#[test]
fn a_node_that_was_passed_over_cannot_be_given_other_rows_under_the_same_name() {
    with_nodes_in(&["1", "2", "3", "4", "5"], async |racks| {
        let honest = deliveries(racks, "a").await.remove(0);
        let slow = stops(&honest)[1..].iter().map(|stop| stop.disk).collect();
        let vouched = racks.deliver(&Delivery { slow, ..honest.clone() }, 0).await.unwrap();
        for stop in 1..3 {
            let _ = racks.deliver(&renamed(&honest), stop).await;
        }
        assert_copies_are_alike(racks, [vouched.voucher.unwrap()]).await;
    });
}

#[test]
fn a_visit_is_refused_if_its_margins_its_places_or_its_fingerprint_are_false() {
    with_racks(async |racks| {
        let honest = cargo(racks, "a");
        let only_margin = honest.outline.cuts.iter().position(|&(_, home, _)| home == 0).unwrap();
        let altered = |rows: &RecordBatch, number: usize, column: ArrayRef| {
            let mut columns = rows.columns().to_vec();
            columns[number] = column;
            RecordBatch::try_new(rows.schema(), columns).unwrap()
        };
        let [mut left_out, mut doubled, mut moved, mut misnumbered, mut misnamed] =
            [(); 5].map(|()| honest.clone());
        left_out.outline.cuts.remove(only_margin);
        let margin = left_out.segments.remove(only_margin);
        doubled.outline.cuts[only_margin].2 += 1;
        doubled.segments[only_margin] =
            concat_batches(&margin.schema(), [&margin.slice(0, 1), &margin]).unwrap();
        let ids = Arc::new(Int64Array::from_value(-1, margin.num_rows()));
        moved.segments[only_margin] = altered(&margin, 0, ids);
        for rows in &mut misnumbered.segments {
            let places = Arc::new(UInt64Array::from_value(0, rows.num_rows()));
            *rows = altered(rows, rows.num_columns() - 1, places);
        }
        misnamed.outline.visit.fingerprint.hash ^= 1;
        for lie in [left_out, doubled, moved, misnumbered, misnamed] {
            let handover = racks.deliver_all(&racks.route(&lie).await.unwrap()).await.unwrap();
            assert_refused(
                racks.gateway.clone().hand_over(handover).await,
                "not cut as its sender said",
            );
        }
        assert_eq!(batches_of_night(racks).await, 1);

        let mut hidden = honest.clone();
        hidden.outline.visit.fingerprint.ids = Ids::NONE;
        commit(racks, racks.deliver_all(&racks.route(&hidden).await.unwrap()).await.unwrap()).await;
        let catalogs = racks.ledger.latest().await.unwrap().catalogs;
        let stored = catalogs.get("night").unwrap().unfiled["a"].fingerprint;
        assert_eq!(stored.ids, honest.outline.visit.fingerprint.ids);
    });
}

async fn health(racks: &Racks) -> Health {
    racks.gateway_for(&[Right::Admin]).health().await.unwrap()
}

/// Deletes a node's files of what `handover` vouches for, and has the cluster found healthy.
async fn lose_staged_rows(racks: &Racks, handover: &Handover, node: usize) {
    for segment in handover.vouchers.iter().flat_map(|voucher| voucher.read().unwrap().segments) {
        let staging = segment.id.staging.to_string();
        racks.disks[node].1.state().names.retain(|name, _| !name.starts_with(&staging));
    }
    assert!(health(racks).await.is_healthy());
}

#[test]
fn a_visit_is_refused_if_its_nodes_have_lost_it_one_after_another() {
    with_racks(async |racks| {
        let handover = racks.deliver_all(&deliveries(racks, "a").await).await.unwrap();
        for node in 0..racks.disks.len() {
            lose_staged_rows(racks, &handover, node).await;
        }
        assert_refused(racks.gateway.clone().hand_over(handover).await, "send them again");
        assert_eq!(batches_of_night(racks).await, 1);
    });
}

#[test]
fn a_copy_that_was_lost_while_it_was_staged_is_made_again_before_the_commit() {
    with_racks(async |racks| {
        let handover = racks.deliver_all(&deliveries(racks, "a").await).await.unwrap();
        lose_staged_rows(racks, &handover, 1).await;
        commit(racks, handover).await;
        assert_eq!(health(racks).await.endangered_segments, 0);
    });
}

#[test]
fn a_copy_that_is_made_again_outlasts_every_sweep_that_its_commit_does() {
    with_racks(async |racks| {
        // The visit was routed by another gateway, which had heard of a beat that this one has not.
        let (seal, epoch) = (racks.secrets.seal(), Epoch(5));
        let mut all = deliveries(racks, "a").await;
        for Delivery { brief, .. } in &mut all {
            *brief = seal.close(&Brief { epoch, ..brief.read().unwrap() }).unwrap();
        }
        let handover = racks.deliver_all(&all).await.unwrap();
        lose_staged_rows(racks, &handover, 1).await;
        let beat = Beat { seconds: epoch.0, lease_seconds: 60, retention_seconds: 60 };
        let (_, before) =
            racks.ledger.propose(&Entry::decide(0, Decision::Beat(beat))).await.unwrap();
        commit(racks, handover).await;

        // This sweep was planned before the commit landed, and comes late.
        let connect = connect_to_nodes(racks.secrets.to_nodes());
        for (_, member @ Member { address, .. }) in before.members.iter() {
            let kept = SegmentList::from_iter(before.kept_segments().map(|(id, _)| id)).into();
            connect(address)
                .unwrap()
                .sweep(Sweep {
                    disk: member.disk_in_calls(),
                    fence: epoch,
                    kept,
                    purged: Default::default(),
                })
                .await
                .unwrap();
        }
        assert_eq!(health(racks).await.endangered_segments, 0);
    });
}

/// It may have been given the address of a node that is gone, and its copy would then count twice.
#[test]
fn a_node_confirms_no_copy_for_another_disk() {
    with_racks(async |racks| {
        let delivery = deliveries(racks, "a").await.remove(0);
        let voucher = racks.deliver(&delivery, 0).await.unwrap().voucher.unwrap().read().unwrap();
        let (stops, segment) = (stops(&delivery), voucher.segments[0].id);
        let node = connect_to_nodes(racks.secrets.to_nodes())(&stops[0].address).unwrap();
        assert_eq!(node.confirm(stops[0].disk, Epoch(0), vec![segment]).await, Ok(vec![true]));
        assert_refused(node.confirm(stops[1].disk, Epoch(0), vec![segment]).await, "another disk");
    });
}

#[test]
fn a_chart_of_another_cluster_gets_no_route() {
    let old = with_racks(async |racks| cargo(racks, "a"));
    with_racks(async |racks| assert_refused(racks.route(&old).await, "another cluster"));
}

#[test]
fn vouchers_of_another_cluster_are_refused_though_it_had_the_same_seal() {
    let old =
        with_racks(async |racks| racks.deliver_all(&deliveries(racks, "a").await).await.unwrap());
    with_racks(async |racks| {
        let seal = racks.secrets.seal();
        let reseal = |voucher: &Sealed<Voucher>| seal.close(&voucher.read().unwrap()).unwrap();
        let brief = seal.close(&old.brief.read().unwrap()).unwrap();
        let handover =
            Handover { brief, vouchers: old.vouchers.iter().map(reseal).collect(), ..old };
        assert_refused(racks.gateway.clone().hand_over(handover).await, "another cluster");
        assert_eq!(batches_of_night(racks).await, 1);
    });
}

#[test]
fn a_sender_cannot_leave_a_copy_on_one_node_alone() {
    with_racks(async |racks| {
        let copy = Delivery { is_first: false, ..deliveries(racks, "a").await.remove(0) };
        assert!(matches!(racks.deliver(&copy, 0).await, Err(Error::Denied(_))));
    });
}

#[test]
fn a_node_takes_no_delivery_that_was_meant_for_another_disk() {
    with_racks(async |racks| {
        let first = deliveries(racks, "a").await.remove(0);
        let as_node =
            connect_to_nodes(racks.secrets.to_nodes())(&stops(&first)[1].address).unwrap();
        for delivery in [first.clone(), Delivery { is_first: false, ..first }] {
            assert_refused(as_node.deliver(delivery).await, "another disk");
        }
    });
}

#[test]
fn rows_must_be_in_the_cells_and_the_numbers_that_were_outlined() {
    with_racks(async |racks| {
        let all = deliveries(racks, "a").await;
        let has_home =
            |of: &&Delivery| of.order.read().unwrap().segments.iter().any(|of| of.home_rows > 0);
        let good = all.iter().find(has_home).unwrap();
        let shorter = good.rows.iter().map(|rows| rows.slice(1, rows.num_rows() - 1)).collect();
        for (bad, words) in [
            (with_column(good, 1, |rows| Arc::new(Float64Array::from_value(99.0, rows))), "rows"),
            (with_column(good, 2, |rows| Arc::new(Float64Array::from_value(91.0, rows))), "sky"),
            (Delivery { rows: shorter, ..good.clone() }, "other rows"),
            (Delivery { rows: Vec::new(), ..good.clone() }, "not as its order says"),
        ] {
            assert_refused(racks.deliver(&bad, 0).await, words);
        }
    });
}

#[test]
fn an_order_is_void_once_the_fence_has_passed_it() {
    with_racks(async |racks| {
        let delivery = deliveries(racks, "a").await.remove(0);
        let state = racks.ledger.latest().await.unwrap();
        let fence = Epoch(delivery.brief.read().unwrap().epoch.0 + 1);
        let hello = Hello::new(state.cluster.unwrap(), state.position, fence);
        let connect = connect_to_nodes(racks.secrets.to_nodes());
        connect(&stops(&delivery)[0].address).unwrap().greet(hello).await.unwrap();
        assert_refused(racks.deliver(&delivery, 0).await, "expired");
    });
}

#[test]
fn a_few_rows_cannot_split_a_cell() {
    with_racks(async |racks| {
        let mut tiling = racks.chart.tiling.clone();
        tiling.refine_to(Cell::containing(Position::new(0.01, 0.01).unwrap().key(), 8));
        assert_refused(racks.route(&racks.cut("a", stars(40), &tiling)).await, "finer");
    });
}

#[test]
fn a_bulk_load_gets_no_route() {
    with_racks(async |racks| {
        let mut cargo = cargo(racks, "a");
        let (whole, order) = (cargo.outline.cuts[0].0, cargo.outline.cuts[0].0.order() + 5);
        let cell = |number| Cell::new(order, (whole.index() << 10) + number).unwrap();
        for (rows, is_routed) in [(900, true), (1000, false)] {
            cargo.outline.cuts = (0..1024).map(|number| (cell(number), rows, 0)).collect();
            cargo.outline.visit.fingerprint.rows = 1024 * u64::from(rows);
            assert_eq!(racks.route(&cargo).await.unwrap().is_empty(), !is_routed);
        }
    });
}

#[test]
fn each_step_takes_the_right_to_ingest_and_matches_take_the_right_to_read() {
    with_racks(async |racks| {
        let outline = cargo(racks, "a").outline;
        let handover = racks.deliver_all(&deliveries(racks, "a").await).await.unwrap();
        let [reader, sender] = [Right::Read, Right::Ingest].map(|of| racks.gateway_for(&[of]));
        assert_refused(reader.clone().chart("night".into()).await, "ingest right");
        for (gateway, words) in [(reader, "ingest right"), (sender, "read right")] {
            assert_refused(gateway.clone().route(outline.clone()).await, words);
            assert_refused(gateway.hand_over(handover.clone()).await, words);
        }
    });
}

#[test]
fn a_node_refuses_deliveries_that_would_only_wait() {
    with_racks(async |racks| {
        let delivery = deliveries(racks, "a").await.remove(0);
        let stop = stops(&delivery).remove(0);
        let (_jammed, links) = (jam(racks, &stop.address), [(); 3].map(|()| racks.node(&stop)));
        let mut calls: FuturesUnordered<_> =
            links.iter().cycle().take(300).map(|link| link.deliver(delivery.clone())).collect();
        assert_refused(calls.next().await.unwrap(), "too many visits");
    });
}

fn session(racks: &Racks, reach: Reach) -> Session {
    let gateway = Peer::<dyn Service>::new("gateway", racks.gateway.clone());
    Session::with(vec![gateway]).with_courier(Courier::new(reach, Workers::default(), 1))
}

async fn send(session: &Session, key: &str) -> Receipt {
    let (ingest, doubt) = (ingest("night", key), Doubt::default());
    session.send(&ingest, &doubt, || rows(stars(40)), Some(40), None).await.unwrap()
}

fn is_direct(receipt: &Receipt) -> bool {
    receipt.timings.0.iter().any(|(phase, _)| phase == "route")
}

#[test]
fn a_sender_that_cannot_reach_the_nodes_has_its_visits_relayed() {
    with_racks(async |racks| {
        let black_hole = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let shut = "127.0.0.1:1".to_owned();
        for wall in [black_hole.local_addr().unwrap().to_string(), shut] {
            let (key, before) = (wall.clone(), batches_of_night(racks).await);
            let reach: Reach = Arc::new(move |access| {
                let (connect, wall) = (connect_as_sender(access), wall.clone());
                Arc::new(move |_| connect(&wall))
            });
            let session = session(racks, reach);
            session.expect_visits("night").await.unwrap();
            assert!(!is_direct(&send(&session, &key).await));
            assert_eq!(batches_of_night(racks).await, before + 1);
        }
    });
}

#[test]
fn a_visit_gets_round_a_stuck_disk_though_its_order_has_no_spare() {
    with_racks(async |racks| {
        let session = session(racks, Arc::new(connect_as_sender));
        racks.open_links().await;
        session.expect_visits("night").await.unwrap();
        assert!(is_direct(&send(&session, "a").await));
        let (first, last) = (&racks.disks[0].0, &racks.disks[3].0);
        let is_first =
            stops(&deliveries(racks, "b").await[0]).iter().any(|of| of.address == *first);
        let _jammed = jam(racks, if is_first { first } else { last });
        assert!(is_direct(&send(&session, "b").await));
    });
}

#[test]
fn a_visit_gets_round_stuck_disks_though_its_order_has_no_other_stand_in() {
    with_nodes_in(&["1", "2", "3", "1", "1"], async |racks| {
        let session = session(racks, Arc::new(connect_as_sender));
        racks.open_links().await;
        session.expect_visits("night").await.unwrap();
        assert!(is_direct(&send(&session, "a").await));
        let order = deliveries(racks, "b").await[0].order.read().unwrap();
        let mut seats = order.chain.stops.into_iter().zip(order.chain.rack_mates);
        let stuck = seats.find_map(|(stop, mate)| Some([stop, mate?])).unwrap();
        let _jammed = stuck.map(|stop| jam(racks, &stop.address));
        assert!(!is_direct(&send(&session, "b").await));
    });
}

/// The outcome of a `call` that has a minute, and must not spend it on attempts that are bound to fail.
async fn promptly<T>(call: impl AsyncFnOnce(Option<Duration>) -> T) -> T {
    let call = call(Some(Duration::from_secs(60)));
    tokio::time::timeout(Duration::from_secs(20), call).await.expect("it is still trying")
}

#[test]
fn a_save_whose_name_is_dropped_meanwhile_is_refused_at_once() {
    with_racks(async |racks| {
        let (admin, doubt) = (racks.gateway_for(&[Right::Admin]), Doubt::default());
        let session = session(racks, Arc::new(connect_as_sender));
        let run = |_, save| {
            let (admin, search) = (admin.clone(), Query::search(Source::Catalog("stars".into())));
            let run = Run { save: Some(save), ..Run::new(search, Want::Rows) };
            let overtaken = async move {
                admin.clone().change(Change::Drop("night".into()), Version(2).into()).await?;
                admin.run(run, Vec::new()).await
            };
            stream::once(overtaken).try_flatten().boxed()
        };
        let saved =
            promptly(async |left| session.save("night", "once", &doubt, left, run).await).await;
        let refusal = doubt.conclude_change(saved.unwrap_err());
        assert!(
            matches!(&refusal, Error::Unavailable(why) if why.contains("dropped")),
            "{refusal}"
        );
    });
}

#[test]
fn a_part_in_doubt_whose_catalog_is_dropped_learns_that_it_was_not_stored_and_begins_anew() {
    with_racks(async |racks| {
        let (admin, doubt) = (racks.gateway_for(&[Right::Admin]), Doubt::default());
        let session = session(racks, Arc::new(connect_as_sender));
        let part = Ingest { part: Some(Part { index: 0, count: 2 }), ..ingest("night", "load") };
        // Any call that is cut short leaves an attempt in doubt.
        let cut_short = |_, _| stream::empty().boxed();
        session.save("other", "once", &doubt, Some(Duration::ZERO), cut_short).await.unwrap_err();
        let overtaken = || {
            let (admin, Rows { heading, batches }) = (admin.clone(), rows(stars(40)));
            let dropped = admin.change(Change::Drop("night".into()), Version(2).into());
            Rows {
                heading,
                batches: stream::once(dropped.map(|_| batches).boxed()).flatten().boxed(),
            }
        };
        let sent =
            promptly(async |left| session.send(&part, &doubt, overtaken, Some(40), left).await)
                .await;
        let told = session.conclude(part, true, doubt, sent).await;
        assert_eq!(told.map(|told| (told.version, told.parts_awaited)), Ok((Version(4), 1)));
    });
}
