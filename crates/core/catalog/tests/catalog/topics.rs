use std::time::Duration;

use weir_catalog::{
    Catalog, Command, LINK_SOURCE, Outcome, REPLICATION_FACTOR, Rejection, TimestampType,
    TopicSettings,
};
use weir_types::{ClusterVersion, LogId, Offset, PartitionId, ShardId, TopicId};

use crate::commands::{SHARD, create, grow};
use crate::placement::{placed, unevenness};

#[test]
fn each_topic_and_all_together_fill_the_shards_evenly() {
    let mut catalog = placed(9, 3, 10);
    for (n, partitions) in [1, 1, 7, 64, 3, 400, 13, 1].into_iter().enumerate() {
        catalog.apply(create(&format!("topic-{n}"), partitions, &[])).unwrap();
        assert!(unevenness(catalog.topics().flat_map(|topic| &topic.shards), 10) <= 1);
    }
    let before = catalog.topic("topic-2").unwrap().shards.clone();
    catalog.apply(grow("topic-2", 25)).unwrap();
    assert!(catalog.topic("topic-2").unwrap().shards.starts_with(&before));
    assert!(catalog.topics().all(|topic| unevenness(&topic.shards, 10) <= 1));
}

#[test]
fn a_topic_deleted_and_created_again_is_a_new_topic() {
    let mut catalog = placed(3, 1, 2);
    let first = catalog.apply(create("scans", 1, &[])).unwrap();
    catalog.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
    assert!(catalog.assignment(SHARD).topics.is_empty());
    catalog.apply(Command::FreeNames { through: catalog.version() }).unwrap();
    assert_ne!(catalog.apply(create("scans", 1, &[])).unwrap(), first);
}

#[test]
fn a_name_is_used_again_only_once_every_shard_has_logged_its_deletion() {
    let mut catalog = placed(3, 1, 2);
    catalog.apply(create("scans", 1, &[])).unwrap();
    let stale = catalog.assignment_version(SHARD);
    catalog.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
    let assignment_version = catalog.clone();
    crate::used_names::report_ends(&mut catalog, 0);
    let adopted = |log| match log {
        LogId::Shard(shard, _) => assignment_version.assignment_version(shard),
        LogId::Catalog => unreachable!(),
    };
    let lagging = LogId::Shard(SHARD, catalog.shards()[&SHARD].incarnation);
    assert!(
        catalog.names_to_free(|log| if log == lagging { stale } else { adopted(log) }).is_none()
    );

    catalog.apply(create("vans", 1, &[])).unwrap();
    catalog.apply(Command::DeleteTopic { name: "vans".into() }).unwrap();
    let is_held = |catalog: &Catalog, name: &str| {
        let rejection = catalog.clone().apply(create(name, 1, &[])).err();
        rejection.is_some_and(|it| it.is_retriable() && it == Rejection::NameHeldBack(name.into()))
    };
    assert!(is_held(&catalog, "scans"));
    catalog.apply(catalog.names_to_free(adopted).unwrap()).unwrap();
    assert!(is_held(&catalog, "vans"));
    catalog.apply(create("scans", 1, &[])).unwrap();
}

#[test]
fn a_refused_or_merely_validated_command_changes_nothing() {
    let mut catalog = placed(3, 1, 2);
    catalog.apply(create("scans", 2, &[])).unwrap();
    let before = catalog.encode();
    for name in ["", ".", "..", "a b", "é", &"x".repeat(250)] {
        assert_eq!(catalog.apply(create(name, 1, &[])), Err(Rejection::BadTopicName(name.into())));
    }
    let scans = |index| PartitionId::new(TopicId(0), index);
    for command in [
        create("scans", 1, &[]),
        create("vans", 0, &[]),
        create("vans", 10_001, &[]),
        create("vans", 1, &[("segment.bytes", "1")]),
        grow("scans", 2),
        grow("vans", 3),
        Command::RaiseStart(vec![(scans(0), Offset(1)), (scans(1), Offset(u64::MAX))]),
    ] {
        assert!(!catalog.apply(command).unwrap_err().is_retriable());
    }
    let (name, settings) = ("vans".to_owned(), Vec::new());
    let validate = Command::CreateTopic { name, partitions: 1, settings, validate_only: true };
    assert_eq!(catalog.apply(validate), Ok(Outcome::Done));
    assert_eq!(catalog.encode(), before);
}

