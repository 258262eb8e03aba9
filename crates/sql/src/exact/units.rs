//! DataFusion labels a union's column with the unit of one side, whatever the others are in.

use std::collections::HashSet;

use arrow::datatypes::Field;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;

const UNIT: &str = "unit";

/// The units that some union of a plan puts in one column with another.
pub(crate) struct MixedUnits(HashSet<String>);

impl MixedUnits {
    /// This must come before the types are settled, which gives every side the union's labels.
    pub(crate) fn of(plan: &LogicalPlan) -> Result<Self> {
        let mut mixed = HashSet::new();
        plan.apply_with_subqueries(|step| {
            let LogicalPlan::Union(union) = step else { return Ok(TreeNodeRecursion::Continue) };
            for column in 0..union.schema.fields().len() {
                let fields = union.inputs.iter().filter_map(|of| of.schema().fields().get(column));
                let units: HashSet<_> = fields.filter_map(|of| of.metadata().get(UNIT)).collect();
                if units.len() > 1 {
                    mixed.extend(units.into_iter().cloned());
                }
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(Self(mixed))
    }

    /// `field`, without its unit if that is one of these.
    pub(crate) fn strip(&self, mut field: Field) -> Field {
        field.metadata_mut().retain(|key, value| key != UNIT || !self.0.contains(value));
        field
    }
}
