//! `skyweave bench night`: play a night, check it and report.

use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;
use std::time::Duration;

use skyweave_bench::{Bench, Comparison, Record, Report, Script, Workload, check, unix_time};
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
  skyweave bench night --local-nodes 10 --pin --join --flood 256 --rounds 3
  skyweave bench night --url $URL --scale 1 --sender 0/4 --start-at $SOON --nights 3 --every 45 \\
      --json 'night-{night}-0.json'";

const ALONE: Part = Part { index: 0, count: 1 };

/// Nights at set intervals need a set start. If none is given, it is this far off.
const SOON: Duration = Duration::from_secs(1);

/// The crowd is in full swing before the first visit.
const HEAD_START: Duration = Duration::from_secs(2);

/// Send a night's visits and queries on schedule, and then check every answer
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Night {
    /// Which night [default: the first that has not been played]
    #[arg(long, value_name = "NUMBER")]
    night: Option<u16>,
    /// Play so many nights, from that one on. Each has other fields, sizes and queries
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(conflicts_with_all = ["rounds", "kill_rack_at"])]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    nights: u16,
    /// From the start of one of those nights to the start of the next [default: each waits for the last to end]
    #[arg(long, value_name = "SECONDS", value_parser = values::seconds)]
    #[arg(conflicts_with_all = ["rounds", "join", "flood", "kill_rack_at"])]
    every: Option<Duration>,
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
    #[arg(conflicts_with_all = ["night", "start_at", "unchecked", "kill_rack_at"])]
    rounds: Option<u16>,
    /// The secrets of the cluster at --url, to make each user a token [default: all use --token]
    #[arg(long, value_name = "DIR")]
    secrets: Option<PathBuf>,
    /// Be sender I, from 0, of N, and send every Nth visit and query. This implies --unchecked
    #[arg(long, value_name = "I/N", value_parser = values::part)]
    #[arg(requires_all = ["start_at", "json"], conflicts_with = "local_nodes")]
    sender: Option<Part>,
    /// Begin at this time, which must leave enough to generate the visits
    #[arg(long, value_name = "UNIX_SECONDS", value_parser = values::seconds)]
    start_at: Option<Duration>,
    // This frees the cluster before the answers are checked. The time that it saves was not
    // measured. It is off because a figure means nothing until its answers have been checked. Turn
    // it on when the machines are paid for by the hour. No journal entry is about the switch
    // itself; docs/concepts/benchmark.md shows its use.
    /// Leave the answers to be checked later, by bench check
    #[arg(long, requires = "json")]
    unchecked: bool,
    /// Write each night's record to this file, with its number in place of {night}
    #[arg(long, value_name = "FILE")]
    json: Option<String>,
    #[command(flatten)]
    survey: SurveyOptions,
    #[command(flatten)]
    store: StoreOptions,
    #[command(flatten)]
    local: LocalOptions,
}

impl Night {
    pub(super) fn run(self) -> Result<ExitCode> {
        self.local.check_fault_is_within(self.seconds)?;
        if self.every.is_some_and(|every| every < self.seconds) {
            return Err(invalid!("the nights would overlap; give a longer --every"));
        }
        if self.nights > 1 && self.start_at.is_some() && self.every.is_none() {
            return Err(invalid!("only the first night would have a set start; give --every"));
        }
        let are_several = self.nights > 1 || self.rounds.is_some();
        if are_several && self.json.as_ref().is_some_and(|name| !name.contains("{night}")) {
            return Err(invalid!("the nights would share a file; put {{night}} in its name"));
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
            self.survey.load(&bench, ALONE, terminal::note)?;
        }
        let stage = Stage { bench, local, users };
        match self.rounds {
            Some(rounds) => self.compare(&stage, rounds),
            None => self.play_nights(&stage),
        }
    }

