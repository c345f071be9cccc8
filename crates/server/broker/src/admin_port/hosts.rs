//! Keeps other sites' pages, in an operator's browser, from using the admin port.
//!
//! Such a page can post to any address, which its `Origin` gives away. It can also have its own name
//! resolve to this broker (DNS rebinding), and then only its `Host` does. Ports are not checked,
//! since they change behind forwarding and are no help to an attacker.

use std::collections::BTreeSet;
use std::fs::read_to_string;
use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{ConnectInfo, Request, State};
use axum::http::header::{HOST, ORIGIN};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use weir_input::{Host, HostPort};
use weir_kafka::audit;

use super::{HEALTH, Visitor, audited};
use crate::Settings;

/// The names by which this broker may be called, besides any IP address.
pub(crate) struct Hosts(BTreeSet<String>);

impl Hosts {
    pub fn of(settings: &Settings) -> Self {
        let listeners = [&settings.admin, &settings.kafka, &settings.peer];
        let advertised: Vec<HostPort> =
            listeners.into_iter().filter_map(|it| it.advertise.as_ref()?.parse().ok()).collect();
        let hostname = weir_process::hostname();
        // That is where a machine's, a container's or a pod's full name is.
        let known = read_to_string("/etc/hosts").unwrap_or_default();
        let aliases = known.lines().filter_map(|line| line.split('#').next());
        let aliases = aliases.map(str::split_whitespace);
        let aliases = aliases.filter(|names| names.clone().any(|name| name == hostname)).flatten();
        let names = ["localhost", &hostname].into_iter().chain(aliases);
        let names = names.chain(advertised.iter().map(|it| it.host.as_str()));
        Self(names.chain(settings.admin_hosts.iter().map(Host::as_str)).map(normal).collect())
    }

    fn objection(&self, headers: &HeaderMap) -> Option<&'static str> {
        let host = headers.get(HOST).map(|host| host.as_bytes());
        // Every browser sends one.
        if host.is_some_and(|host| !self.is_own(host)) {
            return Some(
                "this broker does not go by that name; use its IP address, or add the name to admin_hosts\n",
            );
        }
        let origin = headers.get(ORIGIN)?.to_str().ok().and_then(|origin| origin.split_once("://"));
        let is_same = origin
            .zip(host)
            .is_some_and(|((_, it), host)| host.eq_ignore_ascii_case(it.as_bytes()));
        (!is_same).then_some("another site's page may not use this port\n")
    }

    fn is_own(&self, host: &[u8]) -> bool {
        Authority::try_from(host).is_ok_and(|authority| {
            let name = normal(authority.host());
            name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok() || self.0.contains(&name)
        })
    }
}

pub(super) async fn check(
    State(hosts): State<Arc<Hosts>>,
    ConnectInfo(from): ConnectInfo<Visitor>,
    request: Request,
    next: Next,
) -> Response {
    match hosts.objection(request.headers()).filter(|_| !HEALTH.contains(&request.uri().path())) {
        Some(objection) => {
            audit::admin_port_denial(
                from.address,
                &audited::name_of(&request),
                objection.trim_end(),
            );
            (StatusCode::FORBIDDEN, objection).into_response()
        }
        None => next.run(request).await,
    }
}

fn normal(name: &str) -> String {
    name.trim_end_matches('.').to_ascii_lowercase()
}
