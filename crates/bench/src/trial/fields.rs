//! Queries of fields, one at a time: the famous ones, the galactic centre, and some at random.

use std::time::{Duration, Instant};
use std::{fmt, thread};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use skyweave_client::Query;
use skyweave_error::Result;
use skyweave_synth::Cone;

use super::{Measured, Trial};
use crate::astronomers::{FAMOUS_FIELDS, FIELD_CONE_DEG, FIELD_RADIUS_ARCSEC, region_of};
use crate::bench::Bench;
use crate::crowd::optical_with_infrared;
use crate::digest::Digest;
use crate::play::unix_time;
use crate::report::MOST_PAIRS_JUDGED_BY_WAIT;
use crate::sender::since_ms;
use crate::waits::Waits;

const GALACTIC_CENTRE: (&str, (f64, f64)) = ("the galactic centre", (266.4, -28.9));
const AT_RANDOM: &str = "at random";

/// A download that is broken off leaves work under way, which should not slow the next query.
const PAUSE_AFTER_BREAKING_OFF: Duration = Duration::from_millis(500);

/// The figures and claims of some fields.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fields(pub(crate) Vec<Field>);

/// A field is downloaded, and then counted by a query of its own. Both are timed from the asking.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Field {
    pub(crate) name: String,
    pub(crate) centre_deg: (f64, f64),
    first_rows_ms: f64,
    download_ms: f64,
    pairs_read: u64,
    /// None if the download was broken off.
    pub(crate) digest: Option<Digest>,
    count_ms: f64,
    pub(crate) pairs: u64,
}

impl Bench {
    /// Times the named fields and so many others. A download stops once it has over `most_pairs`.
    pub fn time_fields(&self, at_random: usize, most_pairs: u64) -> Result<Trial> {
        let start = unix_time();
        let mut draws = ChaCha8Rng::seed_from_u64(start.as_secs());
        let anywhere = std::iter::repeat_with(|| {
            let dec_deg = f64::asin(draws.random_range(-1.0..1.0)).to_degrees();
            (AT_RANDOM, (draws.random_range(0.0..360.0), dec_deg))
        });
        let all =
            FAMOUS_FIELDS.into_iter().chain([GALACTIC_CENTRE]).chain(anywhere.take(at_random));
        let fields = all.map(|(name, centre_deg)| self.time_field(name, centre_deg, most_pairs));
        let measured = Measured::Fields(Fields(fields.collect::<Result<_>>()?));
        Ok(Trial { survey: self.survey, start, measured, checked: None })
    }

    fn time_field(&self, name: &str, centre_deg: (f64, f64), most_pairs: u64) -> Result<Field> {
        let region = Some(region_of(Cone::new(centre_deg.0, centre_deg.1, FIELD_CONE_DEG)?)?);
        let query = Query { region, ..optical_with_infrared(FIELD_RADIUS_ARCSEC)? };
        let ask = || self.sky.query(query.clone(), Vec::new(), self.call());

        let (began, mut batches, mut pairs_read) = (Instant::now(), Vec::new(), 0);
        let mut first_rows_ms = None;
        for batch in ask()?.rows(self.call()) {
            first_rows_ms.get_or_insert_with(|| since_ms(began));
            pairs_read += batches.push_mut(batch?).num_rows() as u64;
            if pairs_read > most_pairs {
                break;
            }
        }
        let download_ms = since_ms(began);
        let digest = (pairs_read <= most_pairs).then(|| Digest::of_pairs(&batches)).transpose()?;
        if digest.is_none() {
            thread::sleep(PAUSE_AFTER_BREAKING_OFF);
        }

        let began = Instant::now();
        let pairs = ask()?.count(self.call())?;
        Ok(Field {
            count_ms: since_ms(began),
            name: name.into(),
            centre_deg,
            first_rows_ms: first_rows_ms.unwrap_or(download_ms),
            download_ms,
            pairs_read,
            digest,
            pairs,
        })
    }
}

impl Field {
    fn million_pairs_per_second(&self) -> f64 {
        self.pairs_read as f64 / self.download_ms / 1e3
    }
}

impl Fields {
    /// What a check of them covers.
    pub(super) fn scope(&self) -> String {
        let whole = self.0.iter().filter_map(|field| field.digest);
        format!(
            "all {} counts, and the ids and separations of the {} downloads that were not broken \
             off ({} pairs)",
            self.0.len(),
            whole.clone().count(),
            whole.map(|digest| digest.rows).sum::<u64>()
        )
    }
}

impl fmt::Display for Fields {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "all pairs at 2\" within 5 degrees, one query at a time")?;
        for field in self.0.iter().filter(|field| field.name != AT_RANDOM) {
            let Field { name, pairs, count_ms, first_rows_ms, pairs_read, download_ms, .. } = field;
            writeln!(
                out,
                "  {name}: {pairs} pairs counted in {count_ms:.0} ms; first rows in \
                 {first_rows_ms:.0}, {pairs_read} read in {download_ms:.0} ({:.2}M/s)",
                field.million_pairs_per_second()
            )?;
        }
        let of = |fields: &[&Field], figure: fn(&Field) -> f64| {
            Waits::new(fields.iter().map(|field| Some(figure(field))))
        };
        let (small, large): (Vec<_>, Vec<_>) =
            self.0.iter().partition(|field| field.pairs <= MOST_PAIRS_JUDGED_BY_WAIT);
        let all: Vec<_> = self.0.iter().collect();
        writeln!(out, "first rows: {}", of(&all, |field| field.first_rows_ms))?;
        writeln!(out, "counts: {}", of(&all, |field| field.count_ms))?;
        write!(out, "downloads of up to 1M pairs: {}", of(&small, |field| field.download_ms))?;
        if large.is_empty() {
            return Ok(());
        }
        let rates = of(&large, Field::million_pairs_per_second);
        let [least, median] = [0, 50].map(|percent| rates.percentile(percent));
        write!(out, "\nlarger ones: {}, p50 {median:.2}M pairs/s, least {least:.2}M", large.len())
    }
}
