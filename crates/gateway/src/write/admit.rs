//! Admitting a batch: all that can be known of it from its heading, before any row is read.

use std::collections::BTreeSet;
use std::sync::Arc;

use skyweave_batch::{Columns, Intake, Joining, Purpose};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{
    Fingerprint, Layout, Match, State, Target, Version, conflict, governing_name,
};
use skyweave_protocol::{Heading, Ingest, Withdraws};
use skyweave_sky::Radius;

use super::changes::check_is_no_withdrawal;
use super::fits::Fits;
use super::{Writer, objects, reruns};
use crate::receipt::tasks::check_matches;
use crate::view::names::{catalog_for_batch, check_names};

const MOST_PARTS: u32 = 1 << 20;

/// Their keys are all in one entry of the ledger.
const MOST_REPLACED: usize = 10_000;

/// A batch that fits its catalog, as `state` has it.
pub(super) struct Admitted {
    pub(super) state: State,
    pub(super) intake: Intake,
    /// What is stored under its key already.
    pub(super) earlier: Option<(Version, Fingerprint)>,
}

impl Admitted {
    /// Whether it is a new batch with just the columns of its catalog, and so is bound for a commit.
    pub(super) fn is_usual(&self, ingest: &Ingest) -> bool {
        let catalog = self.state.catalogs.get(&ingest.catalog);
        let may_end_here = self.earlier.is_some() || ingest.must_repeat || ingest.must_be_new;
        catalog.is_some_and(|catalog| catalog.layout == self.intake.layout)
            && !may_end_here
            && !self.intake.may_refuse_a_type()
    }

    /// Which catalog its rows are to be cut for.
    pub(super) fn target(&self, ingest: &Ingest) -> Target {
        match self.state.catalogs.get(&ingest.catalog) {
            Some(catalog) if catalog.layout == self.intake.layout => {
                Target::Existing(catalog.created, self.state.version())
            }
            _ => Target::Like(self.intake.layout.clone()),
        }
    }

    /// The columns and the version that its matches must be compiled for, if they need checking.
    fn matched_as(
        &self,
        Ingest { catalog, key, matches, .. }: &Ingest,
    ) -> Result<Option<(&Arc<Layout>, Version)>> {
        let Self { state, intake, earlier } = self;
        let version = earlier.map_or(state.version(), |(version, _)| version);
        if matches.is_empty() || version < state.calendar.horizon {
            return Ok(None);
        }
        let then = earlier.and_then(|_| state.catalogs.called(catalog, version));
        // An earlier build may have taken a match that is now refused. Only its table is, then.
        let stored = then.map(|of| of.batch(key)).transpose()?.flatten();
        let are_new =
            stored.is_none_or(|batch| matches.iter().any(|it| !batch.matches.contains(it)));
        Ok(are_new.then(|| (then.map_or(&intake.layout, |of| of.layout_at(version)), version)))
    }
}

impl Writer {
    /// Looks up the batch's keys, [admits](admit) it as `state` would have it, and compiles its matches.
    pub(super) async fn admit(
        &self,
        state: State,
        ingest: &Ingest,
        heading: &Heading,
    ) -> Result<Admitted> {
        let Ingest { catalog, key, matches, .. } = ingest;
        let state =
            self.view.keys.recall_batch(state, (catalog, key, &replaced_by(ingest))).await?;
        let admitted = admit(state, ingest, heading, self.view.settings.tiling.margin, &self.fits)?;
        if let Some((layout, version)) = admitted.matched_as(ingest)? {
            self.receipts.tasks_of((catalog, layout), matches, (&admitted.state, version)).await?;
        }
        let found_where = ingest.object_options.as_ref().and_then(|it| it.found_where.as_ref());
        if let Some(condition) = found_where.filter(|_| admitted.earlier.is_none()) {
            self.receipts.task_of_founders((catalog, &admitted.intake.layout), condition).await?;
        }
        Ok(admitted)
    }
}

