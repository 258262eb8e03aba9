//! An answer in parts, each of which any process can read by itself.

use std::ops::Range;

use arrow::datatypes::SchemaRef;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Digest, Origin, Version, schema_bytes};
use skyweave_protocol::{Run, Want};
use skyweave_query::Question;
use skyweave_sky::Key;

use super::Answer;
use super::held::{Held, Packed};
use crate::stripes::left_out_of_each;
use crate::{Call, Sky};

/// All that it takes to read one part. Like a ticket of Flight SQL, it gives no right.
#[derive(Serialize, Deserialize)]
struct Partition {
    question: Question,
    version: Version,
    origin: Option<Origin>,
    digest: Option<Digest>,
    #[serde(with = "schema_bytes")]
    schema: SchemaRef,
    missing: Vec<Range<Key>>,
    /// What a statement that has several right answers has given already.
    first: Option<Packed>,
    /// Or else it may have been saved, under this key.
    saved_key: Option<String>,
}

impl Answer {
    /// Up to `count` parts that together have each of its rows once, for [`Answer::of_partition`].
    ///
    /// They are divided by the sky of the left rows. An answer that cannot be, as after an aggregate
    /// or an order, is one part. If its rows have been read and kept, that part carries them.
    pub fn partitions(&self, count: u16, mut call: Call) -> Result<Vec<Vec<u8>>> {
        if !self.uploads.is_empty() {
            return Err(invalid!(
                "this result reads a table that only this process has; save it, and divide the saved result"
            ));
        }
        let deadline = call.deadline;
        let run = || Run { partitions: Some(count), ..self.to_run(Want::Rows, deadline) };
        let first = self.held.pack()?;
        let cuts = match first {
            Some(_) => Vec::new(),
            None => self.sky.ask(&mut call, |of| of.far.clone().prepare(run(), Vec::new()))?.cuts,
        };
        let encode = |missing| {
            let Self { question, version, origin, digest, schema, .. } = self.clone();
            let (first, saved_key) = (first.clone(), self.saved_key());
            let partition =
                Partition { question, version, origin, digest, schema, missing, first, saved_key };
            postcard::to_stdvec(&partition).map_err(Error::internal)
        };
        left_out_of_each(&cuts, cuts.len() + 1, &self.missing).into_iter().map(encode).collect()
    }

    /// A narrower `token` for the readers of those parts. It can read this answer, and do nothing else.
    pub fn token_to_read(&self, token: &str) -> Result<String> {
        skyweave_wire::token_to_read(token, &self.question)
    }

    /// One of the [`Answer::partitions`] of an answer of the same store or cluster.
    pub fn of_partition(sky: Sky, partition: &[u8]) -> Result<Self> {
        let Partition { question, version, origin, digest, schema, missing, first, saved_key } =
            postcard::from_bytes(partition).map_err(|_| {
                invalid!("this partition is from another release; install the same one everywhere")
            })?;
        let (uploads, cuts, id, saved_as) = Default::default();
        let held = first.map(Held::unpack).transpose()?.unwrap_or_default();
        let key = uuid::Uuid::new_v4().to_string();
        Ok(Self {
            sky,
            question,
            uploads,
            version,
            origin,
            digest,
            schema,
            missing,
            cuts,
            id,
            key,
            saved_as,
            key_of_whole: saved_key,
            held,
            count_may_vary: false,
            provenance: Default::default(),
        })
    }
}
