use kafka_protocol::messages::{ApiVersionsRequest, FindCoordinatorRequest, MetadataRequest};
use weir_kafka::{Probed, Wire, WireConfig};
use weir_types::BrokerId;

use crate::client::Client;
use crate::fake::Fake;

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_silent_broker_that_may_coordinate_is_listed_unless_its_port_is_silent_too() {
    for (software, probed, expected) in [
        ("librdkafka", Probed::NotYet, (3, 14)),
        ("librdkafka", Probed::Running, (3, 14)),
        ("librdkafka", Probed::Unreachable, (2, 14)),
        ("librdkafka", Probed::Down, (2, 14)),
        ("apache-kafka-java", Probed::Running, (3, 15)),
    ] {
        let fake = Fake::new();
        fake.edit(|view| view.brokers.remove(&BrokerId(0)));
        fake.probed.set(probed);
        let wire = Wire::new(fake, WireConfig { me: BrokerId(2), ..WireConfig::default() });
        let mut client = Client::on(&wire);
        let greeting = ApiVersionsRequest::default().with_client_software_name(software.into());
        client.call(&greeting, 3).await;
        let listed = client.call(&MetadataRequest::default(), 12).await.brokers.len();
        let find = FindCoordinatorRequest::default().with_key("billing".into());
        assert_eq!((listed, client.call(&find, 2).await.error_code), expected, "{probed:?}");
    }
}

/// Before release 2.0 it passes 14 on to its application, and kcat then exits.
#[tokio::test(flavor = "local", start_paused = true)]
async fn an_old_librdkafka_is_told_what_kafka_would_tell_it() {
    for (name, version, expected) in [
        ("librdkafka", "1.9.2", 15),
        ("librdkafka", "2.0.2", 14),
        ("confluent-kafka-go", "1.9.2", 15),
        ("confluent-kafka-python", "1.9.2-rdkafka-1.9.2", 15),
        ("confluent-kafka-python", "2.16.2-rdkafka-2.16.2", 14),
        ("confluent-kafka-javascript", "1.2.0-librdkafka-2.8.0", 14),
    ] {
        let fake = Fake::new();
        fake.edit(|view| view.brokers.remove(&BrokerId(0)));
        let wire = Wire::new(fake, WireConfig { me: BrokerId(2), ..WireConfig::default() });
        let mut client = Client::on(&wire);
        let greeting = ApiVersionsRequest::default()
            .with_client_software_name(name.into())
            .with_client_software_version(version.into());
        client.call(&greeting, 3).await;
        let find = FindCoordinatorRequest::default().with_key("billing".into());
        assert_eq!(client.call(&find, 2).await.error_code, expected, "{name} {version}");
    }
}
