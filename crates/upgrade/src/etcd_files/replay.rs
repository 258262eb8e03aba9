//! Doing to etcd's keys what the entries of its log would have done.
//!
//! etcd wrote its database only now and then, so the last acknowledged entries may be in its log
//! alone. Skyweave sent only writes, deletions, and transactions of those that test revisions.

use std::cmp::Ordering;
use std::io;

use prost::Message;

use super::database::Database;

impl Database {
    /// A request that changes any key makes one revision, and any other makes none.
    pub(super) fn apply(&mut self, request: Transaction) -> io::Result<()> {
        let written = |key| self.keys.get(key).map_or(0, |(_, revision)| *revision);
        let outcomes = request.tests.iter().map(|test| test.is_met_by(written(&test.key)));
        let outcomes = outcomes.collect::<io::Result<Vec<_>>>()?;
        let operations = if outcomes.contains(&false) { request.otherwise } else { request.then };
        let revision = self.revision + 1;
        for Operation { put, delete, transaction } in operations {
            if transaction.is_some() {
                return Err(not_ours());
            } else if let Some(Put { key, value }) = put {
                self.set(key, Some(value), revision);
            } else if let Some(Delete { start, end }) = delete {
                let is_within = |key: &Vec<u8>| match &end[..] {
                    [] => *key == start,
                    [0] => true,
                    end => key[..] < *end,
                };
                let doomed = self.keys.range(start.clone()..).map(|(key, _)| key.clone());
                for key in Vec::from_iter(doomed.take_while(is_within)) {
                    self.set(key, None, revision);
                }
            }
        }
        Ok(())
    }
}

impl Transaction {
    /// Any entry of the log. One that cannot change a key is a transaction that does nothing.
    pub(super) fn of(request: &[u8]) -> Self {
        // What is not of this shape is in etcd's older protocol, in which it notes its own settings.
        let Request { put, delete, transaction } = Request::decode(request).unwrap_or_default();
        let then = vec![Operation { put, delete, transaction: None }];
        transaction.unwrap_or(Self { then, ..Self::default() })
    }

    /// What it writes if its tests pass.
    pub(super) fn puts(&self) -> impl Iterator<Item = &Put> {
        self.then.iter().filter_map(|operation| operation.put.as_ref())
    }

    pub(super) fn may_write(&self) -> bool {
        let mut operations = self.then.iter().chain(&self.otherwise);
        operations.any(|operation| operation.put.is_some() || operation.delete.is_some())
    }
}

impl Test {
    /// Whether it passes if its key was last `written` at that revision, which is 0 for no key.
    pub(super) fn is_met_by(&self, written: u64) -> io::Result<bool> {
        const OF_THE_LAST_WRITE: i32 = 2;
        let wanted = match (self.target, self.order) {
            (OF_THE_LAST_WRITE, 0) => Ordering::Equal,
            (OF_THE_LAST_WRITE, 1) => Ordering::Greater,
            (OF_THE_LAST_WRITE, 2) => Ordering::Less,
            _ => return Err(not_ours()),
        };
        Ok(written.cast_signed().cmp(&self.revision) == wanted)
    }
}

fn not_ours() -> io::Error {
    io::Error::other(
        "another program has used this etcd; back the cluster up with the old build, and restore it",
    )
}

#[derive(Message)]
struct Request {
    #[prost(message, tag = 4)]
    put: Option<Put>,
    #[prost(message, tag = 5)]
    delete: Option<Delete>,
    #[prost(message, tag = 6)]
    transaction: Option<Transaction>,
}

#[derive(Message)]
pub(super) struct Transaction {
    #[prost(message, repeated, tag = 1)]
    pub(super) tests: Vec<Test>,
    #[prost(message, repeated, tag = 2)]
    then: Vec<Operation>,
    #[prost(message, repeated, tag = 3)]
    otherwise: Vec<Operation>,
}

#[derive(Message)]
pub(super) struct Test {
    #[prost(int32, tag = 1)]
    order: i32,
    #[prost(int32, tag = 2)]
    target: i32,
    #[prost(bytes, tag = 3)]
    pub(super) key: Vec<u8>,
    #[prost(int64, tag = 6)]
    revision: i64,
}

/// One that has none of these is a read.
#[derive(Message)]
struct Operation {
    #[prost(message, tag = 2)]
    put: Option<Put>,
    #[prost(message, tag = 3)]
    delete: Option<Delete>,
    #[prost(bytes, optional, tag = 4)]
    transaction: Option<Vec<u8>>,
}

#[derive(Message)]
pub(super) struct Put {
    #[prost(bytes, tag = 1)]
    pub(super) key: Vec<u8>,
    #[prost(bytes, tag = 2)]
    pub(super) value: Vec<u8>,
}

#[derive(Message)]
struct Delete {
    #[prost(bytes, tag = 1)]
    start: Vec<u8>,
    #[prost(bytes, tag = 2)]
    end: Vec<u8>,
}
