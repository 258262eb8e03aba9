//! Real members of etcd, reached over gRPC.

use std::cmp::Ordering;
use std::error::Error as _;
use std::sync::Arc;
use std::time::Duration;
use std::{io, iter};

use async_trait::async_trait;
use etcd_client::{
    Certificate, Client, Compare, CompareOp, ConnectOptions, DeleteOptions, GetOptions,
    GetResponse, Identity, KeyValue, KvClient, TlsOptions, Txn, TxnOp, TxnOpResponse,
};
use skyweave_error::{Error, Result, invalid};
use tonic::Code;

use super::protocol::{
    Answer, EtcdMember, Failure, Operation, Page, Pair, Range, Test, Transaction,
};

/// Where a ledger's etcd is, and how to be let in.
#[derive(Clone)]
pub struct EtcdAccess {
    /// The members' client addresses, each as `host:port` or a URL.
    pub endpoints: Vec<String>,
    /// The log touches no key outside `{prefix}/`.
    pub prefix: String,
    /// Credentials for mutual TLS, or `None` for plain text.
    pub tls: Option<EtcdTls>,
}

/// Credentials for mutual TLS with etcd.
#[derive(Clone)]
pub struct EtcdTls {
    /// The authority that signed the members' certificates.
    pub authority_pem: Vec<u8>,
    /// The certificate to show them.
    pub certificate_pem: Vec<u8>,
    /// That certificate's private key.
    pub key_pem: Vec<u8>,
    /// The name to expect in their certificates, if not each endpoint's host.
    pub server_name: Option<String>,
}

impl EtcdAccess {
    /// A client for each endpoint. None is contacted until it is asked something.
    pub async fn members(&self) -> Result<Vec<Arc<dyn EtcdMember>>> {
        if self.endpoints.is_empty() {
            return Err(invalid!("the ledger has no endpoints; give its members' addresses"));
        }
        let mut options = ConnectOptions::new()
            .with_require_leader(true)
            .with_connect_timeout(Duration::from_secs(2))
            // etcd hangs up on a client that pings more often than every five seconds.
            .with_keep_alive(Duration::from_secs(6), Duration::from_secs(3))
            .with_keep_alive_while_idle(false);
        if let Some(tls) = &self.tls {
            let mutual = TlsOptions::new()
                .ca_certificate(Certificate::from_pem(&tls.authority_pem))
                .identity(Identity::from_pem(&tls.certificate_pem, &tls.key_pem));
            options = options.with_tls(match &tls.server_name {
                Some(name) => mutual.domain_name(name),
                None => mutual,
            });
        }
        let mut members: Vec<Arc<dyn EtcdMember>> = Vec::new();
        for endpoint in &self.endpoints {
            let client = Client::connect([endpoint], Some(options.clone())).await.map_err(|cause| {
                invalid!("cannot use the ledger at {endpoint} ({cause}); check the address and the certificates")
            })?;
            let client = client.kv_client().max_decoding_message_size(usize::MAX);
            members.push(Arc::new(Remote { endpoint: endpoint.clone(), client }));
        }
        Ok(members)
    }
}

struct Remote {
    endpoint: String,
    client: KvClient,
}

impl Remote {
    async fn send(&self, request: Txn) -> Result<Answer, Failure> {
        let response = self.client.clone().txn(request).await.map_err(failure)?;
        let header =
            response.header().ok_or_else(|| Failure::Lost("it gave no revision".into()))?;
        let pages = response.op_responses().into_iter().filter_map(|response| match response {
            TxnOpResponse::Get(found) => Some(page(found)),
            _ => None,
        });
        let revision = header.revision() as u64;
        Ok(Answer { revision, passed: response.succeeded(), pages: pages.collect() })
    }
}

#[async_trait]
impl EtcdMember for Remote {
    fn name(&self) -> &str {
        &self.endpoint
    }

    async fn transact(&self, transaction: &Transaction) -> Result<Answer, Failure> {
        let all = |operations: &[Operation]| operations.iter().map(operation).collect::<Vec<_>>();
        let tests: Vec<_> = transaction.tests.iter().map(compare).collect();
        let request = Txn::new().when(tests).and_then(all(&transaction.then));
        self.send(request.or_else(all(&transaction.otherwise))).await
    }

    /// A member answers a transaction by itself if all that is in it is serializable.
    async fn read(&self, ranges: &[Range]) -> Result<Answer, Failure> {
        let gets = ranges.iter().map(|range| get(range, GetOptions::new().with_serializable()));
        self.send(Txn::new().and_then(gets.collect::<Vec<_>>())).await
    }
}

fn compare(test: &Test) -> Compare {
    let order = match test.order {
        Ordering::Less => CompareOp::Less,
        Ordering::Equal => CompareOp::Equal,
        Ordering::Greater => CompareOp::Greater,
    };
    Compare::mod_revision(&*test.key, order, test.revision)
}

fn operation(operation: &Operation) -> TxnOp {
    match operation {
        Operation::Get(range) => get(range, GetOptions::new()),
        Operation::Put { key, value } => TxnOp::put(&**key, &**value, None),
        Operation::Delete { start, end } => {
            TxnOp::delete(&**start, Some(DeleteOptions::new().with_range(&**end)))
        }
    }
}

fn get(range: &Range, mut options: GetOptions) -> TxnOp {
    // etcd looks up a lone key faster than it walks a range of one.
    if range.end.strip_suffix('\0') != Some(&range.start) {
        options = options.with_range(&*range.end);
    }
    if range.keys_only {
        options = options.with_keys_only();
    }
    options = options.with_limit(range.limit.unwrap_or(0) as i64);
    options = options.with_max_mod_revision(range.most_revision as i64);
    TxnOp::get(&*range.start, Some(options.with_min_mod_revision(range.least_revision as i64)))
}

fn page(mut found: GetResponse) -> Page {
    let pair = |pair: KeyValue| {
        let revision = pair.mod_revision() as u64;
        let (key, value) = pair.into_key_value();
        Pair { key: String::from_utf8_lossy(&key).into_owned(), value, revision }
    };
    Page { more: found.more(), pairs: found.take_kvs().into_iter().map(pair).collect() }
}

fn failure(error: etcd_client::Error) -> Failure {
    let etcd_client::Error::GRpcStatus(status) = error else {
        return Failure::Lost(error.to_string());
    };
    let causes = || iter::successors(status.source(), |&cause| cause.source());
    let message = causes().last().map_or(status.message().to_owned(), ToString::to_string);
    let never_connected = causes().any(|cause| {
        let kind = cause.downcast_ref().map(io::Error::kind);
        cause.is::<tonic::ConnectError>() || kind == Some(io::ErrorKind::ConnectionRefused)
    });
    match status.code() {
        Code::InvalidArgument => Failure::Hopeless(invalid!(
            "the ledger refused a request ({message}); send less at once"
        )),
        Code::PermissionDenied => Failure::Hopeless(Error::Denied(format!(
            "the ledger refused a request ({message}); grant the right to write under its prefix"
        ))),
        // A member checks for a leader before it proposes anything. A full database, though,
        // can be reported for a transaction that was applied.
        _ if never_connected || message == "etcdserver: no leader" => Failure::Refused(message),
        _ => Failure::Lost(message),
    }
}
