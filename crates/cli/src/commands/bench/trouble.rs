//! `--trouble`: an overload, a flood, a catch-up or a stall in the midst of a pipeline's load.

use std::thread;
use std::time::Duration;

use skyweave_bench::{Trouble, TroubleKind};
use skyweave_error::{Result, invalid};
use skyweave_launcher::local_cluster::Role;

use super::local::Local;
use crate::arguments::values;

/// If the usual rate is half of what the cluster can do, this makes four times what it can.
const RATE_OVER_USUAL: f64 = 8.0;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Name {
    /// Every camera sends at --trouble-rate
    Surge,
    /// The first user also sends at --trouble-rate, on other fields
    Flood,
    /// The first user sends nothing, and then its backlog and its doubtful batches all at once
    CatchUp,
    /// Every node of a local cluster is paused
    StallNodes,
    /// Every member of a local cluster's ledger is paused
    StallLedger,
    /// The load stays as it is, and you do something to the cluster at that time
    Outside,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Trouble")]
pub(super) struct TroubleOptions {
    /// What goes wrong in the midst of the load
    #[arg(long, value_name = "KIND")]
    trouble: Option<Name>,
    /// When it begins. The time before shows what is usual
    #[arg(long, value_name = "SECONDS", value_parser = values::seconds, requires = "trouble")]
    #[arg(default_value = "20")]
    trouble_at: Duration,
    /// How long it lasts [default: 60 for a surge or a flood, 48 for the outage before a catch-up, or else 15]
    #[arg(long, value_name = "SECONDS", value_parser = values::seconds, requires = "trouble")]
    trouble_for: Option<Duration>,
    /// The batches a second of a surge or a flood [default: 8 times --batches-per-second]
    #[arg(long, value_name = "RATE", requires = "trouble")]
    trouble_rate: Option<f64>,
}

impl TroubleOptions {
    /// The trouble in a load that usually has so many batches a second.
    pub(super) fn trouble(&self, usual_rate: f64) -> Result<Option<Trouble>> {
        let rate = self.trouble_rate.unwrap_or(RATE_OVER_USUAL * usual_rate);
        let (kind, usual_seconds) = match self.trouble {
            None => return Ok(None),
            Some(Name::Surge) => (TroubleKind::Surge(rate), 60),
            Some(Name::Flood) => (TroubleKind::Flood(rate), 60),
            Some(_) if self.trouble_rate.is_some() => {
                return Err(invalid!(
                    "only a surge or a flood has a rate; leave out --trouble-rate"
                ));
            }
            Some(Name::CatchUp) => (TroubleKind::Outage, 48),
            Some(Name::StallNodes | Name::StallLedger | Name::Outside) => (TroubleKind::Fault, 15),
        };
        let length = self.trouble_for.unwrap_or(Duration::from_secs(usual_seconds));
        Ok(Some(Trouble { kind, at: self.trouble_at, length }))
    }

    /// Whether it is about what one user does to another.
    pub(super) fn needs_another_user(&self) -> bool {
        matches!(self.trouble, Some(Name::Flood | Name::CatchUp))
    }

    pub(super) fn check_needs_no_local_cluster(&self) -> Result<()> {
        if self.stalled().is_some() {
            return Err(invalid!(
                "only a local cluster can be stalled; give --local-nodes, or stall yours with --trouble outside"
            ));
        }
        Ok(())
    }

    /// Stalls the cluster when that is due, counting from now, if it is asked for.
    pub(super) fn inflict(&self, trouble: Option<Trouble>, local: &Local) {
        if let Some((role, trouble)) = self.stalled().zip(trouble) {
            thread::sleep(trouble.at);
            local.stall(role, trouble.length);
        }
    }

    fn stalled(&self) -> Option<Role> {
        match self.trouble? {
            Name::StallNodes => Some(Role::Node),
            Name::StallLedger => Some(Role::Ledger),
            _ => None,
        }
    }
}
