// Draws lines over the last few minutes, under their latest values.

import { element, figures, shape } from "./parts.js";

export const LONGEST_SPAN = 300;
const COLOURS = ["first", "second", "third"];
// In seconds. No line is drawn across a longer wait, or across a point that has no value.
const LONGEST_GAP = 6;

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 3, 4, 6, 8, 10].find((step) => step * power >= value);
}

function stretches(points, key) {
  const all = [[]];
  for (const point of points) {
    if (point[key] == null || point.at - all.at(-1).at(-1)?.at > LONGEST_GAP) all.push([]);
    if (point[key] != null) all.at(-1).push(point);
  }
  return all.filter((stretch) => stretch.length > 1);
}

// Each of `points` has `at`, in seconds, and a value for each key of `labels`. The scale reaches `least`.
export function plot(points, labels, format, least) {
  const [keys, latest] = [Object.keys(labels), points.at(-1) ?? { at: 0 }];
  const span = [60, 120].find((it) => latest.at - (points[0] ?? latest).at <= it) ?? LONGEST_SPAN;
  const top = roundUp(Math.max(least, ...points.flatMap((point) => keys.map((key) => point[key] ?? 0))));
  const x = (point) => (1000 - ((latest.at - point.at) / span) * 1000).toFixed(1);

  const lines = keys.map((key, at) => stretches(points, key).flatMap((stretch) => {
    const path = stretch.map((point) => `${x(point)},${(100 - (point[key] / top) * 100).toFixed(1)}`).join(" ");
    const floor = `${x(stretch.at(-1))},100 ${x(stretch[0])},100`;
    return [
      shape("polygon", { class: COLOURS[at], points: `${path} ${floor}` }),
      shape("polyline", { class: COLOURS[at], points: path }),
    ];
  }));
  const grid = [0, 50, 100].map((y) => shape("line", { x1: 0, x2: 1000, y1: y, y2: y }));
  const marks = (className, texts) => element("div", className, ...texts.map((text) => element("span", "", text)));
  return [
    figures(keys.map((key, at) => [labels[key], format(latest[key]), COLOURS[at]])),
    element("div", "plot",
      marks("scale", [format(top), format(top / 2), "0"]),
      shape("svg", { viewBox: "0 0 1000 100", preserveAspectRatio: "none", "aria-hidden": true }, ...grid, ...lines.reverse().flat()),
      marks("times", [`${span / 60} min ago`, "now"])),
  ];
}
