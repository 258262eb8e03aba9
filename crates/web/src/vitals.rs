//! `/healthz`, and the gauges of `/metrics` that are about the whole cluster.
//!
//! The gauges are written anew for each scrape, so a node that has left takes its series with it.

use std::sync::Arc;

use axum::extract::State;
use skyweave_gateway::{Gateway, NodeVitals, Vitals};
use skyweave_protocol::Metrics;

use crate::Refusal;
use crate::metrics::label;

/// For a load balancer, which has no token. So it says nothing but whether to send calls here.
pub(crate) async fn healthz(State(gateway): State<Arc<Gateway>>) -> Result<&'static str, Refusal> {
    gateway.check_serving().await?;
    Ok("ok\n")
}

pub(crate) fn gauges(vitals: &Vitals) -> Metrics {
    let whole = |name, value: u64| gauge(name, [(String::new(), value)]);
    let by_node = |name, value: fn(&NodeVitals) -> Option<u64>| {
        let sample = |node: &NodeVitals| Some((label("node", &node.name), value(node)?));
        gauge(name, vitals.nodes.iter().filter_map(sample))
    };
    let members = vitals.ledger_members.iter();
    let families = [
        gauge("skyweave_build_info", [(label("version", env!("CARGO_PKG_VERSION")), 1)]),
        whole("skyweave_serving", vitals.is_serving.into()),
        whole("skyweave_healthy", vitals.is_healthy.into()),
        whole("skyweave_too_few_racks", vitals.lacks_racks.into()),
        whole("skyweave_endangered_segments", vitals.endangered_segments),
        whole("skyweave_unreachable_segments", vitals.unreachable_segments),
        whole("skyweave_unmergeable_segments", vitals.unmergeable_segments),
        by_node("skyweave_node_up", |node| Some(node.usage.is_some().into())),
        by_node("skyweave_disk_faulty", |node| node.usage.map(|_| node.has_faulty_disk.into())),
        by_node("skyweave_free_bytes", |node| Some(node.usage?.free_bytes)),
        by_node("skyweave_stored_bytes", |node| Some(node.usage?.stored_bytes)),
        by_node("skyweave_unchecked_bytes", |node| Some(node.usage?.unchecked_bytes)),
        gauge(
            "skyweave_ledger_member_up",
            members.map(|(member, is_up)| (label("member", member), (*is_up).into())),
        ),
    ];
    Metrics { node: None, text: families.concat() }
}

fn gauge(name: &str, samples: impl IntoIterator<Item = (String, u64)>) -> String {
    let lines = samples.into_iter().map(|(label, value)| match label.is_empty() {
        true => format!("{name} {value}\n"),
        false => format!("{name}{{{label}}} {value}\n"),
    });
    std::iter::once(format!("# TYPE {name} gauge\n")).chain(lines).collect()
}
