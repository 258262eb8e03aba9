//! A table that came with a request, as VOTable, CSV or TSV, decoded as fast as the gateway takes it.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, StreamExt};
use skyweave_error::{Error, Result};
use skyweave_formats::{Batches, read_upload};
use skyweave_protocol::{Priority, User};

use crate::Answer;
use crate::stock::{Holding, Stock};

/// A table is opened before the gateway can admit its query, and that takes a thread and memory.
/// One user gets half of these at most.
const MOST_WAITING_TABLES: usize = 128;

pub(crate) fn places() -> Arc<Stock<User>> {
    Stock::new(MOST_WAITING_TABLES)
}

/// The bytes of a table.
#[derive(Clone)]
pub(crate) struct File {
    pub(crate) bytes: Bytes,
    /// What separates its columns. This is known only of a job's result in CSV or TSV.
    pub(crate) delimiter: Option<u8>,
}

impl From<Bytes> for File {
    fn from(bytes: Bytes) -> Self {
        Self { bytes, delimiter: None }
    }
}

/// Opens the table called `name`. It fills its user's `place` until its rows are first asked for.
pub(crate) async fn read(name: &str, file: File, mut place: Holding<User>) -> Result<Answer> {
    if !place.try_take(1) {
        return Err(Error::overloaded("too many uploads are waiting just now; try again"));
    }
    // The thread has the place, for it goes on even if the sender hangs up.
    let opened =
        off_the_runtime(move || Ok((read_upload(file.bytes, file.delimiter)?, place))).await;
    let ((schema, batches), place) = opened.map_err(|error| error.within(name))?;
    let next = |(mut batches, _place): (Batches, Option<Holding<User>>)| {
        off_the_runtime(move || Ok(batches.next().transpose()?.map(|rows| (rows, (batches, None)))))
    };
    Ok(Answer { schema, batches: stream::try_unfold((batches, Some(place)), next).boxed() })
}

async fn off_the_runtime<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    Priority::Low.runtime().spawn_blocking(work).await.map_err(Error::internal)?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_table_takes_its_senders_share_until_its_rows_are_asked_for() {
        let places = Stock::new(2);
        let upload = |user: &str| read("t", Bytes::from("a\n1\n").into(), places.open(user.into()));
        let mut first = upload("ada").await.unwrap();
        assert!(upload("ada").await.is_err_and(|error| error.is_overload()));
        assert!(upload("vera").await.is_ok());
        first.batches.next().await.unwrap().unwrap();
        assert!(upload("ada").await.is_ok());
    }
}
