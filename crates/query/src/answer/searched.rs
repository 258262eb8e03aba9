//! The rows that units search. A few left rows get the blocks near them, and otherwise a slice is
//! opened and filtered once for all the units that search alike.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;

use skyweave_error::Result;
use skyweave_sky::{Angle, Points};

use super::blocks::Choice;
use super::run::{Run, once};
use crate::{Segments, Side, Slice, Task};

/// Some slices of one side. Each is loaded when it is first wanted.
pub(super) struct Searched<'a> {
    task: &'a Task,
    side: Side,
    pub(super) slices: &'a [Slice],
    segments: &'a dyn Segments,
    opened: Vec<Opened<'a>>,
}

#[derive(Default)]
struct Opened<'a> {
    choice: OnceCell<Option<Choice>>,
    /// How many blocks units have asked for so far. Once those are many, they all share one run.
    blocks_asked_for: Cell<usize>,
    shared: OnceCell<Rc<Run<'a>>>,
}

impl<'a> Searched<'a> {
    pub(super) fn new(
        task: &'a Task,
        side: Side,
        slices: &'a [Slice],
        segments: &'a dyn Segments,
    ) -> Self {
        let opened = slices.iter().map(|_| Opened::default()).collect();
        Self { task, side, slices, segments, opened }
    }

    /// A run with all the rows of the slice with this `number` that are within `radius` of `probing`.
    pub(super) fn run_near(
        &self,
        number: usize,
        probing: Points<'_>,
        radius: Angle,
    ) -> Result<Rc<Run<'a>>> {
        let Self { task, side, segments, slices, .. } = *self;
        let slice = &slices[number];
        let Opened { choice, blocks_asked_for, shared } = &self.opened[number];
        let choice = once(choice, || Choice::of(task, side, slice, segments))?.as_ref();
        let load = |blocks| Run::load(task, side, slice, segments, blocks).map(Rc::new);
        let near = |choice: &Choice| match slice.widening() {
            Some(widening) => choice.in_reach(probing, widening),
            None if task.binding().has_no_radius() => None,
            None => choice.near(probing, radius),
        };
        if let Some(choice) = choice.filter(|_| shared.get().is_none())
            && let Some(blocks) = near(choice)
        {
            blocks_asked_for.set(blocks_asked_for.get() + blocks.0.len());
            if choice.are_few(blocks_asked_for.get()) {
                return load(Some(blocks));
            }
        }
        once(shared, || load(choice.and_then(Choice::blocks))).cloned()
    }

    pub(super) fn runs_near(&self, probing: Points<'_>, radius: Angle) -> Result<Vec<Rc<Run<'a>>>> {
        (0..self.slices.len()).map(|number| self.run_near(number, probing, radius)).collect()
    }
}
