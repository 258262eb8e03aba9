//! The records of older batches move to files, and no caller can tell.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::{
    Catalog, Change, Checkpoint, Commit, Entry, FileKind, Fit, Lookup, Match, OwnerId, Part,
    Position, Publish, Staged, Target, Version, not_looked_up,
};
use skyweave_protocol::{Heading, Ingest, Poll, Receipt, Rows, Run, Service, Start, Want};
use skyweave_query::{Query, Source};
use skyweave_sky::Radius;
use tokio::time::sleep;

use crate::site::{LANDING, Site};

/// One to three rows at one position. No two numbers give the same rows.
fn rows(number: u64) -> Rows {
    let count = 1 + number as usize % 3;
    let degrees = Arc::new(Float64Array::from(vec![1.0; count])) as ArrayRef;
    let ids = Arc::new(Int64Array::from_iter_values((3 * number as i64..).take(count)));
    let columns = [("id", ids as ArrayRef), ("ra", degrees.clone()), ("dec", degrees)];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let heading = Heading { schema: batch.schema(), names: Default::default() };
    Rows { heading, batches: stream::iter([Ok(batch)]).boxed() }
}

/// Keys that fall, so that each must be looked up.
fn key(number: u64) -> String {
    format!("key-{}", 1000 - number)
}

/// A site whose ledger keeps the records of only so many batches of each catalog.
fn site(nodes: u8, unfiled_batches: usize) -> Site {
    Site::of(nodes, |settings| {
        settings.upkeep.unfiled_batches = unfiled_batches;
        settings.upkeep.most_hashes_per_file = 10;
        settings.upkeep.flush_after = Duration::ZERO;
    })
}

async fn send(site: &Site, ingest: Ingest, rows: Rows) -> Result<Receipt> {
    let as_of = site.gateway().version().await?;
    site.gateway().ingest(Ingest { as_of, ..ingest }, rows).await?.gather().await
}

async fn stars(site: &Site) -> Catalog {
    site.state().await.catalogs.get("stars").unwrap().clone()
}

