//! Which columns of a file hold its ids and positions.

use skyweave_client::{ColumnNames, Icrs, PositionUnit, Stated};

#[derive(clap::Args)]
#[command(
    next_help_heading = "Columns of a file (found by their UCDs or usual names unless given)"
)]
pub(crate) struct ColumnOptions {
    /// The column of ids
    #[arg(long, value_name = "COLUMN")]
    id: Option<String>,
    /// The column of right ascension
    #[arg(long, value_name = "COLUMN")]
    ra: Option<String>,
    /// The column of declination
    #[arg(long, value_name = "COLUMN")]
    dec: Option<String>,
    /// The unit of the positions, whatever the file says: deg, hour (for RA only) or rad
    #[arg(long)]
    unit: Option<PositionUnit>,
    /// Give icrs if the positions are ICRS, though the file or their names say otherwise
    #[arg(long)]
    frame: Option<Icrs>,
}

impl ColumnOptions {
    pub(crate) fn is_given(&self) -> bool {
        self.id.is_some()
            || self.ra.is_some()
            || self.dec.is_some()
            || self.stated(Stated::default()).is_any()
    }

    /// This unit and frame, but for any that `own` has.
    pub(crate) fn stated(&self, own: Stated) -> Stated {
        Stated { unit: own.unit.or(self.unit), frame: own.frame.or(self.frame) }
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
