//! One of the two clusters: how to reach it, which topics it has, and who leads their partitions.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::MetadataRequest;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use uuid::Uuid;
use weir_client::{Broker, CURRENT_TAG, Client, Dialer, Partition, Unreached, is_down, topic_name};

#[derive(Clone)]
pub struct Endpoint {
    pub dialer: Dialer,
    pub bootstrap: String,
    /// How long to keep trying a request that fails.
    pub patience: Duration,
}

/// Each client keeps to the cluster that it first reached, whoever has its addresses later. One task uses them.
pub struct Clusters {
    pub source: Client,
    pub weir: Client,
    ids: [String; 2],
}

/// A cluster's answer to one request for metadata.
#[derive(Default)]
pub struct Layout {
    pub cluster_id: String,
    pub brokers: Vec<Broker>,
    pub topics: BTreeMap<String, TopicLayout>,
    /// Those that were asked for, and that it says do not exist.
    pub unknown: BTreeSet<String>,
}

pub struct TopicLayout {
    /// Nil before Kafka 2.8.
    pub id: Uuid,
    /// By index.
    pub leaders: Vec<Option<Leader>>,
}

#[derive(Clone)]
pub struct Leader {
    pub address: Broker,
    pub epoch: i32,
    pub topic_id: Uuid,
}

impl Endpoint {
    pub(crate) async fn connect_to_weir(&self) -> Result<Client> {
        self.connect().await.with_context(|| {
            let advice = "check --bootstrap, and whether it needs --tls-ca and --password-file";
            format!("cannot use Weir at {} ({advice})", self.bootstrap)
        })
    }

    async fn connect_to_source(&self) -> Result<Client> {
        // The client's advice names the flags that are Weir's here.
        let renamed = [
            ("--bootstrap", "--from"),
            ("--mechanism ", "sasl.mechanism="),
            ("--user and the password", "sasl.jaas.config"),
            ("give no password", "check security.protocol"),
        ];
        self.connect().await.map_err(|error| {
            let why = renamed.iter().fold(format!("{error:#}"), |it, (a, b)| it.replace(a, b));
            let advice =
                "check --from, and security.protocol and the ssl settings in --from-config";
            let said = format!("cannot use the source at {} ({advice}): {why}", self.bootstrap);
            if is_down(&error) { Unreached(said).into() } else { anyhow!(said) }
        })
    }

    async fn connect(&self) -> Result<Client> {
        let dialer = Dialer { client_id: "weir-link", ..self.dialer.clone() };
        Client::connect(dialer, &self.bootstrap, self.patience).await
    }
}

impl Clusters {
    pub async fn connect(source: &Endpoint, weir: &Endpoint) -> Result<Self> {
        let patience = weir.patience;
        let (source, weir) = match (source.connect_to_source().await, weir.connect_to_weir().await)
        {
            // A source that is down must not hide a bad setting for Weir.
            (Err(down), Err(error)) if is_down(&down) && !is_down(&error) => return Err(error),
            (source, weir) => (source?, weir?),
        };
        let id = async |client| anyhow::Ok(Layout::patiently(client, Some(&[])).await?.cluster_id);
        let ids = [id(&source).await?, id(&weir).await?];
        ensure!(ids[0] != ids[1], "--from and --bootstrap name the same cluster");
        Ok(Self { source, weir, ids }.another(patience))
    }

    /// For another task.
    pub fn another(&self, patience: Duration) -> Self {
        let Self { source, weir, ids } = self;
        let (source, weir) = (source.another(&ids[0], patience), weir.another(&ids[1], patience));
        Self { source, weir, ids: ids.clone() }
    }
}

impl Layout {
    pub async fn patiently(client: &Client, topics: Option<&[&str]>) -> Result<Self> {
        client.persist(async |_| Self::of(client, topics).await).await
    }

    /// Of these topics, or of all that applications use. One that has an error is left out.
    pub async fn of(client: &Client, topics: Option<&[&str]>) -> Result<Self> {
        let ask = |name: &&str| MetadataRequestTopic::default().with_name(Some(topic_name(name)));
        let request = MetadataRequest::default()
            .with_unknown_tagged_field(CURRENT_TAG, Default::default())
            .with_topics(topics.map(|names| names.iter().map(ask).collect()))
            .with_allow_auto_topic_creation(false);
        let response = client.ask_for_metadata(&request).await?;
        let brokers =
            response.brokers.iter().map(|it| (it.node_id, Broker::new(&it.host, it.port)));
        let brokers = BTreeMap::from_iter(brokers);
        let cluster_id = response.cluster_id.unwrap_or_default().to_string();
        let mut layout = Self { cluster_id, ..Self::default() };
        for mut topic in response.topics.into_iter().filter(|it| !it.is_internal) {
            let (name, topic_id) = (topic.name.unwrap_or_default().to_string(), topic.topic_id);
            if topic.error_code == ResponseError::UnknownTopicOrPartition.code() {
                layout.unknown.insert(name);
            } else if topic.error_code == 0 {
                topic.partitions.sort_by_key(|it| it.partition_index);
                let leaders = topic.partitions.iter().map(|it| {
                    let address = brokers.get(&it.leader_id)?.clone();
                    Some(Leader { address, epoch: it.leader_epoch, topic_id })
                });
                layout
                    .topics
                    .insert(name, TopicLayout { id: topic_id, leaders: leaders.collect() });
            }
        }
        layout.brokers = brokers.into_values().collect();
        Ok(layout)
    }

    pub fn leader(&self, partition: &Partition) -> Result<&Leader> {
        let leaders = self.topics.get(&partition.topic).map(|it| &it.leaders);
        let leader = leaders.and_then(|it| it.get(partition.index as usize)?.as_ref());
        leader.context("the partition has no leader that this user can see")
    }

    /// What Weir keeps of a linked topic's source: the topic's id, and as much of the cluster's as fits.
    pub fn source_of(&self, topic: &str) -> Option<String> {
        let id = self.topics.get(topic)?.id.simple();
        Some(format!("{:.31}:{id}", self.cluster_id))
    }

    pub fn is_cluster_of(&self, source: &str) -> bool {
        cluster_of(source) == format!("{:.31}", self.cluster_id)
    }
}

/// Of what [`Layout::source_of`] gave.
pub fn cluster_of(source: &str) -> &str {
    source.rsplit_once(':').map_or(source, |it| it.0)
}
