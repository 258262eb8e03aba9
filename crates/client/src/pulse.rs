//! Telling gateways that a slow reader is still reading.
//!
//! Megabytes of an answer lie between a gateway and its reader, and the gateway is asked for more
//! only when a good part of them has gone. Without word from the reader, it would take one who
//! needs a long time for that much to have stopped.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::gateways::GatewayPeer;
use crate::runtime::Runtime;

/// Far less than any useful `--end-idle-after`, and seldom enough to cost a fast reader nothing.
const LEAST_TIME_BETWEEN_BEATS: Duration = Duration::from_millis(500);

/// The signs of life of one reading. Its clones share the list of gateways.
#[derive(Clone)]
pub(crate) struct Pulse {
    gateways: Arc<Mutex<Vec<GatewayPeer>>>,
    last_beat: Instant,
}

impl Pulse {
    pub(crate) fn new() -> Self {
        Self { gateways: Arc::default(), last_beat: Instant::now() }
    }

    /// Notes that `gateway` sends part of the answer.
    pub(crate) fn send_to(&self, gateway: GatewayPeer) {
        self.gateways.lock().push(gateway);
    }

    /// Says that the reader of the run `id` has taken more rows, unless that was said just now.
    /// Nobody waits for a reply: a gateway that fails will fail its rows too.
    pub(crate) fn beat(&mut self, id: u64, runtime: &Runtime) {
        if self.last_beat.elapsed() < LEAST_TIME_BETWEEN_BEATS {
            return;
        }
        self.last_beat = Instant::now();
        for gateway in self.gateways.lock().iter().cloned() {
            runtime.start(async move {
                let _ = gateway.watch(gateway.far.clone().note_reading(id, None)).await;
            });
        }
    }
}
