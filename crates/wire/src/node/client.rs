//! A node that is elsewhere.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch};
use async_trait::async_trait;
use serde::de::DeserializeOwned;
use skyweave_error::{Error, Result};
use skyweave_ledger::Version;
use skyweave_protocol::{Connect, Greeting, Node, Ping, Stage, Work};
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
        let Link { address, data, pings } = &self.0;
        let channel = if matches!(request, Request::Ping | Request::Greet(_) | Request::Metrics) {
            pings
        } else {
            data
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
    async fn greet(&self, version: Version) -> Result<Greeting> {
        self.note(Request::Greet(version), &[]).await
    }

    async fn stage(&self, stage: Stage) -> Result<()> {
        let (numbers, batches): (_, Vec<_>) = stage.segments.into_iter().unzip();
        self.note(Request::Stage { disk: stage.disk, staging: stage.staging, numbers }, &batches)
            .await
    }

    /// A commit's version is not worth a call: the next greeting brings it.
    fn settle(&self, staging: StagingId, version: Option<Version>) {
        if let (None, Ok(runtime)) = (version, Handle::try_current()) {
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

    async fn read(&self, segment: SegmentId, columns: Vec<usize>) -> Result<Vec<ArrayRef>> {
        let ((), batches) = self.ask(Request::Read(segment, columns), &[]).await?;
        Ok(batches.iter().flat_map(RecordBatch::columns).cloned().collect())
    }

    async fn holds(&self, segments: Vec<(SegmentId, Vec<usize>)>) -> Result<Vec<bool>> {
        self.note(Request::Holds(segments), &[]).await
    }

    async fn metrics(&self) -> Result<String> {
        self.note(Request::Metrics, &[]).await
    }
}
