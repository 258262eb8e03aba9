//! `skyweave health`, `join` and `drain`: looking after a cluster's nodes.

use std::process::ExitCode;

use indicatif::{HumanBytes, HumanCount};
use serde_json::{Value, json};
use skyweave_client::{NodeHealth, Status};
use skyweave_error::Result;

use crate::arguments::StoreOptions;
use crate::terminal;

/// Twice the time after which a stalled client is ended by default, so no mere stall explains it.
const LONG_HOLD_UP_SECONDS: u64 = 1200;

/// Show how each node is, and whether all data is fully replicated
#[derive(clap::Args)]
#[command(after_help = "Example:\n  skyweave health --check --url grpc+tls://gateway:7100")]
pub(crate) struct Health {
    /// Exit with 1 unless the cluster is healthy
    #[arg(long)]
    check: bool,
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    store: StoreOptions,
}

/// Put a running node in service. The steward then gives it its share
#[derive(clap::Args)]
#[command(after_help = "Example:\n  skyweave join n401:7101 --url grpc+tls://gateway:7100")]
pub(crate) struct Join {
    /// Where gateways and other nodes reach it
    #[arg(value_name = "HOST:PORT")]
    address: String,
    #[command(flatten)]
    store: StoreOptions,
}

/// Empty a node, live or dead. It can be taken away once `health` says that it has left
#[derive(clap::Args)]
#[command(after_help = "Example:\n  skyweave drain n17 --url grpc+tls://gateway:7100")]
pub(crate) struct Drain {
    /// The node's name
    name: String,
    #[command(flatten)]
    store: StoreOptions,
}

impl Health {
    pub(crate) fn run(self) -> Result<ExitCode> {
        let health = self.store.health()?;
        let mut report = json!({
            "healthy": health.is_healthy(),
            "steward": health.steward,
            "absent_ledger_members": health.absent_ledger_members,
            "outdated_ledger_members": health.outdated_ledger_members,
            "faulty_disks": health.faulty_disks,
            "version": health.version,
            "oldest_version": health.oldest_version,
            "unfinished_loads": health.unfinished_loads,
            "held_up_seconds": health.held_up_seconds,
            "segments": health.segments,
            "endangered_segments": health.endangered_segments,
            "unreachable_segments": health.unreachable_segments,
            "unmerged_segments": health.unmerged_segments,
            "scattered_segments": health.scattered_segments,
            "unmergeable_segments": health.unmergeable_segments,
            "late_batches": health.late_batches,
            "slowed_catalogs": health.slowed_catalogs,
        });
        if self.json {
            report["nodes"] = health.nodes.iter().map(to_json).collect();
            terminal::print(report)?;
        } else {
            print_line(["NAME", "RACK", "STATUS", "ROWS", "STORED", "FREE", ""].map(String::from))?;
            health.nodes.iter().map(to_line).try_for_each(print_line)?;
            terminal::print("")?;
            for (field, value) in report.as_object().into_iter().flatten() {
                let value = value.as_str().map_or_else(|| value.to_string(), String::from);
                terminal::print(format_args!("{field:25}{value}"))?;
            }
            if health.held_up_seconds >= LONG_HOLD_UP_SECONDS {
                terminal::print(
                    "\nA long call is keeping garbage from being collected, and drains from ending. \
                     Look for it in `skyweave queries`, or for a back-up or a restore.",
                )?;
            }
        }
        Ok(if self.check && !health.is_healthy() { ExitCode::FAILURE } else { ExitCode::SUCCESS })
    }
}

fn to_json(node: &NodeHealth) -> Value {
    json!({
        "name": node.member.name,
        "rack": node.member.rack,
        "address": node.member.address,
        "status": node.status,
        "answering": node.trouble.is_none(),
        "trouble": node.trouble,
        "rows": node.rows,
        "stored_bytes": node.usage.stored_bytes,
        "free_bytes": node.usage.free_bytes,
        "unchecked_bytes": node.usage.unchecked_bytes,
    })
}

fn to_line(node: &NodeHealth) -> [String; 7] {
    [
        node.member.name.clone(),
        node.member.rack.clone(),
        match node.status {
            Status::Serving if node.trouble.is_some() => "down".into(),
            status => format!("{status:?}").to_lowercase(),
        },
        HumanCount(node.rows).to_string(),
        HumanBytes(node.usage.stored_bytes).to_string(),
        HumanBytes(node.usage.free_bytes).to_string(),
        node.trouble.clone().unwrap_or_default(),
    ]
}

fn print_line([name, rack, status, rows, stored, free, trouble]: [String; 7]) -> Result<()> {
    let line = format!("{name:12}{rack:10}{status:9}{rows:>14}{stored:>13}{free:>13}  {trouble}");
    terminal::print(line.trim_end())
}

impl Join {
    pub(crate) fn run(self) -> Result<()> {
        let name = self.store.open()?.join(&self.address, self.store.watch().call())?;
        terminal::print_done(format_args!("{name} is serving"))
    }
}

impl Drain {
    pub(crate) fn run(self) -> Result<()> {
        self.store.open()?.drain(&self.name, self.store.watch().call())?;
        terminal::print_done(format_args!("{} is draining; watch `skyweave health`", self.name))
    }
}
