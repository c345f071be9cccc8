// Brokers report totals. Rates are the differences between two looks, and plots remember them.

import { LONGEST_SPAN } from "./plot.js";
import { sum } from "./words.js";

export const MINUTE = 60;

// By broker: its totals over the last minute, oldest first.
const looks = new Map();
// By what is plotted.
const traces = new Map();
let boundsUs = [];

// Joins two trees of numbers. What one of them lacks counts as zero.
function combine(one, other, join) {
  if (typeof (one ?? other) !== "object") return join(one ?? 0, other ?? 0);
  const keys = Object.keys({ ...one, ...other });
  return Object.fromEntries(keys.map((key) => [key, combine(one?.[key], other?.[key], join)]));
}

const added = (trees) => trees.reduce((a, b) => combine(a, b, (x, y) => x + y), null);

export function remember({ totals, bounds_us }) {
  boundsUs = bounds_us;
  for (const id of looks.keys()) if (!totals.some((it) => it.broker === id)) looks.delete(id);
  for (const { broker, uptime, meters, clients, connections, sealing, cold } of totals) {
    // A broker that has restarted counts from zero again.
    const earlier = (looks.get(broker) ?? []).filter((it) => it.uptime < uptime && it.uptime > uptime - MINUTE);
    const counted = { meters, clients, connections, bucket: added([sealing, cold]) };
    looks.set(broker, [...earlier, { uptime, counted }]);
  }
}

// For each second, summed over one broker or all, and going back `span` seconds or else one look.
export function rates({ broker, span = 0 } = {}) {
  const asked = [...looks].filter(([id, all]) => all.length > 1 && (broker ?? id) === id);
  return added(asked.map(([, all]) => {
    const after = all.at(-1);
    const before = all.slice(0, -1).find((it) => it.uptime >= after.uptime - span) ?? all.at(-2);
    return combine(after.counted, before.counted, (a, b) => (a - b) / (after.uptime - before.uptime));
  }));
}

export const total = (counts) => sum(Object.values(counts ?? {}));

export function quantile(histogram, share) {
  let left = total(histogram?.counts) * share;
  for (const [at, count] of Object.values(histogram?.counts ?? {}).entries()) {
    if (count > 0 && left <= count) {
      const from = boundsUs[at - 1] ?? 0;
      return (from + (((boundsUs[at] ?? from) - from) * left) / count) / 1e6;
    }
    left -= count;
  }
  return null;
}

// The points of a plot, with `values` as the latest if there are any.
export function trace(name, values) {
  const at = performance.now() / 1000;
  for (const [other, points] of traces) if (points.at(-1).at < at - LONGEST_SPAN) traces.delete(other);
  const points = (traces.get(name) ?? []).filter((point) => point.at >= at - LONGEST_SPAN);
  if (!values) return points;
  traces.set(name, [...points.filter((point) => point.at < at - 0.3), { at, ...values }]);
  return traces.get(name);
}
