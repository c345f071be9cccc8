//! A seek back whose connection breaks between its commit and its question.
//!
//! The question then comes on a new connection, and names no member. It is taken for the same
//! client's if that has the same user, address and client id, has joined no group, and the connection
//! that committed says no more. So a monitor beside a consumer that replays is still answered.

use std::cell::RefCell;
use std::collections::HashMap;
use std::hash::{BuildHasher, Hash, RandomState};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use weir_types::PartitionId;
use weir_types::timing::clients;

/// Longer than KafkaJS tries to connect again, and than its session.
const KEPT_FOR: Duration = Duration::from_secs(60);
const KEPT: usize = 80_000;
/// A broken connection may look open from here. One that works has a heartbeat every 3 s.
const SPEAKS_WITHIN: Duration = clients::HEARTBEAT_INTERVAL.saturating_add(Duration::from_secs(1));

/// How other connections can tell whether this one is still there.
pub struct Presence {
    since: Instant,
    /// It changes whenever the member speaks, to `true` when its seeks no longer count.
    is_over: RefCell<Option<watch::Sender<bool>>>,
}

/// The backward commits of all connections. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct RecentRewinds(Arc<Mutex<Table>>, RandomState);

#[derive(Debug, Default)]
struct Table {
    rewinds: HashMap<(u64, PartitionId), Rewind>,
    /// How many of them each user has. Only pruning drops a count of zero.
    held: HashMap<u64, usize>,
    /// When each user last lost its own, for holding most of a full table. Any question of its may
    /// then follow one of those.
    overflows: HashMap<u64, Instant>,
    pruned_at: Option<Instant>,
}

#[derive(Debug)]
struct Rewind {
    user: u64,
    at: Instant,
    is_over: watch::Receiver<bool>,
}

impl Default for Presence {
    fn default() -> Self {
        Self { since: Instant::now(), is_over: RefCell::default() }
    }
}

impl Presence {
    pub fn speak(&self) {
        self.is_over.borrow().iter().for_each(|it| it.send_modify(|_| ()));
    }

    /// The member has joined again, or left.
    pub fn end_seeks(&self) {
        self.is_over.take().iter().for_each(|it| it.send_modify(|is_over| *is_over = true));
    }
}

impl RecentRewinds {
    /// `client` is all that a client's next connection has in common with this one, and the group.
    pub(crate) fn note(
        &self,
        user: &str,
        (client, presence): (impl Hash, &Presence),
        partition: PartitionId,
        is_backward: bool,
    ) {
        let (now, key, mut table) =
            (Instant::now(), (self.1.hash_one(client), partition), self.table());
        let Table { rewinds, held, overflows, pruned_at } = &mut *table;
        let mut give_back = |it: &Rewind| *held.get_mut(&it.user).expect("it was counted") -= 1;
        rewinds.remove(&key).iter().for_each(&mut give_back);
        if !is_backward {
            return;
        }
        if pruned_at.is_none_or(|at| now - at >= KEPT_FOR / 8) {
            rewinds.extract_if(|_, it| now - it.at >= KEPT_FOR).for_each(|(_, it)| give_back(&it));
            held.retain(|_, count| *count > 0);
            overflows.retain(|_, at| now - *at < KEPT_FOR);
            *pruned_at = Some(now);
        }
        if rewinds.len() >= KEPT {
            let (&largest, _) = held.iter().max_by_key(|it| it.1).expect("they were counted");
            rewinds.retain(|_, it| it.user != largest);
            held.remove(&largest);
            overflows.insert(largest, now);
        }
        let user = self.1.hash_one(user);
        *held.entry(user).or_default() += 1;
        let is_over = presence.is_over.borrow_mut().get_or_insert_default().subscribe();
        rewinds.insert(key, Rewind { user, at: now, is_over });
    }

