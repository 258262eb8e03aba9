//! Parcels as gRPC's messages, and back.
//!
//! An exchange looks to a proxy or a stock client like any call of Flight's. But the library's layers
//! cost a small call more than its rows do, and copy a large parcel once more at each end.
//!
//! ```text
//! message = 0, length: u32 big-endian, a `FlightData` in protocol buffers
//! ```

use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use arrow_flight::FlightData;
use axum::body::HttpBody;
use axum::http::{HeaderMap, HeaderValue};
use bytes::{Buf, BufMut, Bytes};
use futures::{Stream, StreamExt};
use hyper::body::Frame;
use prost::Message;
use tonic::Status;

use crate::exchange::Outbox;
use crate::parcel::{LARGEST_PARCEL_BYTES, or_error};

pub(crate) const CONTENT_TYPE: HeaderValue = HeaderValue::from_static("application/grpc");

/// A byte of flags, and then the length.
pub(crate) const PREFIX_BYTES: usize = 5;

/// How protocol buffers begin the field `data_body`, whose number is 1000.
const KEY_OF_A_BODY: [u8; 2] = [0xc2, 0x3e];

/// Parcels that are ready together share a frame up to this size, and so a packet and a wake-up.
/// Beyond it nothing is read ahead, for that would take more memory and save little.
const MOST_JOINED_BYTES: usize = 128 << 10;

/// A request or a reply on its way out.
pub(crate) struct Sending {
    /// None once it has ended.
    outbox: Option<Outbox>,
    /// The rest of the last frame's last parcel, which was too large to be worth copying.
    large_body: Option<Bytes>,
    /// A reply ends with a status.
    owes_status: bool,
}

impl Sending {
    pub(crate) fn request(outbox: Outbox) -> Self {
        Self { outbox: Some(outbox), large_body: None, owes_status: false }
    }

    pub(crate) fn reply(outbox: Outbox) -> Self {
        Self { owes_status: true, ..Self::request(outbox) }
    }

    /// Takes the parcels that are ready, as pieces of messages, and says how long those are.
    fn take_ready(&mut self, context: &mut Context<'_>) -> (Vec<(Vec<u8>, Bytes)>, usize) {
        let (mut ready, mut bytes) = (Vec::new(), 0);
        while bytes < MOST_JOINED_BYTES
            && let Some(outbox) = &mut self.outbox
            && let Poll::Ready(parcel) = outbox.poll_next_unpin(context)
        {
            let Some(parcel) = parcel else {
                self.outbox = None;
                break;
            };
            let (head, mut body) = message_of(or_error(parcel));
            bytes += head.len() + body.len();
            if body.len() > MOST_JOINED_BYTES {
                self.large_body = Some(std::mem::take(&mut body));
            }
            ready.push((head, body));
        }
        (ready, bytes - self.large_body.as_ref().map_or(0, Bytes::len))
    }
}

/// A parcel's message, as all that comes before its body, and that body.
fn message_of(mut parcel: FlightData) -> (Vec<u8>, Bytes) {
    const MOST_BYTES_OF_A_LENGTH: usize = 10;
    let body = std::mem::take(&mut parcel.data_body);
    let room = PREFIX_BYTES + parcel.encoded_len() + KEY_OF_A_BODY.len() + MOST_BYTES_OF_A_LENGTH;
    let mut head = Vec::with_capacity(room);
    head.put_bytes(0, PREFIX_BYTES);
    // These fail only for want of room, and a vector grows.
    let _ = parcel.encode(&mut head);
    if !body.is_empty() {
        head.extend(KEY_OF_A_BODY);
        let _ = prost::encode_length_delimiter(body.len(), &mut head);
    }
    // The other end refuses a length that does not fit.
    let length = u32::try_from(head.len() - PREFIX_BYTES + body.len()).unwrap_or(u32::MAX);
    head[1..PREFIX_BYTES].copy_from_slice(&length.to_be_bytes());
    (head, body)
}

impl HttpBody for Sending {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        if let Some(body) = self.large_body.take() {
            return Poll::Ready(Some(Ok(Frame::data(body))));
        }
        let (ready, bytes) = self.take_ready(context);
        if !ready.is_empty() {
            let mut frame = Vec::with_capacity(bytes);
            for (head, body) in ready {
                frame.extend_from_slice(&head);
                frame.extend_from_slice(&body);
            }
            return Poll::Ready(Some(Ok(Frame::data(frame.into()))));
        }
        if self.outbox.is_some() {
            return Poll::Pending;
        }
        let all_is_well = || HeaderMap::from_iter([(Status::GRPC_STATUS, HeaderValue::from(0))]);
        Poll::Ready(
            std::mem::take(&mut self.owes_status).then(|| Ok(Frame::trailers(all_is_well()))),
        )
    }

    /// So the last bytes of a request carry its end, which would otherwise be one more packet.
    fn is_end_stream(&self) -> bool {
        self.outbox.is_none() && self.large_body.is_none() && !self.owes_status
    }
}

