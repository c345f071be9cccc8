//! Creating, growing and deleting topics.

use std::collections::BTreeMap;

use kafka_protocol::messages::create_partitions_request::CreatePartitionsTopic;
use kafka_protocol::messages::create_partitions_response::CreatePartitionsTopicResult;
use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::create_topics_response::{
    CreatableTopicConfigs, CreatableTopicResult,
};
use kafka_protocol::messages::delete_topics_response::DeletableTopicResult;
use kafka_protocol::messages::{
    CreatePartitionsRequest, CreatePartitionsResponse, CreateTopicsRequest, DeleteTopicsRequest,
    DeleteTopicsResponse, TopicName,
};
use tokio::time::Instant;
use uuid::Uuid;
use weir_access::{Operation, Resource};
use weir_catalog::{BadSetting, Command, Outcome, REPLICATION_FACTOR, Rejection, TopicSettings};
use weir_types::ClusterVersion;

use super::configs::{source, value_of};
use super::long_answer::LongAnswer;
use super::repeated_deletions;
use super::submit::{submit, submit_deletion};
use super::{Failure, authorize, code_and_message, deadline, each, wait_until_topics_have_spread};
use crate::call::{Call, distinct, text};
use crate::codes::{self, Code};
use crate::names::{topic_by_uuid, topic_uuid};
use crate::response::Response;
use crate::{Backend, Closed};

pub async fn create<'a, B: Backend>(call: &'a Call<'a, B>) -> Result<Response, Closed> {
    let (request, answer): (CreateTopicsRequest, _) = (call.decode().await?, LongAnswer::new(call));
    let deadline = deadline(request.timeout_ms);
    let named = request.topics.iter().filter_map(|it| repeated_deletions::of_topic(call, &it.name));
    repeated_deletions::note_request(call, named, deadline).await;
    let mut mentions = BTreeMap::<_, usize>::new();
    request.topics.iter().for_each(|topic| *mentions.entry(topic.name.clone()).or_default() += 1);
    let results = distinct(request.topics, |it| it.name.clone()).into_iter().map(async |topic| {
        let created = match mentions[&topic.name] {
            1 => {
                create_one(call, &topic, mentions.len() == 1, request.validate_only, deadline).await
            }
            _ => Err(Failure::new(Code::InvalidRequest, "the request names this topic twice")),
        };
        let (code, message) = code_and_message(&created);
        let result = created.unwrap_or_default().with_name(topic.name);
        answer.encode(&result.with_error_code(code).with_error_message(message))
    });
    let results = each_and_spread(call, results).await.into_iter().collect::<Result<_, _>>()?;
    Ok(answer.finish(call.throttle_millis(), results))
}

/// It waits once for the whole request, or one slow broker would use up a long request's time.
async fn each_and_spread<B: Backend, T>(
    call: &Call<'_, B>,
    items: impl Iterator<Item = impl Future<Output = T>>,
) -> Vec<T> {
    let results = each(items).await;
    wait_until_topics_have_spread(call).await;
    results
}

async fn create_one<B: Backend>(
    call: &Call<'_, B>,
    topic: &CreatableTopic,
    is_alone: bool,
    validate_only: bool,
    deadline: Instant,
) -> Result<CreatableTopicResult, Failure> {
    let forbidden = |code| Failure::new(code, "no ACL allows this user to create that topic");
    let allowed = || call.may_create(&topic.name).map_err(forbidden);
    allowed()?;
    let NewTopic { partitions, replicas, settings, parsed } =
        judge(call, topic).map_err(|failure| {
            // Tools create their topics at every start, and carry on only if told that they exist.
            let exists = Rejection::TopicExists(topic.name.to_string());
            let is_known = call.view().catalog.topic(&topic.name).is_some();
            if is_known { Failure::new(codes::catalog(&exists), exists) } else { failure }
        })?;
    let name = topic.name.to_string();
    let command = Command::CreateTopic { name, partitions, settings, validate_only };
    if parsed.is_linked {
        super::linking::authorize(call, &command)?;
        super::linking::check_name(call, topic, is_alone)?;
    }
    let mut created = CreatableTopicResult::default();
    if let Outcome::Created(id) =
        submit(call, deadline, || allowed().map(|()| command.clone())).await?
    {
        created.topic_id = topic_uuid(&call.view(), id);
    }
    let configs = parsed.describe(call.view().catalog.cluster_version()).map(|setting| {
        CreatableTopicConfigs::default()
            .with_name(setting.name.into())
            .with_value(Some(text(setting.value)))
            .with_config_source(source(&setting))
    });
    Ok(created
        .with_num_partitions(partitions as i32)
        .with_replication_factor(replicas)
        .with_configs(Some(configs.collect())))
}