#[test]
fn a_log_start_never_falls_and_changes_only_its_own_shards_assignment() {
    let mut catalog = placed(3, 1, 2);
    catalog.apply(create("scans", 2, &[])).unwrap();
    let (partition, other) = (PartitionId::new(TopicId(0), 0), catalog.assignment(ShardId(1)));
    let version = catalog.assignment_version(SHARD);
    for start in [70, 40] {
        catalog.apply(Command::RaiseStart(vec![(partition, Offset(start))])).unwrap();
    }
    assert_eq!(catalog.assignment(SHARD).partitions[0].start, Offset(70));
    assert!(catalog.assignment_version(SHARD) > version);
    assert_eq!(catalog.assignment(ShardId(1)), other);
}

#[test]
fn nothing_expires_by_a_retention_that_has_since_changed() {
    for (name, value) in
        [("retention.ms", "-1"), ("retention.bytes", "-1"), ("cleanup.policy", "compact")]
    {
        let mut catalog = placed(3, 1, 2);
        for topic in ["scans", "routes"] {
            let brief = [("retention.ms", "1000"), ("retention.bytes", "1000")];
            catalog.apply(create(topic, 1, &brief)).unwrap();
        }
        let partitions = [0, 1].map(|topic| PartitionId::new(TopicId(topic), 0));
        let late = partitions.map(|id| (id, Offset(70), catalog.retention(id).unwrap()));
        let changes = vec![(name.into(), Some(value.into()))];
        let (name, replace, validate_only) = ("scans".into(), false, false);
        catalog.apply(Command::AlterTopic { name, changes, replace, validate_only }).unwrap();
        catalog.apply(Command::Expire(late.into())).unwrap();
        assert_eq!(partitions.map(|id| catalog.start(id).unwrap()), [Offset(0), Offset(70)]);
    }
}

#[test]
fn a_setting_that_weir_would_not_honour_is_refused_by_name() {
    for (name, value) in [
        ("cleanup.policy", "squash"),
        ("compression.type", "brotli"),
        ("min.insync.replicas", "3"),
        ("max.message.bytes", "8388609"),
        ("retention.ms", "-2"),
        ("segment.ms", "0"),
        ("segment.bytes", "2147483648"),
        ("min.cleanable.dirty.ratio", "1.5"),
        ("leader.replication.throttled.replicas", "0:1,2"),
        ("max.decompressed.message.bytes", "1000"),
    ] {
        let message =
            TopicSettings::parse([(name, value)], ClusterVersion::NEWEST).unwrap_err().to_string();
        assert!(message.contains(name) && message.contains("would not honour"), "{message}");
    }
    TopicSettings::parse(
        [("cleanup.policy", "delete"), ("min.insync.replicas", "1")],
        ClusterVersion::NEWEST,
    )
    .unwrap();
}

#[test]
fn a_topics_settings_are_bounded_together() {
    let long = "0:1,".repeat(250);
    let lists = ["leader", "follower"].map(|it| format!("{it}.replication.throttled.replicas"));
    let parse = |names: &[String]| {
        TopicSettings::parse(names.iter().map(|it| (&**it, &*long)), ClusterVersion::NEWEST)
    };
    assert!(parse(&lists[..1]).is_ok() && parse(&lists).is_err());
}

