// The window's events and gaps, for all the sensors that the search finds.

import { searchFilter } from "./chooser.js";
import { definitionsUsedBy, expressionsIn } from "./derived.js";
import { byId, counted, fill, html, row, say, span, table } from "./page.js";
import { flagWords, sensorLink } from "./picture.js";
import { readEach, whyNoParts } from "./readable.js";
import { keepDigits, offerDownload, Panel, readRows } from "./server.js";
import { describe, parseInstant, showInstant, toMs } from "./time.js";
import { change, view } from "./view.js";

const ROWS_MAX = 500;

const instantLink = (at, { from, to }) => html("button", { type: "button", title: "Take the picture here", onclick: () => change({ at, from, to, follow: null }) }, showInstant(at));

function eventsTable(events, scene) {
  const first = parseInstant(events[0]?.stamp);
  return table(["Stamp", "After the first", "Sensor", "Channel", "What", "Value", ""], events.map((event) => {
    const at = parseInstant(event.stamp);
    const what = event.condition ? `${event.condition} ${event.begins ? "begins" : "ends"}` : event.begins ? "on" : "off";
    return row([instantLink(at, scene), at === first ? "" : `+${describe(toMs(at - first))}`, sensorLink(event.sensor), event.channel,
      what, `${event.value} ${event.unit}`, flagWords(event.flags)],
    `${event.flags.includes("late") ? "late" : ""} ${at === view.at ? "chosen" : ""}`);
  }));
}

function gapsTable(gaps, scene) {
  const withLate = gaps.some((gap) => "late_records" in gap);
  return table(["Sensor", "From", "To", "Length", ...withLate ? ["Late records"] : []], gaps.map((gap) => {
    const [from, to] = [parseInstant(gap.from), parseInstant(gap.to)];
    return row([sensorLink(gap.sensor), instantLink(from, scene), instantLink(to, scene), describe(toMs(to - from)),
      ...withLate ? [span(gap.late_records ? "late" : "faint", gap.late_records || "none")] : []]);
  }));
}

// The answers for the parts of a window, as one.
function joinRows({ answers, leftOut }) {
  const rows = answers.flat();
  const any = (name) => answers.map((answer) => answer[name]).find(Boolean);
  return Object.assign(rows.slice(0, ROWS_MAX), { leftOut, more: any("more") || rows.length > ROWS_MAX, lacksLate: any("lacksLate"), inDoubt: any("inDoubt") });
}

class List {
  #rows = null;
  #marked = null;

  constructor(page, noun, makeTable, revive) {
    Object.assign(this, { page, makeTable });
    this.panel = new Panel(byId(page), {
      load: async (query, { parts }, signal) =>
        joinRows(await readEach(parts, (part) => readRows(page, { ...query, ...part }, signal, { most: ROWS_MAX, revive }))),
      show: (rows, _, scene) => {
        this.#rows = rows;
        this.#fill(scene);
        const among = view.search ? "among the sensors found" : "among all sensors";
        const flaws = [scene.cut && "only where records are kept", rows.leftOut && `a span is left out: ${rows.leftOut}`,
          (rows.more || scene.unread.length) && "there are more: zoom in, or download them",
          !view.late && rows.lacksLate, rows.inDoubt].filter(Boolean);
        say(this.panel.note, [`${counted(rows.length, noun)} ${among}`, ...flaws].join(" · "), flaws.length ? "warn" : "");
      },
      clear: () => {
        this.#rows = null;
        this.panel.content.replaceChildren();
      },
    });
  }

  #fill(scene) {
    this.#marked = view.at;
    this.panel.content.replaceChildren(this.makeTable(this.#rows, scene));
  }

  update(scene, parameters) {
    const { read, parts } = scene;
    const query = { ...read, ...searchFilter(), ...parameters };
    offerDownload(this.page, this.page, parts.length === 1 && { ...query, ...parts[0], format: "csv" });
    if (view.list !== this.page) return this.panel.rest("");
    if (parts.length === 0) return this.panel.rest(whyNoParts(scene));
    if (this.#rows && this.#marked !== view.at) this.#fill(scene);
    this.panel.update([scene.wanted, view.search, parameters], scene.age, query, scene);
  }
}

export class Lists {
  constructor() {
    this.events = new List("events", "event", eventsTable, keepDigits);
    this.gaps = new List("gaps", "gap", gapsTable);
    byId("where-form").onsubmit = (event) => {
      event.preventDefault();
      change({ where: byId("where").value.trim() });
    };
  }

  update(scene) {
    fill(byId("where"), view.where);
    const where = expressionsIn(view.where);
    this.events.update(scene, { ...scene.late, where, derive: definitionsUsedBy(view.where) });
    this.gaps.update(scene, scene.late);
  }
}
