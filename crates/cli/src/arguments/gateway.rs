//! How gateways behave, whether one is run by hand or a local cluster runs them.

use std::time::Duration;

use skyweave_client::Radius;

use super::values;

#[derive(clap::Args)]
pub(crate) struct GatewayOptions {
    // TLS keeps tokens and rows from others on the network. It is off because loopback has no such
    // others, and its clients would need the authority's certificate. Turn it on to listen anywhere
    // else, where it is required. Its cost was not measured: the figures in
    // journal/0011-the-baseline.md all have it on. See also
    // journal/bugs/plain_url_leaks_the_token.md.
    /// Serve clients over TLS, on both ports
    #[arg(long)]
    pub(crate) tls: bool,
    // This serves clients that cannot send a token, a gain that was not measured. It is off because
    // anyone who reaches the port can then read every catalog. Turn it on if all of them are
    // public. See journal/0043-the-http-port.md.
    /// Answer HTTP requests that have no token
    #[arg(long)]
    pub(crate) anonymous_read: bool,
    // This lets a cluster of fewer racks take batches, a gain that was not measured. It is off
    // because such a cluster can stop when a rack and one more machine fail. Turn it on for a
    // trial, or if five racks cannot be had. No journal entry is about the switch itself;
    // journal/0055-why-the-fault-tests-failed.md has nights on three racks.
    /// Take batches with fewer than the five racks that survive a rack and one more machine
    #[arg(long)]
    pub(crate) accept_weaker_promise: bool,
    // This keeps senders away from the nodes, a gain in safety that was not measured. It is off
    // because it is slow: on 400 machines the 99th percentile of a visit was 1,997 ms at three
    // quarters of the load, against 136 to 151 ms at the full load without it. Turn it on if
    // senders cannot be trusted with the nodes' port. See journal/0035-the-visits-route.md.
    /// Take every visit through a gateway, and tell senders nothing of the nodes. This is slower
    #[arg(long)]
    pub(crate) relay_visits: bool,
    /// Let a batch split a cell that has more rows than this. It tunes speed, and changes no answer
    #[arg(long, value_name = "ROWS", value_parser = clap::value_parser!(u64).range(1..))]
    pub(crate) rows_per_cell: Option<u64>,
    /// The margin of new catalogs: matches within it fetch only recent small batches from other nodes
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
