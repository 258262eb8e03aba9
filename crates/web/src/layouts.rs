//! The columns of the catalogs that a request names, which must be those of the version it reads.
//!
//! A page makes its query from a catalog's columns, and only then is the query's version pinned. So
//! it looks at them again afterwards, and begins again if they have changed.

use std::mem::take;
use std::sync::Arc;

use skyweave_error::{Error, Result};
use skyweave_ledger::Layout;

use crate::Caller;

const MOST_ATTEMPTS: usize = 10;

/// What one attempt at a request has relied on.
#[derive(Default)]
pub(crate) struct Layouts {
    used: Vec<(String, Arc<Layout>)>,
    attempts: usize,
}

impl Layouts {
    pub(crate) async fn of(&mut self, caller: &Caller, catalog: &str) -> Result<Arc<Layout>> {
        let layout = caller.layout(catalog).await?;
        self.used.push((catalog.into(), layout.clone()));
        Ok(layout)
    }

    /// Ends an attempt, and says whether its outcome stands.
    pub(crate) async fn still_hold(&mut self, caller: &Caller) -> Result<bool> {
        self.attempts += 1;
        for (catalog, used) in take(&mut self.used) {
            if caller.layout(&catalog).await? == used {
                continue;
            }
            if self.attempts == MOST_ATTEMPTS {
                let cause = format!("the columns of '{catalog}' keep changing; try again");
                return Err(Error::unavailable(cause));
            }
            return Ok(false);
        }
        Ok(true)
    }
}
