//! Sending batches in the background, so that one thread can keep many of them under way.

use std::panic::{AssertUnwindSafe, catch_unwind};

use skyweave_error::{Error, Result};
use skyweave_protocol::Receipt;

use crate::doubt::in_doubt;
use crate::input::locate;
use crate::runtime::Runtime;
use crate::{Batch, Call, Sky};

/// Sends the batches that are put in it, all at once and in no particular order.
pub struct Outbox {
    sky: Sky,
    /// Each batch waits on one of these threads. They are not the store's own, which the batches
    /// need for reading their tables.
    threads: Runtime,
}

impl Outbox {
    /// An outbox for `sky`. It must be kept until all its batches have ended.
    pub fn new(sky: Sky) -> Result<Self> {
        Ok(Self { sky, threads: Runtime::new()? })
    }

    /// Begins [`Sky::ingest_with_spare_key`], and gives its outcome to `ended` on another thread.
    ///
    /// Rows in memory or in a stream have been copied by the time that this returns. If it fails,
    /// nothing has been sent, and `ended` is not called.
    pub fn put(
        &self,
        mut batch: Batch,
        spare_key: String,
        mut call: Call,
        ended: impl FnOnce(Result<Receipt>) + Send + 'static,
    ) -> Result<()> {
        let given = batch.input.table.clone();
        let copy = if given.is_repeatable() {
            self.sky.0.runtime.wait(&mut call, async { given.lasting() })
        } else {
            self.sky.wait_for_copy(|| given.lasting(), &mut call)
        };
        batch.input.table = locate(copy, std::slice::from_ref(&batch.input))?;

        let (sky, call) = (self.sky.clone(), Call::default().within(call.time_left()));
        self.threads.start_blocking(move || {
            let key = batch.key.clone().unwrap_or_else(|| spare_key.clone());
            let ingest = AssertUnwindSafe(|| sky.ingest_with_spare_key(batch, spare_key, call));
            let panicked = |_| Err(in_doubt(&Error::internal("a panic"), &key));
            ended(catch_unwind(ingest).unwrap_or_else(panicked));
        });
        Ok(())
    }
}
