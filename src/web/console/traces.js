// Reads what the plots need. A sensor with few records in the window is drawn from those, and any
// other from a summary. Either way a line stops at a gap, and bad data is never a point on it.
//
// A sensor's `samples` are, by time: {at, until, values, bad, late}. A window of a summary lasts from
// `at` to `until`, and its values have a `low` and a `high`. A sample with no `values` is a break.
// Numbers are for drawing, and `digits` are the server's own: a record's value, or the low and high.

import { isNumeric, literally } from "./chooser.js";
import { definitionsFor } from "./derived.js";
import { isBad, markGoodValues } from "./quality.js";
import { readEach } from "./readable.js";
import { keepDigits, readObject, readRows } from "./server.js";
import { greatest, least, parseInstant } from "./time.js";

const RECORDS_MAX = 2500; // For each sensor. Twice the windows, so that none is empty by chance.
const WINDOWS_MAX = 600;
const WINDOWS_MIN = 100;
const PART_WINDOWS_MIN = 20;
const CELLS_MAX = 40_000;
const GAPS_MAX = 2000;

// As for a stale record: the next is overdue by half a period.
const OVERDUE_PERIODS = 1.5;

function groupBy(rows, key) {
  const groups = new Map();
  for (const row of rows) groups.get(row[key])?.push(row) ?? groups.set(row[key], [row]);
  return groups;
}

const finite = (value) => (Number.isFinite(Number(value ?? NaN)) ? Number(value) : null);

const keepExtremes = (key, ...given) => (key === "min" || key === "max" ? keepDigits(key, ...given) : given[0]);

// In nanoseconds; or null for a sensor that reports only when something happens.
function periodOf(sensor, stamps) {
  if (sensor.rate > 0) return 1e9 / sensor.rate;
  const steps = stamps.slice(1).map((at, index) => Number(at - stamps[index])).sort((a, b) => a - b);
  const [low, middle, high] = [0.25, 0.5, 0.75].map((share) => steps[Math.floor(share * steps.length)]);
  return steps.length >= 4 && middle > 0 && high - low < middle / 2 ? middle : null;
}

function fromRecords(sensor, records, gaps, end) {
  const stamps = records.map(({ stamp }) => parseInstant(stamp));
  const period = periodOf(sensor, stamps);
  const states = sensor.channels.filter(({ type }) => type === "bool").map(({ name }) => name);
  const samples = [];
  records.forEach(({ values, flags, good }, index) => {
    const [at, next] = [stamps[index], stamps[index + 1] ?? end];
    const bad = isBad({ flags });
    const entries = Object.entries(values).filter(([name]) => !bad || good.has(name)).map(([name, value]) => [name, { value: finite(value), digits: [typeof value === "boolean" ? Number(value) : value] }]);
    const sample = { at, values: new Map(entries), bad, late: flags.includes("late"), record: true };
    samples.push(sample);
    const overdue = period !== null && Number(next - at) > OVERDUE_PERIODS * period;
    if (sensor.rate > 0) {
      if (overdue) samples.push({ at: at + BigInt(Math.round(period)) });
      return;
    }
    if (period !== null && !overdue && index + 1 < stamps.length) return;
    // Its state lasts until its next record, unless its gateway was away. A period that is only
    // guessed may end the line of a quantity, but says nothing of a boolean.
    const lasting = new Map(entries.filter(([name]) => period === null || states.includes(name)));
    const away = gaps.find(({ from, to }) => to > at && from < next);
    const lasts = least(away?.from ?? next, next) - 2n;
    if (lasts > at) samples.push({ ...sample, at: lasts, values: lasting, bad: false, record: false });
    if (away && lasts + 1n > at) samples.push({ at: lasts + 1n });
  });
  return { samples, period, irregular: period === null };
}

function fromWindows(cells, finalCells) {
  const totalOf = (window = []) => window.reduce((sum, { count, bad }) => sum + count + bad, 0);
  const finals = finalCells && groupBy(finalCells, "from");
  const samples = [];
  for (const [from, window] of groupBy(cells, "from")) {
    const [at, until] = [parseInstant(from), parseInstant(window[0].to)];
    if (samples.length && samples.at(-1).until < at) samples.push({ at: samples.at(-1).until + 1n });
    const entries = window.map(({ channel, min, mean, max }) =>
      [channel, { value: finite(mean), low: finite(min), high: finite(max), digits: [min, max] }]);
    const late = finals !== null && totalOf(window) > totalOf(finals.get(from));
    samples.push({ at, until, values: new Map(entries), bad: window.some(({ bad }) => bad > 0), late });
  }
  return { samples, window: samples.length ? samples[0].until - samples[0].at : null };
}

