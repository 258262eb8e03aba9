//! The processes of a deployment, and what each does before it serves.

mod gateway;
mod ledger;
mod level;
mod log;
mod memory;
mod node;
mod serve;

use skyweave_security::{GatewaySecrets, Tokens};
use std::fs::{File, TryLockError};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;

use rustix::fs::{Mode, chmod};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit, umask};
use skyweave_error::{Error, Result, invalid};
use skyweave_protocol::Priority;
use skyweave_runtime::telemetry;
use skyweave_store::wind_up;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

pub(super) use self::gateway::Gateway;
pub(super) use self::ledger::Ledger;
use self::log::Log;
pub(super) use self::node::Node;
pub(super) use self::serve::Serve;

/// Computing has threads of its own, so these only move bytes, and hundreds of processes may share
/// a machine. One core gets one, for a second would only take turns with it, and each turn costs a
/// switch and a cold cache. See journal/0950-what-a-batch-costs-a-gateway.md.
const MOST_THREADS: usize = 6;

#[derive(clap::Args)]
struct ServerOptions {
    /// This process's own folder, which is made if need be
    #[arg(long)]
    dir: PathBuf,
    /// The folder that `skyweave secrets` made, or this role's part of it
    #[arg(long, value_name = "DIR")]
    secrets: PathBuf,
    /// A TOML file of these same options, such as `dir = "/data"`. Flags win over it
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

impl ServerOptions {
    /// Runs `server` with the folder to itself.
    fn serve(&self, server: impl Future<Output = Result<()>>) -> Result<()> {
        prepare_process(LevelFilter::INFO)?;
        let _lock = self.lock_folder()?;
        on_divided_threads(server)
    }

    fn lock_folder(&self) -> Result<File> {
        // Rows are only for the holders of tokens, and not for whoever can log in to this machine.
        umask(Mode::RWXG | Mode::RWXO);
        skyweave_store::create_folder(&self.dir)?;
        if let Err(cause) = chmod(&self.dir, Mode::RWXU) {
            tracing::warn!(%cause, "cannot close this process's folder to the machine's other users");
        }
        // The folder itself is locked, since a file in it could be deleted from under its holder.
        let folder = File::open(&self.dir).map_err(|cause| Error::writing(&self.dir, &cause))?;
        match folder.try_lock() {
            Ok(()) => Ok(folder),
            Err(TryLockError::Error(cause)) => Err(Error::writing(&self.dir, &cause)),
            Err(TryLockError::WouldBlock) => Err(invalid!(
                "another process is using {}; give each a --dir of its own",
                self.dir.display()
            )),
        }
    }
}

fn on_divided_threads(server: impl Future<Output = Result<()>>) -> Result<()> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(cores.min(MOST_THREADS))
        .on_thread_start(|| crate::ALLOCATOR.begin())
        .on_thread_stop(|| crate::ALLOCATOR.end())
        .enable_all()
        .build()
        .map_err(Error::internal)?;
    let watching = thread::Builder::new().name("memory".into());
    watching.spawn(memory::keep_watching).map_err(Error::internal)?;
    let served = runtime.block_on(async {
        telemetry::install()?;
        Priority::divide()?;
        server.await
    });
    wind_up(runtime);
    served
}

/// Starts logging, and allows for a connection or two to every node.
fn prepare_process(usual_level: LevelFilter) -> Result<()> {
    let filter = EnvFilter::builder().with_default_directive(usual_level.into());
    let filter = filter.with_env_var("SKYWEAVE_LOG").from_env().map_err(|cause| {
        invalid!("cannot read SKYWEAVE_LOG ({cause}); set it to a level, such as debug")
    })?;
    let logs = tracing_subscriber::fmt().json().flatten_event(true).with_span_list(false);
    let log = Log::start().map_err(Error::internal)?;
    let logs = logs.log_internal_errors(false).with_env_filter(filter).with_writer(log);
    logs.try_init().map_err(Error::internal)?;

    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(cause) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%cause, "cannot raise the limit on open files");
    }
    Ok(())
}

/// The tokens of these `secrets`, but for those that the ledger of `gateway` has revoked.
fn tokens_of(secrets: &GatewaySecrets, gateway: &Arc<skyweave_gateway::Gateway>) -> Tokens {
    let gateway = gateway.clone();
    secrets.tokens().heeding(move |holder| gateway.check_token(holder))
}
