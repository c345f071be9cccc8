//! Creating, describing and deleting ACLs.
//!
//! A deletion hands its filter to the catalog. Matched here, against a view that may lag, it could
//! miss an ACL and still report success.

use std::net::IpAddr;

use kafka_protocol::messages::create_acls_request::AclCreation;
use kafka_protocol::messages::create_acls_response::AclCreationResult;
use kafka_protocol::messages::delete_acls_request::DeleteAclsFilter;
use kafka_protocol::messages::delete_acls_response::{
    DeleteAclsFilterResult, DeleteAclsMatchingAcl,
};
use kafka_protocol::messages::describe_acls_response::{AclDescription, DescribeAclsResource};
use kafka_protocol::messages::{
    CreateAclsRequest, CreateAclsResponse, DeleteAclsRequest, DeleteAclsResponse,
    DescribeAclsRequest, DescribeAclsResponse,
};
use kafka_protocol::protocol::StrBytes;
use tokio::time::Instant;
use weir_access::{
    AccessChange, Acl, Filter, Naming, Operation, Pattern, Permission, Resource, ResourceKind,
};
use weir_catalog::{Command, Outcome};

use super::submit::submit;
use super::{Failure, LONGEST_WAIT, code_and_message, each, secured};
use crate::Backend;
use crate::call::{Call, mismatched, text};
use crate::codes::Code;

/// Kafka's numbers for the values of one field.
struct Numbers<T: 'static> {
    known: &'static [(i8, T)],
    /// What to say of any other number.
    otherwise: &'static str,
}

/// In a filter.
const ANY: i8 = 1;
const COVERING: i8 = 2;

const KINDS: Numbers<ResourceKind> = Numbers {
    known: &[
        (2, ResourceKind::Topic),
        (3, ResourceKind::Group),
        (4, ResourceKind::Cluster),
        (5, ResourceKind::TransactionalId),
    ],
    otherwise: "Weir has ACLs on topics, groups, transactional ids and the cluster only",
};
const PATTERNS: Numbers<Pattern> = Numbers {
    known: &[(3, Pattern::Literal), (4, Pattern::Prefixed)],
    otherwise: "a pattern is literal or prefixed",
};
const PERMISSIONS: Numbers<Permission> = Numbers {
    known: &[(2, Permission::Deny), (3, Permission::Allow)],
    otherwise: "an ACL allows or denies",
};
const OPERATIONS: Numbers<Operation> = Numbers {
    known: &[
        (2, Operation::All),
        (3, Operation::Read),
        (4, Operation::Write),
        (5, Operation::Create),
        (6, Operation::Delete),
        (7, Operation::Alter),
        (8, Operation::Describe),
        (9, Operation::ClusterAction),
        (10, Operation::DescribeConfigs),
        (11, Operation::AlterConfigs),
        (12, Operation::IdempotentWrite),
    ],
    otherwise: "no request to Weir needs that operation",
};

/// Kafka's way of saying that it was not asked, or will not tell, what the client may do.
pub const NO_OPERATIONS: i32 = i32::MIN;

const CLUSTER_NAME: &str = "kafka-cluster";
const USER: &str = "User:";

/// What the client may do there, as a bit for each operation's number.
pub fn authorized<B: Backend>(call: &Call<B>, is_asked: bool, on: Resource) -> i32 {
    use Operation::*;
    let possible: &[_] = match on {
        _ if !is_asked => return NO_OPERATIONS,
        Resource::Topic(_) => {
            &[Read, Write, Create, Delete, Alter, Describe, DescribeConfigs, AlterConfigs]
        }
        Resource::Group(_) => &[Read, Delete, Describe],
        Resource::TransactionalId(_) => &[Write, Describe],
        Resource::Cluster => {
            &[Create, Alter, Describe, DescribeConfigs, AlterConfigs, IdempotentWrite]
        }
    };
    let allowed =
        OPERATIONS.known.iter().filter(|(_, it)| possible.contains(it) && call.can(*it, on));
    allowed.map(|(number, _)| 1 << number).sum()
}

