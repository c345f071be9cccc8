//! Reads how to reach the source from the properties file that its own tools use.
//!
//! Settings that do not concern the connection are passed over. Invariant: no error quotes a password.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use regex_lite::Regex;
use rustls::ClientConfig;
use weir_client::{Dialer, Login, Mechanism, Trust};

use crate::Endpoint;
use crate::key_stores::Store;

/// `${env:NAME}` or `${file:PATH:KEY}`, of Kafka's config providers.
static REFERENCE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"\$\{([\w.-]+):(?:([^}]*):)?([^}:]*)\}").expect("it is valid"));
/// An option of a JAAS entry, in either quotes or in none. A comment matches too, so that nothing within it does.
static OPTION: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"(?s:/\*.*?\*/)|//.*|(\w+)\s*=\s*(?:"((?:[^"\\]|\\.)*)"|'((?:[^'\\]|\\.)*)'|([^\s;"']+))"#)
        .expect("it is valid")
});
/// A line's name and its value, still with their escapes.
static PROPERTY: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"^((?:[^\\=:\s]|\\.)*)\s*[=:]?\s*(.*)").expect("it is valid"));
/// Kafka's tools pass over a listener's name before an address.
static PROTOCOL: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"[\w.-]*://").expect("it is valid"));

#[derive(Default)]
struct Properties(HashMap<String, String>);

impl Endpoint {
    /// `from` overrides the file's `bootstrap.servers`.
    pub fn of_source(from: Option<&str>, file: Option<&Path>, patience: Duration) -> Result<Self> {
        let read = || {
            let properties = file.map(Properties::read).transpose()?.unwrap_or_default();
            anyhow::Ok((properties.dialer()?, properties.get("bootstrap.servers")?))
        };
        let shown = file.unwrap_or("".as_ref()).display();
        let (dialer, listed) = read().with_context(|| format!("in --from-config {shown}"))?;
        let bootstrap = from.map(String::from).or(listed).filter(|it| !it.trim().is_empty());
        let bootstrap = bootstrap.context("say where the source is, with --from HOST:PORT")?;
        Ok(Self { dialer, bootstrap: PROTOCOL.replace_all(&bootstrap, "").into(), patience })
    }
}

impl Properties {
    fn read(file: &Path) -> Result<Self> {
        let bytes = weir_input::text::read_bytes(file)
            .with_context(|| format!("cannot read {}", file.display()))?;
        Self::parse(&bytes)
    }

    /// As `java.util.Properties` does.
    fn parse(bytes: &[u8]) -> Result<Self> {
        // Java reads these files as Latin-1, but people write them in UTF-8.
        let latin_1 = |_| bytes.iter().map(|&it| char::from(it)).collect();
        let text = str::from_utf8(bytes).map_or_else(latin_1, String::from).replace("\r\n", "\n");
        let (mut all, mut lines) =
            (HashMap::new(), (1..).zip(text.split(['\n', '\r']).map(str::trim_ascii_start)));
        while let Some((number, line)) = lines.next() {
            if line.is_empty() || line.starts_with(['#', '!']) {
                continue;
            }
            let mut line = line.to_owned();
            while (line.len() - line.trim_end_matches('\\').len()) % 2 == 1 {
                line.pop();
                line += lines.next().map_or("", |(_, next)| next);
            }
            let parts = PROPERTY.captures(&line).expect("every line matches");
            let (name, value) =
                (decoded(&parts[1]).zip(decoded(&parts[2]))).with_context(|| {
                    format!("line {number} has a bad \\u escape; write a backslash as two")
                })?;
            all.insert(name, value);
        }
        Ok(Self(all))
    }

    /// Trimmed, as Kafka has it, and with its references filled in.
    fn get(&self, name: &str) -> Result<Option<String>> {
        let Some(value) = self.0.get(name).map(|it| it.trim()) else { return Ok(None) };
        let (mut filled, mut done) = (String::new(), 0);
        for found in REFERENCE.captures_iter(value) {
            let Some(class) = self.0.get(&format!("config.providers.{}.class", &found[1])) else {
                continue;
            };
            let (whole, path, key) = (
                found.get(0).expect("it matched"),
                found.get(2).map_or("", |it| it.as_str()),
                &found[3],
            );
            let provided = match class.trim().rsplit('.').next() {
                Some("EnvVarConfigProvider") => std::env::var(key).ok(),
                Some("FileConfigProvider") => Self::read(path.as_ref())?.0.remove(key),
                Some("DirectoryConfigProvider") => {
                    weir_input::text::read_password(&Path::new(path).join(key)).ok()
                }
                _ => bail!("{name} needs {class}, but only Kafka's own config providers are known"),
            };
            filled += &value[done..whole.start()];
            filled += &provided.with_context(|| {
                format!("{name} refers to {}, which has no value", whole.as_str())
            })?;
            done = whole.end();
        }
        Ok(Some(filled + &value[done..]))
    }

