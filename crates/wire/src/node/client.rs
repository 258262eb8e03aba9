//! A node that is elsewhere.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch};
use async_trait::async_trait;
use serde::de::DeserializeOwned;
use skyweave_batch::Recipe;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Position, Segment};
use skyweave_protocol::{
    Connect, Errand, Greeting, Hello, Made, Node, Ping, Priority, Stage, Stock, Sweep, Wanted, Work,
};
use skyweave_query::Piece;
use skyweave_store::{SegmentId, StagingId};
use tokio::runtime::Handle;
use tonic::transport::ClientTlsConfig;

use super::{Request, worker};
use crate::exchange::{call, single};
use crate::link::Link;

const DISCARD_TIMEOUT: Duration = Duration::from_secs(10);

/// Reaches nodes with a gateway's or a node's credentials.
pub fn connect_to_nodes(tls: ClientTlsConfig) -> Connect {
    Arc::new(move |address| Ok(Arc::new(RemoteNode(Link::new(address, Some(&tls))?))))
}

#[derive(Clone)]
struct RemoteNode(Link);

impl RemoteNode {
    async fn ask<Note: DeserializeOwned>(
        &self,
        request: Request,
        batches: &[RecordBatch],
    ) -> Result<(Note, Vec<RecordBatch>)> {
        let Link { address, pings, .. } = &self.0;
        let channel = if matches!(request, Request::Ping | Request::Greet(_) | Request::Metrics) {
            pings
        } else {
            self.0.data(Priority::current())
        };
        call(channel, address, None, single(&request, batches), Error::Unavailable)
            .await?
            .parcel()
            .await
    }

    async fn note<Note: DeserializeOwned>(
        &self,
        request: Request,
        batches: &[RecordBatch],
    ) -> Result<Note> {
        Ok(self.ask(request, batches).await?.0)
    }
}

#[async_trait]
impl Ping for RemoteNode {
    async fn ping(&self) -> Result<()> {
        self.note(Request::Ping, &[]).await
    }
}

#[async_trait]
impl Node for RemoteNode {
    async fn greet(&self, hello: Hello) -> Result<Greeting> {
        self.note(Request::Greet(hello), &[]).await
    }

    async fn stage(&self, Stage { disk, epoch, staging, segments }: Stage) -> Result<()> {
        let (numbers, batches): (_, Vec<_>) = segments.into_iter().unzip();
        self.note(Request::Stage { disk, epoch, staging, numbers }, &batches).await
    }

    /// A commit's position is not worth a call: the next greeting brings it.
    fn settle(&self, staging: StagingId, position: Option<Position>) {
        if let (None, Ok(runtime)) = (position, Handle::try_current()) {
            let node = self.clone();
            runtime.spawn(async move {
                tokio::time::timeout(
                    DISCARD_TIMEOUT,
                    node.ask::<()>(Request::Discard(staging), &[]),
                )
                .await
            });
        }
    }

    async fn answer(&self, work: Work) -> Result<Piece> {
        worker::call(&self.0, work).await
    }

    async fn read(&self, wanted: Wanted) -> Result<Vec<ArrayRef>> {
        let ((), batches) = self.ask(Request::Read(wanted), &[]).await?;
        Ok(batches.iter().flat_map(RecordBatch::columns).cloned().collect())
    }

    async fn read_all(&self, segments: Vec<SegmentId>) -> Result<Vec<Option<Vec<ArrayRef>>>> {
        let (found, batches): (Vec<bool>, _) = self.ask(Request::ReadAll(segments), &[]).await?;
        let mut columns = batches.iter().map(|batch| batch.columns().to_vec());
        Ok(found.into_iter().map(|is_found| is_found.then(|| columns.next())?).collect())
    }

    async fn holds(&self, segments: Vec<Wanted>) -> Result<Vec<bool>> {
        self.note(Request::Holds(segments), &[]).await
    }

    async fn take_stock(&self, expected: Vec<SegmentId>) -> Result<Stock> {
        self.note(Request::TakeStock(expected), &[]).await
    }

    async fn copy(&self, errand: Errand<Segment>) -> Result<Vec<bool>> {
        self.note(Request::Copy(errand), &[]).await
    }

    async fn recut(&self, errand: Errand<Recipe>) -> Result<Vec<Option<Vec<Made>>>> {
        self.note(Request::Recut(errand), &[]).await
    }

    async fn sweep(&self, sweep: Sweep) -> Result<()> {
        self.note(Request::Sweep(sweep), &[]).await
    }

    async fn metrics(&self) -> Result<String> {
        self.note(Request::Metrics, &[]).await
    }
}
