//! A table on its way out: computed as fast as it is read, and never short without saying so.

use std::iter::{once, zip};
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{Field, Schema, SchemaRef};
use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result, invalid};
use skyweave_formats::votable::Pieces;
use skyweave_store::batch_bytes;

/// Encoding more than this at once would keep other requests from the thread.
const SLICE_ROWS: usize = 4096;

/// Wide rows are encoded about this much at a time, for as text they may take six times the room.
const SLICE_BYTES: usize = 4 << 20;

/// A response begins once it is this long, or whole.
const HELD_BYTES: usize = 64 << 10;

/// The answer to a question. Dropping it, or the body that is made of it, stops the work.
pub(crate) struct Answer {
    /// Its columns.
    pub(crate) schema: SchemaRef,
    /// Its rows. It is whole if, and only if, this ends without an error.
    pub(crate) batches: BoxStream<'static, Result<RecordBatch>>,
}

/// Why no more rows follow.
#[derive(Clone, Debug)]
pub(crate) enum Ending {
    /// There are no more.
    Whole,
    /// There are more than were wanted.
    Overflow,
    /// There are some, but only the columns were asked for, so nobody takes this for all of them.
    NoneWanted,
    /// The rest could not be had.
    Failed(Error),
}

/// Writes a table in some format, a few rows at a time.
pub(crate) trait Encoder: Send + 'static {
    /// The format's media type.
    fn content_type(&self) -> &'static str;

    /// The bytes of more rows, after whatever must come before the first.
    fn rows(&mut self, batch: &RecordBatch) -> Result<Pieces>;

    /// The last bytes. If they cannot tell of this `ending`, an error breaks the response off.
    fn end(&mut self, ending: Ending) -> Result<Vec<u8>>;
}

impl Answer {
    /// The same rows with other columns: each is the one at that place, cast to the field's type.
    #[must_use]
    pub(crate) fn select(self, columns: Vec<(usize, Field)>) -> Self {
        let (places, fields): (Vec<_>, Vec<_>) = columns.into_iter().unzip();
        let schema = Arc::new(Schema::new(fields));
        let wanted = schema.clone();
        let select = move |batch: RecordBatch| {
            let strictly = CastOptions { safe: false, ..CastOptions::default() };
            let columns = zip(&places, wanted.fields()).map(|(&place, field)| {
                cast_with_options(batch.column(place), field.data_type(), &strictly).map_err(|cause| {
                    invalid!("column '{}' has a value that does not fit its type ({cause}); correct either", field.name())
                })
            });
            let rows = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
            RecordBatch::try_new_with_options(
                wanted.clone(),
                columns.collect::<Result<_>>()?,
                &rows,
            )
            .map_err(Error::internal)
        };
        let batches = self.batches.map(move |batch| select(batch?));
        Self { schema, batches: batches.boxed() }
    }

    /// Sends `most_rows` at most. A failure before the first row, or one that breaks off a short
    /// response, is returned instead, so that it can have a status and a reason.
    pub(crate) async fn respond(
        mut self,
        encoder: Box<dyn Encoder>,
        most_rows: u64,
    ) -> Result<Response> {
        let mut batches = self.batches.fuse();
        let first = batches.try_next().await?;
        self.batches = stream::iter(first.map(Ok)).chain(batches).boxed();
        let kind = [(CONTENT_TYPE, encoder.content_type())];
        let (mut held, mut rest) = (Vec::new(), self.encode(encoder, most_rows));
        while held.len() < HELD_BYTES {
            let Some(bytes) = rest.try_next().await? else {
                return Ok((kind, held).into_response());
            };
            held.extend(bytes);
        }
        let span = tracing::Span::current();
        let rest =
            rest.inspect_err(move |error| tracing::info!(parent: &span, %error, "broken off"));
        Ok((kind, Body::from_stream(stream::iter([Ok(held)]).chain(rest))).into_response())
    }

    /// The bytes of `most_rows` at most, which are a whole document if they end without an error.
    pub(crate) fn encode(
        self,
        encoder: Box<dyn Encoder>,
        most_rows: u64,
    ) -> BoxStream<'static, Result<Vec<u8>>> {
        let slices = self.batches.map_ok(|batch| stream::iter(slices(batch)).map(Ok)).try_flatten();
        let next = move |state: Option<(BoxStream<'static, _>, Box<dyn Encoder>, u64)>| async move {
            let (mut slices, mut encoder, rows_left) = state?;
            tokio::task::yield_now().await;
            let (bytes, rows_left) = step(&mut *encoder, slices.next().await, rows_left, most_rows);
            Some((bytes, rows_left.map(|rows_left| (slices, encoder, rows_left))))
        };
        let steps = stream::unfold(Some((slices.boxed(), encoder, most_rows)), next);
        steps.map_ok(|pieces| stream::iter(pieces).map(Ok)).try_flatten().boxed()
    }
}

pub(crate) fn one_piece(bytes: Vec<u8>) -> Pieces {
    Box::new(once(bytes))
}

/// The next bytes and, unless they are the last, how many more rows are wanted.
fn step(
    encoder: &mut dyn Encoder,
    next: Option<Result<RecordBatch>>,
    rows_left: u64,
    most_rows: u64,
) -> (Result<Pieces>, Option<u64>) {
    let Some(next) = next else { return (encoder.end(Ending::Whole).map(one_piece), None) };
    let encoded = next.and_then(|slice| {
        let rows = slice.num_rows() as u64;
        let bytes = encoder.rows(&slice.slice(0, rows.min(rows_left) as usize))?;
        Ok((bytes, rows_left.checked_sub(rows)))
    });
    match encoded {
        Ok((bytes, Some(rows_left))) => (Ok(bytes), Some(rows_left)),
        Ok((bytes, None)) => {
            let end =
                encoder.end(if most_rows == 0 { Ending::NoneWanted } else { Ending::Overflow });
            (end.map(|end| Box::new(bytes.chain([end])) as Pieces), None)
        }
        Err(error) => (encoder.end(Ending::Failed(error)).map(one_piece), None),
    }
}

fn slices(batch: RecordBatch) -> impl Iterator<Item = RecordBatch> {
    let rows = batch.num_rows();
    let step = (rows * SLICE_BYTES / batch_bytes(&batch).max(1)).clamp(1, SLICE_ROWS);
    (0..rows).step_by(step).map(move |first| batch.slice(first, step.min(rows - first)))
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, StringArray};

    use super::*;

    fn rows_of_slices(rows: usize, row_bytes: usize) -> Vec<usize> {
        let texts: ArrayRef = Arc::new(StringArray::from(vec!["x".repeat(row_bytes); rows]));
        let batch = RecordBatch::try_from_iter([("x", texts)]).unwrap();
        slices(batch).map(|slice| slice.num_rows()).collect()
    }

    #[test]
    fn the_wider_the_rows_the_fewer_are_encoded_at_once() {
        assert_eq!(rows_of_slices(SLICE_ROWS + 1, 100), [SLICE_ROWS, 1]);
        assert_eq!(rows_of_slices(5, SLICE_BYTES * 2 / 5), [2, 2, 1]);
        assert_eq!(rows_of_slices(2, 2 * SLICE_BYTES), [1, 1]);
        assert!(rows_of_slices(0, 100).is_empty());
    }
}
