//! The lists of segments that gateways have asked about, so that they need send only what has changed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::Result;
use skyweave_protocol::{Expected, ListDigest, SegmentList};
use skyweave_runtime::Workers;
use tokio::time::Instant;

/// Each gateway that watches the cluster's health has one.
const MOST_LISTS: usize = 64;

/// A list that has given way to a newer one is kept this long, for calls that overlap.
const KEPT_ONCE_CHANGED: Duration = Duration::from_secs(10);

/// Each list, and until when it is kept.
#[derive(Default)]
pub(super) struct Lists(Mutex<BTreeMap<ListDigest, (Arc<SegmentList>, Instant)>>);

impl Lists {
    /// All the segments that are `expected`, unless that builds on a list which is not here.
    pub(super) async fn resolve(
        &self,
        workers: &Workers,
        expected: Expected,
    ) -> Result<Option<Arc<SegmentList>>> {
        let Expected { base, digest, is_to_be_kept, .. } = expected;
        let find = |digest| self.0.lock().get(&digest).map(|(list, _)| list.clone());
        let list = match (find(digest), find(base)) {
            (Some(known), _) => Some(known),
            (None, earlier) => {
                let apply = move || Ok(expected.applied_to(&earlier.unwrap_or_default()));
                workers.in_background(apply).await?.map(Arc::new)
            }
        };
        if let Some(list) = list.as_ref().filter(|_| is_to_be_kept) {
            let (mut lists, now) = (self.0.lock(), Instant::now());
            lists.entry(base).and_modify(|(_, until)| *until = now + KEPT_ONCE_CHANGED);
            lists.retain(|_, (_, until)| *until > now);
            if lists.len() < MOST_LISTS || lists.contains_key(&digest) {
                lists.insert(digest, (list.clone(), now + Expected::KEPT_FOR));
            }
        }
        Ok(list)
    }
}

#[cfg(test)]
mod tests {
    use skyweave_store::StagingId;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn changes_count_only_on_top_of_the_list_that_they_were_made_for() {
        let (lists, staging) = (Lists::default(), StagingId::fresh());
        let named = |numbers: &[u32]| Vec::from_iter(numbers.iter().map(|&at| staging.segment(at)));
        let resolve = async |lists: &Lists, expected: &Expected| {
            let list = lists.resolve(&Workers::inline(), expected.clone()).await.unwrap();
            list.map(|list| Vec::from_iter(list.iter()))
        };
        let first = Expected::after(ListDigest::default(), Vec::new(), named(&[1, 2, 3]));
        let second = Expected::after(first.digest, named(&[2, 3]), named(&[3, 4]));
        assert_eq!(resolve(&lists, &second).await, None);
        assert_eq!(resolve(&lists, &first).await, Some(named(&[1, 2, 3])));
        assert_eq!(resolve(&lists, &second).await, Some(named(&[1, 3, 4])));
        let astray = Expected::after(second.digest, named(&[2]), named(&[5]));
        assert_eq!(resolve(&lists, &astray).await, None);
        tokio::time::sleep(KEPT_ONCE_CHANGED).await;
        resolve(&lists, &Expected::after(second.digest, Vec::new(), Vec::new())).await.unwrap();
        assert_eq!(lists.0.lock().len(), 1);
    }
}
