//! `skyweave synth`: a synthetic sky, and nights of visits to it, as files.

mod files;
mod leftovers;
mod night;
mod sky;

use std::path::PathBuf;

use skyweave_error::Result;
use skyweave_synth::{Cone, Sky};

use crate::arguments::values;

const EXAMPLES: &str = "\
Examples:
  skyweave synth sky data --scale 0.01 --seed 7
  skyweave synth night data/night --scale 0.01 --seed 7";

/// Make a synthetic sky or night, the same on every machine
#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub(crate) enum Synth {
    Sky(sky::SynthSky),
    Night(night::SynthNight),
}

impl Synth {
    pub(crate) fn run(self) -> Result<()> {
        match self {
            Self::Sky(command) => command.run(),
            Self::Night(command) => command.run(),
        }
    }
}

#[derive(clap::Args)]
struct SkyOptions {
    /// The folder to write in
    out: PathBuf,
    /// The density of the sky, where 1 is 2 billion optical rows and 700 million infrared
    #[arg(long, default_value_t = 0.001)]
    scale: f64,
    /// Which sky
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Only this circle of it, in degrees
    #[arg(long, value_name = "RA,DEC,RADIUS", allow_hyphen_values = true, value_parser = values::cone)]
    cone: Option<Cone>,
}

impl SkyOptions {
    fn sky(&self) -> Result<Sky> {
        Sky::new(self.seed, self.scale)
    }
}
