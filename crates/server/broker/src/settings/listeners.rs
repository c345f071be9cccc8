//! The addresses that a broker binds and advertises.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use documented::DocumentedFields;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use weir_catalog::Address;
use weir_input::HostPort;
use weir_kafka::Methods;

use super::identities::methods;
use super::{Method, Settings, Tls};

const MOST_LISTENERS: usize = 8;
const LONGEST_NAME: usize = 32;

#[derive(Clone, Debug, Default, Serialize, Deserialize, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct Listener {
    /// The address to bind.
    #[serde(deserialize_with = "address_to_bind")]
    pub listen: Option<SocketAddr>,
    /// The `host:port` that others are told to use, if not the one that is bound.
    pub advertise: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct NamedListener {
    /// The address to bind.
    #[serde(deserialize_with = "address_to_bind")]
    pub listen: Option<SocketAddr>,
    /// The `host:port` that its clients are told to use, if not the one that is bound.
    pub advertise: Option<String>,
    /// If false, its clients use no TLS, although `tls.certificate` is set.
    pub tls: bool,
    /// A PEM file with a certificate chain, in place of `tls.certificate`.
    pub certificate: Option<PathBuf>,
    /// A PEM file with that certificate's private key.
    pub key: Option<PathBuf>,
    /// If false, its clients do not log in. On a secured cluster they are the user `ANONYMOUS`, and
    /// may do what ACLs allow that user.
    pub logins: bool,
    /// How its clients log in, in place of `auth.methods`.
    pub methods: Vec<Method>,
    /// The rack that its clients are in. They write to the replicas there, and read from them.
    /// Give every broker the same.
    pub rack: Option<String>,
}

impl Default for NamedListener {
    fn default() -> Self {
        let (listen, advertise, certificate, key, methods, rack) = Default::default();
        Self { listen, advertise, tls: true, certificate, key, logins: true, methods, rack }
    }
}

/// One of the ports for Kafka's clients, with nothing left to a default.
pub(crate) struct KafkaListener {
    /// `None` for the section `kafka`.
    pub name: Option<String>,
    pub address: SocketAddr,
    pub tls: Tls,
    pub methods: Methods,
    pub rack: Option<String>,
}

impl KafkaListener {
    /// Where its settings are.
    pub fn section(&self) -> String {
        self.name.as_ref().map_or("kafka".into(), |name| format!("listeners.{name}"))
    }
}

impl Settings {
    pub const KAFKA_PORT: u16 = 9092;
    pub const PEER_PORT: u16 = 9117;
    pub const ADMIN_PORT: u16 = 9142;

    pub fn kafka_address(&self) -> SocketAddr {
        self.kafka.address(Self::KAFKA_PORT)
    }

    pub fn peer_address(&self) -> SocketAddr {
        self.peer.address(Self::PEER_PORT)
    }

    pub fn admin_address(&self) -> SocketAddr {
        self.admin.address(Self::ADMIN_PORT)
    }

    pub(crate) fn kafka_listeners(&self) -> Vec<KafkaListener> {
        let (address, tls) = (self.kafka_address(), self.tls.clone());
        let usual = methods(&self.auth.methods).unwrap_or(Methods::PASSWORD);
        let named = self.listeners.iter().filter_map(|(name, listener)| {
            let NamedListener { listen, tls, certificate, key, logins, rack, .. } =
                listener.clone();
            let tls = match (tls, &certificate) {
                (false, _) => Tls::default(),
                (true, None) => self.tls.clone(),
                (true, Some(_)) => Tls { certificate, key },
            };
            Some(KafkaListener {
                name: Some(name.clone()),
                address: listen?,
                tls,
                rack,
                methods: methods(&listener.methods).unwrap_or(if logins {
                    usual
                } else {
                    Methods::NONE
                }),
            })
        });
        [KafkaListener { name: None, address, tls, methods: usual, rack: self.client_rack.clone() }]
            .into_iter()
            .chain(named)
            .collect()
    }

    pub(super) fn check_listeners(&self) -> Result<()> {
        ensure!(self.listeners.len() <= MOST_LISTENERS, "name {MOST_LISTENERS} listeners at most");
        for (name, NamedListener { tls, certificate, key, logins, methods, .. }) in &self.listeners
        {
            let is_plain = |it: char| it.is_ascii_lowercase() || it.is_ascii_digit() || it == '_';
            ensure!(
                (1..=LONGEST_NAME).contains(&name.len()) && name.chars().all(is_plain),
                "a listener's name has up to {LONGEST_NAME} of a-z, 0-9 and _; rename {name:?}"
            );
            ensure!(
                certificate.is_some() == key.is_some(),
                "set both listeners.{name}.certificate and listeners.{name}.key"
            );
            ensure!(
                *tls || certificate.is_none(),
                "listeners.{name} has a certificate but `tls = false`; remove one of them"
            );
            ensure!(
                *logins || methods.is_empty(),
                "listeners.{name} has methods but `logins = false`; remove one of them"
            );
        }
        Ok(())
    }

    pub(super) fn advertised_listeners(&self) -> Result<BTreeMap<String, Address>> {
        let advertised = |(name, listener): (&String, &NamedListener)| {
            let section = format!("listeners.{name}");
            let bound = listener.listen.with_context(|| format!("set {section}.listen"))?;
            Ok((name.clone(), advertised(&section, bound, listener.advertise.as_deref())?))
        };
        self.listeners.iter().map(advertised).collect()
    }
}

impl Listener {
    fn address(&self, default_port: u16) -> SocketAddr {
        self.listen.unwrap_or(([127, 0, 0, 1], default_port).into())
    }

    pub(super) fn advertised(&self, section: &str, default_port: u16) -> Result<Address> {
        advertised(section, self.address(default_port), self.advertise.as_deref())
    }
}

fn advertised(section: &str, bound: SocketAddr, advertise: Option<&str>) -> Result<Address> {
    ensure!(bound.port() != 0, "set {section}.listen to a port above 0, which others can be told");
    let Some(advertise) = advertise else {
        ensure!(
            !bound.ip().is_unspecified(),
            "nobody can connect to {bound}; set {section}.advertise to this machine's host:port"
        );
        return Ok(Address { host: bound.ip().to_string(), port: bound.port() });
    };
    let advice = || format!("set {section}.advertise to where others can reach this broker");
    let HostPort { host, port } = advertise.parse().with_context(advice)?;
    Ok(Address { host: host.as_str().into(), port })
}

fn address_to_bind<'de, D: Deserializer<'de>>(from: D) -> Result<Option<SocketAddr>, D::Error> {
    let Some(text) = Option::<String>::deserialize(from)? else { return Ok(None) };
    let cause = match text.contains("://") {
        true => "begins with a protocol, but the sections tls and auth decide that",
        false => "is not an IP address with a port",
    };
    let refusal = format!("{text:?} {cause}; write IP:PORT, such as 0.0.0.0:9092");
    text.trim().parse().map(Some).map_err(|_| D::Error::custom(refusal))
}
