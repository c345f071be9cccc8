// The status page: asks for an overview every second, and draws the view that its address names.

import { broker, bucket, cluster, shard, traceBrokers } from "./cluster.js";
import { SLOWED_FROM, address, ask, element, here, hereWith, link, missing, patch } from "./parts.js";
import { remember } from "./rates.js";
import { group, groups, search, topic, topics } from "./records.js";
import { users } from "./users.js";
import { count, plural, sentence } from "./words.js";

const VIEWS = new Map(Object.entries({ "": cluster, broker, shard, bucket, topics, topic, groups, group, users, search }));
const TAB_OF = { broker: "", shard: "", topic: "topics", group: "groups" };

const find = (selector) => document.querySelector(selector);
const fill = (selector, ...children) => patch(find(selector), [...element("div", "", children).childNodes]);

let overview = null;
// Only the latest drawing may finish, or a slow answer would bring back a view that has been left.
let drawings = 0;

function say(mood, headline, detail, notes = []) {
  find("#verdict").className = mood;
  const items = notes.map((note) => element("li", "", sentence(note).split("`").map((part, at) => (at % 2 ? element("code", "", part) : part))));
  const more = here().path[0] === "" ? element("ul", "", items) : notes.length > 0 && link(`${plural(notes.length, "note")} ›`, "");
  fill("#verdict", element("strong", "", headline), element("span", "", detail), more);
}

function drawVerdict({ status, totals, slowdowns }) {
  const unheard = status.brokers.filter((it) => it.up && !totals.some(({ broker }) => broker === it.id));
  const names = unheard.map((it) => `broker ${it.id} at ${it.admin}`).join(", ");
  const notes = [...status.summary, ...status.changes, ...slowdowns.map((it) => it.words), ...(names ? [`figures are missing here, since there was no answer from ${names}`] : [])];
  const thin = status.shards.filter((log) => log.in_sync.length < log.replicas.length).length;
  const replicas = thin ? `${plural(thin, "shard")} ${thin === 1 ? "is" : "are"} short of a replica.` : "";

  if (!status.caught_up || [status.catalog, ...status.shards].some((log) => log.leader === null)) {
    say("bad", "Some requests are being refused.", "", notes);
  } else if (status.shards.some((log) => log.fullness > SLOWED_FROM)) {
    say("bad", "Producers are being held back.", "A log is filling faster than it is sealed.", notes);
  } else if (status.troubles.length || thin) {
    say("warn", "Needs attention.", `Every shard has a leader. ${replicas}`, notes);
  } else if (!status.brokers.some((it) => it.reaches_bucket)) {
    say("warn", "Needs attention.", "No broker reaches the bucket, so nothing can be sealed.", notes);
  } else if (slowdowns.some((it) => it.is_flood)) {
    say("warn", "Heavy users are being slowed.", "They send more than the cluster takes. Nothing has failed.", notes);
  } else {
    say("good", "All is well.", "Every shard has a leader, and all its replicas are in sync.", notes);
  }
}

function drawFrame(name) {
  const tab = (to, title, number) => element("a", { href: address(to), "aria-current": (TAB_OF[name] ?? name) === to ? "page" : "" },
    title, number != null && element("small", "", count(number)));
  fill("#tabs", tab("", "Cluster"), tab("topics", "Topics", overview.topic_count), tab("groups", "Groups", overview.group_count), tab("users", "Users"), tab("bucket", "Bucket"));
  fill("#source", `Weir ${overview.version} · ${plural(overview.partition_count, "partition")} · as broker ${overview.me} sees it`);
  if (find("#search") !== document.activeElement) find("#search").value = here().query.get("for") ?? "";
}

function showOutage() {
  document.body.classList.add("stale");
  say("bad", "This broker does not answer.", "What is shown is out of date. Every broker serves this page.");
}

async function drawView() {
  if (!overview) return;
  const [drawing, [name, ...names]] = [++drawings, here().path];
  drawFrame(name);
  if (!document.body.classList.contains("stale")) drawVerdict(overview);
  const view = await (VIEWS.get(name) ?? (() => missing("The page has no such view.")))(overview, ...names);
  if (drawing === drawings) fill("main", view);
}

// Anything but a failed request is a bug, which should be seen as one.
function unlessOutage(error) {
  if (!error.isOutage) reportError(error);
  showOutage();
}

async function look() {
  overview = await ask("overview");
  remember(overview);
  traceBrokers(overview);
  document.body.classList.remove("stale");
  await drawView();
}

addEventListener("hashchange", ({ oldURL, newURL }) => {
  if (oldURL.split("?")[0] !== newURL.split("?")[0]) scrollTo(0, 0);
  drawView().catch(unlessOutage);
});

// Typing changes the address, but is one step back however long it is.
addEventListener("input", ({ target: { id, value } }) => {
  if (id !== "search") location.replace(hereWith({ [id]: value, [id.replace(/search$/, "from")]: 0 }));
  else location[here().path[0] === "search" ? "replace" : "assign"](`#/search?${new URLSearchParams({ for: value })}`);
});

addEventListener("keydown", (event) => {
  if (event.key === "/" && event.target.nodeName !== "INPUT") {
    event.preventDefault();
    find("#search").select();
  }
});

for (;;) {
  // A tab that nobody sees costs the brokers nothing.
  if (!document.hidden) await look().catch(unlessOutage);
  await new Promise((wake) => setTimeout(wake, 1000));
}
