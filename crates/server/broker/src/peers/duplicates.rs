//! Two live processes with one broker id: which of them is heard.
//!
//! Safety does not rest on this, but on the replicas' registries of disks (I12). Without it the two
//! would rejoin and supersede each other for ever, and a broker that was given a taken id by mistake
//! would put a healthy one out.
//!
//! Invariant: a process that serves clients keeps its place for as long as it is heard. Between two
//! that do not, every broker prefers the same one.

use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::time::{Duration, Instant};

use tokio::task::spawn_local;
use tokio::time::sleep;
use weir_node::Event;
use weir_types::{BootId, BrokerId};

use super::greeting::Greeting;
use super::{ALARM_LASTS, Peer, Peers};

/// A process that has just been let in keeps its place this long without having announced itself.
const ANNOUNCES_WITHIN: Duration = Duration::from_secs(1);

/// A broker that wakes from a pause may greet a restarted peer before it sees the old sockets close.
const NO_RESTART_AFTER: Duration = Duration::from_millis(500);
/// A process at the same address is nearly always a restart. Once a cut link is mended, the kernel goes on
/// sending what the dead one wrote, which is then heard for some seconds.
const NO_RESTART_IN_PLACE_AFTER: Duration = Duration::from_secs(5);

/// Which of the two ends of a connection is turned away.
#[derive(Clone, Copy)]
enum Whose {
    Own,
    Peers,
}

/// The recent refusals, by the process that kept its place. Each restart is refused in favour of
/// another one, so restarts do not add up. A real duplicate meets the same one, however often it starts.
#[derive(Default)]
pub(super) struct Refusals(BTreeMap<u64, Refused>);

struct Refused {
    is_no_restart_at: Instant,
    last_at: Instant,
    trouble: String,
}

impl Refusals {
    fn note(&mut self, now: Instant, incumbent: BootId, is_in_place: bool, trouble: String) {
        let wait = if is_in_place { NO_RESTART_IN_PLACE_AFTER } else { NO_RESTART_AFTER };
        let first = Refused { is_no_restart_at: now + wait, last_at: now, trouble };
        self.0.entry(incumbent.0).or_insert(first).last_at = now;
    }

    /// Forgets those that have stopped, and tells of one that has lasted.
    fn trouble(&mut self, now: Instant) -> Option<String> {
        self.0.retain(|_, it| now - it.last_at < ALARM_LASTS);
        let lasting = self.0.values().find(|it| it.last_at >= it.is_no_restart_at);
        lasting.map(|it| it.trouble.clone())
    }
}

/// One process that runs under a broker's id.
#[derive(Clone, Debug)]
pub(super) struct Process {
    pub boot_id: BootId,
    pub address: String,
    pub is_ready: bool,
}

impl Process {
    /// It was let in `age` ago, and `announced` is whether its last heartbeat said that it is ready.
    /// A process greets before it is ready, so the greeting must never count against a heartbeat.
    fn with_latest_word(self, age: Duration, announced: Option<bool>) -> Option<Self> {
        let greeted = (age < ANNOUNCES_WITHIN).then_some(self.is_ready);
        Some(Self { is_ready: greeted.max(announced)?, ..self })
    }

    /// Whether a broker that hears `incumbent` under this process's id turns this one away.
    fn yields_to(&self, incumbent: &Self) -> bool {
        let rank = |process: &Self| (process.is_ready, process.boot_id.0);
        self.boot_id != incumbent.boot_id && (incumbent.is_ready || rank(self) < rank(incumbent))
    }
}

impl Peers {
    /// The process that is heard under each id: it has a connection open, and is not silent.
    pub(super) fn incumbents(&self) -> BTreeMap<BrokerId, Process> {
        let view = self.shared.node.view();
        let incumbent = |(&broker, peer): (&BrokerId, &Peer)| {
            let is_calling = Rc::strong_count(&peer.callers) > 1;
            let (process, since) = peer.process.borrow().clone().filter(|_| is_calling)?;
            let announced = view.brokers.get(&broker).map(|report| report.ready);
            Some((broker, process.with_latest_word(since.elapsed(), announced)?))
        };
        self.shared.known.borrow().iter().filter_map(incumbent).collect()
    }

