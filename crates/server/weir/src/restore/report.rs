//! What a restore or its dry run prints. Nothing here fails, since the restore has been made by now.

use anstream::println;
use bytesize::ByteSize;
use serde_json::{Value, json};
use weir_archive::{Arrived, Skipped, TransactionsInDoubt, Undecided};
use weir_broker::Settings;
use weir_bucket::S3Bucket;
use weir_catalog::{ArchiveError, Era};
use weir_types::{Generation, ShardId, Timestamp};

use super::copy::{describe_era, describe_undecided};
use super::flags::GIVE_AN_ERA;
use super::resend::{Resend, print_times};
use super::{Args, Restored};
use crate::time::in_utc;
use crate::torn;

pub(super) struct Report<'a> {
    args: &'a Args,
    restored: &'a Restored,
    generation: Option<Generation>,
    resend: Resend,
    skipped: Vec<Skipped>,
    undecided: &'a [Undecided],
    doubt: Result<TransactionsInDoubt, ArchiveError>,
    locked_passwords: anyhow::Result<usize>,
}

impl<'a> Report<'a> {
    pub async fn new(
        args: &'a Args,
        settings: &Settings,
        restored: &'a Restored,
        bucket: &S3Bucket,
    ) -> Self {
        let (catalog, arrived) = (&restored.catalog, restored.arrived.as_ref());
        // The copy's own era is never shown, since it may not be the last.
        let generation = match arrived {
            Some(_) => args.era.map(Era::first_generation),
            None => Some(catalog.generation()),
        };
        // The restore has put markers at some of those offsets.
        let rehearsed = arrived.map(|it| it.rehearse(args.brokers));
        let skipped = Skipped::all(rehearsed.as_ref().unwrap_or(catalog));
        let doubt = match arrived {
            Some(arrived) => arrived.transactions_in_doubt(bucket, catalog).await,
            None => TransactionsInDoubt::find(bucket, catalog).await,
        };
        let undecided = arrived.map(Arrived::undecided).unwrap_or_default();
        let resend = Resend::find(catalog, arrived);
        let locked_passwords = settings.count_locked_passwords(catalog);
        Self { args, restored, locked_passwords, generation, resend, skipped, undecided, doubt }
    }

    pub fn print(&self) {
        if self.args.json {
            return println!("{}", self.json());
        }
        self.print_what_comes_back();
        self.print_locked_passwords();
        self.print_old_cluster();
        self.print_next_steps();
    }

    fn json(&self) -> Value {
        let Restored { catalog, old, arrived, eras_given_up } = self.restored;
        let shard = |(id, until): (ShardId, Option<Timestamp>)| {
            let earlier = Vec::from_iter(catalog.earlier_losses(id));
            let records = arrived.as_ref().map_or(until, |it| it.has_records_until(id));
            json!({
                "id": id, "complete_until": until.map(in_utc), "complete_until_ms": until,
                "records_until": records.map(in_utc), "records_until_ms": records,
                "earlier_losses_after_ms": earlier,
            })
        };
        let missing = arrived.iter().flat_map(|it| &it.missing);
        let eras_given_up = eras_given_up.iter().map(
            |(era, at)| json!({"era": era.0, "last_seal": at.map(in_utc), "last_seal_ms": at}),
        );
        json!({
            "cluster": catalog.cluster(), "generation": self.generation,
            "topics": catalog.topics().count(),
            "shards": Vec::from_iter(catalog.recorded_until().map(shard)), "send_again": self.resend,
            "lately_running": old.ran_lately, "unsealed_bytes": old.unsealed_bytes,
            "segments_given_up": arrived.as_ref().map_or(0, |it| it.segments_given_up),
            "later_eras_given_up": Vec::from_iter(eras_given_up),
            "missing_objects": Vec::from_iter(missing.map(ToString::to_string)),
            "skipped": self.skipped, "undecided": self.undecided,
            "released": Vec::from_iter(arrived.iter().flat_map(|it| &it.released)),
            "lost_checkpoints": Vec::from_iter(arrived.iter().flat_map(|it| it.stand_ins.keys())),
            "era": self.args.era.map(|it| it.0), "dry_run": self.args.dry_run,
            "locked_passwords": self.locked_passwords.as_ref().ok(),
            "transactions_in_doubt": self.doubt.as_ref().ok(),
        })
    }

