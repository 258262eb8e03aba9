//! A value that may be replaced while a server runs, as its keys are.

use std::fmt;
use std::sync::Arc;

use parking_lot::Mutex;
use skyweave_error::Result;

/// The current value of something. It stays the same [`Arc`] until it has changed.
pub struct Live<T>(Arc<dyn Fn() -> Arc<T> + Send + Sync>);

impl<T: Send + Sync + 'static> Live<T> {
    /// Whatever `current` gives when it is asked.
    pub fn new(current: impl Fn() -> Arc<T> + Send + Sync + 'static) -> Self {
        Self(Arc::new(current))
    }

    /// The value as it is now.
    pub fn get(&self) -> Arc<T> {
        (self.0)()
    }

    /// What `derive` makes of each value, which it does once for each.
    pub fn map<U>(&self, derive: impl Fn(&T) -> U + Send + Sync + 'static) -> Live<U>
    where
        U: Send + Sync + 'static,
    {
        let first = self.get();
        let derived = derive(&first);
        self.follow((first, derived), move |value| Some(derive(value)))
    }

    /// The same, but it fails if the present value is of no use. A later one of that kind is passed over.
    pub fn try_map<U>(
        &self,
        derive: impl Fn(&T) -> Result<U> + Send + Sync + 'static,
    ) -> Result<Live<U>>
    where
        U: Send + Sync + 'static,
    {
        let first = self.get();
        let derived = derive(&first)?;
        Ok(self.follow((first, derived), move |value| derive(value).ok()))
    }

    fn follow<U: Send + Sync + 'static>(
        &self,
        (first, derived): (Arc<T>, U),
        derive: impl Fn(&T) -> Option<U> + Send + Sync + 'static,
    ) -> Live<U> {
        let (source, kept) = (self.clone(), Mutex::new((first, Arc::new(derived))));
        Live::new(move || {
            let (now, (seen, derived)) = (source.get(), &mut *kept.lock());
            if !Arc::ptr_eq(seen, &now) {
                *derived = derive(&now).map_or_else(|| derived.clone(), Arc::new);
                *seen = now;
            }
            derived.clone()
        })
    }
}

/// A value that never changes.
impl<T: Send + Sync + 'static> From<T> for Live<T> {
    fn from(value: T) -> Self {
        let value = Arc::new(value);
        Self::new(move || value.clone())
    }
}

impl<T> Clone for Live<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

/// It shows nothing, for the value may be a secret.
impl<T> fmt::Debug for Live<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Live").finish_non_exhaustive()
    }
}
