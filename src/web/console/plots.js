// The stack of plots on one axis of time, and what the pointer does there.

import { byId, counted, html, row, say, span, swatch, themed } from "./page.js";
import { Plot, showNumber, uPlot } from "./plot.js";
import { whyNoParts } from "./readable.js";
import { offerDownload, Panel } from "./server.js";
import { describe, floorTo, roundStep, SECOND, showInstant, toMs } from "./time.js";
import { readTraces, sampleNear } from "./traces.js";
import { change, view } from "./view.js";
import { showWindow, zoom } from "./window.js";

const HEIGHT_MIN = 130;
const HEIGHT_MAX = 420;
const CLICK_PIXELS = 4;
const READOUT_ROWS = 16;
const WHEEL_MS = 150;

// Traces share a plot if they share a unit; or, with none, a name. Those with a unit come first.
function arrange(sensors) {
  const colours = themed("traces").split(" ");
  const plots = new Map();
  for (const sensor of sensors) {
    for (const channel of sensor.channels) {
      const lanes = channel.type === "bool";
      const title = lanes ? "States" : channel.unit || channel.name;
      const key = `${lanes} ${Boolean(channel.unit) && !lanes} ${title}`;
      if (!plots.has(key)) plots.set(key, { title, lanes, traces: [], place: lanes ? 2 : channel.unit ? 0 : 1 });
      const label = sensors.length === 1 ? channel.name : `${sensor.name} ${channel.name}`;
      plots.get(key).traces.push({ sensor, channel, label });
    }
  }
  for (const { traces, lanes } of plots.values()) {
    const bySensor = lanes || new Set(traces.map(({ sensor }) => sensor)).size === traces.length;
    traces.forEach((trace, index) => {
      trace.colour = colours[(bySensor ? sensors.indexOf(trace.sensor) : index) % colours.length];
    });
  }
  return [...plots.values()].sort((a, b) => a.place - b.place);
}

function named(sensors) {
  const names = [...new Set(sensors)];
  return names.length > 2 ? counted(names.length, "sensor") : names.join(" and ");
}

function reading(sample, { name, unit }) {
  const { value = null, digits } = sample?.values.get(name) ?? {};
  if (value === null) return sample?.bad ? span("bad", "bad data") : span("faint", "no data");
  const [low, high = low] = digits;
  const spread = low === high ? "" : ` (${low} to ${high})`;
  return span(sample.late ? "late" : "", `${spread ? showNumber(value) : low} ${unit}`, span("faint", spread),
    sample.late ? " late" : "", span("bad", sample.bad ? " and bad data" : ""));
}

// Of just what is drawn.
function offerDownloads({ query, points }) {
  offerDownload("range", "range", query && { ...query, format: "csv" });
  offerDownload("summary", "summary", query && { ...query, points, format: "csv" });
  offerDownload("comtrade", "export", query, "zip");
}

export class Plots {
  sensors = [];
  #plots = [];
  #layout = null;
  #shared = { origin: 0n, from: 0n, to: 1n, at: null, parts: [], unread: [], gaps: [] };
  #pointer = null; // The plot that it is over, and where.
  #held = false; // By the pointer, so the window must stay still.

