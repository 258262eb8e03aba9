//! Groups: the connected components of the pairs within a radius, across several catalogs.
//!
//! A chain may cross any number of cells. So the sky is taken in **rounds** of a few cells. Each round's
//! components are found from ordinary matches, and only those that reach out of it are remembered. Once
//! those have been joined up, the rounds are worked through again to label their rows.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch, StringArray};
use arrow::compute::{cast, filter};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, UInt64Type};
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{AtEpoch, Batch, Layout, Part, Version};
use skyweave_sky::{Key, Radius};

use crate::components::{Components, Member};
use crate::{Binding, Output, Pushdown, Query, Side, Source, Task};

/// Each catalog is matched with each, so the work grows as the square of their number.
const MOST_CATALOGS: usize = 16;

/// The question of which rows of some catalogs are linked by chains of pairs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grouping {
    /// The catalogs. Pairs inside one of them count too.
    #[serde(deserialize_with = "skyweave_ledger::lists::bounded")]
    pub catalogs: Vec<String>,
    /// The greatest separation of a pair, inclusive.
    pub radius: Radius,
    /// The year to which the rows are moved, if any.
    pub at_epoch: Option<AtEpoch>,
    /// The snapshot to ask; the latest if none.
    pub at: Option<Version>,
}

impl Grouping {
    /// The same with its catalogs in order, so that the order in which they were named changes nothing.
    pub fn checked(mut self) -> Result<Self> {
        self.catalogs.sort_unstable();
        if let Some(twice) = self.catalogs.windows(2).find(|names| names[0] == names[1]) {
            return Err(invalid!("catalog '{}' is named twice; name each once", twice[0]));
        }
        if !(1..=MOST_CATALOGS).contains(&self.catalogs.len()) {
            let count = self.catalogs.len();
            return Err(invalid!(
                "{count} catalogs are to be grouped; name from 1 to {MOST_CATALOGS}"
            ));
        }
        if matches!(self.at_epoch, Some(AtEpoch::Left | AtEpoch::Right)) {
            return Err(invalid!(
                "groups have no left or right side; give a Julian year as at_epoch"
            ));
        }
        Ok(self)
    }

    /// The columns of the answer. Ids become text unless all the catalogs have the same type.
    pub fn schema(layouts: &[Arc<Layout>]) -> SchemaRef {
        let kinds = layouts.iter().map(|layout| layout.schema.field(layout.id).data_type().clone());
        let id = kinds.reduce(|one, other| if one == other { one } else { DataType::Utf8 });
        let kinds =
            [DataType::Utf8, id.unwrap_or(DataType::Utf8), DataType::Int64, DataType::Int64];
        let fields = ["catalog", "id", "group_id", "group_size"].into_iter().zip(kinds);
        Arc::new(Schema::new(Vec::from_iter(
            fields.map(|(name, kind)| Field::new(name, kind, true)),
        )))
    }

    /// The match of two of the catalogs, by their numbers. In one with itself, each row is its own partner.
    pub fn task(&self, numbers: [usize; 2], layouts: &[Arc<Layout>]) -> Result<Task> {
        let [left, right] = numbers.map(|number| Source::Catalog(self.catalogs[number].clone()));
        let moves = |layout: &Arc<Layout>| layout.motion.changes_with_time();
        let own = numbers.map(|number| layouts[number].clone());
        // If nothing at all can move, the match is left to say so.
        let at_epoch =
            self.at_epoch.filter(|_| own.iter().any(moves) || !layouts.iter().any(moves));
        let outputs =
            Vec::from_iter((left == right).then_some(Output::Column(Side::Left, own[0].id)));
        Task::new(Binding {
            query: Query { at_epoch, ..Query::all_pairs(left, right, self.radius) },
            layouts: own.into(),
            is_of_batches: false,
            is_for_group: false,
            is_spread: false,
            is_count: false,
            pushdown: Some(Pushdown { outputs, is_for_components: true, ..Pushdown::default() }),
        })
    }
}

/// The rows of some cells, and the components that their pairs make.
#[derive(Default)]
pub struct Round {
    keys: Range<Key>,
    components: Components,
    /// The two ends of each pair whose right row is in another round.
    crossing: Vec<u32>,
    /// Its own rows: their catalog's number, their ids, and their nodes among the components.
    rows: Vec<(usize, ArrayRef, Vec<u32>)>,
}

impl Round {
    /// A round with the rows that have these `keys`.
    pub fn new(keys: Range<Key>) -> Self {
        Self { keys, ..Self::default() }
    }

