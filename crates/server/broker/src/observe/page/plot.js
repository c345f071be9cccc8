// Draws lines over the last few minutes into an <svg>.

const LEFT = 62, TOP = 10, BOTTOM = 20;
export const LONGEST_SPAN = 300;

function shape(name, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", name);
  Object.entries(attributes).forEach(([key, value]) => element.setAttribute(key, value));
  element.textContent = text;
  return element;
}

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 3, 4, 6, 8, 10].find((step) => step * power >= value);
}

// Splits at every point that has no value, so that a line is never drawn across an outage.
function stretches(points, key) {
  const all = [[]];
  points.forEach((point) => (point[key] == null ? all.push([]) : all.at(-1).push(point)));
  return all.filter((stretch) => stretch.length > 1);
}

// Each of `points` has `at`, in seconds, and a value for the `key` of each of `lines`.
export function plot(svg, points, lines, format, least) {
  const { width, height } = svg.getBoundingClientRect();
  const now = points.at(-1)?.at ?? 0;
  const span = [60, 120, LONGEST_SPAN].find((it) => now - points[0]?.at <= it) ?? 60;
  const top = roundUp(Math.max(least, ...points.flatMap((it) => lines.map(({ key }) => it[key] ?? 0))));
  const x = (at) => width - ((now - at) / span) * (width - LEFT);
  const y = (value) => height - BOTTOM - (value / top) * (height - TOP - BOTTOM);

  const grid = [0, top / 2, top].flatMap((value) => [
    shape("line", { x1: LEFT, x2: width, y1: y(value), y2: y(value) }),
    shape("text", { x: LEFT - 8, y: y(value) + 4, "text-anchor": "end" }, value ? format(value) : "0"),
  ]);
  const times = [
    shape("text", { x: LEFT, y: height - 3 }, `${span / 60} min ago`),
    shape("text", { x: width, y: height - 3, "text-anchor": "end" }, "now"),
  ];
  const drawn = lines.toReversed().flatMap(({ key, colour }) =>
    stretches(points, key).flatMap((stretch) => {
      const path = stretch.map((point) => `${x(point.at)},${y(point[key])}`).join(" ");
      const floor = `${x(stretch.at(-1).at)},${y(0)} ${x(stretch[0].at)},${y(0)}`;
      return [
        shape("polygon", { class: colour, points: `${path} ${floor}` }),
        shape("polyline", { class: colour, points: path }),
      ];
    }),
  );
  svg.replaceChildren(...grid, ...times, ...drawn);
}
