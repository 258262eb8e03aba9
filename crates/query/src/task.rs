//! A query bound to the columns of its sources: all that a node needs, besides a unit.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use serde::{Deserialize, Serialize};
use skyweave_batch::{columns_by_name, heading_bytes};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Layout, Match, Version};
use tokio_util::sync::CancellationToken;

use crate::filter::Filter;
use crate::grammar::check_size;
use crate::unit::naming_bytes;
use crate::{Pushdown, Query, Side, Slice, Source, Stage, Unit};

/// A request is in memory as it was planned, as it is packed and as it is sent.
const COPIES_OF_A_REQUEST: usize = 3;

/// Enough to name every column of both sides.
const MOST_COLUMN_NAMES: usize = 1 << 15;

/// So much is compiled in a few milliseconds at most: conditions of this length on this many columns
/// in all, or this much of a statement.
const QUICK_CONDITION_BYTES: usize = 80;
const QUICK_COLUMNS: usize = 500;
const QUICK_PUSHDOWN_BYTES: usize = 16 << 10;

/// A query and the facts that fix its meaning. The same binding gives the same task everywhere.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Binding {
    /// What was asked.
    pub query: Query,
    /// The layout of each of [`Query::sources`].
    pub layouts: Vec<Arc<Layout>>,
    /// No left row is older than this. If the left rows are one batch, it is that batch's version.
    pub left_since: Version,
    /// Whether the left rows are the batches of a group, each to be matched as for its own receipt.
    /// The answer then has one more column, which is the version of each pair's left row.
    pub is_for_group: bool,
    /// Whether only the number of rows is wanted.
    pub is_count: bool,
    /// Set if the query is part of a statement.
    pub pushdown: Option<Pushdown>,
}

impl Binding {
    /// About how much memory a request for `units` takes, besides any uploaded rows in it.
    pub fn request_bytes(&self, units: &[Unit]) -> usize {
        let Self { query, layouts, .. } = self;
        let cells = units.iter().map(|unit| unit.left.keys.clone());
        let region = query.region.as_ref().map_or(0, |region| region.bytes_in(cells));
        let headings: usize = layouts.iter().map(|layout| heading_bytes(&layout.schema)).sum();
        naming_bytes(units) + COPIES_OF_A_REQUEST * (region + headings)
    }

    /// Whether making its task could take long. That is then no work for a thread that serves calls.
    pub fn is_slow_to_compile(&self) -> bool {
        let text_bytes: usize = self.query.conditions.iter().map(|of| 1 + of.sql.len()).sum();
        let columns: usize = self.layouts.iter().map(|of| of.schema.fields().len()).sum();
        text_bytes > QUICK_CONDITION_BYTES
            || (text_bytes > 0 && columns > QUICK_COLUMNS)
            || self.pushdown.as_ref().is_some_and(|of| of.encoded_bytes() > QUICK_PUSHDOWN_BYTES)
    }
}

/// A checked query, ready to answer units.
#[derive(Debug)]
pub struct Task {
    binding: Binding,
    filters: Vec<(Side, Filter)>,
    pub(crate) pair_test: Option<Filter>,
    pub(crate) outputs: Vec<Output>,
    /// The columns of the outputs, which are those of the answer unless there is a stage.
    pub(crate) built: SchemaRef,
    schema: SchemaRef,
}

/// Where a column of the answer comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Output {
    /// A column of a side's layout.
    Column(Side, usize),
    /// The separation of a pair in arcseconds, or null for a row without a partner.
    Separation,
}

impl Output {
    /// A field for each of `outputs`. Those of a match are named for their sides.
    pub fn schema(outputs: &[Self], layouts: &[Arc<Layout>]) -> Result<SchemaRef> {
        let field = |output: &Self| {
            let Self::Column(side, column) = *output else {
                return Some(separation_field());
            };
            let field = layouts.get(side as usize)?.schema.fields().get(column)?.as_ref().clone();
            let prefix = if layouts.len() > 1 { format!("{side}_") } else { String::new() };
            let name = prefix + field.name();
            Some(field.with_name(name))
        };
        let fields: Option<Vec<_>> = outputs.iter().map(field).collect();
        Ok(Arc::new(Schema::new(fields.ok_or_else(|| Error::internal("no such column"))?)))
    }
}

fn separation_field() -> Field {
    let metadata = [("unit", "arcsec"), ("ucd", "pos.angDistance")];
    let metadata = metadata.map(|(key, value)| (key.to_owned(), value.to_owned()));
    Field::new("sep_arcsec", DataType::Float64, true).with_metadata(metadata.into())
}

impl Task {
    /// Checks the query's columns and conditions against the layouts.
    pub fn new(binding: Binding) -> Result<Self> {
        Self::unless_stopped(binding, &CancellationToken::new())
    }

