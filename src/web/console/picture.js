// The picture at the chosen instant, of the plotted sensors and the page of the list.

import { plotSensor, searchFilter } from "./chooser.js";
import { byId, counted, fill, html, LACKS_LATE, row, say, span, table } from "./page.js";
import { offerDownload, Panel, readObject } from "./server.js";
import { describe, fromMs, greatest, parseInstant, showInstant, toMs } from "./time.js";
import { view } from "./view.js";
import { showInstantIn, typedInstant } from "./window.js";

// With more channels than this in all, each sensor lists its own.
const COLUMNS_MAX = 14;

// Numbers keep the server's digits, since a 64-bit integer may not fit a Number.
const keepDigits = (_key, value, context) => (typeof value === "number" && context?.source) || value;

export const sensorLink = (name, fields) =>
  html("button", { type: "button", title: "Plot it", onclick: () => plotSensor(name, fields) }, name);

export const flagWords = (words) => span("", ...words.flatMap((word) => [span(word.split("=")[0], word), " "]));

function readings({ values, units = {}, flags }) {
  const look = flags.includes("bad_data") ? "untrusted" : flags.includes("late") ? "late" : "";
  return Object.entries(values).map(([name, value]) =>
    ({ name, unit: Object.hasOwn(units, name) ? units[name] : "", cell: span(`value ${look}`, `${value}`) }));
}

function pictureTable(names, { at, records }) {
  const found = new Map(records.map((record) => [record.sensor, { record, values: readings(record) }]));
  const headingOf = ({ name, unit }) => (unit ? `${name} [${unit}]` : name);
  const columns = [...new Set([...found.values()].flatMap(({ values }) => values.map(headingOf)))];
  const listed = columns.length > COLUMNS_MAX;
  return table(["Sensor", "Age", "State", ...(listed ? ["Values"] : columns)], names.map((name) => {
    const look = view.plot?.includes(name) ? "plotted" : "";
    if (!found.has(name)) return row([sensorLink(name), "", span("faint", "no record yet")], look);
    const { record, values } = found.get(name);
    const cells = listed
      ? [span("values", ...values.map((each) => span("", span("faint", each.name), span("", each.cell, ` ${each.unit}`))))]
      : columns.map((heading) => values.find((each) => headingOf(each) === heading)?.cell ?? "");
    const age = describe(toMs(parseInstant(at) - parseInstant(record.stamp)));
    return row([sensorLink(name), html("span", { title: record.stamp }, age), flagWords([record.state, ...record.flags]), ...cells], look);
  }));
}

export class Picture {
  #scene = null;

  // `plotted` gives the sensors of the plots, with their samples.
  constructor(plotted) {
    this.plotted = plotted;
    this.panel = new Panel(byId("picture"), {
      load: (query, _, signal) => readObject("at", query, signal, keepDigits),
      show: (picture, { sensors }, matching) => {
        fill(byId("instant"), showInstant(parseInstant(picture.at)));
        this.panel.content.replaceChildren(pictureTable(sensors, picture));
        const stale = picture.records.filter(({ state }) => state !== "ok").length;
        const part = sensors.length < matching ? `${sensors.length} of ${counted(matching, "sensor")}: those plotted, and this page of the list`
          : counted(sensors.length, "sensor");
        const flaws = [stale && `${stale} not reporting`, picture.lacksLate && !view.late && LACKS_LATE].filter(Boolean);
        say(this.panel.note, [part, ...flaws].join(" · "), flaws.length ? "warn" : "");
      },
    });
    byId("step-back").onclick = () => this.step(-1n);
    byId("step-on").onclick = () => this.step(1n);
    byId("instant-form").onsubmit = (event) => {
      event.preventDefault();
      const at = this.#scene && typedInstant(byId("instant"), this.#scene.at);
      if (at === null) return;
      byId("instant").blur();
      showInstantIn(this.#scene, at);
    };
  }

  // To the next record of any plotted sensor; or, where they are summarised, by the shortest period.
  step(direction) {
    const scene = this.#scene;
    if (!scene) return;
    const sensors = this.plotted();
    const periods = sensors.filter(({ window, samples, rate }) => rate > 0 && (window || samples.length === 0))
      .map(({ rate }) => fromMs(1000 / rate));
    const stamps = sensors.flatMap(({ samples }) => samples.filter(({ record }) => record).map(({ at }) => (at - scene.at) * direction));
    const [distance = greatest((scene.to - scene.from) / 100n, 1n)] =
      [...periods, ...stamps].filter((each) => each > 0n).sort((a, b) => Number(a - b));
    showInstantIn(scene, scene.at + direction * distance, { minor: true });
  }

  update(scene, { page, matching }, shown) {
    this.#scene = scene;
    if (!shown) return this.panel.rest("");
    const { read, late, at } = scene;
    offerDownload("picture", "at", { ...read, ...late, t: at, ...searchFilter(), format: "csv" });
    const sensors = [...new Set([...(view.plot ?? []), ...(page ?? []).map(({ name }) => name)])];
    if (!view.follow) fill(byId("instant"), showInstant(at));
    if (sensors.length === 0) return this.panel.rest("No sensors");
    this.panel.update([scene.wanted, view.at, sensors], [at, scene.age], { ...read, ...late, t: at, sensors }, matching);
  }
}
