//! What a night cost the cluster, from two readings of its processes' counters.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use skyweave_client::{Call, Metrics, Part, Sky};

/// What the nodes and gateways spent. One that died or restarted meanwhile is left out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Costs {
    /// How many processes there were at the start; none for an embedded store.
    pub processes: usize,
    /// How many of them lasted, and are counted.
    pub processes_counted: usize,
    /// Their processor time.
    pub cpu_seconds: f64,
    /// Their `skyweave_network_bytes_total`.
    pub network_bytes: f64,
    /// The calls that they were sent.
    #[serde(default)]
    pub calls: f64,
    /// The times that they waited for a disk to keep a file or a folder.
    #[serde(default)]
    pub syncs: f64,
    /// How many groups of small batches were stored.
    #[serde(default)]
    pub groups: f64,
    /// The catalog rows that moved between nodes.
    pub rows_fetched: f64,
    /// The copies that were stored on another node than their own.
    pub stand_ins: f64,
    /// The calls that moved to another peer.
    pub failovers: f64,
    /// The processor time that went on computing for queries.
    pub query_cpu_seconds: f64,
    /// The calls that were refused for an overload, most of which their clients made again.
    pub overloads: f64,
    /// The processor time of the one that used most.
    #[serde(default)]
    pub most_cpu_seconds: f64,
    /// How much every counter grew, by its name and its labels.
    #[serde(default)]
    pub counters: BTreeMap<String, f64>,
    /// The processor time of the ledger's members that lasted, if they ran on this machine.
    pub ledger_cpu_seconds: Option<f64>,
    /// The memory of the processes that were there at the end.
    pub memory: Memory,
}

/// The most memory of any node, and of any gateway.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Memory {
    /// The most that was ever resident, mapped files included.
    pub peak_bytes: [f64; 2],
    /// What is resident now, without mapped files.
    pub anonymous_bytes: [f64; 2],
}

impl Memory {
    pub(crate) fn of(processes: &[Metrics]) -> Self {
        let most = |name| {
            [true, false].map(|is_node| {
                let alike = processes.iter().filter(|metrics| metrics.node.is_some() == is_node);
                alike.map(|metrics| metrics.value(name)).fold(0.0, f64::max)
            })
        };
        Self {
            peak_bytes: most("skyweave_peak_resident_bytes"),
            anonymous_bytes: most("skyweave_anonymous_bytes"),
        }
    }
}

impl fmt::Display for Memory {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [[node, gateway], [node_now, gateway_now]] = [self.peak_bytes, self.anonymous_bytes]
            .map(|both| both.map(|bytes| bytes as u64 >> 20));
        write!(
            out,
            "peak memory since they started: a node {node} MiB, a gateway {gateway}; \
             at the end, without mapped files: {node_now} and {gateway_now}"
        )
    }
}

/// Every process's counters, or none if the cluster has not survived, for its waits are still
/// wanted. Only the first sender reads them, since each reading calls every node.
pub(crate) fn read_counters(sky: &Sky, sender: Part, call: Call) -> Vec<Metrics> {
    if sender.index > 0 { Vec::new() } else { sky.metrics(call).unwrap_or_default() }
}

/// The names of a process's counters, with their labels.
fn counters_in(metrics: &Metrics) -> impl Iterator<Item = &str> {
    let names = metrics.text.lines().filter_map(|line| Some(line.split_once(' ')?.0));
    let is_counter =
        |bare: &str| ["_total", "_sum", "_count"].iter().any(|end| bare.ends_with(end));
    names.filter(move |name| name.split('{').next().is_some_and(is_counter))
}

impl Costs {
    /// The calls that they were sent, by kind.
    pub(crate) fn requests(&self) -> impl Iterator<Item = (&str, f64)> {
        self.counters.iter().filter_map(|(name, &count)| {
            let kind = name.strip_prefix("skyweave_requests_total{kind=\"")?.strip_suffix("\"}")?;
            Some((kind, count)).filter(|_| count > 0.0)
        })
    }

    pub(crate) fn between(before: &[Metrics], after: &[Metrics]) -> Self {
        let incarnation = |metrics: &Metrics| metrics.value("skyweave_incarnation");
        let before: Vec<_> = before.iter().filter(|metrics| !metrics.text.is_empty()).collect();
        let later = |old: &Metrics| {
            after.iter().find(|new| new.node == old.node && incarnation(new) == incarnation(old))
        };
        let lasted: Vec<_> = before.iter().filter_map(|old| Some((old, later(old)?))).collect();
        let each = |name| lasted.iter().map(move |(old, new)| new.value(name) - old.value(name));
        let growth = |name| each(name).fold(0.0, |sum, grown| sum + grown);
        let names = BTreeSet::from_iter(after.iter().flat_map(counters_in));
        Self {
            most_cpu_seconds: each("process_cpu_seconds_total").fold(0.0, f64::max),
            counters: names.into_iter().map(|name| (name.to_owned(), growth(name))).collect(),
            processes: before.len(),
            processes_counted: lasted.len(),
            cpu_seconds: growth("process_cpu_seconds_total"),
            network_bytes: growth("skyweave_network_bytes_total"),
            calls: growth("skyweave_calls_total"),
            syncs: growth("skyweave_syncs_total"),
            groups: growth("skyweave_groups_total"),
            rows_fetched: growth("skyweave_rows_fetched_total"),
            stand_ins: growth("skyweave_stand_ins_total"),
            failovers: growth("skyweave_failovers_total"),
            query_cpu_seconds: growth("skyweave_query_cpu_seconds_total"),
            overloads: growth("skyweave_overloads_total"),
            ledger_cpu_seconds: None,
            memory: Memory::of(after),
        }
    }
}

pub(crate) fn own_cpu_seconds() -> f64 {
    let cpu = clock_gettime(ClockId::ProcessCPUTime);
    cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9
}

#[cfg(test)]
mod tests {
    use super::*;

    fn process(node: Option<&str>, incarnation: u32, cpu_seconds: u32) -> Metrics {
        let text = format!(
            "skyweave_incarnation {incarnation}\nprocess_cpu_seconds_total {cpu_seconds}\n"
        );
        Metrics { node: node.map(str::to_owned), text }
    }

    #[test]
    fn processes_that_died_or_restarted_are_not_counted() {
        let before = [process(Some("a"), 1, 50), process(None, 2, 70), process(None, 3, 10)];
        let costs = Costs::between(&before, &[process(Some("a"), 4, 60), process(None, 3, 13)]);
        assert_eq!((costs.processes, costs.processes_counted, costs.cpu_seconds), (3, 1, 3.0));
    }
}
