//! Receipts, and how their pairs reach a client.
//!
//! A gateway acknowledges a batch as soon as it is committed, and then streams the pairs, so it
//! never holds more than a few pieces of them. The client gathers as many as it has room for.

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::future::ready;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Digest, Match, Version};
use skyweave_query::Query;
use skyweave_store::batch_bytes;

use crate::{Era, Reply, Timings};

/// A client gathers no more pairs than this for one receipt, which is about eleven million.
const MOST_GATHERED_BYTES: usize = 256 << 20;

/// Proof that a batch is stored, with its matches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// The batch's key.
    pub key: String,
    /// The first version that has the batch or, while parts are awaited, that has this part.
    pub version: Version,
    /// How many rows the batch has or, while parts are awaited, this part.
    pub rows: u64,
    /// How many parts of a bulk load are still to come. The batch is visible if this is 0.
    pub parts_awaited: u32,
    /// Its pairs with everything that was committed before it, by catalog, until it expires.
    pub matches: Vec<Matches>,
    /// Whether its version has expired, so that it has no matches any more.
    pub has_expired: bool,
    /// The first version without the batch, if it has been retracted. Its key stays used, so
    /// sending it again has not brought its rows back.
    pub retracted: Option<Version>,
    /// Where the time went, on the gateway and on the direct route.
    pub timings: Timings,
    /// The era in which the batch was acknowledged. A receipt that is looked up has none.
    pub era: Option<Era>,
    /// That of its version, if it has matches or objects. Those that are read later must come from the same.
    pub digest: Option<Digest>,
    /// The object of each of its rows, if its catalog has objects.
    pub objects: Option<crate::Objects>,
    /// How many more small batches its sender should have under way from now on, or fewer if this is
    /// negative. The client heeds it by itself.
    #[serde(default)]
    pub widening: f32,
    /// Where its sender's next small batches should go. The client heeds this by itself too.
    #[serde(default)]
    pub steering: Option<crate::Steering>,
    /// If the batch was [slow](crate::SLOW_VISIT), what it waited for: the addresses of nodes, `ledger`,
    /// or the name of its gateway. This comes with the timings.
    #[serde(skip)]
    pub waited_for: Vec<String>,
}

/// One table of a receipt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Matches {
    /// What was asked for.
    pub wanted: Match,
    /// `left_id`, `right_id`, `sep_arcsec` and the columns that were asked for.
    #[serde(with = "crate::plain_schema")]
    pub schema: SchemaRef,
    /// All the pairs. None if they were too many to gather or did not all arrive, and must be read
    /// with [`Receipt::query`].
    #[serde(skip)]
    pub batches: Option<Vec<RecordBatch>>,
}

impl Receipt {
    /// The query whose answer is one of this receipt's `matches`. The batch is in `catalog`.
    pub fn query(&self, catalog: &str, matches: &Matches) -> Query {
        let (batch, at) = (Some(self.key.clone()), Some(self.version));
        Query { batch, at, ..Query::of_match(catalog, &matches.wanted) }
    }
}

/// A gateway's word that a batch is stored. Its pairs are found as they are read.
pub struct Acknowledgement {
    /// The receipt, which has no pairs and no timings yet.
    pub receipt: Receipt,
    /// The rest of it. The pairs are complete if, and only if, this ends without an error.
    pub rest: BoxStream<'static, Result<Sequel>>,
}

/// A part of a receipt that follows its acknowledgement.
#[derive(Debug, Serialize, Deserialize)]
pub enum Sequel {
    /// More pairs, for the match that has this number.
    Pairs(usize, #[serde(skip)] Vec<RecordBatch>),
    /// The match that has this number cannot be answered, as when its condition divides by zero.
    /// Its [query](Receipt::query) says why.
    Unanswerable(usize),
    /// Where the time went, which is known last.
    Timings(Timings),
    /// The same for a batch that was slow, with what it waited for.
    Slow(Timings, Vec<String>),
}

impl Sequel {
    /// What the next `reply` to the match with this `number` adds to its receipt. A match that is at
    /// fault itself would fail every time, and must not keep the batch from its receipt.
    pub fn of_reply(number: usize, reply: Result<Reply>) -> Result<Self> {
        match reply {
            Err(Error::InvalidInput(_)) => Ok(Self::Unanswerable(number)),
            reply => Ok(Self::Pairs(number, reply?.batches)),
        }
    }
}

impl Acknowledgement {
    /// For a receipt that is complete as it is.
    pub fn alone(receipt: Receipt) -> Self {
        Self { receipt, rest: stream::empty().boxed() }
    }

    /// The same, with only the tables that pass `is_kept`, and only their pairs.
    #[must_use]
    pub fn with_only(mut self, is_kept: impl Fn(&Matches) -> bool) -> Self {
        if self.receipt.matches.iter().all(&is_kept) {
            return self;
        }
        let all = std::mem::take(&mut self.receipt.matches).into_iter().enumerate();
        let kept: Vec<usize>;
        (kept, self.receipt.matches) = all.filter(|(_, table)| is_kept(table)).unzip();
        let rest = self.rest.try_filter_map(move |sequel| {
            let renumbered = |number| kept.binary_search(&number).ok();
            ready(Ok(match sequel {
                Sequel::Pairs(number, pairs) => {
                    renumbered(number).map(|new| Sequel::Pairs(new, pairs))
                }
                Sequel::Unanswerable(number) => renumbered(number).map(Sequel::Unanswerable),
                Sequel::Timings(_) | Sequel::Slow(..) => Some(sequel),
            }))
        });
        Self { receipt: self.receipt, rest: rest.boxed() }
    }

    /// The receipt with all its pairs or, if they are too many to hold, with none.
    pub async fn gather(self) -> Result<Receipt> {
        let Self { mut receipt, mut rest } = self;
        let (mut gathered, mut bytes) = (vec![Some(Vec::new()); receipt.matches.len()], 0);
        let unknown = || Error::internal("pairs came for a match that was not asked for");
        while let Some(sequel) = rest.try_next().await? {
            match sequel {
                Sequel::Timings(timings) => receipt.timings = timings,
                Sequel::Slow(timings, machines) => {
                    (receipt.timings, receipt.waited_for) = (timings, machines)
                }
                Sequel::Pairs(number, batches) => {
                    bytes += batches.iter().map(batch_bytes).sum::<usize>();
                    if bytes > MOST_GATHERED_BYTES {
                        return Ok(receipt);
                    }
                    if let Some(so_far) = gathered.get_mut(number).ok_or_else(unknown)? {
                        so_far.extend(batches);
                    }
                }
                Sequel::Unanswerable(number) => {
                    *gathered.get_mut(number).ok_or_else(unknown)? = None
                }
            }
        }
        for (matches, batches) in receipt.matches.iter_mut().zip(gathered) {
            matches.batches = batches;
        }
        Ok(receipt)
    }
}
