//! What compaction has removed is not served, though the shard's log still has it.

use weir_node::*;
use weir_types::*;

use crate::broker::*;
use crate::restores::catalog_of;

async fn bytes_from_the_log(broker: &mut Broker, offset: u64) -> usize {
    let wanted = FetchPartition { partition: SCANS, offset: Offset(offset), max_bytes: 1 << 20 };
    let fetch = Fetch { partitions: vec![wanted], max_bytes: 1 << 20, ..Fetch::default() };
    let reply = broker.ask(Request::Fetch(fetch)).await;
    let Reply::Fetched(results) = reply else { panic!("{reply:?}") };
    results[0].as_ref().unwrap().tail_bytes()
}

#[tokio::test(start_paused = true)]
async fn a_fetch_below_a_compacted_prefix_gets_no_records_from_the_log() {
    let mut broker = Broker::found().await;
    broker.produce().await.unwrap();
    broker.run().await;
    assert_eq!(broker.produce().await, Ok(Offset(1)));
    assert!(bytes_from_the_log(&mut broker, 0).await > 0);

    let catalog = catalog_of(&broker);
    let prefix = weir_index::Prefix { end: Offset(1), ..catalog.history().next_prefix(SCANS) };
    broker.ask(Request::Catalog(catalog.record_prefixes(vec![prefix]).unwrap())).await;
    broker.run().await;
    assert_eq!(catalog_of(&broker).history().compacted_end(SCANS), Offset(1));
    assert_eq!(bytes_from_the_log(&mut broker, 0).await, 0);
    assert!(bytes_from_the_log(&mut broker, 1).await > 0);
}
