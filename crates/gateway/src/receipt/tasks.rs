//! Checking the tables that a batch asks for, and making their tasks once for all the batches that ask.

use std::collections::HashSet;
use std::sync::Arc;

use skyweave_error::{Error, Result, Subject, invalid};
use skyweave_ledger::{Condition, Layout, Match, OBJECT_ID, State, Version};
use skyweave_query::{Binding, Query, Source, Task, TaskCache};
use skyweave_runtime::compiling::compile_for_visit;

use super::Receipts;

/// The ledger and every gateway keep what a batch was matched with.
const MOST_MATCHES: usize = 100;
const MOST_TEXT_BYTES: usize = 256 << 10;

const USUAL_MATCH_BYTES: usize = 256;

/// Tasks by what was asked and the addresses of the two layouts. A task holds its layouts, so no other
/// can come to have their addresses.
pub(crate) type Tasks = TaskCache<(Vec<u8>, [usize; 2])>;

pub(crate) fn check_matches(matches: &[Match]) -> Result<()> {
    if matches.len() > MOST_MATCHES {
        return Err(invalid!(
            "a batch can be matched with {MOST_MATCHES} catalogs as it arrives; match it with the others afterwards"
        ));
    }
    if matches.iter().flat_map(Match::texts).map(|text| 1 + text.len()).sum::<usize>()
        > MOST_TEXT_BYTES
    {
        return Err(invalid!(
            "the names and conditions of a batch's matches are over {} KiB in all; \
             shorten them, or write '*' for all the columns",
            MOST_TEXT_BYTES >> 10
        ));
    }
    let mut named = HashSet::new();
    if let Some(twice) = matches.iter().map(|of| &of.name).find(|&name| !named.insert(name)) {
        return Err(invalid!("'{twice}' is to be matched twice; name it once"));
    }
    Ok(())
}

impl Receipts {
    /// The task for a table that is `wanted` for a batch of `catalog`, given the layouts of its sides.
    pub(crate) async fn task_of(
        &self,
        catalog: &str,
        wanted: &Match,
        layouts: [&Arc<Layout>; 2],
    ) -> Result<Arc<Task>> {
        let asked = postcard::to_extend(&(catalog, wanted), Vec::with_capacity(USUAL_MATCH_BYTES));
        let asked = asked.map_err(Error::internal)?;
        let key = (asked, layouts.map(|layout| Arc::as_ptr(layout).addr()));
        if let Some(task) = self.tasks.get(&key) {
            return Ok(task);
        }
        let task =
            compile_for_visit(Binding::of_receipt(catalog, wanted, layouts), &self.view.workers);
        let task = task.await.map_err(|error| {
            let name = &wanted.name;
            error.within(format_args!("the match '{name}'")).about(Subject::Match(name.clone()))
        })?;
        // A task drops repeated names, so it would not be charged for such a key.
        if task.binding().query.columns.len() == wanted.columns.len() {
            self.tasks.keep(key, &task);
        }
        Ok(task)
    }

    /// The task that tests `found_where` on the rows of a batch of `catalog`, which have this `layout`.
    pub(crate) async fn task_of_founders(
        &self,
        (catalog, layout): (&str, &Arc<Layout>),
        found_where: &str,
    ) -> Result<Arc<Task>> {
        let key = (found_where.as_bytes().to_vec(), [Arc::as_ptr(layout).addr(), 0]);
        if let Some(task) = self.tasks.get(&key) {
            return Ok(task);
        }
        let conditions = vec![Condition { sql: found_where.to_owned(), side: None }];
        let query = Query { conditions, ..Query::search(Source::Catalog(catalog.to_owned())) };
        let task = compile_for_visit(Binding::of_search(query, layout), &self.view.workers).await;
        let task = task.map_err(|error| error.within(format_args!("found_where")))?;
        if layout.column_of_objects().is_some_and(|column| task.tests_column(column)) {
            return Err(invalid!(
                "found_where names '{OBJECT_ID}', which a row has only afterwards; test the table's own columns"
            ));
        }
        self.tasks.keep(key, &task);
        Ok(task)
    }

    /// The tasks of `matches` with the other catalogs as they are at `version`, if the batch's own has
    /// the columns of `layout`. A batch is refused before it is stored if this fails.
    pub(crate) async fn tasks_of(
        &self,
        (catalog, layout): (&str, &Arc<Layout>),
        matches: &[Match],
        (state, version): (&State, Version),
    ) -> Result<Vec<Arc<Task>>> {
        let stored = |name: &str| state.catalogs.at(name, version).map(|of| of.layout_at(version));
        let own = stored(catalog).ok().filter(|&own| own == layout).unwrap_or(layout);
        let mut tasks = Vec::new();
        for wanted in matches {
            let right = if wanted.catalog == catalog { own } else { stored(&wanted.catalog)? };
            let task = self.task_of(catalog, wanted, [own, right]).await?;
            // A catalog that cannot be read just now is no reason to refuse a batch.
            if wanted.own_radii.is_some()
                && stored(&wanted.catalog).is_ok_and(|it| it == right)
                && let Err(refusal @ Error::InvalidInput(_)) =
                    Box::pin(self.radii_for(&task, (state, version))).await
            {
                return Err(refusal.within(format_args!("the match '{}'", wanted.name)));
            }
            tasks.push(task);
        }
        Ok(tasks)
    }
}
