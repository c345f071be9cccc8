//! Runs the jobs that block their thread: reads of the log, and encoding that takes long.

use weir_catalog::Catalog;
use weir_log::{Entry, ReadError};
use weir_node::Proposal;
use weir_node::job::{
    AppliedCommand, BlockingJob, CommandResult, Done, Finished, ForGroups, ForRevival, ForTail,
    ReadBackError, TailOwner,
};
use weir_shard::{Shard, ShardCommand};
use weir_types::{LogId, LogIndex, format};
use weir_wal::LogReader;

const READ_BACK_STEP: usize = 4 << 20;

pub fn run_blocking(job: BlockingJob, reader: &LogReader) -> Done {
    match job {
        BlockingJob::Entries { log, id, from, through, max_bytes } => {
            Done(log, Finished::Entries(id, reader.read(log, from, through, max_bytes)))
        }
        BlockingJob::ReadBack { log, owner, range } => {
            let to = range.to;
            let contents = range.run(|from| Ok(reader.read(log, from, to, READ_BACK_STEP)?));
            Done(log, Finished::ForTail(owner, ForTail::ReadBack { to, contents }))
        }
        BlockingJob::Salvage { log, range } => {
            let through = range.through;
            let range = range.run(|from| read_up_to_damage(reader, log, from, through));
            Done(log, Finished::ForRevival(ForRevival::Read(Box::new(range))))
        }
        BlockingJob::ReadUncertain { after, through } => {
            let entries = read_uncertain(reader, after, through);
            Done(LogId::Catalog, Finished::ForRevival(ForRevival::Uncertain(entries)))
        }
        BlockingJob::Scrub { log, from, bytes } => {
            Done(log, Finished::Scrubbed(reader.scrub(log, from, bytes)))
        }
        BlockingJob::TouchSlab { log, owner, order } => {
            Done(log, Finished::ForTail(owner, ForTail::Slab(order.fill())))
        }
        BlockingJob::Inflate { log, entries } => {
            let inflate =
                |it: &weir_log::Entry| Some((it.position, weir_shard::EntryRecords::of(it).ok()?));
            let inflated = ForTail::Inflated(entries.iter().filter_map(inflate).collect());
            Done(log, Finished::ForTail(TailOwner::Follower, inflated))
        }
        BlockingJob::EncodeCheckpoint { log, at, ledger } => {
            Done(log, Finished::CheckpointEncoded(at, ledger.encode()))
        }
        BlockingJob::DecodeCheckpoint { log, at, state } => {
            let shard = Shard::restore(at.index, state)
                .unwrap_or_else(|error| panic!("the checkpoint of {log} is {error}"));
            Done(log, Finished::CheckpointDecoded(at, Box::new(shard)))
        }
        BlockingJob::RebuildCheckpoint { log, at, rebuild } => {
            let state = rebuild.run(|from| Ok(reader.read(log, from, at.index, READ_BACK_STEP)?));
            Done(log, Finished::CheckpointRebuilt(at, state))
        }
        BlockingJob::Digest { log, digest, after, at } => {
            Done(log, Finished::Digested(at, reader.digest(log, digest, after, at.index)))
        }
        BlockingJob::DecodeCatalog { at, state } => {
            let catalog = Catalog::decode(&state)
                .unwrap_or_else(|error| panic!("the catalog's checkpoint is {error}"));
            Done(LogId::Catalog, Finished::CatalogDecoded(at, Box::new(catalog)))
        }
        BlockingJob::EncodeProposal(it) => {
            Done(LogId::Catalog, Finished::ProposalEncoded(it.id, format::encode(&*it)))
        }
        BlockingJob::ReadProposal(forwarded) => {
            let command = format::decode(&forwarded.entry).ok().map(|it: Proposal| it.command);
            Done(LogId::Catalog, Finished::ProposalRead(Box::new((forwarded, command))))
        }
        BlockingJob::ApplyCommand { catalog: before, entry } => {
            let mut after = Catalog::clone(&before);
            let result = CommandResult::of_applying(&entry, &mut after);
            let applied = AppliedCommand { at: entry.position, before, after, result };
            Done(LogId::Catalog, Finished::CommandApplied(Box::new(applied)))
        }
        BlockingJob::Assign { log, term, job, catalog } => {
            Done(log, Finished::ForGroups(term, ForGroups::Assigned(job.run(&*catalog))))
        }
        BlockingJob::EncodeGroupChange { log, term, id, change } => {
            let entry = ShardCommand::Group(change).encode();
            Done(log, Finished::ForGroups(term, ForGroups::Encoded(id, entry)))
        }
        BlockingJob::Free(large) => {
            drop(large);
            Done(LogId::Catalog, Finished::Freed)
        }
        BlockingJob::EncodeCatalog { at, catalog } => {
            Done(LogId::Catalog, Finished::CatalogEncoded(at, catalog.encode()))
        }
    }
}

/// No entries if the first is damaged. A read of several may fail for the sake of a later one.
pub(crate) fn read_up_to_damage(
    reader: &LogReader,
    log: LogId,
    from: LogIndex,
    through: LogIndex,
) -> Result<Vec<Entry>, ReadBackError> {
    let entries = reader.read(log, from, through, READ_BACK_STEP);
    match entries.or_else(|_| reader.read(log, from, from, READ_BACK_STEP)) {
        Err(ReadError::Damaged { .. }) => Ok(Vec::new()),
        entries => Ok(entries?),
    }
}

fn read_uncertain(
    reader: &LogReader,
    mut after: LogIndex,
    through: LogIndex,
) -> Result<Vec<Entry>, ReadBackError> {
    let mut entries = Vec::new();
    while after < through {
        let more = read_up_to_damage(reader, LogId::Catalog, after.next(), through)?;
        after = more.last().map_or(through, |it| it.position.index);
        entries.extend(more);
    }
    Ok(entries)
}
