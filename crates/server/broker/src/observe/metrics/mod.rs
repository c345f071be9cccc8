//! The body of `/metrics`. The alert rules in `deploy/` rely on its names.
//!
//! Invariant: the number of series is bounded, whatever clients do. No label names a partition, and only
//! so many topics, groups, users and clients have labels of their own.

mod clients;
mod exposition;
mod users;

use std::cmp::Reverse;

use weir_bucket::{BucketCounts, BucketLatencies};
use weir_catalog::Catalog;
use weir_kafka::MOST_TOPICS;
use weir_node::{Refusal, View};
use weir_types::Histogram;

use self::exposition::Exposition;
pub(super) use self::exposition::FORMAT;
use super::Parts;
use super::busiest::Busiest;
use super::lag::Ends;
use super::reading::{Reading, Totals};
use super::sealed::{Sealed, SealedCache};
use crate::{LogStatus, Status};

/// Of those that one broker coordinates.
const MOST_GROUPS: usize = 1000;

/// Without `has_names`, no series names a topic or a group.
pub(super) fn render(
    parts: &Parts,
    sealed: &SealedCache,
    own: &Reading,
    others: &[Reading],
    has_names: bool,
) -> String {
    let (view, totals) = (parts.node.view(), &own.totals);
    let mut out = Exposition::default();
    let status = Status::of(parts.node.me, &view);
    health(&mut out, &view, &status, parts);
    acknowledgements(&mut out, own);
    clients::connections(&mut out, &totals.connections);
    clients::requests(&mut out, &totals.clients);
    clients::bytes(&mut out, parts, &totals.clients.all_topics);
    logs(&mut out, &status, own);
    disk(&mut out, parts, own);
    bucket(&mut out, totals);
    // Only the catalog's leader tells of the history, so that a sum over the brokers is right.
    let sealed = (view.catalog_leader() == Some(parts.node.me)).then(|| sealed.get(&view.catalog));
    out.family("weir_bucket_stored_bytes", "An estimate of what records take there, compressed.")
        .is_if_known(sealed.as_deref().map(Sealed::stored_bytes));
    cold_reads(&mut out, parts);
    compaction(&mut out, parts);
    regrouping(&mut out, parts);
    groups(&mut out, own);
    if has_names {
        clients::topics(&mut out, &view.catalog, &totals.clients);
        sealed_topics(&mut out, &view.catalog, sealed.as_deref());
        lags(&mut out, &view, own, others);
    }
    if parts.secret.is_none() {
        users::write(&mut out, &own.busiest);
    }
    out.text
}

pub(super) fn render_users(busiest: &Busiest) -> String {
    let mut out = Exposition::default();
    users::write(&mut out, busiest);
    out.text
}

fn health(out: &mut Exposition, view: &View, status: &Status, parts: &Parts) {
    out.family("weir_build_info", "Always 1.").by("version", [(env!("CARGO_PKG_VERSION"), 1)]);
    out.family("weir_ready", "This broker has caught up, and serves clients.")
        .is(u8::from(status.caught_up && *parts.node.listens.borrow()));
    out.family("weir_writable", "0 after a restore, until it is resumed.")
        .is(u8::from(status.writable || !status.has_catalog()));
    let down = status.brokers.iter().filter(|broker| !broker.up).count();
    out.family("weir_brokers_down", "Brokers that this one does not hear from.").is(down);
    out.family("weir_troubles", "What is wrong on this broker; `weir status` has the words.")
        .is(view.brokers.get(&status.me).map_or(0, |report| report.troubles.len()));
    let help =
        "When a TLS certificate, or one of its chain, expires. By its section of the settings.";
    out.family("weir_certificate_expiry_timestamp_seconds", help)
        .by("section", &*parts.expiries.borrow());
}

