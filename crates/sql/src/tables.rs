//! What the names in a statement stand for: its tables, and the functions that it may call.

use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use datafusion::catalog::TableProvider;
use datafusion::common::utils::datafusion_strsim::levenshtein;
use datafusion::common::{Result, TableReference};
use datafusion::config::ConfigOptions;
use datafusion::datasource::provider_as_source;
use datafusion::execution::SessionStateDefaults as Defaults;
use datafusion::logical_expr::planner::{
    ContextProvider, ExprPlanner, RelationPlanner, TypePlanner,
};
use datafusion::logical_expr::{AggregateUDF, HigherOrderUDF, ScalarUDF, TableSource, WindowUDF};
use skyweave_error::invalid;
use skyweave_query::{FullTypes, NumberFunction, SkyFunction, aggregates, any_abs, carry};
use skyweave_store::Lazy;

use crate::Context;
use crate::cells::Scan;
use crate::exact::{GroupedSorts, NAMED, Named, RANGE_KEY, TimesOfDay};
use crate::guard::{Checkpoint, WatchedTables};
use crate::listing::listing;
use crate::uniqueness::ForgetUniqueness;
use crate::upload::UploadTable;

/// None of these makes a value much larger than it is given, or depends on the clock. Only ADQL
/// may call `random`.
const SCALARS: &str = "acos acosh asin asinh atan atan2 atanh cbrt ceil cos cosh cot degrees \
    exp floor isnan iszero ln log log10 log2 nanvl pi power radians random round signum sin sinh sqrt tan \
    tanh trunc coalesce greatest least nullif btrim character_length contains ends_with left \
    lower ltrim right rtrim split_part starts_with strpos substr upper date_part date_trunc";

const AGGREGATES: &str = "array_agg avg bit_and bit_or bit_xor bool_and bool_or corr count covar_pop \
    covar_samp first_value last_value max median min percentile_cont regr_intercept regr_r2 \
    regr_slope stddev stddev_pop sum var var_pop";

/// We put calls of these into a statement after it has been checked. Its author cannot.
const HIDDEN: [&str; 2] = [NAMED, RANGE_KEY];

struct Functions {
    scalars: Vec<Arc<ScalarUDF>>,
    aggregates: Vec<Arc<AggregateUDF>>,
    windows: Vec<Arc<WindowUDF>>,
    planners: Vec<Arc<dyn ExprPlanner>>,
}

static FUNCTIONS: Lazy<Functions> = Lazy::new(|| {
    let (mut scalars, mut aggregates) = (Defaults::default_scalar_functions(), aggregates());
    scalars.retain(|function| SCALARS.split(' ').any(|name| name == function.name()));
    scalars
        .extend(SkyFunction::all().chain([Named::function(), NumberFunction::RangeKey.function()]));
    scalars.extend([any_abs(), NumberFunction::Modulo.function()]);
    aggregates.retain(|function| AGGREGATES.split(' ').any(|name| name == function.name()));
    let (windows, mut planners) =
        (Defaults::default_window_functions(), Defaults::default_expr_planners());
    planners.push(Arc::new(GroupedSorts));
    planners.push(Arc::new(TimesOfDay));
    Functions { scalars, aggregates, windows, planners }
});

pub(crate) struct Tables<'a> {
    pub(crate) context: &'a Arc<Context>,
    pub(crate) options: &'a ConfigOptions,
    relations: [Arc<dyn RelationPlanner>; 1],
}

impl<'a> Tables<'a> {
    pub(crate) fn new(
        context: &'a Arc<Context>,
        options: &'a ConfigOptions,
        checkpoint: Checkpoint,
    ) -> Self {
        Self {
            context,
            options,
            relations: [Arc::new(WatchedTables(ForgetUniqueness, checkpoint))],
        }
    }

    /// Every table's name and columns. An upload hides a catalog of the same name. One of TAP's own
    /// tables does so in any case, or a user could make it mean theirs for everybody.
    pub(crate) fn all(&self) -> Vec<(&str, &SchemaRef)> {
        let uploads = self.context.uploads.iter().map(|upload| (&*upload.name, &upload.schema));
        let version = self.context.version;
        let catalogs = self
            .context
            .catalogs()
            .map(|of| (&**of.name_at(version), &of.layout_at(version).schema));
        let of_tap = uploads.clone().map(|(name, _)| name);
        let of_tap =
            Vec::from_iter(of_tap.filter(|name| name.starts_with("TAP_") && name.contains('.')));
        let catalogs =
            catalogs.filter(|(name, _)| !of_tap.iter().any(|of| of.eq_ignore_ascii_case(name)));
        let mut all: Vec<_> = uploads.chain(catalogs).collect();
        all.sort_by_key(|(name, _)| *name);
        all.dedup_by_key(|(name, _)| *name);
        all
    }