#[test]
fn every_default_may_be_set() {
    let (defaults, newest) = (TopicSettings::default(), ClusterVersion::NEWEST);
    let all = defaults.describe(newest).map(|it| (it.name, it.default));
    assert_eq!(TopicSettings::parse(all, newest).unwrap().retention, defaults.retention);
}

#[test]
fn a_compacted_topic_needs_keys_and_has_retention_only_if_it_also_deletes() {
    let parse = |policy, more| {
        let given = [("cleanup.policy", policy), ("retention.bytes", "5"), more];
        TopicSettings::parse(given, ClusterVersion::NEWEST)
    };
    let in_force = |policy| {
        let settings = parse(policy, ("retention.ms", "7")).unwrap();
        (settings.batch_rules().needs_keys, settings.retention.is_some(), settings.retention_bytes)
    };
    assert_eq!(in_force("compact"), (true, false, None));
    assert_eq!(in_force("compact, delete"), (true, true, Some(5)));
    assert_eq!(in_force("delete"), (false, true, Some(5)));

    let deadline = ("max.compaction.lag.ms", "86400000");
    assert!(parse("delete", deadline).is_ok());
    let too_early =
        TopicSettings::parse([("cleanup.policy", "compact"), deadline], ClusterVersion::SIXTH);
    assert!(too_early.unwrap_err().to_string().contains("weir upgrade finish"));
}

#[test]
fn a_compacted_topic_is_cleaned_by_its_settings_whose_lags_must_be_in_order() {
    let cleaning = |policy, min_lag| {
        let given = [
            ("cleanup.policy", policy),
            ("min.compaction.lag.ms", min_lag),
            ("max.compaction.lag.ms", "2000"),
            ("delete.retention.ms", "3000"),
            ("min.cleanable.dirty.ratio", ".25"),
        ];
        TopicSettings::parse(given, ClusterVersion::NEWEST).map(|it| it.cleaning())
    };
    let [min_lag, max_lag, delete_retention] = [1, 2, 3].map(Duration::from_secs);
    let min_dirty_ratio = weir_cleaner::DirtyRatio::new(0.25).unwrap();
    let policy = weir_cleaner::Policy {
        min_lag,
        max_lag,
        delete_retention,
        min_dirty_ratio,
        segment_time: Duration::from_secs(7 * 86_400),
        segment_bytes: 1 << 30,
        max_lead: Duration::from_secs(3600),
        is_bounded_by_size: false,
    };
    assert_eq!(cleaning("compact", "1000"), Ok(Some(policy)));
    assert_eq!(cleaning("delete,compact", "1000"), Ok(Some(policy)));
    assert_eq!(cleaning("delete", "1000"), Ok(None));
    assert!(cleaning("compact", "2001").unwrap_err().to_string().contains("min.compaction.lag.ms"));
}

#[test]
fn a_deadline_for_compaction_is_refused_until_the_upgrade_is_finished() {
    let given = [("cleanup.policy", "compact"), ("max.compaction.lag.ms", "86400000")];
    assert!(TopicSettings::parse(given, ClusterVersion::SIXTH).is_err());
    assert!(TopicSettings::parse(given, ClusterVersion::SEVENTH).is_ok());
}

#[test]
fn a_compacted_topic_from_version_6_keeps_every_record_until_it_is_given_a_deadline() {
    use weir_types::format::{decode, encode};
    // Each step goes through the stored form, as after a restart.
    let alter = |settings: &TopicSettings, name: &str, value: Option<&str>| -> TopicSettings {
        let changes = [(name.into(), value.map(String::from))];
        decode(&encode(&settings.altered(&changes, ClusterVersion::SEVENTH).unwrap())).unwrap()
    };
    let old = TopicSettings::parse([("cleanup.policy", "compact")], ClusterVersion::SIXTH).unwrap();
    let repeated = alter(&old, "cleanup.policy", Some("compact"));
    let widened = alter(&repeated, "cleanup.policy", Some("compact,delete"));
    assert!([&old, &repeated, &widened].iter().all(|it| it.cleaning().is_none()));

    let opted_in = alter(&widened, "max.compaction.lag.ms", Some("86400000"));
    assert!(alter(&opted_in, "max.compaction.lag.ms", None).cleaning().is_some());
}

