//! Other names for members on loopback, so that etcd calls them through its front.
//!
//! Go never uses a proxy for a loopback address. etcd would then check the certificate of whoever
//! has taken a dead member's port, and that can crash it (`front.rs`). So the ledger lists such a
//! member under an **alias**: a name that every member's certificate has, and that only a front
//! can find. A ledger is founded with the real addresses, which are changed once it has a quorum.
//!
//! A member of an earlier build has no front, and could find no alias. So a ledger that is being
//! upgraded keeps its real addresses until every member has been seen with a front.

use std::net::IpAddr;
use std::time::Duration;

use etcd_client::{Client, ConnectOptions, TlsOptions};
use skyweave_security::LEDGER_NAME;
use tokio::time::{sleep, timeout};

use super::front::has_front;
use super::{LedgerMember, Member, url};

/// etcd drops a change to its members while another is under way, and never answers it.
const PATIENCE: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(200);
/// An earlier build logs each call that looks for its front.
const LOOK_FOR_A_FRONT_EVERY: Duration = Duration::from_secs(2);

impl Member {
    /// Every address under which the ledger may list this one of `all`. The last is the one wanted.
    pub(super) fn peer_addresses(&self, all: &[Self]) -> Vec<String> {
        let alias = self.loopback_port().map(|port| {
            // Members that have the same port on different hosts are told apart by leading zeros.
            let same_port = all.iter().filter(|other| other.loopback_port() == Some(port));
            let earlier = same_port.filter(|other| other.peer_address < self.peer_address);
            format!("{LEDGER_NAME}:{}{port}", "0".repeat(earlier.count()))
        });
        [self.peer_address.clone()].into_iter().chain(alias).collect()
    }

    /// The same, as etcd writes them.
    pub(super) fn peer_urls(&self, all: &[Self]) -> PeerUrls {
        PeerUrls(self.peer_addresses(all).iter().map(url).collect())
    }

    pub(super) fn loopback_port(&self) -> Option<u16> {
        let (host, port) = self.peer_address.rsplit_once(':')?;
        let number = host.trim_matches(['[', ']']).parse::<IpAddr>();
        let is_loopback = number.map_or(host == "localhost", |it| it.to_canonical().is_loopback());
        port.parse().ok().filter(|_| is_loopback)
    }
}

/// The URLs by which one member is recognised in etcd's list.
#[derive(Default)]
pub(super) struct PeerUrls(Vec<String>);

impl PeerUrls {
    pub(super) fn are_among(&self, listed: &[String]) -> bool {
        self.0.iter().any(|url| listed.contains(url))
    }
}

/// Returns once this member's etcd lists every member that has an alias under it.
pub(super) async fn adopt_aliases(member: LedgerMember, tls: TlsOptions) -> Option<()> {
    let all = &member.members;
    let urls = all.iter().map(|other| other.peer_urls(all).0);
    let changes = Vec::from_iter(urls.filter_map(|urls| <[String; 2]>::try_from(urls).ok()));
    if changes.is_empty() {
        return Some(());
    }
    let options = ConnectOptions::new().with_tls(tls);
    let etcd = Client::connect([&member.me().ok()?.client_address], Some(options)).await.ok()?;
    if !member.found {
        let is_real = |url: &String| changes.iter().any(|[real, _]| real == url);
        let list = insist(|| async { etcd.clone().member_list().await }).await;
        if !list.members().iter().flat_map(|listed| listed.peer_urls()).any(is_real) {
            return Some(());
        }
        wait_for_fronts(&member).await;
    }
    insist(|| change(etcd.clone(), &changes)).await;
    Some(())
}

async fn wait_for_fronts(member: &LedgerMember) {
    for Member { name, peer_address, .. } in &member.members {
        let mut has_said = false;
        while !matches!(timeout(PATIENCE, has_front(peer_address)).await, Ok(Ok(true))) {
            if !std::mem::replace(&mut has_said, true) {
                member.say(&format!("the upgrade is not over until {name} runs this build too"));
            }
            sleep(LOOK_FOR_A_FRONT_EVERY).await;
        }
    }
}

async fn insist<T, Asked>(ask: impl Fn() -> Asked) -> T
where
    Asked: Future<Output = Result<T, etcd_client::Error>>,
{
    loop {
        match timeout(PATIENCE, ask()).await {
            Ok(Ok(answer)) => return answer,
            _ => sleep(PAUSE).await,
        }
    }
}

async fn change(mut etcd: Client, changes: &[[String; 2]]) -> Result<(), etcd_client::Error> {
    for [real, alias] in changes {
        let list = etcd.member_list().await?;
        if let Some(listed) = list.members().iter().find(|it| it.peer_urls().contains(real)) {
            etcd.member_update(listed.id(), [alias.clone()]).await?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_member_on_loopback_has_an_alias_of_its_own_and_no_other_has_one() {
        let all = ["127.0.0.2:7", "[::1]:7", "127.0.0.1:7", "localhost:8", "192.0.2.1:7", "far:7"];
        let all = all.map(|address| Member {
            name: String::new(),
            client_address: String::new(),
            peer_address: address.into(),
        });
        let wanted = all.iter().map(|member| member.peer_addresses(&all).pop().unwrap());
        let wanted = Vec::from_iter(wanted).join(" ").replace(LEDGER_NAME, "alias");
        assert_eq!(wanted, "alias:07 alias:007 alias:7 alias:8 192.0.2.1:7 far:7");
    }
}
