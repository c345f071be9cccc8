//! Who gets in: the keys that come from the files that the settings name.

mod certificate;
mod client_certificates;
mod curves;
mod login_time;
mod pem;
mod provider;
mod recent_rules;
mod relocking;
mod revocation;
mod revocation_lists;
mod trust;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustls::crypto::CryptoProvider;
use tokio::runtime::Handle;
use weir_access::{Gate, Secret};
use weir_kafka::{Security, Tokens};

pub(crate) use certificate::{ClientTls, Expiries};
pub(crate) use recent_rules::keep_rules_recent;
pub(crate) use relocking::{RELOCKING, hold_readiness, keep_passwords_open};
pub(crate) use revocation::Certified;
pub use trust::verifier as client_verifier;

use self::login_time::LoginTime;
use self::provider::Provider;
use crate::Settings;
use crate::node_handle::NodeHandle;

impl Settings {
    pub(crate) fn secret(&self) -> Result<Option<Secret>> {
        let files = [&self.auth.secret_file, &self.auth.old_secret_file].into_iter().flatten();
        let secrets = files.map(|file| read_secret(file)).collect::<Result<Vec<_>>>()?;
        Ok(secrets.into_iter().reduce(Secret::replacing))
    }

    /// How many of the stored passwords no broker with these settings could open.
    pub fn count_locked_passwords(&self, catalog: &weir_catalog::Catalog) -> Result<usize> {
        let access = catalog.access();
        Ok(match self.secret()? {
            Some(secret) => Gate::new(secret, None, &[]).check_locks(access, rand::random).unknown,
            None => access.users().map(|(_, it)| it.credentials.len()).sum(),
        })
    }

    /// `None` on an open cluster. Passwords are hashed on `pool`, and the provider's keys are fetched there.
    pub(crate) fn logins(&self, pool: &Handle, node: &NodeHandle) -> Result<Option<Arc<Security>>> {
        let Some(secret) = self.secret()? else { return Ok(None) };
        let password = self.auth.admin_password_file.as_deref().map(read_password).transpose()?;
        let gate = Gate::new(secret, password.as_deref(), &self.auth.super_users()?);
        let mut security = Security::new(gate, pool.clone());
        if self.oauth.issuer.is_some() {
            let time = Arc::new(LoginTime(node.clone()));
            let tokens = Arc::new(Tokens::new(self.oauth.rules()?, self.oauth.users()?, time));
            pool.spawn(Provider::new(&self.oauth)?.follow(tokens.clone(), node.clone()));
            security.tokens = Some(tokens);
        }
        Ok(Some(Arc::new(security)))
    }
}

/// It keeps a byte order mark, since an earlier build needs that. [`Secret`] accepts both spellings.
pub fn read_secret(file: &Path) -> Result<Secret> {
    let shown = file.display();
    let text = std::fs::read_to_string(file).with_context(|| format!("cannot read {shown}"))?;
    Secret::new(text.trim()).with_context(|| format!("in {shown}"))
}

pub(crate) fn cryptography() -> Arc<CryptoProvider> {
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
    Arc::new(rustls::crypto::ring::default_provider())
}

fn read_password(file: &Path) -> Result<String> {
    let shown = file.display();
    let password =
        weir_input::text::read_password(file).with_context(|| format!("cannot read {shown}"))?;
    ensure!(!password.is_empty(), "{shown} is empty; fill it with `openssl rand -hex 32`");
    Ok(password)
}
