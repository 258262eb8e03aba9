//! `skyweave cluster`: a whole cluster on this machine.

use std::path::PathBuf;

use serde_json::{Value, json};
use skyweave_error::Result;
use skyweave_launcher::local_cluster::{LocalCluster, Process, Shape};

use crate::arguments::{GatewayOptions, LimitOptions};
use crate::terminal;

const EXAMPLES: &str = "\
Example:
  skyweave cluster up --dir sky --nodes 10 --racks 5
  skyweave cluster start --dir sky node-3
  skyweave cluster down --dir sky";

/// Run a whole cluster on this machine, in the background
#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub(crate) enum Cluster {
    /// Start a new cluster, or a stopped one with its data, and wait until it is ready
    Up {
        #[command(flatten)]
        place: Place,
        /// How many storage nodes [default: 5]
        #[arg(long, value_name = "N")]
        nodes: Option<usize>,
        /// How many racks to spread them over [default: 5, or one for each node if that is fewer]
        #[arg(long, value_name = "N")]
        racks: Option<usize>,
        /// How many gateways [default: one in each of up to five racks]
        #[arg(long, value_name = "N")]
        gateways: Option<usize>,
        // This makes each process behave as on a machine of one core, a gain that was not measured.
        // It is off because it needs taskset, and leaves a process waiting while other cores are
        // idle. Turn it on to compare timings, as journal/0036-small-queries-first.md did.
        /// Keep each process to one core, as on a small machine. This needs taskset
        #[arg(long)]
        pin: bool,
        #[command(flatten)]
        options: GatewayOptions,
        /// Print JSON instead of a table
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        limits: LimitOptions,
    },
    /// Show which processes are alive, and whether all data is fully replicated
    Status {
        #[command(flatten)]
        place: Place,
        /// Print JSON instead of a table
        #[arg(long)]
        json: bool,
    },
    /// Start one dead process again, on whatever its folder now holds
    Start {
        #[command(flatten)]
        place: Place,
        /// The process, such as node-3
        name: String,
    },
    /// Stop the processes of one rack, and start them again on this build, as an upgrade does
    Restart {
        #[command(flatten)]
        place: Place,
        /// The rack, such as rack-0
        #[arg(long)]
        rack: String,
    },
    /// Start one more node, and put it in service
    Add {
        #[command(flatten)]
        place: Place,
        /// Its rack [default: the one with fewest nodes]
        #[arg(long)]
        rack: Option<String>,
    },
    /// End every process, and keep the data
    Down {
        #[command(flatten)]
        place: Place,
    },
}

#[derive(clap::Args)]
pub(crate) struct Place {
    /// The folder of the cluster's data, secrets and logs
    #[arg(long)]
    dir: PathBuf,
}

impl Cluster {
    pub(crate) fn run(self) -> Result<()> {
        match self {
            Self::Up { place, nodes, racks, gateways, pin, options, json, limits } => {
                let cluster = LocalCluster::up(&place.dir, |shape| {
                    let nodes = nodes.unwrap_or(shape.nodes);
                    let margin_arcsec = options.margin.map(|margin| margin.angle().arcsec());
                    Shape {
                        nodes,
                        racks: racks.unwrap_or(shape.racks.min(nodes)),
                        gateways: gateways.or(shape.gateways),
                        tls: options.tls || shape.tls,
                        anonymous_read: options.anonymous_read || shape.anonymous_read,
                        accepts_weaker_promise: options.accept_weaker_promise
                            || shape.accepts_weaker_promise,
                        relays_visits: options.relay_visits || shape.relays_visits,
                        rows_per_cell: options.rows_per_cell.or(shape.rows_per_cell),
                        margin_arcsec: margin_arcsec.or(shape.margin_arcsec),
                        traffic_per_cell: options.traffic_per_cell.or(shape.traffic_per_cell),
                        repair_after: options.repair_after.unwrap_or(shape.repair_after),
                        collect_after_seconds: options
                            .collect_after
                            .unwrap_or(shape.collect_after_seconds),
                        keep_versions: options.keep_versions.or(shape.keep_versions),
                        is_pinned: pin || shape.is_pinned,
                        limits: limits.flags().or(shape.limits),
                    }
                })?;
                if let Some(promise) = cluster.shape().weaker_promise() {
                    terminal::note(format_args!("with fewer than five racks, {promise}"));
                }
                show(&cluster, None, json)
            }
            Self::Status { place, json } => {
                let cluster = LocalCluster::open(&place.dir)?;
                show(&cluster, Some(cluster.assess()), json)
            }
            Self::Start { place, name } => LocalCluster::open(&place.dir)?.start(&name),
            Self::Restart { place, rack } => LocalCluster::open(&place.dir)?.restart(&rack),
            Self::Add { place, rack } => terminal::print(LocalCluster::add(&place.dir, rack)?),
            Self::Down { place } => LocalCluster::down(&place.dir),
        }
    }
}

fn show(
    cluster: &LocalCluster,
    assessed: Option<(bool, Option<String>)>,
    as_json: bool,
) -> Result<()> {
    let (is_healthy, steward) = assessed.unzip();
    let describe = |process: &Process| {
        without_nulls(json!({
            "name": process.name,
            "role": process.role.name(),
            "rack": process.rack,
            "pid": cluster.pid(process),
            "dir": cluster.dir(process).to_string_lossy(),
            "address": process.address,
            "http": cluster.http(process),
            "alive": is_healthy.map(|_| cluster.is_alive(process)),
        }))
    };
    let processes: Vec<_> = cluster.processes().iter().map(describe).collect();
    let mut report = without_nulls(json!({
        "url": cluster.url(),
        "token": cluster.token()?,
        "http": cluster.processes().iter().find_map(|process| cluster.http(process)),
        "authority": cluster.authority().map(|path| path.display().to_string()),
        "healthy": is_healthy,
        "nodes": processes,
    }));
    if let Some(steward) = steward {
        report["steward"] = steward.into();
    }
    if as_json { terminal::print(report) } else { print_table(&report, &processes) }
}

fn without_nulls(mut object: Value) -> Value {
    if let Some(fields) = object.as_object_mut() {
        fields.retain(|_, value| !value.is_null());
    }
    object
}

fn print_table(report: &Value, processes: &[Value]) -> Result<()> {
    let text = |value: &Value| value.as_str().map_or_else(|| value.to_string(), String::from);
    let line = |[name, rack, pid, state, address, dir]: [&str; 6]| {
        terminal::print(format_args!("{name:12}{rack:10}{pid:9}{state:7}{address:17}{dir}"))
    };
    line(["NAME", "RACK", "PID", "STATE", "ADDRESS", "FOLDER"])?;
    for process in processes {
        let [name, rack, pid, address, dir] =
            ["name", "rack", "pid", "address", "dir"].map(|field| text(&process[field]));
        let state = if process["alive"] == false { "dead" } else { "alive" };
        line([&name, &rack, &pid, state, &address, &dir])?;
    }
    terminal::print("")?;
    ["url", "token", "authority", "http", "steward", "healthy"]
        .into_iter()
        .filter_map(|field| Some(format!("{field:12}{}", text(report.get(field)?))))
        .try_for_each(terminal::print)
}
