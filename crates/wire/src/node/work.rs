//! Units and their piece, each as the note and the batches of one parcel.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Merges, Segment};
use skyweave_protocol::{Addresses, Destination, Node, User, Work};
use skyweave_query::{Piece, Slice, Task, Unit};
use skyweave_store::{SegmentId, batch_bytes};

use super::known_tasks::{KnownTasks, TaskNote};

/// All of a [`Work`] but its rows.
#[derive(Serialize, Deserialize)]
pub(crate) struct WorkNote {
    task: TaskNote,
    units: Units,
    carried: Vec<SegmentId>,
    addresses: Addresses,
    user: User,
    job: u64,
    expected_time: Duration,
    destination: Option<Destination>,
}

impl WorkNote {
    pub(super) fn split(work: &Work, task: TaskNote) -> (Self, Vec<RecordBatch>) {
        let &Work { job, expected_time, destination, .. } = work;
        let (carried, batches) = work.carried.clone().into_iter().unzip();
        let (units, addresses, user) =
            (Units::of(&work.units), work.addresses.clone(), work.user.clone());
        (Self { task, units, carried, addresses, user, job, expected_time, destination }, batches)
    }

    /// The notes of `works`, and the segments that they carry, each once.
    pub(super) fn split_all(
        works: &[Work],
        note_for: impl Fn(&Task) -> TaskNote,
    ) -> (Vec<Self>, BTreeMap<SegmentId, RecordBatch>) {
        let mut carried = BTreeMap::new();
        let split = |work: &Work| {
            let (note, batches) = Self::split(work, note_for(&work.task));
            carried.extend(note.carried.iter().copied().zip(batches));
            note
        };
        (works.iter().map(split).collect(), carried)
    }

    /// None if a task is given by a name that is not `known`.
    pub(super) async fn join_all(
        notes: Vec<Self>,
        carried: BTreeMap<SegmentId, RecordBatch>,
        node: &dyn Node,
        known: &KnownTasks,
    ) -> Result<Option<Vec<Work>>> {
        let mut works = Vec::new();
        for note in notes {
            let batches: Option<_> =
                note.carried.iter().map(|id| carried.get(id).cloned()).collect();
            let batches =
                batches.ok_or_else(|| Error::internal("a carried segment did not come"))?;
            works.push(note.join(batches, node, known).await?);
        }
        Ok(works.into_iter().collect())
    }

    /// None if its task is given by a name that is not `known`.
    pub(super) async fn join(
        self,
        batches: Vec<RecordBatch>,
        node: &dyn Node,
        known: &KnownTasks,
    ) -> Result<Option<Work>> {
        let Self { task, units, carried, addresses, user, job, expected_time, destination } = self;
        let (units, carried_bytes) =
            (units.apart(), batches.iter().map(batch_bytes).sum::<usize>());
        let task = match task {
            TaskNote::Named(name) => known.get(&name),
            TaskNote::Whole(binding, name) => {
                let held_bytes = binding.request_bytes(&units) + carried_bytes;
                let task = node.compile(*binding, &user, held_bytes).await?;
                name.into_iter().for_each(|name| known.keep(name, &task));
                Some(task)
            }
        };
        let carried = carried.into_iter().zip(batches).collect();
        Ok(task.map(|task| Work {
            task,
            units,
            carried,
            addresses,
            user,
            job,
            expected_time,
            destination,
        }))
    }
}

/// All of a [`Piece`] but its rows.
#[derive(Serialize, Deserialize)]
pub(crate) struct PieceNote {
    rows: u64,
    rest: Units,
    stored: Option<Segment>,
    clock: Option<Range<Duration>>,
}

impl PieceNote {
    pub(super) fn split(
        Piece { batches, rows, rest, stored, clock }: Piece,
    ) -> (Self, Vec<RecordBatch>) {
        (Self { rows, rest: Units::of(&rest), stored, clock }, batches)
    }

    /// The note of each piece with the number of its batches, and all those batches in order.
    pub(super) fn split_all(pieces: Vec<Piece>) -> (Vec<(Self, usize)>, Vec<RecordBatch>) {
        let (notes, batches): (Vec<_>, Vec<_>) = pieces.into_iter().map(Self::split).unzip();
        (notes.into_iter().zip(batches.iter().map(Vec::len)).collect(), batches.concat())
    }

