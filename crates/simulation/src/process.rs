//! One process: a runtime of its own, whose clock moves only when it is stepped.
//!
//! To drop it is to kill every task at once, and not to step it is to pause them all.

use std::time::Duration;

use futures::future::join;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;
use tokio::time::{Instant, advance, sleep, sleep_until};

use crate::ledger::TICK_MS;
use crate::network::Delivery;
use crate::setup::Host;

pub(crate) struct Process {
    pub(crate) due_ms: u64,
    pub(crate) paused_until_ms: u64,
    /// How far its clock is to leap before anything else runs.
    pub(crate) jump_ms: u64,
    /// How long it may sleep through its timers. A message always wakes it.
    lateness_ms: u64,
    /// The true time at its last step, and what its own clock said.
    last_step: (u64, Instant),
    mail: Vec<Delivery>,
    main: JoinHandle<()>,
    runtime: Runtime,
}

impl Process {
    /// A process whose `main` must never end.
    pub(crate) fn start(
        host: Host,
        now_ms: u64,
        is_punctual: bool,
        main: impl Future<Output = ()> + Send + 'static,
    ) -> Self {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        let runtime = runtime.expect("a runtime without threads or sockets needs nothing");
        Self {
            due_ms: now_ms,
            paused_until_ms: 0,
            jump_ms: 0,
            lateness_ms: match host {
                _ if is_punctual => 10,
                Host::Gateway(_) | Host::Client(_) => 40,
                Host::Member(_) => TICK_MS,
                Host::Node(_) => 200,
            },
            last_step: (now_ms, runtime.block_on(async { Instant::now() })),
            mail: Vec::new(),
            main: runtime.spawn(main),
            runtime,
        }
    }

    pub(crate) fn deliver(&mut self, now_ms: u64, delivery: Delivery) {
        self.mail.push(delivery);
        self.due_ms = now_ms.max(self.paused_until_ms);
    }

    /// Stops it until a time. Its clock goes on meanwhile, unless the whole machine is `frozen`.
    pub(crate) fn pause(&mut self, until_ms: u64, is_frozen: bool) {
        if until_ms > self.paused_until_ms.max(self.last_step.0) {
            self.jump_ms += if is_frozen { 0 } else { until_ms - self.last_step.0 };
            (self.paused_until_ms, self.due_ms, self.last_step.0) = (until_ms, until_ms, until_ms);
        }
    }

    /// Runs it up to `now_ms`, hands it its mail, and lets it do all that it can without waiting.
    pub(crate) fn step(&mut self, now_ms: u64) {
        let jump = Duration::from_millis(std::mem::take(&mut self.jump_ms));
        let clock = self.last_step.1 + Duration::from_millis(now_ms - self.last_step.0) + jump;
        let deliver = async { self.mail.drain(..).for_each(|delivery| delivery()) };
        self.runtime.block_on(async {
            if jump.is_zero() {
                sleep_until(clock).await;
                deliver.await;
            } else {
                join(advance(jump), deliver).await;
            }
            // A paused clock moves only when no task can run.
            sleep(Duration::from_millis(1)).await;
        });
        (self.last_step, self.due_ms) = ((now_ms, clock), now_ms + self.lateness_ms);
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.main.is_finished()
    }
}