/// A site with so many batches, all but the last of which are filed. Its steward has stopped.
async fn aged(nodes: u8, batches: u64) -> Site {
    let site = site(nodes, 1);
    let watch = tokio::spawn(site.gateway().keep_watch());
    for number in 0..batches {
        site.ingest(&key(number), rows(number)).await.unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    sleep(Duration::from_secs(5)).await;
    watch.abort();
    assert_eq!(stars(&site).await.filed.through(), Version(batches - 1));
    site
}

fn told(receipt: Receipt) -> String {
    let Receipt { version, rows, parts_awaited, has_expired, retracted, digest, .. } = receipt;
    let tables = Vec::from_iter(receipt.matches.into_iter().map(|table| {
        (table.wanted, table.batches.iter().flatten().map(RecordBatch::num_rows).sum::<usize>())
    }));
    format!("{:?}", (version, rows, parts_awaited, has_expired, retracted, digest, tables))
}

/// Makes the call that the `dice` choose, when the keys before `step` may have been used.
/// The versions after `restored` follow a leap.
async fn call(site: &Site, step: u64, dice: [u64; 4], restored: u64) -> Result<String> {
    let (gateway, name) = (site.gateway(), ["stars", "stars", "night"][dice[0] as usize % 3]);
    let now = gateway.clone().now().await?;
    let count = now.version.0.checked_sub(LANDING).map_or(now.version.0, |later| restored + later);
    let nth = |place| Version(if place > restored { LANDING + place - restored } else { place });
    let (old, place) = (dice[1] % (step + 1), dice[2] % (count + 1));
    let then = nth(place);
    let matches = [Match::all_pairs(name, Radius::from_arcsec((1 + step / 9 % 2) as f64)?)].into();
    let new = Ingest { matches, ..Ingest::new(name, key(step)) };
    let replacing = Ingest { replaces: vec![key(old)], ..Ingest::new(name, key(step)) };
    Ok(match dice[3] % 17 {
        0 => told(send(site, Ingest::new(name, key(old)), rows(old)).await?),
        1 => told(send(site, Ingest::new(name, key(old)), rows(old + 3)).await?),
        2 => told(send(site, replacing, rows(step)).await?),
        3 => told(send(site, Ingest { must_be_new: true, ..new }, rows(old)).await?),
        4 => {
            let part = |index| Some(Part { index, count: 2 });
            send(site, Ingest { part: part(0), ..replacing }, rows(step)).await?;
            let last = Ingest { part: part(1), ..Ingest::new(name, key(step)) };
            told(send(site, last, rows(step)).await?)
        }
        5 => {
            let retraction = Change::Retract { catalog: name.into(), key: key(old) };
            gateway.change(retraction, now).await?.to_string()
        }
        6 => format!("{:?}", gateway.receipt(name.into(), key(old)).await?.map(told)),
        7 => {
            let poll = |start| Poll { most_events: 1 + old as u16, ..Poll::new(name, start) };
            let first = gateway.clone().history(poll(Start::Listing(then))).await?;
            let next = gateway.history(poll(Start::After(first.cursor))).await?;
            format!("{:?}", [first, next].map(|of| (of.events, of.is_last, of.cursor.digest)))
        }
        kind @ (8 | 9) => {
            let (at, batch) = if kind == 8 { (Some(then), None) } else { (None, Some(key(old))) };
            let query = Query { at, batch, ..Query::search(Source::Catalog(name.into())) };
            let run = Run::new(query, Want::Rows);
            let digest = gateway.clone().prepare(run.clone(), Vec::new()).await?.digest;
            let replies: Vec<_> = gateway.run(run, Vec::new()).await?.try_collect().await?;
            format!("{digest:?} {}", replies.iter().map(|reply| reply.rows).sum::<u64>())
        }
        10 => {
            gateway.clone().change(Change::Expire(nth(place / 4)), now).await?;
            let catalogs = gateway.catalogs().await?.into_iter();
            format!("{:?}", Vec::from_iter(catalogs.map(|of| (of.version, of.batches, of.rows))))
        }
        _ => told(send(site, new, rows(step)).await?),
    })
}

#[tokio::test(start_paused = true)]
async fn every_call_gets_the_answer_that_it_would_if_nothing_were_filed_even_after_a_restore() {
    let (mut filing, mut plain, mut seed) = (site(3, 1), site(3, 10_000), 7_u64);
    tokio::spawn(filing.gateway().keep_watch());
    let (mut all, mut restored, mut unrestored) = (String::new(), u64::MAX, None);
    for step in 0..500 {
        let dice = [(); 4].map(|()| {
            seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            seed >> 33
        });
        let expected = call(&plain, step, dice, restored).await;
        assert_eq!(call(&filing, step, dice, restored).await, expected, "step {step}");
        // Its versions and digests differ, but it must take and refuse the same calls.
        if let Some(site) = &unrestored {
            let kind = |answer: &Result<String>| answer.as_ref().err().map(std::mem::discriminant);
            assert_eq!(
                kind(&call(site, step, dice, u64::MAX).await),
                kind(&expected),
                "step {step}"
            );
        }
        all += &format!("{expected:?}");
        sleep(Duration::from_millis(300)).await;
        if step == 250 {
            restored = plain.state().await.version().0;
            let (new_filing, new_plain) = (site(3, 2), site(3, 10_000));
            new_filing.gateway().restore(filing.back_up().await).await.unwrap();
            new_plain.gateway().restore(plain.back_up().await).await.unwrap();
            tokio::spawn(new_filing.gateway().keep_watch());
            // Both must leap, so only now can every key and version be held against a site that has not.
            for (name, kind) in
                [0, 2].into_iter().flat_map(|name| (6..10).map(move |kind| (name, kind)))
            {
                for dice in (0..=step).map(|each| [name, each, each, kind]) {
                    let expected = call(&plain, step, dice, restored).await;
                    assert_eq!(call(&new_filing, step, dice, restored).await, expected, "{dice:?}");
                }
            }
            (filing, unrestored) = (new_filing, Some(std::mem::replace(&mut plain, new_plain)));
        }
    }
    for met in ["with other data", "already replaced by", "has had these rows", "has no batch"] {
        assert!(all.contains(met), "{met}");
    }
    let stars = stars(&filing).await;
    assert!(stars.unfiled.len() < 10 && stars.totals().batches > 100);
    assert!(stars.filed.of_kind(FileKind::Index).any(|file| *file.range.start() > 0));
    assert!(stars.filed.of_kind(FileKind::Records).any(|file| file.level > 1));
}

#[tokio::test(start_paused = true)]
async fn a_commit_is_void_if_its_key_may_have_been_filed_since_it_was_looked_up() {
    let mut state = aged(1, 4).await.state().await;
    let (owner, latest) = (OwnerId(1), state.version());
    let mut commit = |key: String, through: Option<u64>| {
        let found = vec![(key.as_str().into(), None)];
        let lookup = through.map(|through| Lookup { owner, through: Version(through), found });
        let fit = Some(Fit { judged_at: latest, lookup, ..Fit::default() });
        let commit = Commit { key, as_of: latest, fit, ..Commit::default() };
        let entry = Publish {
            catalog: "stars".into(),
            target: Target::Existing(Version(1), latest),
            rows: Staged::Cells(Vec::new()),
            epoch: state.calendar.now,
            since: state.position,
            batches: vec![commit],
            objects: None,
        };
        state.apply(Position(state.position.0 + 1), Entry::Publish(entry.into()))
    };
    // The third key was indeed unused at version 2.
    assert_eq!(commit(key(2), Some(2)), Err(not_looked_up("stars")));
    assert_eq!(commit(key(2), None), Err(not_looked_up("stars")));
    assert_eq!(commit(key(9), Some(3)), Ok(Version(5)));
    assert_eq!(commit("key-1001".into(), None), Ok(Version(6)), "no filed key is so high");
}

#[tokio::test(start_paused = true)]
async fn a_save_is_told_that_its_name_is_taken_though_the_keys_of_the_taker_are_filed() {
    let site = site(1, 1);
    site.ingest(&key(0), rows(0)).await.unwrap();
    let save = site.save().await;
    for number in 0..3 {
        send(&site, Ingest::new("copy", key(number)), rows(number)).await.unwrap();
    }
    tokio::spawn(site.gateway().keep_watch());
    sleep(Duration::from_secs(10)).await;
    assert!(site.state().await.catalogs.get("copy").unwrap().filed.files().next().is_some());
    let saved = save.try_for_each(async |_| Ok(())).await;
    assert!(matches!(saved, Err(Error::Conflict(_))), "{saved:?}");
}

#[tokio::test(start_paused = true)]
async fn a_retraction_that_a_filing_overtakes_still_succeeds() {
    let site = site(1, 1);
    for (number, key) in (0..).zip(["slow", "second", "third"]) {
        site.ingest(key, rows(number)).await.unwrap();
    }
    tokio::spawn(site.gateway().keep_watch());
    let retraction = Change::Retract { catalog: "stars".into(), key: "slow".into() };
    assert_eq!(site.gateway().change(retraction, Version(3).into()).await, Ok(Version(4)));
    assert_eq!(stars(&site).await.filed.through(), Version(2));
}

#[tokio::test(start_paused = true)]
async fn the_key_files_of_an_expired_catalog_are_kept_for_a_back_up_that_is_under_way() {
    let site = aged(1, 4).await;
    let (needed, gateway) = (stars(&site).await, site.gateway());
    let dropped = gateway.clone().change(Change::Drop("stars".into()), Version(4).into());
    let dropped = dropped.await.unwrap();
    gateway.change(Change::Expire(dropped), dropped.into()).await.unwrap();
    let state = site.state().await;
    assert!(needed.stored().all(|segment| state.kept().any(|(_, kept)| kept == segment.id)));
}

#[tokio::test(start_paused = true)]
async fn a_lost_key_file_never_passes_for_empty() {
    let site = aged(3, 4).await;
    let stars = stars(&site).await;
    let files = Vec::from_iter(stars.filed.of_kind(FileKind::Index).map(|file| file.segment.id));
    let lose = |node: usize, file: usize| {
        let staging = files[file].staging.to_string();
        let mut disk = site.disks[node].0.state();
        let pack = *disk.names.iter().find(|(name, _)| name.contains(&staging)).unwrap().1;
        let pack = &mut disk.files[pack];
        (pack.bytes, pack.writes) = (vec![0; pack.bytes.len()].into(), pack.writes + 1);
        drop(disk);
        while site.disks[node].1.scrub() > 0 {}
    };
    // No node has all the files, but each file has a node.
    [(0, 0), (1, 0), (2, 1)].into_iter().for_each(|(node, file)| lose(node, file));
    assert_eq!(site.ingest(&key(0), rows(0)).await.unwrap().version, Version(1));

    lose(2, 0);
    for number in [0, 1, 2, 9] {
        let sent = site.ingest(&key(number), rows(number)).await.map(drop);
        let asked = site.gateway().receipt("stars".into(), key(number)).await.map(drop);
        for refusal in [sent, asked] {
            let is_named =
                matches!(&refusal, Err(Error::Unavailable(why)) if why.contains("older batches"));
            assert!(is_named, "{refusal:?}");
        }
    }
    assert_eq!((site.state().await.version(), site.read("stars").await), (Version(4), Ok(7)));
}

#[tokio::test(start_paused = true)]
async fn senders_who_share_a_look_up_each_get_their_own_answer() {
    let site = aged(3, 20).await;
    let sent = try_join_all((0..40).map(|number| site.ingest(&key(number), rows(number)))).await;
    let mut versions = Vec::from_iter(sent.unwrap().iter().map(|receipt| receipt.version.0));
    versions[20..].sort_unstable();
    assert_eq!(versions, Vec::from_iter(1..=40));
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_has_a_list_of_matches_once_however_many_batches_ask_for_it() {
    let (site, name) = (site(1, 1000), "a name that nothing else has");
    let wanted = Match { name: name.into(), ..Match::all_pairs("stars", Radius::ZERO) };
    for number in 0..5 {
        let ingest =
            Ingest { matches: [wanted.clone()].into(), ..Ingest::new("stars", key(number)) };
        send(&site, ingest, rows(number)).await.unwrap();
    }
    let bytes = Checkpoint::of(&site.state().await).unwrap().state;
    assert_eq!(String::from_utf8_lossy(&bytes).matches(name).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn batches_are_refused_while_too_many_records_wait_to_be_filed() {
    let site = Site::of(1, |settings| settings.limits.record_bytes = 20_000);
    let send = async |number| site.ingest(&format!("{number:1000}"), rows(number)).await.map(drop);
    let mut stored = 0;
    while stored < 30 && send(stored).await.is_ok() {
        stored += 1;
    }
    assert!((5..=7).contains(&stored), "{stored}: each key must count with its two copies");
    assert!(send(stored).await.is_err_and(|refusal| refusal.is_overload()));
    assert_eq!(send(0).await, Ok(()), "a repeat is still acknowledged");

    tokio::spawn(site.gateway().keep_watch());
    sleep(Duration::from_secs(30)).await;
    assert_eq!((send(stored).await, send(0).await), (Ok(()), Ok(())));
    assert_eq!(site.state().await.version(), Version(stored + 1));
}

#[tokio::test(start_paused = true)]
async fn retractions_stop_at_their_limit_until_a_catalog_has_gone() {
    let site = Site::of(1, |settings| settings.limits.record_bytes = 6400);
    tokio::spawn(site.gateway().keep_watch());
    let replace = async |number: u64| {
        let replaces = Vec::from_iter(number.checked_sub(1).map(|old| old.to_string()));
        sleep(Duration::from_secs(2)).await;
        let ingest = Ingest { replaces, ..Ingest::new("stars", number.to_string()) };
        send(&site, ingest, rows(0)).await.map(drop)
    };
    let change =
        async |change| site.gateway().change(change, site.state().await.version().into()).await;
    let retract = |catalog: &str, key: &str| {
        change(Change::Retract { catalog: catalog.into(), key: key.into() })
    };
    for number in 0..=100 {
        replace(number).await.unwrap();
    }
    send(&site, Ingest::new("other", "first"), rows(0)).await.unwrap();
    for refusal in [replace(101).await.unwrap_err(), retract("other", "first").await.unwrap_err()] {
        assert!(
            matches!(&refusal, Error::InvalidInput(why) if why.contains("may have 100")),
            "{refusal}"
        );
    }
    assert_eq!((replace(100).await, retract("stars", "0").await), (Ok(()), Ok(Version(2))));
    change(Change::Expire(change(Change::Drop("stars".into())).await.unwrap())).await.unwrap();
    retract("other", "first").await.unwrap();
}
