//! Users and their SCRAM passwords. A password is hashed here, and never sent.

use std::num::NonZero;

use anyhow::Result;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::alter_user_scram_credentials_request::{
    ScramCredentialDeletion, ScramCredentialUpsertion,
};
use kafka_protocol::messages::{
    AlterUserScramCredentialsRequest, DescribeUserScramCredentialsRequest,
    describe_user_scram_credentials_request::UserName,
};
use serde::Serialize;

use crate::refusal::{Final, check_explained};
use crate::{Client, Mechanism};

const MECHANISMS: [(i8, Mechanism); 2] = [(1, Mechanism::ScramSha256), (2, Mechanism::ScramSha512)];
/// As Kafka's own tool chooses. A login with PLAIN costs the broker as many.
const ITERATIONS: NonZero<u32> = NonZero::new(4096).unwrap();

#[derive(Serialize)]
pub struct User {
    pub name: String,
    pub mechanisms: Vec<&'static str>,
}

impl Client {
    /// All of them, or the one with this name if there is one.
    pub async fn users(&self, name: Option<&str>) -> Result<Vec<User>> {
        self.require_logins().await?;
        self.scram_users(name).await
    }

    /// Likewise, but a cluster without logins has none.
    pub async fn scram_users(&self, name: Option<&str>) -> Result<Vec<User>> {
        let only = name.map(|name| vec![UserName::default().with_name(name.to_owned().into())]);
        let request = DescribeUserScramCredentialsRequest::default().with_users(only);
        self.persist(async |_| {
            let broker = self.responsive().await?;
            if !self.serves::<DescribeUserScramCredentialsRequest>(&broker, None).await? {
                return Ok(Vec::new());
            }
            let response = self.call_any(&request).await?;
            check_explained(response.error_code, &response.error_message)?;
            let users = response.results.iter().filter(|it| it.error_code == 0).map(|user| {
                let has = |number| user.credential_infos.iter().any(|it| it.mechanism == number);
                let mechanisms = MECHANISMS.iter().filter(|(number, _)| has(*number));
                let mechanisms = mechanisms.map(|(_, mechanism)| mechanism.name()).collect();
                User { name: user.user.to_string(), mechanisms }
            });
            Ok(users.collect())
        })
        .await
    }

    /// For every mechanism at once, so that no earlier password is left working.
    pub async fn set_password(&self, user: &str, password: &str) -> Result<()> {
        let credentials = MECHANISMS.map(|(number, mechanism)| {
            let salt = rand::random::<[u8; 32]>().to_vec();
            ScramCredentialUpsertion::default()
                .with_name(user.to_owned().into())
                .with_mechanism(number)
                .with_iterations(ITERATIONS.get() as i32)
                .with_salted_password(mechanism.salted(password, &salt, ITERATIONS).into())
                .with_salt(salt.into())
        });
        let request = AlterUserScramCredentialsRequest::default();
        // Nothing shows whose password a user has.
        self.alter_user(request.with_upsertions(credentials.into()), async || Ok(false)).await
    }

    pub async fn delete_user(&self, user: &User) -> Result<()> {
        let held = MECHANISMS.iter().filter(|(_, it)| user.mechanisms.contains(&it.name()));
        let deletions = held.map(|&(number, _)| {
            let name = user.name.clone().into();
            ScramCredentialDeletion::default().with_name(name).with_mechanism(number)
        });
        let request = AlterUserScramCredentialsRequest::default();
        let is_gone = async || Ok(self.users(Some(&user.name)).await?.is_empty());
        self.alter_user(request.with_deletions(deletions.collect()), is_gone).await
    }

    async fn alter_user(
        &self,
        request: AlterUserScramCredentialsRequest,
        is_done: impl AsyncFnOnce() -> Result<bool>,
    ) -> Result<()> {
        let attempt = async |is_retry| {
            let result = self.call_any(&request).await?.results.pop().unwrap_or_default();
            match check_explained(result.error_code, &result.error_message) {
                Err(refusal) if is_retry && refusal.code == ResponseError::ResourceNotFound => {
                    Ok(())
                }
                outcome => Ok(outcome?),
            }
        };
        self.change(attempt, is_done).await
    }

    async fn require_logins(&self) -> Result<()> {
        let has_logins = self.persist(async |_| {
            self.serves::<AlterUserScramCredentialsRequest>(&self.responsive().await?, None).await
        });
        let advice = "this cluster has no logins; docs/security.md says how to turn them on";
        if has_logins.await? { Ok(()) } else { Err(Final(advice.into()).into()) }
    }
}
