//! Carries out a script's commands.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{Instant, sleep, timeout};
use weir_bucket::Faults;
use weir_catalog::{Catalog, Command as CatalogCommand, Founding};
use weir_node::{Event, Remedy};
use weir_types::{ClusterId, ClusterVersion, ShardId};

use super::client::{Client, FILLER, SCANS, Sent};
use super::command::{Command, Name};
use super::narrator::Narrator;
use crate::clients::admin;
use crate::faults::{FOR_GOOD, Strike};
use crate::plan::Limp;
use crate::scenarios::{disaster, recovery};
use crate::world::{Cluster, Machine, Process, RECOVERY_STEP_WITHIN, Trap, World, healthy};

/// A cluster is at rest once nothing has changed for this long. That is longer than a request
/// may wait, and than a stand-in leads before it hands back.
const REST: Duration = Duration::from_secs(7);
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Then the script goes on, and the answer is told when it comes.
const WAIT_FOR_AN_ANSWER: Duration = Duration::from_millis(300);

pub struct Stage {
    world: Rc<World>,
    narrator: Rc<RefCell<Narrator>>,
    sent: Rc<RefCell<Vec<Sent>>>,
}

impl Stage {
    pub fn new(world: Rc<World>) -> Self {
        Self { world, narrator: Rc::default(), sent: Rc::default() }
    }

    pub async fn perform(self: Rc<Self>, command: Command) {
        let world = &self.world;
        let harm = |machine: &Machine| world.victims.borrow_mut().insert(machine.id);
        let each = |names: Vec<Name>| names.into_iter().map(|name| self.machine(name));
        match command {
            Command::Cluster(shards) => self.found(shards.unwrap_or(1)).await,
            Command::WatchBucket => self.narrator.borrow_mut().watches_bucket = true,
            Command::WatchAdvice => self.narrator.borrow_mut().watches_advice = true,
            Command::Wait(seconds) => sleep(Duration::from_secs(seconds)).await,

            Command::Produce(at, words, sequence) => {
                self.request(at, async move |it| it.produce(words, sequence).await).await;
            }
            Command::Fetch(at, may_follow) => {
                let tells_source = self.narrator.borrow().watches_bucket;
                self.request(at, async move |it| it.fetch(may_follow, tells_source).await).await;
            }
            Command::Commit(at, offset) => {
                self.request(at, async move |it| it.commit(offset).await).await;
            }
            Command::Fill(at) => self.send(at, async |it| it.fill().await).await.expect("it ends"),

            Command::Kill(names) => each(names).for_each(|it| it.kill(world, &world.cluster())),
            Command::CutPower(names) => each(names).for_each(|machine| {
                machine.is_losing_power.set(true);
                machine.kill(world, &world.cluster());
            }),
            Command::Start(names) => {
                each(names).for_each(|machine| machine.start(world, &world.cluster()));
                self.narrator.borrow_mut().repeat_roles();
            }
            Command::Pause(name) => self.process(name).pause(),
            Command::PauseAfterUpload => world.cluster().trap.set(Some(Trap::Hold)),
            Command::Wake(name) => self.process(name).resume(),
            Command::WakeUnawares(name) => self.process(name).resume_unawares(),
            Command::Cut(one, other) => {
                let pair = [one, other].map(|name| self.machine(name).id);
                self.strike(one).sever(|from, to| pair.contains(&from) && pair.contains(&to));
            }
            Command::Isolate(name) => {
                let strike = self.strike(name);
                strike.sever(|from, to| [from, to].contains(&strike.machine.id));
            }
            Command::StallDisk(names) => {
                each(names).for_each(|it| it.stalled_until.set(Instant::now() + FOR_GOOD));
            }
            Command::SlowLink(name) => self.strike(name).limp(Limp::Delay),
            Command::Heal => {
                world.cluster().network.cuts.take();
                for machine in &world.cluster().machines {
                    machine.stalled_until.set(Instant::now());
                    machine.limping.take();
                }
            }
            Command::Wipe(names) => each(names).for_each(|machine| {
                harm(&machine);
                machine.disk.wipe();
            }),
            Command::BackUp(name) => {
                let machine = self.machine(name);
                machine.backups.borrow_mut().push(machine.disk.image());
            }
            Command::RollBack(name) => {
                let machine = self.machine(name);
                harm(&machine);
                machine.disk.roll_back(machine.backups.borrow().last().expect("it has a backup"));
            }
            Command::SwapDisk(name) => {
                let machine = self.machine(name);
                harm(&machine);
                machine.disk.swap_files(&machine.spare);
                machine.disk.swap_marks(&machine.spare);
            }
            Command::BucketDown => {
                world.bucket.store.set_faults(Faults { down: true, ..healthy() })
            }
            Command::BucketUp => world.bucket.heal(),

            Command::Move(to) => self.move_to(SCANS, ShardId(to)).await,
            Command::Revive(name) => {
                let node = self.process(name).node_client.clone();
                let advice = node.view().advice().into_iter().next().expect("it has no advice");
                assert!(matches!(advice.last_resort, Remedy::Revive { .. }), "{advice:?}");
                node.tell(Event::Revive(advice.log));
            }
            Command::Restore => {
                disaster::restore_on(world, 3).await;
                self.narrator.borrow_mut().forget_names();
                self.narrator.borrow_mut().repeat_roles();
                recovery::recover(world).await;
            }
            Command::Resume => self.order(CatalogCommand::Resume).await,
        }
    }

