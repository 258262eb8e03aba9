//! Calling the members from outside: as a gateway does, or to ask what they are doing.

use std::time::Duration;

use futures::future::join_all;
use skyweave_consensus::{Client, Link, Request, Status, Tuning};
use skyweave_error::{Error, Result};
use skyweave_ledger::ReplicatedLog;
use skyweave_security::Credentials;
use tokio::time::timeout;
use uuid::Uuid;

use super::link::links;
use super::{Member, TlsFiles};

const PATIENCE: Duration = Duration::from_secs(1);

/// The log of the members at these client addresses. None is contacted until a call needs one.
///
/// It must be called in a runtime, where the connections will then live.
pub fn connect(addresses: &[String], credentials: &Credentials) -> Result<ReplicatedLog> {
    let links = links(addresses.iter(), credentials)?;
    Ok(Client::new(links, Uuid::new_v4().as_u128(), Tuning::default()).into())
}

/// What each of `members` is doing, if it says so within a second.
pub async fn statuses(members: &[Member], tls: &TlsFiles) -> Result<Vec<Option<Status>>> {
    let links = links(members.iter().map(|member| &member.peer_address), &tls.credentials()?)?;
    Ok(join_all(links.iter().map(|link| status(&**link))).await)
}

async fn status(link: &dyn Link) -> Option<Status> {
    timeout(PATIENCE, link.call(&Request::status())).await.ok()?.ok()?.into_status()
}

/// The names of those of `members` that are running with a vote. It blocks for a second at most.
pub fn voters(members: &[Member], tls: &TlsFiles) -> Result<Vec<String>> {
    those(members, tls, Status::is_voting)
}

/// The names of those of `members` that answer at all. It blocks for a second at most.
pub(crate) fn present(members: &[Member], tls: &TlsFiles) -> Result<Vec<String>> {
    those(members, tls, |_| true)
}

/// The name of a member that says that it leads, if one does. It blocks for a second at most.
pub fn leader(members: &[Member], tls: &TlsFiles) -> Result<Option<String>> {
    Ok(those(members, tls, Status::is_leader)?.pop())
}

fn those(members: &[Member], tls: &TlsFiles, is_so: fn(&Status) -> bool) -> Result<Vec<String>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let statuses = runtime.map_err(Error::internal)?.block_on(statuses(members, tls))?;
    let chosen = members.iter().zip(statuses).filter(|(_, of)| of.as_ref().is_some_and(is_so));
    Ok(chosen.map(|(member, _)| member.name.clone()).collect())
}
