//! The log on an etcd that is somebody else's too.

use futures::future::join_all;
use skyweave_error::Error;
use skyweave_ledger::{Log, Position};

use crate::etcd_members::{Etcd, log_at};

#[tokio::test]
async fn other_keys_and_compaction_do_not_disturb_the_log() {
    let etcd = Etcd::start(1).await;
    let (log, neighbour) = (etcd.log().await, log_at(&etcd.endpoints, "sky2").await);
    let mut appended = Vec::new();
    for gap in [0, 200, 1, 3000, 0] {
        join_all((0..gap).map(|_| neighbour.append("theirs".into()))).await;
        appended.push((log.append("ours".into()).await.unwrap(), b"ours".to_vec()));
    }
    let last = log.pin().await.unwrap();
    etcd.client(0).await.compact(last.0 as i64, None).await.unwrap();
    assert_eq!(log.read(Position(0), last).await.unwrap().entries, appended);
    for (place, (position, _)) in appended.iter().enumerate() {
        let read = etcd.log().await.read(Position(position.0 - 1), last).await.unwrap().entries;
        assert_eq!(read, appended[place..]);
    }
}

#[tokio::test]
async fn waiting_pins_share_one_write() {
    let etcd = Etcd::start(1).await;
    let log = etcd.log().await;
    let revision =
        async || etcd.client(0).await.status().await.unwrap().header().unwrap().revision();
    let before = revision().await;
    assert!(join_all((0..500).map(|_| log.pin())).await.iter().all(Result::is_ok));
    let writes = revision().await - before;
    assert!((2..50).contains(&writes), "{writes} writes");
}

#[tokio::test]
async fn a_damaged_chunk_is_refused() {
    let etcd = Etcd::start(1).await;
    let (log, mut client) = (etcd.log().await, etcd.client(0).await);
    let position = log.append(vec![7; 100_000]).await.unwrap();
    let all = etcd_client::GetOptions::new().with_prefix();
    let chunks = client.get("sky/chunks/", Some(all)).await.unwrap();
    client.put(chunks.kvs()[0].key(), vec![8; 100_000], None).await.unwrap();
    let read = log.read(Position(0), position).await;
    assert!(matches!(read, Err(Error::Unavailable(why)) if why.contains("damaged")));
}

#[tokio::test]
async fn a_ledger_that_has_gone_back_takes_no_entry() {
    let etcd = Etcd::start(1).await;
    let log = etcd.log().await;
    log.append("lost".into()).await.unwrap();
    let all = etcd_client::DeleteOptions::new().with_prefix();
    etcd.client(0).await.delete("sky/", Some(all)).await.unwrap();
    assert!(
        Error::from(log.append("next".into()).await.unwrap_err()).to_string().contains("gone back")
    );
    assert_eq!(log.pin().await, Ok(Position(0)));
}
