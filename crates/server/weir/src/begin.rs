//! `weir found` and `weir restore`: the two ways in which a cluster begins.

use anstream::{eprintln, println};
use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use serde_json::json;
use weir_archive::{
    Arrived, Fork, ROLL_CALL_LASTS, Skipped, TransactionsInDoubt, check_has_checkpoints,
    rehearse_restore,
};
use weir_broker::{Founded, IfRunning, Settings, still_running};
use weir_bucket::S3Bucket;
use weir_catalog::{ArchiveError, Catalog, Era, Founding};
use weir_types::{ClusterVersion, ShardId, Timestamp};

use crate::config::ConfigArgs;
use crate::progress::Progress;
use crate::time::in_utc;
use crate::torn;

const GIVE_AN_ERA: &str = "give --era N, above every era that this cluster has ever had. Take that from \
                           your own records, since a copy may not show the last";

#[derive(clap::Args)]
pub struct FoundArgs {
    #[command(flatten)]
    config: ConfigArgs,
    /// The cluster serves once this many brokers have started
    #[arg(long, default_value_t = 3)]
    brokers: u16,
    /// [default: one for each broker]
    #[arg(long)]
    shards: Option<u16>,
    /// Succeed, and found nothing, if the bucket has a cluster that this disk does not know.
    /// For scripts that run before every start, also on a disk that has been replaced
    #[arg(long)]
    if_unused: bool,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    #[command(flatten)]
    config: ConfigArgs,
    /// The cluster serves once this many brokers have started
    #[arg(long, default_value_t = 3)]
    brokers: u16,
    /// Only say what would come back. It writes nothing, to the bucket or to the disk
    #[arg(long)]
    dry_run: bool,
    /// Restore even if the bucket's cluster is, or lately was, running. That ends it, and loses what it has not sealed
    #[arg(long)]
    accept_data_loss: bool,
    /// Your word that this is the very bucket in which the cluster last ran, and that no backup was put
    /// back into it. Otherwise give --era, or offsets can be used twice
    #[arg(long, conflicts_with_all = ["era", "from_era", "skip_missing"])]
    original: bool,
    /// Needed for any copy of the bucket. From 1 to 15, and above every era that this cluster has ever
    /// had, which only your own records can say. A cluster is founded in era 0
    #[arg(long, value_name = "N")]
    era: Option<Era>,
    /// With --era: the era whose history to restore, if a restore was once tried on this copy
    #[arg(long, value_name = "N", requires = "era")]
    from_era: Option<u32>,
    /// With --era: go on without the recent objects that the copy lacks, and say what that costs
    #[arg(long)]
    skip_missing: bool,
    #[arg(long)]
    json: bool,
}

pub async fn found(FoundArgs { config, brokers, shards, if_unused }: FoundArgs) -> Result<()> {
    let settings = config.settings()?;
    let asked = (brokers, shards.unwrap_or(brokers));
    match weir_broker::found(&settings, asked.0, asked.1).await? {
        Founded::Now(catalog) => {
            let Founding { cluster, brokers, shards, .. } = catalog.founding();
            println!("Founded cluster {cluster}.");
            if (brokers, shards) != asked {
                println!(
                    "An earlier try had claimed the bucket for {brokers} brokers and {shards} shards, and that holds. More of both can be added later."
                );
            }
            println!(
                "Now run `weir broker` on all {brokers} brokers, with this one among their `join`."
            );
        }
        Founded::Before => println!("This disk already belongs to a cluster. Nothing was changed."),
        Founded::Elsewhere(_) if if_unused => {
            weir_broker::note_as_founded(&settings)?;
            println!(
                "The bucket has a cluster, so none was founded. `weir broker` joins that one."
            );
        }
        Founded::Elsewhere(in_use) => return Err(in_use.into()),
    }
    Ok(())
}

