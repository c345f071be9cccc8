// The views of what an operator runs: the cluster, a broker, a shard and the bucket.

import {
  address, badge, brokerLink, element, facts, field, figures, fullness, heading, link, missing, number, pair, panel,
  replicas, shardLink, table, text,
} from "./parts.js";
import { plot } from "./plot.js";
import { MINUTE, quantile, rates, total, trace } from "./rates.js";
import { busiest, partitionList } from "./records.js";
import { bytes, count, latency, perSecond, percent, period, plural, rate, sentence, sum } from "./words.js";

const OPERATIONS = ["put", "get", "list", "delete"];
// In seconds. Uploads come in bursts, between which a plot would say that nothing happens.
const BUCKET_SPAN = 10;
const LATELY = "over the last minute";

// Called at every look, whichever view is open, so that these plots have a past when they are shown.
export function traceBrokers({ status }) {
  for (const broker of [undefined, ...status.brokers.map((it) => it.id)]) {
    const [{ meters, clients }, { bucket }] = [rates({ broker }) ?? {}, rates({ broker, span: BUCKET_SPAN }) ?? {}];
    trace(`broker ${broker}`, !meters ? {} : {
      produced: meters.produced_bytes,
      tail: meters.tail_bytes,
      cold: clients.all_topics.cold_bytes,
      p50: quantile(meters.ack, 0.5),
      p99: quantile(meters.ack, 0.99),
      disk: quantile(meters.log_write, 0.99),
      up: bucket.counts.put_bytes,
      down: bucket.counts.get_bytes,
      requests: requestsOf(bucket.counts),
      errors: bucket.counts.errors,
    });
  }
}

const requestsOf = (counts) => counts && sum(OPERATIONS.map((name) => counts[`${name}s`]));
const totalsOf = ({ totals }, id) => totals.find((it) => it.broker === id);

function flow(broker) {
  const points = trace(`broker ${broker}`);
  return pair(
    panel("throughput", "Throughput", "",
      plot(points, { produced: "produced", tail: "read from the log", cold: "read from the bucket" }, rate, 1000)),
    panel("latency", "Time to acknowledge", "inside the broker",
      plot(points, { p99: "p99", p50: "median", disk: "log write p99" }, latency, 0.001)));
}

function brokerBadge(overview, { id, up, ready, draining }) {
  if (!up) return badge("bad", "down");
  const concern = !ready ? "not ready" : totalsOf(overview, id)?.troubles.length ? "in trouble" : draining && "draining";
  return concern ? badge("warn", concern) : badge("good", "up");
}

function brokerCard(overview, it) {
  const leads = overview.status.shards.filter((shard) => shard.leader === it.id).length;
  const [latest, own] = [trace(`broker ${it.id}`).at(-1), totalsOf(overview, it.id)];
  return element("a", { class: it.up ? "broker" : "broker down", href: address("broker", it.id) },
    element("h3", "", `Broker ${it.id}`, brokerBadge(overview, it)),
    element("p", "faint", [it.kafka, it.rack].filter(Boolean).join(" · ")),
    element("p", "", it.up ? `leads ${plural(leads, "shard")} · ${rate(latest?.produced)} in` : "not heard from"),
    own && element("p", "", `${plural(own.connections.serving, "connection")} · p99 ${latency(latest?.p99)}`));
}

function shardTable({ full_in }, logs) {
  const ifUnsealed = (cell) => (log) => (log.unsealed_bytes === null ? "unknown" : log.unsealed_bytes ? cell(log) : "–");
  return table([
    text("Shard", (log) => (log.id == null ? "catalog" : shardLink(log.id))),
    text("Leader", (log) => brokerLink(log.leader)),
    text("Replicas", replicas),
    text("Log used", fullness),
    number("Produced", (log) => rate(log.leader === null ? null : log.bytes_per_s)),
    number("Unsealed", ifUnsealed((log) => bytes(log.unsealed_bytes))),
    number("Oldest", ifUnsealed((log) => period(log.leader === null ? null : log.unsealed_ms / 1000))),
    number("Full in, if sealing stops", (log) => period(full_in[log.id])),
    field("Size in log", "log_ratio", percent),
    field("Size in bucket", "bucket_ratio", percent),
  ], logs, "None.");
}