/// Decides whether a batch with this `heading` may come in. A new catalog gets this `margin`, if it fits.
fn admit(
    state: State,
    ingest: &Ingest,
    heading: &Heading,
    margin: Radius,
    fits: &Fits,
) -> Result<Admitted> {
    let (Ingest { catalog, key, matches, part, as_of, .. }, replaces) =
        (ingest, replaced_by(ingest));
    state.check_attempt(catalog, key, *part, *as_of)?;
    state.catalogs.check_name(catalog, false)?;
    let earlier = state.catalogs.earlier(catalog, key, *part)?;
    if earlier.is_none() {
        objects::check_heading(&state, ingest, heading)?;
    }
    for name in matches.iter().map(|of| &of.catalog).filter(|&name| name != catalog) {
        match earlier {
            None => state.catalogs.check_matchable(name, *as_of)?,
            // What it was matched with may be forgotten, and `NotFound` would deny the batch.
            Some((version, _)) if version < state.calendar.horizon => {}
            Some((then, _)) => catalog_for_batch(&state, name, key, then)?.check_has_positions()?,
        }
    }
    let create = || Purpose::Create(state.tiling.fitting_margin(margin));
    let (owner, load) = state.catalogs.columns_to_fit(catalog, key).unzip();
    let (may_evolve, is_guessed) = (ingest.may_evolve, ingest.has_guessed_types);
    let join = |columns| Purpose::Join(Joining { columns, may_evolve, is_guessed });
    let layout = state.catalogs.layout_to_fit(catalog, key);
    let columns =
        owner.zip(layout.as_ref()).map(|(owner, layout)| Columns { layout, ..owner.into() });
    let purpose = match state.catalogs.earlier_layout(catalog, key, *part) {
        Some(layout) => Purpose::Repeat(layout),
        None => columns.map_or_else(create, join),
    };
    // The receipt of a batch that came before any epoch was declared can move nothing.
    if let Some(((then, _), stored)) = earlier.zip(state.catalogs.get(catalog))
        && part.is_none()
        && heading.names.motion.is_of_time()
        && !stored.layout_at(then).motion.is_declared
    {
        return Err(conflict(catalog, key));
    }
    let intake = match fits.intake(ingest, heading, purpose) {
        Err(_) if earlier.is_some() => return Err(conflict(catalog, key)),
        Err(error) => {
            let is_new = state.catalogs.get(catalog).is_none();
            return Err(name_load(error, load.flatten().filter(|_| is_new)));
        }
        Ok(intake) => intake.with_guessed_types(is_guessed).for_part(part.is_some()),
    };
    let intake = if earlier.is_none() { objects::fitted(&state, ingest, intake)? } else { intake };
    match earlier {
        None => {
            state.catalogs.check_room(ingest.author.as_ref(), catalog, 0)?;
            replaces.iter().try_for_each(|old| check_is_no_withdrawal(&state, catalog, old))?;
            state.catalogs.check_replaceable((catalog, key), &replaces, *as_of)?
        }
        Some(_) => {
            state.catalogs.check_has_replaced((catalog, key), &replaces)?;
            let withdraws = ingest.withdraws != Withdraws::Nothing;
            state.catalogs.check_has_withdrawn((catalog, key), withdraws)?
        }
    }
    reruns::check_key(&state, ingest)?;
    Ok(Admitted { state, intake, earlier })
}

/// The keys that `ingest` replaces, in order and once each.
pub(super) fn replaced_by(ingest: &Ingest) -> Vec<String> {
    BTreeSet::from_iter(&ingest.replaces).into_iter().cloned().collect()
}

/// Explains the refusal of a table whose columns differ from those that an unfinished `load` has set.
fn name_load(refusal: Error, load: Option<&str>) -> Error {
    let Some(load) = load else { return refusal };
    invalid!("{refusal}. The unfinished load '{load}' set the columns; to set others, retract it")
}

pub(super) fn check_batch(catalog: &str, key: &str, matches: &[Match]) -> Result<()> {
    check_names(catalog, key)?;
    check_matches(matches)
}

pub(super) fn check(ingest @ Ingest { key, matches, part, replaces, .. }: &Ingest) -> Result<()> {
    let catalog = governing_name(&ingest.catalog);
    check_batch(catalog, key, matches)?;
    objects::check_arguments(ingest)?;
    if replaces.len() > MOST_REPLACED {
        return Err(invalid!(
            "a batch can replace {MOST_REPLACED} others; retract the rest, or use a new catalog"
        ));
    }
    replaces.iter().try_for_each(|old| check_names(catalog, old))?;
    if replaces.contains(key) {
        return Err(invalid!("batch '{key}' cannot replace itself; give the new rows a new key"));
    }
    match part {
        Some(part) if part.index >= part.count || part.count > MOST_PARTS => Err(invalid!(
            "there is no part {} of {}; count parts from 0, and have at most {MOST_PARTS}",
            part.index,
            part.count
        )),
        Some(_) if !matches.is_empty() => {
            Err(invalid!("a part has no matches; match the catalog when it is whole"))
        }
        _ => Ok(()),
    }
}
