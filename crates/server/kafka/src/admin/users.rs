//! Users and their SCRAM passwords. The client does the hashing, so no password comes here.

use std::collections::BTreeMap;

use kafka_protocol::messages::alter_user_scram_credentials_request::ScramCredentialUpsertion;
use kafka_protocol::messages::alter_user_scram_credentials_response::AlterUserScramCredentialsResult;
use kafka_protocol::messages::describe_user_scram_credentials_response::{
    CredentialInfo, DescribeUserScramCredentialsResult,
};
use kafka_protocol::messages::{
    AlterUserScramCredentialsRequest, AlterUserScramCredentialsResponse,
    DescribeUserScramCredentialsRequest, DescribeUserScramCredentialsResponse,
};
use tokio::time::Instant;
use weir_access::{AccessChange, Mechanism, Operation, Resource, User, Verifier};
use weir_catalog::Command;

use super::submit::submit;
use super::{Failure, LONGEST_WAIT, authorize, code_and_message, each, secured};
use crate::Backend;
use crate::call::{Call, text};
use crate::codes::Code;

const MECHANISMS: [(i8, Mechanism); 2] = [(1, Mechanism::Sha256), (2, Mechanism::Sha512)];
const LONGEST_SALT: usize = 128;

/// For one of a user's mechanisms: its new password, or `None` to delete it.
type Alteration = (i8, Option<ScramCredentialUpsertion>);

pub async fn alter<B: Backend>(
    call: &Call<'_, B>,
    request: AlterUserScramCredentialsRequest,
) -> AlterUserScramCredentialsResponse {
    let mut users = BTreeMap::<_, Vec<Alteration>>::new();
    for deletion in request.deletions {
        users.entry(deletion.name).or_default().push((deletion.mechanism, None));
    }
    for new in request.upsertions {
        users.entry(new.name.clone()).or_default().push((new.mechanism, Some(new)));
    }
    let deadline = Instant::now() + LONGEST_WAIT;
    let results = users.into_iter().map(async |(user, alterations)| {
        let altered = submit(call, deadline, || change(call, &user, &alterations)).await;
        let (code, message) = code_and_message(&altered);
        AlterUserScramCredentialsResult::default()
            .with_user(user)
            .with_error_code(code)
            .with_error_message(message)
    });
    AlterUserScramCredentialsResponse::default().with_results(each(results).await)
}

fn change<B: Backend>(
    call: &Call<'_, B>,
    user: &str,
    alterations: &[Alteration],
) -> Result<Command, Failure> {
    let gate = &secured(call, Operation::Alter)?.gate;
    if gate.is_super(user) && !call.client.pass.as_ref().is_some_and(|it| it.identity().is_super) {
        let advice = "only a super user may set or delete a super user's password";
        return Err(Failure::new(Code::ClusterAuthorizationFailed, advice));
    }
    let mut credentials = BTreeMap::new();
    for (number, new) in alterations {
        let unknown = || Failure::new(Code::UnsupportedSaslMechanism, "use SCRAM-SHA-256 or -512");
        let &(_, mechanism) =
            MECHANISMS.iter().find(|(known, _)| known == number).ok_or_else(unknown)?;
        let verifier = new.as_ref().map(|new| verifier(mechanism, new)).transpose()?;
        let credential = verifier.map(|verifier| gate.credential(user, verifier, rand::random()));
        if credentials.insert(mechanism, credential).is_some() {
            return Err(Failure::new(Code::DuplicateResource, "alter each password only once"));
        }
    }
    Ok(Command::Access(AccessChange::Passwords { user: user.to_owned(), credentials }))
}

fn verifier(mechanism: Mechanism, new: &ScramCredentialUpsertion) -> Result<Verifier, Failure> {
    let iterations = new.iterations.try_into().unwrap_or(0);
    if Verifier::ITERATIONS.contains(&iterations)
        && (1..=LONGEST_SALT).contains(&new.salt.len())
        && new.salted_password.len() == mechanism.key_bytes()
    {
        return Ok(Verifier::of_salted(mechanism, &new.salted_password, &new.salt, iterations));
    }
    let (least, most) = Verifier::ITERATIONS.into_inner();
    let advice = format!("use {least} to {most} iterations, and 1 to {LONGEST_SALT} bytes of salt");
    Err(Failure::new(Code::UnacceptableCredential, advice))
}

pub async fn describe<B: Backend>(
    call: &Call<'_, B>,
    request: DescribeUserScramCredentialsRequest,
) -> DescribeUserScramCredentialsResponse {
    let view = call.view();
    let asked = request.users.unwrap_or_default();
    let access = view.catalog.access();
    let results =
        authorize(call, Operation::Describe, Resource::Cluster).map(|()| match asked.is_empty() {
            true => access.users().map(|(name, user)| described(name, Some(user))).collect(),
            false => {
                asked.iter().map(|user| described(&user.name, access.user(&user.name))).collect()
            }
        });
    let (code, message) = code_and_message(&results);
    DescribeUserScramCredentialsResponse::default()
        .with_error_code(code)
        .with_error_message(message)
        .with_results(results.unwrap_or_default())
}

fn described(name: &str, user: Option<&User>) -> DescribeUserScramCredentialsResult {
    let credentials = MECHANISMS.iter().filter_map(|(number, mechanism)| {
        let iterations = user?.credentials.get(mechanism)?.iterations as i32;
        Some(CredentialInfo::default().with_mechanism(*number).with_iterations(iterations))
    });
    let unknown = || Failure::new(Code::ResourceNotFound, "there is no such user");
    let (code, message) = code_and_message(&user.ok_or_else(unknown));
    DescribeUserScramCredentialsResult::default()
        .with_user(text(name))
        .with_error_code(code)
        .with_error_message(message)
        .with_credential_infos(credentials.collect())
}
