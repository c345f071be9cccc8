//! Describing and altering settings. A topic's and a group's can be altered; a broker's are in its own file.

use std::collections::BTreeSet;

use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::describe_configs_response::{
    DescribeConfigsResourceResult, DescribeConfigsResult, DescribeConfigsSynonym,
};
use kafka_protocol::messages::list_config_resources_response::ConfigResource;
use kafka_protocol::messages::{
    AlterConfigsRequest, AlterConfigsResponse, DescribeConfigsRequest,
    IncrementalAlterConfigsRequest, IncrementalAlterConfigsResponse, ListConfigResourcesRequest,
    ListConfigResourcesResponse, alter_configs_response, incremental_alter_configs_response,
};
use kafka_protocol::protocol::StrBytes;
use tokio::time::Instant;
use weir_access::{Operation, Resource};
use weir_catalog::{
    Command, EVERY_GROUP, Rejection, Setting, SettingKind, Topic, TopicSettings, check_topic_name,
    list_items,
};
use weir_node::View;
use weir_types::ClusterVersion;

use super::broker_settings::{self, BrokerSetting};
use super::long_answer::LongAnswer;
use super::submit::submit;
use super::{Failure, USUAL_WAIT, authorize, code_and_message, each, group_settings};
use crate::call::{Call, ITEM_BYTES, distinct, text};
use crate::codes::{self, Code};
use crate::response::Response;
use crate::{Backend, Closed};

/// Kinds of resource.
const TOPIC: i8 = 2;
const BROKER: i8 = 4;
const BROKER_LOGGER: i8 = 8;
const CLIENT_METRICS: i8 = 16;
const GROUP: i8 = 32;

/// Where a value comes from.
const SET_ON_TOPIC: i8 = 1;
const SET_ON_ALL_BROKERS: i8 = 3;
const BROKERS_FILE: i8 = 4;
const DEFAULT: i8 = 5;
const SET_ON_GROUP: i8 = 8;

/// What IncrementalAlterConfigs can do to a setting.
const SET: i8 = 0;
const DELETE: i8 = 1;
const APPEND: i8 = 2;
const SUBTRACT: i8 = 3;

pub async fn describe<'a, B: Backend>(call: &'a Call<'a, B>) -> Result<Response, Closed> {
    let request: DescribeConfigsRequest = call.decode().await?;
    let answer = LongAnswer::new(call);
    let resources = distinct(request.resources, |r| (r.resource_type, r.resource_name.clone()));
    let results = resources.into_iter().map(|resource| {
        let described = match answer.is_full() {
            true => Err(Failure::new(Code::InvalidRequest, "the answer is full; ask for fewer")),
            false => describe_one(call, &resource, request.include_documentation),
        };
        let (code, message) = code_and_message(&described);
        let mut configs = described.unwrap_or_default();
        let keys = resource.configuration_keys.unwrap_or_default();
        configs.retain(|config| keys.is_empty() || keys.contains(&config.name));
        if !request.include_synonyms {
            configs.iter_mut().for_each(|config| config.synonyms.clear());
        }
        let result = DescribeConfigsResult::default()
            .with_resource_type(resource.resource_type)
            .with_resource_name(resource.resource_name)
            .with_error_code(code)
            .with_error_message(message)
            .with_configs(configs);
        answer.encode(&result)
    });
    let results = results.collect::<Result<_, _>>()?;
    Ok(answer.finish(0, results))
}

fn describe_one<B: Backend>(
    call: &Call<B>,
    resource: &DescribeConfigsResource,
    documented: bool,
) -> Result<Vec<DescribeConfigsResourceResult>, Failure> {
    let view = call.view();
    let config = &call.wire.config;
    let name = resource.resource_name.as_str();
    authorize(call, Operation::DescribeConfigs, guarded_by(resource.resource_type, name))?;
    match resource.resource_type {
        TOPIC => {
            let settings = &existing(&view, name)?.settings;
            let keys = || resource.configuration_keys.iter().flatten();
            let named = settings.unlisted().filter(|it| keys().any(|key| key.as_str() == it.name));
            let settings = settings.describe(view.catalog.cluster_version()).chain(named);
            Ok(settings.map(|setting| alterable(setting, SET_ON_TOPIC, documented)).collect())
        }
        GROUP if !name.is_empty() => {
            let setting = group_settings::describe(&view.catalog, name);
            Ok(Vec::from_iter(setting.map(|it| alterable(it, SET_ON_GROUP, documented))))
        }
        // What has been set across all brokers while they run.
        BROKER if name.is_empty() => {
            let set =
                group_settings::describe(&view.catalog, EVERY_GROUP).filter(|it| !it.is_default);
            Ok(Vec::from_iter(set.map(|it| alterable(it, SET_ON_ALL_BROKERS, documented))))
        }
        BROKER if name == config.me.to_string() => {
            let configured = broker_settings::configured(&view, config).into_iter();
            let fixed = broker_settings::fixed(&view, config).into_iter();
            let configured = configured.map(|setting| of_broker(setting, BROKERS_FILE));
            Ok(configured.chain(fixed.map(|setting| of_broker(setting, DEFAULT))).collect())
        }
        // These have no settings that a client could change.
        BROKER_LOGGER | CLIENT_METRICS | GROUP => Ok(Vec::new()),
        _ => Err(Failure::new(Code::InvalidRequest, "a broker describes only topics and itself")),
    }
}

