//! What `--at` takes: a version, or a time that stands for one.

use std::str::FromStr;

use skyweave_client::{Sky, Time, Version};
use skyweave_error::{Error, Result};

use crate::watch::Watch;

#[derive(Clone, Copy)]
pub(crate) enum At {
    Version(Version),
    Time(Time),
}

impl FromStr for At {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        text.parse()
            .map(|number| Self::Version(Version(number)))
            .or_else(|_| text.parse().map(Self::Time))
    }
}

impl At {
    pub(crate) fn version(self, sky: &Sky, watch: &Watch) -> Result<Version> {
        match self {
            Self::Version(version) => Ok(version),
            Self::Time(time) => sky.version_at(time, watch.call()),
        }
    }

    /// The same for an option that may not have been given.
    pub(crate) fn if_given(at: Option<Self>, sky: &Sky, watch: &Watch) -> Result<Option<Version>> {
        at.map(|at| at.version(sky, watch)).transpose()
    }
}