    fn dialer(&self) -> Result<Dialer> {
        let protocol = self.get("security.protocol")?.map(|it| it.to_uppercase());
        let (has_tls, has_login) = match protocol.as_deref().unwrap_or("PLAINTEXT") {
            "PLAINTEXT" => (false, false),
            "SSL" => (true, false),
            "SASL_PLAINTEXT" => (false, true),
            "SASL_SSL" => (true, true),
            other => bail!(
                "security.protocol is {other}; give PLAINTEXT, SSL, SASL_PLAINTEXT or SASL_SSL"
            ),
        };
        let (tls, login) = (
            has_tls.then(|| self.tls()).transpose()?,
            has_login.then(|| self.login()).transpose()?,
        );
        Ok(Dialer { client_id: "weir-link", tls, login })
    }

    fn login(&self) -> Result<Login> {
        // The plural and the two settings of their own are librdkafka's.
        let named = self.get("sasl.mechanism")?.or(self.get("sasl.mechanisms")?);
        let named = named.unwrap_or("unset, which means GSSAPI".into());
        let mechanism = named.parse::<Mechanism>().map_err(|_| {
            anyhow!("sasl.mechanism is {named}, but a link logs in only with SCRAM-SHA-256, SCRAM-SHA-512 or PLAIN")
        })?;
        let entry = self.get("sasl.jaas.config")?.unwrap_or_default();
        let option = |name: &str| {
            let named = OPTION
                .captures_iter(&entry)
                .filter(|it| it.get(1).is_some_and(|it| it.as_str() == name));
            let found = named.last();
            let value = found
                .and_then(|it| it.iter().skip(2).flatten().next())
                .map(|it| unescaped(it.as_str()));
            let value = value.or(self.get(&format!("sasl.{name}"))?);
            value.with_context(|| format!("sasl.jaas.config must have {name}=\"...\"; if it spans lines, end each but the last with \\"))
        };
        Ok(Login { user: option("username")?, password: option("password")?, mechanism })
    }

    fn tls(&self) -> Result<Arc<ClientConfig>> {
        let (password, key_password) =
            (self.get("ssl.keystore.password")?, self.get("ssl.key.password")?);
        let trusted = self.store(
            &["ssl.truststore.certificates"],
            &["ssl.truststore.location", "ssl.ca.location"],
            (self.get("ssl.truststore.password")?.as_deref(), None),
            false,
        )?;
        let own = self.store(
            &["ssl.keystore.key", "ssl.keystore.certificate.chain"],
            &["ssl.keystore.location", "ssl.key.location", "ssl.certificate.location"],
            (password.as_deref(), key_password.as_deref()),
            true,
        )?;
        ensure!(
            trusted.as_ref().is_none_or(|it| !it.certificates.is_empty()),
            "the truststore has no certificate"
        );
        let identity = own.map(Store::identity).transpose()?;
        let checks_names = self
            .get("ssl.endpoint.identification.algorithm")?
            .is_none_or(|it| !["", "none"].contains(&it.as_str()));
        Trust { trusted: trusted.map(|it| it.certificates), checks_names, identity }.config()
    }

    /// All that these settings hold, in themselves or in the files that they name.
    fn store(
        &self,
        texts: &[&str],
        files: &[&str],
        passwords: (Option<&str>, Option<&str>),
        wants_key: bool,
    ) -> Result<Option<Store>> {
        let mut store = None::<Store>;
        for name in texts.iter().chain(files) {
            let Some(value) = self.get(name)?.filter(|it| !it.is_empty()) else { continue };
            let (bytes, shown) = match files.contains(name) {
                true => (
                    std::fs::read(&value)
                        .with_context(|| format!("cannot read {value}, the {name}"))?,
                    format!("{name} {value}"),
                ),
                false => (value.into_bytes(), (*name).into()),
            };
            store.get_or_insert_default().add(&bytes, passwords, wants_key).context(shown)?;
        }
        Ok(store)
    }
}