fn acknowledgements(out: &mut Exposition, own: &Reading) {
    let metrics = &own.totals.meters.node;
    let help = "From a produce's arrival in the socket until its response is ready, for each acknowledged batch.";
    out.histogram("weir_ack_seconds", help, &own.totals.clients.acks);
    let help = "The part of an acknowledgement that is spent waiting for a client thread, for each request.";
    out.histogram("weir_ack_read_seconds", help, &own.totals.clients.produce_reads);
    let help = "The part of an acknowledgement that is spent waiting for an entry.";
    out.histogram("weir_ack_intake_seconds", help, &metrics.intake);
    let help = "The part of an acknowledgement that is spent waiting for a majority's disks.";
    out.histogram("weir_ack_commit_seconds", help, &metrics.commit);
    let help = "From a replica's write until this broker's disk has it, for each write.";
    out.histogram("weir_log_write_seconds", help, &metrics.log_write);

    // Every reason is there from the start, or Prometheus would miss its first increase.
    let names = Refusal::OF_EACH_NAME.map(Refusal::name);
    let refusals = names.map(|name| (name, metrics.refusals.get(name).unwrap_or(&0)));
    out.family("weir_refusals_total", "Batches, fetched partitions and other requests refused.")
        .by("reason", refusals);
}

/// Every broker says whether each log has a leader. Only that leader says the rest.
fn logs(out: &mut Exposition, status: &Status, own: &Reading) {
    let shards = status.shards.iter().map(|shard| (shard.id.to_string(), &shard.log));
    let all: Vec<_> = shards.chain([("catalog".into(), &status.catalog)]).collect();
    let leads = |log: &LogStatus| log.leader == Some(status.me);
    let led = || all.iter().filter(|(_, log)| leads(log));
    let led_shards = || status.shards.iter().filter(|shard| leads(&shard.log));

    out.family("weir_shard_has_leader", "As this broker sees it.")
        .by("shard", all.iter().map(|(name, log)| (name, u8::from(log.leader.is_some()))));
    out.family("weir_elections_total", "Times that this broker came to lead a shard.").is(own
        .totals
        .meters
        .node
        .elections);
    out.family("weir_shard_term", "It rises with each election.")
        .by("shard", led().map(|(name, log)| (name, log.term)));
    let behind = |log: &LogStatus| log.replicas.len().saturating_sub(log.in_sync.len());
    out.family("weir_shard_replicas_behind", "Replicas that are down, mute or catching up.")
        .by("shard", led().map(|(name, log)| (name, behind(log))));
    out.family("weir_shard_fullness_ratio", "Of its quota. Producers are slowed above 0.7.")
        .by("shard", led().map(|(name, log)| (name, log.fullness)));
    out.family(
        "weir_shard_until_full_seconds",
        "At the present rate, if nothing more were sealed.",
    )
    .by("shard", own.full_in.iter().map(|(shard, seconds)| (shard, seconds.round())));
    out.family(
        "weir_shard_producer_rows",
        "Pairs of idempotent producer and partition that it remembers.",
    )
    .by("shard", own.producers.iter().map(|(shard, table)| (shard, table.rows)));
    out.family(
        "weir_shard_producer_rows_limit",
        "How many it has room for. One user gets three quarters.",
    )
    .by("shard", own.producers.iter().map(|(shard, table)| (shard, table.most_rows)));
    out.family("weir_shard_producer_bytes", "The memory that they take on each replica.")
        .by("shard", own.producers.iter().map(|(shard, table)| (shard, table.bytes)));
    let transactions = || own.transactions.iter();
    out.family("weir_shard_transactional_ids", "Those that it coordinates.")
        .by("shard", transactions().map(|(shard, it)| (shard, it.ids)));
    out.family(
        "weir_shard_open_transactions",
        "Those that it coordinates, and that are open or ending.",
    )
    .by("shard", transactions().map(|(shard, it)| (shard, it.open + it.ending)));
    out.family("weir_shard_oldest_transaction_seconds", "The age of its oldest open one.").by(
        "shard",
        transactions()
            .map(|(shard, it)| (shard, it.oldest.as_ref().map_or(0, |it| it.1.as_secs()))),
    );
    out.family("weir_shard_unsealed_bytes", "Acknowledged, and not yet safe in the bucket.")
        .by("shard", led_shards().filter_map(|shard| Some((shard.id, shard.unsealed_bytes?))));
    out.family("weir_shard_unsealed_age_seconds", "The age of the oldest unsealed byte.").by(
        "shard",
        led_shards().filter_map(|shard| Some((shard.id, shard.unsealed_ms? as f64 / 1e3))),
    );
    out.family("weir_shard_log_bytes_ratio", "Written to one log, for each byte of batches.")
        .by("shard", led_shards().filter_map(|shard| Some((shard.id, shard.log_ratio?))));
    out.family("weir_shard_bucket_bytes_ratio", "Likewise to the bucket, in the last range.")
        .by("shard", led_shards().filter_map(|shard| Some((shard.id, shard.bucket_ratio?))));
}