    /// The same, but it gives up soon after `stop` is cancelled, with an error that is for nobody.
    pub fn unless_stopped(mut binding: Binding, stop: &CancellationToken) -> Result<Self> {
        if binding.query.columns.len() > MOST_COLUMN_NAMES {
            return Err(invalid!("over {MOST_COLUMN_NAMES} columns are named; name each once"));
        }
        // A name that is repeated adds no column, and need not go to the nodes.
        let mut named = HashSet::new();
        binding.query.columns.retain(|name| named.insert(name.clone()));
        let Binding { query, layouts, .. } = &binding;
        if layouts.len() != query.sources().count() {
            return Err(Error::internal("a source has no layout"));
        }
        let sides: Vec<_> =
            [Side::Left, Side::Right].into_iter().zip(layouts.iter().map(AsRef::as_ref)).collect();
        if query.join.is_some() || query.region.is_some() || query.batch.is_some() {
            for (source, layout) in query.sources().zip(layouts) {
                if let Source::Catalog(name) = source {
                    layout.check_has_positions(name)?;
                }
            }
        }
        if let Some(Pushdown { filters, pair_test, outputs, stage }) = &binding.pushdown {
            let filter = |(side, test): &(Side, _)| Ok((*side, Filter::decode(test, layouts)?));
            let built = Output::schema(outputs, layouts)?;
            return Ok(Self {
                filters: filters.iter().map(filter).collect::<Result<_>>()?,
                pair_test: pair_test
                    .as_ref()
                    .map(|test| Filter::decode(test, layouts))
                    .transpose()?,
                outputs: outputs.clone(),
                schema: stage.as_ref().map_or(Ok(built.clone()), Stage::schema)?,
                built,
                binding,
            });
        }
        check_size(&query.conditions)?;
        let mut filters = Vec::new();
        for condition in &query.conditions {
            filters.extend(Filter::compile(condition, &sides, stop)?);
        }
        let mut chosen = choose_columns(query, &sides)?;
        if binding.is_for_group {
            let version = Output::Column(Side::Left, layouts[0].version());
            chosen.push((version, Field::new("_version", DataType::UInt64, false)));
        }
        let (outputs, fields): (Vec<_>, Vec<_>) = chosen.into_iter().unzip();
        let schema = Arc::new(Schema::new(fields));
        Ok(Self { binding, filters, pair_test: None, outputs, built: schema.clone(), schema })
    }

    /// One table of a batch's receipt. `left` is the name and layout of the batch's catalog, `right`
    /// is the layout of the other, and the batch is no older than `since`.
    pub fn of_receipt(
        left: (&str, &Arc<Layout>),
        wanted: &Match,
        right: &Arc<Layout>,
        since: Version,
    ) -> Result<Self> {
        Self::new(Binding {
            query: Query::of_match(left.0, wanted),
            layouts: vec![left.1.clone(), right.clone()],
            left_since: since,
            is_for_group: false,
            is_count: false,
            pushdown: None,
        })
    }

    /// The same [receipt](Self::of_receipt) for several batches at once. See [`Binding::is_for_group`].
    pub fn for_group(self) -> Result<Self> {
        Self::new(Binding { is_for_group: true, ..self.binding })
    }

    /// What the task was made from.
    pub fn binding(&self) -> &Binding {
        &self.binding
    }

    /// The same, with only as much of its region as a node needs to answer `units`.
    pub fn binding_for(&self, units: &[Unit]) -> Binding {
        let mut binding = self.binding.clone();
        let cells = units.iter().map(|unit| unit.left.keys.clone());
        binding.query.region = binding.query.region.map(|region| region.for_use_in(cells));
        binding
    }

    /// Whether this is for the matches of a batch whose sender is waiting. Anybody else who wants
    /// them names the batch in a query.
    pub fn is_receipt(&self) -> bool {
        self.binding.left_since > Version::default() && self.binding.query.batch.is_none()
    }

    /// The columns of the answer.
    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// The columns of a side's segments that answering may read, in order.
    pub fn columns_read(&self, side: Side) -> Vec<usize> {
        let layout = self.layout(side);
        // In a self-match, the two sides are the same segments.
        let is_ours = |other: Side| other == side || self.has_one_source();
        let mut columns = Vec::new();
        if !layout.is_saved() {
            columns.extend([layout.id, layout.ra, layout.dec, layout.key(), layout.place()]);
        }
        columns.extend(
            self.filters
                .iter()
                .filter(|(of, _)| is_ours(*of))
                .flat_map(|(_, filter)| &filter.columns),
        );
        columns.extend(self.outputs.iter().chain(self.pair_inputs()).filter_map(|output| {
            match *output {
                Output::Column(of, column) if is_ours(of) && column < layout.key() => Some(column),
                _ => None,
            }
        }));
        columns.sort_unstable();
        columns.dedup();
        columns
    }

    /// The same by the numbers of one slice's segment, which may lack some, or have versions too.
    pub fn columns_of(&self, side: Side, slice: &Slice) -> Vec<usize> {
        let mut columns = self.columns_read(side);
        columns.extend(slice.has_version_column().then(|| self.layout(side).version()));
        let stored = columns.into_iter().filter_map(|of| slice.stored(of, self.layout(side)));
        let mut columns = Vec::from_iter(stored);
        columns.sort_unstable();
        columns
    }

