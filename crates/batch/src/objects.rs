//! Giving each detection of a group its object, just as if its batches came one after another.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch, UInt64Array};
use arrow::datatypes::{DataType, Float64Type, UInt64Type};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{IdList, Ids, Layout, OBJECT_ID, ObjectChanges, ObjectRules};
use skyweave_sky::{Cell, Key, Position, Radius};
use skyweave_store::nameless;

use crate::object_seeds::{as_numbers, check_numbers};
use crate::{Object, StoredObjects, sort};

/// The candidates of a group are all in memory at once, at some 100 bytes each.
const MOST_CANDIDATES: usize = 4_000_000;

/// Refuses more pairs of a detection and an object than can be settled in memory.
pub fn check_candidates(count: usize) -> Result<()> {
    if count > MOST_CANDIDATES {
        return Err(invalid!(
            "the rows have over {MOST_CANDIDATES} pairs with objects; give associate a smaller radius, or send smaller batches"
        ));
    }
    Ok(())
}

/// The columns of `layout` that `rules` name for new ids and for times, if they are fit for that.
pub fn columns_of_rules(rules: &ObjectRules, layout: &Layout) -> Result<[Option<usize>; 2]> {
    let find = |argument: &str, name: &Option<String>, kind: DataType| {
        let Some(name) = name else { return Ok(None) };
        let found = layout.schema.fields().find(name).filter(|_| name != OBJECT_ID);
        let (column, field) = found.ok_or_else(|| {
            invalid!("{argument} is '{name:.200}', but the table has no such column; name one that it has")
        })?;
        check_numbers(field, &kind, &format!("the values of {argument}")).map(|()| Some(column))
    };
    Ok([
        find("new_id", &rules.new_id, DataType::Int64)?,
        find("time", &rules.time, DataType::Float64)?,
    ])
}

/// The detections of a group, and how they are to be settled.
pub struct Detections<'a> {
    /// Their log segment.
    pub log: &'a RecordBatch,
    /// Its columns.
    pub layout: &'a Layout,
    /// How far one may be from its object.
    pub radius: Radius,
    /// Those of their catalog.
    pub rules: &'a ObjectRules,
    /// Which of them may found an object, unless all may.
    pub may_found: Option<&'a [bool]>,
}

/// What became of the detections of a log segment. Unless the survey names them, new objects have
/// [numbers](skyweave_ledger::ObjectNumbers) below the `floor` in the place of ids.
pub struct Settlement {
    /// The object of each row, or a null.
    pub objects: ArrayRef,
    /// No id here is below this.
    pub floor: i64,
    /// The log segment of the new objects, and of the new states of others. Those of one batch are a batch in it.
    pub states: RecordBatch,
    /// The log segment of the tombstones of the states that those take the place of.
    pub tombstones: RecordBatch,
    /// The ids that the survey has given each batch's new objects, if it names them. No two are the same.
    pub named: Vec<IdList>,
    /// How many objects each batch founded.
    pub founded_counts: Vec<u32>,
    /// What else each batch did, if the objects are tallied.
    pub changes: Vec<ObjectChanges>,
}

/// A state of an object that a batch of the group has made.
struct State {
    object: Object,
    key: Key,
    /// Its place in its batch of the objects' log segment, and the number of that.
    origin: [u64; 2],
}

/// The objects as the batches so far have left them.
struct Settler<'a> {
    detections: Detections<'a>,
    keys: &'a [Key],
    places: &'a [u64],
    ra: &'a [f64],
    dec: &'a [f64],
    new_ids: Option<Int64Array>,
    times: Option<ArrayRef>,
    is_tallied: bool,
    floor: i64,
    /// Each row with a stored object within its radius, in order of row.
    stored: Vec<(u32, Object)>,
    states: Vec<State>,
    /// The latest of those `states` by id, and by position. Stored objects with these ids no longer count.
    latest: HashMap<i64, usize>,
    by_key: BTreeSet<(Key, usize)>,
    /// Earlier states, each with the place and the batch of its tombstone.
    superseded: Vec<State>,
    founded: i64,
    /// The survey's ids that new objects have taken.
    named: HashSet<i64>,
    objects: Vec<Option<i64>>,
}

