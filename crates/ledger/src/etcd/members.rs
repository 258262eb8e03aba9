//! Getting an answer from whichever of etcd's members can give one.

use std::error::Error as _;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use std::{io, iter};

use etcd_client::{
    Certificate, Client, ConnectOptions, GetOptions, GetResponse, Identity, KvClient, TlsOptions,
    Txn, TxnResponse,
};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use skyweave_error::{Error, Result, invalid};
use tokio::time::{Instant, sleep_until};
use tonic::Code;

use super::EtcdAccess;
use crate::Version;

const PATIENCE: Duration = Duration::from_secs(5);
/// Silence for this long brings in the next member. A request that went to a leader who then died
/// is never answered, so this also bounds the time lost after an election.
const HEDGE: Duration = Duration::from_millis(100);
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(10);
/// No copy is sent this near the deadline. It would be cut off unanswered, and so leave in doubt a
/// request that every member had refused.
const LAST_ANSWERS: Duration = Duration::from_millis(750);

/// When a call that begins now gives up.
pub(super) fn deadline() -> Instant {
    Instant::now() + PATIENCE
}

/// A request that no member answered.
pub(super) struct Unanswered {
    pub(super) error: Error,
    /// Whether some copy of the request may have taken effect, or may yet.
    pub(super) in_doubt: bool,
}

impl From<Unanswered> for Error {
    fn from(unanswered: Unanswered) -> Self {
        unanswered.error
    }
}

/// A client for each member.
pub(super) struct Members {
    clients: Vec<(String, KvClient)>,
    last_to_answer: AtomicUsize,
}

impl Members {
    pub(super) async fn new(access: &EtcdAccess) -> Result<Self> {
        if access.endpoints.is_empty() {
            return Err(invalid!("the ledger has no endpoints; give its members' addresses"));
        }
        let mut options = ConnectOptions::new()
            .with_require_leader(true)
            .with_connect_timeout(Duration::from_secs(2))
            // etcd hangs up on a client that pings more often than every five seconds.
            .with_keep_alive(Duration::from_secs(6), Duration::from_secs(3))
            .with_keep_alive_while_idle(false);
        if let Some(tls) = &access.tls {
            let mutual = TlsOptions::new()
                .ca_certificate(Certificate::from_pem(&tls.authority_pem))
                .identity(Identity::from_pem(&tls.certificate_pem, &tls.key_pem));
            options = options.with_tls(match &tls.server_name {
                Some(name) => mutual.domain_name(name),
                None => mutual,
            });
        }
        let mut clients = Vec::new();
        for endpoint in &access.endpoints {
            let client = Client::connect([endpoint], Some(options.clone())).await.map_err(|cause| {
                invalid!("cannot use the ledger at {endpoint} ({cause}); check the address and the certificates")
            })?;
            clients
                .push((endpoint.clone(), client.kv_client().max_decoding_message_size(usize::MAX)));
        }
        Ok(Self { clients, last_to_answer: AtomicUsize::default() })
    }

    /// Runs a transaction that does no harm if it runs many times.
    pub(super) async fn transact(
        &self,
        transaction: &Txn,
        deadline: Instant,
    ) -> Result<TxnResponse, Unanswered> {
        self.ask(deadline, |mut client| async move { Ok(client.txn(transaction.clone()).await?) })
            .await
    }

    /// Reads keys that never change from any member that has `reached` the version given.
    pub(super) async fn get(
        &self,
        key: &[u8],
        options: GetOptions,
        reached: Version,
    ) -> Result<GetResponse> {
        let options = &options.with_serializable();
        let get = |mut client: KvClient| async move {
            let response = client.get(key, Some(options.clone())).await?;
            let revision = response.header().map_or(0, |header| header.revision() as u64);
            if revision < reached.0 {
                return Err(Failure::Refused(format!(
                    "it is at version {revision}, not {reached}"
                )));
            }
            Ok(response)
        };
        Ok(self.ask(deadline(), get).await?)
    }

    /// Sends a request to one member after another, withdrawing none, until a copy is answered.
    async fn ask<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        deadline: Instant,
        request: impl Fn(KvClient) -> F,
    ) -> Result<T, Unanswered> {
        let began = Instant::now();
        let mut turn = self.last_to_answer.load(Ordering::Relaxed);
        let mut next_copy = began;
        let mut copies = FuturesUnordered::new();
        let mut in_doubt = false;
        let mut last_failure = "none answered".to_owned();
        let error = loop {
            let now = Instant::now();
            let is_winding_up = next_copy > began && now + LAST_ANSWERS >= deadline;
            if now >= deadline || (is_winding_up && copies.is_empty()) {
                break Error::Unavailable(format!(
                    "no quorum of the ledger served a request in {PATIENCE:?} ({last_failure}); \
                     check that most of its members are running and can be reached"
                ));
            }
            // Waits lengthen, so that copies do not bury a ledger that is only slow.
            let backoff = (now - began) / 16;
            if is_winding_up {
                next_copy = deadline;
            } else if now >= next_copy {
                let member = turn % self.clients.len();
                let copy = request(self.clients[member].1.clone());
                copies.push(async move { (member, copy.await) });
                turn += 1;
                next_copy = now + HEDGE + backoff;
            }
            let (member, answer) = tokio::select! {
                biased;
                Some(answered) = copies.next() => answered,
                () = sleep_until(next_copy.min(deadline)) => continue,
            };
            let cause = match answer {
                Ok(answer) => {
                    self.last_to_answer.store(member, Ordering::Relaxed);
                    return Ok(answer);
                }
                Err(Failure::Hopeless(error)) => break error,
                Err(Failure::Refused(cause)) => cause,
                Err(Failure::Lost(cause)) => {
                    in_doubt = true;
                    cause
                }
            };
            last_failure = format!("{}: {cause}", self.clients[member].0);
            next_copy = next_copy.min(Instant::now() + PAUSE_AFTER_REFUSAL + backoff);
        };
        Err(Unanswered { error, in_doubt: in_doubt || !copies.is_empty() })
    }
}

/// What became of one copy of a request.
enum Failure {
    /// It had no effect, and another member may do better.
    Refused(String),
    /// It had no effect, and every member would say the same.
    Hopeless(Error),
    /// It may have had its effect.
    Lost(String),
}

impl From<etcd_client::Error> for Failure {
    fn from(error: etcd_client::Error) -> Self {
        let etcd_client::Error::GRpcStatus(status) = error else {
            return Self::Lost(error.to_string());
        };
        let causes = || iter::successors(status.source(), |&cause| cause.source());
        let message = causes().last().map_or(status.message().to_owned(), ToString::to_string);
        let never_connected = causes().any(|cause| {
            let kind = cause.downcast_ref().map(io::Error::kind);
            cause.is::<tonic::ConnectError>() || kind == Some(io::ErrorKind::ConnectionRefused)
        });
        match status.code() {
            Code::InvalidArgument => Self::Hopeless(invalid!(
                "the ledger refused a request ({message}); send less at once"
            )),
            Code::PermissionDenied => Self::Hopeless(Error::Denied(format!(
                "the ledger refused a request ({message}); grant the right to write under its prefix"
            ))),
            // A member checks for a leader before it proposes anything. A full database, though,
            // can be reported for a transaction that was applied.
            _ if never_connected || message == "etcdserver: no leader" => Self::Refused(message),
            _ => Self::Lost(message),
        }
    }
}