    fn play_nights(&self, stage: &Stage) -> Result<ExitCode> {
        let scripts = self.prepare(&stage.bench)?;
        let start = self.start_at.or(self.every.map(|_| unix_time() + SOON));
        let spare = start.map(|start| start.saturating_sub(unix_time()).as_secs_f64());
        spare.inspect(|spare| terminal::note(format_args!("ready, with {spare:.1} s to spare")));
        let is_checked = !self.unchecked && self.sender.is_none();
        let play = |(number, script)| {
            let start = start.map(|first| first + self.every.unwrap_or_default() * number);
            let record = self.play(stage, script, start, false)?;
            self.keep(&record).map(|()| record)
        };
        let mut records = thread::scope(|scope| {
            if self.every.is_none() {
                return (0..).zip(&scripts).map(play).collect();
            }
            // Each night has a thread, so that a straggler of one cannot put a sender out of step.
            let nights = (0..).zip(&scripts).map(|night| scope.spawn(move || play(night)));
            let nights: Vec<_> = nights.collect();
            let ended = nights.into_iter().map(|night| night.join());
            let panicked = |_| Err(Error::internal("a night panicked"));
            ended.map(|night| night.unwrap_or_else(panicked)).collect::<Result<Vec<_>>>()
        })?;
        if is_checked {
            terminal::note("checking every answer");
            check(&mut records, &mut [])?;
            records.iter().try_for_each(|record| self.keep(record))?;
        }
        let is_good = if is_checked { Report::is_success } else { Report::has_every_receipt };
        Ok(report::exit_code(report::print(records)?.iter().all(is_good)))
    }

    /// Makes all the nights beforehand, so that making one takes nothing from playing another.
    fn prepare(&self, bench: &Bench) -> Result<Vec<Script>> {
        bench.warm_connections(self.sender.is_none_or(|sender| sender.index == 0))?;
        let mut scripts = vec![bench.script(self.workload())?];
        for later in 1..self.nights {
            let night = Some(scripts[0].night().wrapping_add(later));
            scripts.push(bench.script(Workload { night, ..self.workload() })?);
        }
        for (night, peak) in scripts.iter().filter_map(|it| Some((it.night(), it.peak()?))) {
            terminal::note(format_args!("night {night} peaks {:.2} s in", peak.as_secs_f64()));
        }
        Ok(scripts)
    }

    fn compare(&self, stage: &Stage, rounds: u16) -> Result<ExitCode> {
        let mut comparison = Comparison::default();
        for is_quiet in (0..rounds).flat_map(|_| [true, false]) {
            if let Some(local) = stage.local.as_ref().filter(|_| is_quiet) {
                local.settle(&stage.bench.sky)?;
            }
            let queries_per_second = if is_quiet { 0.0 } else { self.queries_per_second };
            let script = stage.bench.script(Workload { queries_per_second, ..self.workload() })?;
            stage.bench.warm_connections(true)?;
            let mut records = vec![self.play(stage, &script, None, is_quiet)?];
            check(&mut records, &mut [])?;
            self.keep(&records[0])?;
            let reports = report::print(records)?;
            if is_quiet { &mut comparison.quiet } else { &mut comparison.crowded }.extend(reports);
        }
        terminal::print(&comparison)?;
        Ok(report::exit_code(comparison.is_success()))
    }

    fn workload(&self) -> Workload {
        let Self { night, seconds, queries_per_second, sender, .. } = *self;
        Workload { night, duration: seconds, queries_per_second, sender: sender.unwrap_or(ALONE) }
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

    /// Plays one night. A quiet one has no crowd.
    fn play(
        &self,
        stage: &Stage,
        script: &Script,
        start_at: Option<Duration>,
        is_quiet: bool,
    ) -> Result<Record> {
        let (local, users, night) = (stage.local.as_ref(), stage.users.as_ref(), script.night());
        let start = |is_wanted: bool, flood| {
            let users = users.filter(|_| is_wanted && !is_quiet);
            users.map(|users| Crowder::start(users, &self.survey, flood)).transpose()
        };
        let crowd = [start(self.join, None)?, start(self.flood.is_some(), self.flood)?];
        if crowd.iter().any(Option::is_some) {
            thread::sleep(HEAD_START);
        }
        let (mut ledger_meter, mut fault) = (None, Ok(None));
        let mut record = stage.bench.play(script, start_at, || {
            let now = unix_time().as_secs_f64();
            terminal::note(format_args!("night {night} starts at {now:.3}"));
            ledger_meter = local.map(Local::meter);
            fault = local.map_or(Ok(None), Local::inflict_fault);
        })?;
        record.costs.ledger_cpu_seconds = ledger_meter.map(|read| read().ledger_seconds);
        let [join, flood] = crowd.map(|user| user.map(Crowder::stop).transpose());
        terminal::note(format_args!("night {night} is over"));
        Ok(Record { fault: fault?, join: join?, flood: flood?, ..record })
    }

    fn keep(&self, record: &Record) -> Result<()> {
        let path = self.json.as_ref().map(|it| it.replace("{night}", &record.night.to_string()));
        path.map_or(Ok(()), |path| report::write(path.as_ref(), record))
    }
}

/// What nights are played on, and by whom.
struct Stage {
    bench: Bench,
    users: Option<Users>,
    local: Option<Local>,
}
