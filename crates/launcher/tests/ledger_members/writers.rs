//! Tasks that append without end, and a record of what was acknowledged to them and when.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use skyweave_ledger::{Log, Position, ReplicatedLog};
use tokio::task::JoinSet;

use crate::members::{ALL, Members, connect, until};

type Record = Arc<Mutex<Vec<(Instant, Position, Vec<u8>)>>>;

pub(crate) struct Writers {
    tasks: JoinSet<()>,
    record: Record,
}

impl Writers {
    pub(crate) fn start(members: &Members) -> Self {
        let log = Arc::new(connect(&members.settings[0].members, &members.tls));
        let record = Record::default();
        Self {
            tasks: (0..4).map(|name| write(name, log.clone(), record.clone())).collect(),
            record,
        }
    }

    pub(crate) fn count(&self) -> usize {
        self.record.lock().unwrap().len()
    }

    /// Waits for writes to go on, and returns the longest gap since the one numbered `first`.
    pub(crate) async fn longest_stall_since(&self, first: usize) -> Duration {
        let so_far = self.count();
        until("writes go on", async || self.count() > so_far + 20).await;
        let record = self.record.lock().unwrap();
        record[first..].windows(2).map(|pair| pair[1].0 - pair[0].0).max().unwrap()
    }

    /// Stops, checks that every member holds every acknowledged write, and returns their number.
    pub(crate) async fn check(mut self, members: &Members) -> usize {
        self.tasks.shutdown().await;
        for member in ALL {
            let held: BTreeMap<_, _> = members.read_from(member).await.into_iter().collect();
            for (_, position, entry) in self.record.lock().unwrap().iter() {
                assert!(held.get(position) == Some(entry), "m{member} lacks position {position}");
            }
        }
        self.count()
    }
}

async fn write(name: usize, log: Arc<ReplicatedLog>, record: Record) {
    for number in 0.. {
        let entry = format!("{name} {number:200}").into_bytes();
        if let Ok(position) = log.append(entry.clone()).await {
            let mut record = record.lock().unwrap();
            record.push((Instant::now(), position, entry));
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}
