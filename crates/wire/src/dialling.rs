//! Making connections between servers, in a way that cannot feed an overload.
//!
//! A handshake costs both ends far more than a call. If a slow one were dropped and begun again, a
//! cluster that is short of processor time would spend it all on handshakes that never end. So once
//! the other machine has answered, a handshake is waited for. Only a few begin at a time, so that the
//! first are soon of use, and one that fails is followed by a pause.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_protocol::Backoff;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

/// The other machine's kernel answers this, however busy the process is. To try again costs nothing.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// This only clears away a handshake whose other end is gone. Failover does not wait for it.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(25);

const HANDSHAKES_AT_ONCE: usize = 64;

/// A handshake that takes longer goes on, but makes way for the next, for its process may be frozen.
const LONGEST_TURN: Duration = Duration::from_millis(250);

const AFTER_A_FAILURE: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(2));

/// The turns that all of a process's handshakes share.
#[derive(Clone)]
pub(crate) struct Handshakes(Arc<Semaphore>);

impl Default for Handshakes {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(HANDSHAKES_AT_ONCE)))
    }
}

/// Makes one connection after another to the same place.
#[derive(Clone)]
pub(crate) struct Dialler {
    handshakes: Handshakes,
    backoff: Arc<Mutex<Backoff>>,
}

impl Dialler {
    pub(crate) fn new(handshakes: &Handshakes) -> Self {
        Self { handshakes: handshakes.clone(), backoff: Arc::new(Mutex::new(AFTER_A_FAILURE)) }
    }

    /// Opens a socket with `connect`, and makes a connection of it with `shake_hands`.
    pub(crate) async fn dial<
        Socket,
        Connection,
        Shaken: Future<Output = io::Result<Connection>>,
    >(
        &self,
        connect: impl Future<Output = io::Result<Socket>>,
        shake_hands: impl FnOnce(Socket) -> Shaken,
    ) -> io::Result<Connection> {
        let pause = self.backoff.lock().left();
        if !pause.is_zero() {
            sleep(pause).await;
        }
        let socket = timeout(CONNECT_TIMEOUT, connect).await??;
        let turn = self.handshakes.0.acquire().await.map_err(io::Error::other)?;
        let mut shaking = Box::pin(timeout(HANDSHAKE_TIMEOUT, shake_hands(socket)));
        let in_turn = timeout(LONGEST_TURN, &mut shaking).await;
        drop(turn);
        let shaken = match in_turn {
            Ok(shaken) => shaken,
            Err(_) => shaking.await,
        };
        let shaken = shaken.map_err(io::Error::from).flatten();
        match &shaken {
            Ok(_) => self.backoff.lock().succeed(),
            Err(_) => drop(self.backoff.lock().fail()),
        }
        shaken
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_handshake_is_waited_for_but_a_machine_that_does_not_answer_is_not() {
        let (dialler, began) = (Dialler::new(&Handshakes::default()), Instant::now());
        let slowly = |()| sleep(5 * CONNECT_TIMEOUT).map(Ok);
        assert!(dialler.dial(pending(), slowly).await.is_err());
        assert_eq!(began.elapsed(), CONNECT_TIMEOUT);
        assert!(dialler.dial(ready(Ok(())), slowly).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn handshakes_that_fail_become_rare_but_a_closed_port_is_tried_again_at_once() {
        let (dialler, began) = (Dialler::new(&Handshakes::default()), Instant::now());
        let refuse = || ready(Err::<(), _>(io::ErrorKind::ConnectionRefused.into()));
        for _ in 0..100 {
            dialler.dial(refuse(), |()| refuse()).await.unwrap_err();
        }
        assert_eq!(began.elapsed(), Duration::ZERO);
        for _ in 0..100 {
            dialler.dial(ready(Ok(())), |()| refuse()).await.unwrap_err();
        }
        assert!((90..200).contains(&began.elapsed().as_secs()));
    }

    #[tokio::test(start_paused = true)]
    async fn few_handshakes_begin_at_once_and_frozen_ones_do_not_keep_the_rest_waiting() {
        let (handshakes, began) = (Handshakes::default(), Instant::now());
        let dial = async |_| {
            let frozen = |()| {
                let begun = began.elapsed();
                sleep(HANDSHAKE_TIMEOUT / 2).map(move |()| Ok(begun))
            };
            Dialler::new(&handshakes).dial(ready(Ok(())), frozen).await.unwrap()
        };
        let begun = join_all((0..3 * HANDSHAKES_AT_ONCE).map(dial)).await;
        for turn in 0..3 {
            let count = begun.iter().filter(|&&at| at == turn * LONGEST_TURN).count();
            assert_eq!(count, HANDSHAKES_AT_ONCE);
        }
    }
}
