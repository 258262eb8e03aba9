//! How gateways behave, whether one is run by hand or a local cluster runs them.

use std::time::Duration;

use skyweave_client::Radius;

use super::values;

#[derive(clap::Args)]
pub(crate) struct GatewayOptions {
    /// Serve clients over TLS, on both ports
    #[arg(long)]
    pub(crate) tls: bool,
    /// Answer HTTP requests that have no token
    #[arg(long)]
    pub(crate) anonymous_read: bool,
    /// Take batches with fewer than the five racks that survive a rack and one more machine
    #[arg(long)]
    pub(crate) accept_weaker_promise: bool,
    /// Take every visit through a gateway, and tell senders nothing of the nodes. This is slower
    #[arg(long)]
    pub(crate) relay_visits: bool,
    /// Split cells that have more rows than this. It tunes speed, and changes no answer
    #[arg(long, value_name = "ROWS", value_parser = clap::value_parser!(u64).range(1..))]
    pub(crate) rows_per_cell: Option<u64>,
    /// The margin of new catalogs: matches within it move no rows between nodes
    #[arg(long, value_name = "ARCSEC", value_parser = values::radius)]
    pub(crate) margin: Option<Radius>,
    /// Split and scatter cells for which more rows than this are read each second
    #[arg(long, value_name = "ROWS", value_parser = clap::value_parser!(u64).range(1..))]
    pub(crate) traffic_per_cell: Option<u64>,
    /// Copy again what is on a node that has been silent this long [default: 120, or 20 with `up`]
    #[arg(long, value_name = "SECONDS", value_parser = values::seconds)]
    pub(crate) repair_after: Option<Duration>,
    /// Keep garbage this long, and replace a silent steward in half of it [default: 60, or 30]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(3..=86_400))]
    pub(crate) collect_after: Option<u64>,
    /// Let old versions be asked for this long [default: 30]
    #[arg(long, value_name = "DAYS", value_parser = values::days)]
    pub(crate) keep_versions: Option<Duration>,
}