struct NewTopic {
    partitions: u32,
    /// As many as clients will be told of.
    replicas: i16,
    settings: Vec<(String, String)>,
    parsed: TopicSettings,
}

/// The catalog checks most of this too, but only if it is up.
fn judge<B: Backend>(call: &Call<B>, topic: &CreatableTopic) -> Result<NewTopic, Failure> {
    let (partitions, asked) = shape(topic)?;
    let partitions = match partitions {
        -1 => call.wire.config.default_partitions,
        count => count.try_into().unwrap_or(0),
    };
    let catalog = call.view().catalog.clone();
    let kept = catalog.replicas_wanted() as i16;
    if asked != -1 && !(1..=kept).contains(&asked) {
        let message =
            format!("every topic of this cluster has {kept} replicas; ask for that, or -1");
        return Err(Failure::new(Code::InvalidReplicationFactor, message));
    }
    let mut settings = Vec::new();
    for config in &topic.configs {
        if weir_catalog::is_hidden_setting(&config.name) {
            let unknown = BadSetting::Unsupported { name: config.name.to_string() };
            return Err(Failure::new(Code::InvalidConfig, unknown));
        }
        settings.push((config.name.to_string(), value_of(&config.name, &config.value)?));
    }
    // A lower factor costs no copy. But it must read back, or Terraform recreates the topic.
    // So must that of a small cluster, once the cluster has grown.
    let is_lower = (1..weir_catalog::REPLICAS as i16).contains(&asked);
    settings.extend(is_lower.then(|| (REPLICATION_FACTOR.to_owned(), asked.to_string())));
    let given = settings.iter().map(|(name, value)| (&**name, &**value));
    let parsed = TopicSettings::parse(given, ClusterVersion::NEWEST);
    let parsed = parsed.map_err(|bad| Failure::new(Code::InvalidConfig, bad))?;
    Ok(NewTopic { partitions, replicas: if is_lower { asked } else { kept }, settings, parsed })
}

/// The count of partitions and of replicas. Weir places partitions itself, so that is all that it
/// takes from an assignment.
fn shape(topic: &CreatableTopic) -> Result<(i32, i16), Failure> {
    let counts = (topic.num_partitions, topic.replication_factor);
    let Some(first) = topic.assignments.first() else { return Ok(counts) };
    if counts != (-1, -1) {
        return Err(Failure::new(Code::InvalidRequest, "give an assignment or counts, not both"));
    }
    let replicas = first.broker_ids.len();
    if replicas == 0 || topic.assignments.iter().any(|it| it.broker_ids.len() != replicas) {
        let message = "give every partition the same number of replicas";
        return Err(Failure::new(Code::InvalidReplicaAssignment, message));
    }
    Ok((topic.assignments.len() as i32, replicas.try_into().unwrap_or(i16::MAX)))
}

pub async fn grow<B: Backend>(
    call: &Call<'_, B>,
    request: CreatePartitionsRequest,
) -> CreatePartitionsResponse {
    let deadline = deadline(request.timeout_ms);
    let validate_only = request.validate_only;
    let decide = |topic: &CreatePartitionsTopic| {
        authorize(call, Operation::Alter, Resource::Topic(&topic.name))?;
        let (name, partitions) = (topic.name.to_string(), topic.count.try_into().unwrap_or(0));
        let has = call.view().catalog.topic(&name).map_or(u32::MAX, |it| it.shards.len() as u32);
        let assigned = topic.assignments.as_ref().map_or(0, Vec::len) as u32;
        if assigned > 0 && partitions > has && assigned != partitions - has {
            let message = "the assignment must have a row for each new partition";
            return Err(Failure::new(Code::InvalidReplicaAssignment, message));
        }
        Ok(Command::GrowTopic { name, partitions, validate_only })
    };
    let results = request.topics.into_iter().map(async |topic| {
        let (code, message) = code_and_message(&submit(call, deadline, || decide(&topic)).await);
        CreatePartitionsTopicResult::default()
            .with_name(topic.name)
            .with_error_code(code)
            .with_error_message(message)
    });
    CreatePartitionsResponse::default()
        .with_results(each_and_spread(call, results).await)
        .with_throttle_time_ms(call.throttle_millis())
}

