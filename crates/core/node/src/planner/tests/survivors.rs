//! Which voters a plain `weir revive` gives up, by what the broker that is asked has heard.

use weir_log::Standing;
use weir_raft::Remains;
use weir_types::{CatalogVersion, Incarnation};

use super::*;
use crate::Holding;
use crate::interface::message::BrokerHeartbeat;
use crate::peer_table::PeerTable;

const LOGS: [LogId; 2] = [LogId::Catalog, LogId::Shard(ShardId(0), Incarnation(0))];

/// Each broker is a whole voter of both logs. It leads them if it calls any voter `in_sync`.
fn hear(table: &mut PeerTable, from: u16, in_sync: &[u16]) {
    let remains = Remains {
        voters: [0, 1, 2].map(BrokerId).into(),
        standing: Standing::Current,
        committed: Default::default(),
        last: Some(Default::default()),
        cut_off: 0,
        is_beyond_repair: false,
    };
    let holding = Holding { remains, unsealed_bytes: 0, former_voters: Default::default() };
    let in_sync = Vec::from_iter(in_sync.iter().copied().map(BrokerId));
    let report = LogReport { leader: Some(BrokerId(from)), in_sync, ..LogReport::default() };
    let led = LOGS.into_iter().filter(|_| !report.in_sync.is_empty());
    let heartbeat = BrokerHeartbeat {
        broker: BrokerReport {
            catalog_version: CatalogVersion(1),
            holdings: LOGS.map(|log| (log, holding.clone())).into(),
            ..BrokerReport::default()
        },
        incarnation: Incarnation(0),
        leading: led.map(|log| (log, report.clone())).collect(),
        awaited: Vec::new(),
        heard_leaders: BTreeMap::new(),
        clock: None,
        open_incarnations: BTreeMap::new(),
        grown_in: None,
    };
    table.hear(Moment::default(), BrokerId(from), heartbeat);
}

/// Broker 2 is away while the others go on. Then 0 is lost, 2 returns, and 1 goes down.
fn needs_gone(is_brought_up_to_date: bool) -> Vec<bool> {
    let mut table = PeerTable::default();
    (0..3).for_each(|from| hear(&mut table, from, &[]));
    hear(&mut table, 1, &[0, 1, 2]);
    table.socket_closed(BrokerId(2));
    hear(&mut table, 1, &[0, 1]);
    table.socket_closed(BrokerId(0));
    hear(&mut table, 2, &[]);
    hear(&mut table, 1, if is_brought_up_to_date { &[1, 2] } else { &[1] });
    table.socket_closed(BrokerId(1));

    let PeerTable { logs, brokers, left_with, kept_up, .. } = table;
    let view = View { logs, brokers, left_with, kept_up, ..Stage::new(3, 1, 1).view() };
    view.advice().iter().map(|it| it.may_miss_a_survivor).collect()
}

#[test]
fn a_survivor_is_not_given_up_for_a_voter_that_was_up_beside_it_but_had_not_caught_up() {
    assert_eq!(needs_gone(false), [true, true]);
}

#[test]
fn once_that_has_caught_up_the_lost_need_not_be_named() {
    assert_eq!(needs_gone(true), [false, false]);
}
