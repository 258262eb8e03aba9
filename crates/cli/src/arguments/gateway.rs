//! How gateways behave, whether one is run by hand or a local cluster runs them.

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
    /// Split cells that have more rows than this. It tunes speed, and changes no answer
    #[arg(long, value_name = "ROWS", value_parser = clap::value_parser!(u64).range(1..))]
    pub(crate) rows_per_cell: Option<u64>,
    /// The margin of new catalogs: matches within it move no rows between nodes
    #[arg(long, value_name = "ARCSEC", value_parser = values::radius)]
    pub(crate) margin: Option<Radius>,
}
