//! What a grouping asks: all that decides which rows are in one group.

use skyweave_client::{Answer, AtEpoch, Grouping, Question, Radius, Sky};
use skyweave_error::Result;

use super::{At, StoreOptions, values};
use crate::watch::Watch;

#[derive(clap::Args)]
pub(crate) struct GroupingOptions {
    /// The catalogs. Pairs inside one of them count too
    #[arg(required = true)]
    pub(crate) catalogs: Vec<String>,
    /// The greatest separation of a pair, in arcseconds or with a unit: 500mas, 2arcmin, 0.1deg
    #[arg(short, long, value_parser = values::radius, allow_hyphen_values = true)]
    pub(crate) radius: Radius,
    /// Move the rows by their proper motions to this Julian year
    #[arg(long, value_name = "YEAR")]
    pub(crate) at_epoch: Option<AtEpoch>,
    /// Ask the store as it was at this version, or at a time such as 2027-01-10T06:30, which is UTC unless it has a zone
    #[arg(long, value_name = "VERSION|TIME")]
    at: Option<At>,
    #[command(flatten)]
    pub(crate) store: StoreOptions,
}

impl GroupingOptions {
    pub(crate) fn ask(&self, sky: &Sky, watch: &Watch) -> Result<Answer> {
        let &Self { ref catalogs, radius, at_epoch, at, .. } = self;
        let grouping = Grouping {
            catalogs: catalogs.clone(),
            radius,
            at_epoch,
            at: At::if_given(at, sky, watch)?,
        };
        sky.query(Question::Groups(grouping), Vec::new(), watch.call())
    }
}
