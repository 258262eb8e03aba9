//! The calling end of a connection between servers.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use arrow_flight::FlightData;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::{CANCEL, Duplex, End, KeepAlive, Outgoing, Received};

/// Makes a new connection. Calls wait for it meanwhile.
pub(crate) type Dial =
    Box<dyn Fn() -> BoxFuture<'static, io::Result<Box<dyn Duplex>>> + Send + Sync>;

/// A connection that is made when it is first used, and again when it has been lost.
pub(crate) struct Line {
    address: String,
    dial: Dial,
    keep_alive: KeepAlive,
    runtime: Handle,
    latest: Mutex<Option<(Arc<Connection>, AbortOnDropHandle<()>)>>,
}

#[derive(Default)]
struct Connection {
    end: End,
    calls: Mutex<Calls>,
    called: Notify,
}

#[derive(Default)]
struct Calls {
    last_number: u64,
    last_begun: Option<Instant>,
    unanswered: HashMap<u64, oneshot::Sender<FlightData>>,
    /// Why the connection has ended, once it has.
    failure: Option<String>,
}

impl Line {
    /// Its connections are served by `runtime`, whichever thread calls.
    pub(crate) fn new(address: &str, dial: Dial, keep_alive: KeepAlive, runtime: Handle) -> Self {
        Self { address: address.to_owned(), dial, keep_alive, runtime, latest: Mutex::default() }
    }

    /// Begins to make the connection, unless there is one.
    pub(crate) fn open(&self) {
        self.connection();
    }

    /// Sends a parcel, and gives the reply. Dropping this stops the work at the other end.
    pub(crate) async fn call(&self, parcel: FlightData) -> Result<FlightData> {
        let (connection, (replying, reply)) = (self.connection(), oneshot::channel());
        let call = {
            let mut calls = connection.calls.lock();
            let number = calls.last_number + 1;
            connection.end.send(Outgoing::parcel(number, parcel)?);
            (calls.last_number, calls.last_begun) = (number, Some(Instant::now()));
            let replying = calls.failure.is_none().then_some((number, replying));
            calls.unanswered.extend(replying);
            Call { connection: &connection, number }
        };
        connection.called.notify_one();
        reply.await.map_err(|_| {
            let cause = call.connection.calls.lock().failure.clone().unwrap_or_default();
            Error::unavailable(crate::link::failure_of(&self.address, &cause))
        })
    }

    fn connection(&self) -> Arc<Connection> {
        let mut latest = self.latest.lock();
        latest.take_if(|(connection, _)| connection.calls.lock().failure.is_some());
        let connect = || {
            let (connection, dialled) = (Arc::<Connection>::default(), (self.dial)());
            let (ending, keep_alive) = (Ending(connection.clone()), self.keep_alive);
            let task = self.runtime.spawn(async move {
                let Err(cause) = async { ending.0.run(dialled.await?, keep_alive).await }.await;
                ending.0.calls.lock().failure = Some(match cause.kind() {
                    io::ErrorKind::UnexpectedEof => "it was closed".into(),
                    _ => cause.to_string(),
                });
            });
            (connection, AbortOnDropHandle::new(task))
        };
        latest.get_or_insert_with(connect).0.clone()
    }
}

impl Connection {
    async fn run(&self, stream: impl Duplex, keep_alive: KeepAlive) -> io::Result<Infallible> {
        let receive = |number, received| {
            if let Received::Parcel(reply) = received
                && let Some(caller) = self.calls.lock().unanswered.remove(&number)
            {
                let _ = caller.send(reply);
            }
        };
        // A call that was given up counts too, or a dead connection might be used for ever.
        let is_owed = || {
            let calls = self.calls.lock();
            !calls.unanswered.is_empty() || calls.last_begun > *self.end.last_heard.lock()
        };
        let watch = async {
            loop {
                if !is_owed() {
                    self.called.notified().await;
                }
                self.end.outlast_silence(keep_alive, is_owed).await?;
            }
        };
        tokio::select! {
            biased;
            ended = self.end.carry(stream, receive) => ended,
            ended = watch => ended,
        }
    }
}

/// Fails a connection's calls when its task ends, even if that is because its runtime has.
struct Ending(Arc<Connection>);

impl Drop for Ending {
    fn drop(&mut self) {
        let mut calls = self.0.calls.lock();
        calls.failure.get_or_insert_with(|| "it was closed".into());
        calls.unanswered.clear();
        self.0.end.waiting.lock().clear();
    }
}

/// Cancels a call that is dropped before its reply has come.
struct Call<'a> {
    connection: &'a Connection,
    number: u64,
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        let Connection { end, calls, .. } = self.connection;
        let was_unanswered = calls.lock().unanswered.remove(&self.number).is_some();
        if was_unanswered && !end.withdraw(self.number) {
            end.send(Outgoing::signal(CANCEL, self.number));
        }
    }
}