pub async fn restore(args: RestoreArgs) -> Result<()> {
    let RestoreArgs {
        config,
        brokers,
        dry_run,
        accept_data_loss,
        original,
        era,
        from_era,
        skip_missing,
        json,
    } = args;
    let settings = config.settings()?;
    weir_catalog::check_broker_count(brokers).map_err(anyhow::Error::msg)?;
    if !dry_run {
        settings.check()?;
    }
    let bucket = S3Bucket::new(&settings.bucket)?;
    let arrived = if skip_missing || era.is_some() {
        ensure!(dry_run || era.is_some(), "to restore from a copy, {GIVE_AN_ERA}");
        ensure!(
            dry_run || accept_data_loss,
            "a copy may lack the last records, so this needs --dry-run or --accept-data-loss"
        );
        let arrived = find_arrived(&bucket, &settings, from_era.map(Era));
        let arrived = Progress::during("looking for what is missing", arrived).await?;
        ensure!(
            skip_missing || arrived.seems_whole(),
            "some recent objects are missing from the bucket; see which with --skip-missing --dry-run"
        );
        era.map_or(Ok(()), |era| arrived.check_era(era))?;
        Some(arrived)
    } else {
        match weir_archive::check_is_home(&bucket, &settings.bucket.home()).await {
            Err(error @ ArchiveError::IsACopy) => bail!("{error}; {GIVE_AN_ERA}"),
            checked => checked?,
        }
        // If the archive cannot be read, the next step says so, and better.
        if dry_run && let Ok(Some(fork)) = Fork::find(&bucket).await {
            let fork = describe_fork(&fork);
            eprintln!("Note: {fork}. This shows the last. For another, give --era and --from-era.");
        }
        match Progress::during("reading the archive", check_has_checkpoints(&bucket)).await {
            Err(error @ (ArchiveError::Missing { .. } | ArchiveError::Corrupt { .. })) => {
                bail!("{error}. If there is none, see --skip-missing --dry-run")
            }
            checked => checked.map(|()| None)?,
        }
    };
    // A backup that was put back under the bucket's own name looks just like it.
    ensure!(
        dry_run || original || era.is_some(),
        "if the cluster last ran in this very bucket, add --original. If it is a copy, or a backup that was put back, {GIVE_AN_ERA}"
    );
    let eras_given_up = match from_era {
        Some(from) => Fork::eras_after(&bucket, Era(from)).await?,
        None => Vec::new(),
    };
    let (catalog, old) = if let Some(arrived) = &arrived {
        let old = OldCluster::find_in_a_copy(&settings).await?;
        let catalog = match era.filter(|_| !dry_run) {
            None => arrived.rehearse(brokers),
            Some(era) => weir_broker::restore_arrived(&settings, brokers, arrived, era).await?,
        };
        (catalog, old)
    } else if dry_run {
        let catalog = Progress::during("reading the archive", rehearse_restore(&bucket, brokers));
        (catalog.await?, OldCluster::find(&settings).await?)
    } else if accept_data_loss {
        let old = OldCluster::find(&settings).await?;
        (restore_with_progress(&settings, brokers, IfRunning::EndIt).await?, old)
    } else {
        let catalog = restore_with_progress(&settings, brokers, IfRunning::RefuseIfItLatelyWas);
        (catalog.await?, OldCluster::default())
    };

    let (cluster, topics) = (catalog.cluster(), catalog.topics().count());
    // The copy's own era is never shown, since it may not be the last.
    let generation =
        if arrived.is_some() { era.map(Era::first_generation) } else { Some(catalog.generation()) };
    // The restore has put markers at some of those offsets.
    let rehearsed = arrived.as_ref().map(|it| it.rehearse(brokers));
    let skipped = Skipped::all(rehearsed.as_ref().unwrap_or(&catalog));
    // The restore has been made by now, and must not seem to have failed.
    let donors = arrived.as_ref().map(|it| it.stand_ins.clone()).unwrap_or_default();
    let mut doubt = TransactionsInDoubt::find_with(&bucket, &catalog, &donors).await;
    if let (Ok(doubt), Some(arrived)) = (&mut doubt, &arrived) {
        doubt.ids.extend(arrived.ids_without_markers().iter().cloned());
    }
    if json {
        let shard = |(id, until): (ShardId, Option<Timestamp>)| {
            let earlier = Vec::from_iter(catalog.earlier_losses(id));
            let records = arrived.as_ref().map_or(until, |it| it.has_records_until(id));
            json!({
                "id": id, "complete_until": until.map(in_utc), "complete_until_ms": until,
                "records_until": records.map(in_utc), "records_until_ms": records,
                "earlier_losses_after_ms": earlier,
            })
        };
        let shards = Vec::from_iter(catalog.recorded_until().map(shard));
        let missing = arrived.iter().flat_map(|it| &it.missing);
        let eras_given_up = eras_given_up.iter().map(
            |(era, at)| json!({"era": era.0, "last_seal": at.map(in_utc), "last_seal_ms": at}),
        );
        let report = json!({
            "cluster": cluster, "generation": generation, "topics": topics, "shards": shards,
            "lately_running": old.ran_lately, "unsealed_bytes": old.unsealed_bytes,
            "segments_given_up": arrived.as_ref().map_or(0, |it| it.segments_given_up),
            "later_eras_given_up": Vec::from_iter(eras_given_up),
            "missing_objects": Vec::from_iter(missing.map(ToString::to_string)), "skipped": skipped,
            "lost_checkpoints": Vec::from_iter(arrived.iter().flat_map(|it| it.stand_ins.keys())),
            "era": era.map(|it| it.0), "dry_run": dry_run, "transactions_in_doubt": doubt.ok(),
        });
        println!("{report}");
        return Ok(());
    }
    let verb = if dry_run { "Would restore" } else { "Restored" };
    let generation = generation.map(|it| format!(" as generation {it}")).unwrap_or_default();
    println!("{verb} cluster {cluster}{generation}, with {topics} topics.");
    for later in &eras_given_up {
        println!("--from-era gives up all of a later era: {}.", describe_era(later));
    }
    print_shards(&catalog);
    arrived.iter().for_each(print_what_is_skipped);
    skipped.iter().for_each(|skipped| println!("  {skipped}"));
    match &doubt {
        Ok(doubt) => torn::print_for_restore(doubt),
        Err(error) => {
            println!("Any recent transaction may be torn. Which ones is not known: {error}")
        }
    }
    match old.unsealed_bytes.map(|bytes| bytes.map(|it| ByteSize(it).display().si())) {
        Some(Some(size)) => println!(
            "The old cluster still answers, and says that it has {size} which is not sealed."
        ),
        Some(None) => {
            println!("The old cluster still answers, but cannot say how much is not sealed.")
        }
        None => {}
    }
    match era {
        Some(era) => {
            println!(
                "That begins era {era}. Record it outside the bucket: the next restore from a copy needs a higher one."
            );
            println!(
                "The cluster goes on at version {} or later, so no broker may run an earlier build.",
                ClusterVersion::WITH_ERAS
            );
        }
        None if dry_run => {
            println!("If this bucket is a copy, {GIVE_AN_ERA}. If not, give --original.")
        }
        None => {}
    }
    if dry_run {
        if old.ran_lately {
            println!("It is or lately was running, so this needs --accept-data-loss.");
        }
        println!("Nothing was changed.");
    } else {
        println!("If any old broker still has its disk, keep that: it holds the later records.");
        println!("Run `weir broker` on all {brokers} brokers, and `weir resume` to allow writes.");
    }
    Ok(())
}

