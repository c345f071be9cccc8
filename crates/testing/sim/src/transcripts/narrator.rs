//! Watches the cluster, and says in words what has changed between one rest and the next.
//!
//! Which of two equals wins an election is chance. So a broker gets its name only when it is first
//! told apart from the others: by leading a shard, or by a command.

use std::collections::{BTreeMap, BTreeSet};

use tokio::time::Instant;
use weir_catalog::Catalog;
use weir_index::{Attempt, Kind, ObjectKey, RootName};
use weir_log::Standing;
use weir_node::{Advice, Remedy, View};
use weir_types::{BrokerId, LogId, ShardId};

use super::client::SCANS;
use super::command::Name;
use crate::world::{Cluster, Machine, World};

const BROKERS: [BrokerId; 3] = [BrokerId(1), BrokerId(2), BrokerId(3)];
const LEADS: &str = "leads";
/// Of its quota. Records are refused a little beyond that.
const FULL_FROM: f32 = 0.8;

#[derive(Default)]
pub struct Narrator {
    pub watches_bucket: bool,
    pub watches_advice: bool,
    /// To the script's requests, each with when it was sent. They are told in that order.
    pub answers: Vec<(Instant, String)>,
    /// The brokers that have names, in their order.
    named: Vec<BrokerId>,
    seen: State,
    /// By the shard and the term of an upload's key: who made it.
    leaders: BTreeMap<(ShardId, Attempt), BrokerId>,
    /// Every upload of records that was ever seen, in that order.
    uploads: Vec<RootName>,
    /// What was true at the last rest.
    told: BTreeSet<String>,
}

/// All that a transcript may tell.
#[derive(Default, PartialEq)]
struct State {
    roles: BTreeMap<ShardId, BTreeMap<BrokerId, &'static str>>,
    full: BTreeSet<ShardId>,
    limping: BTreeSet<BrokerId>,
    advice: Vec<Advice>,
    in_bucket: BTreeSet<RootName>,
    /// The uploads that are sealed, each with its offsets.
    sealed: BTreeMap<RootName, String>,
    home: Option<ShardId>,
    is_read_only: bool,
}

impl Narrator {
    pub fn broker(&mut self, name: Name) -> BrokerId {
        while self.named.len() <= name.0 {
            let next = BROKERS.into_iter().find(|it| !self.named.contains(it));
            self.named.extend(next);
        }
        self.named[name.0]
    }

    /// The brokers are new ones.
    pub fn forget_names(&mut self) {
        self.named.clear();
    }

    /// That a restart has changed no role is news too.
    pub fn repeat_roles(&mut self) {
        self.told.retain(|fact| !fact.starts_with("shard"));
    }

    /// Says whether anything has changed since it last looked.
    pub fn look(&mut self, world: &World) -> bool {
        let (cluster, state) = (world.cluster(), State::of(world));
        for process in cluster.processes() {
            let view = process.node_client.view();
            for &shard in view.catalog.shards().keys() {
                let leader = view.leader(shard);
                let upload = leader.map(|it| ((shard, Attempt::of_leader(it.term, 0)), it.broker));
                self.leaders.extend(upload);
            }
        }
        let new = state.in_bucket.iter().filter(|it| !self.uploads.contains(it));
        self.uploads.extend(Vec::from_iter(new.copied()));
        std::mem::replace(&mut self.seen, state) != self.seen
    }

    pub fn tell(&mut self) -> String {
        for (&broker, &role) in self.seen.roles.values().flatten() {
            if role == LEADS && !self.named.contains(&broker) {
                self.named.push(broker);
            }
        }
        self.answers.sort();
        let mut lines = Vec::from_iter(self.answers.drain(..).map(|(_, answer)| answer));
        let facts = self.facts();
        lines.extend(facts.iter().filter(|it| !self.told.contains(*it)).cloned());
        self.told = facts.into_iter().collect();
        lines.join("\n")
    }

    fn facts(&self) -> Vec<String> {
        let State { roles, full, limping, advice, home, is_read_only, .. } = &self.seen;
        let mut facts =
            Vec::from_iter(limping.iter().map(|&it| format!("{} limps", self.name(it))));
        for (shard, roles) in roles {
            let roles = self.in_order().map(|it| format!("{} {}", self.name(it), roles[&it]));
            let full = if full.contains(shard) { " is full" } else { "" };
            facts.push(format!("shard {shard}{full}: {}", Vec::from_iter(roles).join(", ")));
        }
        if self.watches_bucket {
            facts.extend(self.facts_of_the_bucket());
        }
        facts
            .extend(home.filter(|_| roles.len() > 1).map(|it| format!("{SCANS} is on shard {it}")));
        facts.extend(is_read_only.then(|| "the cluster is read-only".into()));
        facts.extend(advice.first().filter(|_| self.watches_advice).map(|it| self.word(it)));
        facts
    }