fn guarded_by(kind: i8, name: &str) -> Resource<'_> {
    match kind {
        TOPIC => Resource::Topic(name),
        GROUP => Resource::Group(name),
        _ => Resource::Cluster,
    }
}

/// ListConfigResources. Its first version asks only for clients' metrics, of which Weir has none.
pub async fn list_resources<B: Backend>(
    call: &Call<'_, B>,
    request: ListConfigResourcesRequest,
) -> ListConfigResourcesResponse {
    let (response, kinds) = (ListConfigResourcesResponse::default(), request.resource_types);
    if let Err(code) = call.may(Operation::DescribeConfigs, Resource::Cluster) {
        return response.with_error_code(code.code());
    }
    if !kinds.iter().all(|it| [TOPIC, BROKER, BROKER_LOGGER, CLIENT_METRICS, GROUP].contains(it)) {
        return response.with_error_code(Code::UnsupportedVersion.code());
    }
    let view = call.view();
    let names =
        view.catalog.topics().map(|it| &*it.name).chain(view.catalog.groups_with_settings());
    call.account.reserve(names.map(|name| ITEM_BYTES + name.len()).sum()).await;
    let groups = view.catalog.groups_with_settings().map(|name| (GROUP, name.to_owned()));
    let topics = view.catalog.topics().map(|topic| (TOPIC, topic.name.clone()));
    let brokers = view.brokers.keys().map(|id| (BROKER, id.to_string()));
    let is_asked = |kind: &i8| call.version() > 0 && (kinds.is_empty() || kinds.contains(kind));
    let [wants_topics, wants_brokers, wants_groups] = [&TOPIC, &BROKER, &GROUP].map(is_asked);
    let asked = topics.filter(|_| wants_topics).chain(brokers.filter(|_| wants_brokers));
    let asked = asked.chain(groups.filter(|_| wants_groups));
    let resources = asked.map(|(kind, name)| {
        ConfigResource::default().with_resource_type(kind).with_resource_name(text(name))
    });
    response.with_config_resources(resources.collect())
}

fn alterable(setting: Setting, set_on: i8, documented: bool) -> DescribeConfigsResourceResult {
    let synonym = |value: &str, source| {
        DescribeConfigsSynonym::default()
            .with_name(setting.name.into())
            .with_value(Some(text(value)))
            .with_source(source)
    };
    let given = (!setting.is_default).then(|| synonym(setting.value, set_on));
    DescribeConfigsResourceResult::default()
        .with_name(setting.name.into())
        .with_value(Some(text(setting.value)))
        .with_config_source(if setting.is_default { DEFAULT } else { set_on })
        .with_config_type(config_type(setting.kind))
        .with_synonyms(given.into_iter().chain([synonym(setting.default, DEFAULT)]).collect())
        .with_documentation(documented.then(|| text(documentation(setting))))
}

fn documentation(Setting { allowed, has_effect, .. }: Setting) -> String {
    let effect = if has_effect { "" } else { " It has no effect in Weir." };
    format!("Must be {allowed}.{effect}")
}

fn of_broker((name, kind, value): BrokerSetting, source: i8) -> DescribeConfigsResourceResult {
    DescribeConfigsResourceResult::default()
        .with_name(name.into())
        .with_value(Some(text(value)))
        .with_read_only(true)
        .with_config_source(source)
        .with_config_type(config_type(kind))
        .with_documentation(None)
}

pub(super) fn source(setting: &Setting) -> i8 {
    if setting.is_default { DEFAULT } else { SET_ON_TOPIC }
}

fn config_type(kind: SettingKind) -> i8 {
    match kind {
        SettingKind::Boolean => 1,
        SettingKind::String => 2,
        SettingKind::Int => 3,
        SettingKind::Long => 5,
        SettingKind::Double => 6,
        SettingKind::List => 7,
    }
}

/// IncrementalAlterConfigs: changes the settings that it names.
pub async fn alter<B: Backend>(
    call: &Call<'_, B>,
    request: IncrementalAlterConfigsRequest,
) -> IncrementalAlterConfigsResponse {
    let how = Alteration::new(false, request.validate_only);
    let responses = request.resources.into_iter().map(async |resource| {
        let changes = resource.configs.iter().map(|config| {
            let (name, given) = (&config.name, || value_of(&config.name, &config.value));
            let value = match config.config_operation {
                SET => Some(given()?),
                DELETE => None,
                operation @ (APPEND | SUBTRACT) => {
                    let list = present_list(call, &resource.resource_name, name)?;
                    Some(changed_list(&list, &given()?, operation == APPEND))
                }
                _ => return Err(Failure::new(Code::InvalidRequest, "no such operation")),
            };
            Ok((name.to_string(), value))
        });
        let altered = how.apply(call, resource.resource_type, &resource.resource_name, changes);
        let (code, message) = code_and_message(&altered.await);
        incremental_alter_configs_response::AlterConfigsResourceResponse::default()
            .with_resource_type(resource.resource_type)
            .with_resource_name(resource.resource_name)
            .with_error_code(code)
            .with_error_message(message)
    });
    IncrementalAlterConfigsResponse::default().with_responses(each(responses).await)
}

