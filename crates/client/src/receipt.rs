//! Looking a receipt up. Its pairs are read as queries, and so count against their reader's share.

use std::sync::Arc;

use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_protocol::{Acknowledgement, Receipt, Run, Sequel, Service, Want};

/// The receipt for `key` as `gateway` has it, with its pairs unless they are too many.
pub(crate) async fn look_up(
    gateway: Arc<dyn Service>,
    catalog: &str,
    key: &str,
) -> Result<Option<Receipt>> {
    let Some(receipt) = gateway.clone().receipt(catalog.into(), key.into()).await? else {
        return Ok(None);
    };
    let read = |(number, matches)| {
        let run = Run::new(receipt.query(catalog, matches), Want::Rows);
        let replies = stream::once(gateway.clone().run(run, Vec::new())).try_flatten();
        replies.map(move |reply| Sequel::of_reply(number, reply))
    };
    let pairs: Vec<_> = receipt.matches.iter().enumerate().map(read).collect();
    let rest = stream::iter(pairs).flatten().boxed();
    match (Acknowledgement { receipt, rest }).gather().await {
        // Its version has expired just now, and the next look will say so.
        Err(Error::NotFound(reason)) => Err(Error::unavailable(reason)),
        gathered => gathered.map(Some),
    }
}
