// One plot: the traces that share a unit, or the lanes of the booleans. Its x is in milliseconds
// from an origin, since an instant does not fit a Number.

import { html, span, swatch, themed } from "./page.js";
import { fromMs, ticksBetween, toMs } from "./time.js";

// Null in a program that was built without it.
export const uPlot = await import("./uplot.js").then((module) => module.default, () => null);

const AXIS_WIDTH = 76;
const DIGIT_WIDTH = 7;
const TICK_WIDTH = 130;
const LANE_HEIGHT = 26;
const LANE_SWING = 0.4;
const DOT_SPACING = 14;
const EXPAND_NULLS = 2; // Makes `uPlot.join` widen a break to the samples on either side.

// Each trace is four series.
const [LINE, LATE, LOW, HIGH] = [0, 1, 2, 3];
const ROLES = [LINE, LATE, LOW, HIGH];

export const axis = (options) => ({
  stroke: themed("faint"), font: "11px system-ui, sans-serif", gap: 3,
  grid: { stroke: themed("grid"), width: 1 }, ticks: { stroke: themed("grid"), width: 1, size: 4 }, ...options,
});

// Seven digits, or as many as keep its units and three decimals.
export function showNumber(value) {
  const whole = Math.ceil(Math.log10(Math.abs(value) + 1));
  return `${Number(value.toPrecision(Math.min(17, Math.max(7, whole + 3))))}`;
}

// A tick is round, so this drops only the error of adding up its steps.
const showTick = (value) => `${Number(value.toPrecision(Math.abs(value) < 1e14 ? 15 : 17))}`;

const axisWidth = (_, labels) => Math.max(AXIS_WIDTH, ...(labels ?? []).map(({ length }) => 12 + DIGIT_WIDTH * length));