    /// Both ends decide from the same two greetings, so they agree.
    pub(super) fn refuse_duplicates(&self, ours: &Greeting, theirs: &Greeting) -> io::Result<()> {
        let duplicate = |of: &Greeting, at: &Greeting| {
            let heard = at.incumbents.get(&of.broker).filter(|it| of.process.yields_to(it))?;
            let (id, heard, other) = (of.broker, &heard.address, &of.process.address);
            Some((
                at.incumbents[&of.broker].boot_id,
                heard == other,
                format!(
                    "duplicate broker id {id}: the process at {other} is turned away, because the one \
                 at {heard} has that id; stop it, or give it an id of its own"
                ),
            ))
        };
        let (whose, (incumbent, is_in_place, trouble)) =
            match (duplicate(ours, theirs), duplicate(theirs, ours)) {
                (Some(found), _) => (Whose::Own, found),
                (None, Some(found)) => (Whose::Peers, found),
                (None, None) => return Ok(()),
            };
        let mut refusals = self.shared.refusals[whose as usize].borrow_mut();
        if refusals.0.is_empty() {
            spawn_local(self.clone().report_duplicate(whose));
        }
        refusals.note(Instant::now(), incumbent, is_in_place, trouble.clone());
        Err(io::Error::other(trouble))
    }

    /// A process that is turned away dials again several times a second, and this lasts as long.
    async fn report_duplicate(self, whose: Whose) {
        let (node, refusals) = (&self.shared.node, &self.shared.refusals[whose as usize]);
        let report = |trouble: Option<String>| match whose {
            Whose::Own => {
                node.tell(Event::Duplicate(trouble.is_some()));
                node.tell(Event::Alarm("this process", trouble));
            }
            Whose::Peers => node.tell(Event::Alarm("another process", trouble)),
        };
        let mut reported = None;
        while !refusals.borrow().0.is_empty() {
            sleep(NO_RESTART_AFTER / 4).await;
            let trouble = refusals.borrow_mut().trouble(Instant::now());
            if trouble.is_some() != reported.is_some() {
                reported = trouble;
                report(reported.clone());
            }
        }
    }

    pub(super) fn make_incumbent(&self, broker: BrokerId, process: Process) {
        self.shared.known.borrow()[&broker].process.send_if_modified(|known| {
            let is_new = known.as_ref().is_none_or(|(known, _)| known.boot_id != process.boot_id);
            if is_new {
                *known = Some((process, Instant::now()));
            }
            is_new
        });
    }

    /// Ends when another process is let in under this id, and so must every connection to this one.
    pub(super) fn replacement_of(
        &self,
        broker: BrokerId,
    ) -> impl Future<Output = io::Error> + use<> {
        let mut process = self.shared.known.borrow()[&broker].process.subscribe();
        async move {
            let _ = process.changed().await;
            io::Error::other("another process has taken its id")
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn process(boot_id: u64, is_ready: bool) -> Process {
        Process { boot_id: BootId(boot_id), address: "".into(), is_ready }
    }

    #[test]
    fn a_process_keeps_its_place_from_the_moment_that_it_says_it_serves() {
        for age in [Duration::ZERO, ANNOUNCES_WITHIN] {
            let serving = process(1, false).with_latest_word(age, Some(true)).unwrap();
            assert!(process(2, false).yields_to(&serving));
        }
        assert!(process(1, true).with_latest_word(Duration::ZERO, None).unwrap().is_ready);
        assert!(process(1, true).with_latest_word(ANNOUNCES_WITHIN, None).is_none());
    }

    #[test]
    fn refusals_add_up_only_if_the_same_process_keeps_its_place() {
        let (mut refusals, began) = (Refusals::default(), Instant::now());
        let mut refuse = |after, incumbent| {
            refusals.note(began + after, BootId(incumbent), false, "duplicate".into());
            refusals.trouble(began + after).is_some()
        };
        assert!(!refuse(Duration::ZERO, 1));
        assert!(!refuse(NO_RESTART_AFTER, 2));
        assert!(refuse(NO_RESTART_AFTER * 2, 2));
        assert!(!refuse(NO_RESTART_AFTER * 2 + ALARM_LASTS, 3));
    }

    #[test]
    fn a_process_at_the_same_address_is_a_duplicate_only_after_some_seconds() {
        let (mut refusals, began) = (Refusals::default(), Instant::now());
        let named_at = (0..10).find(|&second| {
            let now = began + Duration::from_secs(second);
            refusals.note(now, BootId(1), true, "duplicate".into());
            refusals.trouble(now).is_some()
        });
        assert_eq!(named_at, Some(5));
    }

    #[test]
    fn one_of_two_processes_always_yields_and_never_a_ready_one_to_one_that_is_not() {
        for (ours, theirs) in [(1, 2), (2, 1)] {
            assert!(process(ours, true).yields_to(&process(theirs, true)));
            assert!(process(ours, false).yields_to(&process(theirs, true)));
            assert!(!process(ours, true).yields_to(&process(theirs, false)));
            assert_eq!(process(ours, false).yields_to(&process(theirs, false)), ours < theirs);
        }
        assert!(!process(1, false).yields_to(&process(1, true)));
    }
}
