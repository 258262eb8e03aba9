//! The search by which a gateway finds the rows that have some ids, wherever on the sky they are.

use std::sync::Arc;

use arrow::array::ArrayRef;
use datafusion::common::ScalarValue;
use datafusion::physical_expr::expressions::{Column, in_list, lit};
use skyweave_error::Result;
use skyweave_ledger::Layout;

use crate::{Binding, Output, Pushdown, Query, Side, Source, Task, Test, explain};

impl Task {
    /// Finds the rows of `catalog` that have any of `ids`, which are of the type that its `layout` has.
    /// The answer has these `columns`, and then each row's key, its place in its batch and its version.
    pub fn looking_up(
        (catalog, layout): (&str, &Arc<Layout>),
        ids: &ArrayRef,
        columns: &[usize],
    ) -> Result<Self> {
        let (layouts, inputs) = (vec![layout.clone()], vec![Output::Column(Side::Left, layout.id)]);
        let schema = Output::schema(&inputs, &layouts)?;
        let list = (0..ids.len()).map(|row| ScalarValue::try_from_array(ids, row).map(lit));
        let id = Arc::new(Column::new(schema.field(0).name(), 0));
        let test = list.collect::<Result<_, _>>().and_then(|all| in_list(id, all, &false, &schema));
        let filters = vec![(Side::Left, Test::new(&test.map_err(explain)?, inputs, &schema)?)];
        let outputs = columns.iter().map(|&column| Output::Column(Side::Left, column)).collect();
        Self::new(Binding {
            query: Query::search(Source::Catalog(catalog.into())),
            layouts,
            is_of_batches: false,
            is_for_group: false,
            is_spread: true,
            is_count: false,
            pushdown: Some(Pushdown { filters, outputs, ..Pushdown::default() }),
        })
    }
}