function bucketFigures({ bucket, status }) {
  const { counts, latencies } = rates({ span: MINUTE })?.bucket ?? {};
  const unsealed = status.shards.map((shard) => shard.unsealed_bytes);
  const failing = counts && counts.errors / (requestsOf(counts) || 1);
  return figures([
    ["holds about", bytes(bucket.stored_bytes)],
    ["before compression", bytes(bucket.sealed_bytes)],
    ["compressed to", percent(bucket.stored_ratio)],
    ["waiting to be sealed", unsealed.includes(null) ? "unknown" : bytes(sum(unsealed))],
    ["requests", perSecond(requestsOf(counts))],
    ["PUT p99", latency(quantile(latencies?.put, 0.99))],
    ["GET p99", latency(quantile(latencies?.get, 0.99))],
    ["errors", failing > 0 && failing < 0.01 ? "< 1%" : percent(failing && Math.min(failing, 1)), failing > 0.1 ? "bad" : failing ? "warn" : ""],
  ]);
}

export async function cluster(overview) {
  const { brokers, shards, catalog } = overview.status;
  const up = brokers.filter((it) => it.up).length;
  const lists = await busiest();
  document.title = "Weir";
  return [
    flow(),
    panel("brokers", "Brokers", `${up} of ${brokers.length} up`, element("div", "cards", brokers.map((it) => brokerCard(overview, it)))),
    panel("shards", "Shards", "a log fills with records, and empties as they are sealed into the bucket", shardTable(overview, [...shards, catalog])),
    panel("bucket", "Bucket", [`requests are ${LATELY}`, link("more ›", "bucket")], bucketFigures(overview)),
    lists,
  ];
}

// Each row is a name and a histogram of rates.
const timings = (title, rows, ifEmpty) => table([
  text(title, ([name]) => name),
  number("Rate", ([, times]) => perSecond(total(times.counts))),
  number("Median", ([, times]) => latency(quantile(times, 0.5))),
  number("p99", ([, times]) => latency(quantile(times, 0.99))),
], rows, ifEmpty);

function turnedAway({ clients, connections }) {
  const each = (counts, say) => Object.entries(counts).map(([name, times]) => [say(name === "socket" ? "the client hung up, or the network failed" : name.replaceAll("_", " ")), times]);
  const rows = [
    Object.entries(clients.errors).flatMap(([api, errors]) => each(errors, (error) => `${api}: ${error}`)),
    each(clients.denials, (resource) => `Denied by the ACLs of a ${resource}`),
    each(connections.failed_logins, (reason) => `Failed login: ${reason}`),
    each(connections.cut_off, (reason) => `Connection ended: ${reason}`),
  ].flat().filter(([, times]) => times > 0).sort(([, a], [, b]) => b - a);
  return table([text("What", ([what]) => what), number("Times", ([, times]) => count(times))], rows, "Nothing.");
}

