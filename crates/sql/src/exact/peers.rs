//! Giving rows with equal keys the same `RANGE` frame.
//!
//! DataFusion takes a frame that ends in `n PRECEDING` to be complete as soon as it has the row. But
//! for a null, a NaN or an infinity, the frame is all the row's peers, and more may be in the next
//! batch. So such windows are computed over whole partitions.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::{WindowFrameBound, WindowFrameUnits};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{ExecutionPlan, WindowExpr};

type Plan = Arc<dyn ExecutionPlan>;

/// It must follow the rules that choose a window's operator, or turn its frame round.
#[derive(Debug)]
pub(crate) struct WaitForPeers;

impl PhysicalOptimizerRule for WaitForPeers {
    fn name(&self) -> &str {
        "wait_for_peers"
    }

    fn schema_check(&self) -> bool {
        true
    }

    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let replace = |operator: Plan| match operator.downcast_ref::<BoundedWindowAggExec>() {
            Some(windows) if windows.window_expr().iter().any(ends_before_its_row) => {
                let (all, input) = (windows.window_expr().to_vec(), windows.input().clone());
                Ok(Transformed::yes(Arc::new(WindowAggExec::try_new(all, input, false)?) as Plan))
            }
            _ => Ok(Transformed::no(operator)),
        };
        plan.transform_up(replace).data()
    }
}

fn ends_before_its_row(window: &Arc<dyn WindowExpr>) -> bool {
    let frame = window.get_window_frame();
    frame.units == WindowFrameUnits::Range
        && matches!(frame.end_bound, WindowFrameBound::Preceding(_))
}
