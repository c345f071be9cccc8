//! Serves the admin port's connections, and decides which requests reach its routes.
//!
//! Invariant (I5): a connection carries one small request and ends soon, and there are only so many.

mod hosts;
mod login;

use std::time::Duration;

use axum::Router;
use axum::extract::{ConnectInfo, DefaultBodyLimit};
use axum::middleware::from_fn_with_state;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

pub(crate) use self::hosts::Hosts;
pub(crate) use self::login::Logins;
pub use self::login::send_signed;
use crate::descriptors;

const LARGEST_HEAD: usize = 16 << 10;
const LARGEST_BODY: usize = 64 << 10;
const HEAD_WITHIN: Duration = Duration::from_secs(5);
/// From its first byte to the last of its answer.
const ALL_WITHIN: Duration = Duration::from_secs(20);

/// Probes have no password, and a load balancer's may name any host.
const HEALTH: [&str; 2] = ["/healthz", "/readyz"];

/// `logins` is `None` on an open cluster. Not `axum::serve`, which has no limit on its connections.
pub(crate) async fn serve(
    listener: TcpListener,
    routes: Router,
    hosts: Hosts,
    logins: Option<Logins>,
) {
    let mut routes = routes.layer(DefaultBodyLimit::max(LARGEST_BODY));
    if let Some(logins) = logins {
        routes = routes.layer(from_fn_with_state(logins.into(), login::check));
    }
    let routes = routes.layer(from_fn_with_state(hosts.into(), hosts::check));
    let start = |stream| tokio::spawn(timeout(ALL_WITHIN, answer(stream, routes.clone())));
    descriptors::accept_unauthenticated(listener, start).await;
}

async fn answer(stream: TcpStream, routes: Router) -> anyhow::Result<()> {
    let (from, routes) = (stream.peer_addr()?, TowerToHyperService::new(routes));
    let service = service_fn(|mut request: hyper::Request<_>| {
        request.extensions_mut().insert(ConnectInfo(from));
        routes.call(request)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_WITHIN);
    http.max_buf_size(LARGEST_HEAD).keep_alive(false);
    Ok(http.serve_connection(TokioIo::new(stream), service).await?)
}
