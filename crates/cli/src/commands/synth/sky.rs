//! `skyweave synth sky`: the optical and infrared catalogs.

use rayon::prelude::*;
use skyweave_client::Part;
use skyweave_error::Result;
use skyweave_synth::Catalog;

use super::SkyOptions;
use super::files::Files;
use super::leftovers::refuse_leftovers;
use crate::arguments::values;

const ROWS_PER_FILE: u64 = 2_000_000;

const EXAMPLES: &str = "\
Examples:
  skyweave synth sky data --scale 0.01 --seed 7
  skyweave synth sky bulge --scale 1 --cone 266.4,-28.9,0.5";

/// Write two catalogs as Parquet files, in OUT/optical and OUT/infrared
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct SynthSky {
    #[command(flatten)]
    options: SkyOptions,
    /// Only part I, from 0, of N. All the parts may share one folder
    #[arg(long, value_name = "I/N", value_parser = values::part, default_value = "0/1")]
    part: Part,
}

impl SynthSky {
    pub(super) fn run(self) -> Result<()> {
        let (sky, SkyOptions { out, cone, .. }) = (self.options.sky()?, &self.options);
        let select =
            |catalog| cone.map_or_else(|| sky.whole(catalog), |cone| sky.patch(catalog, cone));
        let catalogs =
            [("optical", select(Catalog::Optical)), ("infrared", select(Catalog::Infrared))];
        let (mut planned, mut expected_rows) = (Vec::new(), 0);
        for (name, selection) in &catalogs {
            let rows = selection.candidates() / u64::from(self.part.count);
            expected_rows += rows;
            // Every part has as many files, so each can number its own among all of them.
            let own = rows.div_ceil(ROWS_PER_FILE).max(1) as u32;
            let (first, count) = (self.part.index * own, self.part.count * own);
            let (folder, ending) = (out.join(name), format!("-of-{count:05}.parquet"));
            let is_cut_otherwise =
                |name: &str| name.starts_with("part-") && !name.ends_with(&ending);
            refuse_leftovers(&folder, "sky", is_cut_otherwise)?;
            planned.extend((first..first + own).map(|index| {
                (folder.join(format!("part-{index:05}{ending}")), selection, index, count)
            }));
        }
        let files = Files::new(expected_rows);
        planned.into_par_iter().with_max_len(1).try_for_each(
            |(path, selection, index, count)| files.write_rows(path, selection.part(index, count)?),
        )?;
        files.keep(out);
        Ok(())
    }
}
