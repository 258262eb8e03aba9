//! `skyweave bench night`: play a night, check it and report.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;
use std::{fs, thread};

use skyweave_bench::{Bench, Comparison, Record, Report, Workload, unix_time};
use skyweave_client::Part;
use skyweave_error::{Error, Result, invalid};

use super::crowd::Crowder;
use super::local::{Local, LocalOptions};
use super::users::Users;
use super::{SurveyOptions, report};
use crate::arguments::{StoreOptions, values};
use crate::terminal;

const EXAMPLES: &str = "\
The sky is loaded first if it is not there. A visit's wait runs from its scheduled time until its
last match is held. --timeout is for each visit and query, and is 60 seconds unless it is given.

Examples:
  skyweave bench night --store sky --scale 0.01 --seed 7
  skyweave bench night --local-nodes 20 --racks 5 --kill-rack-at 18
  skyweave bench night --local-nodes 10 --pin --join --flood 256 --rounds 3";

const ALONE: Part = Part { index: 0, count: 1 };

/// The crowd is in full swing before the first visit.
const HEAD_START: Duration = Duration::from_secs(2);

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
    /// Have one more user join the whole sky, again and again
    #[arg(long)]
    join: bool,
    /// Have one more user keep this many heavy queries going
    #[arg(long, value_name = "QUERIES")]
    flood: Option<usize>,
    /// Play so many such nights, each after one of visits alone, and compare the two kinds
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    #[arg(conflicts_with_all = ["night", "start_at", "json", "kill_rack_at"])]
    rounds: Option<u16>,
    /// The secrets of the cluster at --url, to make each user a token [default: all use --token]
    #[arg(long, value_name = "DIR")]
    secrets: Option<PathBuf>,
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
        if self.local.kill_rack_at.is_some_and(|at| at >= self.seconds) {
            return Err(invalid!("the rack would die after the night; give an earlier time"));
        }
        let local = self.local.start()?;
        let users = self.users(local.as_ref())?;
        let sky = users.as_ref().map(|users| users.connect("telescope"));
        let sky = sky.unwrap_or_else(|| self.store.open_or_create())?;
        let astronomers = users.as_ref().map_or(Ok(Vec::new()), Users::astronomers)?;
        let bench = Bench { astronomers, ..self.survey.bench(sky, &self.store) };
        if !bench.has_sky()? {
            if self.sender.is_some_and(|sender| sender.count > 1) {
                return Err(invalid!("several senders need a loaded sky; run bench load first"));
            }
            bench.load(ALONE, self.survey.earlier_nights, terminal::note)?;
        }
        let play = |is_quiet| self.play(&bench, local.as_ref(), users.as_ref(), is_quiet);
        let Some(rounds) = self.rounds else { return self.report(play(false)?) };
        let mut comparison = Comparison::default();
        for is_quiet in (0..rounds).flat_map(|_| [true, false]) {
            if let Some(local) = local.as_ref().filter(|_| is_quiet) {
                local.settle(&bench.sky)?;
            }
            let report = Report::new(vec![play(is_quiet)?])?;
            terminal::print(&report)?;
            if is_quiet { &mut comparison.quiet } else { &mut comparison.crowded }.push(report);
        }
        terminal::print(&comparison)?;
        Ok(report::exit_code(comparison.is_success()))
    }

    fn users(&self, local: Option<&Local>) -> Result<Option<Users>> {
        match (local, self.store.cluster().zip(self.secrets.as_ref())) {
            (Some(local), _) => local.users().map(Some),
            (_, Some(((url, authority), secrets))) => Users::new(url, authority, secrets).map(Some),
            _ if self.join || self.flood.is_some() => {
                Err(invalid!("a crowd needs tokens; give --local-nodes, or --url and --secrets"))
            }
            _ => Ok(None),
        }
    }

    /// Plays one night and checks it. A quiet one has visits alone.
    fn play(
        &self,
        bench: &Bench,
        local: Option<&Local>,
        users: Option<&Users>,
        is_quiet: bool,
    ) -> Result<Record> {
        let script = bench.script(Workload {
            night: self.night,
            duration: self.seconds,
            queries_per_second: if is_quiet { 0.0 } else { self.queries_per_second },
            sender: self.sender.unwrap_or(ALONE),
        })?;
        let night = script.night();
        let start = |is_wanted: bool, flood| {
            let users = users.filter(|_| is_wanted && !is_quiet);
            users.map(|users| Crowder::start(users, &self.survey, flood)).transpose()
        };
        let crowd = [start(self.join, None)?, start(self.flood.is_some(), self.flood)?];
        if crowd.iter().any(Option::is_some) {
            thread::sleep(HEAD_START);
        }
        let (ledger_meter, mut fault) = (local.map(Local::meter_ledger), Ok(()));
        let played = bench.play(script, self.start_at, || {
            terminal::note(format_args!(
                "night {night} starts at {:.3}",
                unix_time().as_secs_f64()
            ));
            fault = local.map_or(Ok(()), Local::inflict_fault);
        })?;
        let ledger_cpu_seconds = ledger_meter.map(|read| read());
        let [join, flood] = crowd.map(|user| user.map(Crowder::stop).transpose());
        fault?;
        terminal::note(format_args!("night {night} is over; checking every answer"));
        let mut record = bench.check(&played.crowded_by(join?, flood?));
        record.costs.ledger_cpu_seconds = ledger_cpu_seconds;
        Ok(record)
    }

    fn report(&self, record: Record) -> Result<ExitCode> {
        let written = self.json.as_ref().map(|path| {
            let json = serde_json::to_vec(&record).map_err(Error::internal)?;
            fs::write(path, json).map_err(|cause| Error::writing(path, &cause))
        });
        let code = report::print(vec![record])?;
        written.transpose().map(|_| code)
    }
}
