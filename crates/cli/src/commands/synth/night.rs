//! `skyweave synth night`: a file of detections for each visit, and their schedule.

use std::iter;
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, RecordBatch, StringArray, UInt64Array};
use rayon::prelude::*;
use skyweave_error::{Error, Result};
use skyweave_synth::{Night, Visit};

use super::SkyOptions;
use super::files::Files;
use super::leftovers::refuse_leftovers;

const EXAMPLES: &str = "\
The detections match the sky that has the same --scale and --seed.

Example:
  skyweave synth night data/night --scale 0.01 --seed 7 --visits 100";

/// Write a night's visits as OUT/visit-NNNN.parquet, and list them in OUT/_schedule.csv
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct SynthNight {
    #[command(flatten)]
    options: SkyOptions,
    /// Which night. Different nights share no keys and no ids
    #[arg(long, default_value_t = 0)]
    night: u16,
    /// How many visits
    #[arg(long, default_value_t = 1000)]
    visits: u32,
    /// The size of a visit, where 1 is 40,000 rows on average [default: the sky's scale]
    #[arg(long, value_name = "SCALE")]
    detection_scale: Option<f64>,
}

impl SynthNight {
    pub(super) fn run(self) -> Result<()> {
        let SkyOptions { out, cone, .. } = &self.options;
        let usual = Night::new(self.options.sky()?, self.night);
        let detection_scale = self.detection_scale.unwrap_or(usual.detection_scale);
        let visits =
            Night { visit_count: self.visits, detection_scale, patch: *cone, ..usual }.visits()?;
        refuse_leftovers(out, "night", |name| index_in(name).is_some_and(|at| at >= visits.len()))?;
        let files = Files::new(visits.iter().map(|visit| visit.rows as u64).sum());
        visits.par_iter().enumerate().try_for_each(|(index, visit)| {
            files.write_rows(out.join(file_name(index)), iter::once(visit.detections()))
        })?;
        let schedule = schedule(&visits)?;
        // The underscore keeps it out of the table that the folder opens as.
        files.write(out.join("_schedule.csv"), schedule.schema(), iter::once(schedule))?;
        files.keep(out);
        Ok(())
    }
}

fn file_name(index: usize) -> String {
    format!("visit-{index:04}.parquet")
}

fn index_in(file_name: &str) -> Option<usize> {
    file_name.strip_prefix("visit-")?.strip_suffix(".parquet")?.parse().ok()
}

fn schedule(visits: &[Visit]) -> Result<RecordBatch> {
    let numbers = |of: fn(&Visit) -> f64| -> ArrayRef {
        Arc::new(Float64Array::from_iter_values(visits.iter().map(of)))
    };
    let keys = StringArray::from_iter_values(visits.iter().map(|visit| &visit.key));
    let files = StringArray::from_iter_values((0..visits.len()).map(file_name));
    let rows = UInt64Array::from_iter_values(visits.iter().map(|visit| visit.rows as u64));
    let schedule = RecordBatch::try_from_iter([
        ("key", Arc::new(keys) as ArrayRef),
        ("file", Arc::new(files)),
        ("send_offset_s", numbers(|visit| visit.send_offset.as_secs_f64())),
        ("field_ra_deg", numbers(|visit| visit.field.centre_deg().0)),
        ("field_dec_deg", numbers(|visit| visit.field.centre_deg().1)),
        ("field_radius_deg", numbers(|visit| visit.field.radius_deg())),
        ("rows", Arc::new(rows)),
    ]);
    schedule.map_err(Error::internal)
}
