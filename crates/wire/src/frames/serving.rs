//! The serving end of a connection between servers.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use arrow_flight::FlightData;
use futures::FutureExt;
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use tokio::io::AsyncWriteExt;
use tokio::task::AbortHandle;

use super::{CANCEL, Duplex, End, HEAD_BYTES, KeepAlive, Outgoing, PONG, Received};
use crate::parcel::or_error;

#[derive(Default)]
struct Connection {
    end: End,
    under_way: Mutex<HashMap<u64, AbortHandle>>,
}

/// Answers each call in a task of its own, until the connection breaks. A call's task is dropped if
/// its caller gives up or goes away.
pub(crate) async fn serve<Reply: Future<Output = Result<FlightData>> + Send + 'static>(
    mut stream: impl Duplex,
    keep_alive: KeepAlive,
    answer: impl Fn(FlightData) -> Reply,
) -> io::Result<Infallible> {
    // As with HTTP/2, a caller can tell that its certificate was accepted before it has asked anything.
    let mut welcome = [0; HEAD_BYTES];
    welcome[0] = PONG;
    stream.write_all(&welcome).await?;
    let ending = Ending(Arc::default());
    let connection = &ending.0;
    let receive = |number, received| match received {
        Received::Parcel(parcel) => {
            // The lock is taken first, so that the task cannot end before it has been listed.
            let mut under_way = connection.under_way.lock();
            let task = tokio::spawn(connection.clone().reply(number, answer(parcel)));
            under_way.insert(number, task.abort_handle());
        }
        Received::Cancellation => {
            let task = connection.under_way.lock().remove(&number);
            task.iter().for_each(AbortHandle::abort);
            if task.is_none() {
                // The caller may have a part of the reply, and must be told that no more will come.
                connection.end.withdraw(number);
                connection.end.send(Outgoing::signal(CANCEL, number));
            }
        }
    };
    let watch = async {
        loop {
            connection.end.outlast_silence(keep_alive, || true).await?;
        }
    };
    tokio::select! {
        biased;
        ended = connection.end.carry(stream, receive) => ended,
        ended = watch => ended,
    }
}

impl Connection {
    async fn reply(self: Arc<Self>, number: u64, reply: impl Future<Output = Result<FlightData>>) {
        let reply = AssertUnwindSafe(reply).catch_unwind().await.unwrap_or_else(|_| {
            Err(Error::Unavailable("a node stopped in the middle of a call; try again".into()))
        });
        let reply = reply
            .and_then(|parcel| Outgoing::parcel(number, parcel))
            .or_else(|error| Outgoing::parcel(number, or_error(Err(error))));
        let mut under_way = self.under_way.lock();
        if let (Some(_), Ok(reply)) = (under_way.remove(&number), reply) {
            self.end.send(reply);
        }
    }
}

/// Stops a connection's calls when it ends.
struct Ending(Arc<Connection>);

impl Drop for Ending {
    fn drop(&mut self) {
        let under_way = std::mem::take(&mut *self.0.under_way.lock());
        under_way.values().for_each(AbortHandle::abort);
    }
}
