//! A group's one setting, which Kafka does not have: whether it takes lower commits. Its default is a
//! setting of all brokers together.

use tokio::time::Instant;
use weir_access::{Operation, Resource};
use weir_catalog::{Catalog, Command, EVERY_GROUP, Rejection, Setting, SettingKind};
use weir_group::{KnownTopics, limits};

use super::submit::submit;
use super::{Failure, authorize, wait_until_spread};
use crate::Backend;
use crate::call::Call;
use crate::codes::{self, Code};

/// Here and below, `group` may be [`EVERY_GROUP`].
fn setting_of(group: &str) -> &'static str {
    if group == EVERY_GROUP { "group.allow.rewind" } else { "allow.rewind" }
}

/// A cluster at version 6 has none.
pub(super) fn describe(catalog: &Catalog, group: &str) -> Option<Setting<'static>> {
    let word = |is_allowed| if is_allowed { "true" } else { "false" };
    catalog.cluster_version().can_rewind().then(|| Setting {
        name: setting_of(group),
        value: word(catalog.allows_rewind(group)),
        default: word(group != EVERY_GROUP && catalog.allows_rewind(EVERY_GROUP)),
        is_default: catalog.rewind_setting(group).is_none(),
        kind: SettingKind::Boolean,
        allowed: "true or false",
        has_effect: true,
    })
}

/// A change without a value restores the default. So does `replace`, if there is no change.
pub(super) async fn alter<B: Backend>(
    call: &Call<'_, B>,
    group: &str,
    changes: impl Iterator<Item = Result<(String, Option<String>), Failure>>,
    (replace, validate_only, deadline): (bool, bool, Instant),
) -> Result<(), Failure> {
    let guard = if group == EVERY_GROUP { Resource::Cluster } else { Resource::Group(group) };
    let may_alter = || authorize(call, Operation::AlterConfigs, guard);
    may_alter()?;
    if group.len() > limits::ID_BYTES {
        return Err(Failure::new(Code::InvalidRequest, weir_group::GroupRefusal::InvalidGroupId));
    }
    let mut wanted = replace.then_some(None);
    for change in changes {
        let (name, value) = change?;
        wanted = Some(parse(group, &name, value.as_deref())?);
    }
    // A broker of the last release could not read the command.
    if !call.view().catalog.cluster_version().can_rewind() {
        let why = Rejection::CannotRewindYet;
        return Err(Failure::new(codes::catalog(&why), why).unless_in_doubt(&call.view()));
    }
    let Some(allows_rewind) = wanted.filter(|_| !validate_only) else { return Ok(()) };
    let limited = call.client.pass.as_ref().filter(|pass| !pass.identity().is_super);
    let user = limited.map_or("", |pass| pass.user()).to_owned();
    let command = Command::AlterGroup { name: group.into(), allows_rewind, user };
    submit(call, deadline, || may_alter().map(|()| command.clone())).await?;
    // The group's coordinator goes by its own copy of the catalog.
    wait_until_spread(call, call.view().catalog.version()).await;
    Ok(())
}

fn parse(group: &str, name: &str, value: Option<&str>) -> Result<Option<bool>, Failure> {
    let only = setting_of(group);
    if name != only && group == EVERY_GROUP {
        let why =
            format!("only {only} can be altered; a broker takes its other settings when it starts");
        return Err(Failure::new(Code::InvalidRequest, why));
    } else if name != only {
        let why = format!("a group's only setting is {only}, and not {name:?}");
        return Err(Failure::new(Code::InvalidConfig, why));
    }
    let invalid = |value| {
        Failure::new(
            Code::InvalidConfig,
            format!("{only} must be true or false, and not {value:?}"),
        )
    };
    value.map(|it| it.trim().to_ascii_lowercase().parse().map_err(|_| invalid(it))).transpose()
}
