//! Where a broker is: the name that it goes by, and the sockets that this means just now.
//!
//! Invariant: the name is kept as it was given or advertised, since that is what a certificate holds, and since a
//! broker may come back at another address.

use std::fmt::{self, Display, Formatter};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustls::pki_types::ServerName;
use weir_input::HostPort;

use crate::Unreached;

/// A broker by its name, which is looked up for each connection.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Broker {
    host: Arc<str>,
    port: u16,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address {
    host: Arc<str>,
    pub socket: SocketAddr,
}

impl Broker {
    /// As a response names it.
    pub fn new(host: &str, port: i32) -> Self {
        Self { host: host.into(), port: port as u16 }
    }

    /// Of a list of `HOST:PORT`.
    pub(crate) fn of_bootstrap(list: &str) -> Result<Vec<Self>> {
        let list = HostPort::parse_list(list).context("in --bootstrap")?;
        ensure!(!list.is_empty(), "say where the cluster is, with --bootstrap or --cluster");
        Ok(list.iter().map(|it| Self::new(it.host.as_str(), it.port.into())).collect())
    }

    pub(crate) async fn addresses(&self) -> Result<Vec<Address>> {
        self.at(tokio::net::lookup_host((&*self.host, self.port)).await)
    }

    fn at(&self, found: io::Result<impl Iterator<Item = SocketAddr>>) -> Result<Vec<Address>> {
        let unknown = || Unreached(format!("cannot find {self}"));
        let at = |socket| Address { host: self.host.clone(), socket };
        let all = Vec::from_iter(found.with_context(unknown)?.map(at));
        ensure!(!all.is_empty(), unknown());
        Ok(all)
    }
}

impl Display for Broker {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { host, port } = self;
        if host.contains(':') { write!(f, "[{host}]:{port}") } else { write!(f, "{host}:{port}") }
    }
}

impl Address {
    /// Every address of every `HOST:PORT` in a list. It fails only if there is none.
    pub fn of_bootstrap(list: &str) -> Result<Vec<Address>> {
        let look_up = |it: Broker| it.at((&*it.host, it.port).to_socket_addrs());
        let mut found = Vec::from_iter(Broker::of_bootstrap(list)?.into_iter().map(look_up));
        if found.iter().all(Result::is_err) {
            return found.swap_remove(0).context("in --bootstrap");
        }
        Ok(found.into_iter().flatten().flatten().collect())
    }

    /// IPv4, if it has both.
    pub async fn look_up(host: &str, port: u16) -> Option<Address> {
        let all = Broker::new(host, port.into()).addresses().await.ok()?;
        all.into_iter().min_by_key(|it| it.socket.is_ipv6())
    }

    /// What its certificate must be valid for.
    pub fn certified_name(&self) -> io::Result<ServerName<'static>> {
        self.host.to_string().try_into().map_err(io::Error::other)
    }
}

impl Display for Address {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        match self.host.parse() == Ok(self.socket.ip()) {
            true => write!(f, "{}", self.socket),
            false => write!(f, "{} ({})", self.host, self.socket),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_certificate_is_held_against_the_host_as_it_was_written() {
        for (entry, name) in
            [("localhost:1", "localhost"), ("127.0.0.1:1", "127.0.0.1"), ("[::1]:1", "::1")]
        {
            let address = &Address::of_bootstrap(entry).unwrap()[0];
            assert_eq!(address.certified_name().unwrap(), name.try_into().unwrap());
        }
    }
}
