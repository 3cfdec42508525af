// The picture at the chosen instant, of the plotted sensors and the page of the list.

import { plotSensor, searchFilter } from "./chooser.js";
import { definitionsFor, definitionsThatFit } from "./derived.js";
import { byId, counted, html, row, say, span, table } from "./page.js";
import { keepDigits, offerDownload, Panel, readObject, readRows } from "./server.js";
import { describe, greatest, least, parseInstant, showInstant, toMs } from "./time.js";
import { view } from "./view.js";
import { showInstantIn, typedInstant } from "./window.js";

// With more channels than this in all, each sensor lists its own.
const COLUMNS_MAX = 14;

export const sensorLink = (name) =>
  html("button", { type: "button", title: "Plot it", onclick: () => plotSensor(name) }, name);

export const flagWords = (words) => span("", ...words.flatMap((word) => [span(word.split("=")[0], word), " "]));

function readings({ values, units = {}, flags }) {
  const look = flags.includes("bad_data") ? "untrusted" : flags.includes("late") ? "late" : "";
  return Object.entries(values).map(([name, value]) =>
    ({ name, unit: Object.hasOwn(units, name) ? units[name] : "", cell: span(`value ${look}`, `${value}`) }));
}

function pictureTable(names, unknown, { at, records }) {
  const found = new Map(records.map((record) => [record.sensor, { record, values: readings(record) }]));
  const headingOf = ({ name, unit }) => (unit ? `${name} [${unit}]` : name);
  const columns = [...new Set([...found.values()].flatMap(({ values }) => values.map(headingOf)))];
  const listed = columns.length > COLUMNS_MAX;
  return table(["Sensor", "Age", "State", ...(listed ? ["Values"] : columns)], names.map((name) => {
    const look = view.plot?.includes(name) ? "plotted" : "";
    if (!found.has(name)) return row([sensorLink(name), "", span("faint", unknown.includes(name) ? "no such sensor" : "no record yet")], look);
    const { record, values } = found.get(name);
    const cells = listed
      ? [span("values", ...values.map((each) => span("", span("faint", each.name), span("", each.cell, ` ${each.unit}`))))]
      : columns.map((heading) => values.find((each) => headingOf(each) === heading)?.cell ?? "");
    const age = describe(toMs(parseInstant(at) - parseInstant(record.stamp)));
    return row([sensorLink(name), html("span", { title: record.stamp }, age), flagWords([record.state, ...record.flags]), ...cells], look);
  }));
}

// The stamp of these sensors' record before or after the scene's instant. Onwards it looks no further
// than the window is long, and goes that far if there is none.
async function stampBeside({ read, late, at, from, to, bounds }, sensors, direction) {
  const query = { ...read, ...late, sensors };
  if (direction < 0n) {
    const { records } = await readObject("at", { ...query, t: at - 1n });
    if (records.length === 0) throw new Error("There is no earlier record.");
    return records.map(({ stamp }) => parseInstant(stamp)).reduce(greatest);
  }
  const t1 = least(at + to - from, bounds.stable);
  const [next] = t1 <= at ? [] : await readRows("range", { ...query, t0: at, t1 }, undefined, { most: 1 });
  if (!next && (t1 <= at || at >= (bounds.last ?? at))) throw new Error("There is no later record.");
  return next ? parseInstant(next.stamp) : t1;
}

export class Picture {
  #scene = null;
  #sensors = []; // Those in the picture.
  #shown = null; // The instant that was last put in the box.
  #stepping = Promise.resolve();

  constructor(render) {
    const box = byId("instant");
    this.panel = new Panel(byId("picture"), {
      load: async (query, { matching }, signal) => {
        const ofFound = (more) => readObject("sensors", { dataset: query.dataset, ...searchFilter(), limit: 1, ...more }, signal);
        const fitting = matching.pastThePage && view.search ? await definitionsThatFit(ofFound, query.derive) : query.derive;
        return Object.assign(await readObject("at", query, signal, keepDigits), { fitting });
      },
      show: (picture, query, { names, unknown, matching }) => {
        this.#showInstant(parseInstant(picture.at));
        this.panel.content.replaceChildren(pictureTable(names, unknown, picture));
        const { sensors } = query;
        offerDownload("picture", "at", { ...query, format: "csv" });
        offerDownload("found", "at", { ...query, ...searchFilter(), derive: picture.fitting, format: "csv" });
        document.querySelector("[data-download=found]").hidden = !matching.pastThePage;
        const stale = picture.records.filter(({ state }) => state !== "ok").length;
        const part = matching.pastThePage ? `${sensors.length} of ${counted(matching.count, "sensor")}: those plotted, and this page of the list`
          : counted(sensors.length, "sensor");
        const flaws = [stale && `${stale} not reporting`, !view.late && picture.lacksLate, picture.inDoubt].filter(Boolean);
        say(this.panel.note, [part, ...flaws].join(" · "), flaws.length ? "warn" : "");
      },
      clear: () => {
        this.panel.content.replaceChildren();
        for (const name of ["picture", "found"]) offerDownload(name);
      },
    });
    byId("step-back").onclick = () => this.step(-1n);
    byId("step-on").onclick = () => this.step(1n);
    box.addEventListener("focus", render);
    byId("instant-form").onsubmit = (event) => {
      event.preventDefault();
      const at = this.#scene && typedInstant(box, this.#scene, this.#scene.at);
      if (at === null) return;
      box.blur();
      showInstantIn(this.#scene, at);
    };
  }

  // What a person has typed is left alone.
  #showInstant(at) {
    const box = byId("instant");
    const typed = document.activeElement === box && box.value !== (this.#shown === null ? "" : showInstant(this.#shown));
    this.#shown = at;
    if (!typed && box.value !== showInstant(at)) box.value = showInstant(at);
  }

  // To the next record of any sensor in the picture. Each step begins where the one before it ended.
  step(direction) {
    this.#stepping = this.#stepping.then(async () => {
      const [scene, before] = [this.#scene, view.at];
      if (!scene) return;
      const at = this.#sensors.length ? await stampBeside(scene, this.#sensors, direction)
        : scene.at + direction * greatest((scene.to - scene.from) / 100n, 1n);
      if (view.at === before && view.dataset === scene.read.dataset) showInstantIn(scene, at, { minor: true });
    }).catch(({ message }) => say(this.panel.note, message, "bad"));
  }

  update(scene, { page, matching, plotted }, shown) {
    this.#scene = scene;
    const unknown = (view.plot ?? []).filter((name) => plotted && !plotted.some((each) => each.name === name));
    const names = [...new Set([...(view.plot ?? []), ...(page ?? []).map(({ name }) => name)])];
    const sensors = names.filter((name) => !unknown.includes(name));
    this.#sensors = sensors;
    if (!shown) return this.panel.rest("");
    // The box stands still while it has the focus, so the picture does too.
    const held = view.at === null && document.activeElement === byId("instant") ? this.#shown : null;
    const at = held ?? scene.at;
    if (!view.follow) this.#showInstant(at);
    if (sensors.length === 0) return this.panel.rest("No sensors");
    const rows = { names, unknown, matching: { count: matching, pastThePage: matching > page?.length } };
    const derive = definitionsFor(plotted ?? []);
    this.panel.update([scene.wanted, view.at, held, rows, derive], [at, scene.age], { ...scene.read, ...scene.late, t: at, sensors, derive }, rows);
  }
}
