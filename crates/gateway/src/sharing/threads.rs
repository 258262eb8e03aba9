//! Threads of their own for each user's statements.
//!
//! A sort or a window computes for seconds without a pause, over all the rows that it holds. On
//! threads that users shared, everybody else's statements would wait for it. Threads of different
//! users take turns at the cores whatever they are doing, for the system sees to that.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use skyweave_error::Result;
use skyweave_protocol::User;
use skyweave_runtime::workers::runtime_for_statements;
use skyweave_store::wind_up;
use tokio::runtime::{Handle, Runtime};

/// The threads of the users who have statements under way.
#[derive(Default)]
pub(crate) struct ThreadsByUser(Mutex<BTreeMap<User, Arc<UserThreads>>>);

/// One user's. They last for as long as anybody holds this, or any work is left on them.
pub(crate) struct UserThreads {
    pub(crate) handle: Handle,
    runtime: Option<Runtime>,
}

impl ThreadsByUser {
    pub(crate) fn of(&self, user: &User) -> Result<Arc<UserThreads>> {
        let mut all = self.0.lock();
        all.retain(|owner, threads| {
            let is_busy = threads.handle.metrics().num_alive_tasks() > 0;
            owner == user || is_busy || Arc::strong_count(threads) > 1
        });
        if let Some(threads) = all.get(user) {
            return Ok(threads.clone());
        }
        let runtime = runtime_for_statements()?;
        let threads = UserThreads { handle: runtime.handle().clone(), runtime: Some(runtime) };
        Ok(all.entry(user.clone()).or_insert(Arc::new(threads)).clone())
    }
}

impl Drop for UserThreads {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(wind_up);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_users_threads_last_while_they_are_held_or_at_work_and_no_longer() {
        let (all, (release, released)) =
            (ThreadsByUser::default(), std::sync::mpsc::channel::<()>());
        let _held = all.of(&"ada".into()).unwrap();
        let at_work = all.of(&"bob".into()).unwrap().handle.spawn(async move { released.recv() });
        all.of(&"eve".into()).unwrap();
        all.of(&"vera".into()).unwrap();
        assert!(all.0.lock().keys().eq(&["ada", "bob", "vera"].map(User::from)));
        release.send(()).unwrap();
        assert_eq!(at_work.await.unwrap(), Ok(()));
    }
}
