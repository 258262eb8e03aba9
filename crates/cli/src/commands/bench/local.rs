//! A cluster on this machine that lasts for one command.

use std::path::Path;
use std::time::{Duration, Instant};
use std::{env, thread};

use skyweave_bench::{Spent, unix_time};
use skyweave_client::{Call, Sky};
use skyweave_error::{Error, Result, invalid};
use skyweave_launcher::local_cluster::{LocalCluster, Process, Role, Shape, on_first_cores};

use super::users::Users;
use crate::arguments::values;
use crate::signals::TemporaryFolder;
use crate::terminal;

#[derive(clap::Args)]
#[command(next_help_heading = "Local cluster (under TMPDIR, with TLS; removed afterwards)")]
pub(super) struct LocalOptions {
    /// Start a cluster of this many storage nodes
    #[arg(long, value_name = "N", conflicts_with_all = ["store", "url"])]
    local_nodes: Option<usize>,
    /// How many racks to spread them over
    #[arg(long, value_name = "N", default_value_t = 5, requires = "local_nodes")]
    racks: usize,
    /// How many gateways to start [default: one in each of up to five racks]
    #[arg(long, value_name = "N", requires = "local_nodes")]
    gateways: Option<usize>,
    // This makes each process behave as on a machine of one core, a gain that was not measured. It
    // is off because it needs taskset, and leaves a process waiting while other cores are idle.
    // Turn it on to compare timings, as journal/0036-small-queries-first.md did.
    /// Give each of its processes one core, and the load the rest. This needs taskset
    #[arg(long, requires = "local_nodes")]
    pin: bool,
    /// Keep its processes to so many cores, and give the load the rest. This needs taskset
    #[arg(long, value_name = "N", requires = "local_nodes", conflicts_with = "pin")]
    server_cores: Option<usize>,
    /// This long into the night, kill the rack of the ledger's leader, which has a gateway too
    #[arg(long, value_name = "SECONDS", value_parser = values::seconds, requires = "local_nodes")]
    kill_rack_at: Option<Duration>,
}

/// A running cluster, which ends with its folder.
pub(super) struct Local {
    cluster: LocalCluster,
    kill_rack_at: Option<Duration>,
    _folder: TemporaryFolder,
}

impl LocalOptions {
    pub(super) fn is_wanted(&self) -> bool {
        self.local_nodes.is_some()
    }

    pub(super) fn check_fault_is_within(&self, night: Duration) -> Result<()> {
        if self.kill_rack_at.is_some_and(|at| at >= night) {
            return Err(invalid!("the rack would die after the night; give an earlier time"));
        }
        Ok(())
    }

    pub(super) fn check_has_no_fault(&self) -> Result<()> {
        if self.kill_rack_at.is_some() {
            return Err(invalid!("this benchmark kills no rack; leave out --kill-rack-at"));
        }
        Ok(())
    }

    /// Starts the cluster, if one is asked for.
    pub(super) fn start(&self) -> Result<Option<Local>> {
        let Self { local_nodes: Some(nodes), racks, gateways, pin, server_cores, kill_rack_at } =
            *self
        else {
            return Ok(None);
        };
        // No data outlives the night, so a small cluster's weaker promise can hurt nobody.
        let shape = |usual| Shape {
            nodes,
            racks,
            gateways,
            tls: true,
            is_pinned: pin,
            accepts_weaker_promise: true,
            ..usual
        };
        let up = |dir: &Path| match server_cores {
            Some(cores) => on_first_cores(cores, || LocalCluster::up(dir, shape)),
            None => LocalCluster::up(dir, shape),
        };
        let (cluster, folder) = TemporaryFolder::create(&env::temp_dir(), up)?;
        if pin {
            cluster.step_aside()?;
        }
        let processes = cluster.processes().len();
        terminal::note(format_args!("started {processes} processes in {racks} racks"));
        Ok(Some(Local { cluster, kill_rack_at, _folder: folder }))
    }
}

impl Local {
    pub(super) fn users(&self) -> Result<Users> {
        Users::new(self.cluster.url(), self.cluster.authority(), &self.cluster.secrets())
    }

    /// Has the cluster collect all its garbage, such as dropped joins, and waits for that. A quiet
    /// night that paid for it would flatter the crowded ones.
    pub(super) fn settle(&self, sky: &Sky) -> Result<()> {
        sky.expire(sky.health(Call::default())?.version, Call::default())?;
        thread::sleep(2 * Duration::from_secs(self.cluster.shape().collect_after_seconds));
        Ok(())
    }

    /// Kills a rack when that is due, counting from now, if it is asked for, and says when.
    pub(super) fn inflict_fault(&self) -> Result<Option<Duration>> {
        let Some(delay) = self.kill_rack_at else { return Ok(None) };
        thread::sleep(delay);
        // The first rack has a gateway and a member too.
        let leader = self.cluster.leader()?;
        let rack = &leader.unwrap_or(&self.cluster.processes()[0]).rack;
        let when = unix_time();
        let killed: Vec<_> = self.cluster.kill_rack(rack)?.into_iter().map(|it| it.name).collect();
        terminal::note(format_args!(
            "killed {rack} at {:.3}: {}; the ledger's leader was {}",
            when.as_secs_f64(),
            killed.join(", "),
            leader.map_or("unknown", |leader| &leader.name),
        ));
        Ok(Some(when))
    }

    /// Restarts a gateway that is not the steward, if there is one. Says how long it took to answer.
    pub(super) fn restart_gateway(&self) -> Result<Duration> {
        let steward = self.cluster.assess().1;
        let gateways = self.cluster.processes().iter().filter(|it| it.role == Role::Gateway);
        let gateway = gateways.min_by_key(|it| Some(&it.name) == steward.as_ref());
        let gateway = gateway.ok_or_else(|| Error::internal("the cluster has no gateway"))?;
        let mut users = self.users()?;
        let scheme = users.url.split("://").next().unwrap_or_default();
        users.url = format!("{scheme}://{}", gateway.address);
        self.cluster.kill(gateway)?;
        let began = Instant::now();
        self.cluster.start(&gateway.name)?;
        users.connect("operator")?.version(Call::default()).map(|_| began.elapsed())
    }

    /// Pauses all the processes of a role for so long.
    pub(super) fn stall(&self, role: Role, length: Duration) {
        terminal::note(format_args!("stalling every {} for {length:?}", role.name()));
        self.cluster.stall(role, length);
    }

    /// Starts a count of the processor seconds that the surviving processes spend.
    pub(super) fn meter(&self) -> impl Fn() -> Spent {
        let read = |process| (process, self.cluster.cpu_seconds(process));
        let before: Vec<(&Process, _)> = self.cluster.processes().iter().map(read).collect();
        move || {
            let mut spent = Spent { ledger_seconds: 0.0, all_seconds: 0.0 };
            for &(process, before) in &before {
                let both = self.cluster.cpu_seconds(process).zip(before);
                let seconds = both.map_or(0.0, |(now, before)| now - before);
                spent.all_seconds += seconds;
                spent.ledger_seconds += if process.role == Role::Ledger { seconds } else { 0.0 };
            }
            spent
        }
    }
}
