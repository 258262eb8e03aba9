//! `skyweave bench camera`, `broker`, `deep-field`, `array` and `visits`: what real pipelines send.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;
use std::time::Duration;

use skyweave_bench::{Connections, Pipeline, Plan, Played, Sender, Share};
use skyweave_client::Part;
use skyweave_error::{Result, invalid};

use super::local::{Local, LocalOptions};
use super::trouble::TroubleOptions;
use super::users::Users;
use super::{USUAL_TIMEOUT, report};
use crate::arguments::{StoreOptions, values};
use crate::terminal;

const EXAMPLES: &str = "\
The sky under the load's fields is stored first. A batch's wait runs from its scheduled time until its
last column is held. --timeout is for each batch and query, and is 60 seconds unless it is given.

Examples:
  skyweave bench camera --local-nodes 10 --seconds 240
  skyweave bench camera --local-nodes 10 --ids-only --columns 3 --batches-per-second 5000
  skyweave bench broker --store sky --scale 0.1
  skyweave bench array --local-nodes 10 --scale 0.1 --cameras 5000
  skyweave bench camera --local-nodes 10 --scale 0.1 --batches-per-second 400 --trouble catch-up

From several machines, each loads its share, and then plays it. Any machine can check the records:
  skyweave bench camera --url $URL --sender 0/4 --load
  skyweave bench camera --url $URL --sender 0/4 --start-at $SOON --json camera-0.json
  skyweave bench camera --check camera-*.json";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Options {
    /// How long batches are sent for [default: 60, or until 60 after the trouble]
    #[arg(long, value_parser = values::seconds)]
    seconds: Option<Duration>,
    /// How many send at once, each on its own fields [default: 1200 for an array, 2 in a flood or a catch-up, or else 1]
    #[arg(long, value_name = "N")]
    cameras: Option<usize>,
    /// How many batches of each are due in a second [default: 1200 for a camera, 20 for a broker, 0.5 for a deep field, 1 in an array, 28 visits]
    #[arg(long, value_name = "RATE")]
    batches_per_second: Option<f64>,
    /// How often a light curve is read [default: 100 for a camera or an array, or else 0]
    #[arg(long, value_name = "RATE")]
    light_curves_per_second: Option<f64>,
    /// How often the astronomers ask [default: 10 for a camera or visits, or else 0]
    #[arg(long, value_name = "RATE")]
    queries_per_second: Option<f64>,
    /// How many columns a detection has [default: 8 for an array or visits, or else 110]
    #[arg(long, value_name = "N")]
    columns: Option<usize>,
    /// After so many fields, go round them again, so that less sky is stored [default: 1500]
    #[arg(long, value_name = "N")]
    fields: Option<usize>,
    /// Report waits and memory for periods of this length [default: quarters, of at most 600]
    #[arg(long, value_name = "SECONDS", value_parser = values::seconds)]
    period: Option<Duration>,
    /// Ask only for the ids of all pairs, with no columns, nearest rows, filter or objects
    #[arg(long)]
    ids_only: bool,
    /// Leave out the object ids that a camera asks for, to see what they cost
    #[arg(long)]
    no_objects: bool,
    /// Have each object move to the mean of its detections, as with position="mean"
    #[arg(long, conflicts_with_all = ["ids_only", "no_objects"])]
    mean_objects: bool,
    /// Have a broker also ask which of 100 maps of probability hold each alert, and for its three
    /// likeliest hosts among galaxies that each have a radius
    #[arg(long)]
    maps_and_hosts: bool,
    /// Which sky, and which fields in it
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The density of the sky under the fields, where 1 is that of 2.7 billion rows
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// The size of a visit, where 1 is the real one's
    #[arg(long, value_name = "SCALE", default_value_t = 1.0)]
    detection_scale: f64,
    /// Only store the sky under the fields and the earlier visits
    #[arg(long, group = "step", conflicts_with = "local_nodes")]
    load: bool,
    /// Only play, beginning at this time, and leave the answers in the --json file
    #[arg(long, value_name = "UNIX_SECONDS", value_parser = values::seconds)]
    #[arg(group = "step", requires = "json", conflicts_with = "local_nodes")]
    start_at: Option<Duration>,
    /// Only check and report these --json files, one from each sender. Give the run's other options too
    #[arg(long, value_name = "FILE", num_args = 1.., group = "step")]
    check: Vec<PathBuf>,
    /// Be sender I, from 0, of N, and load or play only that share
    #[arg(long, value_name = "I/N", value_parser = values::part, requires = "step")]
    sender: Option<Part>,
    /// Write what was answered to this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// The secrets of the cluster at --url, to make each user a token [default: all use --token]
    #[arg(long, value_name = "DIR")]
    secrets: Option<PathBuf>,
    #[command(flatten)]
    trouble: TroubleOptions,
    #[command(flatten)]
    store: StoreOptions,
    #[command(flatten)]
    local: LocalOptions,
}

