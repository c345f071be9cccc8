//! Looks up the bucket's name.
//!
//! Invariant: a name has at most one look-up under way. A look-up cannot be called off, and keeps a
//! blocking thread for 20 s if the name servers are silent. One for each request would soon take
//! all of them, and reads of the log need those threads too.

#![expect(clippy::disallowed_methods, reason = "this is the real network")]

use std::collections::BTreeMap;
use std::error::Error;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use hyper_util::client::legacy::connect::dns as legacy;
use object_store::client::{DnsFuture, DnsResolver};
use rand::seq::SliceRandom;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tower_service::Service;

type LookUp = Shared<BoxFuture<'static, Result<Vec<IpAddr>, String>>>;

#[derive(Clone, Debug, Default)]
pub(super) struct Resolver(Arc<Mutex<BTreeMap<String, LookUp>>>);

impl Resolver {
    fn addresses(&self, host: &str) -> Resolving {
        let look_up = DnsResolver::resolve(self, host);
        Box::pin(async move {
            Ok(Box::new(look_up.await?.into_iter().map(|it| SocketAddr::new(it, 0))) as Addrs)
        })
    }

    fn look_up(&self, host: &str) -> LookUp {
        let start = || {
            let (under_way, host) = (self.0.clone(), host.to_owned());
            let asking = tokio::task::spawn_blocking(move || {
                let found = (&*host, 0).to_socket_addrs();
                under_way.lock().expect("nothing panics under it").remove(&host);
                found.map(|all| all.map(|it| it.ip()).collect()).map_err(|error| error.to_string())
            });
            asking
                .map(|found| found.unwrap_or_else(|error| Err(error.to_string())))
                .boxed()
                .shared()
        };
        let mut under_way = self.0.lock().expect("nothing panics under it");
        under_way.entry(host.to_owned()).or_insert_with(start).clone()
    }
}

/// For the library that fetches credentials.
impl DnsResolver for Resolver {
    fn resolve(&self, host: &str) -> DnsFuture {
        let look_up = self.look_up(host);
        Box::pin(async move {
            let mut found = look_up.await?;
            // To spread connections over the bucket's servers.
            found.shuffle(&mut rand::rng());
            Ok(found)
        })
    }
}

/// For requests to the bucket.
impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        self.addresses(name.as_str())
    }
}

/// For the client that makes GETs.
impl Service<legacy::Name> for Resolver {
    type Response = Addrs;
    type Error = Box<dyn Error + Send + Sync>;
    type Future = Resolving;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), Self::Error>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: legacy::Name) -> Resolving {
        self.addresses(name.as_str())
    }
}