fn present_list<B: Backend>(call: &Call<B>, topic: &str, name: &str) -> Result<String, Failure> {
    let view = call.view();
    let mut settings = existing(&view, topic)?.settings.describe(ClusterVersion::NEWEST);
    let list = settings.find(|it| it.name == name && it.kind == SettingKind::List);
    let no_list =
        || Failure::new(Code::InvalidConfig, format!("{name} is no list; set or delete it"));
    list.map(|it| it.value.to_owned()).ok_or_else(no_list)
}

fn changed_list(list: &str, given: &str, is_added: bool) -> String {
    let given = BTreeSet::from_iter(list_items(given));
    let mut items = Vec::from_iter(list_items(list).filter(|item| !given.contains(item)));
    items.extend(given.iter().filter(|_| is_added));
    items.join(",")
}

fn check_name(topic: &str) -> Result<(), Failure> {
    check_topic_name(topic).map_err(|bad| Failure::new(codes::catalog(&bad), bad))
}

fn existing<'v>(view: &'v View, name: &str) -> Result<&'v Topic, Failure> {
    check_name(name)?;
    view.catalog.topic(name).ok_or_else(|| {
        let rejection = Rejection::UnknownTopic(name.to_owned());
        Failure::new(codes::catalog(&rejection), rejection).unless_in_doubt(view)
    })
}

/// AlterConfigs: also puts the settings that it does not name back to their defaults.
pub async fn replace<B: Backend>(
    call: &Call<'_, B>,
    request: AlterConfigsRequest,
) -> AlterConfigsResponse {
    let how = Alteration::new(true, request.validate_only);
    let responses = request.resources.into_iter().map(async |resource| {
        let changes = resource.configs.iter().map(|config| {
            Ok((config.name.to_string(), config.value.as_ref().map(StrBytes::to_string)))
        });
        let altered = how.apply(call, resource.resource_type, &resource.resource_name, changes);
        let (code, message) = code_and_message(&altered.await);
        alter_configs_response::AlterConfigsResourceResponse::default()
            .with_resource_type(resource.resource_type)
            .with_resource_name(resource.resource_name)
            .with_error_code(code)
            .with_error_message(message)
    });
    AlterConfigsResponse::default().with_responses(each(responses).await)
}

#[derive(Clone, Copy)]
struct Alteration {
    replace: bool,
    validate_only: bool,
    deadline: Instant,
}

impl Alteration {
    fn new(replace: bool, validate_only: bool) -> Self {
        Self { replace, validate_only, deadline: Instant::now() + USUAL_WAIT }
    }

    async fn apply<B: Backend>(
        self,
        call: &Call<'_, B>,
        kind: i8,
        name: &str,
        changes: impl Iterator<Item = Result<(String, Option<String>), Failure>> + Clone,
    ) -> Result<(), Failure> {
        if matches!((kind, name.is_empty()), (GROUP, false) | (BROKER, true)) {
            let how = (self.replace, self.validate_only, self.deadline);
            return group_settings::alter(call, name, changes, how).await;
        }
        // An APPEND is worked out from the present list, which may be another at each attempt.
        let decide = || self.command(call, kind, name, changes.clone());
        submit(call, self.deadline, decide).await.map(drop)
    }

    fn command<B: Backend>(
        self,
        call: &Call<'_, B>,
        kind: i8,
        name: &str,
        changes: impl Iterator<Item = Result<(String, Option<String>), Failure>>,
    ) -> Result<Command, Failure> {
        authorize(call, Operation::AlterConfigs, guarded_by(kind, name))?;
        if kind != TOPIC {
            let message = "only topics and named groups can be altered; a broker takes its settings when it starts";
            return Err(Failure::new(Code::InvalidRequest, message));
        }
        check_name(name)?;
        let changes = changes.collect::<Result<Vec<_>, _>>()?;
        // The catalog checks these too, but only if it is up.
        TopicSettings::default()
            .altered(&changes, ClusterVersion::NEWEST)
            .map_err(|bad| Failure::new(Code::InvalidConfig, bad))?;
        let Self { replace, validate_only, .. } = self;
        let command =
            Command::AlterTopic { name: name.to_owned(), changes, replace, validate_only };
        super::linking::authorize(call, &command).map(|()| command)
    }
}

pub(super) fn value_of(name: &str, value: &Option<StrBytes>) -> Result<String, Failure> {
    let missing = || Failure::new(Code::InvalidConfig, format!("{name} needs a value"));
    value.as_ref().map(StrBytes::to_string).ok_or_else(missing)
}
