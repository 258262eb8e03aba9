//! What must be true of a saved join, and of the fields that were timed alone.

use std::collections::BTreeMap;

use skyweave_error::{Result, invalid};
use skyweave_synth::{Catalog, Cone};

use super::Docket;
use super::sweep::{Left, Wanted};
use crate::Survey;
use crate::astronomers::{FIELD_CONE_DEG, FIELD_RADIUS_ARCSEC};
use crate::digest::Claim;
use crate::trial::{Fields, Join, Measured, Trial};

impl Docket {
    pub(super) fn enter_trial(&mut self, trial: &Trial) -> Result<()> {
        match &trial.measured {
            Measured::Join(join) => self.enter_join(join, &trial.survey),
            Measured::Fields(fields) => self.enter_fields(fields),
        }
    }

    fn enter_join(&mut self, join: &Join, survey: &Survey) -> Result<()> {
        let unread = join.read_back.as_ref().err();
        self.open(Vec::from_iter(unread.map(|why| format!("the table was not read back: {why}"))));
        let Ok(read) = &join.read_back else { return Ok(()) };
        self.add(
            "the whole table".into(),
            &[Claim::Count(join.pairs), read.count],
            Wanted::whole_join()?,
        );
        let optical = survey.selection(Catalog::Optical)?;
        let tiles: BTreeMap<_, _> = optical.outlines().map(|tile| (tile.first_id, tile)).collect();
        for (&first_id, (reason, digest)) in &read.samples {
            let unknown = || invalid!("no tile has the ids from {first_id}; time the join anew");
            let (left, tile) =
                (vec![Left::Tile(first_id)], tiles.get(&first_id).ok_or_else(unknown)?);
            self.add(
                format!(
                    "the tile {reason} from RA {}, Dec {}",
                    tile.ra_deg.start, tile.dec_deg.start
                ),
                &[Claim::Rows(*digest)],
                Wanted { left, field: tile.surroundings, ..Wanted::whole_join()? },
            );
        }
        Ok(())
    }

    fn enter_fields(&mut self, Fields(fields): &Fields) -> Result<()> {
        self.open(Vec::new());
        for field in fields {
            let (ra_deg, dec_deg) = field.centre_deg;
            let claims =
                field.digest.map(Claim::Rows).into_iter().chain([Claim::Count(field.pairs)]);
            let wanted = Wanted {
                left: vec![Left::Optical],
                field: Cone::new(ra_deg, dec_deg, FIELD_CONE_DEG)?,
                is_cut_to_field: true,
                join: Some((Catalog::Infrared, FIELD_RADIUS_ARCSEC)),
            };
            let subject = format!("the field at RA {ra_deg}, Dec {dec_deg} ({})", field.name);
            self.add(subject, &Vec::from_iter(claims), wanted);
        }
        Ok(())
    }
}
