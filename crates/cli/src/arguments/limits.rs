//! What a gateway has for queries.

use std::time::Duration;

use clap::value_parser;
use skyweave_gateway::Limits;

use super::values;

#[derive(clap::Args)]
#[command(next_help_heading = "Sharing (one user gets at most half of each, one query a third)")]
pub(crate) struct LimitOptions {
    /// How many queries a gateway runs at once [default: 96]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    queries: Option<u32>,
    /// Memory for rows on their way to their readers [default: 384]
    #[arg(long, value_name = "MIB")]
    answer_memory: Option<u32>,
    /// Memory for uploads, and for the sorts, groups and joins of SQL [default: 1024]
    #[arg(long, value_name = "MIB")]
    working_memory: Option<u32>,
    /// Disk for whatever does not fit in that [default: 12288]
    #[arg(long, value_name = "MIB")]
    upload_disk: Option<u32>,
    /// End a call whose client has neither sent nor read for this long [default: 600]
    #[arg(long, value_name = "SECONDS", value_parser = values::seconds)]
    end_idle_after: Option<Duration>,
}

impl LimitOptions {
    pub(crate) fn limits(&self) -> Limits {
        let usual = Limits::default();
        let bytes = |mib: Option<u32>, usual| mib.map_or(usual, |mib| (mib as usize) << 20);
        Limits {
            queries: self.queries.map_or(usual.queries, |queries| queries as usize),
            answer_memory_bytes: bytes(self.answer_memory, usual.answer_memory_bytes),
            working_memory_bytes: bytes(self.working_memory, usual.working_memory_bytes),
            upload_disk_bytes: bytes(self.upload_disk, usual.upload_disk_bytes),
            idle: self.end_idle_after.unwrap_or(usual.idle),
            ..usual
        }
    }

    /// Those that were given, to be handed on to a gateway.
    pub(crate) fn flags(&self) -> Option<Vec<String>> {
        let given = [
            ("queries", self.queries.map(f64::from)),
            ("answer-memory", self.answer_memory.map(f64::from)),
            ("working-memory", self.working_memory.map(f64::from)),
            ("upload-disk", self.upload_disk.map(f64::from)),
            ("end-idle-after", self.end_idle_after.map(|idle| idle.as_secs_f64())),
        ];
        let flags =
            given.iter().filter_map(|(name, value)| Some(format!("--{name}={}", (*value)?)));
        Some(flags.collect::<Vec<_>>()).filter(|flags| !flags.is_empty())
    }
}