#[test]
fn a_setting_is_refused_before_the_cluster_version_that_brings_it() {
    for given in [("cleanup.policy", "compact"), ("segment.ms", "1000"), (REPLICATION_FACTOR, "1")]
    {
        assert!(TopicSettings::parse([given], ClusterVersion::FIRST).is_err(), "{given:?}");
    }
}

#[test]
fn an_unknown_setting_can_be_deleted() {
    let deleted =
        TopicSettings::default().altered(&[("unheard.of".into(), None)], ClusterVersion::OLDEST);
    assert_eq!(deleted, Ok(TopicSettings::default()));
}

#[test]
fn a_replication_factor_is_never_described_and_outlives_the_other_settings() {
    let mut catalog = placed(3, 1, 3);
    catalog.apply(create("scans", 1, &[(REPLICATION_FACTOR, "1")])).unwrap();
    let (name, changes) = ("scans".into(), Vec::new());
    catalog
        .apply(Command::AlterTopic { name, changes, replace: true, validate_only: false })
        .unwrap();
    let settings = &catalog.topic("scans").unwrap().settings;
    assert_eq!(settings.replication_factor, Some(1));
    assert!(settings.describe(ClusterVersion::NEWEST).all(|it| it.is_default));
}

#[test]
fn a_topic_is_linked_from_its_creation_until_that_setting_is_deleted_and_never_again() {
    assert!(TopicSettings::parse([(LINK_SOURCE, "a:b")], ClusterVersion::OLDEST).is_err());
    let mut catalog = placed(3, 1, 3);
    catalog.apply(create("scans", 1, &[(LINK_SOURCE, "a:b")])).unwrap();
    let mut alter = |changes: &[Option<&str>], replace| {
        let changes = changes.iter().map(|it| (LINK_SOURCE.into(), it.map(Into::into))).collect();
        let name = "scans".into();
        let outcome =
            catalog.apply(Command::AlterTopic { name, changes, replace, validate_only: false });
        (outcome.is_ok(), catalog.topic("scans").unwrap().settings.is_linked)
    };
    assert_eq!(alter(&[], true), (true, true));
    assert_eq!(alter(&[Some("a:c")], false), (false, true));
    assert_eq!(alter(&[None], false), (true, false));
    assert_eq!(alter(&[Some("a:b")], false), (false, false));
}

#[test]
fn settings_are_altered_one_by_one_or_replaced_and_described_with_their_defaults() {
    let mut catalog = placed(3, 1, 1);
    catalog.apply(create("scans", 1, &[("retention.ms", "-1"), ("retention.bytes", "5")])).unwrap();
    let mut alter = |name: &str, value: Option<&str>, replace| {
        let changes = vec![(name.to_owned(), value.map(str::to_owned))];
        let name = "scans".to_owned();
        catalog
            .apply(Command::AlterTopic { name, changes, replace, validate_only: false })
            .unwrap();
        catalog.topic("scans").unwrap().settings.clone()
    };
    let settings = alter("retention.ms", None, false);
    assert_eq!(settings.retention, Some(Duration::from_secs(90 * 24 * 3600)));
    assert_eq!((settings.retention_bytes, settings.max_message_bytes), (Some(5), 1_048_588));

    let settings = alter("message.timestamp.type", Some("LogAppendTime"), true);
    assert_eq!(settings.timestamp_type, TimestampType::LogAppendTime);
    let set: Vec<_> =
        settings.describe(ClusterVersion::NEWEST).filter(|setting| !setting.is_default).collect();
    assert_eq!((set.len(), set[0].value, set[0].default), (1, "LogAppendTime", "CreateTime"));
}
