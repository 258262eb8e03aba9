//! Asking whether the keys of failed batches are unused, many in one call.
//!
//! Under an overload, thousands of batches may give up in a second. A call for each would add to
//! the load, and those that went unanswered would turn plain refusals into doubts.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::Result;
use skyweave_protocol::MOST_KEYS_AT_ONCE;
use tokio::time::{Instant, sleep_until};

struct Question {
    key: String,
    catalog: String,
    is_unused: OnceLock<bool>,
}

/// One connection's open questions.
#[derive(Default)]
pub(crate) struct UnusedKeys {
    questions: Mutex<Vec<Weak<Question>>>,
    /// When the next call may begin. Whoever makes it holds this meanwhile.
    next_call: tokio::sync::Mutex<Option<Instant>>,
}

impl UnusedKeys {
    /// Whether a call to `ask` that began after this one says that `key` is unused.
    /// Calls are made at least `gap` apart.
    pub(crate) async fn include<Asked: Future<Output = Result<Vec<bool>>>>(
        &self,
        (catalog, key): (&str, &str),
        gap: Duration,
        ask: impl Fn(Vec<String>) -> Asked,
    ) -> bool {
        let is_unused = OnceLock::new();
        let own = Arc::new(Question { key: key.into(), catalog: catalog.into(), is_unused });
        self.questions.lock().push(Arc::downgrade(&own));
        let mut next_call = self.next_call.lock().await;
        while own.is_unused.get().is_none() {
            sleep_until(next_call.unwrap_or_else(Instant::now)).await;
            *next_call = Some(Instant::now() + gap);
            let open = self.open_questions(catalog);
            let asked = ask(open.iter().map(|question| question.key.clone()).collect());
            let mut answers = asked.await.unwrap_or_default().into_iter();
            for question in open {
                question.is_unused.get_or_init(|| answers.next() == Some(true));
            }
        }
        own.is_unused.get() == Some(&true)
    }

    fn open_questions(&self, catalog: &str) -> Vec<Arc<Question>> {
        let mut questions = self.questions.lock();
        questions
            .retain(|question| question.upgrade().is_some_and(|it| it.is_unused.get().is_none()));
        let open = questions.iter().filter_map(Weak::upgrade);
        open.filter(|question| question.catalog == catalog).take(MOST_KEYS_AT_ONCE).collect()
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn keys_share_a_call_and_each_gets_its_own_answer_though_an_asker_gives_up() {
        let (keys, calls) = (UnusedKeys::default(), Mutex::new(Vec::new()));
        let ask = |asked: Vec<String>| {
            calls.lock().push(asked.len());
            async move {
                sleep(Duration::from_millis(50)).await;
                Ok(asked.iter().map(|key| key.ends_with('3')).collect())
            }
        };
        let one = async |number: u64| {
            let (key, patience) = (number.to_string(), if number == 1 { 120 } else { 500 });
            timeout(
                Duration::from_millis(patience),
                keys.include(("stars", &key), Duration::from_millis(100), ask),
            )
            .await
            .ok()
        };
        let answers = join_all((0..5).map(one)).await;
        assert_eq!(answers, [Some(false), None, Some(false), Some(true), Some(false)]);
        assert_eq!(*calls.lock(), [1, 4, 3]);
    }
}
