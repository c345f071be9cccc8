//! A group's one setting, which Kafka does not have: whether it takes lower commits.

use tokio::time::Instant;
use weir_access::{Operation, Resource};
use weir_catalog::{Catalog, Command, Setting, SettingKind};
use weir_group::{GroupRefusal, KnownTopics, limits};

use super::submit::submit;
use super::{Failure, authorize, wait_until_spread};
use crate::Backend;
use crate::call::Call;
use crate::codes::Code;

const ALLOW_REWIND: &str = "allow.rewind";

/// A cluster at version 4 has none.
pub(super) fn describe(catalog: &Catalog, group: &str) -> Option<Setting<'static>> {
    let is_allowed = catalog.allows_rewind(group);
    catalog.cluster_version().can_rewind().then_some(Setting {
        name: ALLOW_REWIND,
        value: if is_allowed { "true" } else { "false" },
        default: "false",
        is_default: !is_allowed,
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
    let may_alter = || authorize(call, Operation::AlterConfigs, Resource::Group(group));
    may_alter()?;
    if !call.view().catalog.cluster_version().can_rewind() {
        let why = "a group's settings can be changed after `weir upgrade finish`";
        return Err(Failure::new(Code::InvalidRequest, why).unless_in_doubt(&call.view()));
    } else if !(1..=limits::ID_BYTES).contains(&group.len()) {
        return Err(Failure::new(Code::InvalidRequest, GroupRefusal::InvalidGroupId));
    }
    let mut wanted = replace.then_some(false);
    for change in changes {
        let (name, value) = change?;
        wanted = Some(parse(&name, value.as_deref().unwrap_or("false"))?);
    }
    let Some(allows_rewind) = wanted.filter(|_| !validate_only) else { return Ok(()) };
    let decide = || may_alter().map(|()| Command::AlterGroup { name: group.into(), allows_rewind });
    submit(call, deadline, decide).await?;
    // The group's coordinator goes by its own copy of the catalog.
    wait_until_spread(call, call.view().catalog.version()).await;
    Ok(())
}

fn parse(name: &str, value: &str) -> Result<bool, Failure> {
    let invalid = |why| Failure::new(Code::InvalidConfig, why);
    if name != ALLOW_REWIND {
        return Err(invalid(format!("a group's only setting is {ALLOW_REWIND}, and not {name:?}")));
    }
    let parsed = value.trim().to_ascii_lowercase().parse();
    parsed.map_err(|_| invalid(format!("{ALLOW_REWIND} must be true or false, and not {value:?}")))
}
