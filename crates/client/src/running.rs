//! Listing and cancelling queries. Each gateway knows only its own, so all are asked.

use std::cmp::Reverse;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use skyweave_error::{Error, Result};
use skyweave_protocol::{Running, Service};

use crate::{Call, Sky};

impl Sky {
    /// The caller's queries, or for an admin everybody's, on the gateways that answer. Oldest first.
    pub fn queries(&self, call: Call) -> Result<Vec<Running>> {
        let lists = self.ask_all(call, |gateway| gateway.running(None))?;
        if lists.iter().all(Result::is_err) {
            lists.iter().try_for_each(|list| list.clone().map(drop))?;
        }
        let mut runs: Vec<_> = lists.into_iter().flatten().flatten().collect();
        runs.sort_by_key(|run| (run.id.clone(), run.user.clone(), Reverse(run.age)));
        let join = |stripes: &[Running]| Running {
            rows: stripes.iter().map(|stripe| stripe.rows).sum(),
            progress: stripes.iter().map(|of| of.progress).sum::<f64>() / stripes.len() as f64,
            ..stripes[0].clone()
        };
        let mut queries: Vec<_> =
            runs.chunk_by(|a, b| a.id == b.id && a.user == b.user).map(join).collect();
        queries.sort_by_key(|query| Reverse(query.age));
        Ok(queries)
    }

    /// Ends one of [`Sky::queries`]. Its reader gets [`Error::Cancelled`].
    pub fn cancel(&self, id: &str, call: Call) -> Result<()> {
        let found = self.ask_all(call, |gateway| gateway.cancel(id.to_owned(), None))?;
        if found.contains(&Ok(true)) {
            return Ok(());
        }
        Err(found.into_iter().find_map(Result::err).unwrap_or_else(|| {
            Error::NotFound(format!("no query of yours has the id '{id}'; it may have ended"))
        }))
    }

    fn ask_all<T, Asked: Future<Output = Result<T>>>(
        &self,
        mut call: Call,
        ask: impl Fn(Arc<dyn Service>) -> Asked,
    ) -> Result<Vec<Result<T>>> {
        let gateways = self.0.session.gateways.all().iter();
        let answers = join_all(gateways.map(|gateway| gateway.watch(ask(gateway.far.clone()))));
        self.0.runtime.wait(&mut call, answers.map(Ok))
    }
}