    /// Whether a question about these partitions is the second half of a seek back.
    pub(crate) async fn include(
        &self,
        user: &str,
        (client, presence): (impl Hash, &Presence),
        partitions: impl Iterator<Item = PartitionId>,
    ) -> bool {
        let (user, client) = (self.1.hash_one(user), self.1.hash_one(client));
        let mut committers: Vec<watch::Receiver<bool>> = Vec::new();
        for partition in partitions {
            let table = self.table();
            let Some(Rewind { at, is_over, .. }) = table.rewinds.get(&(client, partition)) else {
                continue;
            };
            let is_known = committers.iter().any(|it| it.same_channel(is_over));
            if *at <= presence.since && at.elapsed() < KEPT_FOR && !is_known {
                committers.push(is_over.clone());
            }
        }
        // Only now, since another thread may have dropped them while they were looked for.
        if self.table().overflows.get(&user).is_some_and(|at| at.elapsed() < KEPT_FOR) {
            return true;
        }
        committers.retain_mut(|is_over| !*is_over.borrow_and_update());
        let all_speak = async {
            for committer in &mut committers {
                committer.changed().await.ok()?;
            }
            Some(())
        };
        !matches!(timeout(SPEAKS_WITHIN, all_speak).await, Ok(Some(())))
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::iter::once;

    use tokio::time::sleep;
    use weir_types::TopicId;

    use super::*;

    fn scans() -> PartitionId {
        PartitionId::new(TopicId(1), 0)
    }

    async fn is_refused(recent: &RecentRewinds, client: &str) -> bool {
        recent.include("hub", (client, &Presence::default()), once(scans())).await
    }

    fn rewound() -> (RecentRewinds, Presence) {
        let (recent, member) = (RecentRewinds::default(), Presence::default());
        recent.note("hub", ("billing", &member), scans(), true);
        (recent, member)
    }

    #[tokio::test(start_paused = true)]
    async fn a_rewind_outlives_a_connection_that_is_silent_or_closed() {
        let (recent, member) = rewound();
        assert!(is_refused(&recent, "billing").await);
        drop(member);
        assert!(is_refused(&recent, "billing").await && !is_refused(&recent, "other").await);
        sleep(KEPT_FOR).await;
        assert!(!is_refused(&recent, "billing").await);
    }

    #[tokio::test(start_paused = true)]
    async fn one_users_rewinds_leave_room_for_those_of_another() {
        let (recent, member) = (RecentRewinds::default(), Presence::default());
        (0..2 * KEPT).for_each(|client| recent.note("thief", (client, &member), scans(), true));
        recent.note("hub", ("billing", &member), scans(), true);
        assert!(is_refused(&recent, "billing").await && !is_refused(&recent, "other").await);
    }

    #[tokio::test(start_paused = true)]
    async fn the_rewinds_of_several_users_together_leave_room_for_those_of_another() {
        let (recent, member) = (RecentRewinds::default(), Presence::default());
        let thieves = ["a", "b", "c", "d", "e", "f", "g", "h"];
        for thief in thieves {
            (0..KEPT).for_each(|it| recent.note(thief, ((thief, it), &member), scans(), true));
        }
        recent.note("hub", ("billing", &member), scans(), true);
        assert!(is_refused(&recent, "billing").await && !is_refused(&recent, "other").await);
        assert!(recent.table().rewinds.len() <= KEPT);
        for thief in thieves {
            assert!(
                recent.include(thief, ((thief, 0usize), &Presence::default()), once(scans())).await
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_rewind_that_found_no_room_is_not_taken_for_none() {
        let (recent, member) = (RecentRewinds::default(), Presence::default());
        (0..KEPT).for_each(|client| recent.note("hub", (client, &member), scans(), true));
        recent.note("hub", ("billing", &member), scans(), true);
        assert!(is_refused(&recent, "billing").await);
        assert!(recent.include("hub", (0usize, &Presence::default()), once(scans())).await);

        sleep(KEPT_FOR).await;
        recent.note("hub", ("audit", &member), scans(), true);
        assert!(is_refused(&recent, "audit").await && !is_refused(&recent, "billing").await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_monitor_is_answered_beside_a_member_that_speaks_or_has_left() {
        let (recent, member) = rewound();
        let heartbeat = async {
            sleep(Duration::from_secs(3)).await;
            member.speak();
        };
        assert!(!tokio::join!(is_refused(&recent, "billing"), heartbeat).0);
        member.end_seeks();
        drop(member);
        assert!(!is_refused(&recent, "billing").await);
    }
}