    fn print_what_comes_back(&self) {
        let Restored { catalog, arrived, eras_given_up, .. } = self.restored;
        let verb = if self.args.dry_run { "Would restore" } else { "Restored" };
        let generation =
            self.generation.map(|it| format!(" as generation {it}")).unwrap_or_default();
        let (cluster, topics) = (catalog.cluster(), catalog.topics().count());
        println!("{verb} cluster {cluster}{generation}, with {topics} topics.");
        for later in eras_given_up {
            println!("--from-era gives up all of a later era: {}.", describe_era(later));
        }
        print_times(catalog);
        self.resend.print();
        arrived.iter().filter(|it| !it.seems_whole()).for_each(print_what_is_skipped);
        self.skipped.iter().for_each(|skipped| println!("  {skipped}"));
        if let Some(arrived) = arrived.as_ref().filter(|_| !self.undecided.is_empty()) {
            println!("--abort-undecided aborts these transactions, which may have been committed:");
            println!("{}", describe_undecided(arrived));
        }
        match &self.doubt {
            Ok(doubt) => torn::print_for_restore(doubt),
            Err(error) => {
                println!("Any recent transaction may be torn. Which ones is not known: {error}")
            }
        }
    }

    fn print_locked_passwords(&self) {
        match &self.locked_passwords {
            Ok(0) => {}
            Ok(count) => println!(
                "auth.secret_file does not open {count} of the stored passwords, so those users \
                 could not log in. Give the brokers the secret that the cluster had then."
            ),
            Err(error) => {
                println!("Whether the secret opens the passwords is not known: {error:#}")
            }
        }
    }

    fn print_old_cluster(&self) {
        let old = &self.restored.old;
        match old.unsealed_bytes.map(|bytes| bytes.map(|it| ByteSize(it).display().si())) {
            Some(Some(size)) => println!(
                "The old cluster still answers, and says that it has {size} which is not sealed."
            ),
            Some(None) => {
                println!("The old cluster still answers, but cannot say how much is not sealed.")
            }
            None => {}
        }
        if self.args.dry_run && old.ran_lately {
            println!("It is or lately was running, so this needs --accept-data-loss.");
        }
    }

    fn print_next_steps(&self) {
        let Args { era, brokers, dry_run, .. } = *self.args;
        if let Some(era) = era {
            println!(
                "That begins era {era}. Record it outside the bucket: the next restore from a copy needs a higher one."
            );
        }
        if dry_run {
            println!("Nothing was changed.");
            return self.print_the_real_command();
        }
        println!("If any old broker still has its disk, keep that: it holds the later records.");
        println!("Run `weir broker` on all {brokers} brokers, and `weir resume` to allow writes.");
        crate::recover::print_holds(weir_broker::Holds::of(&self.restored.catalog), "");
    }

    fn print_the_real_command(&self) {
        let real = Args { dry_run: false, ..self.args.clone() };
        if !real.is_for_a_copy() {
            let accept_data_loss = real.accept_data_loss || self.restored.old.ran_lately;
            let original = Args { original: true, accept_data_loss, ..real.clone() };
            println!(
                "If the cluster last ran in this very bucket:\n  {}",
                original.command_with(&[])
            );
        }
        if !real.original {
            let copy = Args { abort_undecided: !self.undecided.is_empty(), ..real };
            let era =
                if copy.era.is_none() { format!(", and {GIVE_AN_ERA}") } else { String::new() };
            let command = copy.command_with(&copy.lacks_for_a_copy());
            println!("To restore a copy, stop the replication to it{era}:\n  {command}");
        }
    }
}

fn print_what_is_skipped(arrived: &Arrived) {
    let Arrived { segments_given_up, missing, released, stand_ins, .. } = arrived;
    println!(
        "That is without the archive's last {segments_given_up} segments, and any changes to topics, users and shards in them."
    );
    if *segments_given_up > 0 {
        println!("  a group that began after the earliest of those times may have no offsets");
    }
    for Skipped { topic, partition, first_offset, last_offset } in released {
        println!(
            "  offsets {first_offset} to {last_offset} of partition {partition} of {topic} were deleted in those, and do not come back"
        );
    }
    if !missing.is_empty() {
        println!(
            "  these objects are missing; what cannot be put back before the restore is given up:"
        );
        missing.iter().for_each(|key| println!("    {key}"));
    }
    for (shard, donor) in stand_ins {
        let groups = match donor {
            Some(donor) => {
                format!("takes its producers and its groups' offsets from {}", donor.key)
            }
            None => "loses its groups' offsets".into(),
        };
        let or = if missing.is_empty() { "" } else { ", or that does not fit" };
        println!("  shard {shard} lacks its checkpoint{or}: it {groups}");
        if let Some(until) = arrived.has_records_until(*shard).map(in_utc) {
            println!("    it has its records until {until}, so producers may go by that time");
        }
    }
}
