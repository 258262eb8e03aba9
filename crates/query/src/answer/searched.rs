//! The rows that units search, which are opened and filtered once for all that search alike.

use std::cell::OnceCell;

use skyweave_error::Result;

use super::run::{Run, once};
use crate::{Segments, Side, Slice, Task};

/// Some slices of one side. Each is loaded when it is first wanted.
pub(super) struct Searched<'a> {
    task: &'a Task,
    side: Side,
    pub(super) slices: &'a [Slice],
    segments: &'a dyn Segments,
    runs: Vec<OnceCell<Run<'a>>>,
}

impl<'a> Searched<'a> {
    pub(super) fn new(
        task: &'a Task,
        side: Side,
        slices: &'a [Slice],
        segments: &'a dyn Segments,
    ) -> Self {
        Self {
            task,
            side,
            slices,
            segments,
            runs: slices.iter().map(|_| OnceCell::new()).collect(),
        }
    }

    /// The run of the slice with this `number`.
    pub(super) fn run(&self, number: usize) -> Result<&Run<'a>> {
        once(&self.runs[number], || {
            Run::load(self.task, self.side, &self.slices[number], self.segments)
        })
    }

    pub(super) fn runs(&self) -> Result<Vec<&Run<'a>>> {
        (0..self.runs.len()).map(|number| self.run(number)).collect()
    }
}
