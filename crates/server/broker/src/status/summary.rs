//! Says once what many shards or brokers have in common.
//!
//! Troubles come from the other brokers as sentences, so it is sentences that are compared. Two are
//! the same trouble if they differ only in whose they are, in their percentages, and in who has the best
//! copy. Any other difference keeps them apart, since advice for one shard may lose records of another.

use std::collections::BTreeSet;

/// They stand for what was taken out of a sentence.
const BROKER: &str = "\u{1}";
const SHARD: &str = "\u{2}";
const SURVIVOR: &str = "\u{4}";
const PERCENT: &str = "\u{3}";

#[derive(Default)]
struct Shared {
    pattern: String,
    brokers: BTreeSet<u64>,
    shards: BTreeSet<u64>,
    percents: BTreeSet<u64>,
    survivors: BTreeSet<u64>,
}

/// In the order in which each first appears.
pub(crate) fn summarize(troubles: &[String]) -> Vec<String> {
    let mut all: Vec<Shared> = Vec::new();
    for one in troubles.iter().map(|trouble| Shared::of(trouble)).filter(|it| !it.echoes(troubles))
    {
        match all.iter_mut().find(|it| it.pattern == one.pattern) {
            Some(same) => {
                same.brokers.extend(one.brokers);
                same.shards.extend(one.shards);
                same.percents.extend(one.percents);
                same.survivors.extend(one.survivors);
            }
            None => all.push(one),
        }
    }
    all.iter().map(Shared::sentence).collect()
}

impl Shared {
    fn of(trouble: &str) -> Self {
        let (mut it, mut rest) = (Self::default(), trouble);
        while let Some(start) = rest.find(|c: char| c.is_ascii_digit()) {
            let (before, from) = rest.split_at(start);
            let (digits, after) =
                from.split_at(from.bytes().take_while(u8::is_ascii_digit).count());
            it.pattern += before;
            let taken = digits.parse().ok().and_then(|number| it.take(number, after));
            it.pattern += taken.unwrap_or(digits);
            rest = after;
        }
        it.pattern += rest;
        it
    }

    /// Each replica of a shard that has no leader says so too.
    fn echoes(&self, troubles: &[String]) -> bool {
        let is_said =
            |id| troubles.iter().any(|it| it.starts_with(&format!("shard {id} has no leader")));
        self.pattern.contains(&format!("{SHARD}: it has no leader"))
            && self.shards.iter().all(is_said)
    }

    /// What stands for a number that comes next in the pattern, if it may differ.
    fn take(&mut self, number: u64, after: &str) -> Option<&'static str> {
        let (numbers, mark) = match &self.pattern {
            so_far if so_far == "broker " => (&mut self.brokers, BROKER),
            so_far if so_far.ends_with("shard ") => (&mut self.shards, SHARD),
            so_far if so_far.ends_with("go on from broker ") => (&mut self.survivors, SURVIVOR),
            _ if after.starts_with('%') => (&mut self.percents, PERCENT),
            _ => return None,
        };
        (numbers.is_empty() || numbers.contains(&number)).then(|| {
            numbers.insert(number);
            mark
        })
    }

    fn sentence(&self) -> String {
        let text = name(&self.pattern, "broker", BROKER, &self.brokers);
        let text = name(&text, "shard", SHARD, &self.shards);
        let text = match Vec::from_iter(&self.survivors)[..] {
            [only] => text.replace(SURVIVOR, &only.to_string()),
            _ => text.replace(&format!("broker {SURVIVOR}'s copy"), "its best copy"),
        };
        match (self.percents.first(), self.percents.last()) {
            (Some(low), Some(high)) if low < high => {
                text.replace(PERCENT, &format!("{low} to {high}"))
            }
            (Some(only), _) => text.replace(PERCENT, &only.to_string()),
            (None, _) => text,
        }
    }
}

/// "Each of" lets the rest of the sentence stay in the singular.
fn name(text: &str, noun: &str, mark: &str, ids: &BTreeSet<u64>) -> String {
    let (one, ids) = (format!("{noun} {mark}"), Vec::from_iter(ids.iter().copied()));
    match (&ids[..], text.split_once(&one)) {
        ([only], _) => text.replace(mark, &only.to_string()),
        (_, Some((before, after))) => {
            let each = if after.starts_with(':') { "" } else { "each of " };
            format!("{before}{each}{noun}s {}{}", list(&ids), after.replace(mark, "N"))
        }
        (_, None) => text.into(),
    }
}

fn list(ids: &[u64]) -> String {
    let runs = ids.chunk_by(|a, b| a + 1 == *b).flat_map(|run| match run {
        [first, _, .., last] => vec![format!("{first} to {last}")],
        few => few.iter().map(u64::to_string).collect(),
    });
    match &Vec::from_iter(runs)[..] {
        [earlier @ .., last] if !earlier.is_empty() => format!("{} and {last}", earlier.join(", ")),
        one => one.concat(),
    }
}

#[cfg(test)]
mod tests {
    fn summarize<const N: usize>(troubles: [&str; N]) -> Vec<String> {
        super::summarize(&troubles.map(String::from))
    }

    #[test]
    fn what_many_share_is_said_once() {
        let said = summarize([
            "broker 4 is down or cut off",
            "shard 0 has no leader, so its partitions are refused",
            "broker 0: shard 1: cannot seal, and its log is 74% full: 503",
            "shard 5 has no leader, so its partitions are refused",
            "broker 3: shard 5: it has no leader; check that a majority of brokers 3, 4 is up",
            "broker 1: shard 2: cannot seal, and its log is 81% full: 503",
            "broker 1: shard 3: cannot seal, and its log is 79% full: 503",
            "broker 2: shard 12: cannot seal, and its log is 79% full: 503",
            "broker 2: shard 4: cannot seal, and its log is 79% full: 403",
        ]);
        assert_eq!(
            said,
            [
                "broker 4 is down or cut off",
                "each of shards 0 and 5 has no leader, so its partitions are refused",
                "brokers 0 to 2: shards 1 to 3 and 12: cannot seal, and its log is 74 to 81% full: 503",
                "broker 2: shard 4: cannot seal, and its log is 79% full: 403",
            ]
        );
    }

    #[test]
    fn advice_that_differs_stays_apart() {
        let said = summarize([
            "shard 0 needs broker 1: go on from broker 2's copy: `weir revive --shard 0`",
            "shard 1 needs broker 3: go on from broker 0's copy: `weir revive --shard 1`",
            "shard 2 needs broker 1: go on from broker 4's copy: `weir revive --shard 2`",
        ]);
        assert_eq!(
            said,
            [
                "each of shards 0 and 2 needs broker 1: go on from its best copy: `weir revive --shard N`",
                "shard 1 needs broker 3: go on from broker 0's copy: `weir revive --shard 1`",
            ]
        );
    }
}