    /// Ranges without records come and go by chance, so only those with records are counted.
    fn facts_of_the_bucket(&self) -> Vec<String> {
        let (mut ranges, mut facts, mut deletions) = (BTreeMap::new(), Vec::new(), Vec::new());
        for upload in &self.uploads {
            let next = ranges.len() + 1;
            let range = *ranges.entry(upload.range).or_insert(next);
            let leader = self.leaders.range(..=(upload.range.shard, upload.attempt)).next_back();
            let by = self.name(*leader.expect("a leader has uploaded it").1);
            facts.push(format!("{by} uploads range {range}"));
            if let Some(offsets) = self.seen.sealed.get(upload) {
                facts.push(format!("the catalog seals {by}'s range {range}: offsets {offsets}"));
            }
            if !self.seen.in_bucket.contains(upload) {
                deletions.push(format!("{by}'s range {range} is deleted from the bucket"));
            }
        }
        [facts, deletions].concat()
    }

    fn word(&self, Advice { log, bring_back, last_resort, .. }: &Advice) -> String {
        let list = |brokers: &[BrokerId]| {
            let listed = self.in_order().filter(|it| brokers.contains(it));
            Vec::from_iter(listed.map(|it| self.name(it).to_string())).join(" and ")
        };
        let log = match log {
            LogId::Catalog => "the catalog".into(),
            LogId::Shard(shard, _) => format!("shard {shard}"),
        };
        let last_resort = match last_resort {
            Remedy::Vouch(brokers) => format!("vouch for {}", list(brokers)),
            Remedy::Revive { from: Some(from) } => format!("revive it from {}", self.name(*from)),
            Remedy::Revive { from: None } => "revive it from the bucket".into(),
        };
        match list(bring_back).as_str() {
            "" => format!("advice for {log}: {last_resort}"),
            down => format!("advice for {log}: bring back {down}, or else {last_resort}"),
        }
    }

    fn in_order(&self) -> impl Iterator<Item = BrokerId> {
        let unnamed = BROKERS.into_iter().filter(|it| !self.named.contains(it));
        self.named.iter().copied().chain(unnamed)
    }

    fn name(&self, broker: BrokerId) -> Name {
        Name(self.in_order().take_while(|&it| it != broker).count())
    }
}

impl State {
    fn of(world: &World) -> Self {
        let cluster = world.cluster();
        let running = cluster.processes().filter(|process| process.is_running());
        let views = Vec::from_iter(running.map(|process| process.node_client.view()));
        let catalogs = cluster.processes().map(|it| it.node_client.view().catalog.clone());
        let Some(catalog) = catalogs.max_by_key(|it| it.version()) else { return Self::default() };

        let roles_in =
            |shard| cluster.machines.iter().map(|it| (it.id, role(&cluster, it, shard))).collect();
        let objects = world.bucket.store.keys().into_iter().filter_map(|it| ObjectKey::parse(&it));
        let limps = |&broker: &_| views.iter().any(|view| view.health.limps(broker));
        let is_full = |&shard: &_| {
            views.iter().filter_map(|view| view.shard(shard)).any(|it| it.fullness > FULL_FROM)
        };
        Self {
            roles: catalog.shards().keys().map(|&shard| (shard, roles_in(shard))).collect(),
            full: catalog.shards().keys().copied().filter(is_full).collect(),
            limping: BROKERS.into_iter().filter(limps).collect(),
            advice: views.iter().flat_map(|view| view.advice()).collect(),
            in_bucket: objects.filter(|it| it.kind == Kind::Data(0)).map(RootName::from).collect(),
            sealed: sealed_by(&catalog),
            home: catalog.topic(SCANS).map(|topic| topic.shards[0]),
            is_read_only: !catalog.is_writable(),
        }
    }
}

/// As the broker itself sees it.
fn role(cluster: &Cluster, machine: &Machine, shard: ShardId) -> &'static str {
    let Some(process) = machine.process() else { return "is down" };
    let (me, view) = (machine.id, process.node_client.view());
    let log = LogId::Shard(shard, view.catalog.shard_incarnation(shard));
    let is_in_sync = cluster.report(log).is_some_and(|report| report.in_sync.contains(&me));
    match view.leader(shard) {
        _ if !process.is_running() => "is paused",
        _ if view.superseded => "is superseded",
        _ if !may_vote(&view, me, log) => "is mute",
        Some(leader) if leader.broker == me => LEADS,
        Some(_) if is_in_sync => "follows",
        Some(_) => "lags",
        None => "has no leader",
    }
}

fn may_vote(view: &View, me: BrokerId, log: LogId) -> bool {
    let holding = view.brokers.get(&me).and_then(|own| own.holdings.get(&log));
    holding.is_some_and(|holding| holding.remains.standing == Standing::Current)
}

fn sealed_by(catalog: &Catalog) -> BTreeMap<RootName, String> {
    let mut sealed = BTreeMap::new();
    for (&shard, info) in catalog.shards() {
        let through = catalog.sealed_through(shard, info.incarnation);
        let roots = catalog.history().roots(shard).iter();
        for root in roots.filter(|root| Some(root.name.range.to) <= through) {
            let offsets = root.table.extents().map(|it| format!("{}..{}", it.base, it.end));
            sealed.insert(root.name, Vec::from_iter(offsets).join(" "));
        }
    }
    sealed
}
