//! Calling every node without a burst, which would hold up the visits on a small machine.

use std::time::Duration;

use futures::stream::{self, StreamExt};
use tokio::time::sleep;

/// About four times what a call costs a slow machine and its link, and each byte that it carries.
const PAUSE_PER_CALL: Duration = Duration::from_millis(1);
const PAUSE_PER_BYTE: Duration = Duration::from_nanos(75);

/// Timers are too coarse for less, and a burst is still over in about a millisecond.
const SHORTEST_PAUSE: Duration = Duration::from_millis(4);

/// The results of `calls` in order. They begin a few at a time, and none waits for another to end.
pub async fn staggered<Call: Future>(calls: Vec<Call>) -> Vec<Call::Output> {
    staggered_by_size(calls.into_iter().map(|call| (0, call)).collect()).await
}

/// The same, given how many bytes each call carries.
pub async fn staggered_by_size<Call: Future>(calls: Vec<(usize, Call)>) -> Vec<Call::Output> {
    let count = calls.len().max(1);
    let next = |(mut calls, mut owed): (std::vec::IntoIter<(usize, Call)>, Duration)| async move {
        let (bytes, call) = calls.next()?;
        if owed >= SHORTEST_PAUSE {
            sleep(std::mem::take(&mut owed)).await;
        }
        Some((call, (calls, owed + PAUSE_PER_CALL + PAUSE_PER_BYTE * bytes as u32)))
    };
    stream::unfold((calls.into_iter(), Duration::ZERO), next).buffered(count).collect().await
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn calls_begin_a_few_at_a_time_and_a_slow_one_holds_up_no_other() {
        let began = Instant::now();
        let call = || async move {
            let begun_ms = began.elapsed().as_millis();
            sleep(Duration::from_secs(3)).await;
            begun_ms
        };
        let calls = [0, 0, 0, 0, 0, 200_000, 0].map(|bytes| (bytes, call()));
        assert_eq!(staggered_by_size(calls.into()).await, [0, 0, 0, 0, 4, 4, 21]);
    }
}
