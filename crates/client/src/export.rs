//! Exporting one version of a catalog, as a HATS collection or as one file.

use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use skyweave_batch::with_roles_marked;
use skyweave_error::{Error, Result, invalid};
use skyweave_formats::{Batches, Format, HatsCollection, RowsByCell};
use skyweave_ledger::{Layout, Version};
use skyweave_query::{Query, Source};
use skyweave_sky::{Cell, Radius, Region, TilingPolicy};

use crate::{Answer, Call, Sky};

const USUAL_ROWS_PER_PARTITION: u64 = 1_000_000;

/// What to export, and where to.
#[derive(Clone, Debug)]
pub struct Export {
    /// The catalog.
    pub catalog: String,
    /// One file if this has the extension of a format, and otherwise a new folder for HATS.
    pub path: PathBuf,
    /// The version, if not the latest.
    pub at: Option<Version>,
    /// The widest radius at which LSDB will be able to match with a collection, if not the usual.
    pub margin: Option<Radius>,
    /// A partition with more rows is split, unless it is already small beside its margin.
    pub rows_per_partition: Option<u64>,
}

impl Sky {
    /// Writes a catalog out, whole or not at all, and returns its version and its number of rows.
    pub fn export(&self, export: &Export, call: Call) -> Result<(Version, u64)> {
        let Export { catalog, path, at, margin, rows_per_partition } = export;
        let is_one_file = Format::of(path).is_ok();
        if is_one_file && (margin.is_some() || rows_per_partition.is_some()) {
            return Err(invalid!(
                "{} is one file, with no margin or partitions; leave those out, or name a folder",
                path.display()
            ));
        }
        let search = Query { at: *at, ..Query::search(Source::Catalog(catalog.clone())) };
        let call = Shared::new(call);
        let whole = self.query(search.clone(), Vec::new(), call.part()?)?;
        let version = whole.version();
        if is_one_file {
            let schema = match self.layout_at(catalog, version, call.part()?) {
                Ok(layout) => with_roles_marked(&whole.schema(), &layout),
                Err(Error::NotFound(_)) => whole.schema(),
                Err(error) => return Err(error),
            };
            return Ok((version, whole.write_as(path, schema, call.rest())?));
        }
        let layout = self.layout_at(catalog, version, call.part()?)?;
        layout.check_has_positions(catalog)?;
        let collection = HatsCollection {
            name: catalog,
            version: version.0,
            schema: with_roles_marked(&whole.schema(), &layout),
            roles: layout.role_names().unwrap_or_default(),
            policy: TilingPolicy {
                rows_per_cell: rows_per_partition.unwrap_or(USUAL_ROWS_PER_PARTITION),
                shallowest_order: 0,
                margin: margin.unwrap_or(Radius::USUAL_MARGIN),
            },
        };
        let search = Query { at: Some(version), ..search };
        let snapshot = Snapshot { sky: self, search, rows: whole.count(call.part()?)?, call };
        Ok((version, collection.write(path, &snapshot)?))
    }

    /// The layout of what was called `name` at `version`. A gateway lists only the catalogs of its
    /// latest version, so this refuses one that has been dropped, even if another has its name.
    pub fn layout_at(&self, name: &str, version: Version, call: Call) -> Result<Arc<Layout>> {
        let dropped = || {
            Error::NotFound(format!(
                "'{name}' has been dropped; export it to a file, and use that instead"
            ))
        };
        let mut catalogs = self.catalogs(call)?.into_iter();
        let listed = catalogs.find(|each| each.name == name && each.created <= version);
        Ok(listed.ok_or_else(dropped)?.layout)
    }
}

/// A catalog at one version.
struct Snapshot<'a> {
    sky: &'a Sky,
    search: Query,
    rows: u64,
    call: Shared,
}

impl Snapshot<'_> {
    fn search(&self, cell: Cell) -> Result<Answer> {
        let search = Query { region: Some(Region::moc([cell.keys()])?), ..self.search.clone() };
        self.sky.query(search, Vec::new(), self.call.part()?)
    }
}

impl RowsByCell for Snapshot<'_> {
    fn count(&self, cell: Cell) -> Result<u64> {
        self.search(cell)?.count(self.call.part()?)
    }

    fn read(&self, cell: Cell) -> Result<Batches> {
        Ok(Box::new(self.search(cell)?.rows(self.call.part()?)))
    }

    fn written(&self, rows: u64) -> Result<()> {
        let mut call = self.call.0.lock();
        call.progress.copied(rows, self.rows);
        call.check()
    }
}

/// One deadline and one watcher for many calls.
pub(crate) struct Shared(Arc<Mutex<Call>>);

impl Shared {
    pub(crate) fn new(call: Call) -> Self {
        Self(Arc::new(Mutex::new(call)))
    }

    pub(crate) fn rest(self) -> Call {
        std::mem::take(&mut self.0.lock())
    }

    pub(crate) fn part(&self) -> Result<Call> {
        let (whole, time_left) = (self.0.clone(), self.0.lock().time_left());
        whole.lock().check()?;
        Ok(Call::default().within(time_left).watched_by(move |_| match whole.lock().check() {
            Ok(()) => ControlFlow::Continue(()),
            Err(_) => ControlFlow::Break(()),
        }))
    }
}
