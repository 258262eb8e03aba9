//! Listing and cancelling queries. Each gateway knows only its own, so all are asked.

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use skyweave_error::{Error, Result};
use skyweave_protocol::Running;

use crate::gateways::GatewayPeer;
use crate::{Call, Sky};

impl Sky {
    /// The caller's queries, or for an admin everybody's, on the gateways that answer. Oldest first.
    pub fn queries(&self, mut call: Call) -> Result<Vec<Running>> {
        let gateways = self.0.session.gateways.all().iter();
        let lists = join_all(gateways.map(|each| each.watch(each.far.clone().running(None))));
        let lists = self.0.runtime.wait(&mut call, lists.map(Ok))?;
        if lists.iter().all(Result::is_err) {
            lists.iter().try_for_each(|list| list.clone().map(drop))?;
        }
        let mut all: Vec<_> = lists.into_iter().flatten().flatten().collect();
        all.sort_by_key(|query| std::cmp::Reverse(query.age));
        Ok(all)
    }

    /// Ends one of [`Sky::queries`]. Its reader gets [`Error::Cancelled`].
    pub fn cancel(&self, id: &str, mut call: Call) -> Result<()> {
        let ask = |gateway: &GatewayPeer| gateway.far.clone().cancel(id.to_owned(), None);
        let gateways = self.0.session.gateways.all().iter();
        let mut answers: FuturesUnordered<_> = gateways.map(|each| each.watch(ask(each))).collect();
        self.0.runtime.wait(&mut call, async {
            let mut failure = None;
            while let Some(answer) = answers.next().await {
                match answer {
                    Ok(true) => return Ok(()),
                    Ok(false) => {}
                    Err(error) => failure = failure.or(Some(error)),
                }
            }
            Err(failure.unwrap_or_else(|| {
                Error::NotFound(format!("no query of yours has the id '{id}'; it may have ended"))
            }))
        })
    }
}
