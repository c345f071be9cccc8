//! A restore from a copy of the bucket, which begins an era.

use anyhow::{Context, Result};
use weir_archive::{Arrived, CopyWatch, Fork, Skipped};
use weir_broker::Settings;
use weir_bucket::S3Bucket;
use weir_catalog::{ArchiveError, Era};
use weir_types::Timestamp;

use super::flags::GIVE_AN_ERA;
use super::{Args, OldCluster, Restored};
use crate::progress::Progress;
use crate::time::in_utc;

pub(super) async fn restore(
    args: &Args,
    settings: &Settings,
    bucket: &S3Bucket,
) -> Result<Restored> {
    let mut commit = None;
    if !args.dry_run {
        commit = Some((check_flags(args)?, CopyWatch::begin(bucket).await?));
    }
    let eras_given_up = Progress::during("looking for eras", choose_history(args, bucket)).await?;
    let arrived = find_arrived(args, settings, bucket);
    let arrived = Progress::during("looking for what is missing", arrived).await?;
    let old = OldCluster::find_in_a_copy(settings, bucket).await?;
    let catalog = match commit {
        None => arrived.rehearse(args.brokers),
        Some((era, watch)) => {
            check_is_decided(args, &arrived)?;
            let unchanged = watch.check_unchanged(bucket);
            match Progress::during("watching the copy for changes", unchanged).await {
                Err(error @ ArchiveError::CopyChanged { .. }) => {
                    return Err(args.refusal(error, &[]));
                }
                checked => checked?,
            }
            weir_broker::restore_arrived(settings, args.brokers, &arrived, era).await?
        }
    };
    Ok(Restored { catalog, old, arrived: Some(arrived), eras_given_up })
}

/// Asks for all that is lacking at once, so that the operator is refused only once for it.
fn check_flags(args: &Args) -> Result<Era> {
    let mut why = vec!["to restore from a copy:"];
    why.extend(args.era.is_none().then_some(GIVE_AN_ERA));
    why.extend((!args.sole_writer).then_some(
        "stop the replication to it for good, and then add --sole-writer. The lost cluster's deletions \
         would otherwise remove the restored one's records",
    ));
    why.extend((!args.accept_data_loss).then_some(
        "add --accept-data-loss, since a copy may lack the last records. --dry-run shows what it has",
    ));
    let era = args.era.filter(|_| args.sole_writer && args.accept_data_loss);
    era.ok_or_else(|| args.refusal(why.join("\n- "), &args.lacks_for_a_copy()))
}

/// Returns the later eras that the choice gives up.
async fn choose_history(args: &Args, bucket: &S3Bucket) -> Result<Vec<(Era, Option<Timestamp>)>> {
    let Some(fork) = Fork::find(bucket).await? else { return Ok(Vec::new()) };
    if let Some(era) = args.era.filter(|&era| fork.eras.iter().any(|it| it.0 >= era)) {
        return Err(ArchiveError::EraTaken(era).into());
    }
    let Some(from) = args.from_era else {
        let why = format!(
            "{}. Add --from-era N, with the era that your clients last used. Every later one is given up",
            describe_fork(&fork)
        );
        return Err(args.refusal(why, &["--from-era N"]));
    };
    Ok(fork.eras.into_iter().filter(|it| it.0 > Era(from)).collect())
}

async fn find_arrived(args: &Args, settings: &Settings, bucket: &S3Bucket) -> Result<Arrived> {
    let window = settings.backup.window;
    let arrived = match args.from_era.map(Era) {
        None => Arrived::find(bucket, window).await?,
        Some(era) => {
            let arrived = Arrived::find_of_era(bucket, window, era).await?;
            arrived.with_context(|| format!("the bucket has no history of era {era}"))?
        }
    };
    if !args.skip_missing && !arrived.seems_whole() {
        let why = "some recent objects are missing from the bucket. A dry run names them, and says \
                   what it costs to do without";
        return Err(Args { dry_run: true, ..args.clone() }.refusal(why, &["--skip-missing"]));
    }
    args.era.map_or(Ok(()), |era| arrived.check_era(era))?;
    Ok(arrived)
}

fn check_is_decided(args: &Args, arrived: &Arrived) -> Result<()> {
    if args.abort_undecided || arrived.undecided().is_empty() {
        return Ok(());
    }
    let why = format!(
        "the copy does not show whether these transactions were committed:\n{}\nPut back the missing \
         objects or checkpoints if you can. Otherwise add --abort-undecided, which hides their records \
         from readers of committed ones",
        describe_undecided(arrived)
    );
    Err(args.refusal(why, &["--abort-undecided"]))
}

pub(super) fn describe_undecided(arrived: &Arrived) -> String {
    let mut lines = Vec::from_iter(arrived.undecided().iter().map(|it| format!("  {it}")));
    for Skipped { topic, partition, first_offset, last_offset } in &arrived.given_up {
        lines.push(format!(
            "  to make room for their aborts, all records at offsets {first_offset} to {last_offset} of partition {partition} of {topic} are given up"
        ));
    }
    lines.join("\n")
}

pub(super) fn describe_fork(fork: &Fork) -> String {
    let eras = Vec::from_iter(fork.eras.iter().map(describe_era));
    format!("the bucket has more than one history: {}", eras.join(", and "))
}

pub(super) fn describe_era(&(era, sealed): &(Era, Option<Timestamp>)) -> String {
    match sealed {
        Some(at) => format!("era {era} last sealed at {}", in_utc(at)),
        None => format!("era {era} shows no sealed records"),
    }
}
