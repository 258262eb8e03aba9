//! Rules that keep values and their order right where DataFusion's own would not.

mod alike;
mod counted;
mod decoys;
mod defaults;
mod distinct;
mod fence;
mod filters;
mod grouped;
mod hidden;
mod keys;
mod names;
mod parts;
mod peers;
mod repeats;
mod rephrase;
mod screen;
mod shared;
mod simplify;
mod sliding;
mod sorts;
mod spelling;
mod times_of_day;
mod types;
mod unnamed;
mod using;
mod with;

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::{Optimizer, OptimizerRule};

pub(crate) use alike::{name_subqueries_apart, show_usual_names};
pub(crate) use counted::count_copies;
use distinct::GroupDistinct;
pub(crate) use fence::fence_off;
use filters::PushFilters;
pub(crate) use grouped::{GroupedSorts, mark_grouped_sorts};
pub(crate) use hidden::{is_sort_key, select_hidden_sort_keys};
use keys::ExactKeys;
pub(crate) use names::{NAMED, Named, call, name_apart};
pub(crate) use parts::OwnParts;
pub(crate) use peers::WaitForPeers;
pub(crate) use repeats::unmarked;
pub(crate) use rephrase::{RANGE_KEY, move_order_into_brackets, plain_query, rephrase, sign_ranks};
pub(crate) use screen::PutScreens;
use simplify::Simplify;
pub(crate) use simplify::rewrite_keeping_names;
pub(crate) use sorts::{check_unions_line_up, name_subqueries_in_sorts};
pub(crate) use spelling::spell_names;
pub(crate) use times_of_day::TimesOfDay;
pub(crate) use types::SettleTypes;
pub(crate) use unnamed::{name_subqueries, without_given_names};
pub(crate) use using::{forget_using, qualify_shared_columns};
pub(crate) use with::name_with_tables_apart;

/// Puts ours in the places of those that they replace.
pub(crate) fn replace_rules(rules: &mut [Arc<dyn OptimizerRule + Send + Sync>]) {
    for rule in rules {
        match rule.name() {
            "simplify_expressions" => *rule = Arc::new(Simplify),
            "push_down_filter" => *rule = Arc::new(PushFilters(rule.clone())),
            "single_distinct_aggregation_to_group_by" => {
                *rule = Arc::new(GroupDistinct(rule.clone()))
            }
            _ => {}
        }
    }
}

/// The last step of optimising, when every `DISTINCT`, `UNION` and subquery is a group or a join.
pub(crate) fn finish(plan: LogicalPlan, session: &SessionState) -> Result<LogicalPlan> {
    let rules = Optimizer::with_rules(vec![Arc::new(Simplify), Arc::new(ExactKeys)]);
    rules.optimize(plan, session, |_, _| {})
}
