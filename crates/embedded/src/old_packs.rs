//! Checking that the packs of release 0.2 have their own bytes, before they are served or signed.
//!
//! Only its name says which pack such a one is. So its rows are compared with what the ledger knows:
//! each segment's columns and number of rows, and each batch's fingerprint.

use std::collections::{BTreeMap, BTreeSet};

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use skyweave_batch::stored_fingerprints;
use skyweave_ledger::{Fingerprint, Owner, Segment, Shape, State, Version, Versions};
use skyweave_store::{PackFile, Store};

/// The names of the unsigned packs whose rows are not those that `state` has under that name.
pub(super) fn with_other_rows(store: &Store, state: &State) -> BTreeSet<String> {
    let mut old = store.files();
    old.retain(|file| !file.is_signed);
    let mut wrong = BTreeSet::new();
    for owner in state.catalogs.owners().filter(|_| !old.is_empty()) {
        let by_id = BTreeMap::from_iter(owner.segments.iter().map(|it| (it.id, it)));
        let segments_in = |file: &PackFile| by_id.range(file.span.clone()).map(|(_, it)| *it);
        if old.iter().all(|file| segments_in(file).next().is_none()) {
            continue;
        }
        let (mut misshapen, mut unread) = (BTreeSet::new(), BTreeSet::new());
        let (mut sums, mut versions_in) = (BTreeMap::new(), BTreeMap::new());
        for segment in owner.segments.iter() {
            let Ok(columns) = store.copy(segment.id, None) else {
                unread.insert((segment.versions.oldest, segment.versions.newest));
                continue;
            };
            let layout = owner.shapes.get(segment.shape, owner.layout);
            let rows =
                RecordBatch::try_new(layout.schema_of(segment.has_version_column()), columns);
            let rows = rows.ok().filter(|rows| rows.num_rows() == segment.rows() as usize);
            misshapen.extend(rows.is_none().then_some(segment.id));
            let Some(rows) = rows.filter(|_| has_lasting_fingerprints(&owner, segment)) else {
                unread.insert((segment.versions.oldest, segment.versions.newest));
                continue;
            };
            let found = stored_fingerprints(&rows, segment, layout);
            versions_in.insert(segment.id, Vec::from_iter(found.keys().copied()));
            for (version, part) in found {
                let sum: &mut Fingerprint = sums.entry(version).or_default();
                *sum = [*sum, part].into_iter().sum();
            }
        }
        let verdicts = judge_batches(&owner, &sums, &unread);
        for file in &old {
            // A batch may lie in several packs, of which only one is wrong. Any that is right clears its packs.
            let held = segments_in(file).filter_map(|segment| versions_in.get(&segment.id));
            let is_cleared = held.flatten().any(|version| verdicts.get(version) == Some(&true));
            let is_suspect = segments_in(file).any(|Segment { versions, .. }| {
                verdicts.range(versions.oldest..=versions.newest).any(|(_, is_right)| !is_right)
            });
            if (is_suspect && !is_cleared) || segments_in(file).any(|it| misshapen.contains(&it.id))
            {
                wrong.insert(file.name.clone());
            }
        }
    }
    wrong
}

/// Whether the rows of `segment` still hash as they did when they were sent. A saved result has no
/// fingerprint, and that release hashed a null structure in another way.
fn has_lasting_fingerprints(owner: &Owner, segment: &Segment) -> bool {
    let layout = owner.shapes.get(segment.shape, owner.layout);
    let fields = layout.schema.flattened_fields();
    !layout.is_saved()
        && (segment.shape, &segment.log) == (Shape::default(), &None)
        && !fields.iter().any(|field| matches!(field.data_type(), DataType::Struct(_)))
}

/// Whether each batch has the fingerprint in `sums`. Left out are those that may lack some rows,
/// because they were retracted or lie among the `unread` versions.
fn judge_batches(
    owner: &Owner,
    sums: &BTreeMap<Version, Fingerprint>,
    unread: &BTreeSet<(Version, Version)>,
) -> BTreeMap<Version, bool> {
    let Some(catalog) = owner.catalog else { return BTreeMap::new() };
    let is_whole = |version: Version| {
        !catalog.is_retracted(version)
            && !unread.iter().any(|&(oldest, newest)| Versions { oldest, newest }.contains(version))
    };
    let whole = catalog.unfiled.values().filter(|it| it.shapes.is_empty() && is_whole(it.version));
    let found = |version| sums.get(&version).copied().unwrap_or_default();
    whole.map(|batch| (batch.version, found(batch.version) == batch.fingerprint)).collect()
}
