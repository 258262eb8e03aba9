//! Which columns of a file hold its ids and positions.

use std::path::Path;

use skyweave_client::{
    Call, ColumnNames, DeclaredMotion, Icrs, Input, Opening, PositionUnit, Stated, Table,
    on_own_thread,
};
use skyweave_error::Result;

use super::ReadingOptions;
use super::astrometry::AstrometryOptions;
use crate::terminal;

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
    #[command(flatten)]
    astrometry: AstrometryOptions,
    #[command(flatten)]
    pub(crate) reading: ReadingOptions,
    // This lets a file with a few bad rows be used as it is. It is off because rows would be left
    // out unasked. Turn it on once you know why they have no position. See journal/0182-rows-with-no-position.md.
    /// Leave out the rows that have no valid position, and say how many they are
    #[arg(long)]
    skip_invalid: bool,
}

impl ColumnOptions {
    pub(crate) fn is_given(&self) -> bool {
        self.id.is_some()
            || self.ra.is_some()
            || self.dec.is_some()
            || self.astrometry.is_given()
            || self.stated(Stated::default()).is_any()
            || self.reading.with(Opening::default()) != Opening::default()
    }

    /// `table` with its position in degrees, and the number of rows that were left out for having none.
    pub(crate) fn input(
        &self,
        (path, table): (&Path, Table),
        (names, stated): (ColumnNames, Stated),
        is_matched: bool,
        call: Call,
    ) -> Result<(Input, u64)> {
        let skips = self.skip_invalid;
        let (input, skipped) = on_own_thread("positions", call, move || {
            let (table, names) = table.with_plain_roles(names, stated.unit, skips)?;
            let input = Input::stated(table, names, stated)?;
            match (skips, is_matched) {
                (true, _) => input.without_invalid_rows(is_matched),
                (false, true) if !input.is_distant() => Ok((input.with_sound_ids()?, 0)),
                (false, _) => Ok((input, 0)),
            }
        })?;
        if skips {
            let (path, rows) = (path.display(), terminal::rows(skipped));
            terminal::note(format_args!("{path}: skipped {rows} with no valid position"));
        }
        Ok((input, skipped))
    }

    /// This unit and frame, but for any that `own` has.
    pub(crate) fn stated(&self, own: Stated) -> Stated {
        Stated { unit: own.unit.or(self.unit), frame: own.frame.or(self.frame) }
    }

    /// These names, but for any of id, RA and declination that `own` has.
    pub(crate) fn names(&self, own: [&Option<String>; 3]) -> Result<ColumnNames> {
        let [id, ra, dec] = own.map(Option::clone);
        let mut motion = DeclaredMotion::default();
        self.astrometry.add_to(&mut motion)?;
        Ok(ColumnNames {
            id: id.or_else(|| self.id.clone()),
            ra: ra.or_else(|| self.ra.clone()),
            dec: dec.or_else(|| self.dec.clone()),
            motion,
        })
    }
}
