// The window's events and gaps, for all the sensors that the search finds.

import { searchFilter } from "./chooser.js";
import { definitionsUsedBy, expressionsIn } from "./derived.js";
import { byId, counted, fill, html, row, say, span, table } from "./page.js";
import { flagWords, sensorLink } from "./picture.js";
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
  return table(["Sensor", "From", "To", "Length", "Late records"], gaps.map((gap) => {
    const [from, to] = [parseInstant(gap.from), parseInstant(gap.to)];
    return row([sensorLink(gap.sensor), instantLink(from, scene), instantLink(to, scene), describe(toMs(to - from)),
      span(gap.late_records ? "late" : "faint", gap.late_records || "none")]);
  }));
}

class List {
  #rows = null;
  #marked = null;

  constructor(page, noun, makeTable, revive) {
    Object.assign(this, { page, makeTable });
    this.panel = new Panel(byId(page), {
      load: (query, _, signal) => readRows(page, query, signal, { most: ROWS_MAX, revive }),
      show: (rows, _, scene) => {
        this.#rows = rows;
        this.#fill(scene);
        const among = view.search ? "among the sensors found" : "among all sensors";
        const flaws = [rows.more && "there are more: zoom in, or download them", !view.late && rows.lacksLate, rows.inDoubt].filter(Boolean);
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
    const { read, t0, t1 } = scene;
    const query = t0 < t1 && { ...read, ...searchFilter(), ...parameters, t0, t1 };
    offerDownload(this.page, this.page, query && { ...query, format: "csv" });
    if (view.list !== this.page) return this.panel.rest("");
    if (!query) return this.panel.rest("The dataset has no stable records in this window.");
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
    // Late records may come for a gap at any time, whatever the revision.
    this.gaps.update({ ...scene, age: [scene.age, scene.slowAge] }, {});
  }
}
