//! `skyweave ledger`: a process that is one member of a cluster's ledger.

use std::net::SocketAddr;
use std::time::Duration;

use skyweave_error::{Result, invalid};
use skyweave_launcher::ledger_member::{LedgerMember, Member};
use skyweave_security::LedgerSecrets;

use super::{LevelFilter, ServerOptions, prepare_process};
use crate::arguments::values;

const EXAMPLES: &str = "\
Give every member the same list of members. Five, in five racks, survive a rack and one more.

Example:
  skyweave ledger --name a --dir /data/ledger --secrets /etc/skyweave --found \\
      --listen 0.0.0.0:2379 --peer-listen 0.0.0.0:2380 \\
      --member a=10.0.0.11:2379,10.0.0.11:2380 --member b=10.0.0.12:2379,10.0.0.12:2380 ...";

/// Run a member of a cluster's ledger
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Ledger {
    /// Which of the members this is
    #[arg(long)]
    name: String,
    /// Where to listen for gateways, always with mutual TLS
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:2379")]
    listen: SocketAddr,
    /// Where to listen for the other members, likewise
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:2380")]
    peer_listen: SocketAddr,
    /// A member and its two addresses; repeat it for each, this one included
    #[arg(long = "member", value_name = "NAME=CLIENT,PEER", required = true, value_parser = member)]
    members: Vec<Member>,
    // This is how a cluster comes to be, so there is no gain to measure. It is off because members
    // whose disks are all empty or unmounted would otherwise take a lost ledger for a new one. See
    // journal/0017-ledger-members-that-return.md.
    /// Found a new, empty ledger if no member has one. Give it on the first start only
    #[arg(long)]
    found: bool,
    // This ends a wait for members that will never return. The time that it saves was not measured,
    // for that wait has no end. It is off because nothing but a person can tell a member that is
    // gone from one that is slow. Turn it on for one start, when you know that they are gone. See
    // journal/0017-ledger-members-that-return.md and
    // journal/bugs/presume_lost_left_on_loses_writes.md.
    /// With no quorum running, start without these absent members. If they hold the last copy of an
    /// acknowledged write, because other disks are old or empty, it is lost. Do not leave this on.
    /// If they are a majority, the member's log asks you to confirm that
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    presume_lost: Vec<String>,
    // With this a cluster that has lost one machine starts again by itself after a loss of power.
    // The time that it saves was not measured, for it is however long a person takes. It is off
    // because such a start survives one old, damaged or empty disk, where two are promised. Turn it
    // on if being down until someone comes is worse than that risk. See
    // journal/bugs/lost_machine_stops_a_cold_start.md.
    /// With no quorum running, start without a member that alone has been absent this long. That
    /// needs no person, but an acknowledged write can be lost if two other disks are old or empty
    /// [default: wait for ever]
    #[arg(long, value_name = "SECONDS", value_parser = values::seconds)]
    presume_lost_after: Option<Duration>,
    #[command(flatten)]
    server: ServerOptions,
}

impl Ledger {
    pub(crate) fn run(self) -> Result<()> {
        let Self { name, listen, peer_listen, members, found, server, .. } = self;
        let (dir, tls) = (server.dir, LedgerSecrets::load(&server.secrets)?.into());
        prepare_process(LevelFilter::INFO)?;
        let member = LedgerMember {
            name,
            dir,
            listen,
            peer_listen,
            members,
            tls,
            found,
            presumed_lost: self.presume_lost,
            presume_lost_after: self.presume_lost_after,
        };
        match member.run()? {}
    }
}

fn member(text: &str) -> Result<Member> {
    let parsed = text.split_once('=').and_then(|(name, addresses)| {
        let (client, peer) = addresses.split_once(',')?;
        Some(Member { name: name.into(), client_address: client.into(), peer_address: peer.into() })
    });
    parsed.ok_or_else(|| invalid!("write it as in a=10.0.0.11:2379,10.0.0.11:2380"))
}
