//! A change that is found, with more behind it, just after its thread has stood still.

use std::cell::Cell;
use std::rc::Rc;

use kafka_protocol::messages::{IncrementalAlterConfigsResponse, MetadataResponse};
use weir_kafka::{Backend, Kernel, Listener, Received, Wire, WireConfig, log_in};

use crate::admin::{metadata, set};
use crate::client::Client;
use crate::fake::Fake;

/// It dates nothing, and what a test sends is read all at once.
struct NoClock;

impl Kernel for NoClock {
    fn last_bytes(&self) -> Option<Received> {
        None
    }

    fn has_unread_bytes(&self) -> bool {
        false
    }

    fn has_hung_up(&self) -> bool {
        false
    }

    fn has_read_all(&self) -> Option<bool> {
        Some(true)
    }
}

/// Once the cell is set, the connection is due at another thread, which has had no pause.
async fn client_of(fake: &Fake) -> (Client, Rc<Cell<bool>>) {
    let is_due_elsewhere = Rc::new(Cell::new(false));
    let (fake, is_due) = (fake.clone(), is_due_elsewhere.clone());
    let mut client = Client::served_by(async move |stream, id, peer| {
        let wire = || Wire::new(fake.clone(), WireConfig::default());
        let mut arrival =
            log_in(None, || fake.view(), &|| (), stream, id, peer, Listener::default()).await?;
        arrival.consult(NoClock);
        if let Some(moved) = arrival.serve(wire(), &|_| !is_due.get()).await? {
            fake.version_before_pause.set(None);
            moved.serve(wire(), &|_| true).await?;
        }
        Ok(())
    });
    client.call(&metadata(&["scans"]), 12).await;
    (client, is_due_elsewhere)
}

async fn lengthen_after_a_pause(fake: &Fake, client: &mut Client) {
    fake.version_before_pause.set(Some(fake.view().catalog.version()));
    let answer = client.call(&set("retention.ms", "3000000"), 1).await;
    assert_eq!(answer.responses[0].error_code, 0);
}

async fn shorten_amid_other_requests(client: &mut Client, ahead: usize) -> i16 {
    for _ in 0..ahead {
        client.send(&metadata(&["scans"]), 12).await;
    }
    client.send(&set("retention.ms", "2000000"), 1).await;
    client.send(&metadata(&["scans"]), 12).await;
    for _ in 0..ahead {
        client.receive::<MetadataResponse>().await;
    }
    client.receive::<IncrementalAlterConfigsResponse>().await.responses[0].error_code
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_change_is_dated_before_the_pause_also_if_its_connection_is_due_at_another_thread() {
    for (is_due, ahead) in [(false, 0), (true, 0), (true, 1)] {
        let fake = Fake::new();
        let (mut client, is_due_elsewhere) = client_of(&fake).await;
        lengthen_after_a_pause(&fake, &mut Client::of(&fake)).await;
        is_due_elsewhere.set(is_due);
        assert_eq!(shorten_amid_other_requests(&mut client, ahead).await, 41, "{is_due}, {ahead}");
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_change_is_never_dated_before_an_answer_that_its_client_waited_for() {
    let fake = Fake::new();
    let (mut client, _) = client_of(&fake).await;
    lengthen_after_a_pause(&fake, &mut client).await;
    assert_eq!(shorten_amid_other_requests(&mut client, 0).await, 0);
}
