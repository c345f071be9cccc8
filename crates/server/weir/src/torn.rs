//! What `weir restore` and `weir revive` say about transactions.

use std::time::Duration;

use anstream::println;
use tokio::task::JoinSet;
use weir_archive::{SafeOffset, TransactionsInDoubt};

use crate::admin_client::Admin;
use crate::revive::admin_of;

/// A checkpoint and its deltas are read one after another.
const WAIT_FOR_A_SLOW_BUCKET: Duration = Duration::from_secs(90);
const WAIT_FOR_A_SILENT_BUCKET: Duration = Duration::from_secs(5);
/// A longer list is cut short. The admin port and `--json` have all of it.
const MOST_NAMED: usize = 50;

pub fn print_for_restore(doubt: &TransactionsInDoubt) {
    print_ids(doubt);
    if !doubt.groups.is_empty() {
        println!(
            "These groups go back to before those transactions, and so read some input again:"
        );
    }
    print_groups(doubt);
}

/// What a revival has said so far.
#[derive(Default)]
pub struct RevivalReport(TransactionsInDoubt);

impl RevivalReport {
    /// Asks the bucket and every broker that is up. Prints the whole report if they have added to it.
    pub async fn update(&mut self, admin: &Admin) {
        let (mut asked, own, status) = (JoinSet::new(), admin.clone(), admin.status().await);
        let is_reached =
            status.as_ref().is_ok_and(|it| it.brokers.iter().any(|it| it.reaches_bucket));
        let wait = if is_reached { WAIT_FOR_A_SLOW_BUCKET } else { WAIT_FOR_A_SILENT_BUCKET };
        asked
            .spawn(async move { ("The bucket".to_owned(), own.transactions_in_doubt(wait).await) });
        let mut brokers = vec![("The broker".to_owned(), Ok(admin.clone()))];
        match status {
            Ok(status) => {
                let others = status.brokers.iter().filter(|it| it.up && it.id != status.me);
                brokers.extend(
                    others.map(|it| (format!("Broker {}", it.id), admin_of(admin, &status, it.id))),
                );
            }
            Err(error) => brokers.push(("The other brokers".into(), Err(error))),
        }
        for (who, admin) in brokers {
            asked.spawn(async move { (who, async { admin?.unsealed_transactions().await }.await) });
        }
        let mut has_news = false;
        for (who, answer) in asked.join_all().await {
            match answer {
                Ok(found) => has_news |= !found.unknown_on.is_empty() | self.0.merge(found),
                Err(_) => println!(
                    "{who} could not be asked which transactions may be torn, if any are used."
                ),
            }
        }
        if has_news {
            print_for_revival(&self.0);
        }
    }
}

fn print_for_revival(doubt: &TransactionsInDoubt) {
    print_ids(doubt);
    if !doubt.groups.is_empty() {
        println!(
            "If their output may be lost, these groups go back at most so far, and read some input again:"
        );
        print_groups(doubt);
        println!("Every producer that commits offsets in transactions must then be started again.");
    }
}

fn print_ids(doubt: &TransactionsInDoubt) {
    if !doubt.ids.is_empty() {
        println!(
            "The last transactions of these ids may be torn, so that only some of their records are kept:"
        );
        print_some(doubt.ids.iter().map(|id| format!("{id:?}")));
    }
    for shard in &doubt.unknown_on {
        println!(
            "Shard {shard} lacks its last checkpoint, so any recent transaction there may be torn, if any are used."
        );
    }
}

fn print_groups(doubt: &TransactionsInDoubt) {
    let offset = |SafeOffset { topic, partition, offset }: &SafeOffset| match offset {
        Some(offset) => format!("{topic}/{partition} is safe at {offset}"),
        None => format!("{topic}/{partition} had no offset, and is safe at its log start"),
    };
    let group = |(name, all): (_, &Vec<_>)| {
        format!("{name:?}: {}", Vec::from_iter(all.iter().map(offset)).join(", "))
    };
    print_some(doubt.groups.iter().map(group));
}

fn print_some(lines: impl ExactSizeIterator<Item = String>) {
    let more = lines.len().saturating_sub(MOST_NAMED);
    lines.take(MOST_NAMED).for_each(|line| println!("  {line}"));
    if more > 0 {
        println!("  and {more} more");
    }
}
