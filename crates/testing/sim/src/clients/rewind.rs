//! An operator who rewinds stopped groups, by a rewind or by allowing lower commits.
//!
//! A request whose fate is unknown may come later, so each round has a group of its own. Only this
//! client touches it, and so knows what its offsets may be.

use std::rc::Rc;

use weir_catalog::{Command, Topic};
use weir_group::{ChangeCount, Commit, Committed, GroupRefusal, GroupReply, GroupRequest};
use weir_types::{Offset, PartitionId};

use super::admin::{create, dated_command};
use super::member::ask;
use super::producer::write_one;
use super::{any_broker, next_turn};
use crate::oracle::Era;
use crate::world::World;

const TOPIC: &str = "replayed";

type Offsets = Vec<(PartitionId, Offset)>;

struct Round<'a> {
    world: &'a Rc<World>,
    group: String,
    era: Era,
    high: Offsets,
    low: Offsets,
}

pub async fn run(world: Rc<World>) {
    while next_turn(&world).await {
        let Some(catalog) = world.cluster().catalog() else { continue };
        match catalog.topic(TOPIC) {
            None => _ = create(&world, TOPIC.into(), 2, Vec::new()).await,
            Some(topic) if catalog.cluster_version().can_rewind() => _ = round(&world, topic).await,
            Some(_) => {}
        }
    }
}

async fn round(world: &Rc<World>, topic: &Topic) -> Option<()> {
    let (era, mut high) = (world.oracle.borrow().era(), Offsets::new());
    for id in topic.partitions() {
        write_one(world, id).await;
        high.push((id, Some(world.oracle.borrow().records.reached(id)).filter(|it| it.0 > 0)?));
    }
    let low = high.iter().map(|&(id, end)| (id, Offset(world.dice.within(0..end.0)))).collect();
    let round = Round { world, group: format!("{TOPIC}-{}", world.dice.number()), era, high, low };
    round.play().await;
    round.delete_the_group().await;
    Some(())
}

impl Round<'_> {
    async fn play(&self) -> Option<()> {
        self.commit(&self.high, None).await?.ok()?;
        match self.world.dice.chance(0.5) {
            true => self.rewind().await,
            false => self.commit_lower().await,
        }
    }

    /// A small log has room for only a few dozen groups, and other clients need theirs.
    async fn delete_the_group(&self) {
        let Self { world, group, .. } = self;
        let delete = || GroupRequest::Delete { group: group.clone(), once: None };
        while !matches!(
            ask(world, group, delete()).await,
            Some(GroupReply::Done | GroupReply::Refused(GroupRefusal::UnknownGroup))
        ) && next_turn(world).await
        {}
    }

    async fn rewind(&self) -> Option<()> {
        let Self { world, group, high, low, .. } = self;
        let describe = GroupRequest::Describe { group: group.clone() };
        let GroupReply::Described(found) = ask(world, group, describe).await? else { return None };
        let as_of = Some(found.counters.last_change);
        // Only an earlier copy of this rewind can have changed the group.
        while !matches!(self.commit(low, as_of).await, Some(Ok(()) | Err(GroupRefusal::Changed))) {
            self.offsets().await?;
        }
        assert_eq!(self.offsets().await?, *low, "P7: the rewind of {group} was undone");
        world.counts.borrow_mut().rewinds += 1;

        self.commit(high, None).await?.ok()?;
        self.commit(low, as_of).await;
        assert_eq!(self.offsets().await?, *high, "P7: {group} was rewound twice");
        Some(())
    }

    async fn commit_lower(&self) -> Option<()> {
        let Self { world, group, high, low, .. } = self;
        let allows_rewind = world.dice.chance(0.7);
        let alter = Command::AlterGroup {
            name: group.clone(),
            allows_rewind: Some(allows_rewind),
            user: String::new(),
        };
        dated_command(world, &*any_broker(world, &world.cluster())?, alter).await?.ok()?;
        world.rest(0..=50).await;
        // A coordinator may not have heard of the setting yet, but then it must say so.
        let is_taken = self.commit(low, None).await?.is_ok();
        assert!(allows_rewind || !is_taken, "P7: {group} took a lower commit");
        let expected = if is_taken { low } else { high };
        assert_eq!(self.offsets().await?, *expected, "P7: {group} is not where it was told");
        world.counts.borrow_mut().lower_commits_taken += u64::from(is_taken);
        Some(())
    }

    /// `None` if its fate is unknown, or was not the same in all partitions.
    async fn commit(
        &self,
        offsets: &Offsets,
        rewinds_from: Option<ChangeCount>,
    ) -> Option<Result<(), GroupRefusal>> {
        let offsets =
            offsets.iter().map(|&(id, offset)| (id, Committed { offset, ..Committed::default() }));
        let commit = Commit {
            group: self.group.clone(),
            rewinds_from,
            offsets: offsets.collect(),
            ..Commit::default()
        };
        match ask(self.world, &self.group, GroupRequest::Commit(commit)).await? {
            GroupReply::Refused(refusal) => Some(Err(refusal)),
            GroupReply::Each(all) | GroupReply::Lowered(all) => {
                all.iter().all(|it| *it == all[0]).then(|| all[0].clone())
            }
            other => panic!("a commit got {other:?}"),
        }
    }

    /// Asks, after a while, until it is answered. `None` after a disaster, which may take the group
    /// back to an earlier change, but never to half of one.
    async fn offsets(&self) -> Option<Offsets> {
        let Self { world, group, era, high, low } = self;
        world.rest(0..=world.dice.pick(&[0, 100, 1500])).await;
        while next_turn(world).await {
            let fetch =
                GroupRequest::FetchOffsets { group: group.clone(), partitions: None, caller: None };
            let Some(GroupReply::Offsets(found)) = ask(world, group, fetch).await else { continue };
            let found =
                Offsets::from_iter(found.into_iter().filter_map(|(id, it)| Some((id, it?.offset))));
            assert!(
                found.is_empty() || [high, low].contains(&&found),
                "P7: {group} is torn: {found:?}"
            );
            return (*era == world.oracle.borrow().era()).then_some(found);
        }
        None
    }
}