pub async fn delete<B: Backend>(
    call: &Call<'_, B>,
    request: DeleteTopicsRequest,
) -> DeleteTopicsResponse {
    let deadline = deadline(request.timeout_ms);
    // From v6 on, a topic is given by its name or by its id.
    let early = request.topic_names.into_iter().map(|name| (Some(name), Uuid::nil()));
    let asked = early.chain(request.topics.into_iter().map(|topic| (topic.name, topic.topic_id)));
    let asked = distinct(asked.collect(), Clone::clone);
    let named = asked.iter().filter_map(|it| repeated_deletions::of_topic(call, it.0.as_ref()?));
    repeated_deletions::note_request(call, named, deadline).await;
    let results = asked.into_iter().map(async |(name, id)| {
        let deleted = submit_deletion(call, deadline, || deletion(call, name.as_ref(), id)).await;
        (name, id, deleted)
    });
    let results = each_and_spread(call, results).await;
    // Whoever finds the topic gone may only share its client id with one that has yet to hear so.
    let is_settled = |deleted: &Result<_, Failure>| {
        deleted.as_ref().err().is_none_or(|failure| failure.code == Code::RequestTimedOut)
    };
    let settled = results.iter().filter(|(.., deleted)| is_settled(deleted));
    let settled = settled.filter_map(|(name, _, deleted)| Some((name.as_ref()?, deleted.is_ok())));
    repeated_deletions::note_answers(call, settled, deadline);
    // At one NOT_CONTROLLER stock clients send the whole request again, and a name that this one has
    // freed may be another topic's by then.
    let is_unsafe_to_repeat = results.iter().any(|(name, _, deleted)| {
        let may_be_made = |it: &Failure| it.is_fate_unknown || it.code == Code::RequestTimedOut;
        name.is_some() && deleted.as_ref().err().is_none_or(may_be_made)
    });
    let responses = results.into_iter().map(|(name, id, mut deleted)| {
        if let Err(Failure { code: code @ codes::CATALOG_DOWN, .. }) = &mut deleted
            && is_unsafe_to_repeat
        {
            *code = Code::RequestTimedOut;
        }
        let (code, message) = code_and_message(&deleted);
        DeletableTopicResult::default()
            .with_name(name)
            .with_topic_id(id)
            .with_error_code(code)
            .with_error_message(message)
    });
    DeleteTopicsResponse::default()
        .with_responses(responses.collect())
        .with_throttle_time_ms(call.throttle_millis())
}

fn deletion<B: Backend>(
    call: &Call<'_, B>,
    name: Option<&TopicName>,
    id: Uuid,
) -> Result<Command, Failure> {
    let (name, command) = match name {
        Some(name) if id.is_nil() => (name.to_string(), repeated_deletions::command(call, name)),
        Some(_) => {
            return Err(Failure::new(Code::InvalidRequest, "give a name or an id, not both"));
        }
        None => {
            let view = call.view();
            let unknown = || Failure::new(Code::UnknownTopicId, "no topic has this id");
            let topic = topic_by_uuid(&view, id).ok_or_else(|| unknown().unless_in_doubt(&view))?;
            // By name, a broker that has missed the topic's deletion finds that out.
            (topic.name.clone(), Command::DeleteTopic { name: topic.name.clone() })
        }
    };
    // The message leaves out the name, which whoever gave an id may not be allowed to learn.
    let forbidden = |code| Failure::new(code, "no ACL allows this user to delete that topic");
    call.may(Operation::Delete, Resource::Topic(&name)).map_err(forbidden)?;
    Ok(command)
}