pub async fn create<B: Backend>(
    call: &Call<'_, B>,
    request: CreateAclsRequest,
) -> CreateAclsResponse {
    let deadline = Instant::now() + LONGEST_WAIT;
    let create_one = async |creation| {
        secured(call, Operation::Alter)?;
        let acl = acl(creation)?;
        check_operation(call, Some(acl.operation))?;
        change(call, Command::Access(AccessChange::AddAcl(acl)), deadline).await
    };
    let results = request.creations.into_iter().map(async |creation| {
        let (code, message) = code_and_message(&create_one(creation).await);
        AclCreationResult::default().with_error_code(code).with_error_message(message)
    });
    CreateAclsResponse::default().with_results(each(results).await)
}

pub async fn delete<B: Backend>(
    call: &Call<'_, B>,
    request: DeleteAclsRequest,
) -> DeleteAclsResponse {
    let deadline = Instant::now() + LONGEST_WAIT;
    let delete_some = async |asked| {
        secured(call, Operation::Alter)?;
        let filter = filter(asked)?;
        check_operation(call, filter.operation)?;
        let filters = for_each_user(call, filter, deadline).await?;
        let removed = each(filters.map(|filter| remove(call, filter, deadline))).await;
        let removed = removed.into_iter().collect::<Result<Vec<_>, _>>()?;
        Ok(removed.iter().flatten().map(in_numbers).collect())
    };
    let results = request.filters.into_iter().map(async |asked| {
        let removed = delete_some(asked).await;
        let (code, message) = code_and_message(&removed);
        DeleteAclsFilterResult::default()
            .with_error_code(code)
            .with_error_message(message)
            .with_matching_acls(removed.unwrap_or_default())
    });
    DeleteAclsResponse::default().with_filter_results(each(results).await)
}

/// A broker of the previous version could not read such a command.
fn check_operation<B: Backend>(
    call: &Call<B>,
    operation: Option<Operation>,
) -> Result<(), Failure> {
    let has_links = call.view().catalog.cluster_version().has_links();
    if operation == Some(Operation::ClusterAction) && !has_links {
        return Err(Failure::new(
            Code::InvalidRequest,
            "ClusterAction needs `weir upgrade finish`",
        ));
    }
    Ok(())
}

/// The same selection, as filters that each name a user. Every broker applies a filter between
/// produces, and one that names nobody would walk all the ACLs there.
async fn for_each_user<B: Backend>(
    call: &Call<'_, B>,
    filter: Filter,
    deadline: Instant,
) -> Result<impl Iterator<Item = Filter>, Failure> {
    let mut users = Vec::from_iter(filter.user.clone());
    if users.is_empty() {
        // After this the view has every ACL that was added before, through whichever broker.
        change(call, Command::BARRIER, deadline).await?;
        // It may repeat a deletion that has timed out, and then finds nothing to delete.
        call.await_the_archive(deadline);
        users.extend(call.view().catalog.access().acls(&filter).map(|acl| acl.user.clone()));
        users.dedup();
    }
    Ok(users.into_iter().map(move |user| Filter { user: Some(user), ..filter.clone() }))
}

async fn remove<B: Backend>(
    call: &Call<'_, B>,
    filter: Filter,
    deadline: Instant,
) -> Result<Vec<Acl>, Failure> {
    match change(call, Command::Access(AccessChange::RemoveAcls(filter)), deadline).await? {
        Outcome::AccessChanged(removed) => Ok(removed),
        other => mismatched(other),
    }
}

async fn change<B: Backend>(
    call: &Call<'_, B>,
    command: Command,
    deadline: Instant,
) -> Result<Outcome, Failure> {
    submit(call, deadline, || secured(call, Operation::Alter).map(|_| command.clone())).await
}

