// The views of what clients use: topics, partitions and groups, and the search among them.

import {
  ask, badge, brokerLink, element, facts, field, figures, heading, here, link, list, missing, number, pair, panel,
  partitionLink, replicas, shardLink, table, text, topicLink,
} from "./parts.js";
import { plot } from "./plot.js";
import { trace } from "./rates.js";
import { bytes, count, perSecond, period, plural, rate, roughly } from "./words.js";

const FEW = 6;
const keptFor = (seconds) => (seconds === null ? "ever" : period(seconds));
const shardOf = ({ status }, id) => status.shards.find((shard) => shard.id === id) ?? { replicas: [] };

function stateBadge(state) {
  if (!state) return "–";
  const mood = { Stable: "good", Empty: "faint", Dead: "faint" }[state] ?? "warn";
  return badge(mood, state.replace(/\B[A-Z]/g, " $&").toLowerCase());
}

const TOPIC = {
  name: text("Topic", (it) => [topicLink(it.name), it.leaderless > 0 && badge("bad", `${count(it.leaderless)} without a leader`)], "name"),
  partitions: field("Partitions", "partitions", count),
  retention: field("Kept for", "retention_s", keptFor),
  records: field("Records", "records", count),
  sealed: field("Sealed", "sealed_bytes", bytes),
  arriving: field("Records in", "records_per_s", perSecond),
  produced: field("Produced", "produced_per_s", rate),
  fetched: field("Fetched", "fetched_per_s", rate),
};

const GROUP = {
  name: text("Group", (it) => link(it.name, "group", it.name), "name"),
  state: text("State", (it) => stateBadge(it.state)),
  reads: text("Reads", ({ topics, topic_count }) => [
    topics.map((name, at) => [at > 0 && ", ", topicLink(name)]),
    topic_count > topics.length && ` and ${count(topic_count - topics.length)} more`,
  ]),
  coordinator: text("Coordinator", (it) => brokerLink(it.coordinator)),
  partitions: field("Partitions", "partitions", count),
  lag: number("Lag", (it) => `${it.is_partial || it.end === null ? "at least " : ""}${count(it.lag)}`, "lag"),
};

function readable({ name, value }) {
  const format = name.endsWith(".ms") ? (ms) => period(ms / 1000) : name.endsWith(".bytes") && bytes;
  return !format ? value : element("span", { title: value }, value < 0 || value > 9e18 ? "no limit" : format(+value));
}

const SETTING = [
  text("Setting", (it) => it.name),
  text("Value", readable),
  number("", (it) => !it.is_default && badge(it.has_effect ? "first" : "faint", it.has_effect ? "set" : "set, with no effect")),
];

async function topicList(options) {
  const { query, draw } = list("topics", options);
  return draw("Topics", "", Object.values(TOPIC), await ask("topics", query), "There are no topics yet.");
}

async function groupList({ status }, columns, among, options) {
  const { query, draw } = list("groups", { sort: "lag", ...options });
  const none = among.topic ? "No group has committed an offset here." : "There are no groups yet.";
  const note = status.shards.some((it) => it.leader === null) && "those of shards without a leader are missing";
  return draw("Consumer groups", note, columns, await ask("groups", { ...query, ...among }), none);
}

export async function partitionList(overview, among, options, note = "") {
  const { query, draw } = list("partitions", options);
  const columns = [
    text("Partition", partitionLink, "name"),
    text("Shard", (it) => shardLink(it.shard), "shard"),
    text("Leader", (it) => brokerLink(shardOf(overview, it.shard).leader)),
    text("Replicas", (it) => replicas(shardOf(overview, it.shard))),
    number("First offset", (it) => count(it.start)),
    number("Next offset", (it) => count(it.end)),
    TOPIC.records, TOPIC.sealed, TOPIC.arriving,
  ];
  return draw("Partitions", note, columns, await ask("partitions", { ...query, ...among }), "None.");
}

// For the cluster's view.
export async function busiest() {
  const few = (what, sort) => ask(what, { sort, rows: FEW });
  const [busy, behind] = await Promise.all([few("topics", "produced_per_s"), few("groups", "lag")]);
  const note = (order, { count: all }, ...path) => all > 0 && [order, link(`all ${count(all)} ›`, ...path)];
  return pair(
    panel("topics", "Topics", note("the busiest first", busy, "topics"),
      table([TOPIC.name, TOPIC.partitions, TOPIC.records, TOPIC.produced], busy.rows, "There are no topics yet.")),
    panel("groups", "Consumer groups", note("the furthest behind first", behind, "groups"),
      table([GROUP.name, GROUP.state, GROUP.lag], behind.rows, "There are no groups yet.")));
}

export function topics() {
  document.title = "Topics · Weir";
  return topicList({ rows: 50 });
}

export function groups(overview) {
  document.title = "Consumer groups · Weir";
  return groupList(overview, Object.values(GROUP), {}, { rows: 50 });
}

export async function search(overview) {
  const options = { search: here().query.get("for") ?? "", rows: 10 };
  const found = await Promise.all([topicList(options), groupList(overview, Object.values(GROUP), {}, options), partitionList(overview, {}, options)]);
  return [heading([], `Search for “${options.search}”`), found];
}