    pub(super) fn join_all(
        notes: Vec<(Self, usize)>,
        batches: Vec<RecordBatch>,
    ) -> Result<Vec<Piece>> {
        if notes.iter().map(|(_, count)| count).sum::<usize>() != batches.len() {
            return Err(Error::internal("pieces and their rows do not tally"));
        }
        let mut batches = batches.into_iter();
        let join = |(note, count): (Self, usize)| note.join(batches.by_ref().take(count).collect());
        Ok(notes.into_iter().map(join).collect())
    }

    pub(super) fn join(self, batches: Vec<RecordBatch>) -> Piece {
        let Self { rows, rest, stored, clock } = self;
        Piece { batches, rows, rest: rest.apart(), stored, clock }
    }
}

/// Units in order, with what neighbours share named once.
#[derive(Serialize, Deserialize)]
struct Units(Vec<Alike>);

#[derive(Serialize, Deserialize)]
struct Alike {
    right: Arc<[Slice]>,
    rivals: Arc<[Slice]>,
    /// Each unit's left rows, and whether it is for those without a match.
    each: Vec<(Slice, bool)>,
}

impl Units {
    fn of(units: &[Unit]) -> Self {
        let together = |alike: &[Unit]| Alike {
            right: alike[0].right.clone(),
            rivals: alike[0].rivals.clone(),
            each: alike.iter().map(|unit| (unit.left.clone(), unit.is_for_unmatched)).collect(),
        };
        let mut units = Self(units.chunk_by(Unit::searches_like).map(together).collect());
        let mut sent = BTreeSet::new();
        units.change_merges(|merges| {
            if !sent.insert(merges.owner) {
                merges.all = Arc::default();
            }
        });
        units
    }

    /// A catalog's merges travel only with the first of its slices that shows them.
    fn change_merges(&mut self, mut change: impl FnMut(&mut Merges)) {
        for Alike { right, rivals, each } in &mut self.0 {
            let shared =
                [right, rivals].into_iter().filter(|all| all.iter().any(|it| it.merged.is_some()));
            let slices =
                shared.flat_map(Arc::make_mut).chain(each.iter_mut().map(|(left, _)| left));
            slices.filter_map(|slice| slice.merged.as_mut()).for_each(|it| change(&mut it.merges));
        }
    }

    fn apart(mut self) -> Vec<Unit> {
        let mut known = BTreeMap::new();
        self.change_merges(|merges| {
            merges.all = known.entry(merges.owner).or_insert_with(|| merges.all.clone()).clone();
        });
        let apart = |Alike { right, rivals, each }| {
            each.into_iter().map(move |(left, is_for_unmatched)| Unit {
                left,
                right: right.clone(),
                rivals: rivals.clone(),
                is_for_unmatched,
            })
        };
        self.0.into_iter().flat_map(apart).collect()
    }
}

#[cfg(test)]
mod tests {
    use skyweave_store::StagingId;

    use super::*;

    #[test]
    fn what_neighbours_search_travels_once_and_is_still_shared() {
        let staging = StagingId::fresh();
        let slice = |number| {
            let (segment, (versions, shown, holders)) =
                (staging.segment(number), Default::default());
            Slice {
                places: None,
                numbering: None,
                near: None,
                usage: None,
                merged: None,
                segment,
                versions,
                shown,
                keys: 0..1,
                rows: 0..1,
                holders,
            }
        };
        let rights = [100..200, 200..300].map(|numbers| numbers.map(slice).collect::<Arc<[_]>>());
        let unit = |number| Unit {
            left: slice(number),
            right: rights[number as usize / 10].clone(),
            rivals: [].into(),
            is_for_unmatched: number % 2 == 0,
        };
        let units = Vec::from_iter((0..20).map(unit));
        let bytes = skyweave_encoding::to_bytes(&Units::of(&units)).unwrap();
        assert!(bytes.len() < 3 * skyweave_encoding::to_bytes(&rights[0]).unwrap().len());
        let received = skyweave_encoding::from_bytes::<Units>(&bytes).unwrap().apart();
        assert_eq!(received, units);
        assert_eq!(received.chunk_by(Unit::searches_like).count(), 2);
    }
}
