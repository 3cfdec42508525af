// An instant is a BigInt of nanoseconds since 1970, since a Number would round it. All is in UTC.

export const MS = 1_000_000n;
export const SECOND = 1000n * MS;
export const HOUR = 3600n * SECOND;
export const DAY = 24n * HOUR;

export const least = (a, b) => (a < b ? a : b);
export const greatest = (a, b) => (a > b ? a : b);
export const floorTo = (instant, step) => instant - (((instant % step) + step) % step);
export const fromMs = (ms) => BigInt(Math.round(ms * 1e6));
export const toMs = (nanoseconds) => Number(nanoseconds) / 1e6;

const UNITS = { ns: 1n, us: 1000n, µs: 1000n, ms: MS, s: SECOND, m: 60n * SECOND, min: 60n * SECOND, h: 3600n * SECOND, d: 86_400n * SECOND };

// How far the server's clock is ahead of the browser's, once it has said.
let serverAhead = 0n;
const browserNow = () => BigInt(Date.now()) * MS;

export function noteServerTime(instant) {
  serverAhead = instant - browserNow();
}

// As the commands read "now", "now-5s" or "now+1m30s".
function parseFromNow(text) {
  const [whole, sign, span = ""] = /^now(?:([+-])((?:\d{1,12}(?:\.\d{1,9})? ?[a-zµ]+)+))?$/.exec(text) ?? [];
  if (!whole) return null;
  let shift = 0n;
  for (const [, count, fraction = "", unit] of span.matchAll(/(\d+)(?:\.(\d+))? ?([a-zµ]+)/g)) {
    if (!Object.hasOwn(UNITS, unit)) return null;
    shift += BigInt(count + fraction) * UNITS[unit] / 10n ** BigInt(fraction.length);
  }
  return shift > 100n * 365n * UNITS.d ? null : browserNow() + serverAhead + (sign === "-" ? -shift : shift);
}

// A date and time, with any fraction and offset, or a time from now. A time of day is taken on the
// date of `near`. Gives null for anything else.
export function parseInstant(text, near = 0n) {
  if (text?.startsWith("now")) return parseFromNow(text);
  const parts = /^(?:(\d{4}-\d\d-\d\d)[T ])?(\d\d:\d\d)(?:(:\d\d)(?:\.(\d{1,9}))?)? ?(Z|[+-]\d\d:\d\d)?$/
    .exec(text ?? "");
  if (!parts) return null;
  const [, date = formatInstant(near).slice(0, 10), minute, second = ":00", fraction = "", zone = "Z"] = parts;
  const ms = Date.parse(`${date}T${minute}${second}${zone}`);
  const realDate = !Number.isNaN(ms) && new Date(date).toISOString().startsWith(date);
  return realDate ? BigInt(ms) * MS + BigInt(fraction.padEnd(9, "0")) : null;
}

export function formatInstant(instant) {
  const whole = floorTo(instant, SECOND);
  const fraction = `${instant - whole}`.padStart(9, "0");
  return `${new Date(Number(whole / MS)).toISOString().slice(0, 19)}.${fraction}Z`;
}

// The same, without the zeros that say nothing.
export const showInstant = (instant) =>
  formatInstant(instant).replace("T", " ").replace(/(\.000000000|(000)*)Z$/, "");

// The server's messages give some instants as "@" and nanoseconds, and long spans in milliseconds.
export const readable = (message) => message
  .replace(/(?<=^|\s)@(-?\d{1,19})\b/g, (_, nanoseconds) => showInstant(BigInt(nanoseconds)))
  .replace(/\b\d{4}-\d\d-\d\dT[\d:.]+Z/g, (text) => (parseInstant(text) === null ? text : showInstant(parseInstant(text))))
  .replace(/\b(\d{4,}(?:\.\d+)?) ms\b/g, (_, ms) => describe(Number(ms)));

export function describe(ms) {
  const units = [[86_400_000, "d"], [3_600_000, "h"], [60_000, "min"], [1000, "s"], [1, "ms"]];
  const [size, unit] = units.find(([each]) => Math.abs(ms) >= each) ?? [0.001, "µs"];
  return ms === 0 ? "0" : `${Number((ms / size).toPrecision(3))} ${unit}`;
}

const TICK_STEPS = [
  ...[0n, 1n, 2n, 3n, 4n, 5n, 6n, 7n, 8n].flatMap((power) => [1n, 2n, 5n].map((n) => n * 10n ** power)),
  ...[1n, 2n, 5n, 10n, 15n, 30n, 60n, 120n, 300n, 600n, 900n, 1800n].map((n) => n * SECOND),
  ...[1n, 2n, 3n, 6n, 12n].map((n) => n * 3600n * SECOND),
  ...[1n, 2n, 7n, 14n, 30n, 90n, 365n, 3650n, 36_500n].map((n) => n * DAY),
];

// The round step that cuts `length` into at most `most` parts.
export const roundStep = (length, most) =>
  TICK_STEPS.find((step) => step * BigInt(Math.max(most, 1)) >= length) ?? TICK_STEPS.at(-1);

// Round instants between two others, each with a label as exact as its neighbours need.
export function ticksBetween(from, to, most) {
  const step = roundStep(to - from, most);
  const decimals = 10 - `${step}`.length;
  const [start, end] = step >= DAY ? [0, 10] : to - from >= DAY ? [5, 16]
    : [11, step >= 60n * SECOND ? 16 : decimals > 0 ? 20 + decimals : 19];
  const ticks = [];
  for (let at = floorTo(from - 1n, step) + step; at <= to; at += step) {
    ticks.push({ at, label: formatInstant(at).slice(start, end).replace("T", " ") });
  }
  return ticks;
}