/// The parcels in a request or a reply that comes as `chunks`. One that is cut short is left out.
pub(crate) fn parcels_in(
    mut chunks: impl Stream<Item = Result<Bytes, Status>> + Unpin,
) -> impl Stream<Item = Result<FlightData, Status>> {
    let mut gathering = Gathering::default();
    futures::stream::poll_fn(move |context| {
        loop {
            if let Some(message) = gathering.next_message()? {
                let garbled = |cause| Status::internal(format!("a message was garbled: {cause}"));
                return Poll::Ready(Some(FlightData::decode(message).map_err(garbled)));
            }
            let Some(chunk) = ready!(chunks.poll_next_unpin(context)?) else {
                return Poll::Ready(None);
            };
            gathering.unread = chunk;
        }
    })
}

/// Finds the messages in chunks of any size. One that lies within a chunk is not copied.
#[derive(Default)]
struct Gathering {
    unread: Bytes,
    /// The length of the next message, once its prefix has come.
    length: Option<usize>,
    /// What has come of that message, or else of its prefix.
    so_far: Vec<u8>,
}

impl Gathering {
    /// None if that needs another chunk.
    fn next_message(&mut self) -> Result<Option<Bytes>, Status> {
        if self.length.is_none()
            && let Some(mut prefix) = self.take(PREFIX_BYTES)
        {
            let (flags, length) = (prefix.get_u8(), prefix.get_u32() as usize);
            if flags != 0 || length > LARGEST_PARCEL_BYTES {
                return Err(Status::out_of_range("a message is compressed, or too large"));
            }
            self.length = Some(length);
        }
        Ok(self.length.and_then(|length| self.take(length)).inspect(|_| self.length = None))
    }

    fn take(&mut self, bytes: usize) -> Option<Bytes> {
        let Self { unread, so_far, .. } = self;
        if so_far.is_empty() && unread.len() >= bytes {
            return Some(unread.split_to(bytes));
        }
        if !unread.is_empty() {
            so_far.reserve_exact(bytes - so_far.len());
            so_far.extend_from_slice(&unread.split_to(unread.len().min(bytes - so_far.len())));
        }
        (so_far.len() == bytes).then(|| std::mem::take(so_far).into())
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use futures::{TryStreamExt, stream};

    use super::*;

    fn parcel(body_bytes: usize) -> FlightData {
        FlightData::new().with_app_metadata(vec![3; 9]).with_data_body(vec![7; body_bytes])
    }

    /// The frames of a request, and whether each was known to be the last.
    async fn frames_of(parcels: Vec<FlightData>) -> Vec<(Bytes, bool)> {
        let (mut body, mut frames) =
            (Sending::request(stream::iter(parcels).map(Ok).boxed()), vec![]);
        while let Some(frame) = poll_fn(|context| Pin::new(&mut body).poll_frame(context)).await {
            frames.push((frame.unwrap().into_data().unwrap(), body.is_end_stream()));
        }
        frames
    }

    async fn read(bytes: &[u8], step: usize) -> Result<Vec<FlightData>, Status> {
        let chunks = bytes.chunks(step).map(|chunk| Ok(Bytes::copy_from_slice(chunk)));
        parcels_in(stream::iter(chunks)).try_collect().await
    }

    #[tokio::test]
    async fn messages_are_the_librarys_own_and_are_found_however_they_are_divided() {
        let parcels = vec![parcel(0), FlightData::new(), parcel(300), parcel(200_000), parcel(1)];
        let as_usual = |parcel: &FlightData| {
            [&[0][..], &(parcel.encoded_len() as u32).to_be_bytes(), &parcel.encode_to_vec()]
                .concat()
        };
        let sent = Vec::from_iter(frames_of(parcels.clone()).await.into_iter().flat_map(|of| of.0));
        assert_eq!(sent, Vec::from_iter(parcels.iter().flat_map(as_usual)));
        for step in (1..30).chain([1000, sent.len()]) {
            assert_eq!(read(&sent, step).await.unwrap(), parcels);
            assert_eq!(read(&sent[..sent.len() - 1], step).await.unwrap(), parcels[..4]);
        }
    }

    #[tokio::test]
    async fn a_small_request_is_one_frame_and_nothing_is_read_ahead_of_a_large_parcel() {
        let ends = async |sizes: [usize; 3]| {
            Vec::from_iter(frames_of(sizes.map(parcel).into()).await.into_iter().map(|of| of.1))
        };
        assert_eq!(ends([0, 30_000, 0]).await, [true]);
        assert_eq!(ends([0, MOST_JOINED_BYTES + 1, 0]).await, [false, false, true]);
    }

    #[tokio::test]
    async fn a_message_that_is_compressed_or_too_large_or_garbled_is_refused() {
        for bytes in [&[1, 0, 0, 0, 0][..], &[0, 0x40, 0, 0, 1], &[0, 0, 0, 0, 1, 0xff]] {
            assert!(read(bytes, 2).await.is_err());
        }
    }
}
