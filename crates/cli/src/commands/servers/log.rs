//! Writing a server's log, so that one which nobody reads holds nothing up.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;
use std::{mem, thread};

use parking_lot::{Condvar, Mutex};
use serde_json::json;

/// How long a line is waited for. It is nearly always written by then, and so outlives a crash.
const PATIENCE: Duration = Duration::from_millis(100);
/// The most that is kept while the log is held up. Further lines are only counted.
const MOST_WAITING_BYTES: usize = 1 << 20;

/// Hands lines to a thread of its own, which is the only one that can be stuck on standard error.
#[derive(Default)]
pub(super) struct Log {
    queue: Mutex<Queue>,
    has_lines: Condvar,
    has_written: Condvar,
}

#[derive(Default)]
struct Queue {
    lines: Vec<Vec<u8>>,
    bytes: usize,
    taken: u64,
    written: u64,
    /// The number of the last line that was waited for in vain. Nobody waits until it is written.
    overdue: u64,
    dropped: u64,
}

impl Log {
    pub(super) fn start() -> io::Result<Arc<Self>> {
        let log = Arc::new(Self::default());
        let writer = log.clone();
        thread::Builder::new().name("log".into()).spawn(move || writer.keep_writing())?;
        Ok(log)
    }

    fn keep_writing(&self) {
        loop {
            let mut queue = self.queue.lock();
            self.has_lines.wait_while(&mut queue, |queue| queue.lines.is_empty());
            let (lines, dropped) = (mem::take(&mut queue.lines), mem::take(&mut queue.dropped));
            let taken = queue.taken;
            queue.bytes = 0;
            drop(queue);

            // A log that cannot be written, as on a full disk, must not take the process with it.
            let _ = lines.iter().try_for_each(|line| io::stderr().write_all(line));
            if dropped > 0 {
                let news = "lines were dropped while the log was held up";
                let line = json!({"level": "WARN", "message": news, "lines": dropped});
                let _ = io::stderr().write_all(format!("{line}\n").as_bytes());
            }
            self.queue.lock().written = taken;
            self.has_written.notify_all();
        }
    }
}

/// Each write is one whole line.
impl Write for &Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = self.queue.lock();
        if queue.bytes >= MOST_WAITING_BYTES {
            queue.dropped += 1;
            return Ok(line.len());
        }
        queue.lines.push(line.to_vec());
        queue.bytes += line.len();
        queue.taken += 1;
        self.has_lines.notify_one();

        let number = queue.taken;
        let is_awaited = |queue: &mut Queue| (queue.overdue..number).contains(&queue.written);
        if self.has_written.wait_while_for(&mut queue, is_awaited, PATIENCE).timed_out() {
            queue.overdue = queue.overdue.max(number);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
