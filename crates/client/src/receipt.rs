//! Looking a receipt up, and reading what did not come with it.
//!
//! By then the batch's name and key may be another's, or its address another store's. So whatever is
//! read later must prove to be of the batch's own version, in a store whose digest there is the receipt's.
//! These are queries, and so count against their reader's share.

use std::sync::Arc;

use arrow::datatypes::Schema;
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Match, OBJECT_ID};
use skyweave_protocol::{Acknowledgement, Matches, Receipt, Run, Sequel, Service, Want};
use skyweave_query::{Query, Source};

use crate::export::Shared;
use crate::gateways::GatewayPeer;
use crate::{Answer, Call, Sky};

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

/// Lists as unread each of the `wanted` tables that a gateway has left out of `receipt`, as it does
/// once a table is no longer shared with the sender. They named it themselves, so this tells them nothing new.
pub(crate) fn with_all_tables(mut receipt: Receipt, wanted: &[Match]) -> Receipt {
    if receipt.has_expired || receipt.parts_awaited > 0 {
        return receipt;
    }
    for wanted in wanted {
        if receipt.matches.iter().all(|table| table.wanted.name != wanted.name) {
            let (wanted, schema) = (wanted.clone(), Schema::empty().into());
            receipt.matches.push(Matches { wanted, schema, batches: None });
        }
    }
    receipt
}

impl Sky {
    /// The pairs of one of the `matches` of `receipt`, whose batch was sent to `catalog`.
    pub fn pairs_of(
        &self,
        catalog: &str,
        receipt: &Receipt,
        matches: &Matches,
        call: Call,
    ) -> Result<Answer> {
        if_of_same_store(self.query(receipt.query(catalog, matches), Vec::new(), call)?, receipt)
    }

    /// The id and the object of each row of the batch that was sent to `catalog` and got `receipt`.
    pub fn objects_of(&self, catalog: &str, receipt: &Receipt, call: Call) -> Result<Answer> {
        let Receipt { key, version, rows, objects, .. } = receipt;
        let objects = objects.as_ref().ok_or_else(|| {
            invalid!("batch '{key}' has no objects; set associate from a catalog's first batch")
        })?;
        let call = Shared::new(call);
        let columns = vec![objects.id_column.clone(), OBJECT_ID.into()];
        let all = Query::search(Source::Catalog(catalog.into()));
        // A batch is searched at its own version for as long as that is kept.
        let query = Query { batch: Some(key.clone()), columns, ..all };
        let answer = self.query(query, Vec::new(), call.part()?)?;
        if answer.version() == *version {
            return if_of_same_store(answer, receipt);
        }
        // Either that has expired, or the name and the key are another batch's by now. A name never
        // goes back to a catalog, so if they are this batch's after the search, they were so for it.
        let look = |gateway: GatewayPeer| gateway.far.clone().receipt(catalog.into(), key.clone());
        match self.ask_quickly(&mut call.part()?, look)? {
            Some(latest) if (latest.version, latest.rows) == (*version, *rows) => {
                if latest.objects.is_some_and(|objects| objects.may_have_changed) {
                    return Err(Error::NotFound(format!(
                        "the version of batch '{key}' has expired, and rows have been withdrawn or objects merged since; search for the batch's rows to see them as they are now"
                    )));
                }
                Ok(answer)
            }
            _ => Err(Error::NotFound(format!(
                "batch '{key}' went when '{catalog}' was dropped, or else this receipt is of another store; send it again"
            ))),
        }
    }
}

/// An `answer` at the version of `receipt`, unless that number stands for other rows here.
fn if_of_same_store(answer: Answer, receipt: &Receipt) -> Result<Answer> {
    if receipt.digest.zip(answer.digest()).is_some_and(|(then, now)| then != now) {
        return Err(Error::NotFound(
            "this receipt is of another store, or of another copy of this one, which had other rows; send the batch again".into(),
        ));
    }
    Ok(answer)
}
