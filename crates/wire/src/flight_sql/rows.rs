//! A table as Flight's messages, of a size that every driver takes.

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use arrow_flight::encode::FlightDataEncoderBuilder;
use arrow_flight::error::FlightError;
use arrow_flight::{FlightData, FlightInfo};
use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_store::batch_bytes;
use tonic::Status;

use super::caller::Caller;
use super::{LARGEST_MESSAGE_BYTES, Replies};

/// Columns, and rows that are whole if they end without an error.
pub(super) type Table = (SchemaRef, BoxStream<'static, Result<RecordBatch>>);

/// The other half of a message is room for its header and its padding.
const BATCH_BYTES: usize = LARGEST_MESSAGE_BYTES / 2;

/// Columns in Flight's encoding.
pub(super) fn describe(schema: &Schema) -> Result<Bytes> {
    Ok(FlightInfo::new().try_with_schema(schema).map_err(Error::internal)?.schema)
}

/// Sends a table as fast as it is read. A failure ends it with a status, and never just ends it.
pub(super) fn send((schema, batches): Table, caller: Caller) -> Replies<FlightData> {
    let batches = batches
        .map_err(move |error| FlightError::from(caller.status(error)))
        .map_ok(|batch| stream::iter(cut(batch)).map(Ok))
        .try_flatten();
    // Flight's own cutting counts whole buffers and not slices, and takes rows to be of one size.
    let encoder = FlightDataEncoderBuilder::new().with_max_flight_data_size(usize::MAX);
    encoder.with_schema(schema).build(batches).map_err(Status::from).boxed()
}

fn cut(batch: RecordBatch) -> Vec<RecordBatch> {
    let (rows, half) = (batch.num_rows(), batch.num_rows() / 2);
    if half == 0 || batch_bytes(&batch) <= BATCH_BYTES {
        return vec![batch];
    }
    [batch.slice(0, half), batch.slice(half, rows - half)].into_iter().flat_map(cut).collect()
}
