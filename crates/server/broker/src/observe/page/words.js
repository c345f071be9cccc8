// Numbers and names, as people read them. Whatever is unknown is a dash.

const DASH = "–";
const known = (format) => (value) => (value == null ? DASH : format(value));
const short = (number) => String(+number.toPrecision(3));
const thousands = (names) => names.map((name, power) => [1000 ** power, name]);

function inUnits(value, units) {
  const [size, name] = units.findLast(([size]) => +value.toPrecision(3) >= size) ?? units[0];
  return `${short(value / size)}${name}`;
}

export const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
export const count = known((number) => Math.round(number).toLocaleString("en"));
export const roughly = known((number) => inUnits(+number.toFixed(2), thousands(["", "k", "M", "G", "T"])));
export const perSecond = known((number) => `${roughly(number)}/s`);
export const bytes = known((size) => inUnits(Math.round(size), thousands([" B", " kB", " MB", " GB", " TB", " PB"])));
export const rate = known((size) => `${bytes(size)}/s`);
export const latency = known((seconds) => inUnits(seconds, [[1e-3, " ms"], [1, " s"]]));
export const percent = known((share) => `${Math.round(share * 100)}%`);
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const sentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}.`;

export const period = known((seconds) => {
  const units = [[1, "s"], [60, "min"], [3600, "h"], [86400, "days"]];
  const [size, name] = units.findLast(([size]) => seconds >= 2 * size) ?? units[0];
  return `${count(seconds / size)} ${name}`;
});