    /// Takes in some `pairs` of the [task](Grouping::task) of two catalogs.
    pub fn add(&mut self, catalogs: [usize; 2], pairs: &RecordBatch) -> Result<()> {
        let [left_version, left_place, right_version, right_place, right_key] = [5, 4, 3, 2, 1]
            .map(|back| {
                pairs.column(pairs.num_columns() - back).as_primitive::<UInt64Type>().values()
            });
        let (mut is_row, mut nodes) = (vec![false; pairs.num_rows()], Vec::new());
        for (pair, is_row) in is_row.iter_mut().enumerate() {
            let left = Member {
                version: left_version[pair],
                catalog: catalogs[0] as u8,
                place: left_place[pair],
            };
            let right = Member {
                version: right_version[pair],
                catalog: catalogs[1] as u8,
                place: right_place[pair],
            };
            let ours = self.components.node(left);
            if left == right {
                self.components.grow(ours, 1);
                *is_row = true;
                nodes.push(ours);
                continue;
            }
            let theirs = self.components.node(right);
            self.components.join(ours, theirs);
            if !self.keys.contains(&right_key[pair]) {
                let ends = [ours, theirs].into_iter().filter(|&node| self.components.mark(node));
                self.crossing.extend(ends);
            }
        }
        if !nodes.is_empty() {
            let ids =
                filter(pairs.column(0), &BooleanArray::from(is_row)).map_err(Error::internal)?;
            self.rows.push((catalogs[0], ids, nodes));
        }
        Ok(())
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let rows = self
            .rows
            .iter()
            .map(|(_, ids, nodes)| ids.get_array_memory_size() + size_of_val(&nodes[..]));
        self.components.bytes() + size_of_val(&self.crossing[..]) + rows.sum::<usize>()
    }
}

/// What is remembered of all the rounds.
#[derive(Default)]
pub struct Chains {
    /// The components that are in more than one round, each by its earliest row and those at its edges.
    components: Components,
    /// How many rows each part of each batch has, under its first. [`Self::finish`] makes it how many come before.
    parts: BTreeMap<Member, u64>,
}

impl Chains {
    /// Counts the `rows` of a retracted batch, so that the groups of later ones keep their ids.
    pub fn add_retracted(&mut self, catalog: usize, version: Version, rows: u64) {
        self.parts.insert(Member { version: version.0, catalog: catalog as u8, place: 0 }, rows);
    }

    /// Counts all the rows that a `batch` came with, whichever of them it still has.
    pub fn add_batch(&mut self, catalog: usize, batch: &Batch) {
        let whole = batch.parts.is_empty().then_some(&batch.fingerprint);
        for (part, of) in (0..).zip(batch.parts.iter().chain(whole)) {
            let (version, place) = (batch.version.0, part * Part::PLACES);
            self.parts.insert(Member { version, catalog: catalog as u8, place }, of.rows);
        }
    }

    /// Takes in a whole `round`.
    pub fn add(&mut self, round: &Round) {
        let mut counted = std::collections::BTreeSet::new();
        for &node in &round.crossing {
            let (earliest, size) = round.components.group_of(node);
            let [first, edge] =
                [earliest, round.components.member(node)].map(|it| self.components.node(it));
            self.components.join(first, edge);
            self.components.grow(first, if counted.insert(earliest) { size } else { 0 });
        }
        for &node in round.rows.iter().flat_map(|(.., nodes)| nodes) {
            // Its batch may have been counted already.
            let member = round.components.member(node);
            let rows = self.parts.entry(member.first_of_part()).or_default();
            *rows = (member.place - member.first_of_part().place + 1).max(*rows);
        }
    }

    /// Call this once, when every round has been added.
    pub fn finish(&mut self) {
        let mut before = 0;
        for rows in self.parts.values_mut() {
            before += std::mem::replace(rows, before);
        }
    }

    /// The answer for the rows of `round`. A group's id is the number of rows that are older than it.
    pub fn label(
        &self,
        round: &Round,
        names: &[String],
        schema: &SchemaRef,
    ) -> Result<Vec<RecordBatch>> {
        let label = |&node: &u32| {
            let own = round.components.group_of(node);
            let whole = self.components.find(own.0).map(|node| self.components.group_of(node));
            let (earliest, size) = whole.unwrap_or(own);
            let first = earliest.first_of_part();
            let before = self.parts.get(&first).copied().unwrap_or_default()
                + (earliest.place - first.place);
            (before as i64, size as i64)
        };
        let batch = |(catalog, ids, nodes): &(usize, ArrayRef, Vec<u32>)| {
            let (groups, sizes): (Vec<_>, Vec<_>) = nodes.iter().map(label).unzip();
            let names =
                StringArray::from_iter_values(std::iter::repeat_n(&names[*catalog], nodes.len()));
            let [groups, sizes] = [groups, sizes].map(|values| Arc::new(Int64Array::from(values)));
            let ids = cast(ids, schema.field(1).data_type())?;
            RecordBatch::try_new(schema.clone(), vec![Arc::new(names), ids, groups, sizes])
        };
        round.rows.iter().map(batch).collect::<Result<_, _>>().map_err(Error::internal)
    }

    /// About how much memory they take.
    pub fn bytes(&self) -> usize {
        self.components.bytes() + 2 * self.parts.len() * size_of::<(Member, u64)>()
    }
}