/// Settles the `detections` a batch at a time. Pairs are taken by separation, then by the object's id,
/// then by the detection's place, and each is accepted if both its ends are free. A detection that is
/// left over founds an object if it may. The later batches see what the earlier ones have done.
///
/// Each of the `stored` objects is within the radius of the detection in its place among the `rows`.
pub fn settle(
    detections: Detections<'_>,
    rows: &[i64],
    stored: &StoredObjects,
) -> Result<Settlement> {
    let (log, layout) = (detections.log, detections.layout);
    let batches = log.column(layout.version()).as_primitive::<UInt64Type>().values();
    let mut settler = Settler::new(detections, rows, stored)?;
    let mut by_age = Vec::from_iter(0..log.num_rows());
    by_age.sort_unstable_by_key(|&row| (batches[row], settler.places[row]));
    let (mut founded_counts, mut changes, mut seen) = (Vec::new(), Vec::new(), 0);
    let mut named = Vec::new();
    for batch in by_age.chunk_by(|&a, &b| batches[a] == batches[b]) {
        settler.show_states_from(seen);
        seen = settler.states.len();
        let (founded, changed) = settler.settle_batch(batch)?;
        founded_counts.push(founded);
        changes.extend(stored.is_tallied.then_some(changed));
        if settler.new_ids.is_some() {
            let new = settler.states[seen..][..founded as usize].iter();
            named.push(IdList::of_integers(new.map(|state| state.object.id).collect())?);
        }
    }
    let Settler { states, superseded, objects, floor, .. } = settler;
    let (objects, states) = (Arc::new(Int64Array::from(objects)), log_of_states(&states, stored)?);
    let none = StoredObjects::none(&Layout::of_objects(Radius::ZERO, false), false);
    let tombstones = log_of_states(&superseded, &none)?;
    Ok(Settlement { objects, floor, states, tombstones, named, founded_counts, changes })
}

/// Gives the origin of each next state of the batch that follows these `earlier` ones.
fn origins_after(earlier: &[State]) -> impl Fn(&[State]) -> [u64; 2] + use<> {
    let (first, number) = (earlier.len(), earlier.last().map_or(0, |last| last.origin[1] + 1));
    move |all| [(all.len() - first) as u64, number]
}

fn log_of_states(states: &[State], stored: &StoredObjects) -> Result<RecordBatch> {
    let order = sort::order(&Vec::from_iter(states.iter().map(|state| state.key)));
    let in_order = || order.values().iter().map(|&at| &states[at as usize]);
    let mut columns = stored.columns_of(&Vec::from_iter(in_order().map(|state| state.object)))?;
    let added: [fn(&State) -> u64; 3] = [|it| it.key, |it| it.origin[0], |it| it.origin[1]];
    let added = added.map(|value| UInt64Array::from_iter_values(in_order().map(value)));
    columns.extend(added.map(|column| Arc::new(column) as ArrayRef));
    nameless(columns)
}

impl<'a> Settler<'a> {
    fn new(detections: Detections<'a>, rows: &[i64], stored: &StoredObjects) -> Result<Self> {
        let Detections { log, layout, rules, .. } = detections;
        let words = |column: usize| &log.column(column).as_primitive::<UInt64Type>().values()[..];
        let floats = |column: usize| &log.column(column).as_primitive::<Float64Type>().values()[..];
        let read = |column: Option<usize>, kind: DataType| {
            let name = |column| layout.schema.field(column).name();
            column.map(|at| as_numbers(log.column(at), &kind, name(at))).transpose()
        };
        let [new_ids, times] = columns_of_rules(rules, layout)?;
        let new_ids = read(new_ids, DataType::Int64)?.map(|ids| ids.as_primitive().clone());
        let mut near = Vec::from_iter(rows.iter().map(|&row| row as u32).zip(stored.objects()?));
        near.sort_unstable_by_key(|(row, _)| *row);
        let least = near.iter().map(|(_, object)| object.id).fold(0, i64::min);
        Ok(Self {
            keys: words(layout.key()),
            places: words(layout.place()),
            ra: floats(layout.ra),
            dec: floats(layout.dec),
            floor: if new_ids.is_some() { i64::MIN } else { least },
            new_ids,
            times: read(times, DataType::Float64)?,
            is_tallied: stored.is_tallied,
            stored: near,
            states: Vec::new(),
            latest: HashMap::new(),
            by_key: BTreeSet::new(),
            superseded: Vec::new(),
            founded: 0,
            named: HashSet::new(),
            objects: vec![None; log.num_rows()],
            detections,
        })
    }

    /// Lets the later batches see the `states` from the `first` on, in the place of their objects' earlier ones.
    fn show_states_from(&mut self, first: usize) {
        for (number, State { object, key, .. }) in self.states.iter().enumerate().skip(first) {
            if self.is_tallied
                && let Some(earlier) = self.latest.insert(object.id, number)
            {
                self.by_key.remove(&(self.states[earlier].key, earlier));
            }
            self.by_key.insert((*key, number));
        }
    }

    /// What the detection in `row` would be as an object with this `id`.
    fn detected(&self, row: usize, id: i64) -> Result<Object> {
        let times = self.times.as_ref().filter(|times| times.is_valid(row));
        let time = times.map_or(f64::NAN, |times| times.as_primitive::<Float64Type>().value(row));
        Ok(Object::detected(id, Position::new(self.ra[row], self.dec[row])?, time))
    }

