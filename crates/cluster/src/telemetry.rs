//! A server process's metrics. An embedded store records none, and leaves its host's alone.

use std::sync::OnceLock;
use std::time::Duration;

use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use rustix::time::{ClockId, clock_gettime};
use skyweave_error::{Error, Result};

const BUCKETS_SECONDS: [f64; 13] =
    [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 3.0, 10.0, 60.0];

static RECORDED: OnceLock<PrometheusHandle> = OnceLock::new();

/// Starts recording this process's metrics. Call it once, inside the runtime.
pub fn install() -> Result<()> {
    let builder =
        PrometheusBuilder::new().set_buckets(&BUCKETS_SECONDS).map_err(Error::internal)?;
    let handle = builder.install_recorder().map_err(Error::internal)?;
    let recorded = RECORDED.get_or_init(|| handle);
    // Only two readings with the same number here can be subtracted: a restart resets the counters.
    metrics::gauge!("skyweave_incarnation").set(uuid::Uuid::new_v4().as_fields().0);
    // An alarm on a counter's rise needs to have seen it at zero.
    metrics::counter!("skyweave_overloads_total").increment(0);
    // Samples pile up until they are folded into their buckets, even if nobody ever asks for them.
    tokio::spawn(async {
        loop {
            tokio::time::sleep(Duration::from_secs(10)).await;
            recorded.run_upkeep();
        }
    });
    Ok(())
}

/// The metrics so far, in Prometheus's text format.
pub(crate) fn render() -> String {
    let cpu = clock_gettime(ClockId::ProcessCPUTime);
    metrics::gauge!("process_cpu_seconds_total").set(cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9);
    RECORDED.get().map(PrometheusHandle::render).unwrap_or_default()
}
