//! `skyweave node`: a process that keeps segments and answers units.

use std::net::SocketAddr;
use std::sync::Arc;

use skyweave_error::Result;
use skyweave_node::StorageNode;
use skyweave_runtime::Workers;
use skyweave_security::NodeSecrets;
use skyweave_store::{Scratch, Store, budget, watch_own_disk};
use skyweave_wire::{connect_to_nodes, listen, serve_node};

use super::{ServerOptions, level};

const EXAMPLES: &str = "\
Example:
  skyweave node --name n17 --rack r2 --dir /data/sky --secrets /etc/skyweave --listen 0.0.0.0:7101";

/// Run a storage node of a cluster
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Node {
    /// A name that no other node has
    #[arg(long)]
    name: String,
    /// The name of the group of machines that may all fail with this one
    #[arg(long)]
    rack: String,
    /// Where to listen for gateways, other nodes and the senders of visits, always with TLS
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7101")]
    listen: SocketAddr,
    #[command(flatten)]
    server: ServerOptions,
}

impl Node {
    pub(crate) fn run(self) -> Result<()> {
        let Self { name, rack, listen: address, server } = &self;
        let secrets = NodeSecrets::load(&server.secrets)?;
        server.serve(async {
            let noted = level::check_noted(&server.dir)?;
            let (folder, peers) =
                (server.dir.join("segments"), connect_to_nodes(secrets.to_nodes()));
            let (store, spill) =
                (Arc::new(Store::open_for_node(&folder)?), Scratch::new(&folder, 0));
            watch_own_disk(&folder)?;
            let seal = Some(secrets.seal());
            budget::set(budget::USUAL_BYTES);
            let node =
                StorageNode::new(name, rack, store, spill, Workers::for_a_node(), peers, seal);
            let listener = listen(*address).await?;
            tracing::info!(name, rack, %address, "node listening");
            tokio::spawn(node.clone().keep_house());
            let noting = level::keep_noting(&node, &server.dir, noted);
            tokio::try_join!(serve_node(listener, node.clone(), &secrets), noting).map(drop)
        })
    }
}
