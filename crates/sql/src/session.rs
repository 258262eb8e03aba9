//! DataFusion, set up for one statement: no files, no catalog of its own, and one partition.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::optimizer::Optimizer;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;
use skyweave_query::{Language, aggregates, session_config};

use crate::null_keys::PlainKeys;
use crate::spilling::SpillFiles;
use crate::uniqueness::ForgetUniqueness;
use crate::{Context, exact};

/// A merge of spilled runs would otherwise take all the memory that the operators after it need.
const MOST_FILES_MERGED: usize = 32;

/// DataFusion's rules for joins and subqueries that we do without.
const UNTRUSTED_JOIN_RULES: [&str; 9] = [
    // It reorders the tables, and loses an equality that fits no join of the new order.
    "eliminate_cross_join",
    // It relies on what `uniqueness` makes DataFusion forget.
    "eliminate_join",
    // `subqueries` does their work.
    "rewrite_set_comparison",
    "decorrelate_predicate_subquery",
    "scalar_subquery_to_join",
    "decorrelate_lateral_join",
    // These take one column for another. The logical plan has had both done already.
    "FilterPushdown",
    "FilterPushdown(Post)",
    "ProjectionPushdown",
];

// The optimizations of DataFusion that are switched off here would gain only speed, which was not
// measured. Some gave wrong answers (journal/0029-wrong-answers-in-sql.md), and some would undo the
// planning onto cells (journal/0022-sql.md). For `join_reordering`, `enable_topk_aggregation` and
// `enable_leaf_expression_pushdown` no reason was recorded, and they are untested here. Turn one on
// only when its reason has gone and the tests' random statements still agree with DuckDB.
pub(crate) fn session(
    Context { memory, stop, .. }: &Context,
    language: Language,
) -> Result<SessionState> {
    let mut config = session_config().with_extension(Arc::new(stop.clone()));
    let options = config.options_mut();
    options.sql_parser.enable_ident_normalization = false;
    options.sql_parser.map_string_types_to_utf8view = false;
    options.execution.enable_recursive_ctes = false;
    // Every sort sets this much aside, however few its rows.
    options.execution.sort_spill_reservation_bytes = (memory.most_bytes / 256).min(1 << 20);
    // A column keeps its unit as metadata, which the two levels of plan do not pass on alike.
    options.execution.skip_physical_aggregate_schema_check = true;
    options.optimizer.join_reordering = false;
    options.optimizer.enable_topk_aggregation = false;
    options.optimizer.enable_leaf_expression_pushdown = false;
    // It would sort all the sides of a union at once, each as if it had the memory to itself.
    options.optimizer.repartition_sorts = false;
    // These share state between operators, which may end up on different machines.
    options.optimizer.enable_topk_dynamic_filter_pushdown = false;
    options.optimizer.enable_join_dynamic_filter_pushdown = false;
    options.optimizer.enable_aggregate_dynamic_filter_pushdown = false;

    // The one would hide conditions from the planning onto cells, and the other would merge the
    // half of an aggregate that goes to the nodes with the half that stays.
    let (mut logical, mut physical) = (Optimizer::new().rules, PhysicalOptimizer::new().rules);
    logical.retain(|rule| rule.name() != "common_sub_expression_eliminate");
    physical.retain(|rule| rule.name() != "CombinePartialFinalAggregate");
    // It puts an inner aggregate's known value in place of an outer one that has a filter.
    physical.retain(|rule| rule.name() != "aggregate_statistics");
    logical.retain(|rule| !UNTRUSTED_JOIN_RULES.contains(&rule.name()));
    physical.retain(|rule| !UNTRUSTED_JOIN_RULES.contains(&rule.name()));
    for rule in logical.iter_mut().filter(|rule| rule.name() == "extract_equijoin_predicate") {
        *rule = Arc::new(PlainKeys);
    }
    exact::replace_rules(&mut logical);
    physical.insert(0, Arc::new(exact::PutScreens));
    // The last rule only checks the plan.
    physical.insert(physical.len() - 1, Arc::new(exact::WaitForPeers));
    ForgetUniqueness::insert_into(&mut logical);

    let mut files = DiskManagerMode::Disabled;
    if memory.scratch.has_folder() {
        files = DiskManagerMode::Custom(Arc::new(SpillFiles(memory.scratch.clone())));
        config.set_extension(memory.scratch.clone());
    }
    let disk = DiskManagerBuilder::default().with_max_spill_merge_fan_in(MOST_FILES_MERGED);
    let runtime = RuntimeEnvBuilder::new()
        .with_memory_pool(memory.pool.clone())
        .with_disk_manager_builder(disk.with_mode(files));
    Ok(SessionStateBuilder::new()
        .with_config(config)
        .with_runtime_env(Arc::new(runtime.build()?))
        .with_analyzer_rules(vec![Arc::new(exact::SettleTypes(language))])
        .with_optimizer_rules(logical)
        .with_physical_optimizer_rules(physical)
        .with_aggregate_functions(aggregates())
        .build())
}
