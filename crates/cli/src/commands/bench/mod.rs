//! `skyweave bench`: load a synthetic sky, play a night on it, and report.

mod age;
mod crowd;
mod load;
mod local;
mod night;
mod pipeline;
mod report;
mod trial;
mod trouble;
mod users;

use std::process::ExitCode;
use std::time::Duration;

use skyweave_bench::{Loaded, Sender, Survey};
use skyweave_client::{Part, Sky};
use skyweave_error::Result;
use skyweave_synth::Cone;

use crate::arguments::{StoreOptions, values};
use crate::terminal;

const USUAL_TIMEOUT: Duration = Duration::from_secs(60);

/// Time a night of visits and queries on a synthetic sky, and check every answer
#[derive(clap::Subcommand)]
pub(crate) enum Bench {
    Load(load::Load),
    Night(night::Night),
    /// Send a camera's visits, each as 189 wide batches at once, and check every answer
    Camera(pipeline::Options),
    /// Send a broker's alerts, to be matched with 22 catalogs, and check every answer
    Broker(pipeline::Options),
    /// Send visits of a field that has had 2,300, for their light curves, and check every answer
    DeepField(pipeline::Options),
    /// Send a narrow batch a second from each of 1,200 small cameras, and check every answer
    Array(pipeline::Options),
    /// Send visits of 40,000 rows, each as one batch, and check every answer
    Visits(pipeline::Options),
    /// Send millions of batches of one row, and see whether waits and memory grow
    Age(age::Options),
    Crowd(crowd::Crowd),
    /// Time saving all of optical with infrared at 1", and read samples of the table back
    Join(trial::Options),
    /// Time queries of fields, one after another
    Fields(trial::Fields),
    /// Check records against the reference, note in each what was found, and report
    Check(report::Records),
    /// Report on records, as far as they have been checked
    Report(report::Records),
}

impl Bench {
    pub(crate) fn run(self) -> Result<ExitCode> {
        // Here the timeout is for each call, and not for the command.
        terminal::wait_until(None);
        match self {
            Self::Load(command) => command.run().map(|()| ExitCode::SUCCESS),
            Self::Night(command) => command.run(),
            Self::Camera(options) => options.run(Sender::Camera),
            Self::Broker(options) => options.run(Sender::Broker),
            Self::DeepField(options) => options.run(Sender::DeepField),
            Self::Array(options) => options.run(Sender::Array),
            Self::Visits(options) => options.run(Sender::Visits),
            Self::Age(options) => options.run(),
            Self::Crowd(command) => command.run().map(|()| ExitCode::SUCCESS),
            Self::Join(options) => options.join(),
            Self::Fields(command) => command.run(),
            Self::Check(records) => records.check(),
            Self::Report(records) => records.report(),
        }
    }
}

#[derive(clap::Args)]
#[command(next_help_heading = "Sky")]
struct SurveyOptions {
    /// The density of the sky, where 1 is 2 billion optical rows and 700 million infrared
    #[arg(long, default_value_t = 0.001)]
    scale: f64,
    /// Which sky
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Only this circle of it, in degrees
    #[arg(long, value_name = "RA,DEC,RADIUS", allow_hyphen_values = true)]
    #[arg(value_parser = values::cone)]
    cone: Option<Cone>,
    /// How many visits a night has
    #[arg(long, default_value_t = 1000)]
    visits: u32,
    /// The size of a visit, where 1 is 40,000 rows on average [default: the sky's scale]
    #[arg(long, value_name = "SCALE")]
    detection_scale: Option<f64>,
    /// How many nights of visits are loaded with the sky
    #[arg(long, value_name = "NIGHTS", default_value_t = 3)]
    earlier_nights: u16,
    /// The most rows that are loaded in one call. A gateway holds 8 million in memory
    #[arg(long, value_name = "ROWS", default_value_t = 8_000_000)]
    #[arg(value_parser = clap::value_parser!(u64).range(1000..))]
    rows_per_piece: u64,
}

impl SurveyOptions {
    /// The flags that tell another process of the same sky.
    fn as_flags(&self) -> Vec<String> {
        let mut flags = vec![format!("--scale={}", self.scale), format!("--seed={}", self.seed)];
        flags.extend(self.detection_scale.map(|scale| format!("--detection-scale={scale}")));
        flags.extend(self.cone.map(|cone| {
            let (ra_deg, dec_deg) = cone.centre_deg();
            format!("--cone={ra_deg},{dec_deg},{}", cone.radius_deg())
        }));
        flags
    }

    fn load(&self, bench: &skyweave_bench::Bench, part: Part, tell: fn(Loaded)) -> Result<()> {
        bench.load(part, self.rows_per_piece, self.earlier_nights, tell)
    }

    fn bench(&self, sky: Sky, store: &StoreOptions) -> skyweave_bench::Bench {
        let survey = Survey {
            seed: self.seed,
            scale: self.scale,
            patch: self.cone,
            visit_count: self.visits,
            detection_scale: self.detection_scale.unwrap_or(self.scale),
        };
        skyweave_bench::Bench {
            sky,
            astronomers: Vec::new(),
            survey,
            timeout: store.watch().timeout().unwrap_or(USUAL_TIMEOUT),
        }
    }
}
