//! All that the log asks of one member of etcd, in plain types, so that a model can stand in.

use std::cmp::Ordering;

use async_trait::async_trait;
use skyweave_error::Error;

/// One member of etcd. It runs each request at most once, perhaps after its caller has left.
#[async_trait]
pub trait EtcdMember: Send + Sync {
    /// What to call it in messages.
    fn name(&self) -> &str;

    /// Runs a transaction through consensus. If it changes any key, it takes the next revision.
    async fn transact(&self, transaction: &Transaction) -> Result<Answer, Failure>;

    /// Reads every range at one revision of this member's own copy, however old that is.
    async fn read(&self, ranges: &[Range]) -> Result<Answer, Failure>;
}

/// Tests, and two lists of operations. One list runs, in order and atomically.
#[derive(Clone, Debug, Default)]
pub struct Transaction {
    /// What must all hold.
    pub tests: Vec<Test>,
    /// What to do if they do.
    pub then: Vec<Operation>,
    /// What to do if they do not.
    pub otherwise: Vec<Operation>,
}

/// Holds if the revision that last wrote `key` stands in this `order` to `revision`.
#[derive(Clone, Debug)]
pub struct Test {
    /// The key. If it is absent, its revision counts as 0.
    pub key: String,
    /// `Less` means that the key's revision is the lesser.
    pub order: Ordering,
    /// What to compare with.
    pub revision: i64,
}

/// One step of a transaction.
#[derive(Clone, Debug)]
pub enum Operation {
    /// Adds a page to the answer.
    Get(Range),
    /// Writes a key.
    Put {
        /// The key.
        key: String,
        /// Its new value.
        value: Vec<u8>,
    },
    /// Deletes a range of keys.
    Delete {
        /// The first key.
        start: String,
        /// The first key that is spared.
        end: String,
    },
}

/// Keys to read.
#[derive(Clone, Debug)]
pub struct Range {
    /// The first key.
    pub start: String,
    /// The first key that is not wanted.
    pub end: String,
    /// Leaves out the keys last written before this revision.
    pub least_revision: u64,
    /// Leaves out the keys last written after this revision, unless it is 0.
    pub most_revision: u64,
    /// The most keys to return, of those that remain.
    pub limit: Option<u64>,
    /// Whether values come back empty.
    pub keys_only: bool,
}

/// What a member says to a request.
#[derive(Clone, Debug)]
pub struct Answer {
    /// The store's revision when the request was done.
    pub revision: u64,
    /// Whether every test held. A read has none.
    pub passed: bool,
    /// A page for each range that was read, in order.
    pub pages: Vec<Page>,
}

/// What was in a range.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Page {
    /// In the order of their keys.
    pub pairs: Vec<Pair>,
    /// Whether the limit left some out.
    pub more: bool,
}

/// A key and its value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pair {
    /// The key.
    pub key: String,
    /// Its value.
    pub value: Vec<u8>,
    /// The revision that last wrote it.
    pub revision: u64,
}

/// What became of a request that got no answer.
#[derive(Clone, Debug)]
pub enum Failure {
    /// It had no effect, and another member may do better.
    Refused(String),
    /// It had no effect, and every member would say the same.
    Hopeless(Error),
    /// It may have had its effect, or may yet.
    Lost(String),
}

impl Test {
    pub(super) fn written_at(key: &str, revision: u64) -> Self {
        Self { key: key.into(), order: Ordering::Equal, revision: revision as i64 }
    }
}

impl Operation {
    pub(super) fn get(key: &str) -> Self {
        Self::Get(Range::key(key))
    }

    pub(super) fn touch(key: &str) -> Self {
        Self::Put { key: key.into(), value: Vec::new() }
    }

    pub(super) fn delete(key: &str) -> Self {
        Self::Delete { start: key.into(), end: successor(key) }
    }
}

impl Range {
    pub(super) fn between(start: String, end: String) -> Self {
        Self { start, end, least_revision: 0, most_revision: 0, limit: None, keys_only: false }
    }

    pub(super) fn key(key: &str) -> Self {
        Self::between(key.into(), successor(key))
    }

    /// Every key in `folder`, which ends with a slash. The log's own names all sort before `~`.
    pub(super) fn within(folder: &str) -> Self {
        Self::between(folder.into(), format!("{folder}~"))
    }

    /// What was written later is left out, so that members which are not equally far can agree.
    pub(super) fn written_by(self, most_revision: u64) -> Self {
        Self { most_revision, ..self }
    }

    pub(super) fn without_values(self) -> Self {
        Self { keys_only: true, ..self }
    }
}

impl Answer {
    pub(super) fn first(&self, page: usize) -> Option<&Pair> {
        self.pages.get(page)?.pairs.first()
    }

    /// The revision of a page's first key, or 0 if it has none.
    pub(super) fn revision_in(&self, page: usize) -> u64 {
        self.first(page).map_or(0, |pair| pair.revision)
    }

    pub(super) fn into_first_page(self) -> Page {
        self.pages.into_iter().next().unwrap_or_default()
    }
}

/// The key that sorts next after `key`.
pub(super) fn successor(key: &str) -> String {
    format!("{key}\0")
}