fn disk(out: &mut Exposition, parts: &Parts, own: &Reading) {
    out.family("weir_log_used_bytes", "Segments that hold something live.").is(own.log_used);
    out.family("weir_log_capacity_bytes", "The setting log.capacity.").is(parts.log_capacity);
    let metrics = &own.totals.meters.node;
    let help = "From a range's cut until it is in the bucket, and offered to the catalog.";
    out.histogram("weir_seal_upload_seconds", help, &metrics.seal_upload);
    out.family("weir_log_scrubbed_bytes_total", "Read from the disk in search of damage.")
        .is(metrics.scrubbed_bytes);
    out.family("weir_log_scrub_passes_total", "Times that every log here has been scrubbed.")
        .is(metrics.scrub_passes);
    out.family("weir_log_damage_found_total", "Entries and checkpoints that could not be read.")
        .is(metrics.damage_found);
    out.family("weir_log_damage_repaired_total", "Those of them that are repaired, or dropped.")
        .is(metrics.damage_repaired);
    out.family("weir_log_attainable_bytes", "log.capacity, or less if the disk has not got it.")
        .is(own.log_attainable);
    out.family("weir_disk_free_bytes", "On the file system of data_dir.").is(own.disk_free);
}

fn bucket(out: &mut Exposition, totals: &Totals) {
    let (sealing, cold) = (totals.sealing.counts, totals.cold.counts);
    let both = |count: fn(&BucketCounts) -> u64| count(&sealing) + count(&cold);
    let requests = [
        ("put", both(|it| it.puts)),
        ("get", both(|it| it.gets)),
        ("list", both(|it| it.lists)),
        ("delete", both(|it| it.deletes)),
    ];
    out.family("weir_bucket_requests_total", "Retries included.").by("operation", requests);
    out.family("weir_bucket_bytes_total", "Carried by requests that succeeded.")
        .by("operation", [("put", both(|it| it.put_bytes)), ("get", both(|it| it.get_bytes))]);
    out.family("weir_bucket_errors_total", "Requests that failed.")
        .by("work", [("sealing", sealing.errors), ("cold", cold.errors)]);

    let both = |of: fn(&BucketLatencies) -> &Histogram| {
        let mut sum = of(&totals.sealing.latencies).clone();
        sum.add(of(&totals.cold.latencies).clone());
        sum
    };
    let times = [
        ("put", &both(|it| &it.put)),
        ("get", &both(|it| &it.get)),
        ("list", &both(|it| &it.list)),
        ("delete", &both(|it| &it.delete)),
    ];
    let help = "Until the answer begins. An upload that Weir paces is timed from its last byte.";
    out.histograms("weir_bucket_request_seconds", help, "operation", times);
}

