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
