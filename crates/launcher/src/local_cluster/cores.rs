//! Giving each process of a local cluster one core, as it would have on a small machine.

use std::fs;
use std::process::{Command, Stdio};

use skyweave_error::{Error, Result, invalid};

use super::LocalCluster;

impl LocalCluster {
    /// Keeps this process, and those that it starts, off the cores of the cluster's own.
    pub fn step_aside(&self) -> Result<()> {
        let cores = allowed_cores()?;
        keep_to(&cores[self.cores_taken(cores.len())..])
    }

    /// A command that runs its arguments on the core of the process with this number.
    pub(super) fn on_one_core(&self, number: usize) -> Result<Command> {
        let cores = allowed_cores()?;
        let mut command = Command::new("taskset");
        command.args(["--cpu-list", &cores[number % self.cores_taken(cores.len())].to_string()]);
        Ok(command)
    }

    /// Processes that are too many for a core each share three quarters of the cores.
    fn cores_taken(&self, cores: usize) -> usize {
        let processes = self.processes().len();
        if processes < cores { processes } else { (cores * 3 / 4).max(1) }
    }
}

/// Keeps the processes that `start` starts to so many of the cores, and then this one to the rest.
pub fn on_first_cores<T>(count: usize, start: impl FnOnce() -> Result<T>) -> Result<T> {
    let cores = allowed_cores()?;
    if !(1..cores.len()).contains(&count) {
        let all = cores.len();
        return Err(invalid!(
            "the cluster and the load each need some of the {all} cores; give fewer"
        ));
    }
    keep_to(&cores[..count])?;
    let started = start()?;
    keep_to(&cores[count..]).map(|()| started)
}

/// Moves this process to these cores. Those that it starts afterwards get the same.
fn keep_to(cores: &[usize]) -> Result<()> {
    let list = cores.iter().map(|core| core.to_string()).collect::<Vec<_>>().join(",");
    let mut taskset = Command::new("taskset");
    taskset.args(["--all-tasks", "--pid", "--cpu-list", &list]);
    taskset.arg(std::process::id().to_string()).stdout(Stdio::null()).stderr(Stdio::null());
    // It fails if one of the threads ends while it goes through them.
    match (0..10).any(|_| taskset.status().is_ok_and(|status| status.success())) {
        true => Ok(()),
        false => Err(invalid!("no core is left beside the cluster's; do not pin it")),
    }
}

fn allowed_cores() -> Result<Vec<usize>> {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
    list.and_then(cores_in)
        .ok_or_else(|| Error::Unavailable("cannot read /proc; run a local cluster on Linux".into()))
}

/// The cores in a list such as `0-3,8`.
fn cores_in(list: &str) -> Option<Vec<usize>> {
    let mut cores = Vec::new();
    for range in list.trim().split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        cores.extend(first.parse::<usize>().ok()?..=last.parse().ok()?);
    }
    Some(cores)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_list_of_cores_has_ranges_and_single_ones() {
        assert_eq!(super::cores_in("\t2-4,8"), Some(vec![2, 3, 4, 8]));
    }
}
