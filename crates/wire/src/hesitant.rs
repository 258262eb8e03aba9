//! Letting a request's first bytes catch up with its headers, so that a small call leaves in one packet.
//!
//! HTTP/2's client writes a call's headers as soon as it has opened the stream, and only then runs the
//! task that has the body. On a small machine each packet costs more than its bytes do.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// Headers take less than this, even with a long token.
const SHORT_BYTES: usize = 1024;

/// A link that gives the other tasks a turn before it makes a short write. It holds nothing back itself.
pub(crate) struct Hesitant<Link> {
    link: Link,
    has_waited: bool,
}

impl<Link> Hesitant<Link> {
    pub(crate) fn new(link: Link) -> Self {
        Self { link, has_waited: false }
    }
}

impl<Link: AsyncWrite + Unpin> AsyncWrite for Hesitant<Link> {
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { link, has_waited } = self.get_mut();
        let is_short = parts.iter().map(|part| part.len()).sum::<usize>() < SHORT_BYTES;
        if is_short && !std::mem::replace(has_waited, true) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let written = Pin::new(link).poll_write_vectored(context, parts);
        *has_waited &= written.is_pending();
        written
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().link).poll_flush(context)
    }

    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().link).poll_shutdown(context)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }
}

impl<Link: AsyncRead + Unpin> AsyncRead for Hesitant<Link> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().link).poll_read(context, into)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use axum::body::Body;
    use axum::response::Response;
    use hyper_util::rt::TokioIo;
    use parking_lot::Mutex;
    use skyweave_error::Error;
    use tokio::io::{duplex, join, split};
    use tokio_util::io::InspectWriter;
    use tonic::transport::Endpoint;
    use tower::service_fn;

    use super::*;
    use crate::conversation::{Conversation, respond};
    use crate::exchange::{call, single};
    use crate::grpc::Sending;

    #[tokio::test(start_paused = true)]
    async fn a_small_request_is_one_write() {
        let (near, far) = duplex(1 << 20);
        let answer = |call, responder| {
            let reply = Response::new(Body::new(Sending::reply(single(&7_u8, &[]))));
            tokio::spawn(async move { (respond(responder, async { reply }).await, call) });
            None
        };
        let keep_alive = Duration::from_secs(3600);
        tokio::spawn(async move {
            Conversation::begin(far, keep_alive).await.unwrap().serve(answer).await
        });

        let ((reading, writing), writes) = (split(near), Arc::<Mutex<Vec<Vec<u8>>>>::default());
        let noted = writes.clone();
        let writing =
            InspectWriter::new(writing, move |bytes: &[u8]| noted.lock().push(bytes.into()));
        let link = Mutex::new(Some(TokioIo::new(Hesitant::new(join(reading, writing)))));
        let connect = service_fn(move |_| std::future::ready(link.lock().take().ok_or("again")));
        let channel =
            Endpoint::from_static("http://localhost").connect_with_connector_lazy(connect);
        for _ in 0..2 {
            writes.lock().clear();
            let mut reply =
                call(&channel, "far", Some("token"), single(&"asking", &[]), Error::unavailable)
                    .await
                    .unwrap();
            assert_eq!(reply.note::<u8>().await, Ok(7));
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        let first = &writes.lock()[0];
        assert!(first.windows(6).any(|bytes| bytes == b"asking"), "{first:?}");
    }
}
