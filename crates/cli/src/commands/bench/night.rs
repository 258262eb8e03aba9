//! `skyweave bench night`: play a night, check it and report.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use skyweave_bench::{Workload, unix_time};
use skyweave_client::Part;
use skyweave_error::{Error, Result, invalid};

use super::local::{Local, LocalOptions};
use super::{SurveyOptions, report};
use crate::arguments::{StoreOptions, values};
use crate::terminal;

const EXAMPLES: &str = "\
The sky is loaded first if it is not there. A visit's wait runs from its scheduled time until its
last match is held. --timeout is for each visit and query, and is 60 seconds unless it is given.

Examples:
  skyweave bench night --store sky --scale 0.01 --seed 7
  skyweave bench night --local-nodes 20 --racks 5 --kill-rack-at 18";

/// Send a night's visits and queries on schedule, and then check every answer
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Night {
    /// Which night [default: the first that has not been played]
    #[arg(long, value_name = "NUMBER")]
    night: Option<u16>,
    /// How long the night is
    #[arg(long, value_parser = values::seconds, default_value = "36")]
    seconds: Duration,
    /// How often the astronomers ask, all senders together
    #[arg(long, value_name = "RATE", default_value_t = 10.0)]
    queries_per_second: f64,
    /// Be sender I, from 0, of N, and send every Nth visit and query
    #[arg(long, value_name = "I/N", value_parser = values::part, requires = "start_at")]
    sender: Option<Part>,
    /// Begin at this time, which must leave enough to generate the visits
    #[arg(long, value_name = "UNIX_SECONDS", value_parser = values::seconds)]
    start_at: Option<Duration>,
    /// Also write every visit's and query's figures to this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    #[command(flatten)]
    survey: SurveyOptions,
    #[command(flatten)]
    store: StoreOptions,
    #[command(flatten)]
    local: LocalOptions,
}

impl Night {
    pub(super) fn run(self) -> Result<ExitCode> {
        let Self { night, seconds: duration, queries_per_second, .. } = self;
        let sender = self.sender.unwrap_or(Part { index: 0, count: 1 });
        if self.local.kill_rack_at.is_some_and(|at| at >= duration) {
            return Err(invalid!("the rack would die after the night; give an earlier time"));
        }
        let local = self.local.start()?;
        let sky = local.as_ref().map_or_else(|| self.store.open_or_create(), Local::connect)?;
        let bench = self.survey.bench(sky, &self.store);
        if !bench.has_sky()? {
            if sender.count > 1 {
                return Err(invalid!("several senders need a loaded sky; run bench load first"));
            }
            bench.load(sender, self.survey.earlier_nights, terminal::note)?;
        }
        let script = bench.script(Workload { night, duration, queries_per_second, sender })?;
        let night = script.night();
        let (ledger_meter, mut fault) = (local.as_ref().map(Local::meter_ledger), Ok(()));
        let played = bench.play(script, self.start_at, || {
            terminal::note(format_args!(
                "night {night} starts at {:.3}",
                unix_time().as_secs_f64()
            ));
            fault = local.as_ref().map_or(Ok(()), Local::inflict_fault);
        })?;
        let ledger_cpu_seconds = ledger_meter.map(|read| read());
        fault?;
        terminal::note(format_args!("night {night} is over; checking every answer"));
        let mut record = bench.check(&played);
        record.costs.ledger_cpu_seconds = ledger_cpu_seconds;
        let written = self.json.as_ref().map(|path| {
            let json = serde_json::to_vec(&record).map_err(Error::internal)?;
            fs::write(path, json).map_err(|cause| Error::writing(path, &cause))
        });
        let code = report::print(vec![record])?;
        written.transpose().map(|_| code)
    }
}
