//! How checkpoints and back-ups have the records that are not filed.
//!
//! They are in order of version. A list of matches may be long, and a pipeline sends the same one
//! with every batch, so a batch has none if it has that of the batch before it.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Batch, MatchList};

type Unfiled = OrdMap<Arc<str>, Arc<Batch>>;

#[derive(Serialize, Deserialize)]
struct Written {
    key: Arc<str>,
    batch: Batch,
    repeats_matches: bool,
}

pub(crate) fn serialize<S: Serializer>(unfiled: &Unfiled, to: S) -> Result<S::Ok, S::Error> {
    let (mut all, mut last) = (Vec::from_iter(unfiled), None);
    all.sort_unstable_by_key(|(_, batch)| batch.version);
    to.collect_seq(all.into_iter().map(|(key, batch)| {
        let repeats_matches = last.replace(&batch.matches) == Some(&batch.matches);
        let matches = if repeats_matches { MatchList::default() } else { batch.matches.clone() };
        Written {
            key: key.clone(),
            batch: Batch { matches, ..Batch::clone(batch) },
            repeats_matches,
        }
    }))
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Unfiled, D::Error> {
    let mut last = MatchList::default();
    let read = |Written { key, batch, repeats_matches }| {
        if !repeats_matches {
            last = batch.matches;
        }
        (key, Arc::new(Batch { matches: last.clone(), ..batch }))
    };
    Ok(Vec::<Written>::deserialize(from)?.into_iter().map(read).collect())
}
