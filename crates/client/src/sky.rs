//! The handle through which a store or a cluster is used.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use skyweave_error::{Error, Result, invalid};
use skyweave_protocol::{CatalogSummary, Ingest, Receipt, Service};
use skyweave_query::Query;
use skyweave_sky::TilingPolicy;

use crate::input::locate;
use crate::runtime::{Runtime, query_stopped};
use crate::{Answer, Batch, Call, Input};

/// A gateway keeps to an ingest's timeout itself. This is for its verdict to arrive.
const GRACE: Duration = Duration::from_millis(500);

/// An embedded store or a cluster. It is cheap to clone and safe to share between threads.
#[derive(Clone)]
pub struct Sky(pub(crate) Arc<Connection>);

pub(crate) struct Connection {
    pub(crate) service: Arc<dyn Service>,
    pub(crate) runtime: Runtime,
    /// Tells other processes that the embedded store is in use.
    _lock: Option<File>,
}

impl Sky {
    /// Opens the embedded store in `folder`, which is made if need be. Other processes may too.
    pub fn open(folder: impl AsRef<Path>) -> Result<Self> {
        Self::open_with(folder, TilingPolicy::default())
    }

    /// As [`Sky::open`], for a caller who only reads, and to whom a missing store is a mistake.
    pub fn open_existing(folder: impl AsRef<Path>) -> Result<Self> {
        let folder = folder.as_ref();
        if skyweave_cluster::lacks_embedded(folder) {
            return Err(Error::NotFound(format!(
                "there is no store in {}; check the path, or ingest a catalog to make one",
                folder.display()
            )));
        }
        Self::open(folder)
    }

    /// As [`Sky::open`], with another size of cell or width of margin. No answer depends on those.
    pub fn open_with(folder: impl AsRef<Path>, tiling: TilingPolicy) -> Result<Self> {
        let runtime = Runtime::new()?;
        let open = skyweave_cluster::open_embedded(folder.as_ref(), tiling);
        let (service, lock) = runtime.wait(&mut Call::default(), query_stopped, open)?;
        Ok(Self(Arc::new(Connection { service, runtime, _lock: Some(lock) })))
    }

    /// Stores a batch atomically and durably, and matches it with all that was committed before it.
    pub fn ingest(&self, batch: Batch, mut call: Call) -> Result<Receipt> {
        let Batch { catalog, input, key, matches, part } = batch;
        if part.is_some() && key.is_none() {
            return Err(invalid!("a part has no key; give all the parts of a load the same one"));
        }
        let key = key.unwrap_or_else(|| uuid::Uuid::new_v4().to_string());
        let ingest = Ingest { catalog, key: key.clone(), matches, part, timeout: call.time_left() };
        call.extend(GRACE);
        call.progress.rows_to_send = input.table.rows();
        let work = self.0.service.clone().ingest(ingest, input.rows(&call));
        let stopped = |reason: &str| {
            Error::OutcomeUnknown(format!("the ingest {reason}; send the same key again"))
        };
        locate(self.0.runtime.wait(&mut call, stopped, work), &[input]).map_err(|error| match error
        {
            Error::OutcomeUnknown(_) => error.within(format_args!("key '{key}'")),
            other => other,
        })
    }

    /// The receipt for `key`. None means "not so far": only sending the key again settles a doubt.
    pub fn receipt(&self, catalog: &str, key: &str, mut call: Call) -> Result<Option<Receipt>> {
        let work = self.0.service.clone().receipt(catalog.to_owned(), key.to_owned());
        self.0.runtime.wait(&mut call, query_stopped, work)
    }

    /// Every catalog, in order of name.
    pub fn catalogs(&self, mut call: Call) -> Result<Vec<CatalogSummary>> {
        self.0.runtime.wait(&mut call, query_stopped, self.0.service.clone().catalogs())
    }

    /// Checks a query and pins its version. Its rows are computed when the answer is read.
    pub fn query(&self, query: Query, uploads: Vec<Input>, call: Call) -> Result<Answer> {
        Answer::prepare(self.clone(), query, uploads, call)
    }
}
