//! A store that lasts for one test, and answers as plain rows.

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, Float64Type, Int64Type, UInt64Type};
use skyweave_client::{Answer, Batch, Call, Receipt, Sky, Table, TilingPolicy};
use skyweave_reference::{Claim, Id};
use tempfile::TempDir;

use crate::stars::{Star, table};

/// A left row's serial number and, if it has a partner, the partner's and their separation.
pub(crate) type Row = (i64, Option<(i64, f64)>);

pub(crate) struct Store {
    pub(crate) sky: Sky,
    folder: TempDir,
}

impl Store {
    pub(crate) fn new(policy: TilingPolicy) -> Self {
        let folder = tempfile::tempdir().unwrap();
        Self { sky: Sky::open_with(&folder, policy).unwrap(), folder }
    }

    /// A store with the catalogs `left` and `right`.
    pub(crate) fn with(policy: TilingPolicy, [left, right]: [&[Star]; 2]) -> Self {
        let store = Self::new(policy);
        store.ingest("left", table(left));
        store.ingest("right", table(right));
        store
    }

    pub(crate) fn reopen(&mut self, policy: TilingPolicy) {
        self.sky = Sky::open_with(&self.folder, policy).unwrap();
    }

    pub(crate) fn ingest(&self, catalog: &str, table: Table) -> Receipt {
        self.sky.ingest(Batch::new(catalog, table), Call::default()).unwrap()
    }
}

/// The batches of an answer, which has as many rows as it says when it is only counted.
pub(crate) fn read(answer: &Answer) -> Vec<RecordBatch> {
    let batches: Vec<_> = answer.rows(Call::default()).map(Result::unwrap).collect();
    let rows: usize = batches.iter().map(RecordBatch::num_rows).sum();
    assert_eq!(answer.count(Call::default()).unwrap(), rows as u64);
    batches
}

/// The rows of a match, in order.
pub(crate) fn rows(batches: &[RecordBatch]) -> Vec<Row> {
    let mut rows = Vec::new();
    for batch in batches {
        let [left, right] =
            ["left_serial", "right_serial"].map(|name| batch[name].as_primitive::<Int64Type>());
        let separations = batch["sep_arcsec"].as_primitive::<Float64Type>();
        for ((left, right), separation) in left.iter().zip(right).zip(separations) {
            assert_eq!(right.is_some(), separation.is_some());
            rows.push((left.unwrap(), right.zip(separation)));
        }
    }
    sorted(rows)
}

pub(crate) fn sorted(mut rows: Vec<Row>) -> Vec<Row> {
    rows.sort_unstable_by_key(|&(left, partner)| (left, partner.map(|(right, _)| right)));
    rows
}

/// The ids and separations of a match.
pub(crate) fn claims(batches: &[RecordBatch]) -> Vec<Claim> {
    let of_batch = |batch: &RecordBatch| {
        let pairs = ids(&batch["left_id"]).into_iter().zip(ids(&batch["right_id"]));
        let claims = pairs.zip(batch["sep_arcsec"].as_primitive::<Float64Type>());
        let claim = |((left_id, right_id), sep_arcsec): ((Option<Id>, _), _)| Claim {
            left_id: left_id.unwrap(),
            right_id,
            sep_arcsec,
        };
        claims.map(claim).collect::<Vec<_>>()
    };
    batches.iter().flat_map(of_batch).collect()
}

fn ids(column: &ArrayRef) -> Vec<Option<Id>> {
    fn each(ids: impl IntoIterator<Item = Option<impl Into<Id>>>) -> Vec<Option<Id>> {
        ids.into_iter().map(|id| id.map(Into::into)).collect()
    }
    match column.data_type() {
        DataType::Utf8 => each(column.as_string::<i32>()),
        DataType::UInt64 => each(column.as_primitive::<UInt64Type>()),
        _ => each(column.as_primitive::<Int64Type>()),
    }
}
