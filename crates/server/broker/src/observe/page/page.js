// The status page: asks for an overview every second, and draws it all again.
//
// Brokers report totals, and rates are the differences between two looks. Names come from clients,
// so they only ever enter the page as text.

import { LONGEST_SPAN, plot } from "./plot.js";

const THROUGHPUT = [
  { key: "produced", label: "produced", colour: "first" },
  { key: "tail", label: "read from the log", colour: "second" },
  { key: "cold", label: "read from the bucket", colour: "third" },
];
const LATENCY = [
  { key: "p99", label: "p99", colour: "first" },
  { key: "p50", label: "median", colour: "second" },
  { key: "disk", label: "log write p99", colour: "third" },
];

const SLOWED_FROM = 0.7;

const points = [];
// By broker: its latest totals, and the rates that led up to them.
const seen = new Map();

const byId = (id) => document.getElementById(id);
const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
const short = (number) => String(+number.toPrecision(3));
const plural = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
const sentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}.`;

function inUnits(value, units) {
  const [size, name] = units.findLast(([size]) => value >= size) ?? units[0];
  return `${short(value / size)} ${name}`;
}
const bytes = (count) => inUnits(Math.round(count), [[1, "B"], [1e3, "kB"], [1e6, "MB"], [1e9, "GB"]]);
const rate = (count) => `${bytes(count)}/s`;
const latency = (seconds) => inUnits(seconds, [[1e-3, "ms"], [1, "s"]]);

function period(seconds) {
  const units = [[1, "s"], [60, "min"], [3600, "h"], [86400, "days"]];
  const [size, name] = units.findLast(([size]) => seconds >= 2 * size) ?? units[0];
  return `${Math.round(seconds / size).toLocaleString("en")} ${name}`;
}

function element(name, className, ...children) {
  const made = Object.assign(document.createElement(name), { className });
  made.append(...children);
  return made;
}

// The columns from `firstNumber` on are set to the right.
function table(id, firstNumber, headings, rows) {
  const row = (kind) => (cells) =>
    element("tr", "", ...cells.map((cell, at) => element(kind, at < firstNumber ? "" : "number", cell)));
  byId(id).replaceChildren(row("th")(headings), ...rows.map(row("td")));
}

function ratesBetween(before, after) {
  const seconds = after.uptime - before.uptime;
  const change = (read) => (read(after) - read(before)) / seconds;
  const counts = (name) => after.meters[name].counts.map((_, at) => change((it) => it.meters[name].counts[at]));
  return {
    produced: change((it) => it.meters.produced_bytes),
    tail: change((it) => it.meters.tail_bytes),
    cold: change((it) => it.cold_bytes),
    ack: counts("ack"),
    writes: counts("log_write"),
  };
}

function quantile(histograms, bounds, share) {
  const counts = histograms[0]?.map((_, at) => sum(histograms.map((it) => it[at]))) ?? [];
  let left = sum(counts) * share;
  for (const [at, count] of counts.entries()) {
    if (count > 0 && left <= count) {
      const from = bounds[at - 1] ?? 0;
      return (from + (((bounds[at] ?? from) - from) * left) / count) / 1e6;
    }
    left -= count;
  }
  return null;
}

function remember({ totals, bounds_us }) {
  for (const after of totals) {
    const before = seen.get(after.broker)?.totals;
    if (after.uptime === before?.uptime) continue;
    const isSameProcess = after.uptime > before?.uptime;
    seen.set(after.broker, { totals: after, rates: isSameProcess ? ratesBetween(before, after) : null });
  }
  for (const id of seen.keys()) if (!totals.some((it) => it.broker === id)) seen.delete(id);

  const rates = [...seen.values()].flatMap((it) => it.rates ?? []);
  const of = (key) => rates.map((it) => it[key]);
  if (rates.length === 0) return addPoint({});
  addPoint({
    produced: sum(of("produced")),
    tail: sum(of("tail")),
    cold: sum(of("cold")),
    p50: quantile(of("ack"), bounds_us, 0.5),
    p99: quantile(of("ack"), bounds_us, 0.99),
    disk: quantile(of("writes"), bounds_us, 0.99),
  });
}

function addPoint(values) {
  const at = performance.now() / 1000;
  points.push({ at, ...values });
  while (points[0].at < at - LONGEST_SPAN) points.shift();
}

function drawPlot(id, lines, format, least) {
  const figure = ({ key, label, colour }) => {
    const value = points.at(-1)[key];
    return element("div", "", element("dt", "", label), element("dd", colour, value == null ? "–" : format(value)));
  };
  byId(`${id}-now`).replaceChildren(...lines.map(figure));
  plot(byId(id), points, lines, format, least);
}

function say(mood, headline, detail, list = []) {
  byId("verdict").className = mood;
  const items = list.map((text) => element("li", "", sentence(text)));
  byId("verdict").replaceChildren(element("strong", "", headline), element("span", "", detail), element("ul", "", ...items));
}

function drawVerdict({ status, totals }) {
  const logs = [status.catalog, ...status.shards];
  const unheard = status.brokers
    .filter((broker) => broker.up && !totals.some((it) => it.broker === broker.id))
    .map((broker) => `broker ${broker.id} did not answer at ${broker.admin}, so its figures are missing here`);
  const notes = [...status.troubles, ...status.changes, ...unheard];
  const thin = status.shards.filter((log) => log.in_sync.length < log.replicas.length).length;
  const replicas = thin ? `${plural(thin, "shard")} ${thin === 1 ? "is" : "are"} short of a replica.` : "";

  if (!status.caught_up || logs.some((log) => log.leader === null)) {
    say("bad", "Some requests are being refused.", "", notes);
  } else if (status.shards.some((log) => log.fullness > SLOWED_FROM)) {
    say("bad", "Producers are being held back.", "A log is filling faster than it is sealed.", notes);
  } else if (status.troubles.length || thin) {
    say("warn", "Needs attention.", `Every shard has a leader. ${replicas}`, notes);
  } else {
    say("good", "All is well.", "Every shard has a leader, and all its replicas are in sync.", notes);
  }
}

function drawBrokers({ status }) {
  const card = (broker) => {
    const [mood, state] = !broker.up ? ["bad", "down"]
      : !broker.ready ? ["warn", "not ready"]
      : broker.draining ? ["warn", "draining"] : ["good", "up"];
    const leads = status.shards.filter((shard) => shard.leader === broker.id).length;
    const rates = seen.get(broker.id)?.rates;
    const work = [`leads ${plural(leads, "shard")}`, rates && `${rate(rates.produced)} in`];
    return element("div", broker.up ? "broker" : "broker down",
      element("h3", "", `Broker ${broker.id}`, element("span", mood, `● ${state}`)),
      element("p", "faint", [broker.kafka, broker.rack, broker.version].filter(Boolean).join(" · ")),
      element("p", "", broker.up ? work.filter(Boolean).join(" · ") : "not heard from"));
  };
  byId("brokers").replaceChildren(...status.brokers.map(card));
}

function replicasOf(log) {
  const chip = (id) => {
    const [kind, title] = id === log.leader ? ["leads", "leader"]
      : log.in_sync.includes(id) ? ["", "in sync"] : ["bad", "not in sync"];
    return Object.assign(element("span", `replica ${kind}`, id), { title });
  };
  return element("span", "", ...log.replicas.map(chip));
}

function fullnessOf({ fullness }) {
  const filled = element("i", fullness > 0.85 ? "bad" : fullness > SLOWED_FROM ? "warn" : "first");
  filled.style.width = `${Math.min(fullness, 1) * 100}%`;
  return element("span", "", element("span", "bar", filled), `${Math.round(fullness * 100)}%`);
}

function drawShards({ status, full_in }) {
  const row = (name, log) => [
    name,
    log.leader === null ? element("span", "bad", "none") : `broker ${log.leader}`,
    replicasOf(log),
    fullnessOf(log),
    log.unsealed_bytes ? bytes(log.unsealed_bytes) : "–",
    log.unsealed_bytes ? period(log.unsealed_ms / 1000) : "–",
    log.id in full_in ? period(full_in[log.id]) : "–",
    ...[log.log_ratio, log.bucket_ratio].map((ratio) => (ratio ? `${Math.round(ratio * 100)}%` : "–")),
  ];
  const headings = ["Shard", "Leader", "Replicas", "Log used", "Unsealed", "Oldest", "Full in, if sealing stops", "Size in log", "In bucket"];
  table("shards", 4, headings, [...status.shards.map((it) => row(it.id, it)), row("catalog", status.catalog)]);
}

function drawLists({ topics, topic_count, groups, group_count }) {
  const counted = (rows, all, order) => (rows.length < all ? `${rows.length} of ${all}, ${order}` : all ? `${all}, ${order}` : "none yet");
  byId("topic-count").textContent = counted(topics, topic_count, "the largest first");
  byId("group-count").textContent = counted(groups, group_count, "the furthest behind first");
  table("topics", 1, ["Topic", "Partitions", "Kept for", "Records"], topics.map((it) =>
    [it.name, it.partitions, it.retention_s === null ? "ever" : period(it.retention_s), it.records.toLocaleString("en")]));
  table("groups", 2, ["Group", "Reads", "Lag"], groups.map((it) =>
    [it.group, it.topics.length > 1 ? plural(it.topics.length, "topic") : it.topics.join(), it.lag.toLocaleString("en")]));
}

function draw(overview) {
  const { status, me, version } = overview;
  const up = status.brokers.filter((broker) => broker.up).length;
  byId("summary").textContent = `${up} of ${plural(status.brokers.length, "broker")} up · ${plural(status.shards.length, "shard")}`;
  byId("source").textContent = `${version} · as broker ${me} sees it`;
  remember(overview);
  drawVerdict(overview);
  drawPlot("throughput", THROUGHPUT, rate, 1000);
  drawPlot("latency", LATENCY, latency, 0.001);
  drawBrokers(overview);
  drawShards(overview);
  drawLists(overview);
}

async function fetchOverview() {
  const answer = await fetch("page/overview", { signal: AbortSignal.timeout(5000) });
  return answer.json();
}

for (;;) {
  // A tab that nobody sees costs the brokers nothing.
  if (document.hidden) {
    addPoint({});
  } else {
    const overview = await fetchOverview().catch(() => null);
    document.body.classList.toggle("stale", !overview);
    if (overview) {
      draw(overview);
    } else {
      addPoint({});
      say("bad", "This broker does not answer.", "What is shown is out of date. Every broker serves this page.");
    }
  }
  await new Promise((wake) => setTimeout(wake, 1000));
}
