//! The metrics of what clients do: connections, requests and topics.

use weir_catalog::Catalog;
use weir_kafka::{ClientTotals, Closed, ReaderRack, TopicTotals, audit};

use super::exposition::Exposition;
use crate::connections::counts::ConnectionTotals;
use crate::observe::Parts;

/// No topic can be called this.
pub(super) const OTHER_TOPICS: &str = "(other)";

pub(super) fn connections(out: &mut Exposition, totals: &ConnectionTotals) {
    out.family("weir_connections", "Kafka clients' connections that are open.")
        .by("state", [("logging_in", totals.logging_in), ("serving", totals.serving)]);
    out.family("weir_connections_limit", "With so many served, a new one closes the idlest.")
        .is(totals.limit);
    out.family("weir_connections_accepted_total", "Whether or not they then logged in.")
        .is(totals.accepted);
    // Every reason is there from the start, or Prometheus would miss its first increase.
    out.family("weir_failed_logins_total", "Connections that ended before they had logged in.")
        .by("reason", Closed::REASONS.map(|it| (it, totals.failed_logins.get(it).unwrap_or(&0))));
    out.family("weir_connections_cut_off_total", "Those that broke or were closed afterwards.")
        .by("reason", Closed::REASONS.map(|it| (it, totals.cut_off.get(it).unwrap_or(&0))));
    out.family("weir_audit_entries_total", "Entries that went to the audit log.")
        .by("event", audit::Kind::ALL.map(|it| (it.name(), it.written())));
    out.family("weir_audit_left_out_total", "Failures that the audit log only counted.")
        .by("event", audit::Kind::ALL.map(|it| (it.name(), it.left_out())));
}

pub(super) fn requests(out: &mut Exposition, totals: &ClientTotals) {
    out.family("weir_requests_total", "Requests that have been answered.")
        .by("api", totals.requests.iter().map(|(api, times)| (api, times.count())));
    let help =
        "From a request's arrival until its response is ready, with any wait that it asked for.";
    let used = totals.requests.iter().filter(|(_, times)| times.count() > 0);
    out.histograms("weir_request_seconds", help, "api", used);
    let help =
        "The same for fetches, by where their records came from. The tail's wait for new ones.";
    out.histograms("weir_fetch_seconds", help, "source", &totals.fetches);

    out.family(
        "weir_partition_errors_total",
        "Partitions of produces and fetches that got an error.",
    );
    for (api, errors) in &totals.errors {
        errors.iter().for_each(|(error, count)| out.with(&[("api", api), ("error", error)], count));
    }
    out.family("weir_denials_total", "Times that a user asked for what its ACLs do not allow.")
        .by("resource", &totals.denials);
    let help = "Times that a fetch's records were withheld for being at the wrong offsets: a bug.";
    out.family("weir_fetch_mismatches_total", help).is(totals.mismatches);
}

pub(super) fn bytes(out: &mut Exposition, parts: &Parts, all: &TopicTotals) {
    out.family("weir_produced_records_total", "Acknowledged to producers.")
        .is(all.produced_records);
    out.family("weir_produced_bytes_total", "Batches acknowledged, as producers sent them.")
        .is(all.produced_bytes);
    out.family(
        "weir_fetched_bytes_total",
        "Batches sent to consumers, from the log or the bucket.",
    )
    .by("source", [("tail", all.tail_bytes), ("cold", all.cold_bytes)]);
    let racks = [
        ("same", ReaderRack::Same),
        ("other", ReaderRack::Other),
        ("unknown", ReaderRack::Unknown),
    ];
    let help = "Batches sent to consumers, by their client.rack. Other racks' bytes cross zones.";
    out.family("weir_fetched_bytes_by_rack_total", help)
        .by("rack", racks.map(|(name, rack)| (name, parts.bytes_by_rack.to(rack))));
}

pub(super) fn topics(out: &mut Exposition, catalog: &Catalog, totals: &ClientTotals) {
    let named =
        totals.topics.iter().filter_map(|(&id, it)| Some((&*catalog.topic_by_id(id)?.name, it)));
    let others = Some((OTHER_TOPICS, &totals.other_topics));
    let all = Vec::from_iter(named.chain(others.filter(|(_, it)| **it != TopicTotals::default())));
    let each =
        |figure: fn(&TopicTotals) -> u64| all.iter().map(move |(name, it)| (name, figure(it)));
    out.family("weir_topic_produced_records_total", "Acknowledged by this broker.")
        .by("topic", each(|it| it.produced_records));
    out.family("weir_topic_produced_bytes_total", "Batches acknowledged by this broker.")
        .by("topic", each(|it| it.produced_bytes));
    out.family("weir_topic_fetched_bytes_total", "Batches that this broker sent to consumers.")
        .by("topic", each(TopicTotals::fetched_bytes));
}