    fn table(&self, reference: &TableReference) -> Result<Arc<dyn TableProvider>> {
        let listed = || {
            let catalogs = self.context.catalogs().map(|of| &**of.name_at(self.context.version));
            self.context.cluster.note_sources(&Vec::from_iter(catalogs));
            self.all()
        };
        match &*reference.to_string().to_lowercase() {
            "information_schema.tables" => {
                listing(["table_name"], &listed(), |name, _| vec![[name.to_owned()]])
            }
            "information_schema.columns" => {
                listing(["table_name", "column_name", "data_type"], &listed(), |table, schema| {
                    let fields = schema.fields().iter();
                    fields
                        .map(|of| [table.to_owned(), of.name().clone(), of.data_type().to_string()])
                        .collect()
                })
            }
            _ => {
                let name = reference.to_string();
                match self.context.uploads.iter().find(|upload| upload.name == name) {
                    Some(upload) => Ok(Arc::new(UploadTable(upload.clone()))),
                    None => {
                        let scan = Scan::of_catalog(self.context, &name).map_err(carry)?;
                        self.context.cluster.note_sources(&[&name]);
                        Ok(Arc::new(scan))
                    }
                }
            }
        }
    }
}

fn answers_to(name: &str, own: &str, aliases: &[String]) -> bool {
    own.eq_ignore_ascii_case(name) || aliases.iter().any(|alias| alias.eq_ignore_ascii_case(name))
}

fn scalar(name: &str) -> Option<&'static Arc<ScalarUDF>> {
    // DataFusion's own would make a float of a `uint64`, and so change an id.
    let is_nvl = ["nvl", "ifnull"].iter().any(|other| other.eq_ignore_ascii_case(name));
    let name = if is_nvl { "coalesce" } else { name };
    FUNCTIONS.scalars.iter().find(|of| answers_to(name, of.name(), of.aliases()))
}

fn aggregate(name: &str) -> Option<&'static Arc<AggregateUDF>> {
    FUNCTIONS.aggregates.iter().find(|of| answers_to(name, of.name(), of.aliases()))
}

fn window(name: &str) -> Option<&'static Arc<WindowUDF>> {
    FUNCTIONS.windows.iter().find(|of| answers_to(name, of.name(), of.aliases()))
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    Scalar,
    Aggregate,
    Window,
}

/// The own name of the function that a statement calls so, and its kind.
pub(crate) fn find_function(
    name: &str,
    has_window: bool,
) -> skyweave_error::Result<(&'static str, Kind)> {
    match (scalar(name), aggregate(name), window(name)) {
        (Some(found), _, _) if !HIDDEN.contains(&found.name()) => Ok((found.name(), Kind::Scalar)),
        (_, _, Some(found)) if has_window => Ok((found.name(), Kind::Window)),
        (_, Some(found), _) => Ok((found.name(), Kind::Aggregate)),
        (_, _, Some(_)) => Err(invalid!("{name} needs a window; add 'OVER (ORDER BY ...)'")),
        _ => {
            let known =
                FUNCTIONS.scalars.iter().map(|of| of.name()).filter(|of| !HIDDEN.contains(of));
            let known = known.filter(|&name| name != "random");
            let known = known.chain(FUNCTIONS.aggregates.iter().map(|of| of.name()));
            let known = known.chain(FUNCTIONS.windows.iter().map(|of| of.name()));
            let name = format!("{name:.80}").to_lowercase();
            let nearest = known.min_by_key(|known| levenshtein(known, &name)).unwrap_or_default();
            Err(invalid!("there is no function '{name}'; write another, such as '{nearest}'"))
        }
    }
}

impl ContextProvider for Tables<'_> {
    fn get_table_source(&self, name: TableReference) -> Result<Arc<dyn TableSource>> {
        self.table(&name).map(provider_as_source)
    }

    fn get_expr_planners(&self) -> &[Arc<dyn ExprPlanner>] {
        &FUNCTIONS.planners
    }

    fn get_type_planner(&self) -> Option<Arc<dyn TypePlanner>> {
        Some(Arc::new(FullTypes))
    }

    fn get_relation_planners(&self) -> &[Arc<dyn RelationPlanner>] {
        &self.relations
    }

    fn get_function_meta(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        scalar(name).cloned()
    }

    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<AggregateUDF>> {
        aggregate(name).cloned()
    }

    fn get_window_meta(&self, name: &str) -> Option<Arc<WindowUDF>> {
        window(name).cloned()
    }

    fn get_higher_order_meta(&self, _: &str) -> Option<Arc<HigherOrderUDF>> {
        None
    }

    fn get_variable_type(&self, _: &[String]) -> Option<DataType> {
        None
    }

    fn options(&self) -> &ConfigOptions {
        self.options
    }

    fn udf_names(&self) -> Vec<String> {
        FUNCTIONS.scalars.iter().map(|function| function.name().to_owned()).collect()
    }

    fn udaf_names(&self) -> Vec<String> {
        FUNCTIONS.aggregates.iter().map(|function| function.name().to_owned()).collect()
    }

    fn udwf_names(&self) -> Vec<String> {
        FUNCTIONS.windows.iter().map(|function| function.name().to_owned()).collect()
    }

    fn higher_order_function_names(&self) -> Vec<String> {
        Vec::new()
    }
}
