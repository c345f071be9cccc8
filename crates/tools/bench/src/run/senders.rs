//! The threads that run a process's producers. Each connects, and then waits to be told when to start.

use anyhow::Result;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use super::threads::{self, Kind};
use super::{Run, sizing};
use crate::clock::Schedule;
use crate::part::Part;
use crate::produce::Sender;

#[derive(Default)]
pub struct Senders {
    starters: Vec<oneshot::Sender<Schedule>>,
    threads: JoinSet<Result<()>>,
}

impl Senders {
    /// Returns once all have connected. `ids` are what the cluster gave the producers.
    pub async fn connect(run: &Run<'_>, produce_version: i16, ids: Vec<i64>) -> Senders {
        let wanted = run.args.threads.map(usize::from);
        let of = wanted.unwrap_or_else(|| sizing::senders(&run.bench, run.part)).min(ids.len());
        let (mut senders, mut connecting) = (Senders::default(), Vec::new());
        for index in 0..of {
            let (bench, part, ids) = (run.bench.clone(), run.part, ids.clone());
            let (has_connected, news) = oneshot::channel();
            let (starter, schedule) = oneshot::channel();
            connecting.push(news);
            senders.starters.push(starter);
            threads::spawn(&mut senders.threads, Kind::Sender, move || {
                let ours = part.share(&bench.layout.producers).zip(ids);
                let hand: Vec<_> = Part { index, of }.share(ours).collect();
                let mut sender = Sender::new(&bench, produce_version, &hand)?;
                sender.connect()?;
                let _ = has_connected.send(());
                sender.run(schedule.blocking_recv()?)
            });
        }
        for news in connecting {
            // If it has failed instead, `done` says why.
            let _ = news.await;
        }
        senders
    }

    pub fn follow(&mut self, schedule: Schedule) {
        for starter in self.starters.drain(..) {
            let _ = starter.send(schedule);
        }
    }

    /// Waits out the load and its last acknowledgements.
    pub async fn done(self) -> Result<()> {
        self.threads.join_all().await.into_iter().collect()
    }
}
