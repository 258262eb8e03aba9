//! The way into an operator: rows pass in slices, with memory reserved for what it makes of them.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_error::invalid;
use skyweave_store::detach;

use super::Plan;
use super::cost::{Cost, SLICE_STEPS};
use super::source::{Batches, source};
use super::widths::Widths;
use crate::carry;

/// An operator has this much without asking, so a plain statement runs even when the pool is dry.
pub(super) const FREE_BYTES: usize = 1 << 20;

/// What an operator may compute over all its rows at once, when nothing can stop it.
const MOST_STEPS_AT_ONCE: usize = 1 << 33;

/// How many rows an operator works on at once.
#[derive(Clone, Copy)]
pub(super) enum Appetite {
    /// As many as it is given.
    Slice,
    /// So many, which it may make out of a single one.
    Batch(usize),
    /// All that it has been given so far.
    All,
    /// The same, but it answers by itself for the memory of all but so many.
    Runs(usize),
}

/// The cost of one row, from the widths of its columns and the number of rows so far.
pub(super) trait Weigh: Fn(&Widths, usize) -> Cost + Send + Sync + 'static {}

impl<Closure: Fn(&Widths, usize) -> Cost + Send + Sync + 'static> Weigh for Closure {}

/// The rows of `input`, as an operator with this appetite and these costs can bear them.
pub(super) fn gate(
    input: &Plan,
    appetite: Appetite,
    weigh: impl Weigh,
    context: &Arc<TaskContext>,
) -> Plan {
    let (input, context) = (input.clone(), context.clone());
    let weigh: Arc<dyn Weigh> = Arc::new(weigh);
    source(input.properties().clone(), move |partition| {
        let gate = Gate {
            batches: input.execute(partition, context.clone())?.boxed(),
            appetite,
            weigh: weigh.clone(),
            widths: Widths::of_nulls(&input.schema()),
            held: MemoryConsumer::new("computed rows").register(context.memory_pool()),
            rest: None,
            rows: 0,
            steps_since_pause: 0,
        };
        Ok(stream::try_unfold(gate, Gate::next).boxed())
    })
}

struct Gate {
    batches: Batches,
    appetite: Appetite,
    weigh: Arc<dyn Weigh>,
    widths: Widths,
    held: MemoryReservation,
    /// What is left of a batch that was too much at once, and the cost of each of its rows.
    rest: Option<(RecordBatch, Cost)>,
    rows: usize,
    steps_since_pause: usize,
}

impl Gate {
    async fn next(mut self) -> Result<Option<(RecordBatch, Self)>> {
        if self.steps_since_pause >= SLICE_STEPS {
            self.steps_since_pause = 0;
            pause().await;
        }
        let is_cut = self.rest.is_some();
        let (batch, cost) = match self.rest.take() {
            Some(rest) => rest,
            None => match self.batches.try_next().await? {
                Some(batch) => self.admit(batch),
                None => return Ok(None),
            },
        };
        let rows = cost.rows_per_slice().map_err(carry)?.min(batch.num_rows());
        let at_once = match self.appetite {
            Appetite::Slice => cost.times(rows),
            Appetite::Batch(most) => Cost::of_bytes(cost.times(most).bytes),
            Appetite::All => cost.times(self.rows),
            Appetite::Runs(most) => {
                Cost { bytes: cost.times(self.rows.min(most)).bytes, ..cost.times(self.rows) }
            }
        };
        check_steps(at_once)?;
        self.held.try_resize(at_once.bytes.saturating_sub(FREE_BYTES))?;
        self.steps_since_pause += cost.times(rows).steps;
        let left = batch.num_rows() - rows;
        self.rest = (left > 0).then(|| (batch.slice(rows, left), cost));
        let slice = if is_cut || left > 0 { copy(&batch.slice(0, rows))? } else { batch };
        Ok(Some((slice, self)))
    }

    fn admit(&mut self, batch: RecordBatch) -> (RecordBatch, Cost) {
        match self.appetite {
            Appetite::Slice => self.widths = Widths::of(&batch),
            _ => self.widths.widen(&batch),
        }
        self.rows += batch.num_rows();
        (batch, (self.weigh)(&self.widths, self.rows))
    }
}

/// Refuses work that would go on for too long `at_once`.
pub(super) fn check_steps(at_once: Cost) -> Result<()> {
    if at_once.steps > MOST_STEPS_AT_ONCE {
        return Err(carry(invalid!(
            "a window, an order or a join's key would take too long to compute; give it fewer rows, a simpler expression, or a narrow frame of ROWS"
        )));
    }
    Ok(())
}

/// Operators count all of a batch's memory against each slice of it that they hold.
pub(crate) fn copy(rows: &RecordBatch) -> Result<RecordBatch> {
    let columns = rows.columns().iter().map(detach).collect::<Result<_, _>>().map_err(carry)?;
    let options = RecordBatchOptions::new().with_row_count(Some(rows.num_rows()));
    Ok(RecordBatch::try_new_with_options(rows.schema(), columns, &options)?)
}

/// Gives way once. Tokio's own yield would wait for a scheduler, and a node's stage runs under none.
pub(super) async fn pause() {
    let mut has_paused = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_paused, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}