impl Options {
    pub(super) fn run(self, sender: Sender) -> Result<ExitCode> {
        let pipeline = self.pipeline(sender)?;
        self.local.check_fault_is_within(pipeline.duration)?;
        if self.check.is_empty() && !self.local.is_wanted() {
            self.trouble.check_needs_no_local_cluster()?;
        }
        let plan = pipeline.plan()?;
        if !self.check.is_empty() {
            return judge(&plan, self.check.iter().map(|path| read(path)).collect::<Result<_>>()?);
        }
        let sender = self.sender.unwrap_or(Share::default().sender);
        let (share, local) = (Share { sender, start_at: self.start_at }, self.local.start()?);
        let connections = self.connect(&plan, share, local.as_ref())?;
        if self.start_at.is_none() {
            plan.load(&connections.readers[0], share, terminal::note)?;
        }
        if self.load {
            return Ok(ExitCode::SUCCESS);
        }
        terminal::note("playing");
        let (meter, mut fault) = (local.as_ref().map(Local::meter), Ok(None));
        let inflict = || {
            let Some(local) = &local else { return };
            thread::scope(|scope| {
                scope.spawn(|| self.trouble.inflict(pipeline.trouble, local));
                fault = local.inflict_fault();
            });
        };
        let mut played =
            plan.play(&connections, share, inflict, || meter.as_ref().map(|read| read()))?;

        // The waits are kept at once, for reading back takes long on a cluster that is behind.
        let keep =
            |played: &Played| self.json.iter().try_for_each(|path| report::write(path, played));
        keep(&played)?;
        played.failures().into_iter().for_each(terminal::note);
        terminal::note("reading back what is stored");
        let read_back = plan.read_back(&connections.readers[0], &mut played);
        keep(&played)?;
        fault?;
        drop(meter);
        drop(local);
        match self.start_at {
            Some(_) => read_back.map(|()| ExitCode::SUCCESS),
            None => judge(&plan, vec![played]),
        }
    }

    fn pipeline(&self, sender: Sender) -> Result<Pipeline> {
        let usual = Pipeline::new(sender);
        let batches_per_second = self.batches_per_second.unwrap_or(usual.batches_per_second);
        let trouble = self.trouble.trouble(batches_per_second)?;
        let trouble_end = trouble.map_or(Duration::ZERO, |it| it.at.saturating_add(it.length));
        let least_cameras = if self.trouble.needs_another_user() { 2 } else { 1 };
        Ok(Pipeline {
            sender,
            seed: self.seed,
            scale: self.scale,
            detection_scale: self.detection_scale,
            duration: self.seconds.unwrap_or(trouble_end.saturating_add(usual.duration)),
            cameras: self.cameras.unwrap_or(usual.cameras.max(least_cameras)),
            batches_per_second,
            most_fields: self.fields.unwrap_or(usual.most_fields),
            trouble,
            period: self.period,
            columns: self.columns.unwrap_or(usual.columns),
            is_ids_only: self.ids_only,
            has_objects: usual.has_objects && !self.ids_only && !self.no_objects,
            has_mean_objects: self.mean_objects,
            has_maps_and_hosts: self.maps_and_hosts,
            light_curves_per_second: self
                .light_curves_per_second
                .unwrap_or(usual.light_curves_per_second),
            queries_per_second: self.queries_per_second.unwrap_or(usual.queries_per_second),
            timeout: self.store.watch().timeout().unwrap_or(USUAL_TIMEOUT),
        })
    }

    /// On a cluster each detector has a connection of its own, as it would in a process of its own.
    fn connect(&self, plan: &Plan, share: Share, local: Option<&Local>) -> Result<Connections> {
        let remote = self.store.cluster().zip(self.secrets.as_ref());
        let remote = remote.map(|((url, authority), secrets)| Users::new(url, authority, secrets));
        let users = local.map(Local::users).or(remote).transpose()?;
        let readers = match &users {
            Some(users) => users.astronomers()?,
            None => vec![self.store.open_or_create()?],
        };
        let connect = |(number, user): (usize, String)| match (&users, self.store.cluster()) {
            (Some(users), _) => Ok((number, users.connect(&user)?)),
            (None, Some(_)) => Ok((number, self.store.open()?)),
            (None, None) => Ok((number, readers[0].clone())),
        };
        let senders = plan.connections(share).into_iter().map(connect).collect::<Result<_>>()?;
        Ok(Connections { senders, readers })
    }
}

fn judge(plan: &Plan, shares: Vec<Played>) -> Result<ExitCode> {
    terminal::note("checking every answer");
    let outcome = plan.judge(shares)?;
    terminal::print(&outcome)?;
    Ok(report::exit_code(outcome.is_success()))
}

fn read(path: &Path) -> Result<Played> {
    let played = std::fs::read(path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
    played.map_err(|cause| {
        invalid!("cannot read {} ({cause}); give a --json file of this load", path.display())
    })
}
