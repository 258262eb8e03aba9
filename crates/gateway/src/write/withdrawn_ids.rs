//! Keeping the id of a withdrawn object from going to another star.
//!
//! Such an object's detections keep its id, so a light curve would have the rows of both stars. The id
//! is therefore in use for as long as any detection has it. Only an upsert may bring the object back.

use std::sync::Arc;

use futures::stream::TryStreamExt;
use skyweave_error::{Error, Result};
use skyweave_ledger::{IdList, State, Version, governing_name};
use skyweave_query::{Plan, Task};

use super::Writer;
use super::look_ups::IDS_PER_SEARCH;
use super::object_edits::ids_in;

impl Writer {
    /// One of the `sorted` ids, none of which names an object of the companion `name`, that the
    /// detections of a withdrawn object still have. Ids that have never been used cost no search.
    pub(super) async fn id_of_withdrawn_object(
        &self,
        state: &State,
        name: &str,
        sorted: &[i64],
    ) -> Result<Option<i64>> {
        let objects = state.catalogs.get(name).filter(|of| of.has_withdrawn_after(Version(0)));
        let detections = state.catalogs.get(governing_name(name));
        let Some(((objects, detections), column)) =
            objects.zip(detections).zip(detections.and_then(|of| of.layout.column_of_objects()))
        else {
            return Ok(None);
        };
        for ids in objects.ids_used_after(sorted, Version(0)).chunks(IDS_PER_SEARCH) {
            let (name, layout) = (detections.name.clone(), detections.layout.clone());
            let ids = IdList::of_integers(ids.to_vec())?;
            let compile = move || Task::looking_up_by((&name, &layout), (column, ids), &[column]);
            let task = Arc::new(self.view.workers.lane(false).compute(compile).await?);
            let sources = vec![state.catalogs.rows_at(detections, state.version())];
            let mut replies =
                self.search_all(Plan { task, tiling: state.tiling.clone(), sources }, state);
            while let Some(batches) = replies.try_next().await? {
                if let Some(&id) = ids_in(&batches).first() {
                    return Ok(Some(id));
                }
            }
        }
        Ok(None)
    }

    /// Succeeds unless a seed of the companion `name`, which has these `sorted` ids, has such an id.
    pub(super) async fn check_none_was_withdrawn(
        &self,
        state: &State,
        name: &str,
        sorted: &[i64],
    ) -> Result<()> {
        let Some(id) = self.id_of_withdrawn_object(state, name, sorted).await? else {
            return Ok(());
        };
        Err(Error::conflict(format!(
            "nothing was stored, for the detections of a withdrawn object still have the id {id}; give this object another or, if it is the same star, bring it back to '{name}' with upsert=True (or --upsert)"
        )))
    }
}
