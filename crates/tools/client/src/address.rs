//! Where a broker is: the name that it goes by, and the socket that this was found to mean.
//!
//! Invariant: the name is kept as it was given or advertised, since that is what a certificate holds.

use std::fmt::{self, Display, Formatter};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustls::pki_types::ServerName;
use weir_input::HostPort;

use crate::Unreached;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address {
    host: Arc<str>,
    pub socket: SocketAddr,
}

impl Address {
    /// Every address of every `HOST:PORT` in a list.
    pub fn of_bootstrap(list: &str) -> Result<Vec<Address>> {
        let list = HostPort::parse_list(list).context("in --bootstrap")?;
        ensure!(!list.is_empty(), "say where the cluster is, with --bootstrap or --cluster");
        let mut addresses = Vec::new();
        for entry in list {
            let host = entry.host.as_str();
            let sockets = (host, entry.port).to_socket_addrs();
            let sockets = sockets.with_context(|| Unreached(format!("{entry} in --bootstrap")))?;
            addresses.extend(sockets.map(|socket| Address { host: host.into(), socket }));
        }
        Ok(addresses)
    }

    /// IPv4, if it has both.
    pub async fn look_up(host: &str, port: u16) -> Option<Address> {
        let sockets = tokio::net::lookup_host((host, port)).await.ok()?;
        Some(Address { host: host.into(), socket: sockets.min_by_key(SocketAddr::is_ipv6)? })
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
