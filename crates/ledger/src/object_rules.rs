//! What a sender asks of an association, and what a catalog remembers of that.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skyweave_error::{Result, invalid};
use skyweave_sky::Radius;

/// Where an object is, once it has several detections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Placing {
    /// Where it was founded.
    #[default]
    First,
    /// At the mean of its detections.
    Mean,
}

impl std::str::FromStr for Placing {
    type Err = skyweave_error::Error;

    fn from_str(word: &str) -> Result<Self> {
        match word {
            "first" => Ok(Self::First),
            "mean" => Ok(Self::Mean),
            _ => Err(invalid!("position is '{word:.40}'; give 'mean' or 'first'")),
        }
    }
}

/// The settings that a catalog keeps from its first association. The default is what a plain radius means.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ObjectRules {
    /// Where its objects are.
    pub position: Placing,
    /// The column from which a new object takes its id. With none, the store gives ids.
    pub new_id: Option<String>,
    /// The column from which objects take their first and last times.
    pub time: Option<String>,
}

impl ObjectRules {
    /// Succeeds if a batch for the catalog `name`, which keeps these, may ask for the `given` ones.
    pub(crate) fn check_same(&self, given: &Self, name: &str) -> Result<()> {
        if self == given {
            return Ok(());
        }
        Err(invalid!(
            "catalog '{name}' keeps the settings of its first association ({self}), and this batch has others ({given}); give the same, or use a new catalog"
        ))
    }
}

impl std::fmt::Display for ObjectRules {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let position = if self.position == Placing::Mean { "mean" } else { "first" };
        write!(out, "position='{position}'")?;
        for (argument, column) in [("new_id", &self.new_id), ("time", &self.time)] {
            match column {
                Some(column) => write!(out, ", {argument}='{column}'")?,
                None => write!(out, ", no {argument}")?,
            }
        }
        Ok(())
    }
}

/// What a batch may ask of an association besides a radius. If a catalog's first association has
/// these, its objects are *tallied*: they have the columns `detections`, `first_time` and `last_time`.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ObjectOptions {
    /// These must be the same for all the batches of a catalog.
    pub rules: Arc<ObjectRules>,
    /// A condition in SQL. Only a detection that meets it may found an object.
    pub found_where: Option<String>,
}

/// How the rows of a batch are to get their objects.
#[derive(Clone, Debug, PartialEq)]
pub struct Association {
    /// Each row joins an object within this radius, or else founds one.
    pub radius: Radius,
    /// None for a plain radius.
    pub options: Option<Arc<ObjectOptions>>,
}

impl Association {
    /// The settings that its catalog is to keep, unless it is a plain radius.
    pub fn rules(&self) -> Option<&Arc<ObjectRules>> {
        self.options.as_ref().map(|options| &options.rules)
    }
}

impl From<Radius> for Association {
    fn from(radius: Radius) -> Self {
        Self { radius, options: None }
    }
}
