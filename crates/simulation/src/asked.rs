//! A question as it was put, and what the reference says that its answer is.

use std::ops::Range;

use skyweave_ledger::Version;
use skyweave_protocol::{Reply, Rows, Want};
use skyweave_query::{Find, Keep, Query, Source};
use skyweave_reference::{self as reference, Question};
use skyweave_sky::{Key, Radius};

use crate::checkers::{Promise, columns, completeness, exactness};
use crate::stars::{claims, position, table};
use crate::statements::{Select, sums};
use crate::world::World;

#[derive(Clone)]
pub(crate) struct Asked {
    pub(crate) query: Query,
    pub(crate) upload: Option<Vec<reference::Source>>,
    /// Set if it is put in SQL.
    pub(crate) select: Option<Select>,
}

impl Asked {
    pub(crate) fn of(query: Query) -> Self {
        Self { query, upload: None, select: None }
    }

    pub(crate) fn pinned(&self, version: Version) -> Self {
        Self { query: Query { at: Some(version), ..self.query.clone() }, ..self.clone() }
    }

    pub(crate) fn version(&self) -> Version {
        self.query.at.expect("an answer is pinned")
    }

    pub(crate) fn question(&self) -> skyweave_query::Question {
        self.select.map_or_else(|| self.query.clone().into(), |of| of.statement(&self.query).into())
    }

    pub(crate) fn uploads(&self) -> Vec<Rows> {
        self.upload.iter().map(|rows| table(rows, &[])).collect()
    }

    pub(crate) fn catalogs(&self) -> Vec<&str> {
        let names = self.query.sources().filter_map(|source| match source {
            Source::Catalog(name) => Some(&name[..]),
            Source::Upload(_) => None,
        });
        names.collect()
    }

    /// Whether it cannot be put to a saved result.
    pub(crate) fn needs_positions(&self) -> bool {
        self.query.join.is_some() || self.query.region.is_some()
    }

    /// Checks the `whole` of its answer, which may leave out the `missing` keys.
    pub(crate) fn judge(&self, world: &World, want: Want, missing: &[Range<Key>], whole: &Reply) {
        let (query, version, select) = (&self.query, self.version(), self.select);
        let what = format!("{select:?} of {query:?} at {version}, without {missing:?},");
        let saved = |name| world.history.lock().saved(name, version);
        if let Some(saved) = self.catalogs().into_iter().find_map(saved) {
            if !self.needs_positions() && missing.is_empty() {
                world.trace.count("saved results checked", 1);
                return saved.judge(world, want, &[], whole);
            }
            // SQL can join any rows that have a position among their columns.
            if select.is_none() {
                world.trace.violate(Promise::Completeness, format_args!("{what} was answered"));
            }
        }
        self.judge_columns(world, whole);
        let left = self.rows(world, &query.left);
        let is_selected = |row| self.is_in_region(row) && completeness::is_owed(row, missing);
        let selected: Vec<_> = left.iter().map(is_selected).collect();
        let right = query.join.as_ref().map(|of| self.rows(world, &of.right)).unwrap_or_default();
        let search = Question {
            selected: Some(&selected),
            keep: reference::Keep::Unmatched,
            ..Question::between(&left, &right, 0.0)
        };
        let question = query.join.as_ref().map_or(search, |join| Question {
            // In SQL, a table that is joined with itself is two tables.
            right: (join.right != query.left || select.is_some()).then_some(&right),
            ..with_rules(search, join.radius, join.find, join.keep)
        });
        world.trace.count("statements checked", select.is_some().into());
        match (want, select.and_then(|select| select.expected(&question))) {
            (Want::Count, sums) => {
                let rows = sums.map_or_else(|| question.answer().len(), |sums| sums.len());
                completeness::on_count(world, &what, whole.rows, rows as u64);
            }
            (_, None) => {
                exactness::on_report(world, &what, &question.check(&claims(&whole.batches)))
            }
            (_, Some(expected)) => {
                exactness::on_sums(world, &what, &sums(&whole.batches), &expected)
            }
        }
    }

    /// Checks the other columns of its catalogs, if the answer has them all.
    fn judge_columns(&self, world: &World, whole: &Reply) {
        let prefixes = match self.query.join {
            None => &[""][..],
            Some(_) if self.select.is_none() && !self.query.columns.is_empty() => {
                &["left_", "right_"]
            }
            Some(_) => &[],
        };
        for (source, prefix) in self.query.sources().zip(prefixes) {
            if let Source::Catalog(name) = source
                && world.history.lock().saved(name, self.version()).is_none()
            {
                columns::on_rows(world, (name, self.version()), prefix, &whole.batches);
            }
        }
    }

    /// The rows of one of its sources. Of saved results, only searches have rows with positions.
    fn rows(&self, world: &World, source: &Source) -> Vec<reference::Source> {
        let Source::Catalog(name) = source else { return self.upload.clone().unwrap_or_default() };
        let Some(saved) = world.history.lock().saved(name, self.version()) else {
            return world.history.lock().rows(name, self.version());
        };
        let mut rows = saved.rows(world, &saved.query.left);
        rows.retain(|row| saved.query.join.is_none() && saved.is_in_region(row));
        rows
    }

    fn is_in_region(&self, row: &reference::Source) -> bool {
        self.query.region.as_ref().is_none_or(|of| of.contains(position(row).key(), position(row)))
    }
}

/// `search` as a match with this radius and these rules.
pub(crate) fn with_rules(
    search: Question<'_>,
    radius: Radius,
    find: Find,
    keep: Keep,
) -> Question<'_> {
    Question {
        radius_arcsec: radius.angle().arcsec(),
        find: match find {
            Find::All => reference::Find::All,
            Find::Nearest(count) => reference::Find::Nearest(count.get().into()),
            Find::Best => unreachable!("no workload has a prior"),
            Find::Mutual => reference::Find::Mutual,
        },
        keep: match keep {
            Keep::Matched => reference::Keep::Matched,
            Keep::Left | Keep::Both => reference::Keep::Left,
            Keep::Unmatched | Keep::Exchanged => reference::Keep::Unmatched,
        },
        ..search
    }
}
