//! The settings that say who gets in.
//!
//! Invariant: a secret is only ever in a file of its own. Settings name such files, so they can be
//! shown, logged and given as arguments.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use documented::DocumentedFields;
use serde::{Deserialize, Serialize};

use super::Settings;
use super::identities::{Method, user_names};

#[derive(Clone, Debug, Default, Serialize, Deserialize, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct Auth {
    /// A file with the cluster's secret, the same on every broker. With it, clients must log in,
    /// ACLs apply, and brokers and admin calls must prove that they hold it.
    pub secret_file: Option<PathBuf>,
    /// While the secret is being changed, a file with the one that it replaces. Either is then accepted.
    pub old_secret_file: Option<PathBuf>,
    /// A file with the password of the super user `admin`, who makes the first of the others.
    pub admin_password_file: Option<PathBuf>,
    /// More users who need no ACL when they log in with a password, each written `ops` or `User:ops`.
    pub super_users: Vec<String>,
    /// How clients log in, on `kafka` and on every listener that has no `methods` of its own: any of
    /// `password`, `certificate` and `oauth`. By default only with a password.
    pub methods: Vec<Method>,
    /// Has no effect: with a secret, all traffic between brokers is encrypted.
    pub encrypt_peers: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct Tls {
    /// A PEM file with the certificate chain for Kafka clients. It is read again when it changes.
    pub certificate: Option<PathBuf>,
    /// A PEM file with that certificate's private key.
    pub key: Option<PathBuf>,
}

impl Auth {
    pub(crate) fn super_users(&self) -> Result<Vec<String>> {
        user_names("auth.super_users", &self.super_users)
    }
}

impl Settings {
    pub(super) fn check_security(&self) -> Result<()> {
        let Self { auth, tls, .. } = self;
        ensure!(
            tls.certificate.is_some() == tls.key.is_some(),
            "set both tls.certificate and tls.key"
        );
        let has_super_user = auth.admin_password_file.is_some()
            || !auth.super_users()?.is_empty()
            || !self.client_certificates.super_users.is_empty()
            || !self.oauth.super_users.is_empty();
        if auth.secret_file.is_some() {
            ensure!(
                has_super_user,
                "nobody could make the first user; set auth.admin_password_file"
            );
            return Ok(());
        }
        ensure!(
            !has_super_user && !auth.encrypt_peers && auth.old_secret_file.is_none(),
            "the other auth settings need auth.secret_file"
        );
        let is_exposed = |address: &SocketAddr| !address.ip().to_canonical().is_loopback();
        let for_clients = self.kafka_listeners().into_iter().map(|listener| listener.address);
        for address in for_clients.chain([self.peer_address(), self.admin_address()]) {
            ensure!(
                self.insecure || !is_exposed(&address),
                "anybody who can reach {address} could read and destroy all data; set \
                 auth.secret_file (see docs/security.md), or accept that with `insecure = true`"
            );
        }
        Ok(())
    }
}
