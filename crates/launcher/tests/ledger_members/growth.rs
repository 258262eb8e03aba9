//! What is deleted from the ledger leaves its members' disks.

use std::fs;

use crate::members::{ALL, Members, TESTED_VERSION, until};

#[tokio::test]
async fn deleted_values_leave_the_database_and_old_entries_leave_the_log() {
    let members = Members::founded().await;
    let mut client = members.client(0).await;
    let checkpoint_bytes = 16 << 20;
    for chunk in 0..checkpoint_bytes >> 18 {
        client.put(format!("checkpoint/{chunk}"), vec![7; 1 << 18], None).await.unwrap();
    }
    let all = etcd_client::DeleteOptions::new().with_prefix();
    client.delete("checkpoint/", Some(all)).await.unwrap();
    let pins = (0..8).map(async |_| {
        let mut client = client.clone();
        for _ in 0..200 {
            client.put("pin", [], None).await.unwrap();
        }
    });
    futures::future::join_all(pins).await;

    // Only a snapshot lets etcd drop entries, from its memory and from its disk.
    until("a snapshot", async || members.file(0, ".snap").is_some()).await;
    let database = members.file(0, "db").unwrap();
    assert!(fs::metadata(database).unwrap().len() > checkpoint_bytes);
    until("the space is free again", async || {
        client.put("pin", [], None).await.unwrap();
        (client.status().await.unwrap().raft_used_db_size() as u64) < checkpoint_bytes / 4
    })
    .await;
}

/// A database that outgrows its quota raises an alarm, which refuses every write until it is
/// disarmed. No member can even restart meanwhile, for that begins with a write.
#[tokio::test]
async fn a_database_that_has_been_large_does_not_stop_the_ledger() {
    let mut members = Members::unstarted().await;
    // To be quick, this makes any quota a small one, as it does the one that etcd has by default.
    let script = format!(
        "case \"$*\" in *--quota-backend-bytes=-*) ;; *) small=--quota-backend-bytes=1000000; esac\n\
         exec {} \"$@\" $small",
        members.settings[0].etcd.as_ref().unwrap().display()
    );
    for member in ALL {
        members.replace_etcd(member, TESTED_VERSION, &script);
    }
    members.start(&ALL, true);
    members.until_voting(&ALL).await;
    let mut client = members.client(0).await;
    for _ in 0..20 {
        let _ = client.put("large", vec![7; 1 << 18], None).await;
    }
    let _ = client.delete("large", None).await;
    members.kill(&ALL);
    members.start(&ALL, false);
    members.until_voting(&ALL).await;
    members.check().await;
}
