//! What is measured: a store or a cluster, and the synthetic sky that it is to hold.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use skyweave_client::{Call, CatalogSummary, Receipt, Sky};
use skyweave_error::{Error, Result};
use skyweave_synth::{self as synth, Catalog, Cone, Night, Selection};

pub(crate) const DETECTIONS: &str = "detections";
pub(crate) const CATALOGS: [Catalog; 2] = [Catalog::Optical, Catalog::Infrared];
pub(crate) const VISIT_RADIUS_ARCSEC: f64 = 1.0;

pub(crate) fn name(catalog: Catalog) -> &'static str {
    match catalog {
        Catalog::Optical => "optical",
        Catalog::Infrared => "infrared",
    }
}

/// A synthetic sky, and the size of the nights that observe it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Survey {
    /// Which sky.
    pub seed: u64,
    /// Its density, where 1 is 2 billion optical rows.
    pub scale: f64,
    /// Only this part of it.
    #[serde(with = "degrees")]
    pub patch: Option<Cone>,
    /// How many visits a night has.
    pub visit_count: u32,
    /// Their size, where 1 is 40,000 rows on average.
    pub detection_scale: f64,
}

/// A patch as its RA, declination and radius.
mod degrees {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use skyweave_synth::Cone;

    pub(super) fn serialize<S: Serializer>(patch: &Option<Cone>, to: S) -> Result<S::Ok, S::Error> {
        patch.map(|it| (it.centre_deg().0, it.centre_deg().1, it.radius_deg())).serialize(to)
    }

    pub(super) fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Option<Cone>, D::Error> {
        let cone = |(ra, dec, radius)| Cone::new(ra, dec, radius).map_err(D::Error::custom);
        Option::deserialize(from)?.map(cone).transpose()
    }
}

impl Survey {
    pub(crate) fn sky(&self) -> Result<synth::Sky> {
        synth::Sky::new(self.seed, self.scale)
    }

    /// The rows of a catalog that are loaded.
    pub(crate) fn selection(&self, catalog: Catalog) -> Result<Selection> {
        let sky = self.sky()?;
        Ok(self.patch.map_or_else(|| sky.whole(catalog), |cone| sky.patch(catalog, cone)))
    }

    pub(crate) fn night(&self, number: u16) -> Result<Night> {
        let Self { visit_count, detection_scale, patch, .. } = *self;
        Ok(Night { visit_count, detection_scale, patch, ..Night::new(self.sky()?, number) })
    }

    /// The key of both catalogs' bulk loads, by which a store tells which sky it holds.
    pub(crate) fn key(&self) -> String {
        let patch = self.patch.map(|cone| {
            let (ra_deg, dec_deg) = cone.centre_deg();
            format!("-cone-{ra_deg},{dec_deg},{}", cone.radius_deg())
        });
        format!("seed-{}-scale-{}{}", self.seed, self.scale, patch.unwrap_or_default())
    }
}

/// A store or a cluster under test.
pub struct Bench {
    /// The way to it.
    pub sky: Sky,
    /// The astronomers' own ways to it, which take turns. If there are none, they use that one.
    pub astronomers: Vec<Sky>,
    /// What it holds, or is to hold.
    pub survey: Survey,
    /// A visit or a query that takes longer than this has failed. A bulk load has no limit.
    pub timeout: Duration,
}

impl Bench {
    pub(crate) fn call(&self) -> Call {
        Call::default().within(Some(self.timeout))
    }

    pub(crate) fn receipt(&self, catalog: &str, key: &str) -> Result<Option<Receipt>> {
        match self.sky.receipt(catalog, key, self.call()) {
            Err(Error::NotFound(_)) => Ok(None),
            receipt => receipt,
        }
    }

    /// How many rows a catalog has, if it exists.
    pub(crate) fn rows_in(&self, catalog: &str) -> Result<Option<u64>> {
        Ok(self.summary(catalog)?.map(|summary| summary.rows))
    }

    pub(crate) fn summary(&self, catalog: &str) -> Result<Option<CatalogSummary>> {
        Ok(self.sky.catalogs(self.call())?.into_iter().find(|summary| summary.name == catalog))
    }
}