    pub(crate) fn layout(&self, side: Side) -> &Layout {
        &self.binding.layouts[side as usize]
    }

    pub(crate) fn filters(&self, side: Side) -> impl Iterator<Item = &Filter> {
        self.filters.iter().filter(move |(filtered, _)| *filtered == side).map(|(_, filter)| filter)
    }

    pub(crate) fn pair_inputs(&self) -> &[Output] {
        let test = self.binding.pushdown.as_ref().and_then(|pushdown| pushdown.pair_test.as_ref());
        test.map_or(&[], |test| &test.inputs)
    }

    /// The columns of a side that are copied for each pair, to be tested or sent.
    pub(crate) fn columns_built(&self, side: Side) -> impl Iterator<Item = usize> {
        let sent = if self.binding.is_count { &[][..] } else { &self.outputs };
        sent.iter().chain(self.pair_inputs()).filter_map(move |output| match *output {
            Output::Column(of, column) if of == side => Some(column),
            _ => None,
        })
    }

    pub(crate) fn is_self_match(&self) -> bool {
        self.has_one_source() && self.binding.pushdown.is_none()
    }

    fn has_one_source(&self) -> bool {
        self.binding.query.join.as_ref().is_some_and(|join| join.right == self.binding.query.left)
    }
}

fn choose_columns(query: &Query, sides: &[(Side, &Layout)]) -> Result<Vec<(Output, Field)>> {
    let mut chosen: Vec<(Output, Field)> = Vec::new();
    let mut taken: HashMap<String, Output> = HashMap::new();
    let mut choose = |output: Output, mut field: Field| {
        while let Some(other) = taken.get(field.name()) {
            if *other == output {
                return;
            }
            // A column called "id" that is not the catalog's id would otherwise be a second "left_id".
            field.set_name(format!("{}_", field.name()));
        }
        taken.insert(field.name().clone(), output);
        chosen.push((output, field));
    };
    if query.join.is_some() {
        for &(side, layout) in sides {
            let id = layout.schema.field(layout.id).clone();
            choose(Output::Column(side, layout.id), id.with_name(format!("{side}_id")));
        }
        choose(Output::Separation, separation_field());
    }
    let everything = ["*".to_owned()];
    let is_bare_search = query.join.is_none() && query.columns.is_empty();
    let by_name: Vec<_> = sides.iter().map(|(_, layout)| columns_by_name(&layout.schema)).collect();
    for name in if is_bare_search { &everything[..] } else { &query.columns } {
        let columns = columns_called(name, sides, &by_name);
        if columns.is_empty() {
            let known: Vec<_> = sides.iter().map(|(_, layout)| layout.column_names()).collect();
            return Err(invalid!(
                "there is no column '{name}'; choose from {}",
                known.join(" on the left, or ")
            ));
        }
        for (side, column, field) in columns {
            let name = if query.join.is_some() {
                format!("{side}_{}", field.name())
            } else {
                field.name().clone()
            };
            choose(Output::Column(side, column), field.clone().with_name(name));
        }
    }
    Ok(chosen)
}

/// The columns that a name stands for: `mag`, `left_mag`, `left.mag`, or any of those with `*`.
fn columns_called<'a>(
    name: &str,
    sides: &[(Side, &'a Layout)],
    by_name: &[HashMap<&str, usize>],
) -> Vec<(Side, usize, &'a Field)> {
    let mut found = Vec::new();
    for (&(side, layout), by_name) in sides.iter().zip(by_name) {
        let unprefixed =
            name.strip_prefix(&side.to_string()).and_then(|rest| rest.strip_prefix(['_', '.']));
        let called = match unprefixed.filter(|_| !by_name.contains_key(name)).unwrap_or(name) {
            "*" => 0..layout.schema.fields().len(),
            bare => by_name.get(bare).map_or(0..0, |&column| column..column + 1),
        };
        found.extend(called.map(|column| (side, column, layout.schema.field(column))));
    }
    found
}

#[cfg(test)]
mod tests {
    use skyweave_sky::Radius;

    use super::*;

    #[test]
    fn each_column_of_a_match_comes_once_and_has_a_name_of_its_own() {
        let fields = ["source", "ra", "dec", "id_", "id"];
        let fields = fields.map(|name| Field::new(name, DataType::Float64, true));
        let schema = Arc::new(Schema::new(fields.to_vec()));
        let layout = Layout { schema, id: 0, ra: 1, dec: 2, margin: Radius::ZERO };
        let mut query = Query::all_pairs(Source::Upload(0), Source::Upload(1), Radius::ZERO);
        query.columns = ["left_id_", "left_id", "left_id"].map(String::from).into();
        let chosen = choose_columns(&query, &[(Side::Left, &layout), (Side::Right, &layout)]);
        let names = Vec::from_iter(chosen.unwrap().into_iter().map(|(_, of)| of.name().clone()));
        assert_eq!(names, ["left_id", "right_id", "sep_arcsec", "left_id_", "left_id__"]);
    }
}
