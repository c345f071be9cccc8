//! What the parts of `weir bench counts` share.

use std::ops::Range;
use std::thread;
use std::time::Instant;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use kafka_protocol::protocol::StrBytes;
use serde::Deserialize;
use weir_client::{Address, Client, Connection};

use crate::client::security;
use crate::small_client::{block_on, connect};

pub const CLIENTS: usize = 8;
const MADE_IN_A_REQUEST: usize = 100;

/// What `--set` can change.
#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Shape {
    pub topics: usize,
    pub partitions_each: usize,
    /// In each round, every partition gets one record.
    pub rounds: usize,
    pub records_per_s: usize,
    /// Each has both kinds of password, and an ACL.
    pub users: usize,
    pub classic_members: usize,
    pub consumer_members: usize,
    /// Looks for the records and users of an earlier run, as after a restart or a restore.
    pub only_check: bool,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            topics: 0,
            partitions_each: 1,
            rounds: 2,
            records_per_s: 50_000,
            users: 0,
            classic_members: 0,
            consumer_members: 0,
            only_check: false,
        }
    }
}

pub struct Run {
    pub shape: Shape,
    pub id: String,
    pub bootstrap: String,
    pub brokers: Vec<Address>,
}

impl Run {
    pub fn name(&self, of: impl std::fmt::Display) -> String {
        format!("counts-{}-{of}", self.id)
    }

    /// Has `make` called for all the numbers below `count`, and says how fast each tenth of them went.
    pub fn make_all(
        &self,
        count: usize,
        make: impl AsyncFn(&mut Connection, Range<usize>) -> Result<()>,
    ) -> Result<String> {
        block_on(async {
            let brokers = self.brokers.iter().cycle().take(CLIENTS);
            let (mut connections, mut rates) =
                (try_join_all(brokers.map(security::connect)).await?, Vec::new());
            for tenth in pieces(0..count, count.div_ceil(10)) {
                let began = Instant::now();
                let parts = connections.iter_mut().enumerate().map(async |(client, connection)| {
                    for numbers in
                        pieces(tenth.clone(), MADE_IN_A_REQUEST).skip(client).step_by(CLIENTS)
                    {
                        make(connection, numbers).await?;
                    }
                    anyhow::Ok(())
                });
                try_join_all(parts).await?;
                rates.push(format!("{:.0}", tenth.len() as f64 / began.elapsed().as_secs_f64()));
            }
            Ok(format!("a second, by tenths: {}", rates.join(" ")))
        })
    }

    /// Runs `count` of them on a few threads, each with its number.
    pub fn with_clients(
        &self,
        count: usize,
        work: impl AsyncFn(usize, &Client) -> Result<()> + Sync,
    ) -> Result<()> {
        let client = async |number| work(number, &connect(&self.bootstrap).await?).await;
        let thread =
            |first| block_on(try_join_all((first..count).step_by(CLIENTS).map(client))).map(drop);
        thread::scope(|scope| {
            let threads = Vec::from_iter((0..CLIENTS).map(|it| scope.spawn(move || thread(it))));
            threads.into_iter().try_for_each(|it| it.join().expect("no panic"))
        })
    }
}

pub fn pieces(all: Range<usize>, size: usize) -> impl Iterator<Item = Range<usize>> {
    all.clone().step_by(size).map(move |first| first..all.end.min(first + size))
}

pub fn accepted(code: i16, message: &Option<StrBytes>) -> Result<()> {
    ensure!(code == 0, "refused with code {code}: {}", message.as_deref().unwrap_or("no reason"));
    Ok(())
}
