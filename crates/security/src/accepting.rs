//! A listener's side of TLS, with whichever certificates the server has now.

use std::io;
use std::ops::{Deref, DerefMut};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use rustls_pki_types::UnixTime;
use skyweave_protocol::Live;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::server::danger::ClientCertVerifier;
use tokio_rustls::server::TlsStream;

/// How a listener shakes hands, and by what it judges its callers' certificates.
pub(crate) struct Terms {
    pub(crate) config: Arc<ServerConfig>,
    pub(crate) callers: Arc<dyn ClientCertVerifier>,
}

/// The TLS of one listener.
#[derive(Clone, Debug)]
pub struct ServerTls(pub(crate) Live<Terms>);

impl ServerTls {
    /// The same, for a port that tells its callers that it speaks HTTP/2.
    #[must_use]
    pub fn for_http2(&self) -> Self {
        Self(self.0.map(|Terms { config, callers }| {
            let mut config = ServerConfig::clone(config);
            config.alpn_protocols = vec![b"h2".into()];
            Terms { config: Arc::new(config), callers: callers.clone() }
        }))
    }

    /// Shakes hands with the caller on `socket`.
    pub async fn accept<Socket>(&self, socket: Socket) -> io::Result<Accepted<Socket>>
    where
        Socket: AsyncRead + AsyncWrite + Unpin,
    {
        let judged_by = self.0.get();
        let stream = TlsAcceptor::from(judged_by.config.clone()).accept(socket).await?;
        Ok(Accepted { stream, terms: self.0.clone(), judged_by })
    }
}

/// A connection that ends if its caller has shown a certificate whose authority has been retired since.
pub struct Accepted<Socket> {
    stream: TlsStream<Socket>,
    terms: Live<Terms>,
    judged_by: Arc<Terms>,
}

impl<Socket> Accepted<Socket> {
    /// The connection itself, whose caller is then not checked again.
    pub fn into_stream(self) -> TlsStream<Socket> {
        self.stream
    }

    fn check_caller(&mut self) -> io::Result<()> {
        let Some([own, rest @ ..]) = self.stream.get_ref().1.peer_certificates() else {
            return Ok(());
        };
        let terms = self.terms.get();
        if !Arc::ptr_eq(&terms, &self.judged_by) {
            let verdict = terms.callers.verify_client_cert(own, rest, UnixTime::now());
            verdict.map_err(|cause| io::Error::new(io::ErrorKind::PermissionDenied, cause))?;
            self.judged_by = terms;
        }
        Ok(())
    }
}

impl<Socket> Deref for Accepted<Socket> {
    type Target = TlsStream<Socket>;

    fn deref(&self) -> &Self::Target {
        &self.stream
    }
}

impl<Socket> DerefMut for Accepted<Socket> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.stream
    }
}

impl<Socket: AsyncRead + AsyncWrite + Unpin> AsyncRead for Accepted<Socket> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.check_caller()?;
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<Socket: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Accepted<Socket> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
