//! Which columns of a file hold its ids and positions.

use skyweave_client::ColumnNames;

#[derive(clap::Args)]
#[command(next_help_heading = "Columns of a file (found by their usual names unless given)")]
pub(crate) struct ColumnOptions {
    /// The column of ids
    #[arg(long, value_name = "COLUMN")]
    id: Option<String>,
    /// The column of right ascension, in degrees
    #[arg(long, value_name = "COLUMN")]
    ra: Option<String>,
    /// The column of declination, in degrees
    #[arg(long, value_name = "COLUMN")]
    dec: Option<String>,
}

impl ColumnOptions {
    pub(crate) fn is_given(&self) -> bool {
        self.id.is_some() || self.ra.is_some() || self.dec.is_some()
    }

    /// These names, but for any of id, RA and declination that `own` has.
    pub(crate) fn names(&self, own: [&Option<String>; 3]) -> ColumnNames {
        let [id, ra, dec] = own.map(Option::clone);
        ColumnNames {
            id: id.or_else(|| self.id.clone()),
            ra: ra.or_else(|| self.ra.clone()),
            dec: dec.or_else(|| self.dec.clone()),
        }
    }
}
