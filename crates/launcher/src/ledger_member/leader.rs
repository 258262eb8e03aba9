//! Asking the members which of them leads.

use std::time::Duration;

use etcd_client::{Client, ConnectOptions, StatusResponse};
use futures::future::join_all;
use skyweave_error::{Error, Result};
use tokio::time::timeout;

use super::tls::Credentials;
use super::{Member, TlsFiles};

const PATIENCE: Duration = Duration::from_secs(1);

/// The name of a member that says that it leads, if one does. It blocks for a second at most.
pub fn leader(members: &[Member], tls: &TlsFiles) -> Result<Option<String>> {
    let options = ConnectOptions::new().with_tls(Credentials::read(tls)?.for_etcd);
    let name_if_leader = async |member: &Member| {
        let status = async {
            Client::connect([&member.client_address], Some(options.clone())).await?.status().await
        };
        let status = timeout(PATIENCE, status).await.ok()?.ok()?;
        leads(&status).then(|| member.name.clone())
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let names =
        runtime.map_err(Error::internal)?.block_on(join_all(members.iter().map(name_if_leader)));
    Ok(names.into_iter().flatten().next())
}

pub(super) fn leads(status: &StatusResponse) -> bool {
    status.header().is_some_and(|header| header.member_id() == status.leader())
}
