use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{ListOffsetsRequest, ListOffsetsResponse};
use weir_node::{Found, Reply};
use weir_records::{Offset, RecordTime, Timestamp};

use crate::client::{Client, name};
use crate::fake::{FOUND, Fake};

pub fn list_offsets(time: i64) -> ListOffsetsRequest {
    let partitions = vec![ListOffsetsPartition::default().with_timestamp(time)];
    let topic = ListOffsetsTopic::default().with_name(name("scans")).with_partitions(partitions);
    ListOffsetsRequest::default().with_topics(vec![topic])
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_search_by_time_covers_bucket_and_tail_or_gives_no_offset_at_all() {
    let fake = Fake::by_hand();
    let mut client = Client::of(&fake);
    let at = |offset, time| Some(RecordTime { offset: Offset(offset), timestamp: Timestamp(time) });
    for (time, in_bucket, in_tail, expected) in [
        (-1, None, None, (0, 90, -1)),
        (-2, None, None, (0, 10, -1)),
        (5, Some(at(20, 9)), at(60, 6), (0, 20, 9)),
        (5, Some(None), at(60, 6), (0, 60, 6)),
        (5, Some(None), None, (0, -1, -1)),
        (5, None, at(60, 6), (56, -1, -1)),
        (-3, Some(at(20, 9)), at(60, 9), (0, 20, 9)),
        (-3, Some(at(20, 8)), at(60, 9), (0, 60, 9)),
        (-3, None, at(60, 9), (56, -1, -1)),
    ] {
        fake.cold_search.set(in_bucket);
        client.send(&list_offsets(time), 7).await;
        fake.answer(Reply::Found(vec![Ok(Found { record: in_tail, ..FOUND })])).await;
        let response: ListOffsetsResponse = client.receive().await;
        let said = &response.topics[0].partitions[0];
        assert_eq!((said.error_code, said.offset, said.timestamp), expected);
    }
}
