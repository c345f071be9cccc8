//! Where something can be reached.

use std::fmt::{self, Display, Formatter};
use std::net::IpAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::BadInput;

/// A host goes into the catalog, and into every client's metadata.
const LONGEST_HOST: usize = 255;

/// A name or an IP address, without brackets, to which somebody could connect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Host(String);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct HostPort {
    pub host: Host,
    pub port: u16,
}

impl Host {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl HostPort {
    /// A list with commas between its addresses.
    pub fn parse_list(text: &str) -> Result<Vec<Self>, BadInput> {
        text.split(',').filter(|it| !it.trim().is_empty()).map(str::parse).collect()
    }
}

impl FromStr for Host {
    type Err = BadInput;

    fn from_str(text: &str) -> Result<Self, BadInput> {
        let text = text.trim();
        let host = text.strip_prefix('[').and_then(|it| it.strip_suffix(']')).unwrap_or(text);
        if host.len() > LONGEST_HOST {
            return Err(BadInput(format!("a host has {LONGEST_HOST} bytes at most")));
        }
        let mut labels = host.strip_suffix('.').unwrap_or(host).split('.');
        let is_plain = |it: u8| it.is_ascii_alphanumeric() || b"-_".contains(&it);
        let is_name = labels.all(|label| !label.is_empty() && label.bytes().all(is_plain))
            && !(host.contains('.') && host.bytes().all(|it| it.is_ascii_digit() || it == b'.'));
        match host.parse::<IpAddr>() {
            Ok(ip) if ip.to_canonical().is_unspecified() => {
                Err(BadInput(format!("nobody can connect to {ip}, which means every interface")))
            }
            Err(_) if !is_name => {
                Err(BadInput(format!("{host:?} is neither a host's name nor an IP address")))
            }
            _ => Ok(Self(host.into())),
        }
    }
}

impl FromStr for HostPort {
    type Err = BadInput;

    fn from_str(text: &str) -> Result<Self, BadInput> {
        let text = text.trim();
        let refuse = |cause| Err(BadInput(format!("{text:?} {cause}; write HOST:PORT")));
        if text.contains("://") {
            return refuse("begins with a protocol");
        }
        if text.contains([',', ';']) {
            return refuse("is a list, where one address belongs");
        }
        let Some((host, port)) = text.rsplit_once(':') else { return refuse("has no port") };
        let Ok(port @ 1..) = port.parse() else { return refuse("has no port from 1 to 65535") };
        Ok(Self { host: host.parse()?, port })
    }
}

impl Display for HostPort {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { host: Host(host), port } = self;
        if host.contains(':') { write!(f, "[{host}]:{port}") } else { write!(f, "{host}:{port}") }
    }
}

impl TryFrom<String> for Host {
    type Error = BadInput;

    fn try_from(text: String) -> Result<Self, BadInput> {
        text.parse()
    }
}

impl TryFrom<String> for HostPort {
    type Error = BadInput;

    fn try_from(text: String) -> Result<Self, BadInput> {
        text.parse()
    }
}

impl From<HostPort> for String {
    fn from(address: HostPort) -> Self {
        address.to_string()
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn names_and_ip_addresses_are_read_with_any_space_around_them() {
        let list = HostPort::parse_list(" weir_0.example.org.:1, 10.0.0.1:9092 ,[::1]:65535,\r\n");
        let shown = Vec::from_iter(list.unwrap().into_iter().map(String::from));
        assert_eq!(shown, ["weir_0.example.org.:1", "10.0.0.1:9092", "[::1]:65535"]);
    }

    #[test]
    fn an_address_that_nobody_could_use_is_refused_with_its_cause() {
        for (text, cause) in [
            ("0.0.0.0:9092", "every interface"),
            ("[::]:9092", "every interface"),
            ("PLAINTEXT://a:9092", "protocol"),
            ("a:1,b:2", "list"),
            ("a:1 b:2", "neither"),
            (":9092", "neither"),
            ("10.0.0.256:9092", "neither"),
            ("weir-$(ID).weir:9092", "neither"),
            ("weir-0..svc:9092", "neither"),
            ("a", "no port"),
            ("[::1]", "no port"),
            ("a:0", "no port"),
            ("a:90920", "no port"),
        ] {
            let BadInput(said) = text.parse::<HostPort>().unwrap_err();
            assert!(said.contains(cause), "{text}: {said}");
        }
    }

    #[test]
    fn any_text_is_refused_or_reads_the_same_once_it_is_shown() {
        let pieces = ["a", "1", "0", ".", ":", ":1", "::", "[", "]", " ", ",", "é", "-", "1.2.3.4"];
        let (mut random, mut accepted) = (StdRng::seed_from_u64(1), 0);
        for _ in 0..100_000 {
            let length = random.random_range(0..8);
            let text = String::from_iter((0..length).map(|_| *pieces.choose(&mut random).unwrap()));
            if let Ok(address) = text.parse::<HostPort>() {
                assert_eq!(address.to_string().parse(), Ok(address), "{text}");
                accepted += 1;
            }
        }
        assert!(accepted > 500, "{accepted}");
    }
}