fn sealed_topics(out: &mut Exposition, catalog: &Catalog, sealed: Option<&Sealed>) {
    let sizes = sealed.into_iter().flat_map(|sealed| &sealed.by_topic);
    let named = sizes.filter_map(|(&id, &size)| Some((&*catalog.topic_by_id(id)?.name, size)));
    let mut sizes = Vec::from_iter(named);
    sizes.sort_unstable_by_key(|&(name, size)| (Reverse(size), name));
    let others =
        sizes.drain(MOST_TOPICS.min(sizes.len())..).map(|(_, size)| size).reduce(|a, b| a + b);
    sizes.extend(others.map(|size| (clients::OTHER_TOPICS, size)));
    out.family(
        "weir_topic_sealed_bytes",
        "Its batches in the bucket, before Weir compresses them.",
    )
    .by("topic", sizes);
}

fn compaction(out: &mut Exposition, parts: &Parts) {
    let it = *parts.compaction.lock().expect("a panic ends the process");
    out.family("weir_compaction_dirty_bytes", "Batches that are old enough to be compacted.")
        .is(it.dirty_bytes);
    out.family("weir_compaction_due_partitions", "Partitions that wait for this broker.")
        .is(it.due_partitions);
    out.family("weir_compaction_behind_seconds", "The longest that one of those has waited.")
        .is(it.behind.as_secs());
    out.family("weir_compaction_rounds_total", "Prefixes that were rewritten.").is(it.rounds);
    out.family("weir_compaction_failures_total", "Rounds that were given up.").is(it.failures);
    out.family("weir_compaction_removed_records_total", "Records that were left out.")
        .is(it.removed_records);
    out.family("weir_compaction_read_bytes_total", "Of extents, as stored.").is(it.read_bytes);
    out.family("weir_compaction_written_bytes_total", "Of new objects.").is(it.written_bytes);
    let requests = parts.compaction_bucket.counts();
    out.family("weir_compaction_requests_total", "To the bucket, with those of regrouping.")
        .by("kind", [("get", requests.gets), ("put", requests.puts)]);
}

fn regrouping(out: &mut Exposition, parts: &Parts) {
    let it = *parts.regrouping.lock().expect("a panic ends the process");
    out.family("weir_regrouping_behind_bytes", "Batches that this broker has yet to look at.")
        .is(it.behind_bytes);
    out.family(
        "weir_regrouping_steps_total",
        "Index objects whose records were rewritten by topic.",
    )
    .is(it.steps);
    out.family("weir_regrouping_failures_total", "Steps that were given up.").is(it.failures);
    out.family("weir_regrouping_written_bytes_total", "Of new objects.")
        .by("kind", [("records", it.written_bytes), ("index", it.index_bytes)]);
    out.family("weir_regrouping_requests_total", "For records.")
        .by("kind", [("get", it.gets), ("put", it.puts)]);
}

fn cold_reads(out: &mut Exposition, parts: &Parts) {
    let cold = parts.cold.stats();
    out.family("weir_cold_gets_total", "GETs of records, hedges included.").is(cold.gets);
    out.family("weir_cold_hedges_total", "Slow GETs that were sent again.").is(cold.hedges);
    out.family("weir_cold_failed_reads_total", "Reads that a consumer had to repeat.")
        .is(cold.failed_reads);
    out.family("weir_cold_memory_bytes", "Out of cold.memory.").is(cold.memory_bytes);
    out.family("weir_cold_cursors", "Partitions being read, over all consumers.").is(cold.cursors);
}

fn groups(out: &mut Exposition, own: &Reading) {
    out.family("weir_groups", "Groups that this broker coordinates.").is(own.groups.len());
    out.family("weir_backward_commits", "Members' commits below the stored offset, all ignored.")
        .is(own.backward_commits);
}

fn lags(out: &mut Exposition, view: &View, own: &Reading, others: &[Reading]) {
    let ends = Ends::new(view.catalog.clone(), others.iter().chain([own]));
    let mut lags = Vec::from_iter(own.groups.iter().map(|(name, it)| (name, ends.lag(it))));
    lags.sort_unstable_by_key(|&(name, lag)| (Reverse(lag), name));
    lags.truncate(MOST_GROUPS);
    out.family("weir_group_lag", "Records still to be read, for the groups furthest behind.")
        .by("group", lags);
}
