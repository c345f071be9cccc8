//! A broker that is cut off from its peers lets go of the clients that keep asking it who leads.

use std::time::Duration;

use kafka_protocol::messages::{MetadataRequest, MetadataResponse, ProduceResponse};
use tokio::time::sleep;
use weir_kafka::Closed;
use weir_node::Reply;
use weir_types::BrokerId;

use crate::client::{Client, produce};
use crate::fake::{Fake, batch};
use crate::produce::appended;

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_client_that_asks_in_vain_is_answered_and_then_hung_up_on() {
    let (fake, who_leads) = (Fake::new(), MetadataRequest::default());
    let mut client = Client::of(&fake);
    for is_cut_off in [false, false, true] {
        fake.edit(|view| view.brokers.retain(|&id, _| id == BrokerId(0) || !is_cut_off));
        client.call(&who_leads, 12).await;
        sleep(Duration::from_secs(10)).await;
        client.assert_silence().await;
    }
    // A turn ends by the real clock, between any two requests. So one that waits at the node holds up
    // the answer until the request behind it has surely been begun.
    let write = produce(&[("scans", 0, batch(100))]);
    fake.by_hand.set(true);
    client.send(&write, 9).await;
    client.send(&who_leads, 12).await;
    client.send(&write, 9).await;
    for base in 0..2 {
        fake.answer(Reply::Produced(vec![appended(base)])).await;
    }
    client.receive::<ProduceResponse>().await;
    client.receive::<MetadataResponse>().await;
    client.receive::<ProduceResponse>().await;
    assert!(matches!(client.closed().await, Closed::CutOff));
}
