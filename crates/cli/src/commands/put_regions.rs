//! `skyweave put-regions`: storing named regions in a set.

use std::collections::BTreeMap;
use std::path::Path;

use skyweave_client::NewRegion;
use skyweave_error::{Result, invalid};

use super::change::Options;
use crate::arguments::RegionOptions;
use crate::signals;

const EXAMPLES: &str = "\
A REGION is one of these, with angles in degrees:
  FILE                      a FITS file with a map of probability, flat or multi-order, or with a MOC
  cone:RA,DEC,RADIUS
  box:RA1,RA2,DEC1,DEC2
  polygon:RA,DEC,RA,DEC,...
  moc:TEXT                  as in 'moc:3/10-12 4/200'

Examples:
  skyweave put-regions watch S260814i=bayestar.multiorder.fits m31=cone:10.68,41.27,3 --store sky
  skyweave ingest alerts batch.parquet --within watch --store sky
  skyweave withdraw watch S260814i --store sky";

/// Store named regions in a set, for batches to be matched with. They replace any of the same names
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct PutRegions {
    /// The set, which is made if it is new
    set: String,
    /// The regions
    #[arg(value_name = "NAME=REGION", required = true)]
    regions: Vec<String>,
    /// A name for the change. Sending the same regions with the same key again changes nothing
    #[arg(long)]
    key: Option<String>,
    #[command(flatten)]
    options: Options,
}

impl PutRegions {
    pub(crate) fn run(self) -> Result<()> {
        let (Self { set, key, options, .. }, mut regions) = (&self, BTreeMap::new());
        for text in &self.regions {
            let (name, given) = text.split_once('=').ok_or_else(|| {
                invalid!("the region '{text:.80}' has no name; write it as NAME=REGION")
            })?;
            let plain = RegionOptions::of_text(given)
                .map_err(|error| error.within(format_args!("the region '{name:.80}'")))?;
            let region = plain.map_or(NewRegion::File(Path::new(given).into()), NewRegion::Plain);
            if regions.insert(name.to_owned(), region).is_some() {
                return Err(invalid!("two regions are called '{name:.80}'; name each once"));
            }
        }
        let (sky, watch) = (options.store.open_or_create()?, options.store.watch());
        // An interrupted call must live to say which key would settle it.
        signals::defer();
        let version = sky.put_regions(set, regions, key.clone(), watch.call())?;
        options.report(&format!("those regions are in '{set}' from version"), version)
    }
}
