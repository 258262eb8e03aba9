//! A server process's metrics. An embedded store records none, and leaves its host's alone.

use std::sync::OnceLock;
use std::time::Duration;

use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use rustix::time::{ClockId, clock_gettime};
use skyweave_error::{Error, Result};

const BUCKETS_SECONDS: [f64; 13] =
    [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 3.0, 10.0, 60.0];

const MEMORY_GAUGES: [(&str, &str); 2] =
    [("VmHWM:", "skyweave_peak_resident_bytes"), ("RssAnon:", "skyweave_anonymous_bytes")];

/// An alarm on a counter's rise needs to have seen it at zero.
const COUNTERS_WITH_ALARMS: [&str; 4] = [
    "skyweave_overloads_total",
    "skyweave_stand_ins_total",
    "skyweave_merges_unseen_total",
    "skyweave_merges_disagreed_total",
];

static RECORDED: OnceLock<PrometheusHandle> = OnceLock::new();

/// Starts recording this process's metrics. Call it once, inside the runtime.
pub fn install() -> Result<()> {
    let builder =
        PrometheusBuilder::new().set_buckets(&BUCKETS_SECONDS).map_err(Error::internal)?;
    let handle = builder.install_recorder().map_err(Error::internal)?;
    let recorded = RECORDED.get_or_init(|| handle);
    // Only two readings with the same number here can be subtracted: a restart resets the counters.
    metrics::gauge!("skyweave_incarnation").set(uuid::Uuid::new_v4().as_fields().0);
    for counter in COUNTERS_WITH_ALARMS {
        metrics::counter!(counter).increment(0);
    }
    // Samples pile up until they are folded into their buckets, even if nobody ever asks for them.
    tokio::spawn(async {
        loop {
            tokio::time::sleep(Duration::from_secs(10)).await;
            recorded.run_upkeep();
        }
    });
    Ok(())
}

/// All that this process has used.
pub fn processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// The metrics so far, in Prometheus's text format.
pub fn render() -> String {
    metrics::gauge!("process_cpu_seconds_total").set(processor_time());
    metrics::gauge!("skyweave_allocated_bytes").set(skyweave_store::budget::held_bytes() as f64);
    // Only Linux has this file, and elsewhere the two gauges are absent.
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    for (field, gauge) in MEMORY_GAUGES {
        let kib = |line: &str| line.strip_prefix(field)?.trim_end_matches("kB").trim().parse().ok();
        status
            .lines()
            .filter_map(kib)
            .for_each(|kib: f64| metrics::gauge!(gauge).set(kib * 1024.0));
    }
    RECORDED.get().map(PrometheusHandle::render).unwrap_or_default()
}
