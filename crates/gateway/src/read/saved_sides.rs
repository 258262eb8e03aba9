//! Matching a saved result. Its rows are in no cells, so the gateway reads and cuts them as an upload.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_batch::{ColumnNames, DeclaredMotion, RemarkedUnits};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{AtEpoch, State, Version};
use skyweave_protocol::{Heading, Rows, Stopwatch, Want};
use skyweave_query::{Query, Source, relabel};

use super::Reader;
use super::query::Reading;
use crate::sharing::Ticket;

/// Makes each side of a match that is a saved result into an upload, whose heading it adds to those
/// of the `uploads`. It gives the names of those results, in that order.
pub(super) fn take_as_uploads(
    query: &mut Query,
    uploads: &mut Vec<Heading>,
    (state, version): (&State, Version),
) -> Result<Vec<String>> {
    let (sent, mut names) = (uploads.len(), Vec::new());
    let (Some(join), None) = (&mut query.join, &query.batch) else { return Ok(names) };
    for (side, own_epoch) in [(&mut query.left, AtEpoch::Left), (&mut join.right, AtEpoch::Right)] {
        let Source::Catalog(name) = side else { continue };
        let layout = &state.catalogs.at(name, version)?.layout;
        if layout.is_saved() {
            if query.at_epoch.is_some_and(|at_epoch| at_epoch != own_epoch) {
                check_can_move(name, &layout.schema)?;
            }
            // The same on both sides is one upload, and so a self-match.
            if !names.contains(name) {
                uploads.push(heading(name, &layout.schema)?);
                names.push(name.clone());
            }
            *side = Source::Upload(sent + names.len() - 1);
        }
    }
    Ok(names)
}

/// A result does not record which of its columns were motions, so only the usual names can say.
fn check_can_move(name: &str, schema: &Schema) -> Result<()> {
    if DeclaredMotion::default().find(schema)?.changes_with_time() {
        return Ok(());
    }
    Err(invalid!(
        "'{name}' is a saved result with no proper motions that can be found, so at_epoch cannot move its rows; save it with columns called pmra, pmdec and ref_epoch, or match its rows as a table"
    ))
}

/// The rows come in no fixed order, so they cannot be numbered in place of ids.
fn heading(name: &str, schema: &Schema) -> Result<Heading> {
    let has = |column: &String| schema.index_of(column).is_ok();
    let of_side = |side| ["id", "ra", "dec"].map(|role| format!("{side}{role}"));
    let guess = || {
        let names = ColumnNames::default().with_position_in(schema).ok()?;
        let id = schema.field(names.guessed_id(schema)?).name().clone();
        Some([id, names.ra?, names.dec?])
    };
    let usual =
        ["", "left_", "right_"].map(of_side).into_iter().find(|roles| roles.iter().all(has));
    let [id, ra, dec] = usual.or_else(guess).ok_or_else(|| {
        invalid!(
            "'{name}' is a saved result with no id and position that can be found; save it with columns called id, ra and dec, or join it on a distance in SQL"
        )
    })?;
    // A result may be any slice of the sky, so its values say nothing of its unit, unless a remark does.
    let [of_ra, of_dec] =
        [&ra, &dec].map(|half| schema.field_with_name(half).map_err(Error::internal));
    let is_remarked = RemarkedUnits::of([of_ra?, of_dec?]).first().is_some();
    let in_degrees = |field: &Arc<Field>| {
        let mut field = Field::clone(field);
        if !is_remarked && [&ra, &dec].contains(&field.name()) {
            field.metadata_mut().entry("unit".into()).or_insert_with(|| "deg".into());
        }
        field
    };
    let schema = Arc::new(Schema::new(Vec::from_iter(schema.fields().iter().map(in_degrees))));
    let [id, ra, dec] = [id, ra, dec].map(Some);
    Ok(Heading { schema, names: ColumnNames { id, ra, dec, ..Default::default() } })
}

impl Reader {
    /// The rows of the saved result called `name`, under the `heading` that it was given.
    pub(super) async fn rows_of_saved(
        self: &Arc<Self>,
        (name, heading): (String, Heading),
        (state, version): (&State, Version),
        ticket: &Arc<Ticket>,
    ) -> Result<Rows> {
        let (search, want) = (Query::search(Source::Catalog(name)), Want::Rows);
        let (task, _) = self.bind(search, &[], (state, version), want, ticket).await?;
        let reading = Reading { state, version, want, missing: &[] };
        let replies =
            self.run_task(task.into(), Vec::new(), reading, ticket.clone(), Stopwatch::start());
        let batches = replies
            .await?
            .replies()
            .map_ok(|reply| stream::iter(reply.batches).map(Ok::<_, Error>));
        let schema = heading.schema.clone();
        let batches = batches
            .try_flatten()
            .map(move |rows| relabel(&rows?, &schema).map_err(Error::internal));
        Ok(Rows { heading, batches: batches.boxed() })
    }
}