    /// Every pair of one of these `rows` and an object within the radius, in the order of their claims.
    fn pairs_of(&self, rows: &[usize]) -> Result<Vec<(f64, &Object, usize)>> {
        let (mut pairs, radius) = (Vec::new(), self.detections.radius.angle());
        let order = Cell::point(0).surroundings(radius).map(Cell::order).min().unwrap_or(0);
        for &row in rows {
            let here = Position::new(self.ra[row], self.dec[row])?;
            let later = &self.stored[self.stored.partition_point(|(of, _)| (*of as usize) < row)..];
            let own = later.iter().take_while(|(of, _)| *of as usize == row).map(|(_, it)| it);
            let unchanged = own.filter(|object| !self.latest.contains_key(&object.id));
            pairs.extend(unchanged.map(|old| (here.separation(old.position).arcsec(), old, row)));
            for cell in self.cells_with_states_around(Cell::containing(self.keys[row], order)) {
                for &(_, state) in self.by_key.range((cell.keys().start, 0)..(cell.keys().end, 0)) {
                    let object = &self.states[state].object;
                    let separation = here.separation(object.position);
                    if separation <= radius {
                        pairs.push((separation.arcsec(), object, row));
                    }
                }
            }
            check_candidates(pairs.len())?;
        }
        // The numbers of new objects count downwards, and stand for ids that are above all others.
        let rank = |id: i64| if id < self.floor { (true, !id) } else { (false, id) };
        let tie = |&(_, object, row): &(f64, &Object, usize)| (rank(object.id), self.places[row]);
        pairs.sort_unstable_by(|a, b| a.0.total_cmp(&b.0).then_with(|| tie(a).cmp(&tie(b))));
        Ok(pairs)
    }

    /// `cell` and its neighbours, unless it is plain that none of them has a state. One look usually shows that.
    fn cells_with_states_around(&self, cell: Cell) -> impl Iterator<Item = Cell> + use<> {
        let span = |all: Range<Key>, near: Cell| {
            all.start.min(near.keys().start)..all.end.max(near.keys().end)
        };
        let has_any = !self.by_key.is_empty() && {
            let Range { start, end } = cell.with_neighbours().fold(cell.keys(), span);
            self.by_key.range((start, 0)..(end, 0)).next().is_some()
        };
        has_any.then(|| cell.with_neighbours()).into_iter().flatten()
    }

    /// Settles one batch, which has these `rows` in this order. Gives how many objects it founds, and what else it does.
    fn settle_batch(&mut self, rows: &[usize]) -> Result<(u32, ObjectChanges)> {
        let (mut objects, mut taken) = (std::mem::take(&mut self.objects), HashSet::new());
        let mut gaining = Vec::new();
        for (_, object, row) in self.pairs_of(rows)? {
            if objects[row].is_none() && taken.insert(object.id) {
                objects[row] = Some(object.id);
                gaining.extend(self.is_tallied.then_some((*object, row)));
            }
        }
        let (first, origin, of_tombstone) =
            (self.states.len(), origins_after(&self.states), origins_after(&self.superseded));
        let (mut new_ids, mut ids) = (Ids::NONE, Ids::NONE);
        for &row in rows {
            if objects[row].is_none() && self.detections.may_found.is_none_or(|may| may[row]) {
                let id = self.next_id(row)?;
                let (object, key) = (self.detected(row, id)?, self.keys[row]);
                self.states.push(State { object, key, origin: origin(&self.states) });
                objects[row] = Some(id);
                if id >= self.floor {
                    new_ids = new_ids.spanning(Ids::only(id));
                }
            }
        }
        let (founded, placing) = (self.states.len() - first, self.detections.rules.position);
        for &(old, row) in &gaining {
            let object = old.joined_by(&[self.detected(row, old.id)?], placing);
            let (key, origin) = (object.position.key(), origin(&self.states));
            self.states.push(State { object, key, origin });
            let (key, origin) = (old.position.key(), of_tombstone(&self.superseded));
            self.superseded.push(State { object: old, key, origin });
            if old.id >= self.floor {
                ids = ids.spanning(Ids::only(old.id));
            }
        }
        self.objects = objects;
        Ok((founded as u32, ObjectChanges { superseded: gaining.len() as u32, ids, new_ids }))
    }

    /// The id, or the number, of an object that the detection in `row` founds.
    fn next_id(&mut self, row: usize) -> Result<i64> {
        self.founded += 1;
        match (&self.new_ids, &self.detections.rules.new_id) {
            (Some(ids), Some(name)) if ids.is_valid(row) => {
                let id = ids.value(row);
                if self.named.insert(id) { Ok(id) } else { Err(new_id_in_use(name, id)) }
            }
            (Some(_), Some(name)) => Err(invalid!(
                "column '{name}' is null in a row that founds an object; give every row an id for one"
            )),
            _ => self.floor.checked_sub(self.founded).ok_or_else(|| {
                invalid!(
                    "an object nearby has the id {}, which is too low; seed it with another",
                    self.floor
                )
            }),
        }
    }
}

/// The refusal of a detection that would found an object with an `id` that another has. That is from the column with this `name`.
pub fn new_id_in_use(name: &str, id: i64) -> Error {
    Error::conflict(format!(
        "a row would found an object with the id {id}, which another object has, or has had and left to its detections; give it another '{name}'"
    ))
}
