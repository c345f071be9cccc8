//! The flags of `weir restore`, and the command that a refusal offers.

use std::fmt::Display;

use anyhow::{Error, anyhow};
use weir_catalog::Era;

use crate::config::ConfigArgs;

pub const GIVE_AN_ERA: &str = "give --era N, above every era that this cluster has ever had. Take that from \
                               your own records, since a copy may not show the last";

#[derive(Clone, clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub config: ConfigArgs,
    /// The cluster serves once this many brokers have started
    #[arg(long, default_value_t = 3)]
    pub brokers: u16,
    /// Only say what would come back. It writes nothing, to the bucket or to the disk
    #[arg(long)]
    pub dry_run: bool,
    /// Give up what the bucket lacks. Needed for a copy, and if the cluster ran in the last 15 minutes, which ends it
    #[arg(long)]
    pub accept_data_loss: bool,
    /// Your word that this is the very bucket in which the cluster last ran, and that no backup was put
    /// back into it. Otherwise give --era, or offsets can be used twice
    #[arg(long, conflicts_with_all = ["era", "sole_writer", "from_era", "skip_missing", "abort_undecided"])]
    pub original: bool,
    /// Needed for any copy of the bucket. From 1 to 15, and above every era that this cluster has ever
    /// had, which only your own records can say. A cluster is founded in era 0
    #[arg(long, value_name = "N")]
    pub era: Option<Era>,
    /// Needed with --era: your word that replication to this copy has stopped for good. Its deletions
    /// would remove the restored cluster's records
    #[arg(long, requires = "era")]
    pub sole_writer: bool,
    /// For a copy that shows more than one era: the one that your clients last used
    #[arg(long, value_name = "N")]
    pub from_era: Option<u32>,
    /// For a copy: go on without the recent objects that it lacks, and say what that costs
    #[arg(long)]
    pub skip_missing: bool,
    /// With --skip-missing: abort the transactions whose ends are missing, though they may have been committed
    #[arg(long, requires = "skip_missing")]
    pub abort_undecided: bool,
    #[arg(long)]
    pub json: bool,
}

impl Args {
    pub fn is_for_a_copy(&self) -> bool {
        self.era.is_some() || self.skip_missing || self.from_era.is_some()
    }

    /// Says `why` this command stops, and gives the one that has `more` flags and would go on.
    pub fn refusal(&self, why: impl Display, more: &[&str]) -> Error {
        anyhow!("{why}. To go on:\n  {}", self.command_with(more))
    }

    /// What every restore from a copy needs, and this command lacks.
    pub fn lacks_for_a_copy(&self) -> Vec<&'static str> {
        let needs = [
            ("--era N", self.era.is_none()),
            ("--sole-writer", !self.sole_writer && !self.dry_run),
            ("--accept-data-loss", !self.accept_data_loss && !self.dry_run),
        ];
        needs.into_iter().filter(|it| it.1).map(|it| it.0).collect()
    }

    /// For a shell.
    pub fn command_with(&self, more: &[&str]) -> String {
        let mut words = vec!["weir restore".to_owned()];
        let file = self.config.config.iter().map(|it| quoted(&it.to_string_lossy()));
        words.extend(file.map(|it| format!("--config {it}")));
        words.extend(
            self.config.set.iter().map(|it| format!("--set {}", quoted(&unless_secret(it)))),
        );
        words.push(format!("--brokers {}", self.brokers));
        words.extend(self.era.map(|it| format!("--era {it}")));
        words.extend(self.from_era.map(|it| format!("--from-era {it}")));
        let switches = [
            ("--original", self.original),
            ("--sole-writer", self.sole_writer),
            ("--accept-data-loss", self.accept_data_loss),
            ("--skip-missing", self.skip_missing),
            ("--abort-undecided", self.abort_undecided),
            ("--dry-run", self.dry_run),
            ("--json", self.json),
        ];
        let given = switches.into_iter().filter(|it| it.1).map(|it| it.0);
        words.extend(given.chain(more.iter().copied()).map(String::from));
        words.join(" ")
    }
}

/// A refusal may end up in a log.
fn unless_secret(assignment: &str) -> String {
    match assignment.split_once('=') {
        Some((key, _)) if key.contains("secret_key") => format!("{key}=..."),
        _ => assignment.into(),
    }
}

fn quoted(word: &str) -> String {
    match word.chars().all(|it| it.is_ascii_alphanumeric() || "/._-=:,+@".contains(it)) {
        true => word.into(),
        false => format!("'{}'", word.replace('\'', r"'\''")),
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        args: Args,
    }

    #[test]
    fn the_offered_command_is_quoted_and_shows_no_secret() {
        let given =
            ["restore", "--config=it's here.toml", "--set=bucket.secret_key=hush", "--era=2"];
        let args = Line::parse_from(given).args;
        assert_eq!(
            args.command_with(&args.lacks_for_a_copy()),
            r"weir restore --config 'it'\''s here.toml' --set bucket.secret_key=... --brokers 3 --era 2 --sole-writer --accept-data-loss"
        );
    }
}