/// Without the escapes of a properties file.
fn decoded(escaped: &str) -> Option<String> {
    let (mut characters, mut units) = (escaped.chars(), Vec::new());
    while let Some(mut character) = characters.next() {
        if character == '\\' {
            character = match characters.next()? {
                'u' => {
                    let mut digit = || Some(characters.next()?.to_digit(16)? as u16);
                    units.push((0..4).try_fold(0, |unit, _| Some(unit << 4 | digit()?))?);
                    continue;
                }
                't' => '\t',
                'n' => '\n',
                'r' => '\r',
                'f' => '\x0c',
                other => other,
            };
        }
        units.extend_from_slice(character.encode_utf16(&mut [0; 2]));
    }
    String::from_utf16(&units).ok()
}

fn unescaped(quoted: &str) -> String {
    let mut characters = quoted.chars();
    let next =
        || characters.next().and_then(|it| if it == '\\' { characters.next() } else { Some(it) });
    std::iter::from_fn(next).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn login(lines: &str) -> Result<(String, String)> {
        let text = format!(
            "# ours\r\n! too\r\nsecurity.protocol : sasl_plaintext  \r\n  sasl.mechanism SCRAM-SHA-512\r\n{lines}"
        );
        let login = Properties::parse(text.as_bytes())?.dialer()?.login.unwrap();
        Ok((login.user, login.password))
    }

    #[test]
    fn a_login_is_read_in_each_of_the_ways_that_people_write_it() {
        let entry =
            "sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required";
        for (lines, password) in [
            (format!("{entry} username=\"van\" password=\"a=b; c#d\";"), "a=b; c#d"),
            (
                format!("{entry} \\\r\n   password = 'username=x' \\\n\tusername='van';\n"),
                "username=x",
            ),
            (format!("{entry} username=van password=pencil;"), "pencil"),
            (format!(r#"{entry} username\="van" password\="a\\"b\\\\c";"#), r#"a"b\c"#),
            (
                format!("{entry} username=\"van\" password=\"grüße${{no:provider}}\";"),
                "grüße${no:provider}",
            ),
            (format!("# from C:\\users\\\n{entry} username=van password=pencil; \\"), "pencil"),
            (
                format!("{entry} username=van password='/*\\ud83d\\ude00' /* password=old */;"),
                "/*\u{1f600}",
            ),
            (
                format!("{entry} /* username=old */ username=van password=pencil; // password=old"),
                "pencil",
            ),
            ("sasl.username=van\nsasl.password=pencil".into(), "pencil"),
            (
                format!(
                    "config.providers=env\nconfig.providers.env.class=org.apache.kafka.common.config.provider.EnvVarConfigProvider\n\
                     {entry} username=\"van\" password=\"${{env:CARGO_MANIFEST_DIR}}\";"
                ),
                env!("CARGO_MANIFEST_DIR"),
            ),
        ] {
            assert_eq!(login(&lines).unwrap(), ("van".into(), password.into()), "{lines}");
        }
    }

    #[test]
    fn a_protocol_before_an_address_is_passed_over() {
        let source =
            Endpoint::of_source(Some("SASL_SSL://a:1,b:2, SSL://[::1]:3"), None, Duration::ZERO);
        assert_eq!(source.unwrap().bootstrap, "a:1,b:2, [::1]:3");
    }

    #[test]
    fn a_bad_file_gets_an_error_that_names_the_setting_and_no_password() {
        for (lines, cause) in [
            (
                "sasl.jaas.config=M required password=\"pencil\"\n username=\"van\";",
                "must have username",
            ),
            ("sasl.mechanism=OAUTHBEARER", "sasl.mechanism is OAUTHBEARER"),
            ("security.protocol=TLS", "security.protocol is TLS"),
            (
                "security.protocol=SSL\nssl.truststore.location=/no/such.jks",
                "cannot read /no/such.jks",
            ),
            ("security.protocol=SSL\nssl.keystore.key=pencil", "ssl.keystore.key"),
            ("password=pencil\\u12", "line 5"),
        ] {
            let error = format!("{:#}", login(lines).unwrap_err());
            assert!(error.contains(cause) && !error.contains("pencil"), "{error}");
        }
    }
}
