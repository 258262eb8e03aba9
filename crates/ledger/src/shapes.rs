//! The columns that a catalog has had, and those that each of its segments was written with.
//!
//! A catalog's columns change without any segment being rewritten. A column is only ever added at
//! the end, so it keeps its number for good. Each segment has a [`Shape`], which says where in the
//! segment those columns are, and readers fill in the rest with nulls.
//!
//! The ledger only records changes. Whether one loses anything is for a gateway to judge, so that
//! those rules can grow without changing what an old log replays to.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use skyweave_error::{Result, invalid};
use skyweave_sky::Extremes;

use crate::{Layout, Version};

/// Every gateway keeps them all. This allows a change every week for eighty years.
const MOST_SHAPES: usize = 4096;

/// The number of one of a catalog's layouts. The one that it was created with is 0.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Shape(pub u16);

/// Which of its catalog's columns a segment has, in the segment's own order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Places {
    /// It begins with this many of the catalog's first columns.
    shared: usize,
    /// The catalog's numbers for the rest. There are some only if senders added columns at once.
    others: Vec<usize>,
}

impl Places {
    /// The places of the columns of `cut`, all of which `catalog` has.
    fn of(cut: &Layout, catalog: &Layout) -> Self {
        let (ours, theirs) = (cut.schema.fields(), catalog.schema.fields());
        let shared = ours.iter().zip(theirs).take_while(|(a, b)| a.name() == b.name()).count();
        let number = |name| theirs.find(name).map_or(usize::MAX, |(column, _)| column);
        Self { shared, others: ours[shared..].iter().map(|field| number(field.name())).collect() }
    }

    /// The places of rows that have only these `columns` of their catalog, in this order.
    pub fn of_columns(columns: Vec<usize>) -> Self {
        Self { shared: 0, others: columns }
    }

    /// How many columns the segment has before its keys.
    pub fn width(&self) -> usize {
        self.shared + self.others.len()
    }

    /// Where the segment has `column` of `layout`, which is its catalog's at any version.
    pub fn find(&self, column: usize, layout: &Layout) -> Option<usize> {
        match column.checked_sub(layout.key()) {
            Some(past_the_key) => Some(self.width() + past_the_key),
            None if column < self.shared => Some(column),
            None => Some(self.shared + self.others.iter().position(|&other| other == column)?),
        }
    }
}

/// What kinds of value a column has ever held. This decides which other types could hold them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub struct Seen {
    kinds: u8,
    /// How all the values were written, if that is known: as integers of so many digits, or as
    /// [`Seen::FRACTIONS`]. Otherwise 0.
    form: u8,
}

/// Every other kind comes with [`Seen::VALUE`], so the small even bytes are free to stand for forms.
impl From<u8> for Seen {
    fn from(byte: u8) -> Self {
        let formed = Self::with_forms().nth(usize::from(byte / 2).wrapping_sub(1));
        formed.filter(|_| byte.is_multiple_of(2)).unwrap_or(Self::of(byte))
    }
}

impl From<Seen> for u8 {
    fn from(seen: Seen) -> Self {
        let place = (seen.form != 0).then(|| Seen::with_forms().position(|it| it == seen));
        place.flatten().map_or(seen.kinds, |place| 2 * (place as u8 + 1))
    }
}

impl Seen {
    /// Only nulls.
    pub const NOTHING: Self = Self::of(0);
    /// A value that is not null.
    pub const VALUE: Self = Self::of(1);
    /// A value whose type its sender declared, as a CSV file does not.
    pub const DECLARED: Self = Self::of(2);
    /// An integer beyond 2^53, which a float may not hold exactly, or a time that nanoseconds cannot count.
    pub const LARGE_INTEGER: Self = Self::of(4);
    /// Text other than the likes of `NA` and `---`, which may only stand for missing numbers.
    pub const WORD: Self = Self::of(8);
    /// The integers inside a struct, a list or a time were looked at too, which earlier builds did not do.
    pub const INNER_NOTED: Self = Self::of(16);
    /// Text that is neither a number, as `0930` is, nor the likes of `NA`.
    pub const NO_NUMBER: Self = Self::of(32);
    /// Nulls that were floats, before its first values made it a column of integers.
    pub const NULL_FLOAT: Self = Self::of(64);
    /// Numbers of several widths from a text file, which as text would not sort by their values.
    pub const UNEVEN: Self = Self::of(128);
    /// What is assumed where nothing was noted.
    pub const ANYTHING: Self = Self::of(u8::MAX);

    const FRACTIONS: u8 = u8::MAX;

    const fn of(kinds: u8) -> Self {
        Self { kinds, form: 0 }
    }

    /// All that have a form, in the order of their bytes. Integers of 16 digits may or may not be large.
    fn with_forms() -> impl Iterator<Item = Self> {
        let small = (1..=15).chain([Self::FRACTIONS, 16]).map(|form| Self { form, ..Self::VALUE });
        small.chain((16..=20).map(|form| Self { form, ..Self::VALUE.with(Self::LARGE_INTEGER) }))
    }

