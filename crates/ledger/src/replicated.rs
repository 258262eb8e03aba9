//! The log of a cluster, which its members keep by Raft. Its positions have gaps.

use async_trait::async_trait;
use skyweave_consensus::{AppendError, Client, Run};
use skyweave_error::{Error, Result};

use crate::compression::{compressed, expanded};
use crate::{Checkpoint, Log, Position, Stretch, WriteError};

/// A [`Log`] on a cluster's members. A call moves from one to another, and gives up after five seconds.
pub struct ReplicatedLog(Client);

impl From<Client> for ReplicatedLog {
    fn from(client: Client) -> Self {
        Self(client)
    }
}

#[async_trait]
impl Log for ReplicatedLog {
    async fn append(&self, entry: Vec<u8>) -> Result<Position, WriteError> {
        self.append_in(None, entry).await
    }

    fn run(&self) -> Run {
        self.0.run()
    }

    async fn append_in(&self, run: Option<Run>, entry: Vec<u8>) -> Result<Position, WriteError> {
        let entry = compressed(entry).await;
        self.0.append_in(run, entry).await.map(Position).map_err(|failure| match failure {
            AppendError::Refused(reason) => WriteError::Refused(Error::unavailable(reason)),
            AppendError::InDoubt(cause) => WriteError::InDoubt(Error::unavailable(cause)),
        })
    }

    async fn pin(&self) -> Result<Position> {
        self.0.pin().await.map(Position).map_err(Error::unavailable)
    }

    async fn follow(&self, after: Position) -> Result<Position> {
        self.0.follow(after.0).await.map(Position).map_err(Error::unavailable)
    }

    async fn read(&self, after: Position, through: Position) -> Result<Stretch> {
        let read = self.0.read(after.0, through.0).await.map_err(Error::unavailable)?;
        let checkpoint =
            |(position, state)| Checkpoint { position: Position(position), state: expanded(state) };
        let entries =
            read.entries.into_iter().map(|(position, entry)| (Position(position), expanded(entry)));
        Ok(Stretch { checkpoint: read.checkpoint.map(checkpoint), entries: entries.collect() })
    }

    async fn fold(&self, Checkpoint { position, state }: Checkpoint) -> Result<()> {
        self.0.fold(position.0, compressed(state).await).await.map_err(Error::unavailable)
    }

    fn in_memory_after(&self) -> Option<Position> {
        Some(Position(self.0.checkpoint_position()))
    }

    async fn absent_members(&self) -> Vec<String> {
        self.0.absent_members().await
    }

    async fn builds_of_members(&self) -> Vec<(String, Option<Vec<u8>>)> {
        self.0.builds().await
    }

    fn members(&self) -> Vec<String> {
        self.0.members()
    }
}
