//! Creates the users and their ACLs, looks each user up, and has some log in and write.

use std::num::NonZero;

use anstream::println;
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use kafka_protocol::messages::alter_user_scram_credentials_request::ScramCredentialUpsertion;
use kafka_protocol::messages::describe_user_scram_credentials_request::UserName;
use kafka_protocol::messages::{
    AlterUserScramCredentialsRequest, CreateAclsRequest, DescribeUserScramCredentialsRequest,
};
use weir_client::{
    Acl, Client, Dialer, Login, Mechanism, Operation, Partition, Producer, Resource,
};

use super::probe::{check, create, record, timed};
use super::run::{Run, accepted};
use crate::client::security::dialer;
use crate::compression::Compression;
use crate::small_client::{PATIENCE, block_on, connect};

const ITERATIONS: NonZero<u32> = NonZero::new(4096).unwrap();
const MECHANISMS: [Mechanism; 2] = [Mechanism::ScramSha256, Mechanism::ScramSha512];
const LOGINS: usize = 100;

pub fn measure(run: &Run) -> Result<()> {
    let users = run.shape.users;
    if users == 0 {
        return Ok(());
    }
    // They outlive the run, so they get the password of whoever makes them, and none that could be guessed.
    let login = dialer().login.context("users need --tls-ca and --password-file")?;
    if !run.shape.only_check {
        timed(run, &format!("create {users} users"), || create_users(run, &login.password))?;
    }
    run.make_all(users, async |connection, numbers| {
        let names = numbers.clone().map(|it| UserName::default().with_name(run.name(it).into()));
        let request =
            DescribeUserScramCredentialsRequest::default().with_users(Some(names.collect()));
        let found = connection.call(&request).await?.results;
        let whole = found.iter().filter(|it| it.credential_infos.len() == MECHANISMS.len());
        ensure!(whole.count() == numbers.len(), "some of the users {numbers:?} are missing");
        Ok(())
    })?;
    block_on(log_in(run, &login.password))?;
    println!("all {users} users are there, and {LOGINS} of them have logged in and written");
    Ok(())
}

fn create_users(run: &Run, password: &str) -> Result<String> {
    // They share a salt, since hashing a million passwords would take longer than all the rest.
    let salt = Bytes::from_owner(rand::random::<[u8; 32]>());
    let salted = MECHANISMS.map(|it| Bytes::from(it.salted(password, &salt, ITERATIONS)));
    let credential = |number, (mechanism, salted): (i8, &Bytes)| {
        ScramCredentialUpsertion::default()
            .with_name(run.name(number).into())
            .with_mechanism(mechanism)
            .with_iterations(ITERATIONS.get() as i32)
            .with_salt(salt.clone())
            .with_salted_password(salted.clone())
    };
    let acl = |number| Acl {
        user: run.name(number),
        resource: Resource::Topic(run.name("scans")),
        prefixed: true,
        operation: Operation::Write,
        allow: true,
        host: "*".into(),
    };
    run.make_all(run.shape.users, async |connection, numbers| {
        let all = numbers
            .clone()
            .flat_map(|number| (1..).zip(&salted).map(move |it| credential(number, it)));
        let request = AlterUserScramCredentialsRequest::default().with_upsertions(all.collect());
        let results = connection.call(&request).await?.results;
        results.iter().try_for_each(|it| accepted(it.error_code, &it.error_message))?;
        let acls = numbers.map(|number| acl(number).in_numbers()).collect();
        let results =
            connection.call(&CreateAclsRequest::default().with_creations(acls)).await?.results;
        results.iter().try_for_each(|it| accepted(it.error_code, &it.error_message))
    })
}

async fn log_in(run: &Run, password: &str) -> Result<()> {
    let admin = connect(&run.bootstrap).await?;
    let name = run.name(format_args!("scans-{:08x}", rand::random::<u32>()));
    let topic = create(&admin, &name, 1).await?;
    for (offset, mechanism) in (0..LOGINS).zip(MECHANISMS.into_iter().cycle()) {
        let user = run.name(rand::random_range(0..run.shape.users));
        let login = Some(Login { user, password: password.into(), mechanism });
        let client =
            Client::connect(Dialer { login, ..dialer() }, &run.bootstrap, PATIENCE).await?;
        let mut producer = Producer::new(&client, Compression::None).await?;
        producer.send(&[record(Partition::new(&name, 0), offset)]).await?;
    }
    check(&admin, &topic, LOGINS).await
}
