//! The settings for users whom an authority outside Weir names.

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use documented::DocumentedFields;
use reqwest::Url;
use serde::{Deserialize, Serialize};
use weir_access::ExternalUsers;
use weir_identity::{MappingRules, TokenRules};
use weir_input::duration;
use weir_kafka::Methods;

use super::Settings;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Method {
    Password,
    Certificate,
    Oauth,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct ClientCertificates {
    /// A PEM file with the authorities that sign clients' certificates. It is read again when it changes.
    pub ca: Option<PathBuf>,
    /// A PEM file with their revocation lists. It is read again when it changes.
    pub crl: Option<PathBuf>,
    /// Kafka's `ssl.principal.mapping.rules`, such as `RULE:^CN=([^,]+),OU=Vans$/$1/L,DEFAULT`. Without
    /// them a user's name is its certificate's whole subject.
    pub principal_mapping_rules: String,
    /// The users, as those rules name them, who need no ACL when they come with a certificate.
    pub super_users: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct Oauth {
    /// The OpenID Connect provider, exactly as the `iss` of its tokens has it.
    pub issuer: Option<String>,
    /// A token's `aud` must have one of these.
    pub audience: Vec<String>,
    /// Where the provider's keys are, as `https://…` or `file:///…`. By default the issuer is asked.
    pub jwks_url: Option<String>,
    /// A PEM file with the authorities to trust for the provider's HTTPS. By default the system's.
    pub ca: Option<PathBuf>,
    /// How often the keys are fetched, and so how long one is trusted after its withdrawal. A new key is fetched when it is first seen.
    #[serde(with = "duration")]
    pub refresh: Duration,
    /// The claim that has the user's name.
    pub user_claim: String,
    /// The users who need no ACL when they come with a token.
    pub super_users: Vec<String>,
}

impl Default for Oauth {
    fn default() -> Self {
        let (issuer, audience, jwks_url, ca, super_users) = Default::default();
        let (refresh, user_claim) = (Duration::from_secs(300), "sub".into());
        Self { issuer, audience, jwks_url, ca, refresh, user_claim, super_users }
    }
}

pub(crate) enum KeySource {
    /// The provider's description of itself, which says where its keys are.
    Discovery(Url),
    Url(Url),
    File(PathBuf),
}

/// `None` if the list is empty.
pub(super) fn methods(list: &[Method]) -> Option<Methods> {
    (!list.is_empty()).then(|| Methods {
        password: list.contains(&Method::Password),
        certificate: list.contains(&Method::Certificate),
        oauth: list.contains(&Method::Oauth),
    })
}

impl ClientCertificates {
    pub(crate) fn rules(&self) -> Result<MappingRules> {
        self.principal_mapping_rules
            .parse()
            .context("in client_certificates.principal_mapping_rules")
    }

    pub(crate) fn users(&self) -> Result<ExternalUsers> {
        external_users("client_certificates.super_users", &self.super_users)
    }
}

impl Oauth {
    pub(crate) fn rules(&self) -> Result<TokenRules> {
        let trimmed = |text: &String| Some(text.trim().to_owned()).filter(|it| !it.is_empty());
        let audiences = Vec::from_iter(self.audience.iter().filter_map(trimmed));
        ensure!(
            !audiences.is_empty(),
            "set oauth.audience, or a token for any other service would open Weir too"
        );
        Ok(TokenRules {
            issuer: self
                .issuer
                .as_ref()
                .and_then(trimmed)
                .context("set oauth.issuer to the `iss` of the tokens")?,
            audiences,
            user_claim: trimmed(&self.user_claim)
                .context("set oauth.user_claim to a claim, such as `sub`")?,
        })
    }

    pub(crate) fn users(&self) -> Result<ExternalUsers> {
        external_users("oauth.super_users", &self.super_users)
    }

    pub(crate) fn key_source(&self) -> Result<KeySource> {
        let Some(url) = &self.jwks_url else {
            let issuer = self.rules()?.issuer;
            let url = format!("{}/.well-known/openid-configuration", issuer.trim_end_matches('/'));
            let url = secure_url(&url).context("correct oauth.issuer, or set oauth.jwks_url");
            return url.map(KeySource::Discovery);
        };
        let file = Url::parse(url).ok().filter(|it| it.scheme() == "file");
        match file.and_then(|it| it.to_file_path().ok()) {
            Some(path) => Ok(KeySource::File(path)),
            None => secure_url(url).context("correct oauth.jwks_url").map(KeySource::Url),
        }
    }
}

/// Whoever could change the keys on their way could be any user.
pub(crate) fn secure_url(text: &str) -> Result<Url> {
    let advice = "it must begin with https://, or with http:// if it is on this machine";
    let url = Url::parse(text).context(advice)?;
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    let is_local = host == "localhost" || host.parse().is_ok_and(|it: IpAddr| it.is_loopback());
    ensure!(url.scheme() == "https" || (url.scheme() == "http" && is_local), advice);
    ensure!(url.password().is_none(), "it must hold no password, since the status may show it");
    Ok(url)
}

fn external_users(key: &str, super_users: &[String]) -> Result<ExternalUsers> {
    Ok(ExternalUsers { super_users: user_names(key, super_users)?.into_iter().collect() })
}

/// The names in the setting `key`, without Kafka's prefix.
pub(super) fn user_names(key: &str, written: &[String]) -> Result<Vec<String>> {
    let name = |written: &String| {
        let name = weir_input::user_name(written.trim()).trim();
        ensure!(
            !["", "*"].contains(&name)
                && !name.contains(';')
                && !name.split([',', ' ']).any(|it| it.to_lowercase().starts_with("user:")),
            r#"set {key} to a list of names, such as ["ops", "User:ci"]; {name:?} is not one name"#
        );
        Ok(name.into())
    };
    written.iter().map(name).collect()
}

impl Settings {
    pub(super) fn check_identities(&self) -> Result<()> {
        let (certificates, oauth) = (&self.client_certificates, &self.oauth);
        let (has_ca, has_issuer) = (certificates.ca.is_some(), oauth.issuer.is_some());
        self.check_method("certificate", |it| it.certificate, "client_certificates.ca", has_ca)?;
        self.check_method("oauth", |it| it.oauth, "oauth.issuer", has_issuer)?;
        certificates.rules()?;
        certificates.users()?;
        if has_issuer {
            oauth.rules()?;
            oauth.users()?;
            oauth.key_source()?;
            let seconds = oauth.refresh.as_secs();
            ensure!((1..=24 * 3600).contains(&seconds), "set oauth.refresh between 1s and 24h");
        }
        Ok(())
    }

    /// The setting `key` is what the method needs, and is of no use without it.
    fn check_method(
        &self,
        method: &str,
        is_among: fn(Methods) -> bool,
        key: &str,
        is_set: bool,
    ) -> Result<()> {
        let mut listeners = self.kafka_listeners();
        listeners.retain(|it| is_among(it.methods));
        ensure!(
            !is_set || !listeners.is_empty(),
            "{key} is set, but no listener uses it; add {method:?} to auth.methods, or to a listener's methods"
        );
        for listener in listeners {
            let has = format!("[{}] has the method {method:?}", listener.section());
            ensure!(self.auth.secret_file.is_some(), "{has}, so set auth.secret_file");
            ensure!(
                listener.tls.certificate.is_some(),
                "{has}, which needs TLS; give it a certificate, or other methods"
            );
            ensure!(is_set, "{has}, so set {key}");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_merely_contains_user_is_one_name() {
        let names = |it: &str| user_names("oauth.super_users", &[it.into()]);
        assert!(names("system:serviceaccount:fleet-user:ops").is_ok());
        for list in ["User:a,User:b", "User:a User:b", "a;b", "user:a", "User:User:a"] {
            assert!(names(list).is_err(), "{list}");
        }
    }

    #[test]
    fn a_providers_keys_travel_in_the_clear_only_within_the_machine() {
        for url in ["https://idp.example/keys", "http://localhost:8080", "http://[::1]/keys"] {
            assert!(secure_url(url).is_ok(), "{url}");
        }
        for host in ["idp.example", "localhost.example", "127.0.0.1@idp.example", "192.0.2.1"] {
            assert!(secure_url(&format!("http://{host}/keys")).is_err(), "{host}");
        }
    }
}
