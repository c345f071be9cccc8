//! ACLs, and Kafka's numbers for their parts.

use std::net::IpAddr;

use anyhow::{Result, anyhow};
use kafka_protocol::messages::create_acls_request::AclCreation;
use kafka_protocol::messages::delete_acls_request::DeleteAclsFilter;
use kafka_protocol::messages::{CreateAclsRequest, DeleteAclsRequest, DescribeAclsRequest};
use kafka_protocol::protocol::StrBytes;
use serde::Serialize;

use crate::Client;
use crate::refusal::check_explained;

const ANY: i8 = 1;
const TOPIC: i8 = 2;
const GROUP: i8 = 3;
const CLUSTER: i8 = 4;
const TRANSACTIONAL_ID: i8 = 5;
const LITERAL: i8 = 3;
const PREFIXED: i8 = 4;
const DENY: i8 = 2;
const ALLOW: i8 = 3;
const USER: &str = "User:";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Acl {
    /// `*` for every user.
    pub user: String,
    #[serde(flatten)]
    pub resource: Resource,
    /// The resource's name is only how the names begin.
    pub prefixed: bool,
    pub operation: Operation,
    pub allow: bool,
    /// An IP address, or `*`.
    pub host: String,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(tag = "resource", content = "name", rename_all = "lowercase")]
pub enum Resource {
    Topic(String),
    Group(String),
    #[serde(rename = "transactional_id")]
    TransactionalId(String),
    Cluster,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Operation {
    All = 2,
    Read = 3,
    Write = 4,
    Create = 5,
    Delete = 6,
    Alter = 7,
    Describe = 8,
    ClusterAction = 9,
    DescribeConfigs = 10,
    AlterConfigs = 11,
    IdempotentWrite = 12,
}

impl Client {
    /// This user's, or everybody's, in order.
    pub async fn acls(&self, user: Option<&str>) -> Result<Vec<Acl>> {
        let (acls, foreign) = self.acls_and_foreign(user).await?;
        foreign.first().map_or(Ok(acls), |it| Err(anyhow!("an ACL is of an unknown kind: {it}")))
    }

    /// Likewise, and in words those that only Kafka can have.
    pub async fn acls_and_foreign(&self, user: Option<&str>) -> Result<(Vec<Acl>, Vec<String>)> {
        let request = DescribeAclsRequest::default()
            .with_principal_filter(user.map(principal))
            .with_resource_type_filter(ANY)
            .with_resource_name_filter(None)
            .with_pattern_type_filter(ANY)
            .with_host_filter(None)
            .with_operation(ANY)
            .with_permission_type(ANY);
        let response = self.persist(async |_| {
            let response = self.call_any(&request).await?;
            check_explained(response.error_code, &response.error_message)?;
            Ok(response)
        });
        let (mut acls, mut foreign) = (Vec::new(), Vec::new());
        for on in response.await?.resources {
            let name = on.resource_name.to_string();
            let resource = match on.resource_type {
                TOPIC => Some(Resource::Topic(name)),
                GROUP => Some(Resource::Group(name)),
                TRANSACTIONAL_ID => Some(Resource::TransactionalId(name)),
                CLUSTER => Some(Resource::Cluster),
                _ => None,
            };
            for it in on.acls {
                let operations = <Operation as clap::ValueEnum>::value_variants();
                let operation = operations.iter().find(|&&known| known as i8 == it.operation);
                let allow = it.permission_type == ALLOW;
                match (it.principal.strip_prefix(USER), resource.clone(), operation) {
                    (Some(user), Some(resource), Some(&operation)) => acls.push(Acl {
                        user: user.into(),
                        resource,
                        prefixed: on.pattern_type == PREFIXED,
                        operation,
                        allow,
                        // Java spells an IPv6 address in full.
                        host: it.host.parse().map_or_else(
                            |_| it.host.to_string(),
                            |it: IpAddr| it.to_canonical().to_string(),
                        ),
                    }),
                    _ => foreign.push(format!(
                        "{} {} operation {} on {}, a resource of type {}",
                        if allow { "allow" } else { "deny" },
                        it.principal,
                        it.operation,
                        on.resource_name,
                        on.resource_type
                    )),
                }
            }
        }
        acls.sort();
        Ok((acls, foreign))
    }

    pub async fn create_acl(&self, acl: &Acl) -> Result<()> {
        let request = CreateAclsRequest::default().with_creations(vec![acl.in_numbers()]);
        let attempt = async |_| {
            let result = self.call_any(&request).await?.results.pop().unwrap_or_default();
            Ok(check_explained(result.error_code, &result.error_message)?)
        };
        self.change(attempt, async || Ok(false)).await
    }

    pub async fn delete_acl(&self, acl: &Acl) -> Result<()> {
        let acl = acl.in_numbers();
        let just_it = DeleteAclsFilter::default()
            .with_principal_filter(Some(acl.principal))
            .with_resource_type_filter(acl.resource_type)
            .with_resource_name_filter(Some(acl.resource_name))
            .with_pattern_type_filter(acl.resource_pattern_type)
            .with_host_filter(Some(acl.host))
            .with_operation(acl.operation)
            .with_permission_type(acl.permission_type);
        let request = DeleteAclsRequest::default().with_filters(vec![just_it]);
        let attempt = async |_| {
            let result = self.call_any(&request).await?.filter_results.pop().unwrap_or_default();
            Ok(check_explained(result.error_code, &result.error_message)?)
        };
        self.change(attempt, async || Ok(false)).await
    }
}

impl Acl {
    pub fn in_numbers(&self) -> AclCreation {
        let (kind, name) = match &self.resource {
            Resource::Topic(name) => (TOPIC, name.as_str()),
            Resource::Group(name) => (GROUP, name.as_str()),
            Resource::TransactionalId(name) => (TRANSACTIONAL_ID, name.as_str()),
            Resource::Cluster => (CLUSTER, "kafka-cluster"),
        };
        AclCreation::default()
            .with_principal(principal(&self.user))
            .with_resource_type(kind)
            .with_resource_name(name.to_owned().into())
            .with_resource_pattern_type(if self.prefixed { PREFIXED } else { LITERAL })
            .with_host(self.host.clone().into())
            .with_operation(self.operation as i8)
            .with_permission_type(if self.allow { ALLOW } else { DENY })
    }
}

fn principal(user: &str) -> StrBytes {
    format!("{USER}{user}").into()
}