    /// Waits until the cluster is at rest, and says what has happened since the last time.
    pub async fn tell_the_rest(self: Rc<Self>) -> String {
        let (began, mut changed_at) = (Instant::now(), Instant::now());
        while changed_at.elapsed() < REST {
            assert!(
                began.elapsed() < RECOVERY_STEP_WITHIN,
                "no rest:{}",
                self.world.cluster().describe()
            );
            if self.narrator.borrow_mut().look(&self.world) {
                changed_at = Instant::now();
            }
            sleep(LOOK_EVERY).await;
        }
        self.narrator.borrow_mut().tell()
    }

    async fn found(&self, shards: u16) {
        let (cluster, version) = (ClusterId(1), ClusterVersion::NEWEST);
        let founding = Founding { cluster, brokers: 3, shards, replicas: 3, version };
        Cluster::begin(&self.world, &Catalog::found(founding));
        recovery::settle(&self.world).await;
        for topic in [SCANS, FILLER] {
            let (name, settings) = (topic.into(), Vec::new());
            let create =
                CatalogCommand::CreateTopic { name, partitions: 1, settings, validate_only: false };
            self.order(create).await;
            self.move_to(topic, ShardId(0)).await;
        }
    }

    async fn move_to(&self, topic: &str, to: ShardId) {
        let find =
            async || Some(self.world.cluster().catalog()?.topic(topic)?.partitions().collect());
        let partitions = self.world.eventually("the topic exists", find).await;
        self.order(CatalogCommand::Move { partitions, to }).await;
    }

    async fn order(&self, command: CatalogCommand) {
        let world = &self.world;
        let ask = async || admin::command(world, &world.cluster(), command.clone()).await;
        world.eventually("the catalog answers", ask).await.expect("the catalog takes the command");
    }

    async fn request(&self, at: Name, ask: impl AsyncFnOnce(Client) -> String + 'static) {
        drop(timeout(WAIT_FOR_AN_ANSWER, self.send(at, ask)).await);
    }

    fn send(&self, at: Name, ask: impl AsyncFnOnce(Client) -> String + 'static) -> JoinHandle<()> {
        let (narrator, client, sent_at) = (self.narrator.clone(), self.client(at), Instant::now());
        spawn_local(async move {
            let answer = match client {
                Some(client) => ask(client).await,
                None => "takes no clients".into(),
            };
            narrator.borrow_mut().answers.push((sent_at, format!("{at} {answer}")));
        })
    }

    /// `None` if the broker's Kafka port would be closed.
    fn client(&self, at: Name) -> Option<Client> {
        let broker = self.machine(at).process()?;
        let view = broker.node_client.view();
        (view.caught_up && !view.superseded).then(|| Client { broker, sent: self.sent.clone() })
    }

    fn process(&self, name: Name) -> Rc<Process> {
        self.machine(name).process().expect("the broker runs")
    }

    fn machine(&self, name: Name) -> Rc<Machine> {
        self.world.cluster().machine(self.narrator.borrow_mut().broker(name)).clone()
    }

    fn strike(&self, name: Name) -> Strike<'_> {
        let (world, machine) = (&self.world, self.machine(name));
        Strike { world, cluster: world.cluster(), machine, lasts: FOR_GOOD }
    }
}
