//! A session that leaves its quiet partitions with their shards tells its client what a full fetch would.

use std::collections::BTreeMap;
use std::sync::Arc;

use kafka_protocol::messages::fetch_request::ForgottenTopic;
use kafka_protocol::messages::{FetchRequest, FetchResponse};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_access::{Operation, Permission, ResourceKind};
use weir_catalog::{Command, Rejection};
use weir_kafka::{Backend, Wire, WireConfig};
use weir_node::{
    Fetch, FetchPartition, Fetched, Isolation, QuietPartition, Records, Refusal, Reply, Request,
    Subscription,
};
use weir_types::{BrokerId, Offset, PartitionId, Term, UNSEALED_OFFSET_LIMIT, marker_before};

use crate::backlogs::batch_at;
use crate::client::{Client, fetch, name};
use crate::fake::{Fake, TERM, batch, cold, renumbered, settle, tail};
use crate::fetch::{in_session, said};
use crate::memory::from;
use crate::racks::in_racks;
use crate::security::{add, logged_in};

const READING: (ResourceKind, Operation) = (ResourceKind::Topic, Operation::Read);
const AT_THE_ENDS: [(i32, i64); 4] = [(0, 90), (1, 90), (2, 90), (3, 90)];

/// Stands in for the shards.
struct Shards {
    fake: Fake,
    /// Each partition's start and end. Offsets below 50 are in the bucket.
    bounds: [(u64, u64); 4],
    /// What those were at its last answer.
    told: [(u64, u64); 4],
    subscriptions: Vec<(Arc<()>, u64, BTreeMap<PartitionId, QuietPartition>)>,
    last: Fetch,
    /// What an idle session's client takes for the leader epoch.
    epoch: i32,
}

impl Shards {
    fn behind(fake: &Fake) -> Self {
        fake.by_hand.set(true);
        let (subscriptions, last) = Default::default();
        Self {
            fake: fake.clone(),
            bounds: [(10, 90); 4],
            told: [(10, 90); 4],
            subscriptions,
            last,
            epoch: TERM.0 as i32,
        }
    }

    async fn call(&mut self, client: &mut Client, request: &FetchRequest) -> FetchResponse {
        client.send(request, 12).await;
        loop {
            settle().await;
            let Some((asked, reply)) = self.fake.asked.borrow_mut().pop_front() else { break };
            let Request::Fetch(fetch) = asked else { panic!("{asked:?}") };
            reply.send(self.answer(&fetch)).unwrap();
            self.last = fetch;
        }
        client.receive().await
    }

    fn answer(&mut self, fetch: &Fetch) -> Reply {
        let mut results = Vec::from_iter(fetch.partitions.iter().map(|it| self.read(it)));
        let (mut quiet, told) = (Vec::new(), std::mem::replace(&mut self.told, self.bounds));
        for asked in &fetch.subscriptions {
            let known = self.subscriptions.iter().position(|it| Arc::ptr_eq(&it.0, &asked.token));
            let (_, epoch, mut all) =
                known.map(|it| self.subscriptions.remove(it)).unwrap_or_default();
            if asked.epoch != epoch + 1 {
                assert_eq!(epoch, 0, "only a shard that has forgotten it misses an epoch");
                return Reply::Fetched(results);
            }
            asked.removed.iter().for_each(|id| assert!(all.remove(id).is_some()));
            for it in &asked.added {
                let QuietPartition { wanted, start, place } = *it;
                assert_eq!((start.0, wanted.offset.0), told[wanted.partition.index as usize]);
                let was = all.insert(wanted.partition, *it);
                assert!(was.is_none_or(|it| it.place == place && it.wanted.offset < wanted.offset));
            }
            assert!(!fetch.partitions.iter().any(|it| all.contains_key(&it.partition)));
            quiet.extend(all.values().copied());
            self.subscriptions.push((asked.token.clone(), asked.epoch, all));
        }
        quiet.retain(|it| {
            self.bounds[it.wanted.partition.index as usize] != (it.start.0, it.wanted.offset.0)
        });
        results.extend(quiet.iter().map(|it| self.read(&it.wanted)));
        match fetch.subscriptions.is_empty() {
            true => Reply::Fetched(results),
            false => Reply::FetchedWithNews(results, quiet.iter().map(|it| it.place).collect()),
        }
    }

