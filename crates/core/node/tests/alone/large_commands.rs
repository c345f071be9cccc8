//! Commands that jobs read and apply. In so small a log, that is any of over 512 bytes.

use weir_catalog::Command;
use weir_log::Change;
use weir_node::*;
use weir_types::*;

use crate::broker::*;

fn large_creation() -> Request {
    let keys = ["retention.ms", "retention.bytes", "segment.ms", "segment.bytes", "flush.ms"];
    let settings = keys.map(|key| (key.into(), format!("{:0>60}", 86_400_000))).into();
    let name = "l".repeat(249);
    Request::Catalog(Command::CreateTopic { name, partitions: 1, settings, validate_only: false })
}

#[tokio::test]
async fn a_large_command_holds_up_no_turn_of_the_node() {
    let mut broker = Broker::found().await;
    broker.jobs_hang = true;
    broker.create("small", 1).await;
    broker.tell(large_creation());
    for _ in 0..50 {
        broker.turn().await;
    }
    assert!(broker.unheard_reply().is_none());
}

#[tokio::test]
async fn the_commit_of_a_large_change_is_written_down_so_that_a_revival_keeps_it() {
    let mut broker = Broker::found().await;
    broker.written.clear();
    assert!(matches!(broker.ask(large_creation()).await, Reply::Catalog(Ok(Ok(_)))));
    let of_catalog = Vec::from_iter(broker.written.iter().filter(|it| it.0 == LogId::Catalog));
    let is_written_down = |pair: &[&(LogId, Change)]| {
        matches!((&pair[0].1, &pair[1].1), (Change::Commit(_), Change::Flush))
    };
    assert!(of_catalog.windows(2).any(is_written_down));
}

#[tokio::test]
async fn a_large_seal_that_found_no_room_is_taken_as_soon_as_there_is_some() {
    // Its origin sends it again every 25 turns, which could explain only one of the two.
    for turns_before_room in [0, 12] {
        let mut broker = Broker::found().await;
        broker.create("wide", 200).await;
        let catalog = |broker: &Broker| broker.view.as_ref().unwrap().catalog.clone();
        let partitions = Vec::from_iter(catalog(&broker).topic("wide").unwrap().partitions());
        let batch = BatchBuilder::default().record(Timestamp(1), b"").build();
        // Nothing is archived meanwhile, so these take the room.
        for days in 1..=200 {
            let changes = vec![("retention.ms".into(), Some((days * 86_400_000_u64).to_string()))];
            let (name, replace, validate_only) = ("wide".into(), false, false);
            broker.tell(Request::Catalog(Command::AlterTopic {
                name,
                changes,
                replace,
                validate_only,
            }));
            broker.turn().await;
        }
        let recorded = catalog(&broker).recorded_end(SHARD);
        broker
            .ask(Request::Produce(partitions.iter().map(|&id| (id, batch.clone())).collect()))
            .await;
        assert_eq!(catalog(&broker).recorded_end(SHARD), recorded);
        for _ in 0..turns_before_room {
            broker.turn().await;
        }
        let (segment, through) =
            (catalog(&broker).archive_end().next_segment, catalog(&broker).version());
        broker.tell(Request::Catalog(Command::Archived { segment, through }));
        for _ in 0..8 {
            broker.turn().await;
        }
        assert!(catalog(&broker).recorded_end(SHARD) > recorded);
    }
}
