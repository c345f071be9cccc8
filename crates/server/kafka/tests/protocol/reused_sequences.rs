//! What a connection of KafkaJS's tells the shard about a batch that it sends again.

use weir_node::{Appended, Refusal, Reply, Request};
use weir_types::{BatchBuilder, Offset, Pipelining, ProducerId, Reuse, Sequence, Timestamp};

use crate::client::{Client, produce};
use crate::fake::Fake;
use crate::produce::partitions;

type Outcome = Result<Appended, Refusal>;

const STORED: Outcome = Ok(Appended { base: Offset(0), start: Offset(0), earlier_by: 0 });
const ELSEWHERE: Outcome = Err(Refusal::NotLeader);
const IN_DOUBT: Outcome = Err(Refusal::MayBeNoRetry);

/// Sends one batch to each of two partitions. Returns their signs, and their codes.
async fn send(fake: &Fake, client: &mut Client, outcomes: [Outcome; 2]) -> (Vec<Reuse>, Vec<i16>) {
    let producer = ProducerId(7).issue(Pipelining::ReusesSequences, None);
    let batch = BatchBuilder::default()
        .sequence(Sequence { producer, epoch: 0, first: 4 })
        .record(Timestamp(1), b"tick")
        .build();
    let mut bytes = batch.bytes().to_vec();
    bytes[12..16].fill(0); // The leader's epoch.
    client.send(&produce(&[0, 1].map(|index| ("scans", index, bytes.clone().into()))), 7).await;
    let Request::Produce(batches) = fake.answer(Reply::Produced(outcomes.into())).await else {
        panic!("it was no produce");
    };
    let signs = batches.iter().filter_map(|(_, batch)| batch.fingerprint()?.reuse()).collect();
    (signs, partitions(&client.receive().await).iter().map(|it| it.error_code).collect())
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_batch_that_comes_again_says_what_its_connection_was_told() {
    use Reuse::{OfAcknowledged, OfFailed, Possible};
    for (outcomes, codes, signs) in [
        ([STORED, STORED], [0, 0], [OfAcknowledged, OfAcknowledged]),
        ([STORED, ELSEWHERE], [0, 6], [OfFailed, Possible]),
        ([IN_DOUBT, STORED], [46, 0], [OfAcknowledged, OfFailed]),
        ([ELSEWHERE, IN_DOUBT], [6, 46], [Possible, Possible]),
    ] {
        let fake = Fake::by_hand();
        let mut client = Client::of(&fake);
        assert_eq!(send(&fake, &mut client, outcomes).await, (vec![Possible; 2], codes.into()));
        assert_eq!(send(&fake, &mut client, [STORED; 2]).await.0, signs, "after {codes:?}");
    }
}
