//! `skyweave gateway`: a process that serves clients, over gRPC and HTTP.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use skyweave_client::TilingPolicy;
use skyweave_error::Result;
use skyweave_gateway::{DirectRoute, Settings, Upkeep};
use skyweave_launcher::ledger_member::connect;
use skyweave_runtime::Workers;
use skyweave_security::{GatewaySecrets, check_exposure};
use skyweave_store::{Scratch, watch_own_disk};
use skyweave_upgrade::UpgradingLog;
use skyweave_web::{Readers, serve_web};
use skyweave_wire::{connect_as_gateway, listen, serve_gateway};

use super::{ServerOptions, tokens_of};
use crate::arguments::{GatewayOptions, LimitOptions};

const EXAMPLES: &str = "\
Example:
  skyweave gateway --dir /scratch/sky --secrets /etc/skyweave --tls --listen 0.0.0.0:7100 \\
      --ledger l1:2379,l2:2379,l3:2379,l4:2379,l5:2379 --nodes n1:7101,n2:7101,...";

/// Run a gateway of a cluster
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Gateway {
    /// A name that no other gateway has [default: its host and its port]
    #[arg(long)]
    name: Option<String>,
    /// Where to listen for clients. Anywhere but loopback needs --tls
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7100")]
    listen: SocketAddr,
    /// Where to serve HTTP, likewise
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7180")]
    http: SocketAddr,
    /// The client addresses of the ledger's members
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    ledger: Vec<String>,
    /// The addresses of the nodes that a new cluster begins with
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    nodes: Vec<String>,
    #[command(flatten)]
    server: ServerOptions,
    #[command(flatten)]
    options: GatewayOptions,
    #[command(flatten)]
    limits: LimitOptions,
}

impl Gateway {
    pub(crate) fn run(self) -> Result<()> {
        check_exposure(self.listen, self.options.tls)?;
        check_exposure(self.http, self.options.tls)?;
        let secrets = GatewaySecrets::load(&self.server.secrets)?;
        self.server.serve(self.serve(secrets))
    }

    async fn serve(&self, secrets: GatewaySecrets) -> Result<()> {
        let ledger = UpgradingLog::ledger(Arc::new(connect(&self.ledger, &secrets.ledger())?));
        let settings = self.settings(&secrets);
        let nodes = connect_as_gateway(&secrets, settings.direct.is_some());
        watch_own_disk(&self.server.dir)?;
        let scratch =
            Scratch::new(&self.server.dir, skyweave_gateway::Gateway::SCRATCH_MEMORY_BYTES);
        let gateway =
            skyweave_gateway::Gateway::new(ledger, nodes, scratch, Workers::default(), settings);
        let GatewayOptions { tls, anonymous_read, .. } = self.options;
        let tokens = tokens_of(&secrets, &gateway);
        let readers = Readers { tokens: tokens.clone(), may_be_anonymous: anonymous_read };

        let (calls, pages) = (listen(self.listen).await?, listen(self.http).await?);
        tracing::info!(address = %self.listen, http = %self.http, tls, "gateway listening");
        // After a panic there, it would go on answering, but follow, flush and repair nothing.
        let watch = tokio::spawn(gateway.clone().keep_watch());
        tokio::spawn(gateway.clone().report_waits());
        tokio::spawn(gateway.clone().keep_within_budget());
        let tls_config = tls.then(|| secrets.server_tls()).transpose()?;
        let served = tokio::try_join!(
            serve_gateway(calls, gateway.clone(), tokens, tls_config.clone()),
            serve_web(pages, gateway, readers, tls_config),
            async { watch.await.map_err(skyweave_error::Error::internal) },
        );
        served.map(drop)
    }

    /// Gateways that listen on every address would otherwise all be called the same.
    fn usual_name(&self) -> String {
        match std::fs::read_to_string("/proc/sys/kernel/hostname") {
            Ok(host) if self.listen.ip().is_unspecified() => {
                format!("{}:{}", host.trim(), self.listen.port())
            }
            _ => self.listen.to_string(),
        }
    }

    fn settings(&self, secrets: &GatewaySecrets) -> Settings {
        let (usual, upkeep) = (TilingPolicy::default(), Upkeep::default());
        let GatewayOptions { repair_after, collect_after, keep_versions, traffic_per_cell, .. } =
            self.options;
        Settings {
            name: self.name.clone().unwrap_or_else(|| self.usual_name()),
            nodes: self.nodes.clone(),
            tiling: TilingPolicy {
                rows_per_cell: self.options.rows_per_cell.unwrap_or(usual.rows_per_cell),
                margin: self.options.margin.unwrap_or(usual.margin),
                ..usual
            },
            upkeep: Upkeep {
                repair_after: repair_after.unwrap_or(upkeep.repair_after),
                collect_after: collect_after.map_or(upkeep.collect_after, Duration::from_secs),
                keep_versions: keep_versions.unwrap_or(upkeep.keep_versions),
                traffic_per_cell: traffic_per_cell.unwrap_or(upkeep.traffic_per_cell),
                ..upkeep
            },
            most_batches: skyweave_gateway::Gateway::MOST_BATCHES,
            limits: self.limits.limits(),
            accepts_weaker_promise: self.options.accept_weaker_promise,
            direct: (!self.options.relay_visits).then(|| DirectRoute {
                seal: secrets.seal(),
                authority_pem: secrets.nodes_authority_pem(),
            }),
        }
    }
}
