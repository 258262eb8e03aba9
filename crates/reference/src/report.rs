//! The verdict on a claimed answer.

use std::fmt;

use crate::check::Claim;

const EXAMPLES: usize = 5;

/// What was wrong with a claimed answer, if anything.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Report {
    /// How many rows were claimed.
    pub rows: usize,
    /// How many rows rounding could put in or leave out. They are not mistakes.
    pub borderline: usize,
    /// True rows that were not claimed.
    pub missing: Mistakes,
    /// Claimed rows that are not true.
    pub extra: Mistakes,
    /// True rows that were claimed too often.
    pub repeated: Mistakes,
    /// Claimed rows with the right ids and the wrong separation.
    pub wrong_separations: Mistakes,
    /// Claimed rows with the right ids and the wrong `sep_sigma` or probability.
    pub wrong_scores: Mistakes,
}

/// The mistakes of one kind.
#[derive(Clone, Debug, PartialEq)]
pub struct Mistakes<T = Claim> {
    /// How many there were.
    pub count: usize,
    /// The first few.
    pub examples: Vec<T>,
}

impl Report {
    /// Whether there were no mistakes.
    pub fn is_correct(&self) -> bool {
        self.kinds().iter().all(|(_, mistakes)| mistakes.count == 0)
    }

    /// The verdict on two answers together.
    #[must_use]
    pub fn merge(self, other: Self) -> Self {
        Self {
            rows: self.rows + other.rows,
            borderline: self.borderline + other.borderline,
            missing: self.missing.merge(other.missing),
            extra: self.extra.merge(other.extra),
            repeated: self.repeated.merge(other.repeated),
            wrong_separations: self.wrong_separations.merge(other.wrong_separations),
            wrong_scores: self.wrong_scores.merge(other.wrong_scores),
        }
    }

    fn kinds(&self) -> [(&str, &Mistakes); 5] {
        [
            ("missing", &self.missing),
            ("extra", &self.extra),
            ("repeated", &self.repeated),
            ("with a wrong separation", &self.wrong_separations),
            ("with a wrong sep_sigma or probability", &self.wrong_scores),
        ]
    }
}

impl<T> Default for Mistakes<T> {
    fn default() -> Self {
        Self { count: 0, examples: Vec::new() }
    }
}

impl<T: fmt::Display> Mistakes<T> {
    /// Writes a few lines about them, if there are any.
    pub(crate) fn list(&self, kind: &str, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.count > 0 {
            write!(out, "\n{} {kind}, such as:", self.count)?;
        }
        self.examples.iter().try_for_each(|example| write!(out, "\n  {example}"))
    }

    pub(crate) fn note(&mut self, example: impl FnOnce() -> T) {
        self.count += 1;
        if self.examples.len() < EXAMPLES {
            self.examples.push(example());
        }
    }

    fn merge(mut self, other: Self) -> Self {
        self.count += other.count;
        self.examples.extend(other.examples);
        self.examples.truncate(EXAMPLES);
        self
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = if self.is_correct() { "correct" } else { "wrong" };
        write!(out, "{verdict}: {} rows checked, {} borderline", self.rows, self.borderline)?;
        self.kinds().iter().try_for_each(|(kind, mistakes)| mistakes.list(kind, out))
    }
}