export class Plot {
  // `shared` has the window (`origin`, `from`, `to`), the picture's `at`, the `parts` that were
  // read, those left `unread`, and the `gaps`. A trace is {sensor, channel, label, colour}.
  constructor({ title, lanes, traces }, shared, onPointer) {
    Object.assign(this, { title, lanes, traces, shared });
    const legend = lanes ? [] : traces.map(({ label, colour }) => span("trace", swatch(colour), label));
    this.element = html("figure", {}, html("figcaption", {}, html("b", {}, title), ...legend));
    const xOf = (at) => toMs(at - shared.origin);
    const ticks = (chart) => ticksBetween(shared.from, shared.to, Math.floor(chart.width / TICK_WIDTH));
    this.chart = new uPlot({
      width: 600, height: 100, padding: [6, 40, 0, 0], legend: { show: false },
      cursor: { y: false, points: { show: false }, drag: { x: false, y: false }, sync: { key: "plots" }, bind: { dblclick: () => null } },
      scales: {
        x: { time: false, range: () => [xOf(shared.from), xOf(shared.to)] },
        y: { range: (_, low, high) => (lanes ? [0, traces.length] : paddedRange(low, high)) },
      },
      axes: [
        axis({ size: 24, splits: (chart) => ticks(chart).map(({ at }) => xOf(at)), values: (chart) => ticks(chart).map(({ label }) => label) }),
        axis({ size: axisWidth, space: 28, values: (_, splits) => splits.map((y) => (lanes ? "" : showTick(y))),
          ...(lanes && { splits: () => [...traces.keys(), traces.length] }) }),
      ],
      series: [{}, ...traces.flatMap((trace, index) => ROLES.map((role) => this.#series(trace, index, role)))],
      bands: traces.map(({ colour }, index) => ({ series: [HIGH, LOW].map((role) => 1 + 4 * index + role), fill: `${colour}44` })),
      hooks: { drawClear: [(chart) => this.#drawSpans(chart)], draw: [(chart) => this.#drawMarks(chart)] },
    }, [[], ...traces.flatMap(() => ROLES.map(() => []))], this.element);
    onPointer(this);
  }

  #series({ colour }, index, role) {
    if (role === LOW || role === HIGH) return { width: 0, points: { show: false } };
    const late = role === LATE;
    const joined = (...given) => (this.lanes ? uPlot.paths.stepped({ align: 1 }) : uPlot.paths.linear())(...given);
    return {
      stroke: colour, width: late ? 2 : 1.25, dash: late ? [5, 4] : [],
      ...(this.lanes && { fill: `${colour}33`, fillTo: () => this.#laneBase(index) }),
      // Nothing is known of a quantity between two records that came at no fixed rate.
      paths: (...given) => (this.traces[index].sensor.irregular && !this.lanes ? null : joined(...given)),
      points: { show: false, size: 5, stroke: colour, fill: late ? themed("card") : colour, filter: (chart, series) => this.#dots(chart, series, index) },
    };
  }

  // Every record where there is room, and otherwise those that no line would show.
  #dots(chart, series, index) {
    const { sensor } = this.traces[index];
    const [xs, ys] = [chart.data[0], chart.data[series]];
    const own = [...ys.keys()].filter((place) => ys[place] !== undefined);
    const period = sensor.period && sensor.period / Number(this.shared.to - this.shared.from) * chart.width;
    const every = sensor.irregular || (!this.lanes && period > DOT_SPACING);
    const records = every && new Set(sensor.samples.filter(({ record }) => record).map(({ at }) => toMs(at - this.shared.origin)));
    const isAlone = (n) => (ys[own[n - 1]] ?? null) === null && (ys[own[n + 1]] ?? null) === null;
    const dots = own.filter((place, n) => ys[place] !== null && (every ? records.has(xs[place]) : isAlone(n)));
    return dots.length ? dots : null;
  }

  setTraces(traces) {
    this.traces = traces;
    const tables = [...new Set(traces.map(({ sensor }) => sensor))].map((sensor) => {
      const xs = sensor.samples.map(({ at, until = at }) => toMs((at + until) / 2n - this.shared.origin));
      const columns = traces.flatMap((trace, index) => (trace.sensor === sensor ? this.#columns(trace, index) : []));
      return [xs, ...columns];
    });
    this.chart.setData(uPlot.join(tables, tables.map((table) => table.map(() => EXPAND_NULLS))));
    this.redraw();
  }

  #laneBase(index) {
    return this.traces.length - index - 0.9;
  }

  #columns({ sensor, channel }, index) {
    const base = this.#laneBase(index);
    const place = (value) => (value === null || value === undefined ? null : this.lanes ? base + Math.round(value) * LANE_SWING : value);
    const cells = sensor.samples.map(({ values }) => values?.get(channel.name));
    let drawn = cells.find((cell) => cell && cell.low === cell.high)?.value ?? 0;
    const rows = sensor.samples.map(({ late }, nth) => {
      const { value: mean, low, high } = cells[nth] ?? {};
      // A lane shows a change in a window of a summary, however brief it was.
      const value = this.lanes && low !== high ? 1 - drawn : mean;
      drawn = value ?? drawn;
      return [late ? null : value, late ? value : null, low, high];
    });
    return ROLES.map((role) => rows.map((each) => place(each[role])));
  }

  resize(width, height) {
    const size = { width, height: this.lanes ? 30 + LANE_HEIGHT * this.traces.length : height };
    if (size.width !== this.chart.width || size.height !== this.chart.height) this.chart.setSize(size);
  }

  redraw() {
    this.chart.setScale("x", { min: toMs(this.shared.from - this.shared.origin), max: toMs(this.shared.to - this.shared.origin) });
    this.chart.redraw(false, true); // The labels may differ even if x does not, when the origin has moved.
  }

  instantAt(clientX) {
    const { left, width } = this.chart.over.getBoundingClientRect();
    return this.shared.from + fromMs(toMs(this.shared.to - this.shared.from) * (clientX - left) / width);
  }

  // Fills from one instant to another, and never less than can be seen.
  #fill({ ctx, bbox }, colour, from, to, top = bbox.top, height = bbox.height) {
    const { shared } = this;
    if (to < shared.from || from > shared.to) return;
    const [left, right] = [from, to].map((at) =>
      bbox.left + bbox.width * Math.min(1, Math.max(0, Number(at - shared.from) / Number(shared.to - shared.from))));
    const width = Math.max(right - left, 1.5 * devicePixelRatio);
    ctx.fillStyle = colour;
    ctx.fillRect((left + right - width) / 2, top, width, height);
  }

  #drawSpans(chart) {
    const { from, to, parts, unread, gaps } = this.shared;
    const [beyond, shade, edge, accent] = ["beyond", "gap", "warn", "accent"].map(themed);
    [...parts, { t0: to }].forEach(({ t0 }, index) => {
      const start = parts[index - 1]?.t1 ?? from;
      if (start < t0) this.#fill(chart, beyond, start, t0);
    });
    // A span may be narrower than a pixel, so each has a mark.
    for (const { t0, t1 } of parts.length > 1 ? [...parts, ...unread] : []) {
      this.#fill(chart, accent, t0, t1, chart.bbox.top, 4 * devicePixelRatio);
    }
    const names = new Set(this.traces.map(({ sensor }) => sensor.name));
    for (const gap of gaps.filter(({ sensor }) => names.has(sensor))) {
      this.#fill(chart, shade, gap.from, gap.to);
      this.#fill(chart, edge, gap.from, gap.to, chart.bbox.top, 2 * devicePixelRatio);
    }
  }

  #drawMarks(chart) {
    const { ctx, bbox } = chart;
    const mark = 7 * devicePixelRatio;
    const [bad, late, ink] = ["bad", "late", "ink"].map(themed);
    ctx.save();
    for (const sensor of new Set(this.traces.map((trace) => trace.sensor))) {
      for (const { at, until = at, ...sample } of sensor.samples ?? []) {
        if (sample.bad) this.#fill(chart, bad, at, until, bbox.top + bbox.height - mark, mark);
        if (sample.late && sample.record !== false) this.#fill(chart, late, at, until, bbox.top, mark / 2);
      }
    }
    if (this.shared.at !== null) this.#fill(chart, ink, this.shared.at, this.shared.at);
    Object.assign(ctx, { textAlign: "left", textBaseline: "top", font: `${11 * devicePixelRatio}px system-ui, sans-serif` });
    (this.lanes ? this.traces : []).forEach(({ label, colour }, index) => {
      ctx.fillStyle = colour;
      ctx.fillText(label, bbox.left + 4, bbox.top + 2 + bbox.height * index / this.traces.length);
    });
    ctx.restore();
  }
}

function paddedRange(low, high) {
  if (low === null) return [0, 1];
  const margin = (high - low) / 10 || Math.abs(high) / 1000 || 1;
  return [low - margin, high + margin];
}
