//! The rows of some batches, as the left side of their matches.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, NullArray, RecordBatch, new_null_array};
use arrow::datatypes::UInt64Type;
use skyweave_batch::{as_type, committed_rows};
use skyweave_error::Result;
use skyweave_ledger::{Layout, Numbering, Version, Versions};
use skyweave_query::{Carried, Task};
use skyweave_sky::{Key, Radius, Tiling};
use skyweave_store::nameless;

use crate::sharing::Holding;

/// Rows as a log segment has them: in order of key, and with their keys, places and numbers last.
pub(crate) struct Left {
    columns: Vec<ArrayRef>,
    numbering: Numbering,
    /// By their versions and columns. Matches that agree in those share their copies.
    chosen: BTreeMap<(Vec<Version>, Vec<usize>), Chosen>,
}

/// The rows and the columns that one match needs.
pub(super) struct Chosen {
    pub(super) rows: RecordBatch,
    pub(super) at_home: Arc<Carried>,
    pub(super) spreads: Vec<(Radius, Arc<Carried>)>,
    pub(super) held: Vec<Holding>,
}

/// The keys of left `rows`, or of a log segment's.
pub(crate) fn keys_in(rows: &RecordBatch) -> &[Key] {
    rows.column(rows.num_columns() - 3).as_primitive::<UInt64Type>().values()
}

impl Left {
    /// `numbering` gives the versions of the batches in the last of the `columns`.
    pub(crate) fn new(columns: Vec<ArrayRef>, numbering: Numbering) -> Self {
        Self { columns, numbering, chosen: BTreeMap::new() }
    }

    /// The same for rows whose versions are their numbers, counted on from the `first`.
    pub(crate) fn counted_from(first: Version, columns: Vec<ArrayRef>) -> Self {
        Self::new(columns, Numbering { first, ..Numbering::default() })
    }

    /// Stored `rows` that have just the columns which are [carried](Task::columns_carried) for `task`, and their true versions.
    pub(super) fn of_carried(task: &Task, rows: &RecordBatch) -> Self {
        let (mut columns, mut given) = (Vec::<ArrayRef>::new(), rows.columns().iter().cloned());
        for column in task.columns_carried() {
            columns.resize(column, Arc::new(NullArray::new(rows.num_rows())));
            columns.extend(given.next());
        }
        columns.extend(given);
        Self::counted_from(Version(0), columns)
    }

    /// What `task` needs of the batches with these `versions`, which are in order.
    pub(super) fn choose(
        &mut self,
        task: &Task,
        versions: Vec<Version>,
        tiling: &Tiling,
    ) -> Result<&mut Chosen> {
        let new = match self.chosen.entry((versions, task.columns_carried())) {
            Entry::Occupied(known) => return Ok(known.into_mut()),
            Entry::Vacant(new) => new,
        };
        let (versions, columns) = new.key();
        let columns = converted(&self.columns, columns, &task.binding().layouts[0])?;
        let is_wanted = |version| versions.binary_search(&version).is_ok();
        let rows = nameless(committed_rows(&columns, &self.numbering, is_wanted)?)?;
        let span = Versions { oldest: versions[0], newest: versions[versions.len() - 1] };
        let at_home = Arc::new(Carried::at_home(&rows, span, tiling));
        Ok(new.insert(Chosen { rows, at_home, spreads: Vec::new(), held: Vec::new() }))
    }
}

/// The `wanted` of `all` the columns, with the types that `layout` gives them, and then the last three.
fn converted(all: &[ArrayRef], wanted: &[usize], layout: &Layout) -> Result<Vec<ArrayRef>> {
    let (sent, added) = all.split_at(all.len() - 3);
    // Another batch may have added or widened columns since these were checked.
    let convert = |&column: &usize| {
        let kind = layout.schema.field(column).data_type();
        match sent.get(column) {
            Some(values) if values.data_type() == kind => Ok(values.clone()),
            Some(values) => as_type(values, kind),
            None => Ok(new_null_array(kind, added[0].len())),
        }
    };
    wanted.iter().map(convert).chain(added.iter().cloned().map(Ok)).collect()
}
