// The phasor diagram of the plotted channels, at the picture's instant. A PMU gives its own phasors,
// and the server works out those of waveforms over the cycle before.

import { channelsOf, inQuotes } from "./derived.js";
import { byId, counted, row, say, span, swatch, table, themed } from "./page.js";
import { flagWords } from "./picture.js";
import { showNumber } from "./plot.js";
import { Panel, readObject } from "./server.js";
import { showInstant } from "./time.js";
import { view } from "./view.js";

const PHASORS_MAX = 24;
const RADIUS = 100;

// Shorter than this share of the longest of its unit, a phasor is noise, and so is its angle.
const SHARE_MIN = 1e-4;

const isChosen = (name) => view.channel?.includes(name) ?? true;

function phasorsOf({ channels, rate, nominal_hz: hertz, derived = [] }) {
  // A derived number, such as an RMS value, need not be a waveform.
  const made = derived.flatMap(channelsOf);
  const has = (wanted) => channels.some(({ name }) => name === wanted);
  const isSampled = rate >= 6 * hertz && rate <= 4096 * hertz;
  return channels.flatMap(({ name, unit }) => {
    const [, stem, part] = /^(.*)\.(mag|angle|re|im)$/.exec(name) ?? [];
    if (!stem) return isSampled && /^[kmM]?[VA]$/.test(unit) && isChosen(name) && !made.includes(name) ? [name] : [];
    const other = `${stem}.${{ mag: "angle", re: "im" }[part]}`;
    return has(other) && (isChosen(name) || isChosen(other)) ? [stem] : [];
  });
}

async function readPhasors(query, [sensor, names, derived], signal) {
  const derive = derived.concat(names.map((name, n) => `"phasor ${n}" = phasor(${inQuotes(name)})`));
  const { records: [record] } = await readObject("at", { ...query, sensors: sensor, derive, channels: "phasor *" }, signal);
  return names.map((name, n) => ({
    sensor, name,
    size: record?.state === "ok" ? Number(record.values[`phasor ${n}.mag`]) : Number.NaN,
    angle: Number(record?.values[`phasor ${n}.angle`]),
    unit: record?.units?.[`phasor ${n}.mag`] ?? "",
    words: record ? [record.state, ...record.flags].filter((word) => word !== "ok") : [],
  }));
}

function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function arrow({ name, share, angle, unit, colour }) {
  const length = RADIUS * share;
  const [x, y] = [Math.cos(angle), -Math.sin(angle)].map((part) => part * (length + 12));
  return svg("g", { class: "phasor", fill: colour },
    svg("g", { transform: `rotate(${-angle * 180 / Math.PI})` },
      svg("line", { x2: length, stroke: colour, "stroke-width": 1.5, "stroke-dasharray": unit.includes("A") ? "5 2" : "none" }),
      svg("path", { d: `M ${length} 0 l -7 -3 v 6 z` })),
    svg("text", { x, y }, name));
}

function diagram(phasors) {
  const edge = RADIUS + 24;
  return svg("svg", { viewBox: `${-edge} ${-edge} ${2 * edge} ${2 * edge}`, role: "img", "aria-label": "Phasor diagram" },
    svg("g", { class: "rules" }, svg("circle", { r: RADIUS }), svg("circle", { r: RADIUS / 2 }),
      svg("path", { d: `M ${-RADIUS} 0 H ${RADIUS} M 0 ${-RADIUS} V ${RADIUS}` })),
    ...phasors.map(arrow));
}

// From -180° to 180°.
function degrees(angle) {
  const tenths = Math.round(Math.atan2(Math.sin(angle), Math.cos(angle)) * 1800 / Math.PI);
  return `${(tenths / 10).toFixed(1)}°`;
}

export class Phasors {
  constructor() {
    this.panel = new Panel(byId("phasors"), {
      load: async (query, wanted, _, signal) =>
        (await Promise.all(wanted.map((each) => readPhasors(query, each, signal)))).flat(),
      show: (phasors, { t }, _, all) => this.#show(phasors, t, all),
    });
  }

  #show(phasors, at, all) {
    const colours = themed("traces").split(" ");
    phasors.forEach((each, index) => {
      const longest = Math.max(...phasors.filter(({ unit, size }) => unit === each.unit && size > 0).map(({ size }) => size));
      Object.assign(each, { share: each.size / longest, colour: colours[index % colours.length] });
    });
    const drawn = phasors.filter(({ share }) => share >= SHARE_MIN);
    const reference = drawn.find(({ unit }) => unit.includes("V")) ?? drawn[0];
    const cells = (each) => [
      span("", swatch(each.colour), each.name), each.sensor,
      Number.isNaN(each.size) ? span("faint", "no data") : `${showNumber(each.size)} ${each.unit}`,
      ...(drawn.includes(each) ? [degrees(each.angle), degrees(each.angle - reference.angle)] : ["", ""]), flagWords(each.words)];
    this.panel.content.replaceChildren(diagram(drawn),
      table(["Phasor", "Sensor", "RMS", "Angle", reference ? `Against ${reference.name}` : "", ""], phasors.map((each) => row(cells(each)))));
    const part = all > phasors.length ? `the first ${phasors.length} of ${counted(all, "phasor")}` : counted(all, "phasor");
    say(this.panel.note, `At ${showInstant(at)} · ${part} · the longest of each unit reaches the rim, and currents are dashed`);
  }

  update(scene, plotted) {
    if (view.list !== "phasors") return this.panel.rest("");
    if (!plotted) return;
    let all = 0;
    const wanted = plotted.map((sensor) => [sensor.name, phasorsOf(sensor).filter(() => ++all <= PHASORS_MAX), sensor.derived ?? []])
      .filter(([, names]) => names.length);
    if (all === 0) return this.panel.rest("Plot a PMU's phasors, or the voltages and currents of a sensor that states its grid's frequency.");
    this.panel.update([scene.wanted, view.at, wanted], [scene.at, scene.age], { ...scene.read, ...scene.late, t: scene.at }, wanted, all);
  }
}