    /// The same, where each value is an integer of so many `digits` from a text file.
    #[must_use]
    pub fn of_width(self, digits: u8) -> Self {
        Self::with_forms().find(|it| *it == Self { form: digits, ..self }).unwrap_or(self)
    }

    /// The same, where each value is a number from a text file that has a fraction.
    #[must_use]
    pub fn of_fractions(self) -> Self {
        if self == Self::VALUE { Self { form: Self::FRACTIONS, ..self } } else { self }
    }

    /// Whether all its values are known to be such.
    pub fn has_only_fractions(self) -> bool {
        self.form == Self::FRACTIONS
    }

    /// The one width of all its integers, if that is known.
    pub fn width(self) -> Option<usize> {
        (1..Self::FRACTIONS).contains(&self.form).then_some(self.form.into())
    }

    /// All that either has seen.
    #[must_use]
    pub fn with(self, other: Self) -> Self {
        match (self, other) {
            (Self::NOTHING, only) | (only, Self::NOTHING) => only,
            _ if self.form == other.form => Self { kinds: self.kinds | other.kinds, ..self },
            _ => Self::of(self.kinds | other.kinds),
        }
    }

    /// This, but not `other`.
    #[must_use]
    pub fn without(self, other: Self) -> Self {
        Self::of(self.kinds & !other.kinds)
    }

    /// Whether this includes `other`.
    pub fn has(self, other: Self) -> bool {
        self.kinds & other.kinds == other.kinds
    }
}

/// What a batch changes about the columns of its catalog or its load.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Amendment {
    /// The new columns, unless they stay as they are. They begin with the old ones' names.
    pub layout: Option<Arc<Layout>>,
    /// What each column has held, this batch included.
    pub seen: Arc<[Seen]>,
}

/// The history of a catalog's columns. Its methods are given the `latest` layout, so that a catalog
/// whose columns never changed keeps them only once. Cloning is cheap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Shapes {
    /// By number. This is empty while there is only one.
    all: Arc<Vec<(Arc<Layout>, Arc<Places>)>>,
    /// The versions that changed the columns.
    changes: OrdMap<Version, Shape>,
    /// What each column has held. It is empty if that was never noted.
    pub seen: Arc<[Seen]>,
    /// How fast and how vague the rows have been, if they have epochs, motions or errors.
    pub extremes: Option<Arc<Extremes>>,
    /// The last version that changed the columns, or what they are known to have held.
    pub(crate) amended: Version,
}

impl Shapes {
    /// The layout that segments of `shape` were written with.
    pub fn get<'a>(&'a self, shape: Shape, latest: &'a Arc<Layout>) -> &'a Arc<Layout> {
        self.all.get(usize::from(shape.0)).map_or(latest, |(layout, _)| layout)
    }

    /// Where segments of `shape` have the columns, unless all segments have them in the same places.
    pub fn places(&self, shape: Shape) -> Option<Arc<Places>> {
        self.all.get(usize::from(shape.0)).map(|(_, places)| places.clone())
    }

    /// The shape of the columns that `version` shows.
    pub fn at(&self, version: Version) -> Shape {
        self.changes.get_prev(&version).map(|(_, shape)| *shape).unwrap_or_default()
    }

    /// Every layout, in order of shape.
    pub fn layouts<'a>(&'a self, latest: &'a Arc<Layout>) -> impl Iterator<Item = &'a Arc<Layout>> {
        self.all.iter().map(|(layout, _)| layout).chain(self.all.is_empty().then_some(latest))
    }

    /// The versions that changed the columns, in order.
    pub(crate) fn changes(&self) -> impl Iterator<Item = Version> {
        self.changes.keys().copied()
    }

    /// Makes an amendment, from `version` on.
    pub(crate) fn amend(
        &mut self,
        latest: &mut Arc<Layout>,
        Amendment { layout, seen }: Amendment,
        version: Version,
    ) -> Result<()> {
        (self.seen, self.amended) = (seen, version);
        if let Some(layout) = layout.filter(|layout| layout != latest) {
            let shape = self.number(&layout, Places::of(&layout, &layout), latest)?;
            self.changes.insert(version, shape);
            *latest = layout;
        }
        Ok(())
    }

    /// The shape of segments that were `cut` with some or all of the latest columns.
    pub(crate) fn add(&mut self, cut: &Arc<Layout>, latest: &Arc<Layout>) -> Result<Shape> {
        if cut == latest {
            return Ok(self.at(Version(u64::MAX)));
        }
        self.number(cut, Places::of(cut, latest), latest)
    }

    fn number(&mut self, new: &Arc<Layout>, places: Places, latest: &Arc<Layout>) -> Result<Shape> {
        if let Some(known) = self.layouts(latest).position(|layout| layout == new) {
            return Ok(Shape(known as u16));
        }
        if self.all.len() == MOST_SHAPES {
            return Err(invalid!(
                "the catalog has had {MOST_SHAPES} different sets of columns, which is the most; send the columns that it has now, or use a new catalog"
            ));
        }
        let all = Arc::make_mut(&mut self.all);
        if all.is_empty() {
            all.push((latest.clone(), Arc::new(Places::of(latest, latest))));
        }
        all.push((new.clone(), Arc::new(places)));
        Ok(Shape(all.len() as u16 - 1))
    }
}