// `read` has what all reads share, and `late` what makes one take in late records. `share` is the
// part's share of the plot's width.
async function readPart({ read, late }, { t0, t1 }, share, plotted, chosen, signal) {
  const wanted = (channel) => isNumeric(channel) && (chosen?.includes(channel.name) ?? true);
  const sensors = plotted.map((sensor) => ({ ...sensor, channels: sensor.channels.filter(wanted) }))
    .filter(({ channels }) => channels.length > 0);
  const namesOf = (some) => some.map(({ name }) => name);
  // A read is refused if it names a channel that none of its sensors has.
  const choiceOf = (some) => ({
    sensors: namesOf(some),
    derive: definitionsFor(some),
    channels: chosen && [...new Set(some.flatMap((sensor) => namesOf(sensor.channels)))].map(literally),
  });
  let lacksLate = false;
  let inDoubt = false;
  const rowsOf = async (page, some, more) => {
    const revive = page === "range" ? keepDigits : keepExtremes;
    const rows = some.length ? await readRows(page, { ...read, t0, t1, ...choiceOf(some), ...more }, signal, { revive }) : [];
    lacksLate ||= !late.with_late && rows.lacksLate;
    inDoubt ||= rows.inDoubt;
    return groupBy(rows, "sensor");
  };
  if (sensors.length === 0) return { sensors, gaps: [] };

  const [totals, gapRows] = await Promise.all([rowsOf("summary", sensors, late),
    readRows("gaps", { ...read, t0, t1, sensors: namesOf(sensors) }, signal, { most: GAPS_MAX })
      .catch(({ message }) => Object.assign([], { failure: message }))]);
  const isDense = ({ name }) => totals.get(name)?.some(({ count, bad }) => count + bad > RECORDS_MAX);
  const [dense, sparse] = [sensors.filter(isDense), sensors.filter((each) => !isDense(each))];
  const traces = dense.reduce((sum, sensor) => sum + sensor.channels.length, 0);
  const pointsInAll = Math.max(WINDOWS_MIN, Math.min(WINDOWS_MAX, Math.floor(CELLS_MAX / traces)));
  const points = Math.max(PART_WINDOWS_MIN, Math.ceil(share * pointsInAll));
  const [cells, finalCells, records, before] = await Promise.all([
    rowsOf("summary", dense, { points, ...late }),
    late.with_late ? rowsOf("summary", dense, { points }) : null,
    rowsOf("range", sparse, late),
    sparse.length ? readObject("at", { ...read, ...late, t: t0, ...choiceOf(sparse) }, signal, keepDigits) : null,
  ]);

  const gaps = gapRows.map(({ sensor, from, to }) => ({ sensor, from: parseInstant(from), to: parseInstant(to) }));
  for (const sensor of sensors) {
    const { name } = sensor;
    const own = (rows) => rows.filter((each) => each.sensor === name);
    const shown = isDense(sensor) ? [] : [...own(before.records), ...(records.get(name) ?? [])];
    await markGoodValues(sensor, shown, async (choice) => {
      const query = { ...read, ...late, sensors: name, ...choice };
      const first = own(before.records).length ? await readObject("at", { ...query, t: t0 }, signal) : { records: [] };
      return [...first.records, ...await readRows("range", { ...query, t0, t1 }, signal)];
    });
    const units = totals.get(name) ?? [];
    sensor.channels = sensor.channels.map((channel) =>
      ({ ...channel, unit: units.find((cell) => cell.channel === channel.name)?.unit ?? channel.unit }));
    Object.assign(sensor, isDense(sensor)
      ? fromWindows(cells.get(name) ?? [], finalCells && (finalCells.get(name) ?? []))
      : fromRecords(sensor, shown, own(gaps), t1));
  }
  const unshaded = gapRows.more ? "there are more gaps than are shaded" : gapRows.failure && `gaps are not shaded: ${gapRows.failure}`;
  const query = { ...read, ...late, t0, t1, ...choiceOf(sensors) };
  return { sensors, gaps, unshaded, lacksLate, inDoubt, query, points };
}

// Nothing is drawn outside a part. What the sensor showed at the part's start is moved there.
function samplesWithin(samples, { t0, t1 }) {
  const before = samples.findLast(({ at, until = at }) => until <= t0);
  const within = samples.filter(({ at, until = at }) => until > t0 && at <= t1);
  return [...(before?.values ? [{ ...before, at: t0, bad: false, record: false }] : []), ...within, { at: t1 + 1n }];
}

// One sensor, from what each part has of it.
function joined(pieces, parts) {
  const drawn = pieces.filter(({ samples }) => samples.some(({ values }) => values));
  return {
    ...(drawn[0] ?? pieces[0]),
    samples: pieces.flatMap(({ samples }, index) => samplesWithin(samples, parts[index])),
    window: drawn.map(({ window }) => window ?? 0n).reduce(greatest, 0n),
    irregular: drawn.some(({ irregular }) => irregular),
  };
}

// Reads each part of the scene. There is a `query` for all that is drawn only if there is one part.
export async function readTraces(scene, plotted, chosen, signal) {
  const { from, to } = scene;
  const shareOf = ({ t0, t1 }) => (scene.parts.length === 1 ? 1 : Number(t1 - t0) / Number(to - from));
  const { parts, answers, leftOut } = await readEach(scene.parts, (part) => readPart(scene, part, shareOf(part), plotted, chosen, signal));
  if (scene.parts.length === 1 && parts[0].t0 === from) return { ...answers[0], parts };
  const any = (name) => answers.map((answer) => answer[name]).find(Boolean);
  return {
    ...(parts.length === 1 && answers[0]),
    parts, leftOut,
    sensors: answers[0].sensors.map((_, nth) => joined(answers.map(({ sensors }) => sensors[nth]), parts)),
    gaps: answers.flatMap(({ gaps }) => gaps),
    unshaded: any("unshaded"), lacksLate: any("lacksLate"), inDoubt: any("inDoubt"),
  };
}

// The sample that a sensor shows near an instant, if it has one within its period or `reach`.
export function sampleNear({ samples, period, irregular }, at, reach) {
  const next = samples.findIndex((sample) => sample.at >= at);
  const [before, after] = next < 0 ? [samples.at(-1)] : [samples[next - 1], samples[next]];
  if (before?.until >= at) return before;
  const distance = (sample) => Math.abs(Number(sample.at - at));
  const [nearest] = [before, after].filter((sample) => sample?.record).sort((a, b) => distance(a) - distance(b));
  if (nearest && distance(nearest) <= Math.max(Number(reach), (period ?? 0) * OVERDUE_PERIODS / 2)) return nearest;
  if (irregular) return before?.values && after ? before : null;
  return after?.record === false ? after : null;
}
