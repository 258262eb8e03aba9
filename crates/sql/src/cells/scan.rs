//! A search of a catalog, or a match, as a table that DataFusion can choose columns from.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{DFSchema, Result as SqlResult};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableScan, TableType};
use datafusion::physical_expr::create_physical_expr;
use datafusion::physical_plan::ExecutionPlan;
use skyweave_error::Result;
use skyweave_ledger::Layout;
use skyweave_query::{
    Binding, Find, Join, Keep, Output, Pushdown, Query, Side, Source, Test, carry, explain,
};
use skyweave_sky::{Radius, Region};

use super::feed::Feed;
use super::operand::Origin;
use super::{CellsExec, physical_plan, regions};
use crate::Context;

const SIDES: [Side; 2] = [Side::Left, Side::Right];

#[derive(Clone, Debug)]
pub(crate) struct Scan {
    pub(crate) context: Arc<Context>,
    /// The left side, and the right one of a match.
    pub(crate) origins: Vec<Origin>,
    pub(crate) matching: Option<Matching>,
    pub(crate) layouts: Vec<Arc<Layout>>,
    /// Every column that it can give.
    outputs: Vec<Output>,
    schema: SchemaRef,
}

/// Which pairs a match has.
#[derive(Clone, Debug)]
pub(crate) struct Matching {
    pub(crate) radius: Radius,
    /// The radius of each row of these sides. If there are any, `radius` is only a guess.
    pub(crate) radii: Vec<(Side, Expr)>,
    pub(crate) find: Find,
    pub(crate) keep: Keep,
    /// What partners must pass besides being near, in terms of the scan's columns.
    pub(crate) tests: Vec<Expr>,
}

impl Scan {
    pub(crate) fn of_catalog(context: &Arc<Context>, name: &str) -> Result<Self> {
        Self::new(context, vec![Origin::Catalog(name.to_owned(), Vec::new())], None)
    }

    pub(super) fn new(
        context: &Arc<Context>,
        origins: Vec<Origin>,
        matching: Option<Matching>,
    ) -> Result<Self> {
        let headings: Vec<_> = feeds(&origins).map(|feed| feed.heading()).collect();
        let layouts = context.cluster.layouts(&query(&origins, matching.as_ref()), &headings)?;
        let columns =
            SIDES.into_iter().zip(&layouts).flat_map(|(side, layout)| outputs_of(side, layout));
        let outputs: Vec<_> =
            columns.chain(matching.is_some().then_some(Output::Separation)).collect();
        let schema = Output::schema(&outputs, &layouts)?;
        Ok(Self { context: context.clone(), origins, matching, layouts, outputs, schema })
    }

    /// The scan that `table` reads, if it reads one.
    pub(crate) fn of(table: &TableScan) -> Option<Self> {
        source_as_provider(&table.source).ok()?.downcast_ref::<Self>().cloned()
    }

    /// The same search, of only the rows that pass `conditions` as well.
    pub(crate) fn filtered(mut self, conditions: &[Expr]) -> Self {
        if let Origin::Catalog(_, own) = &mut self.origins[0] {
            own.extend(conditions.iter().flat_map(split_conjunction).cloned().map(unnormalize_col));
        }
        self
    }

    pub(crate) fn feeds(&self) -> impl Iterator<Item = &Arc<Feed>> {
        feeds(&self.origins)
    }

    /// The region that a side is read from, and the conditions that its rows must then pass.
    pub(crate) fn conditions(&self, side: Side) -> (Option<Region>, Vec<Expr>) {
        match (self.origins.get(side as usize), side) {
            (Some(Origin::Catalog(_, conditions)), Side::Left) => {
                regions::split(conditions, &self.layouts[0])
            }
            (Some(Origin::Catalog(_, conditions)), Side::Right) => (None, conditions.clone()),
            _ => (None, Vec::new()),
        }
    }

    /// All of `conditions` on the scan's columns, as one test for the nodes.
    pub(super) fn test(&self, conditions: &[Expr]) -> Result<Option<Test>> {
        test(conditions, &self.schema, &self.outputs)
    }

    /// The [radii](Matching::radii) as the nodes compute them.
    pub(super) fn radii(&self) -> Result<Vec<(Side, Test)>> {
        let mut all = Vec::new();
        for (side, radius) in self.matching.iter().flat_map(|matching| &matching.radii) {
            all.extend(self.test(std::slice::from_ref(radius))?.map(|radius| (*side, radius)));
        }
        Ok(all)
    }

