//! Starting one process in the background, with the command line that an operator would give it.

use std::io::Write;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use skyweave_error::{Error, Result};

use super::life::Life;
use super::{LocalCluster, Process, Role, folder};
use crate::ledger_member::Member;

/// Becomes the program in its arguments once it has read a line, and ends if none comes. So a command
/// that is killed before it has recorded a process leaves none that `down` does not know.
const ONCE_RECORDED: &str = r#"read -r line && exec "$@" < /dev/null"#;

impl LocalCluster {
    /// Starts `process` as this same program. The caller holds the lock.
    pub(super) fn spawn(&self, process: &Process) -> Result<()> {
        let log = || folder::append_to(&self.folder.log(process));
        let (wanted, mut command) = (self.command(process)?, Command::new("/bin/sh"));
        command.args(["-c", ONCE_RECORDED, "sh"]).arg(wanted.get_program()).args(wanted.get_args());
        command.stdin(Stdio::piped()).stdout(log()?).stderr(log()?).current_dir(&self.folder.0);
        let mut child = in_own_session(&mut command).spawn().map_err(|cause| {
            Error::unavailable(format!("cannot start {} ({cause}); raise the limits", process.name))
        })?;
        // No life outlasts a loss of power, so its file need not.
        folder::write(&self.folder.life_file(process), &Life::of(child.id())?, false)?;
        // If it has ended already, whoever waits for it says so.
        let _ = child.stdin.take().map(|mut input| writeln!(input));
        Ok(())
    }

    fn command(&self, process: &Process) -> Result<Command> {
        let Process { name, role, rack, address, second_address } = process;
        let program = crate::program::path()?;
        let mut command = Command::new(&program);
        if self.shape().is_pinned {
            command = self
                .on_one_core(self.processes().iter().take_while(|of| of.name != *name).count())?;
            command.arg(program);
        }
        command.args([role.name(), "--listen", address]);
        command.arg("--dir").arg(self.folder.data(process));
        command.arg("--secrets").arg(self.folder.secrets());
        let shape = self.shape();
        match role {
            Role::Node => command.args(["--name", name, "--rack", rack]),
            Role::Gateway => command
                .args(["--name", name])
                .args(second_address.iter().map(|address| format!("--http={address}")))
                .args(["--ledger", &self.addresses(Role::Ledger)])
                .args(["--nodes", &self.addresses(Role::Node)])
                .args(shape.tls.then_some("--tls"))
                .args(shape.anonymous_read.then_some("--anonymous-read"))
                .args(shape.accepts_weaker_promise.then_some("--accept-weaker-promise"))
                .args(shape.relays_visits.then_some("--relay-visits"))
                .args(shape.rows_per_cell.map(|rows| format!("--rows-per-cell={rows}")))
                .args(shape.margin_arcsec.map(|arcsec| format!("--margin={arcsec}")))
                .args(shape.traffic_per_cell.map(|rows| format!("--traffic-per-cell={rows}")))
                .args(shape.limits.iter().flatten())
                .arg(format!("--repair-after={}", shape.repair_after.as_secs_f64()))
                .arg(format!("--collect-after={}", shape.collect_after_seconds))
                .args(
                    shape
                        .keep_versions
                        .map(|kept| format!("--keep-versions={}", kept.as_secs_f64() / 86_400.0)),
                ),
            Role::Ledger => command
                .args(["--name", name])
                .args(second_address.iter().map(|address| format!("--peer-listen={address}")))
                .args(self.with_role(Role::Ledger).map(|other| {
                    let Member { name, client_address, peer_address } = as_member(other);
                    format!("--member={name}={client_address},{peer_address}")
                }))
                .args((!self.record.is_founded).then_some("--found")),
        };
        Ok(command)
    }
}

/// There it is out of reach of the terminal's Ctrl-C. Linux also shares the cores among sessions
/// first, so its low threads give way to its own visits, and not to all else on the machine.
#[expect(unsafe_code, reason = "the standard library has no stable way to start a session")]
fn in_own_session(command: &mut Command) -> &mut Command {
    // SAFETY: this is one system call, which neither allocates nor locks.
    unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) }
}

pub(super) fn as_member(process: &Process) -> Member {
    Member {
        name: process.name.clone(),
        client_address: process.address.clone(),
        peer_address: process.second_address.clone().unwrap_or_default(),
    }
}
