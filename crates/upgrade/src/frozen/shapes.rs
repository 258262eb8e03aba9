//! The columns that a catalog has had, and those that each of its segments was written with.
//!
//! A catalog's columns change without any segment being rewritten. A column is only ever added at
//! the end, so it keeps its number for good. Each segment has a `Shape`, which says where in the
//! segment those columns are, and readers fill in the rest with nulls.
//!
//! The ledger only records changes. Whether one loses anything is for a gateway to judge, so that
//! those rules can grow without changing what an old log replays to.

use std::sync::Arc;

use super::{Result, Void};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use skyweave_sky::Extremes;

use super::{Layout, Version};

/// Every gateway keeps them all. This allows a change every week for eighty years.
const MOST_SHAPES: usize = 4096;

/// The number of one of a catalog's layouts. The one that it was created with is 0.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct Shape(pub(crate) u16);

/// Which of its catalog's columns a segment has, in the segment's own order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Places {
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
}

/// What kinds of value a column has ever held. This decides which other types could hold them all.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Seen(u8);

/// What a batch changes about the columns of its catalog or its load.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Amendment {
    /// The new columns, unless they stay as they are. They begin with the old ones' names.
    pub(crate) layout: Option<Arc<Layout>>,
    /// What each column has held, this batch included.
    pub(crate) seen: Arc<[Seen]>,
}

/// The history of a catalog's columns. Its methods are given the `latest` layout, so that a catalog
/// whose columns never changed keeps them only once. Cloning is cheap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Shapes {
    /// By number. This is empty while there is only one.
    all: Arc<Vec<(Arc<Layout>, Arc<Places>)>>,
    /// The versions that changed the columns.
    changes: OrdMap<Version, Shape>,
    /// What each column has held. It is empty if that was never noted.
    pub(crate) seen: Arc<[Seen]>,
    /// How fast and how vague the rows have been, if they have epochs, motions or errors.
    pub(crate) extremes: Option<Arc<Extremes>>,
    /// The last version that changed the columns, or what they are known to have held.
    pub(crate) amended: Version,
}

impl Shapes {
    /// The layout that segments of `shape` were written with.
    pub(crate) fn get<'a>(&'a self, shape: Shape, latest: &'a Arc<Layout>) -> &'a Arc<Layout> {
        self.all.get(usize::from(shape.0)).map_or(latest, |(layout, _)| layout)
    }

    /// The shape of the columns that `version` shows.
    pub(crate) fn at(&self, version: Version) -> Shape {
        self.changes.get_prev(&version).map(|(_, shape)| *shape).unwrap_or_default()
    }

    /// Every layout, in order of shape.
    pub(crate) fn layouts<'a>(
        &'a self,
        latest: &'a Arc<Layout>,
    ) -> impl Iterator<Item = &'a Arc<Layout>> {
        self.all.iter().map(|(layout, _)| layout).chain(self.all.is_empty().then_some(latest))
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
            return Err(Void);
        }
        let all = Arc::make_mut(&mut self.all);
        if all.is_empty() {
            all.push((latest.clone(), Arc::new(Places::of(latest, latest))));
        }
        all.push((new.clone(), Arc::new(places)));
        Ok(Shape(all.len() as u16 - 1))
    }
}
