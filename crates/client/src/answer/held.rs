//! Keeping the rows of a statement that has several right answers, so that it gives only one.
//!
//! The order in which the nodes answer decides which rows a bare `LIMIT` takes, how ties are broken,
//! and the last bits of a sum. So the first whole reading is kept. One that cannot come from that copy
//! must have the same digest, or it fails. journal/0650-a-large-result-reads-the-same-twice.md says why.

use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};
use skyweave_formats::{Keeper, Table};

use crate::row_hashes::hash_values;

/// A larger answer is computed for each reading, so that streaming it does not fill a disk.
const MOST_HELD_BYTES: usize = 1 << 30;

/// An answer's first whole reading. An answer that cannot vary never has one.
#[derive(Clone, Default)]
pub(super) struct Held(Option<Arc<OnceLock<Reading>>>);

struct Reading {
    digest: Digest,
    /// There are none if they were too many to keep.
    rows: Option<Table>,
}

/// Stands for some rows, in whatever order they come.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Digest {
    rows: u64,
    hash: u64,
}

/// A first reading on its way to another process, with any rows as an Arrow stream.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Packed(Digest, Option<Vec<u8>>);

impl Held {
    pub(super) fn new(may_vary: bool) -> Self {
        Self(may_vary.then(Arc::default))
    }

    pub(super) fn pack(&self) -> Result<Option<Packed>> {
        let write = |rows: &Table| {
            let mut stream =
                StreamWriter::try_new(Vec::new(), &rows.schema()).map_err(Error::internal)?;
            rows.read()?.try_for_each(|batch| stream.write(&batch?).map_err(Error::internal))?;
            stream.into_inner().map_err(Error::internal)
        };
        let pack =
            |first: &Reading| Ok(Packed(first.digest, first.rows.as_ref().map(write).transpose()?));
        self.first().map(pack).transpose()
    }

    pub(super) fn unpack(Packed(digest, rows): Packed) -> Result<Self> {
        let read = |bytes: Vec<u8>| {
            let stream = StreamReader::try_new(&bytes[..], None)?;
            Ok(Table::from_batches(stream.schema(), stream.collect::<Result<_, ArrowError>>()?))
        };
        let rows =
            rows.map(read).transpose().map_err(|cause: ArrowError| Error::internal(cause))?;
        Ok(Self(Some(Arc::new(Reading { digest, rows }.into()))))
    }

    fn first(&self) -> Option<&Reading> {
        self.0.as_ref()?.get()
    }

    pub(super) fn awaits_first_reading(&self) -> bool {
        self.0.is_some() && self.first().is_none()
    }

    pub(super) fn rows(&self) -> Option<&Table> {
        self.first()?.rows.as_ref()
    }

    pub(super) fn count(&self) -> Option<u64> {
        Some(self.first()?.digest.rows)
    }

    /// Refuses a save that would have to compute rows that have been read already.
    pub(super) fn check_none_is_lost(&self) -> Result<()> {
        if self.first().is_none_or(|first| first.rows.is_some()) {
            return Ok(());
        }
        Err(invalid!(
            "this result has been read, but was too large to keep (over 1 GiB, or more than TMPDIR \
             holds), and its statement may give other rows now; make it again, and save it first"
        ))
    }

    /// There is nothing to record if the answer cannot vary.
    pub(super) fn record(&self, schema: &SchemaRef) -> Option<Recording> {
        let keeper = self.first().is_none().then(|| Keeper::new(schema.clone()));
        let (first, digest) = (self.0.clone()?, Digest::default());
        Some(Recording { first, digest, keeper, most_bytes: MOST_HELD_BYTES })
    }
}

/// A reading that is being computed.
pub(super) struct Recording {
    first: Arc<OnceLock<Reading>>,
    digest: Digest,
    keeper: Option<Keeper>,
    most_bytes: usize,
}

impl Recording {
    pub(super) fn add(&mut self, batches: &[RecordBatch]) -> Result<()> {
        for batch in batches {
            self.digest.rows += batch.num_rows() as u64;
            self.digest.hash = self.digest.hash.wrapping_add(hash_values(batch)?);
            // A full disk need not fail this reading, and the digest guards the next.
            self.keeper.take_if(|keeper| {
                keeper.add(batch.clone()).is_err() || keeper.bytes() > self.most_bytes
            });
        }
        Ok(())
    }

    /// Fails if another reading has ended before this one, with other rows.
    pub(super) fn finish(self) -> Result<()> {
        let Self { first, digest, keeper, .. } = self;
        let rows = keeper.and_then(|keeper| keeper.finish().ok());
        let first = first.get_or_init(|| Reading { digest, rows });
        match first.rows {
            _ if first.digest == digest => Ok(()),
            Some(_) => Err(invalid!(
                "this statement has several right answers, and another reading at the same time got \
                 other rows; read the result again, and it will give those"
            )),
            None => Err(invalid!(
                "this statement has several right answers, and an earlier reading got other rows, which \
                 were too large to keep (over 1 GiB, or more than TMPDIR holds); make the result again, \
                 save it, and read the saved table"
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Int64Array};

    use super::*;

    #[test]
    fn an_answer_that_is_too_large_to_keep_is_read_again_only_if_it_has_the_same_rows() {
        let held = Held::new(true);
        let read = |ids: &[i64]| {
            let ids: ArrayRef = Arc::new(Int64Array::from(ids.to_vec()));
            let rows = RecordBatch::try_from_iter([("id", ids)]).unwrap();
            let mut recording = Recording { most_bytes: 8, ..held.record(&rows.schema()).unwrap() };
            recording.add(&[rows]).and_then(|()| recording.finish())
        };
        assert_eq!((held.check_none_is_lost(), read(&[1, 2, 3])), (Ok(()), Ok(())));
        assert!(held.rows().is_none() && held.check_none_is_lost().is_err());
        assert!(read(&[1, 2, 4]).is_err() && read(&[1, 2]).is_err());
        assert_eq!((read(&[3, 1, 2]), held.count()), (Ok(()), Some(3)));
    }
}
