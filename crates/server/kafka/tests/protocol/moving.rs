//! A connection that goes from one thread to another.

use std::cell::Cell;
use std::rc::Rc;

use kafka_protocol::messages::ProduceResponse;
use weir_kafka::{Backend, Listener, Wire, WireConfig, log_in};
use weir_node::{Refusal, Reply};
use weir_types::{BatchBuilder, ProducerId, Sequence, Timestamp};

use crate::client::{Client, produce};
use crate::fake::{Fake, batch, settle};
use crate::fetch::in_session;
use crate::produce::{appended, partitions};

/// Each fake stands for a thread. The cell says which of them the client belongs on.
fn client_of(threads: &[Fake; 2]) -> (Client, Rc<Cell<usize>>) {
    let (config, home) = (WireConfig::default(), Rc::new(Cell::new(0)));
    let wires = threads.clone().map(|fake| Wire::new(fake, config.clone()));
    let (fake, its_home) = (threads[0].clone(), home.clone());
    let client = Client::served_by(async move |stream, id, peer| {
        let mut next = Some(
            log_in(None, || fake.view(), &|| (), stream, id, peer, Listener::default()).await?,
        );
        while let Some(arrival) = next {
            let here = its_home.get();
            next = arrival.serve(wires[here].clone(), &|_| its_home.get() == here).await?;
        }
        Ok(())
    });
    (client, home)
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn no_batch_reaches_the_new_thread_before_those_on_the_old_one_are_answered() {
    let threads = [Fake::by_hand(), Fake::new()];
    let (mut client, home) = client_of(&threads);
    let request = produce(&[("scans", 0, batch(10))]);
    client.send(&request, 9).await;
    settle().await;
    home.set(1);
    client.send(&request, 9).await;
    client.assert_silence().await;
    assert_eq!(threads[1].batches_taken.get(), 0);

    threads[0].answer(Reply::Produced(vec![appended(5)])).await;
    assert_eq!(partitions(&client.receive().await)[0].base_offset, 5);
    client.receive::<ProduceResponse>().await;
    assert_eq!(threads[1].batches_taken.get(), 1);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_refusal_on_the_old_thread_excuses_the_batch_behind_it_on_the_new() {
    let threads = [Fake::by_hand(), Fake::by_hand()];
    let (mut client, home) = client_of(&threads);
    for (thread, refusal) in [Refusal::QueueFull, Refusal::OutOfOrder].into_iter().enumerate() {
        home.set(thread);
        let sequence = Sequence { producer: ProducerId(7), epoch: 0, first: thread as i32 };
        let batch = BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"a").build();
        client.send(&produce(&[("scans", 0, batch.bytes().clone())]), 9).await;
        threads[thread].answer(Reply::Produced(vec![Err(refusal)])).await;
        assert_eq!(partitions(&client.receive().await)[0].error_code, 19);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_fetch_session_goes_along() {
    let (mut client, home) = client_of(&[Fake::new(), Fake::new()]);
    let id = client.call(&in_session(0, 0, &[(0, 60)]), 12).await.session_id;
    home.set(1);
    let response = client.call(&in_session(id, 1, &[]), 12).await;
    assert_eq!((response.error_code, response.session_id), (0, id));
}
