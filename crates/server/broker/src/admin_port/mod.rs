//! Serves the admin port's connections, and decides which requests reach its routes.
//!
//! Invariant (I5): a connection carries one small request and ends soon, and there are only so many.

mod audited;
mod hosts;
mod login;
mod probed;

use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use axum::extract::{ConnectInfo, DefaultBodyLimit};
use axum::middleware::{from_fn, from_fn_with_state};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustls::server::Acceptor;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::LazyConfigAcceptor;

pub(crate) use self::hosts::Hosts;
pub use self::login::send_signed;
pub(crate) use self::login::{Logins, Stranger};
use self::probed::Probed;
use crate::connections::descriptors;
use crate::peers::Encryption;
use crate::security::ClientTls;
use crate::socket::{Socket, Tcp};

/// The first byte of TLS, and of no request of HTTP.
const TLS_HANDSHAKE: u8 = 22;
const LARGEST_HEAD: usize = 16 << 10;
const LARGEST_BODY: usize = 64 << 10;
const HEAD_WITHIN: Duration = Duration::from_secs(5);
/// From its first byte to the last of its answer.
const ALL_WITHIN: Duration = Duration::from_secs(20);

/// Probes have no password, and a load balancer's may name any host.
const HEALTH: [&str; 2] = ["/healthz", "/readyz"];

/// Every request carries it, at a port that has a certificate.
#[derive(Clone)]
pub(crate) struct HasHttps;

/// The other end of a connection.
#[derive(Clone, Copy)]
struct Visitor {
    address: SocketAddr,
    /// It crosses the network in the clear.
    is_exposed: bool,
    /// TLS has shown that it holds the cluster's secret.
    is_broker: bool,
}

/// The two kinds of TLS that the port may speak.
#[derive(Clone)]
struct Tls {
    browsers: Option<ClientTls>,
    brokers: Option<Encryption>,
}

impl Visitor {
    fn new(address: SocketAddr, own: IpAddr, has_tls: bool) -> Self {
        let is_local = address.ip().to_canonical().is_loopback() || address.ip() == own;
        Self { address, is_exposed: !has_tls && !is_local, is_broker: false }
    }
}

/// `logins` is `None` on an open cluster. Not `axum::serve`, which has no limit on its connections.
pub(crate) async fn serve(
    listener: TcpListener,
    routes: Router,
    hosts: Hosts,
    logins: Option<Logins>,
    tls: Option<ClientTls>,
) {
    let mut routes =
        routes.layer(DefaultBodyLimit::max(LARGEST_BODY)).layer(from_fn(audited::record));
    let tls = Tls { browsers: tls, brokers: logins.as_ref().map(Logins::encryption) };
    if tls.browsers.is_some() {
        routes = routes.layer(axum::Extension(HasHttps));
    }
    if let Some(logins) = logins {
        routes = routes.layer(from_fn_with_state(logins.into(), login::check));
    }
    let routes = routes.layer(from_fn_with_state(hosts.into(), hosts::check));
    let start =
        |stream| tokio::spawn(timeout(ALL_WITHIN, answer(stream, routes.clone(), tls.clone())));
    descriptors::accept_unauthenticated(listener, start).await;
}

/// Probes and commands send no password, and go on using plain HTTP on the same port.
async fn answer(stream: TcpStream, routes: Router, tls: Tls) -> anyhow::Result<()> {
    let (address, socket, mut first_byte) = (stream.peer_addr()?, stream.as_raw_fd(), [0]);
    timeout(HEAD_WITHIN, stream.peek(&mut first_byte)).await??;
    let has_tls = first_byte == [TLS_HANDSHAKE];
    let mut from = Visitor::new(address, stream.local_addr()?.ip(), has_tls);
    let stream = match has_tls {
        true => {
            let (socket, is_broker) = timeout(HEAD_WITHIN, tls.accept(Tcp::new(stream))).await??;
            from.is_broker = is_broker;
            socket
        }
        false => Socket::Plain(Tcp::new(stream)),
    };
    let stream = timeout(HEAD_WITHIN, Probed::new(stream, socket)).await??;
    let routes = TowerToHyperService::new(routes);
    let service = service_fn(|mut request: hyper::Request<_>| {
        request.extensions_mut().insert(ConnectInfo(from));
        routes.call(request)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_WITHIN);
    http.max_buf_size(LARGEST_HEAD).keep_alive(false);
    Ok(http.serve_connection(TokioIo::new(stream), service).await?)
}

impl Tls {
    /// With whether the other end is one of this cluster's brokers.
    async fn accept(self, tcp: Tcp) -> anyhow::Result<(Socket, bool)> {
        let start = LazyConfigAcceptor::new(Acceptor::default(), tcp).await?;
        let brokers = self.brokers.filter(|it| it.is_for_brokers(&start.client_hello()));
        let is_broker = brokers.is_some();
        let config = brokers.map(|it| it.server).or_else(|| Some(self.browsers?.for_browsers()));
        let tls = start.into_stream(config.context("the port has no certificate")?).await?;
        Ok((Socket::Encrypted(Box::new(tls.into())), is_broker))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_tls_hides_the_password_of_another_machine() {
        let own = "192.0.2.1".parse().unwrap();
        let is_exposed = |from: &str, tls| {
            Visitor::new(SocketAddr::new(from.parse().unwrap(), 1), own, tls).is_exposed
        };
        assert!(is_exposed("192.0.2.2", false) && !is_exposed("192.0.2.2", true));
        assert!(["192.0.2.1", "::1", "::ffff:127.0.0.1"].iter().all(|it| !is_exposed(it, false)));
    }
}
