//! How much of a member's memory the callers at one of its ports may take.
//!
//! A call takes its share before its request is read, and keeps it until its reply has been sent.
//! A connection may take only a part of what its port has, so one faulty gateway starves no other.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The limits of one port.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub(super) connections: usize,
    pub(super) frame_bytes: usize,
    pub(super) connection_bytes: usize,
    pub(super) port_bytes: usize,
}

/// What is left of one port's limits.
#[derive(Clone)]
pub(super) struct PortBudget {
    limits: Limits,
    connections: Arc<Semaphore>,
    bytes: Arc<Semaphore>,
}

impl PortBudget {
    pub(super) fn new(limits: Limits) -> Self {
        let [connections, bytes] =
            [limits.connections, limits.port_bytes].map(|count| Arc::new(Semaphore::new(count)));
        Self { limits, connections, bytes }
    }

    /// The budget of a new connection, unless the port has all the connections that it may.
    pub(super) fn admit(&self) -> Option<Budget> {
        Some(Budget {
            frame_bytes: self.limits.frame_bytes,
            own: Arc::new(Semaphore::new(self.limits.connection_bytes)),
            shared: self.bytes.clone(),
            _place: self.connections.clone().try_acquire_owned().ok()?,
        })
    }
}

/// What one connection may still take.
pub(super) struct Budget {
    pub(super) frame_bytes: usize,
    own: Arc<Semaphore>,
    shared: Arc<Semaphore>,
    _place: OwnedSemaphorePermit,
}

/// Bytes that go back to a connection and its port when this is dropped.
pub(super) type Share = [OwnedSemaphorePermit; 2];

impl Budget {
    /// Waits until there is room.
    pub(super) async fn take(&self, bytes: usize) -> Option<Share> {
        let bytes = bytes.try_into().ok()?;
        let own = self.own.clone().acquire_many_owned(bytes).await.ok()?;
        Some([own, self.shared.clone().acquire_many_owned(bytes).await.ok()?])
    }

    /// Gives nothing unless there is room now.
    pub(super) fn try_take(&self, bytes: usize) -> Option<Share> {
        let bytes = bytes.try_into().ok()?;
        let own = self.own.clone().try_acquire_many_owned(bytes).ok()?;
        Some([own, self.shared.clone().try_acquire_many_owned(bytes).ok()?])
    }
}
