//! Storing named regions in a set, which is an upsert of their [rows](skyweave_query::rows_of_region).

use std::collections::BTreeMap;
use std::path::PathBuf;

use arrow::compute::concat_batches;
use skyweave_batch::ColumnNames;
use skyweave_error::{Error, Result, invalid};
use skyweave_formats::{Table, read_area};
use skyweave_ledger::Version;
use skyweave_query::rows_of_region;
use skyweave_sky::{Area, CredibleMap, Region};
use skyweave_store::batch_bytes;

use crate::export::Shared;
use crate::{Batch, Call, Input, Sky, on_own_thread};

/// Small regions are sent together, in batches of about this size.
const BATCH_BYTES: usize = 1 << 20;

/// A region to put in a set.
#[derive(Clone, Debug)]
pub enum NewRegion {
    /// A cone, a box, a polygon or a coverage map.
    Plain(Region),
    /// A map of probability, as [`Densities`](crate::Densities) makes it.
    Map(CredibleMap),
    /// A FITS file with a map of probability, or with a coverage map.
    File(PathBuf),
}

impl Sky {
    /// Stores named `regions` in the set called `set`, in place of any that have the same names, and
    /// gives the first version that has them. The first call makes the set.
    ///
    /// The same regions with the same `key` are stored only once. If there is none, one is made.
    pub fn put_regions(
        &self,
        set: &str,
        regions: BTreeMap<String, NewRegion>,
        key: Option<String>,
        call: Call,
    ) -> Result<Version> {
        let keys = (key, uuid::Uuid::new_v4().to_string());
        self.put_regions_with_spare_key((set, regions), keys, call)
    }

    /// The same, with a spare key as for [`Sky::ingest_with_spare_key`].
    pub fn put_regions_with_spare_key(
        &self,
        (set, regions): (&str, BTreeMap<String, NewRegion>),
        (key, spare_key): (Option<String>, String),
        call: Call,
    ) -> Result<Version> {
        let call = Shared::new(call);
        let read = call
            .part()
            .and_then(|part| on_own_thread("skyweave-regions", part, || table_of(regions)));
        // `Unavailable` would say that the key has not been used, but an earlier call may have used it.
        let table = read.map_err(|error| match (&error, &key) {
            (Error::Unavailable(_), Some(key)) => Error::OutcomeUnknown(format!(
                "key '{key}' may have been used ({error}); send it again"
            )),
            _ => error,
        })?;
        let [id, ra, dec] = ["name", "ra", "dec"].map(|name| Some(name.to_owned()));
        let input = Input { table, names: ColumnNames { id, ra, dec, ..ColumnNames::default() } };
        let batch = Batch { key, upserts: true, ..Batch::new(set, input) };
        let call = call.rest();
        let for_a_look = Call::default().within(call.time_left());
        match self.ingest_with_spare_key(batch, spare_key, call) {
            Ok(receipt) => Ok(receipt.version),
            Err(refusal @ Error::InvalidInput(_)) => match self.layout_to_join(set, for_a_look) {
                Ok(Some(layout)) if !layout.is_set_of_regions() => Err(invalid!(
                    "'{set}' is not a set of regions; choose another name for the set"
                )),
                _ => Err(refusal),
            },
            Err(error) => Err(error),
        }
    }
}

fn table_of(regions: BTreeMap<String, NewRegion>) -> Result<Table> {
    let (mut batches, mut small, mut bytes) = (Vec::new(), Vec::new(), 0);
    let count = regions.len();
    for (before, (name, region)) in regions.into_iter().enumerate() {
        let area = match region {
            NewRegion::Plain(region) => Area::Plain(region),
            NewRegion::Map(map) => Area::Map(map),
            NewRegion::File(path) => {
                read_area(&path).map_err(|it| it.within(format_args!("the region '{name:.80}'")))?
            }
        };
        let rows = rows_of_region(&name, &area)?;
        let schema = rows.schema();
        bytes += batch_bytes(&rows);
        small.push(rows);
        if bytes >= BATCH_BYTES || before + 1 == count {
            batches.push(concat_batches(&schema, &small).map_err(Error::internal)?);
            (small, bytes) = (Vec::new(), 0);
        }
    }
    let first =
        batches.first().ok_or_else(|| invalid!("there are no regions; give one at least"))?;
    Ok(Table::from_batches(first.schema(), batches))
}
