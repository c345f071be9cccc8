//! Makes PUTs over connections whose writes the broker may hold back, to leave room on its link.
//!
//! reqwest does not show its sockets, so this is the library beneath it, as in `lean_client`.

#![expect(clippy::disallowed_types, reason = "this is the real client, which no simulation runs")]

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use hyper::header::{self, HeaderMap, HeaderValue};
use hyper::{Method, Request, Uri};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::{
    Connected, Connection, HttpConnector, capture_connection,
};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use reqwest::{Body, Response};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tower_service::Service;
use weir_index::BucketError;

use super::http::USER_AGENT;
use super::lean_client::{answered, is_direct, tcp_connector, with_tls};
use super::resolver::Resolver;

/// Does the writes of one connection, beneath TLS. It is dropped before the socket is closed.
pub trait PutWriter: Send {
    fn poll_write(
        &mut self,
        cx: &mut Context,
        stream: Pin<&mut TcpStream>,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>>;
}

/// Makes the writer of a new connection.
pub type PutWriters = Arc<dyn Fn(&TcpStream) -> Box<dyn PutWriter> + Send + Sync>;

pub(super) struct PutClient(Client<HttpsConnector<Connector>, Body>);

#[derive(Clone)]
struct Connector(HttpConnector<Resolver>, PutWriters);

struct Socket {
    writer: Box<dyn PutWriter>,
    stream: TcpStream,
}

impl PutClient {
    /// `None` if the way to `url` leads through a proxy.
    pub fn new(
        url: &str,
        resolver: Resolver,
        writers: PutWriters,
    ) -> Result<Option<Self>, BucketError> {
        if !is_direct(url) {
            return Ok(None);
        }
        let connector = with_tls(Connector(tcp_connector(resolver), writers))?;
        let mut client = Client::builder(TokioExecutor::new());
        Ok(Some(Self(client.pool_timer(TokioTimer::new()).build(connector))))
    }

    /// Returns once the head of the answer has come.
    pub async fn put(
        &self,
        uri: Uri,
        mut headers: HeaderMap,
        body: Body,
    ) -> Result<Response, BucketError> {
        headers.insert(header::USER_AGENT, HeaderValue::from_static(USER_AGENT));
        let mut request = Request::new(body);
        (*request.method_mut(), *request.uri_mut()) = (Method::PUT, uri);
        *request.headers_mut() = headers;
        let connection = capture_connection(&mut request);
        answered(self.0.request(request).await, connection)
    }
}

impl Service<Uri> for Connector {
    type Response = TokioIo<Socket>;
    type Error = <HttpConnector<Resolver> as Service<Uri>>::Error;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, cx: &mut Context) -> Poll<Result<(), Self::Error>> {
        self.0.poll_ready(cx)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let writers = self.1.clone();
        let socket = move |stream| TokioIo::new(Socket { writer: writers(&stream), stream });
        self.0.call(uri).map_ok(TokioIo::into_inner).map_ok(socket).boxed()
    }
}

impl Connection for Socket {
    fn connected(&self) -> Connected {
        self.stream.connected()
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, into)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let Self { writer, stream } = self.get_mut();
        writer.poll_write(cx, Pin::new(stream), slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
