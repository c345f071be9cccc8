//! What `weir restore` and `weir revive` say about transactions.

use anstream::println;
use weir_archive::{SafeOffset, TransactionsInDoubt};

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

pub fn print_for_revival(doubt: &TransactionsInDoubt) {
    print_ids(doubt);
    if !doubt.groups.is_empty() {
        println!("These groups keep their offsets, and so may skip input whose output is lost:");
        print_groups(doubt);
        println!(
            "To prevent that, stop each group and run `weir group delete GROUP --topic TOPIC`. Then, for every partition, run `weir group advance GROUP --topic TOPIC --partition N --to OFFSET`, with the offset above or else the one that the group had."
        );
    }
}

fn print_ids(doubt: &TransactionsInDoubt) {
    if !doubt.ids.is_empty() {
        println!(
            "The last transactions of these ids may be torn, so that only some of their records are kept:"
        );
        print_some(doubt.ids.iter().map(|id| format!("{id:?}")));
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