    fn read(&self, wanted: &FetchPartition) -> Result<Fetched, Refusal> {
        let ((start, end), at) = (self.bounds[wanted.partition.index as usize], wanted.offset.0);
        let found = if at < 50 {
            cold()
        } else {
            tail(&Vec::from_iter((at < end).then(|| batch_at(at, 1))))
        };
        found.map(|it| Fetched { start: Offset(start), end: Offset(end), ..it })
    }

    /// Returns the next request of a session that names no partition to the shards any more.
    async fn quiet_session(&mut self, client: &mut Client) -> FetchRequest {
        let next = self.idle_session(client).await;
        assert!(self.last.partitions.is_empty() && self.last.keeps_up);
        next
    }

    async fn idle_session(&mut self, client: &mut Client) -> FetchRequest {
        let mut first = in_session(0, 0, &AT_THE_ENDS);
        first.topics[0].partitions.iter_mut().for_each(|it| it.current_leader_epoch = self.epoch);
        let id = self.call(client, &first).await.session_id;
        for epoch in 1..10 {
            assert_eq!(said(&self.call(client, &in_session(id, epoch, &[])).await), []);
        }
        in_session(id, 10, &[])
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_session_with_quiet_partitions_tells_its_client_what_full_fetches_do() {
    let mut spared = 0;
    for seed in 0..20 {
        let (fake, mut dice) = (Fake::new(), StdRng::seed_from_u64(seed));
        let (mut shards, mut client, mut control) =
            (Shards::behind(&fake), Client::of(&fake), Client::of(&fake));
        let (mut offsets, mut sent, mut known) =
            (BTreeMap::from(AT_THE_ENDS), BTreeMap::new(), BTreeMap::new());
        let mut id = 0;
        for epoch in 0..200 {
            let (index, mut forgotten) = (dice.random_range(0..4), Vec::new());
            match dice.random_range(0..60) {
                0..10 => shards.bounds[index as usize].1 += 1,
                10..13 => shards.bounds[index as usize].0 += 1,
                13..16 => drop(offsets.insert(index, 89)),
                16 => shards.subscriptions.clear(),
                17 => drop(shards.subscriptions.pop()),
                18 => fake.move_leaders(Some(BrokerId(0)), Term(TERM.0 + epoch as u64)),
                19 => fake.create(&format!("other-{epoch}"), &[]),
                20..23 if offsets.len() > 1 && epoch > 0 => {
                    forgotten.extend(offsets.remove(&index).map(|_| index))
                }
                _ => {}
            }
            known.retain(|index, _| offsets.contains_key(index));
            let all = Vec::from_iter(offsets.clone());
            let moved =
                Vec::from_iter(all.iter().copied().filter(|(it, at)| sent.get(it) != Some(at)));
            let forgotten =
                ForgottenTopic::default().with_topic(name("scans")).with_partitions(forgotten);
            let request = in_session(id, epoch, &moved).with_forgotten_topics_data(vec![forgotten]);
            let response = shards.call(&mut client, &request).await;
            (id, sent) = (response.session_id, offsets.clone());
            spared += offsets.len() - shards.last.partitions.len();

            let by_index = |response: FetchResponse| {
                response
                    .responses
                    .into_iter()
                    .flat_map(|it| it.partitions)
                    .map(|it| (it.partition_index, it))
            };
            known.extend(by_index(response));
            let full = BTreeMap::from_iter(by_index(shards.call(&mut control, &fetch(&all)).await));
            assert_eq!(known, full, "seed {seed}, fetch {epoch}");
            for (index, part) in &mut known {
                let records = part.records.replace(Default::default()).unwrap();
                *offsets.get_mut(index).unwrap() += i64::from(!records.is_empty());
            }
        }
    }
    assert!(spared > 4000, "{spared}");
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_quiet_partition_stays_with_its_shard_until_it_is_busy_or_its_reader_is_behind() {
    for (records_a_fetch, unnamed_fetches) in [(1, 6), (2, 1)] {
        let fake = Fake::new();
        let (mut shards, mut client) = (Shards::behind(&fake), Client::of(&fake));
        shards.epoch = -1;
        let id = shards.quiet_session(&mut client).await.session_id;
        for nth in 0..8 {
            shards.bounds[2].1 += records_a_fetch;
            let (at, end) = (90 + nth, shards.bounds[2].1 as i64);
            let moved = Vec::from_iter((nth > 0).then_some((2, at)));
            let response = shards.call(&mut client, &in_session(id, 10 + nth as i32, &moved)).await;
            assert_eq!(said(&response), [(2, 0, end, batch_at(at as u64, 1))]);
            assert_eq!(shards.last.partitions.is_empty(), nth < unnamed_fetches);
            assert_eq!(shards.last.keeps_up, nth == 0 || records_a_fetch == 1);
        }
    }
}

/// Java's consumer does this with each partition whose records it has yet to hand out.
#[tokio::test(flavor = "local", start_paused = true)]
async fn a_partition_that_is_forgotten_and_added_again_leaves_the_others_with_their_shards() {
    let fake = Fake::new();
    let (mut shards, mut client) = (Shards::behind(&fake), Client::of(&fake));
    shards.epoch = -1;
    let id = shards.quiet_session(&mut client).await.session_id;
    let first = ForgottenTopic::default().with_topic(name("scans")).with_partitions(vec![0]);
    for nth in 0..12 {
        let (epoch, adds, other) = (10 + nth, nth % 2 == 1, |nth| 1 + nth % 3);
        let (busy, end) = (other(nth), &mut shards.bounds[other(nth) as usize].1);
        *end += 1;
        let mut news = vec![(busy, 0, *end as i64, batch_at(*end - 1, 1))];
        let moved = |it: i32| (it, shards.bounds[it as usize].1 as i64);
        let mut named = Vec::from_iter((nth > 0).then(|| moved(other(nth - 1))));
        if adds {
            named.push((0, 90));
            news.insert(0, (0, 0, 90, Default::default()));
        }
        let forgotten = Vec::from_iter((!adds).then(|| first.clone()));
        let request = in_session(id, epoch, &named).with_forgotten_topics_data(forgotten);
        assert_eq!(said(&shards.call(&mut client, &request).await), news);
        assert_eq!(shards.last.partitions.len(), usize::from(adds), "fetch {nth}");
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_client_that_does_not_move_past_a_quiet_partitions_records_gets_them_again() {
    let fake = Fake::new();
    let (mut shards, mut client) = (Shards::behind(&fake), Client::of(&fake));
    let id = shards.quiet_session(&mut client).await.session_id;
    shards.bounds[2].1 += 1;
    for (epoch, named) in [(10, &[][..]), (11, &[]), (12, &[(2, 90)]), (13, &[])] {
        let response = shards.call(&mut client, &in_session(id, epoch, named)).await;
        assert_eq!(said(&response), [(2, 0, 91, batch_at(90, 1))]);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_quiet_partition_is_taken_back_unless_its_client_moves_once_and_to_a_stable_end() {
    let cases: [(_, &[_], _); 5] = [
        (91, &[(2, 91)], true),
        (90, &[(2, 91)], false),
        (91, &[(2, 92)], false),
        (91, &[(2, 91), (2, 91)], false),
        (91, &[(2, 91), (2, 89)], false),
    ];
    for (stable, moves, stays) in cases {
        let fake = Fake::new();
        let (mut shards, mut client) = (Shards::behind(&fake), Client::of(&fake));
        shards.epoch = -1;
        let next = shards.quiet_session(&mut client).await;
        shards.bounds[2].1 = 91;
        client.send(&next, 12).await;
        let (Request::Fetch(asked), reply) = fake.next().await else { panic!() };
        let Reply::FetchedWithNews(mut results, places) = shards.answer(&asked) else { panic!() };
        let isolation = Isolation { stable: Offset(stable), ..Isolation::default() };
        results[0].as_mut().unwrap().isolation = Some(Box::new(isolation));
        reply.send(Reply::FetchedWithNews(results, places)).unwrap();
        assert_eq!(said(&client.receive().await), [(2, 0, 91, batch_at(90, 1))]);

        shards.call(&mut client, &in_session(next.session_id, 11, moves)).await;
        let named = Vec::from_iter(shards.last.partitions.iter().map(|it| it.offset.0 as i64));
        let wanted = moves.last().map(|it| it.1).filter(|_| !stays);
        assert_eq!(named, Vec::from_iter(wanted), "{stable} {moves:?}");
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_partition_that_has_just_moved_in_its_subscription_hears_of_a_revoked_acl() {
    let fake = Fake::new();
    let mut client = logged_in(&fake, "van").await;
    add(&fake, Permission::Allow, READING);
    let mut shards = Shards::behind(&fake);
    shards.epoch = -1;
    let next = shards.quiet_session(&mut client).await;
    shards.bounds[2].1 = 91;
    assert_eq!(said(&shards.call(&mut client, &next).await), [(2, 0, 91, batch_at(90, 1))]);
    shards.bounds[2].1 = 92;
    add(&fake, Permission::Deny, READING);
    let response = shards.call(&mut client, &in_session(next.session_id, 11, &[(2, 91)])).await;
    assert_eq!(said(&response), [0, 1, 2, 3].map(|index| (index, 29, -1, Default::default())));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_session_that_names_no_partition_hears_of_a_revoked_acl_a_deletion_and_a_new_leader() {
    let changes: [fn(&Fake); 3] = [
        |fake| add(fake, Permission::Deny, READING),
        |fake| drop(fake.apply(Command::DeleteTopic { name: "scans".into() }).unwrap()),
        |fake| fake.move_leaders(Some(BrokerId(1)), Term(TERM.0 + 1)),
    ];
    for (change, code) in changes.into_iter().zip([29, 3, 74]) {
        let fake = Fake::new();
        let mut client = logged_in(&fake, "van").await;
        add(&fake, Permission::Allow, READING);
        let mut shards = Shards::behind(&fake);
        let next = shards.quiet_session(&mut client).await;
        shards.bounds[1].1 += 1;
        change(&fake);
        let refused = [0, 1, 2, 3].map(|index| (index, code, -1, Default::default()));
        assert_eq!(said(&shards.call(&mut client, &next).await), refused);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_fetch_that_waits_for_the_bucket_watches_the_partitions_that_it_had_left_with_the_shards()
{
    let fake = Fake::new();
    fake.cold_read.replace((std::time::Duration::from_millis(200), Some(vec![batch(1)])));
    let (mut shards, mut client) = (Shards::behind(&fake), Client::of(&fake));
    let next = shards.quiet_session(&mut client).await;
    client.send(&next.with_topics(fetch(&[(0, 20)]).topics), 12).await;
    for _ in 0..2 {
        let (Request::Fetch(asked), reply) = fake.next().await else { panic!() };
        reply.send(shards.answer(&asked)).unwrap();
        shards.bounds[2].1 = 91;
    }
    assert_eq!(said(&client.receive().await), [(2, 0, 91, batch_at(90, 1))]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_session_that_names_no_partition_is_still_sent_to_a_follower_in_its_rack() {
    let fake = Fake::new();
    let mut client = Client::of(&fake);
    let next = Shards::behind(&fake).quiet_session(&mut client).await;
    in_racks(fake).by_hand.set(false);
    let response = client.call(&next.with_rack_id("rack-2".into()), 12).await;
    let sent_to = response.responses[0].partitions.iter().map(|it| it.preferred_read_replica.0);
    assert_eq!(Vec::from_iter(sent_to), [2; 4]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_quiet_partitions_records_are_withheld_if_the_right_or_the_name_went_while_the_fetch_waited()
 {
    let changes: [fn(&Fake); 2] = [
        |fake| add(fake, Permission::Deny, READING),
        |fake| {
            fake.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
            fake.free_names();
            fake.create("scans", &[]);
        },
    ];
    for (change, code) in changes.into_iter().zip([29, 6]) {
        let fake = Fake::new();
        let mut client = logged_in(&fake, "van").await;
        add(&fake, Permission::Allow, READING);
        let mut shards = Shards::behind(&fake);
        let next = shards.quiet_session(&mut client).await;
        client.send(&next, 12).await;
        let (Request::Fetch(asked), reply) = fake.next().await else { panic!() };
        change(&fake);
        shards.bounds[1].1 += 1;
        reply.send(shards.answer(&asked)).unwrap();
        assert_eq!(said(&client.receive().await), [(1, code, -1, Default::default())]);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_quiet_partitions_records_are_withheld_if_they_do_not_continue_its_offset() {
    let fake = Fake::new();
    let (mut shards, mut client) = (Shards::behind(&fake), Client::of(&fake));
    let next = shards.quiet_session(&mut client).await;
    client.send(&next, 12).await;
    let (_, reply) = fake.next().await;
    let later = renumbered(&batch(1), 91..);
    let skipping =
        Fetched { end: Offset(92), records: Records::Tail([later].into()), ..tail(&[]).unwrap() };
    reply.send(Reply::FetchedWithNews(vec![Ok(skipping)], vec![1])).unwrap();
    assert!(said(&client.receive().await).iter().all(|it| it.3.is_empty()));
}

/// To archive a hole changes no topic.
#[tokio::test(flavor = "local", start_paused = true)]
async fn a_quiet_reader_is_led_out_of_a_hole_whether_or_not_its_subscription_lapses() {
    for lapses in [false, true] {
        let fake = Fake::new();
        let (mut shards, mut client) = (Shards::behind(&fake), Client::of(&fake));
        shards.epoch = -1;
        let mut next = shards.quiet_session(&mut client).await;
        let mut call = async |shards: &mut Shards| {
            next.session_epoch += 1;
            shards.call(&mut client, &next.clone().with_session_epoch(next.session_epoch - 1)).await
        };
        for (&shard, info) in fake.view().catalog.shards() {
            let (incarnation, among, salvage) =
                (info.incarnation, Default::default(), Box::default());
            fake.apply(Command::Revive { shard, incarnation, among, salvage }).unwrap();
        }
        assert_eq!(said(&call(&mut shards).await), []);
        let archive = |segment| {
            fake.apply(Command::Archived { segment, through: fake.view().catalog.version() })
        };
        if let Err(Rejection::WrongSegment { next }) = archive(Default::default()) {
            archive(next).unwrap();
        }
        assert_eq!(said(&call(&mut shards).await), []);
        assert!(shards.last.partitions.is_empty());

        shards.bounds = [(10, UNSEALED_OFFSET_LIMIT); 4];
        if lapses {
            shards.subscriptions.clear();
        }
        call(&mut shards).await;
        let led = call(&mut shards).await;
        let asked = Vec::from_iter(shards.last.partitions.iter().map(|it| it.offset.0));
        assert_eq!(asked, [UNSEALED_OFFSET_LIMIT; 4]);
        let marker = Some(marker_before(Offset(UNSEALED_OFFSET_LIMIT)));
        assert_eq!(led.responses[0].partitions.iter().filter(|it| it.records == marker).count(), 4);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn one_users_subscriptions_leave_room_for_anothers_and_count_until_the_shards_free_them() {
    let fake = Fake::new();
    let wire =
        Wire::new(fake.clone(), WireConfig { session_bytes: 40_000, ..WireConfig::default() });
    let mut shards = Shards::behind(&fake);
    let mut held_by_the_shards = Vec::new();
    for _ in 0..40 {
        shards.idle_session(&mut from(1, &wire)).await;
        held_by_the_shards.extend(shards.last.subscriptions.iter().map(|it| it.charge.clone()));
    }
    let bytes = held_by_the_shards.len() * (Subscription::BYTES + Subscription::PARTITION_BYTES);
    assert!((1..40_000).contains(&bytes), "{bytes}");
    assert_eq!(shards.last.partitions.len(), 4, "without room, it names them all");
    shards.quiet_session(&mut from(2, &wire)).await;
    drop(held_by_the_shards);
    shards.quiet_session(&mut from(1, &wire)).await;
}
