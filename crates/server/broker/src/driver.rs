//! The task that turns one machine, the node or a shard: take the events, poll, do what the outbox
//! says, sleep. It keeps the rules of [`weir_node::Machine`], and decides nothing.
//!
//! A broker's shards share what is costly in a turn (journal/nine-shards-for-three.md). The first whose entry
//! is due gives the others a turn too, and none wakes the log or a client thread before the others have had theirs.

use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{sleep, sleep_until};
use weir_bucket::Bucket;
use weir_jobs::{BucketJobs, run_blocking};
use weir_node::{Address, AnyMachine, Outbox, ShardEvent, View};
use weir_types::{Moment, ShardId};
use weir_wal::LogReader;

use crate::clock;
use crate::log_thread::Flushes;
use crate::node_handle::{Inbox, Input, NodeHandle};
use crate::peers::Links;
use crate::threads::entry_ticks::EntryTicks;
use crate::threads::run_queue::after_the_tasks_that_are_ready;
use crate::threads::shard_threads::ShardThreads;

/// A machine with nothing to do wakes `NEVER`, which no real clock can hold.
const LONGEST_SLEEP: Duration = Duration::from_secs(3600);
/// A paced shard has turns often enough that its other timers need no wake-ups of their own.
const WAIT_FOR_A_TICK: Duration = Duration::from_millis(2);

/// Where the contents of the outboxes go.
pub(crate) struct Outlets {
    pub node: NodeHandle,
    pub links: Links,
    pub views: watch::Sender<Arc<View>>,
    pub threads: Arc<ShardThreads>,
    pub ticks: Arc<EntryTicks>,
    pub reader: LogReader,
    pub bucket: Arc<dyn Bucket>,
    pub bucket_jobs: BucketJobs,
    pub background: Handle,
}

pub(crate) struct Driver<E> {
    machine: AnyMachine<E>,
    inbox: Inbox<E>,
    views: watch::Receiver<Arc<View>>,
    outlets: Arc<Outlets>,
    /// The log's thread ends once every machine has dropped its sender.
    log: Flushes,
}

