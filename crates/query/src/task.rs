//! A query bound to the columns of its sources: all that a node needs, besides a unit.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::{Arc, OnceLock};

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use serde::{Deserialize, Serialize};
use skyweave_batch::{columns_by_name, heading_bytes};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Layout, Match, Places};
use skyweave_store::fresh_id;
use tokio_util::sync::CancellationToken;

use crate::filter::Filter;
use crate::grammar::check_size;
use crate::motion_marks::mark_motions;
use crate::terms::Scope;
use crate::unit::naming_bytes;
use crate::within::level_field;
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
    /// Whether the left rows are those of one batch or of a few. Each is then matched as for its
    /// receipt, and so with no later batch of its own catalog.
    pub is_of_batches: bool,
    /// Whether the answer has one more column, which is the version of each left row. By that, the
    /// pairs of a group are dealt out to its batches.
    pub is_for_group: bool,
    /// Whether this is a step of a match whose left rows are [spread](Task::spread) over the cells.
    pub is_spread: bool,
    /// Whether only the number of rows is wanted.
    pub is_count: bool,
    /// Set if the query is part of a statement.
    pub pushdown: Option<Pushdown>,
}

impl Binding {
    /// The table that is `wanted` for a batch of `catalog`, given the layouts of the two sides.
    pub fn of_receipt(catalog: &str, wanted: &Match, layouts: [&Arc<Layout>; 2]) -> Self {
        let (query, layouts) = (Query::of_match(catalog, wanted), layouts.map(Arc::clone).into());
        let (is_for_group, is_spread, is_count, pushdown) = Default::default();
        Self { query, layouts, is_of_batches: true, is_for_group, is_spread, is_count, pushdown }
    }

    /// A `query` that searches one source, which has this `layout`.
    pub fn of_search(query: Query, layout: &Arc<Layout>) -> Self {
        let (is_of_batches, is_for_group, is_spread, is_count, pushdown) = Default::default();
        let layouts = vec![layout.clone()];
        Self { query, layouts, is_of_batches, is_for_group, is_spread, is_count, pushdown }
    }

    /// About how much memory a request for `units` takes, besides any uploaded rows in it.
    pub fn request_bytes(&self, units: &[Unit]) -> usize {
        let Self { query, layouts, .. } = self;
        let cells = units.iter().map(|unit| unit.left.keys.clone());
        let region = query.region.as_ref().map_or(0, |region| region.bytes_in(cells));
        let headings: usize = layouts.iter().map(|layout| heading_bytes(&layout.schema)).sum();
        naming_bytes(units) + COPIES_OF_A_REQUEST * (region + headings)
    }

    /// See [`Task::is_receipt`].
    pub fn is_receipt(&self) -> bool {
        self.is_of_batches && self.query.batch.is_none()
    }

    pub(crate) fn sides(&self) -> Vec<(Side, &Layout)> {
        [Side::Left, Side::Right].into_iter().zip(self.layouts.iter().map(AsRef::as_ref)).collect()
    }

    /// Each side as the caller names it, with its layout.
    fn named_sides(&self) -> Vec<(Side, &Layout)> {
        let with_layout = |side| Some((side, &**self.layouts.get(self.holding(side) as usize)?));
        [Side::Left, Side::Right].into_iter().filter_map(with_layout).collect()
    }

    /// `output`, which names a side as the caller does, with the side that holds those rows.
    fn held(&self, output: Output) -> Output {
        match output {
            Output::Column(side, column) => Output::Column(self.holding(side), column),
            other => other,
        }
    }

    /// The columns that are only for the gateway, and follow those that were asked for.
    pub(crate) fn bookkeeping(&self) -> Vec<Output> {
        let identity = |side: Side| {
            let layout = &self.layouts[side as usize];
            [layout.version(), layout.place()].map(|column| Output::Column(side, column))
        };
        let [version, place] = identity(Side::Left);
        match (&self.query.join, self.is_spread) {
            (None, _) if self.has_own_radii() => {
                vec![Output::Column(Side::Left, self.layouts[0].key())]
            }
            (Some(_), _) if self.pushdown.as_ref().is_some_and(|it| it.is_for_components) => {
                let key = Output::Column(Side::Right, self.layouts[1].key());
                [&[version, place], &identity(Side::Right)[..], &[key]].concat()
            }
            (None, true) => vec![Output::Column(Side::Left, self.layouts[0].key()), place, version],
            (Some(join), true) if !join.is_every_pair() => {
                let radius =
                    self.ranking_column().map(|column| Output::Column(Side::Right, column));
                [&[version, place], &identity(Side::Right), radius.as_slice()].concat()
            }
            _ => Vec::from_iter(self.is_for_group.then_some(version)),
        }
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
    filters: Arc<[(Side, Filter)]>,
    pub(crate) pair_test: Option<Arc<Filter>>,
    pub(crate) outputs: Vec<Output>,
    /// The columns of the outputs, which are those of the answer unless there is a stage.
    pub(crate) built: SchemaRef,
    schema: SchemaRef,
    /// For a match with regions, this has the filters.
    left_search: Option<Arc<Self>>,
    /// A night's batches share a task, so each of these is worked out only once.
    for_group: OnceLock<Result<Arc<Self>>>,
    pub(crate) spread: OnceLock<Result<Arc<Self>>>,
    carried_places: OnceLock<Arc<Places>>,
    name: OnceLock<u128>,
}

/// Where a column of the answer comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Output {
    /// A column of a side's layout.
    Column(Side, usize),
    /// The separation of a pair in arcseconds, or null for a row without a partner. In a match with
    /// regions, it is the credible level.
    Separation,
    /// One of the numbers that a match by errors gives for a pair, by its place in `SCORES`.
    Score(usize),
}

