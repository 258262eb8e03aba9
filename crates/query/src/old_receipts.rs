//! Telling when a receipt of release 0.5 or earlier cannot be given again.
//!
//! The ledger keeps a receipt's conditions as text, and its pairs are found anew whenever it is asked
//! for. Release 0.6 changed how conditions treat NaNs, 32-bit floats and long integers beside floats.
//! So a condition on such numbers could now give other pairs than its sender was given.

use std::sync::Arc;

use datafusion::common::tree_node::TreeNode;
use datafusion::physical_expr::PhysicalExpr;
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Batch, Level, Match, State};

use crate::filter::Filter;
use crate::{Output, Side, Source, Task, unpacked};

impl Task {
    /// Succeeds unless this is a table of the receipt of `batch` that might now have other pairs.
    pub fn check_repeats_receipt(&self, batch: &Batch, state: &State) -> Result<()> {
        let query = &self.binding().query;
        let right = query.join.as_ref().map(|join| &join.right);
        let is_this = |Match { catalog, conditions, .. }: &Match| {
            *conditions == query.conditions
                && matches!(right, Some(Source::Catalog(name)) if name == catalog)
        };
        // Batches have had times since release 0.6, but a new cluster may not have heard the time yet.
        let is_new = state.level > Level::FIRST && state.catalogs.timeline.began().is_none();
        if batch.time.is_some() || is_new || !batch.matches.iter().any(is_this) {
            return Ok(());
        }
        let filters = self.filters(Side::Left).chain(self.filters(Side::Right));
        for filter in filters.chain(self.pair_test.as_deref()) {
            if self.tests_fractions(filter)? {
                return Err(invalid!(
                    "release 0.5 or earlier gave this table, by other rules for the numbers in its where, so it cannot be given again; \
                     to apply today's, search for the batch's rows and match those at version {}",
                    batch.version
                ));
            }
        }
        Ok(())
    }

    /// Whether `filter` has any floats but positions and separations, which are doubles and never NaN.
    fn tests_fractions(&self, filter: &Filter) -> Result<bool> {
        let is_of_position = |input: &Output| match *input {
            Output::Column(side, at) => [self.layout(side).ra, self.layout(side).dec].contains(&at),
            _ => true,
        };
        let is_float = |part: &Arc<dyn PhysicalExpr>| {
            Ok(unpacked(&part.data_type(&filter.schema)?).is_floating())
        };
        let has_floats = filter.test.exists(is_float).map_err(Error::internal)?;
        Ok(has_floats && !filter.inputs.iter().all(is_of_position))
    }
}
