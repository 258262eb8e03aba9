//! What a match asks: all that decides which pairs are in its answer.

use std::num::NonZeroU16;

use skyweave_client::{
    Answer, AtEpoch, Condition, Find, Join, Keep, OwnRadii, Prior, Query, Radius, Side,
    Uncertainty, Within,
};
use skyweave_error::{Error, Result, invalid};
use skyweave_formats::Format;

use super::sides::{SideOptions, Sides};
use super::{OutputOptions, RegionOptions, StoreOptions, values};
use crate::arguments::At;
use crate::watch::Watch;

#[derive(clap::Args)]
pub(crate) struct QuestionOptions {
    /// The greatest separation, in arcseconds or with a unit: 500mas, 2arcmin, 0.1deg. Or a column
    /// of RIGHT that gives each row its own. Only --sigma and --find nearest can do without one
    #[arg(short, long, value_parser = values::limit, allow_hyphen_values = true)]
    radius: Option<values::Limit>,
    /// RIGHT is a set of regions: pair each row with those that hold it. A map of probability holds
    /// the places up to this credible level [default: 0.9]
    #[arg(long, value_name = "LEVEL", num_args = 0..=1, require_equals = true)]
    #[arg(conflicts_with_all = ["radius", "sigma"])]
    within: Option<Option<f64>>,
    /// Keep the pairs that are within so many standard deviations, by the errors of both rows
    #[arg(long, value_name = "K", allow_hyphen_values = true)]
    sigma: Option<f64>,
    /// Give each pair a probability, if this share of the left rows have a counterpart on the right
    #[arg(long, value_name = "SHARE", allow_hyphen_values = true)]
    completeness: Option<f64>,
    /// The right rows per square degree, for that [default: measured around each left row]
    #[arg(long, value_name = "ROWS", requires = "completeness", allow_hyphen_values = true)]
    density: Option<f64>,
    /// The order of the HEALPix pixels in which the density is measured
    #[arg(long, value_name = "ORDER", requires = "completeness", default_value_t = Prior::USUAL_ORDER)]
    density_order: u8,
    /// Which of a left row's partners count [default: all, or nearest with -k]
    #[arg(long)]
    find: Option<FindChoice>,
    /// How many of the nearest [default: 1]
    #[arg(short, long)]
    k: Option<NonZeroU16>,
    /// What the nearest are ranked by. 'scaled' is the separation over a column that is the radius
    #[arg(long, default_value = "separation")]
    by: ByChoice,
    /// Which left rows appear. With 'left', a self-match has each pair both ways round. 'both'
    /// also adds the right rows that have no partner
    #[arg(long, default_value = "matched")]
    keep: KeepChoice,
    /// Move the rows by their proper motions to this Julian year, or to the 'left' or 'right' row's epoch
    #[arg(long, value_name = "YEAR")]
    pub(crate) at_epoch: Option<AtEpoch>,
    /// Filter each side that has these columns before matching, as in 'mag < 20', or test each
    /// pair, as in 'left.mag - right.mag < 2'
    #[arg(long = "where", value_name = "SQL", allow_hyphen_values = true)]
    either_where: Vec<String>,
    /// Filter LEFT before matching
    #[arg(long, value_name = "SQL", allow_hyphen_values = true)]
    left_where: Vec<String>,
    /// Filter RIGHT before matching
    #[arg(long, value_name = "SQL", allow_hyphen_values = true)]
    right_where: Vec<String>,
    /// Ask the store as it was at this version, or at a time such as 2027-01-10T06:30, which is UTC unless it has a zone
    #[arg(long, value_name = "VERSION|TIME")]
    at: Option<At>,
    #[command(flatten)]
    sides: SideOptions,
    #[command(flatten)]
    pub(crate) region: RegionOptions,
    #[command(flatten)]
    pub(crate) store: StoreOptions,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub(super) enum FindChoice {
    All,
    Nearest,
    Mutual,
    Best,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub(super) enum KeepChoice {
    Matched,
    Left,
    Unmatched,
    Both,
}

#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum)]
pub(super) enum ByChoice {
    #[default]
    Separation,
    Scaled,
}

impl ByChoice {
    pub(super) fn with_column(self, column: Option<String>) -> Result<Option<OwnRadii>> {
        let is_scaled = self == Self::Scaled;
        if is_scaled && column.is_none() {
            return Err(invalid!(
                "--by scaled needs a column as the radius; name one, or leave --by out"
            ));
        }
        Ok(column.map(|column| OwnRadii { column, is_scaled }))
    }
}

impl FindChoice {
    pub(super) fn with_k(find: Option<Self>, k: Option<NonZeroU16>) -> Result<Find> {
        match (find, k) {
            (None | Some(Self::All), None) => Ok(Find::All),
            (Some(Self::Best), None) => Ok(Find::Best),
            (Some(Self::Mutual), None) => Ok(Find::Mutual),
            (None | Some(Self::Nearest), k) => Ok(Find::Nearest(k.unwrap_or(NonZeroU16::MIN))),
            _ => Err(invalid!("-k counts nearest partners; use --find nearest, or leave -k out")),
        }
    }
}

impl From<KeepChoice> for Keep {
    fn from(keep: KeepChoice) -> Self {
        match keep {
            KeepChoice::Matched => Self::Matched,
            KeepChoice::Left => Self::Left,
            KeepChoice::Unmatched => Self::Unmatched,
            KeepChoice::Both => Self::Both,
        }
    }
}

/// A match that has been checked and pinned to a version, but not yet computed.
pub(crate) struct Asked {
    pub(crate) answer: Answer,
    pub(crate) join: Join,
    pub(crate) sides: Sides,
}

impl QuestionOptions {
    /// Asks for the pairs with these extra `columns`, to go to `output`.
    pub(crate) fn ask(
        &self,
        columns: Vec<String>,
        output: &OutputOptions,
        watch: &Watch,
    ) -> Result<Asked> {
        // These fail in no time, whereas opening a CSV file reads all of it.
        let (find, region) = (FindChoice::with_k(self.find, self.k)?, self.region.for_engine()?);
        let within =
            self.within.map(|level| level.map_or_else(Within::default, |level| Within { level }));
        let unlimited =
            (matches!(find, Find::Nearest(_)) || self.sigma.is_some() || within.is_some())
                .then_some(Radius::UNLIMITED);
        let radius = self.radius.as_ref().map(|it| it.radius).or(unlimited).ok_or_else(|| {
            invalid!("the match has no radius; give --radius or --sigma, or --find nearest for any distance")
        })?;
        let own_radii = self.by.with_column(self.radius.clone().and_then(|it| it.column))?;
        output.file().map(Format::of).transpose()?;

        let sides = self.sides.open(&self.store, output, watch)?;
        let [left, right] = sides.sources.clone();
        let keep = self.keep.into();
        let join = Join { right, radius, find, keep };
        let (conditions, at) = (self.conditions(), At::if_given(self.at, &sides.sky, watch)?);
        let query = Query {
            join: Some(join.clone()),
            at_epoch: self.at_epoch,
            uncertainty: self.uncertainty(),
            region,
            columns,
            conditions,
            at,
            own_radii,
            within,
            ..Query::search(left)
        };
        let uploads = sides.files.iter().map(|file| file.input.clone()).collect();
        Ok(Asked { answer: sides.sky.query(query, uploads, watch.call())?, join, sides })
    }

    pub(crate) fn uncertainty(&self) -> Uncertainty {
        let &Self { sigma, completeness, density, density_order: order, .. } = self;
        Uncertainty {
            sigma,
            prior: completeness.map(|completeness| Prior { completeness, density, order }),
        }
    }

    pub(crate) fn has_limit(&self) -> bool {
        self.radius.as_ref().map_or(self.sigma.is_some(), |it| it.column.is_none())
    }

    pub(crate) fn conditions(&self) -> Vec<Condition> {
        let given = [
            (None, &self.either_where),
            (Some(Side::Left), &self.left_where),
            (Some(Side::Right), &self.right_where),
        ];
        let conditions = given.into_iter().flat_map(|(side, terms)| {
            terms.iter().map(move |sql| Condition { sql: sql.clone(), side })
        });
        conditions.collect()
    }
}

impl Asked {
    /// Names the file that an error of the answer is about, if it is about one.
    pub(crate) fn blame(&self, error: Error) -> Error {
        self.sides.files.iter().fold(error, |error, file| file.blame(error))
    }
}
