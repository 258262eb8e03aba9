//! `skyweave bench camera`, `broker` and `deep-field`: what real pipelines send.

use std::process::ExitCode;
use std::time::Duration;

use skyweave_bench::{Connections, Pipeline, Plan, Sender};
use skyweave_error::Result;

use super::local::{Local, LocalOptions};
use super::{USUAL_TIMEOUT, report};
use crate::arguments::{StoreOptions, values};
use crate::terminal;

const EXAMPLES: &str = "\
The sky under the load's fields is stored first. A batch's wait runs from its scheduled time until its
last column is held. --timeout is for each batch and query, and is 60 seconds unless it is given.

Examples:
  skyweave bench camera --local-nodes 10 --seconds 240
  skyweave bench camera --local-nodes 10 --ids-only --columns 3 --batches-per-second 5000
  skyweave bench broker --store sky --scale 0.1";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Options {
    /// How long batches are sent for
    #[arg(long, value_parser = values::seconds, default_value = "60")]
    seconds: Duration,
    /// How many batches are due in a second [default: 1200 for a camera, 20 for a broker, 0.5 for a deep field]
    #[arg(long, value_name = "RATE")]
    batches_per_second: Option<f64>,
    /// How often a light curve is read [default: 100 for a camera, or else 0]
    #[arg(long, value_name = "RATE")]
    light_curves_per_second: Option<f64>,
    /// How often the astronomers ask [default: 10 for a camera, or else 0]
    #[arg(long, value_name = "RATE")]
    queries_per_second: Option<f64>,
    /// How many columns a detection has
    #[arg(long, value_name = "N", default_value_t = 110)]
    columns: usize,
    /// Ask only for the ids of all pairs, with no columns, nearest rows or filter
    #[arg(long)]
    ids_only: bool,
    /// Which sky, and which fields in it
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The density of the sky under the fields, where 1 is that of 2.7 billion rows
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// The size of a visit, where 1 is the real one's
    #[arg(long, value_name = "SCALE", default_value_t = 1.0)]
    detection_scale: f64,
    #[command(flatten)]
    store: StoreOptions,
    #[command(flatten)]
    local: LocalOptions,
}

impl Options {
    pub(super) fn run(self, sender: Sender) -> Result<ExitCode> {
        self.local.check_fault_is_within(self.seconds)?;
        let plan = self.pipeline(sender).plan()?;
        let local = self.local.start()?;
        let connections = self.connect(&plan, local.as_ref())?;
        plan.load(&connections.readers[0], terminal::note)?;
        terminal::note("playing, and then checking every answer");
        let (meter, mut fault) = (local.as_ref().map(Local::meter_ledger), Ok(None));
        let inflict = || fault = local.as_ref().map_or(Ok(None), Local::inflict_fault);
        let outcome = plan.play(&connections, inflict, || meter.as_ref().map(|read| read()))?;
        fault?;
        terminal::print(&outcome)?;
        Ok(report::exit_code(outcome.is_success()))
    }

    fn pipeline(&self, sender: Sender) -> Pipeline {
        let usual = Pipeline::new(sender);
        Pipeline {
            sender,
            seed: self.seed,
            scale: self.scale,
            detection_scale: self.detection_scale,
            duration: self.seconds,
            batches_per_second: self.batches_per_second.unwrap_or(usual.batches_per_second),
            columns: self.columns,
            is_ids_only: self.ids_only,
            light_curves_per_second: self
                .light_curves_per_second
                .unwrap_or(usual.light_curves_per_second),
            queries_per_second: self.queries_per_second.unwrap_or(usual.queries_per_second),
            timeout: self.store.watch().timeout().unwrap_or(USUAL_TIMEOUT),
        }
    }

    /// On a cluster each detector has a connection of its own, as it would in a process of its own.
    fn connect(&self, plan: &Plan, local: Option<&Local>) -> Result<Connections> {
        let each_sender = 0..plan.connections();
        if let Some(local) = local {
            let users = local.users()?;
            let senders = each_sender.map(|_| users.connect("telescope")).collect::<Result<_>>()?;
            return Ok(Connections { senders, readers: users.astronomers()? });
        }
        let readers = vec![self.store.open_or_create()?];
        let senders = match self.store.cluster() {
            Some(_) => each_sender.map(|_| self.store.open()).collect::<Result<_>>()?,
            None => readers.clone(),
        };
        Ok(Connections { senders, readers })
    }
}
