//! What is noted of a batch's values as they arrive, for the ledger to keep with their catalog.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::max;
use arrow::datatypes::Int64Type;
use serde::{Deserialize, Serialize};
use skyweave_error::{Result, invalid};
use skyweave_ledger::{Catalogs, Commit, Layout, Seen};
use skyweave_sky::{Extremes, Key, Quantity};

use crate::evolve::seen_in;
use crate::{Measures, scale_of};

/// Some rows may list one in so many of themselves as outliers, besides a fixed number.
const ROWS_PER_OUTLIER: usize = 256;

/// What is known of the values of some rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Noted {
    /// What kinds of value each column has.
    pub columns: Vec<Seen>,
    /// How fast and how vague the rows are, if they have epochs, motions or errors.
    pub extremes: Option<Arc<Extremes>>,
    /// Whether a row may be refused once the epochs and motions are declared, and so checked.
    pub has_doubtful_motion: bool,
    /// Set if the rows have a column of objects: the highest id there, or 0.
    #[serde(default)]
    pub highest_object: Option<i64>,
}

impl Noted {
    /// What some rows of `layout` have. They may list so many `outliers`, or more if they are many.
    pub(crate) fn of(
        layout: &Layout,
        columns: &[ArrayRef],
        keys: &[Key],
        outliers: usize,
    ) -> Result<Self> {
        let motion = &layout.motion;
        // No match can use a motion that has no epoch, or is in an unknown unit.
        let is_of_use = |quantity: Quantity| {
            (motion.has(Quantity::Epoch) || !quantity.is_of_time())
                && scale_of(quantity, layout.schema.field(motion.columns[&quantity])).is_ok()
        };
        let mut has_doubtful_motion = !motion.columns.keys().copied().all(is_of_use);
        let summarise = || -> Result<_> {
            let measures = Measures::read(layout, is_of_use, |column| Ok(columns[column].clone()))?;
            has_doubtful_motion |=
                !motion.is_declared && measures.first_fault(layout, true, None).is_some();
            let most_outliers = outliers + keys.len() / ROWS_PER_OUTLIER;
            Ok(Arc::new(Extremes::of(&measures.astrometry(), keys, most_outliers)))
        };
        let extremes = (!motion.columns.is_empty()).then(summarise).transpose()?;
        let highest_object = layout
            .column_of_objects()
            .map(|column| max(columns[column].as_primitive::<Int64Type>()).unwrap_or(0).max(0));
        let columns = columns.iter().map(seen_in).collect();
        Ok(Self { columns, extremes, has_doubtful_motion, highest_object })
    }

    /// What rows of `width` columns have in all these `parts` together.
    pub fn of_all<'a>(width: usize, parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut all = Self { columns: vec![Seen::NOTHING; width], ..Self::default() };
        for Self { columns, extremes, has_doubtful_motion, highest_object } in parts {
            all.highest_object = all.highest_object.max(*highest_object);
            all.has_doubtful_motion |= has_doubtful_motion;
            all.columns.iter_mut().zip(columns).for_each(|(all, part)| *all = all.with(*part));
            Extremes::add_to(&mut all.extremes, extremes.as_ref());
        }
        all
    }

    /// What `commit` must add to the extremes of its catalog, if anything.
    pub(crate) fn news(
        &self,
        catalogs: &Catalogs,
        (name, cut): (&str, &Layout),
        commit: &Commit,
    ) -> Result<Option<Arc<Extremes>>> {
        let Some(extremes) = &self.extremes else { return Ok(None) };
        let catalog = catalogs.get(name).map(|catalog| (&catalog.layout, &catalog.shapes));
        let load = catalogs.columns_to_fit(name, &commit.key);
        for (known, shapes) in
            catalog.into_iter().chain(load.map(|(load, _)| (load.layout, load.shapes)))
        {
            self.check_units_stay(cut, known, &shapes.seen)?;
        }
        // A load may outlive the catalog that it began beside, and so needs a whole summary of its own.
        let known =
            catalog.filter(|_| commit.part.is_none()).and_then(|(_, it)| it.extremes.as_ref());
        Ok(known.is_none_or(|known| !known.covers(extremes)).then(|| extremes.clone()))
    }

    /// A column that had no unit may be given one, unless its earlier values would then mean something else.
    fn check_units_stay(&self, layout: &Layout, known: &Layout, seen: &[Seen]) -> Result<()> {
        for (&quantity, &column) in &layout.motion.columns {
            let Some(&theirs) = known.motion.columns.get(&quantity) else { continue };
            let fields = [layout.schema.field(column), known.schema.field(theirs)];
            let [new, old] = fields.map(|field| scale_of(quantity, field).ok());
            let plain = if crate::unit_of(fields[0]).is_none() {
                self.columns.get(column)
            } else {
                seen.get(theirs)
            };
            if new != old && plain != Some(&Seen::NOTHING) {
                return Err(invalid!(
                    "column '{}' has a unit in only some of the catalog's batches, and it is not the one that the others were taken to have; convert it, or use a new catalog",
                    fields[0].name()
                ));
            }
        }
        Ok(())
    }
}
