//! Which cluster a command speaks to, and as whom.
//!
//! A flag overrides its variable, which overrides the profile. If none of them names other brokers,
//! a running `weir dev` fills in the rest. No profile is read unasked, so that a command which is
//! meant for `weir dev` cannot reach production.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Deserialize;
use weir_broker::Settings;
use weir_client::{Client, Dialer, Login, Mechanism, trusting};
use weir_link::Endpoint;

use crate::dev::ClusterFile;

/// It has no flag, which anybody on the machine could read.
pub const PASSWORD_VARIABLE: &str = "WEIR_PASSWORD";

#[derive(clap::Args)]
#[command(next_help_heading = "Connecting")]
pub struct ClientArgs {
    #[command(flatten)]
    flags: Profile,
    /// A TOML file that has any of the above, as in `tls_ca = "ca.pem"`
    #[arg(long, global = true, value_name = "FILE", env = "WEIR_PROFILE")]
    profile: Option<PathBuf>,
    /// The folder of a running `weir dev` [default: .weir]
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
    /// How long to keep trying a request that fails
    #[arg(long, global = true, default_value = "30s", value_parser = weir_input::duration::parse)]
    timeout: Duration,
}

#[derive(Clone, Default, clap::Args, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Profile {
    /// Brokers to start from [default: those of `weir dev` in --dir, or 127.0.0.1:9092]
    #[arg(long, short, global = true, value_name = "HOST:PORT,...", env = "WEIR_BOOTSTRAP")]
    bootstrap: Option<String>,
    /// Use TLS, and trust this machine's authorities
    #[arg(long, global = true, env = "WEIR_TLS", value_parser = clap::builder::BoolishValueParser::new())]
    #[arg(num_args = 0, default_missing_value = "true")]
    tls: Option<bool>,
    /// Use TLS, and trust the certificates in this PEM file
    #[arg(long, global = true, value_name = "FILE", env = "WEIR_TLS_CA")]
    tls_ca: Option<PathBuf>,
    /// Whom to log in as [default: admin]
    #[arg(long, global = true, env = "WEIR_USER")]
    user: Option<String>,
    /// Log in with the password in this file. WEIR_PASSWORD may have the password itself
    #[arg(long, global = true, value_name = "FILE", env = "WEIR_PASSWORD_FILE")]
    password_file: Option<PathBuf>,
    /// SCRAM-SHA-256, SCRAM-SHA-512 or PLAIN [default: SCRAM-SHA-256]
    #[arg(long, global = true, env = "WEIR_MECHANISM")]
    mechanism: Option<String>,
}

impl ClientArgs {
    pub fn endpoint(&self) -> Result<Endpoint> {
        let mut profile = self.flags.clone();
        if let Some(file) = &self.profile {
            profile = profile.or(Profile::read(file)?);
        }
        let dev = ClusterFile::read(self.dir.as_deref().unwrap_or(".weir".as_ref()));
        match (dev.filter(|dev| profile.names_no_other_than(dev)), &self.dir) {
            (Some(dev), _) => profile = profile.or_of_dev(dev),
            (None, Some(dir)) => bail!(
                "no `weir dev` runs in {}, or other brokers are named; check --dir and --bootstrap",
                dir.display()
            ),
            (None, None) => {}
        }
        let in_variable = std::env::var(PASSWORD_VARIABLE).ok();
        let password = match (in_variable, &profile.password_file) {
            (Some(password), _) if self.flags.password_file.is_none() => {
                Some(password.trim_end_matches(['\r', '\n']).into())
            }
            (_, file) => file.as_deref().map(read_password).transpose()?,
        };
        let dialer = profile.dialer(password)?;
        let bootstrap = profile.bootstrap.unwrap_or(format!("127.0.0.1:{}", Settings::KAFKA_PORT));
        Ok(Endpoint { dialer, bootstrap, patience: self.timeout })
    }

    pub async fn connect(&self) -> Result<Client> {
        let Endpoint { dialer, bootstrap, patience } = self.endpoint()?;
        let advice = match (&dialer.tls, &dialer.login) {
            (Some(_), Some(_)) => "check --bootstrap, --tls-ca and the login",
            (Some(_), None) => {
                "check --bootstrap and --tls-ca, and whether it needs --password-file"
            }
            (None, Some(_)) => "check --bootstrap and the login, and whether it needs --tls-ca",
            (None, None) => "check --bootstrap, and whether it needs --tls-ca and --password-file",
        };
        let client = Client::connect(dialer, &bootstrap, patience).await;
        client.with_context(|| format!("cannot use the cluster at {bootstrap} ({advice})"))
    }
}

impl Profile {
    fn read(file: &Path) -> Result<Self> {
        let shown = file.display();
        let text = weir_input::text::read_file(file)
            .with_context(|| format!("cannot read {shown}; check --profile"))?;
        // The error's own text would quote the line, which may hold a password.
        let mut profile: Self =
            toml::from_str(&text).map_err(|error| anyhow!("in {shown}: {}", error.message()))?;
        for path in [&mut profile.tls_ca, &mut profile.password_file].into_iter().flatten() {
            *path = file.with_file_name(&*path);
        }
        Ok(profile)
    }

    fn or(self, other: Self) -> Self {
        Self {
            bootstrap: self.bootstrap.or(other.bootstrap),
            tls: self.tls.or(other.tls),
            tls_ca: self.tls_ca.or(other.tls_ca.filter(|_| self.tls != Some(false))),
            user: self.user.or(other.user),
            password_file: self.password_file.or(other.password_file),
            mechanism: self.mechanism.or(other.mechanism),
        }
    }

    fn names_no_other_than(&self, dev: &ClusterFile) -> bool {
        let is_its = |address| dev.brokers.iter().any(|broker| broker.kafka == address);
        self.bootstrap.as_ref().is_none_or(|list| list.split(',').map(str::trim).all(is_its))
    }

    fn or_of_dev(self, dev: ClusterFile) -> Self {
        let password_file = dev.admin_password_file.filter(|_| self.user.is_none());
        let bootstrap = Some(dev.bootstrap);
        self.or(Self { bootstrap, tls_ca: dev.certificate, password_file, ..Self::default() })
    }

    fn dialer(&self, password: Option<String>) -> Result<Dialer> {
        let uses_tls = self.tls == Some(true) || self.tls_ca.is_some();
        let tls = uses_tls.then(|| trusting(self.tls_ca.as_deref())).transpose()?;
        let mechanism = self.mechanism.as_deref().map_or(Ok(Mechanism::ScramSha256), str::parse)?;
        ensure!(
            uses_tls || mechanism != Mechanism::Plain,
            "PLAIN sends the password; give --tls-ca"
        );
        ensure!(
            password.is_some() || self.user.is_none(),
            "--user needs --password-file, or {PASSWORD_VARIABLE}"
        );
        let user = self.user.as_deref().map_or("admin", weir_input::user_name).into();
        let login = password.map(|password| Login { user, password, mechanism });
        Ok(Dialer { client_id: "weir", tls, login })
    }
}

fn read_password(file: &Path) -> Result<String> {
    weir_input::text::read_password(file)
        .with_context(|| format!("cannot read the password in {}", file.display()))
}
