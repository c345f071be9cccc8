// What every view is made of. Names come from clients, so they only ever enter the page as text.

import { count, percent } from "./words.js";

export const SLOWED_FROM = 0.7;
const ROWS = 25;

function filled(made, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) if (value !== "" && value != null) made.setAttribute(name, value);
  made.append(...children.flat(Infinity).filter((child) => child != null && child !== false && child !== ""));
  return made;
}

// A string in place of `attributes` is the class.
export const element = (name, attributes, ...children) =>
  filled(document.createElement(name), typeof attributes === "string" ? { class: attributes } : attributes, children);
export const shape = (name, attributes, ...children) =>
  filled(document.createElementNS("http://www.w3.org/2000/svg", name), attributes, children);

// Changes only what differs, so that a selection, the focus and a click that has begun all survive.
export function patch(parent, wanted) {
  [...parent.childNodes].slice(wanted.length).forEach((extra) => extra.remove());
  wanted.forEach((node, at) => {
    const old = parent.childNodes[at];
    if (!old) return parent.append(node);
    if (old.nodeName !== node.nodeName || old.id !== node.id) return old.replaceWith(node);
    if (node.nodeType === Node.TEXT_NODE) return old.data === node.data || (old.data = node.data);
    for (const name of old.getAttributeNames()) if (!node.hasAttribute(name)) old.removeAttribute(name);
    for (const { name, value } of node.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
    if (node.nodeName === "INPUT" && old !== document.activeElement) old.value = node.value;
    patch(old, [...node.childNodes]);
  });
}

// All that the page shows follows from its address: `#/topic/scans?partitions.sort=records`.
export function here() {
  const [path, ...query] = location.hash.replace(/^#\/?/, "").split("?");
  const decoded = (part) => { try { return decodeURIComponent(part); } catch { return part; } };
  return { path: path.split("/").map(decoded), query: new URLSearchParams(query.join("?")) };
}

export const address = (...path) => `#/${path.map(encodeURIComponent).join("/")}`;

export function hereWith(changes) {
  const { path, query } = here();
  for (const [name, value] of Object.entries(changes)) value ? query.set(name, value) : query.delete(name);
  return `${address(...path)}${query.size ? "?" : ""}${query}`;
}

export async function ask(what, query = {}) {
  const given = new URLSearchParams(Object.entries(query).filter(([, value]) => value != null));
  try {
    const answer = await fetch(`page/${what}${given.size ? "?" : ""}${given}`, { signal: AbortSignal.timeout(5000) });
    return await answer.json();
  } catch (cause) {
    throw Object.assign(new Error(`no answer for ${what}`, { cause }), { isOutage: true });
  }
}

export const link = (text, ...path) => element("a", { href: address(...path), title: String(text).length > 30 ? text : "" }, text);
export const topicLink = (name) => link(name, "topic", name);
export const partitionLink = ({ topic, index }) => link(`${topic}/${index}`, "topic", topic, index);
export const shardLink = (id) => link(`shard ${id}`, "shard", id);
export const brokerLink = (id) => (id == null ? element("span", "bad", "none") : link(`broker ${id}`, "broker", id));
export const badge = (mood, text) => element("span", `badge ${mood}`, text);

export const panel = (id, title, note, ...body) =>
  element("section", { id }, title && element("h2", "", title, element("small", "", note)), body);
export const pair = (...panels) => element("div", "pair", panels);

// Each is a label, a value and perhaps a class.
export const figures = (all) => element("dl", "figures", all.filter(Boolean).map(([label, value, className = ""]) =>
  element("div", "", element("dt", "", label), element("dd", className, value))));
export const facts = (all) => element("dl", "facts", all.filter(Boolean).map(([label, value]) =>
  [element("dt", "", label), element("dd", "", value)]));

export function heading(trail, name, ...rest) {
  const steps = trail.map((step) => [step, element("span", "faint", " / ")]);
  document.title = `${name} · Weir`;
  return element("h1", "", steps, element("span", "name", name), rest);
}

// A column is its heading and a function from a row to its cell. Some have a key to sort by.
export const text = (title, cell, sort) => ({ title, cell, sort, className: "" });
export const number = (title, cell, sort) => ({ title, cell, sort, className: "number" });
export const field = (title, key, format) => number(title, (row) => format(row[key]), key);

export function table(columns, rows, ifEmpty, title = (column) => column.title) {
  if (rows.length === 0) return element("p", "empty", ifEmpty);
  const row = (kind, cell) => element("tr", "", columns.map((column) => element(kind, column.className, cell(column))));
  return element("div", "rows", element("table", "",
    element("thead", "", row("th", title)),
    element("tbody", "", rows.map((it) => row("td", (column) => column.cell(it))))));
}

// A table that the broker searches, sorts and cuts into pages. Its state is in the address, under its id.
export function list(id, { sort: usualSort = "name", rows = ROWS, search: fixedSearch } = {}) {
  const given = (name) => here().query.get(`${id}.${name}`);
  const changed = (changes) => hereWith(Object.fromEntries(Object.entries(changes).map(([name, to]) => [`${id}.${name}`, to])));
  const from = Math.min(Math.max(0, parseInt(given("from")) || 0), 1e9);
  const query = { search: fixedSearch ?? given("search"), sort: given("sort") ?? usualSort, reverse: !!given("reverse"), from, rows };

  function sorter({ title, sort }) {
    if (!sort) return title;
    const isChosen = sort === query.sort;
    const href = changed({ sort, reverse: isChosen && !query.reverse && "yes", from: 0 });
    const arrow = (sort === "name") === query.reverse ? " ↓" : " ↑";
    return element("a", { href, class: isChosen ? "chosen" : "" }, title, isChosen && arrow);
  }

  function draw(title, note, columns, { count: all, from, rows: shown }, ifEmpty) {
    const turn = (label, to, isThere) => element(isThere ? "a" : "span", { href: isThere ? changed({ from: to }) : "" }, label);
    const filter = element("input", {
      id: `${id}.search`, type: "search", value: query.search, placeholder: "Filter", "aria-label": `Filter ${id}`, autocomplete: "off",
    });
    return element("section", { id },
      element("h2", "", title, element("small", "", [count(all), note].filter(Boolean).join(" · ")), fixedSearch == null && filter),
      table(columns, shown, query.search ? "Nothing matches." : ifEmpty, sorter),
      all > rows && element("p", "pages",
        `${count(from + 1)} to ${count(from + shown.length)} of ${count(all)}`,
        turn("‹ previous", Math.max(0, from - rows), from > 0),
        turn("next ›", from + rows, from + rows < all)));
  }
  return { query, draw };
}

export function replicas(log) {
  return log.replicas.map((id) => {
    const [kind, state] = id === log.leader ? ["leads", "leads"]
      : log.survivors?.copies.some((copy) => copy.broker === id) ? ["warn", "waits for a majority"]
      : log.in_sync.includes(id) ? ["", "is in sync"] : ["bad", "is not in sync"];
    return element("a", { class: `replica ${kind}`, href: address("broker", id), title: `broker ${id} ${state}` }, id);
  });
}

// The notch is where producers begin to be slowed.
export function fullness({ fullness: share }) {
  const mood = share > 0.85 ? "bad" : share > SLOWED_FROM ? "warn" : "first";
  const notch = percent(SLOWED_FROM);
  return [
    shape("svg", { class: "bar", "aria-hidden": true },
      shape("rect", { y: 2, width: "100%", height: 8, rx: 4 }),
      shape("rect", { class: mood, y: 2, width: `${Math.min(share, 1) * 100}%`, height: 8, rx: 4 }),
      shape("line", { x1: notch, x2: notch, y1: 0, y2: 12 })),
    percent(share),
  ];
}

export const missing = (what) => [heading([], "Not found"), element("section", "", element("p", "empty", what))];