/// The name and the UCD of each [`Output::Score`].
pub(crate) const SCORES: [(&str, &str); 3] = [
    ("sep_sigma", "stat.fit.residual"),
    ("p_match", "stat.probability"),
    ("p_any", "stat.probability"),
];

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

pub(crate) fn separation_field() -> Field {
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
        if binding.layouts.len() != binding.query.sources().count() {
            return Err(Error::internal("a source has no layout"));
        }
        binding.state_unit_of_radii();
        let Binding { query, layouts, .. } = &binding;
        if query.join.is_some() || query.region.is_some() || query.batch.is_some() {
            for (source, layout) in query.sources().zip(layouts) {
                if let Source::Catalog(name) = source {
                    layout.check_has_positions(name)?;
                }
            }
        }
        binding.check_regions()?;
        if query.within.is_some() {
            let task = Self::assemble(binding, Arc::default(), None)?;
            return Ok(Self { left_search: Some(task.make_left_search(stop)?.into()), ..task });
        }
        binding.check_radius_column()?;
        binding.check_motion()?;
        binding.check_errors()?;
        if let Some(Pushdown { filters, pair_test, .. }) = &binding.pushdown {
            let filter = |(side, test): &(Side, _)| Ok((*side, Filter::decode(test, layouts)?));
            let filters = filters.iter().map(filter).collect::<Result<_>>()?;
            let pair_test = pair_test.as_ref().map(|test| Filter::decode(test, layouts));
            return Self::assemble(binding, filters, pair_test.transpose()?.map(Arc::new));
        }
        check_size(&query.conditions)?;
        let (scores, is_match) = (score_count(query), query.join.is_some());
        let scope = Scope { sides: binding.named_sides(), scores, is_match };
        let (mut filters, mut on_pairs) = (Vec::new(), Vec::new());
        for condition in &query.conditions {
            let compiled = Filter::compile(condition, &scope, &mut on_pairs, stop)?;
            filters.extend(compiled.into_iter().map(|(side, of)| (binding.holding(side), of)));
        }
        let mut pair_test = Filter::on_pairs(on_pairs, &scope, stop)?;
        let inputs = pair_test.iter_mut().flat_map(|test| &mut test.inputs);
        inputs.for_each(|input| *input = binding.held(*input));
        Self::assemble(binding, filters.into(), pair_test.map(Arc::new))
    }

    fn assemble(
        binding: Binding,
        filters: Arc<[(Side, Filter)]>,
        pair_test: Option<Arc<Filter>>,
    ) -> Result<Self> {
        binding.check_outer()?;
        binding.check_unlimited(pair_test.is_some())?;
        let (mut outputs, mut fields): (Vec<_>, Vec<_>) = match &binding.pushdown {
            Some(Pushdown { outputs, .. }) => {
                (outputs.clone(), Output::schema(outputs, &binding.layouts)?.fields().to_vec())
            }
            None => {
                let chosen = choose_columns(&binding.query, &binding.named_sides())?;
                chosen
                    .into_iter()
                    .map(|(output, field)| (binding.held(output), Arc::new(field)))
                    .unzip()
            }
        };
        for output in binding.bookkeeping() {
            outputs.push(output);
            let own = match output {
                Output::Column(side, at) => binding.layouts[side as usize].schema.fields().get(at),
                _ => None,
            };
            let kind = own.map_or(DataType::UInt64, |field| field.data_type().clone());
            fields.push(Field::new(format!("_{}", fields.len()), kind, true).into());
        }
        let built = Arc::new(Schema::new(fields));
        let stage = binding.pushdown.as_ref().and_then(|pushdown| pushdown.stage.as_ref());
        let schema = stage.map_or(Ok(built.clone()), Stage::schema)?;
        let (for_group, spread, carried_places, name) = Default::default();
        Ok(Self {
            binding,
            filters,
            pair_test,
            outputs,
            built,
            schema,
            left_search: None,
            for_group,
            spread,
            carried_places,
            name,
        })
    }

    /// A task with this one's filters, which are not compiled again.
    pub(crate) fn varied(&self, binding: Binding) -> Result<Arc<Self>> {
        Self::assemble(binding, self.filters.clone(), self.pair_test.clone()).map(Arc::new)
    }

    /// The same [table](Binding::of_receipt) for several batches at once. See [`Binding::is_for_group`].
    pub fn for_group(&self) -> Result<Arc<Self>> {
        let make = || self.varied(Binding { is_for_group: true, ..self.binding.clone() });
        self.for_group.get_or_init(make).clone()
    }

    /// If this is a match with regions, the search whose rows are to be [looked up](crate::Lookup).
    pub fn left_search(&self) -> Option<&Arc<Self>> {
        self.left_search.as_ref()
    }

    /// A number that no other task has, by which a node that has been sent this one knows it again.
    pub fn name(&self) -> u128 {
        *self.name.get_or_init(|| fresh_id().as_u128())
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
        self.binding.is_receipt()
    }

    /// The columns of the answer.
    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// The columns of a side's segments that answering may read, in order.
    pub fn columns_read(&self, side: Side) -> Vec<usize> {
        if let Some(search) = self.left_search.as_ref().filter(|_| side == Side::Left) {
            return search.columns_read(side);
        }
        let layout = self.layout(side);
        // In a self-match, the two sides are the same segments.
        let is_ours = |other: Side| other == side || self.has_one_source();
        let mut columns = Vec::new();
        if !layout.is_saved() {
            columns.extend([layout.id, layout.ra, layout.dec, layout.key(), layout.place()]);
            columns.extend(self.binding.motion_columns(side));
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

    /// The columns that left rows need when they are [carried](crate::Carried), in order.
    pub fn columns_carried(&self) -> Vec<usize> {
        let Layout { id, ra, dec, .. } = *self.layout(Side::Left);
        // A self-match asks whether a left row could be on the right too.
        let filters =
            self.filters.iter().filter(|(of, _)| *of == Side::Left || self.has_one_source());
        let both_ways = self.pair_test.as_deref().filter(|_| self.is_self_match());
        let filters = filters.map(|(_, filter)| filter).chain(both_ways);
        let filtered = filters.flat_map(|filter| filter.columns.iter().copied());
        let all = [id, ra, dec].into_iter().chain(filtered).chain(self.columns_built(Side::Left));
        BTreeSet::from_iter(all.chain(self.binding.motion_columns(Side::Left)))
            .into_iter()
            .collect()
    }

    /// Where the left rows have their columns, if they are [carried](crate::Carried).
    pub(crate) fn carried_places(&self) -> Option<&Arc<Places>> {
        let make = || Arc::new(Places::of_columns(self.columns_carried()));
        (self.binding.is_for_group || self.is_spread())
            .then(|| self.carried_places.get_or_init(make))
    }

    /// [`Self::columns_read`] by the numbers of one slice's segment, which may lack some, or have versions too.
    pub fn columns_of(&self, side: Side, slice: &Slice) -> Vec<usize> {
        if slice.is_tombstones() {
            return Layout::TOMBSTONE_COLUMNS[..2 + usize::from(slice.has_version_column())].into();
        }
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
        self.pair_test.as_ref().map_or(&[], |test| &test.inputs)
    }

    /// The columns of a side that are copied for each pair, to be tested or sent.
    pub(crate) fn columns_built(&self, side: Side) -> impl Iterator<Item = usize> {
        let sent = if self.binding.is_count { &[][..] } else { &self.outputs };
        sent.iter().chain(self.pair_inputs()).filter_map(move |output| match *output {
            Output::Column(of, column) if of == side && column < self.layout(of).key() => {
                Some(column)
            }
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

/// How many of the [`SCORES`] each pair of `query` has.
fn score_count(query: &Query) -> usize {
    query.uncertainty.prior.map_or(query.uncertainty.uses_errors().into(), |_| SCORES.len())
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
        choose(Output::Separation, query.within.map_or_else(separation_field, |_| level_field()));
        for (number, (name, ucd)) in SCORES.into_iter().enumerate().take(score_count(query)) {
            let field = Field::new(name, DataType::Float64, true);
            choose(Output::Score(number), field.with_metadata([("ucd".into(), ucd.into())].into()));
        }
    }
    // A region has no columns to add.
    let sides = if query.within.is_some() { &sides[..1] } else { sides };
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
    sides.iter().for_each(|&side| mark_motions(&mut chosen, side, query.join.is_none()));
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
        let layout = Layout {
            schema,
            id: 0,
            ra: 1,
            dec: 2,
            margin: Radius::ZERO,
            motion: Default::default(),
        };
        let mut query = Query::all_pairs(Source::Upload(0), Source::Upload(1), Radius::ZERO);
        query.columns = ["left_id_", "left_id", "left_id"].map(String::from).into();
        let chosen = choose_columns(&query, &[(Side::Left, &layout), (Side::Right, &layout)]);
        let names = Vec::from_iter(chosen.unwrap().into_iter().map(|(_, of)| of.name().clone()));
        assert_eq!(names, ["left_id", "right_id", "sep_arcsec", "left_id_", "left_id__"]);
    }
}
