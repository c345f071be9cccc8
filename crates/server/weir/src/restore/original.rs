//! A restore from the bucket in which the cluster last ran.

use anstream::eprintln;
use anyhow::{Result, bail};
use weir_archive::{Fork, ROLL_CALL_LASTS, check_has_checkpoints, check_is_home, rehearse_restore};
use weir_broker::{IfRunning, Settings};
use weir_bucket::S3Bucket;
use weir_catalog::{ArchiveError, Catalog};

use super::copy::describe_fork;
use super::flags::GIVE_AN_ERA;
use super::{Args, OldCluster, Restored};
use crate::progress::Progress;

pub(super) async fn restore(
    args: &Args,
    settings: &Settings,
    bucket: &S3Bucket,
) -> Result<Restored> {
    check(args, settings, bucket).await?;
    let (catalog, old) = if args.dry_run {
        let catalog =
            Progress::during("reading the archive", rehearse_restore(bucket, args.brokers));
        (catalog.await?, OldCluster::find(settings, bucket).await?)
    } else if args.accept_data_loss {
        let old = OldCluster::find(settings, bucket).await?;
        (restore_with_progress(settings, args.brokers, IfRunning::EndIt).await?, old)
    } else {
        let catalog = restore_with_progress(settings, args.brokers, IfRunning::RefuseIfItLatelyWas);
        (catalog.await.map_err(|error| offer_to_end_it(args, error))?, OldCluster::default())
    };
    Ok(Restored { catalog, old, arrived: None, eras_given_up: Vec::new() })
}

async fn check(args: &Args, settings: &Settings, bucket: &S3Bucket) -> Result<()> {
    let as_a_copy = Args { original: false, ..args.clone() };
    match check_is_home(bucket, &settings.bucket.home()).await {
        Err(error @ ArchiveError::IsACopy) => {
            return Err(
                as_a_copy.refusal(format!("{error}; {GIVE_AN_ERA}"), &args.lacks_for_a_copy())
            );
        }
        checked => checked?,
    }
    // If the archive cannot be read, the next step says so, and better.
    if args.dry_run
        && !args.original
        && let Ok(Some(fork)) = Fork::find(bucket).await
    {
        eprintln!(
            "Note: {}. This shows the last. For another, give --from-era.",
            describe_fork(&fork)
        );
    }
    match Progress::during("reading the archive", check_has_checkpoints(bucket)).await {
        Err(error @ (ArchiveError::Missing { .. } | ArchiveError::Corrupt { .. })) => {
            let why = format!("{error}. If there is none, see what it costs to do without");
            return Err(Args { dry_run: true, ..as_a_copy }.refusal(why, &["--skip-missing"]));
        }
        checked => checked?,
    }
    // A backup that was put back under the bucket's own name looks just like it.
    if !args.dry_run && !args.original {
        bail!(
            "if the cluster last ran in this very bucket, add --original:\n  {}\nIf it is a copy, or a backup that was put back, {GIVE_AN_ERA}:\n  {}",
            args.command_with(&["--original"]),
            args.command_with(&args.lacks_for_a_copy())
        );
    }
    Ok(())
}

fn offer_to_end_it(args: &Args, error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(ArchiveError::LatelyRunning { .. } | ArchiveError::StillRunning { .. }) => {
            args.refusal(format!("{error:#}"), &["--accept-data-loss"])
        }
        _ => error,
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