pub async fn describe<B: Backend>(
    call: &Call<'_, B>,
    request: DescribeAclsRequest,
) -> DescribeAclsResponse {
    let asked = DeleteAclsFilter::default()
        .with_resource_type_filter(request.resource_type_filter)
        .with_resource_name_filter(request.resource_name_filter)
        .with_pattern_type_filter(request.pattern_type_filter)
        .with_principal_filter(request.principal_filter)
        .with_host_filter(request.host_filter)
        .with_operation(request.operation)
        .with_permission_type(request.permission_type);
    let view = call.view();
    let filter = secured(call, Operation::Describe).and(filter(asked));
    let (code, message) = code_and_message(&filter);
    let mut acls: Vec<_> = match &filter {
        Ok(filter) => view.catalog.access().acls(filter).collect(),
        Err(_) => Vec::new(),
    };
    acls.sort();
    let resources =
        acls.chunk_by(|a, b| (a.kind, a.pattern, &a.name) == (b.kind, b.pattern, &b.name));
    let resources = resources.map(|acls| {
        let entries = acls.iter().map(|acl| in_numbers(acl)).map(|acl| {
            AclDescription::default()
                .with_principal(acl.principal)
                .with_host(acl.host)
                .with_operation(acl.operation)
                .with_permission_type(acl.permission_type)
        });
        DescribeAclsResource::default()
            .with_resource_type(KINDS.number(acls[0].kind))
            .with_resource_name(text(&acls[0].name))
            .with_pattern_type(PATTERNS.number(acls[0].pattern))
            .with_acls(entries.collect())
    });
    DescribeAclsResponse::default()
        .with_error_code(code)
        .with_error_message(message)
        .with_resources(resources.collect())
}

fn acl(asked: AclCreation) -> Result<Acl, Failure> {
    let kind = KINDS.value(asked.resource_type)?;
    if kind == ResourceKind::Cluster && asked.resource_name.as_str() != CLUSTER_NAME {
        return Err(invalid(format!("the cluster's name in an ACL is {CLUSTER_NAME}")));
    }
    Ok(Acl {
        kind,
        pattern: PATTERNS.value(asked.resource_pattern_type)?,
        name: asked.resource_name.to_string(),
        user: user(asked.principal)?,
        host: host(asked.host)?,
        operation: OPERATIONS.value(asked.operation)?,
        permission: PERMISSIONS.value(asked.permission_type)?,
    })
}

fn filter(asked: DeleteAclsFilter) -> Result<Filter, Failure> {
    Ok(Filter {
        kind: KINDS.value_or_any(asked.resource_type_filter)?,
        name: asked.resource_name_filter.map(|name| name.to_string()),
        naming: match asked.pattern_type_filter {
            ANY => Naming::AnyPattern,
            COVERING => Naming::Covering,
            number => Naming::Only(PATTERNS.value(number)?),
        },
        user: asked.principal_filter.map(user).transpose()?,
        host: asked.host_filter.map(host).transpose()?,
        operation: OPERATIONS.value_or_any(asked.operation)?,
        permission: PERMISSIONS.value_or_any(asked.permission_type)?,
    })
}

fn in_numbers(acl: &Acl) -> DeleteAclsMatchingAcl {
    DeleteAclsMatchingAcl::default()
        .with_error_message(None)
        .with_resource_type(KINDS.number(acl.kind))
        .with_resource_name(text(&acl.name))
        .with_pattern_type(PATTERNS.number(acl.pattern))
        .with_principal(text(format!("{USER}{}", acl.user)))
        .with_host(acl.host.map_or("*".into(), |host| text(host.to_string())))
        .with_operation(OPERATIONS.number(acl.operation))
        .with_permission_type(PERMISSIONS.number(acl.permission))
}

fn user(principal: StrBytes) -> Result<String, Failure> {
    let name = principal.strip_prefix(USER).map(String::from);
    name.ok_or_else(|| invalid(format!("write a principal as {USER}NAME")))
}

fn host(host: StrBytes) -> Result<Option<IpAddr>, Failure> {
    if host.as_str() == "*" {
        return Ok(None);
    }
    let address: IpAddr = host.parse().map_err(|_| invalid("a host is one IP address, or *"))?;
    Ok(Some(address.to_canonical()))
}

fn invalid(message: impl ToString) -> Failure {
    Failure::new(Code::InvalidRequest, message)
}

impl<T: Copy + PartialEq> Numbers<T> {
    fn value(&self, number: i8) -> Result<T, Failure> {
        match self.known.iter().find(|(known, _)| *known == number) {
            Some(&(_, value)) => Ok(value),
            None => Err(invalid(self.otherwise)),
        }
    }

    fn value_or_any(&self, number: i8) -> Result<Option<T>, Failure> {
        if number == ANY { Ok(None) } else { self.value(number).map(Some) }
    }

    fn number(&self, value: T) -> i8 {
        self.known.iter().find(|(_, known)| *known == value).map_or(0, |&(number, _)| number)
    }
}