  constructor() {
    this.panel = new Panel(byId("plots"), {
      load: (scene, plotted, signal) => readTraces(scene, plotted, view.channel, signal),
      show: (answer, scene) => {
        if (uPlot) this.#show(answer, scene);
        else say(this.panel.note, "This program was built without uPlot, so it cannot plot.", "bad");
        offerDownloads(answer);
      },
      clear: () => {
        this.#build([]);
        offerDownloads({});
      },
    });
    new ResizeObserver(() => this.#resize()).observe(this.panel.content);
    byId("save-image").onclick = () => this.#saveImage();
  }

  update(scene, plotted) {
    if (!plotted) return this.panel.element.classList.add("changing");
    if (plotted.length === 0) return this.panel.rest("Choose sensors to plot.");
    if (scene.parts.length === 0) return this.panel.rest(whyNoParts(scene));
    if (this.#held) return;
    this.#moveTo(view.follow ? { at: view.at } : { from: scene.from, to: scene.to, at: view.at });
    const entries = plotted.map(({ name, rate, channels, derived }) => [name, rate, channels, derived]);
    this.panel.update([scene.wanted, entries, view.channel], scene.age, scene, plotted);
  }

  #moveTo(fields) {
    if (Object.entries(fields).every(([name, value]) => this.#shared[name] === value)) return;
    Object.assign(this.#shared, fields);
    for (const plot of this.#plots) plot.redraw();
  }

  #build(layouts) {
    const layout = JSON.stringify(layouts.map(({ title, traces }) => [title, traces.map(({ label, colour }) => [label, colour])]));
    if (layouts.length === 0) this.sensors = [];
    if (layout === this.#layout) return;
    this.#layout = layout;
    this.#held = false;
    this.#pointer = null;
    this.#showReadout();
    for (const { chart } of this.#plots) chart.destroy();
    this.#plots = layouts.map((each) => new Plot(each, this.#shared, (plot) => this.#listen(plot)));
    this.panel.content.replaceChildren(...this.#plots.map(({ element }) => element));
    this.#resize();
  }

  #show({ sensors, parts, leftOut, gaps, unshaded, lacksLate, inDoubt }, { from, to, unread, cut }) {
    Object.assign(this.#shared, { origin: floorTo(from, SECOND), parts, unread, gaps }, !this.#held && { from, to });
    const layouts = arrange(sensors);
    this.#build(layouts);
    this.sensors = sensors;
    layouts.forEach(({ traces }, index) => this.#plots[index].setTraces(traces));
    this.#showReadout();

    const window = sensors.find((sensor) => sensor.window)?.window;
    const inWindow = (sample) => sample.values && (sample.until ?? sample.at) > parts[0].t0;
    const silent = sensors.filter(({ samples }) => !samples.some((sample) => inWindow(sample) && sample.record !== false));
    const flaws = [
      cut,
      leftOut && `a span is left out: ${leftOut}`,
      parts.length > 1 && `${counted(parts.length, "separate span")}${unread.length ? ` of ${parts.length + unread.length}` : ""}: zoom to one to download it`,
      silent.length && `no records of ${named(silent.map(({ name }) => name))}`,
      unshaded || (gaps.length && `${counted(gaps.length, "gap")} in ${named(gaps.map(({ sensor }) => sensor))}`),
      lacksLate,
      inDoubt,
      sensors.some(({ samples }) => samples.some((sample) => sample.bad && inWindow(sample))) && "bad data left out",
    ].filter(Boolean);
    const detail = sensors.length === 0 ? "choose channels to plot"
      : window ? `least, mean and greatest of each ${describe(toMs(window))}` : cut ? "each record" : "every record";
    say(this.panel.note, [`${describe(toMs(to - from))}, in UTC`, detail, ...flaws].join(" · "), flaws.length ? "warn" : "");
  }

  #resize() {
    const { clientWidth, clientHeight } = this.panel.content;
    if (clientWidth === 0) return;
    const captions = this.#plots.reduce((sum, { element }) => sum + element.firstChild.offsetHeight, 8);
    const lanes = this.#plots.find((plot) => plot.lanes);
    lanes?.resize(clientWidth - 16);
    const room = clientHeight - captions - (lanes?.chart.height ?? 0);
    const height = Math.floor(room / Math.max(1, this.#plots.length - (lanes ? 1 : 0))) - 1;
    for (const plot of this.#plots) plot.resize(clientWidth - 16, Math.min(HEIGHT_MAX, Math.max(HEIGHT_MIN, height)));
  }

  #pixel(plot) {
    return (this.#shared.to - this.#shared.from) / BigInt(plot.chart.over.clientWidth || 1);
  }

  // The record under the pointer, if there is one; or else an instant as round as a pixel allows.
  #instantUnder(plot, clientX) {
    const [at, pixel] = [plot.instantAt(clientX), this.#pixel(plot)];
    const near = plot.traces.map(({ sensor }) => sampleNear(sensor, at, 3n * pixel)).filter((sample) => sample?.record);
    const distance = (sample) => Math.abs(Number(sample.at - at));
    const [nearest] = near.filter((sample) => distance(sample) <= 8 * Number(pixel)).sort((a, b) => distance(a) - distance(b));
    return nearest?.at ?? floorTo(at, roundStep(pixel, 2));
  }

  #listen(plot) {
    const { over } = plot.chart;
    let start = null;
    const select = (left, right) => plot.chart.setSelect(
      { left: Math.min(left, right) - over.getBoundingClientRect().left, width: Math.abs(right - left), top: 0, height: over.clientHeight }, false);
    over.onpointerdown = (event) => {
      if (event.button !== 0) return;
      document.activeElement.blur();
      over.setPointerCapture(event.pointerId);
      start = { x: event.clientX, at: plot.instantAt(event.clientX), pans: event.shiftKey };
      this.#held = true;
    };
    over.onpointermove = (event) => {
      this.#pointer = [plot, event];
      this.#showReadout();
      if (!start?.pans) return start && select(start.x, event.clientX);
      const shift = start.at - plot.instantAt(event.clientX);
      this.#moveTo({ from: this.#shared.from + shift, to: this.#shared.to + shift });
    };
    over.onpointerup = over.onpointercancel = ({ clientX, type }) => {
      const began = start;
      [start, this.#held] = [null, false];
      select(0, 0);
      if (!began || type === "pointercancel") return;
      const { from, to } = this.#shared;
      const ends = [began.x, clientX].sort((a, b) => a - b);
      if (ends[1] - ends[0] < CLICK_PIXELS) change({ from, to, follow: null, at: this.#instantUnder(plot, clientX), list: view.list === "phasors" ? view.list : "picture" });
      else if (began.pans) showWindow(from, to);
      else showWindow(plot.instantAt(ends[0]), plot.instantAt(ends[1]));
    };
    over.onpointerleave = () => {
      this.#pointer = null;
      this.#showReadout();
    };
    over.ondblclick = ({ clientX }) => zoom(this.#shared, 4, plot.instantAt(clientX));

    let wheeling;
    over.addEventListener("wheel", (event) => {
      if (!event.ctrlKey) return;
      event.preventDefault();
      const [middle, factor] = [plot.instantAt(event.clientX), Math.exp(event.deltaY / 400)];
      const scaled = (at) => middle + BigInt(Math.round(Number(at - middle) * factor));
      if (scaled(this.#shared.to) - scaled(this.#shared.from) < 1000n) return;
      this.#held = true;
      this.#moveTo({ from: scaled(this.#shared.from), to: scaled(this.#shared.to) });
      clearTimeout(wheeling);
      wheeling = setTimeout(() => {
        this.#held = false;
        showWindow(this.#shared.from, this.#shared.to);
      }, WHEEL_MS);
    }, { passive: false });
  }

  // Where there are too many traces, it lists those nearest the pointer.
  #showReadout() {
    const readout = byId("readout");
    readout.hidden = !this.#pointer;
    if (readout.hidden) return;
    const [plot, { clientX, clientY }] = this.#pointer;
    const at = this.#instantUnder(plot, clientX);
    const y = plot.chart.posToVal(clientY - plot.chart.over.getBoundingClientRect().top, "y");
    const samples = new Map(this.sensors.map((sensor) => [sensor, sampleNear(sensor, at, 3n * this.#pixel(plot))]));
    const lines = plot.traces.map((trace, index) => {
      const sample = samples.get(trace.sensor);
      const height = plot.lanes ? plot.traces.length - index - 0.5 : sample?.values.get(trace.channel.name)?.value;
      return { trace, sample, distance: Math.abs((height ?? Number.MAX_VALUE) - y) };
    });
    const nearest = new Set([...lines].sort((a, b) => a.distance - b.distance).slice(0, READOUT_ROWS));
    readout.replaceChildren(html("b", {}, showInstant(at)),
      html("table", {}, ...lines.filter((line) => nearest.has(line)).map(({ trace, sample }) =>
        row([span("", swatch(trace.colour), trace.label), reading(sample, trace.channel)]))),
      span("faint", lines.length > READOUT_ROWS ? `and ${lines.length - READOUT_ROWS} further from the pointer` : ""));
    const fitsRight = clientX + 16 + readout.offsetWidth < innerWidth;
    readout.style.left = `${fitsRight ? clientX + 16 : clientX - 16 - readout.offsetWidth}px`;
    readout.style.top = `${Math.min(clientY + 12, innerHeight - readout.offsetHeight - 4)}px`;
  }

  #saveImage() {
    const [line, scale] = [16, devicePixelRatio];
    const canvas = html("canvas", {});
    const context = canvas.getContext("2d");
    const width = this.#plots[0]?.chart.width ?? 0;
    // It is drawn twice: first to learn its height.
    const draw = () => {
      context.font = "12px system-ui, sans-serif";
      let [x, y] = [4, line];
      const write = (text, colour) => {
        const size = context.measureText(text).width + 12;
        if (x + size > width) [x, y] = [4, y + line];
        context.fillStyle = colour;
        context.fillText(text, x, y);
        x += size;
      };
      // With several sensors, each trace's label has its own.
      const source = this.sensors.length === 1 ? `${this.sensors[0].name} of ${view.dataset}` : view.dataset;
      write(`${source}${view.late ? " with late records" : ""}, from ${showInstant(this.#shared.from)}: ${this.panel.note.textContent}`, themed("ink"));
      for (const { title, lanes, traces, chart } of this.#plots) {
        [x, y] = [4, y + line];
        write(title, themed("ink"));
        for (const { label, colour } of lanes ? [] : traces) write(`— ${label}`, colour);
        context.drawImage(chart.ctx.canvas, 0, y + 4, chart.width, chart.height);
        y += chart.height;
      }
      return y + line;
    };
    if (width === 0) return;
    Object.assign(canvas, { width: width * scale, height: draw() * scale });
    context.fillStyle = themed("card");
    context.fillRect(0, 0, canvas.width, canvas.height);
    context.scale(scale, scale);
    draw();
    html("a", { href: canvas.toDataURL(), download: `${view.dataset}-plots.png` }).click();
  }
}
