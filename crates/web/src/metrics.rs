//! `/metrics`: the metrics of many processes, as one Prometheus exposition.

use std::collections::BTreeMap;

use axum::http::header;
use axum::response::IntoResponse;
use skyweave_protocol::Metrics;

use crate::{Caller, Parameters, Refusal, vitals};

pub(crate) const PATH: &str = "/metrics";

pub(crate) async fn page(caller: Caller, wanted: Parameters) -> Result<impl IntoResponse, Refusal> {
    let with_nodes = wanted.get("nodes")?.unwrap_or_else(|| caller.guarded.scrapes_nodes());
    let with_cluster = wanted.get("cluster")?.unwrap_or(true);
    let gauges = async {
        Ok(if with_cluster { Some(vitals::gauges(&caller.guarded.vitals().await?)) } else { None })
    };
    let (mut processes, gauges) = tokio::try_join!(caller.gateway().metrics(with_nodes), gauges)?;
    processes.extend(gauges);
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], merge(&processes)))
}

/// The format wants each family declared once, with all its samples together.
fn merge(processes: &[Metrics]) -> String {
    let mut families: BTreeMap<&str, String> = BTreeMap::new();
    for Metrics { node, text } in processes {
        let mut family = "";
        for line in text.lines() {
            if let Some((name, _)) =
                line.strip_prefix("# TYPE ").and_then(|rest| rest.split_once(' '))
            {
                family = name;
                families.entry(family).or_insert_with(|| format!("{line}\n"));
            } else if !line.is_empty() && !line.starts_with('#') {
                *families.entry(family).or_default() += &labelled(line, node.as_deref());
            }
        }
    }
    families.into_values().collect()
}

pub(crate) fn label(name: &str, value: &str) -> String {
    let value = value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
    format!("{name}=\"{value}\"")
}

fn labelled(sample: &str, node: Option<&str>) -> String {
    let Some(node) = node else { return format!("{sample}\n") };
    let node = label("node", node);
    let (name, rest) = sample.split_at(sample.find(['{', ' ']).unwrap_or(sample.len()));
    match rest.strip_prefix('{') {
        Some(labels) => format!("{name}{{{node},{labels}\n"),
        None => format!("{name}{{{node}}}{rest}\n"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_family_is_declared_once_and_keeps_its_samples_together() {
        let text = "# TYPE rows counter\nrows 7\n\n\
            # TYPE wait histogram\nwait_bucket{le=\"+Inf\"} 2\nwait_count 2\n";
        let processes = [Some("a\"b"), None]
            .map(|node| Metrics { node: node.map(String::from), text: text.into() });
        let expected = r#"# TYPE rows counter
rows{node="a\"b"} 7
rows 7
# TYPE wait histogram
wait_bucket{node="a\"b",le="+Inf"} 2
wait_count{node="a\"b"} 2
wait_bucket{le="+Inf"} 2
wait_count 2
"#;
        assert_eq!(merge(&processes), expected);
    }
}