    fn binding(&self, outputs: Vec<Output>) -> Result<Binding> {
        let mut query = query(&self.origins, self.matching.as_ref());
        let mut pushdown = Pushdown { outputs, radii: self.radii()?, ..Pushdown::default() };
        for (side, layout) in SIDES.into_iter().zip(&self.layouts) {
            let (region, conditions) = self.conditions(side);
            query.region = query.region.or(region);
            let test =
                test(&conditions, &layout.schema, &Vec::from_iter(outputs_of(side, layout)))?;
            pushdown.filters.extend(test.map(|test| (side, test)));
        }
        if let Some(matching) = &self.matching {
            pushdown.pair_test = self.test(&matching.tests)?;
        }
        let (layouts, is_of_batches) = (self.layouts.clone(), false);
        Ok(Binding {
            is_for_group: false,
            is_spread: false,
            query,
            layouts,
            is_of_batches,
            is_count: false,
            pushdown: Some(pushdown),
        })
    }
}

fn feeds(origins: &[Origin]) -> impl Iterator<Item = &Arc<Feed>> {
    origins.iter().filter_map(|origin| match origin {
        Origin::Fed(feed) => Some(feed),
        Origin::Catalog(..) => None,
    })
}

fn outputs_of(side: Side, layout: &Layout) -> impl Iterator<Item = Output> {
    (0..layout.schema.fields().len()).map(move |column| Output::Column(side, column))
}

fn query(origins: &[Origin], matching: Option<&Matching>) -> Query {
    let source = |side: Side| match &origins[side as usize] {
        Origin::Catalog(name, _) => Source::Catalog(name.clone()),
        Origin::Fed(_) => Source::Upload(feeds(&origins[..side as usize]).count()),
    };
    let join = |&Matching { radius, ref radii, find, keep, .. }| Join {
        right: source(Side::Right),
        radius: if radii.is_empty() { radius } else { Radius::UNLIMITED },
        find,
        keep,
    };
    Query { join: matching.map(join), ..Query::search(source(Side::Left)) }
}

/// `conditions` on the columns of `schema`, which are `outputs`, as a test of only those that they use.
fn test(conditions: &[Expr], schema: &SchemaRef, outputs: &[Output]) -> Result<Option<Test>> {
    let Some(condition) = conjunction(conditions.to_vec()) else { return Ok(None) };
    let compile = || {
        let used = condition.column_refs().into_iter().map(|column| schema.index_of(&column.name));
        let mut used = used.collect::<Result<Vec<_>, _>>()?;
        used.sort_unstable();
        let schema = DFSchema::try_from(schema.project(&used)?)?;
        let test =
            create_physical_expr(&condition, &schema, &ExecutionProps::new(), &Default::default())?;
        let inputs = used.into_iter().map(|column| outputs[column]).collect();
        Test::new(&test, inputs, schema.as_arrow()).map_err(carry)
    };
    compile().map(Some).map_err(explain)
}

#[async_trait]
impl TableProvider for Scan {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(
        &self,
        conditions: &[&Expr],
    ) -> SqlResult<Vec<TableProviderFilterPushDown>> {
        let support = |&condition: &&Expr| {
            if self.matching.is_none() && self.test(&[unnormalize_col(condition.clone())]).is_ok() {
                TableProviderFilterPushDown::Exact
            } else {
                TableProviderFilterPushDown::Unsupported
            }
        };
        Ok(conditions.iter().map(support).collect())
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        conditions: &[Expr],
        _: Option<usize>,
    ) -> SqlResult<Arc<dyn ExecutionPlan>> {
        let chosen =
            |columns: &Vec<usize>| columns.iter().map(|&column| self.outputs[column]).collect();
        let scan = self.clone().filtered(conditions);
        let binding = scan.binding(projection.map_or_else(|| self.outputs.clone(), chosen));
        let mut fed = Vec::new();
        for feed in self.feeds() {
            fed.push(physical_plan(&feed.plan, session).await?);
        }
        Ok(Arc::new(CellsExec::new(scan, binding.map_err(carry)?, fed).map_err(carry)?))
    }
}
