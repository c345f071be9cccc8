//! The catalog's leader makes room among the deletions whose brokers never said that they were answered.

use weir_catalog::{Command, MAX_UNANSWERED};
use weir_group::{Deleter, Deletion, REPEATS_WITHIN};
use weir_node::*;
use weir_types::*;

use crate::broker::*;

/// Each by a clock that is far ahead.
async fn delete(broker: &mut Broker, names: std::ops::Range<usize>) -> Vec<Deletion> {
    let deleter = Deleter { user: "van", client_id: "admin", at: Timestamp(i64::MAX) };
    let names = Vec::from_iter(names.map(|number| format!("scans-{number}")));
    for some in names.chunks(500) {
        for name in some {
            broker.tell(creation(name, 1));
            let (name, deletion) = (name.clone(), deleter.of_topic(name));
            broker.tell(Request::Catalog(Command::DeleteTopicOnce { name, deletion }));
        }
        broker.run_and_archive().await;
    }
    Vec::from_iter(names.iter().map(|name| deleter.of_topic(name)))
}

fn kept(broker: &Broker, deletions: &[Deletion]) -> usize {
    let table = broker.view.as_ref().unwrap().catalog.unanswered();
    deletions.iter().filter(|it| table.get(it.subject).is_some()).count()
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_sweeps_a_crowded_table_of_what_it_has_itself_seen_for_two_minutes() {
    let mut broker = Broker::start(founded_disk(), BootId(2)).await;
    let crowd = delete(&mut broker, 0..MAX_UNANSWERED / 4).await;

    let mut broker = Broker::start(broker.disk, BootId(3)).await;
    broker.pause_for(REPEATS_WITHIN * 3 / 4);
    let later = delete(&mut broker, crowd.len()..crowd.len() + 10).await;
    assert_eq!((kept(&broker, &crowd), kept(&broker, &later)), (crowd.len(), 10));

    broker.pause_for(REPEATS_WITHIN / 4);
    broker.run().await;
    assert!(kept(&broker, &crowd) < crowd.len());
    assert_eq!(kept(&broker, &later), 10);
}
