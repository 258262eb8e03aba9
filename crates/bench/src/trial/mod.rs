//! What is timed on a quiet cluster, between nights: the stored join, and queries of fields.

mod fields;
mod join;

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::fields::Fields;
pub use self::join::Join;
use crate::{Checked, Survey};

/// The record of one such measurement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trial {
    /// The sky.
    pub survey: Survey,
    /// When it began, as a Unix time.
    pub start: Duration,
    /// Its figures and claims.
    pub measured: Measured,
    /// What the check found, once it has been made.
    pub checked: Option<Checked>,
}

/// What a trial was of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Measured {
    /// Optical with infrared, saved.
    Join(Box<Join>),
    /// Optical with infrared, in one field after another.
    Fields(Fields),
}

impl Trial {
    /// Whether it was checked, and found right.
    pub fn is_success(&self) -> bool {
        self.checked.as_ref().is_some_and(|checked| checked.mistakes.is_empty())
    }
}

impl fmt::Display for Trial {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "on {} from {:.3}, ", self.survey.key(), self.start.as_secs_f64())?;
        let scope = match &self.measured {
            Measured::Join(join) => writeln!(out, "{join}").map(|()| join.scope())?,
            Measured::Fields(fields) => writeln!(out, "{fields}").map(|()| fields.scope())?,
        };
        let Some(Checked { mistakes, borderline, .. }) = &self.checked else {
            return write!(out, "NOT CHECKED: give the record to bench check, for {scope}");
        };
        let wrong = mistakes.len();
        write!(
            out,
            "checked against the reference: {scope}; {borderline} borderline, {wrong} wrong"
        )?;
        mistakes.first().map_or(Ok(()), |first| write!(out, "\nfirst mistake: {first}"))
    }
}