async fn find_arrived(
    bucket: &S3Bucket,
    settings: &Settings,
    from: Option<Era>,
) -> Result<Arrived> {
    let window = settings.backup.window;
    if let Some(era) = from {
        let arrived = Arrived::find_of_era(bucket, window, era).await?;
        return arrived.with_context(|| format!("the bucket has no history of era {era}"));
    }
    if let Some(found) = Fork::find(bucket).await? {
        let fork = describe_fork(&found);
        ensure!(
            found.is_settled,
            "{fork}. Add --from-era N, with the era that your clients last used. The other history is given up"
        );
        eprintln!("Note: {fork}. The last is taken. If that was only a rehearsal, see --from-era.");
    }
    Ok(Arrived::find(bucket, window).await?)
}

fn describe_fork(fork: &Fork) -> String {
    format!(
        "the bucket has more than one history, since more was copied to it after a restore: {}",
        Vec::from_iter(fork.branches.iter().map(describe_era)).join(", and ")
    )
}

fn describe_era(&(era, sealed): &(Era, Option<Timestamp>)) -> String {
    match sealed {
        Some(at) => format!("era {era} last sealed at {}", in_utc(at)),
        None => format!("era {era} shows no sealed records"),
    }
}

fn print_what_is_skipped(arrived: &Arrived) {
    let Arrived { segments_given_up, missing, stand_ins, .. } = arrived;
    println!(
        "That is without the archive's last {segments_given_up} segments, and any changes to topics, users and shards in them."
    );
    if *segments_given_up > 0 {
        println!("  a group that began after the earliest of those times may have no offsets");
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

/// What can be learned of the cluster that is restored, without writing to the bucket.
#[derive(Default)]
struct OldCluster {
    ran_lately: bool,
    /// If any of its brokers answers, and then if it knows.
    unsealed_bytes: Option<Option<u64>>,
}

impl OldCluster {
    async fn find(settings: &Settings) -> Result<Self> {
        let bucket = S3Bucket::new(&settings.bucket)?;
        let ran_lately = ran_lately(&bucket).await?;
        let unsealed_bytes = still_running::unsealed_bytes(settings, &bucket).await?;
        Ok(Self { ran_lately, unsealed_bytes })
    }

    /// Its archive may be too incomplete to name the brokers.
    async fn find_in_a_copy(settings: &Settings) -> Result<Self> {
        let bucket = S3Bucket::new(&settings.bucket)?;
        let ran_lately = match ran_lately(&bucket).await {
            Err(error @ ArchiveError::Bucket(_)) => return Err(error.into()),
            found => found.unwrap_or(false),
        };
        let unsealed_bytes = still_running::unsealed_bytes(settings, &bucket).await.ok().flatten();
        Ok(Self { ran_lately, unsealed_bytes })
    }
}

async fn ran_lately(bucket: &S3Bucket) -> Result<bool, ArchiveError> {
    match still_running::check_none_lately_was(bucket).await {
        Err(ArchiveError::LatelyRunning { .. }) => Ok(true),
        outcome => outcome.map(|()| false),
    }
}

pub async fn restore_with_progress(
    settings: &Settings,
    brokers: u16,
    if_running: IfRunning,
) -> Result<Catalog> {
    let seconds = ROLL_CALL_LASTS.as_secs();
    let doing = match if_running {
        IfRunning::EndIt => "reading the archive".into(),
        IfRunning::Refuse | IfRunning::RefuseIfItLatelyWas => {
            format!("reading the archive, then giving old brokers {seconds} s to answer")
        }
    };
    Progress::during(&doing, weir_broker::restore(settings, brokers, if_running)).await
}

/// What producers need to know in order to send again.
pub fn print_shards(catalog: &Catalog) {
    for (shard, until) in catalog.recorded_until() {
        match until {
            Some(Timestamp(0)) => println!("  shard {shard} may lack commits of any age"),
            Some(until) => {
                println!("  shard {shard} has all that it acknowledged until {}", in_utc(until))
            }
            None => println!("  shard {shard} has no timed seal, and may lack any record"),
        }
        for after in catalog.earlier_losses(shard) {
            let after = if after == Timestamp(0) { "its start".into() } else { in_utc(after) };
            println!(
                "    except what an earlier restore or revival gave up, from {after} until that"
            );
        }
    }
    println!("Later records may be lost. Send them again from the earliest of those times.");
}