export async function topic(overview, name, index) {
  if (index !== undefined) return partition(overview, name, index);
  const [it, partitions, readers] = await Promise.all([
    ask("topic", { topic: name }),
    partitionList(overview, { topic: name }, { rows: 20 }),
    groupList(overview, [GROUP.name, GROUP.state, GROUP.partitions, GROUP.lag], { topic: name }, { rows: 10 }),
  ]);
  if (!it) return missing(`There is no topic called “${name}”.`);
  const flow = trace(`topic ${name}`, it);
  return [
    heading([link("Topics", "topics")], name, it.leaderless > 0 && badge("bad", `${plural(it.leaderless, "partition")} without a leader`)),
    panel("about", "", "", figures([
      ["partitions", count(it.partitions)], ["records", count(it.records)],
      ["sealed, before compression", bytes(it.sealed_bytes)], ["kept for", keptFor(it.retention_s)],
    ])),
    pair(
      panel("throughput", "Throughput", "", plot(flow, { produced_per_s: "produced", fetched_per_s: "fetched" }, rate, 1000)),
      panel("arriving", "Records", "", plot(flow, { records_per_s: "produced" }, perSecond, 10))),
    partitions,
    pair(readers, panel("settings", "Settings", "", table(SETTING, it.settings))),
  ];
}

async function partition(overview, name, index) {
  const none = () => missing(`There is no partition ${name}/${index}.`);
  if (!/^\d{1,9}$/.test(index)) return none();
  const among = { topic: name, partition: index };
  const [{ rows: [it] }, readers] = await Promise.all([
    ask("partitions", among),
    groupList(overview, [GROUP.name, GROUP.state, number("Committed offset", (row) => count(row.committed)), GROUP.lag], among),
  ]);
  if (!it) return none();
  const shard = shardOf(overview, it.shard);
  const move = overview.status.moves.find((move) => move.topic === name && move.partition === it.index);
  return [
    heading([link("Topics", "topics"), topicLink(name)], `partition ${index}`, shard.leader === null && badge("bad", "no leader")),
    panel("about", "", "", figures([
      ["first offset", count(it.start)], ["sealed up to", count(it.sealed_end)], ["next offset", count(it.end)],
      ["records", `${it.end === null ? "at least " : ""}${count(it.records)}`], ["sealed, before compression", bytes(it.sealed_bytes)],
    ])),
    pair(
      panel("arriving", "Records", "", plot(trace(`partition ${name}/${index}`, it), { records_per_s: "produced" }, perSecond, 10)),
      panel("place", "Where it is", "", facts([
        ["Shard", [shardLink(it.shard), move && [", moving to ", shardLink(move.to)]]],
        ["Leader", brokerLink(shard.leader)],
        ["Replicas", replicas(shard)],
        ["On the brokers alone", it.end === null ? "–" : plural(it.unsealed_records, "record")],
        ["In the bucket", plural(it.records - it.unsealed_records, "record")],
        ["To read its latest", element("code", "", `weir consume ${name} --partition ${index} --from=-10`)],
      ]))),
    readers,
  ];
}

export async function group(_, name = "") {
  const { query, draw } = list("offsets", { sort: "lag" });
  const it = await ask("group", { ...query, group: name });
  if (!it) return missing(`There is no group called “${name}”, or its coordinator does not answer.`);
  const host = (member) => member.host.replace(/^\//, "");
  const hasTwin = (member) => it.members.some((other) => other !== member && other.client_id === member.client_id && other.host === member.host);
  const owner = (member) => (member ? `${hasTwin(member) ? member.id : member.client_id} on ${host(member)}` : "–");
  const some = it.members.length < it.member_count ? `the first ${count(it.members.length)}` : "";
  return [
    heading([link("Consumer groups", "groups")], name, it.state && stateBadge(it.state)),
    pair(
      panel("lag", "Lag", "records still to be read", plot(trace(`group ${name}`, { lag: it.lag }), { lag: "now" }, roughly, 10)),
      panel("about", "About it", "", facts([
        ["Reads", GROUP.reads.cell(it)],
        ["Has committed for", plural(it.partitions, "partition")],
        ["Members", count(it.member_count)],
        ["Assignor", it.protocol || "–"],
        ["Coordinator", [brokerLink(it.coordinator), ", which leads ", shardLink(it.shard)]],
      ]))),
    panel("members", "Members", some, table([
      text("Client", (row) => row.client_id), text("Host", host), text("Member id", (row) => row.id),
      GROUP.partitions, GROUP.lag,
    ], it.members, it.member_count === null ? "Its coordinator does not answer." : "Nobody is in the group now.")),
    draw("Offsets", "", [
      text("Partition", partitionLink, "name"),
      text("Read by", (row) => owner(it.members[row.member])),
      number("Committed offset", (row) => count(row.committed)),
      number("Next offset", (row) => count(row.end)),
      GROUP.lag,
    ], it.offsets, "It has committed nothing."),
  ];
}