export async function broker(overview, id) {
  const { brokers, shards, catalog } = overview.status;
  const it = brokers.find((broker) => String(broker.id) === id);
  if (!it) return missing(`There is no broker ${id}.`);
  const led = await partitionList(overview, { broker: it.id }, { sort: "records_per_s", rows: 10 }, "that it leads");
  const own = totalsOf(overview, it.id);
  const asked = Object.entries(rates({ broker: it.id, span: MINUTE })?.clients.requests ?? {});
  const busy = asked.filter(([, times]) => total(times.counts) > 0).sort(([, a], [, b]) => total(b.counts) - total(a.counts));
  const expiry = own?.certificate_expires_at && new Date(own.certificate_expires_at * 1000);
  return [
    heading([link("Cluster", "")], `Broker ${id}`, brokerBadge(overview, it)),
    own?.troubles.length > 0 && panel("troubles", "What it reports", "", element("ul", "", own.troubles.map((text) => element("li", "", sentence(text))))),
    flow(it.id),
    pair(
      panel("about", "About it", "", facts([
        ["Clients connect to", it.kafka],
        ["Admin port", it.admin.replace("http:", location.protocol)],
        it.rack && ["Rack", it.rack],
        ["Build", it.version],
        ...(own ? [
          ["Up for", period(own.uptime)],
          ["Connections", `${count(own.connections.serving)} of ${count(own.connections.limit)}`],
          ["Log", `${bytes(own.log_used)} of ${bytes(own.log_attainable)}`],
          ["Free on its disk", bytes(own.disk_free)],
          expiry && ["Certificate expires", expiry.toISOString().slice(0, 16).replace("T", " at ") + " UTC"],
        ] : []),
      ])),
      own && panel("requests", "Requests", `${LATELY}; a fetch's time includes its wait for records`, timings("Request", busy, "None."))),
    panel("shards", "Shards", "of which it has a replica",
      shardTable(overview, [...shards, catalog].filter((log) => log.replicas.includes(it.id)))),
    led,
    own && panel("refused", "Turned away", "since it started", turnedAway(own)),
  ];
}

export async function shard(overview, id) {
  const it = overview.status.shards.find((shard) => String(shard.id) === id);
  if (!it) return missing(`There is no shard ${id}.`);
  const partitions = await partitionList(overview, { shard: it.id }, { sort: "records_per_s" });
  const points = trace(`shard ${id}`, it.leader === null ? {} : it);
  return [
    heading([link("Cluster", "")], `Shard ${id}`, it.leader === null && badge("bad", "no leader")),
    panel("shards", "Its log", `in term ${it.term}`, shardTable(overview, [it])),
    pair(
      panel("throughput", "Throughput", "", plot(points, { bytes_per_s: "produced" }, rate, 1000)),
      panel("unsealed", "Not yet in the bucket", "", plot(points, { unsealed_bytes: "unsealed" }, bytes, 1000))),
    partitions,
  ];
}

export function bucket(overview) {
  const [points, lately] = [trace("broker undefined"), (broker) => rates({ broker, span: MINUTE })?.bucket];
  const { latencies } = lately() ?? {};
  const rows = overview.status.brokers.map((it) => ({ ...it, ...lately(it.id) }));
  const reach = (it) => (!it.up ? badge("faint", "down") : it.reaches_bucket ? badge("good", "reaches it") : badge("bad", "does not reach it"));
  return [
    heading([link("Cluster", "")], `Bucket “${overview.bucket.name}”`),
    panel("bucket", "", "", bucketFigures(overview)),
    pair(
      panel("throughput", "Throughput", `over ${BUCKET_SPAN} s`, plot(points, { up: "uploaded", down: "downloaded" }, rate, 1000)),
      panel("asked", "Requests", `over ${BUCKET_SPAN} s, with retries`, plot(points, { requests: "sent", errors: "failed" }, perSecond, 2))),
    pair(
      panel("requests", "Time to answer", `${LATELY}; an upload is timed from its last byte`,
        timings("Request", latencies ? OPERATIONS.map((name) => [name.toUpperCase(), latencies[name]]) : [], "Not measured yet.")),
      panel("brokers", "By broker", LATELY, table([
        text("Broker", (it) => brokerLink(it.id)),
        text("", reach),
        number("Uploaded", (it) => rate(it.counts?.put_bytes)),
        number("Downloaded", (it) => rate(it.counts?.get_bytes)),
        number("Errors", (it) => perSecond(it.counts?.errors)),
      ], rows))),
  ];
}
