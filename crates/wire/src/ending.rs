//! Ending a small request with its last bytes.
//!
//! gRPC learns that a request is over only when it asks for more, and then says so in a frame of its
//! own. That would be one more packet for each call, and one more wake-up of the server.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::body::HttpBody;
use bytes::Bytes;
use hyper::body::Frame;
use tonic::Status;
use tonic::body::Body;

/// After a larger frame nothing is read ahead, for that would take more memory and save little.
const LARGEST_FRAME_BYTES: usize = 128 << 10;

type Next = Option<Result<Frame<Bytes>, Status>>;

/// The same body, which looks ahead to see whether each small frame is its last.
pub(crate) fn ending_promptly(body: Body) -> Body {
    Body::new(LookingAhead { body, next: Poll::Pending })
}

struct LookingAhead {
    body: Body,
    next: Poll<Next>,
}

impl HttpBody for LookingAhead {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Next> {
        let frame = match std::mem::replace(&mut self.next, Poll::Pending) {
            Poll::Ready(frame) => frame,
            Poll::Pending => ready!(Pin::new(&mut self.body).poll_frame(context)),
        };
        let data = frame.as_ref().and_then(|frame| frame.as_ref().ok()?.data_ref());
        if data.is_some_and(|data| data.len() <= LARGEST_FRAME_BYTES) {
            self.next = Pin::new(&mut self.body).poll_frame(context);
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        matches!(self.next, Poll::Ready(None))
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use futures::stream;

    use super::*;

    #[tokio::test]
    async fn a_small_last_frame_is_known_to_be_the_last() {
        let large = LARGEST_FRAME_BYTES + 1;
        for (lengths, ends) in [([9, 5], [false, true]), ([9, large], [false, false])] {
            let frames = stream::iter(lengths.map(|length| Ok::<_, Status>(vec![7; length])));
            let mut body = ending_promptly(Body::new(axum::body::Body::from_stream(frames)));
            for (length, is_end) in lengths.into_iter().zip(ends) {
                let frame = poll_fn(|context| Pin::new(&mut body).poll_frame(context)).await;
                let bytes = frame.unwrap().unwrap().into_data().unwrap();
                assert_eq!((bytes.len(), body.is_end_stream()), (length, is_end));
            }
            assert!(poll_fn(|context| Pin::new(&mut body).poll_frame(context)).await.is_none());
        }
    }
}