impl<E: Send + 'static> Driver<E> {
    pub fn new(
        machine: AnyMachine<E>,
        inbox: Inbox<E>,
        outlets: Arc<Outlets>,
        log: Flushes,
    ) -> Self {
        let mut views = outlets.node.views.clone();
        views.mark_changed();
        Self { machine, inbox, views, outlets, log }
    }

    pub async fn run(mut self) {
        let (clock, mut inputs) = (self.outlets.node.clock, Vec::new());
        let (mut timer, mut set_for) = (Box::pin(sleep(Duration::ZERO)), None);
        let (mut promised_look, mut answered) = (None, Vec::new());
        loop {
            self.inbox.take(&mut inputs);
            let address = self.machine.address();
            let wall = (address == Address::Node).then(clock::wall);
            let now = clock.now();
            if let Some(wall) = wall {
                self.machine.set_wall(now, wall);
            }
            if self.views.has_changed().unwrap_or(false) {
                self.machine.see(self.views.borrow_and_update().clone());
            }
            let mut samplers = Vec::new();
            for input in inputs.drain(..) {
                match input {
                    Input::Event(event) => self.machine.handle(now, event),
                    Input::Wake => {}
                    Input::Sample(sampler) => samplers.push(sampler),
                    Input::Ends(partitions, asker) => {
                        let ends = partitions.iter().map(|&id| Some((id, self.machine.end(id)?)));
                        drop(asker.send(ends.flatten().collect()));
                    }
                    Input::Halt => return self.halt().await,
                }
            }
            // Before its own messages, so that the others' turns come before the sockets are written.
            if let Some(look) = promised_look.filter(|_| self.machine.paced_until() <= now)
                && self.outlets.ticks.is_first_to_look(look)
            {
                self.outlets.node.wake_shards_that_are_due(clock.instant(look));
            }
            let outbox = self.machine.poll(now);
            let has_flush = outbox.flush.is_some();
            answered.extend(outbox.answers.iter().map(|&(router, _)| router));
            self.outlets.carry_out(now, address, outbox, &self.log);
            samplers.into_iter().for_each(|it| drop(it.send(self.machine.sample())));
            if has_flush || !answered.is_empty() {
                after_the_tasks_that_are_ready().await;
                if has_flush {
                    self.log.start_writing();
                }
                answered.drain(..).for_each(|router| self.outlets.node.wake_router(router));
            }

            let (mut wake, paced_until) = (self.machine.next_wake(now), self.machine.paced_until());
            promised_look = (paced_until > now).then_some(paced_until);
            self.inbox.promise_a_look(promised_look.map(|at| clock.instant(at)));
            if paced_until > now {
                self.outlets
                    .ticks
                    .note_paced_shard(now, paced_until, || self.outlets.threads.awake_for());
                if wake > now {
                    wake = paced_until.min(wake + WAIT_FOR_A_TICK);
                }
            }
            // The thread's other tasks and sockets are served only while this task waits.
            if wake <= now || !self.inbox.is_empty() {
                self.inbox.yield_until_a_post().await;
                continue;
            }
            if set_for.replace(wake) != Some(wake) || timer.is_elapsed() {
                // A new timer, since one belongs to the thread that made it, and a shard may move.
                timer.set(sleep_until(clock.instant(wake.min(now + LONGEST_SLEEP)).into()));
            }
            tokio::select! {
                biased;
                () = self.inbox.arrival() => {}
                () = &mut timer => {}
            }
        }
    }

    /// The node passes this on, since only it knows that no more shards will start.
    async fn halt(self) {
        if self.machine.address() == Address::Node {
            self.outlets.node.post_to_every_shard(|| Input::Halt);
        }
        drop(self.log);
        // The rest is kept, since the other threads count on the machines to outlive them.
        std::future::pending().await
    }
}

impl Outlets {
    fn carry_out(self: &Arc<Self>, now: Moment, from: Address, outbox: &mut Outbox, log: &Flushes) {
        if let Some(flush) = outbox.flush.take() {
            log.push(from, flush);
        }
        if let Some(delay) = outbox.link_delay.take() {
            self.node.link_delay.set(delay);
        }
        for (to, message) in outbox.messages.drain(..) {
            self.links.send(to, message);
        }
        for (id, shard) in outbox.new_shards.drain(..) {
            self.start(id, shard, log);
        }
        if let Some(view) = outbox.view.take() {
            let version = view.catalog.version();
            self.node.versions.note(version);
            if self.views.send_replace(view).catalog.version() != version {
                self.node.catalogs.send_replace(version);
            }
            self.node.post_to_every_shard(|| Input::Wake);
        }
        outbox.mail.drain(..).for_each(|envelope| self.node.post(envelope));
        for (router, answers) in outbox.answers.drain(..) {
            self.node.answer_quietly(router, answers);
        }
        for job in outbox.blocking_jobs.drain(..) {
            let (node, reader) = (self.node.clone(), self.reader.clone());
            self.background
                .spawn_blocking(move || node.post(from.done(run_blocking(job, &reader))));
        }
        for job in outbox.bucket_jobs.drain(..).filter_map(|job| self.bucket_jobs.admit(job)) {
            let (node, bucket, wall) =
                (self.node.clone(), self.bucket.clone(), self.node.clock.wall_before(now));
            self.background
                .spawn(async move { node.post(from.done(job.run(&*bucket, wall).await)) });
        }
    }

    /// It begins on the node's thread, so it has no turn before the view that names it is published.
    fn start(self: &Arc<Self>, id: ShardId, shard: AnyMachine<ShardEvent>, log: &Flushes) {
        let (inbox, name) = (self.node.add_shard(id), format!("shard {id}"));
        self.threads.spawn(name, Driver::new(shard, inbox, self.clone(), log.clone()).run());
    }
}
