// The lists from which sensors and channels are chosen. The server searches, and gives a page at a time.

import { expressionsIn, showDefinitions, withDerived } from "./derived.js";
import { byId, counted, fill, html, say, span } from "./page.js";
import { offerDownload, Panel, readObject } from "./server.js";
import { change, view } from "./view.js";

const PAGE_SIZE = 50;
const PLOTTED_MAX = 24;
const TYPING_MS = 150;

export const isNumeric = (channel) => !["text", "blob"].includes(channel.type);

const unitOf = ({ unit, type, transformer: ratio }) =>
  `${unit || type}${ratio?.side === "secondary" && ratio.primary !== ratio.secondary ? " secondary" : ""}`;

// A glob that matches just this text.
export const literally = (text) => text.replace(/[*?[\\]/g, (sign) => `\\${sign}`);

// The last search whose tags no sensor had.
let tagless = null;
const searchKey = () => JSON.stringify([view.dataset, view.search]);

// Words with `=` are tags, unless that finds nothing. The rest is a glob, or else any part of a name, in either case.
export function searchFilter() {
  const words = view.search.trim().split(" ");
  const tag = tagless === searchKey() ? [] : words.filter((word) => word.includes("="));
  const name = words.filter((word) => !tag.includes(word)).join(" ");
  const eitherCase = (letter) => `[${letter.toLowerCase()}${letter.toUpperCase()}]`;
  const glob = /[*?[]/.test(name) ? name : `*${literally(name).replace(/\p{L}/gu, eitherCase)}*`;
  return { sensors: name ? glob : null, tag };
}

// Sensors that have just been ticked, and whose channels are not known yet.
const arriving = new Set();

// Channels that were unticked when they were last listed. They stay so for the next sensor.
const unticked = new Set();

// The channels of those sensors that nobody has unticked.
function channelsOfArrivals(plotted) {
  const namesOf = (isNew) => plotted.filter(({ name }) => arriving.has(name) === isNew).flatMap(({ channels }) => channels.map(({ name }) => name));
  const [fresh, known] = [namesOf(true), namesOf(false)];
  arriving.clear();
  return fresh.filter((name) => !known.includes(name) && !unticked.has(name));
}

// If there is no room, the sensor that was plotted first gives way.
export function plotSensor(name) {
  const plot = view.plot ?? [];
  if (!plot.includes(name)) arriving.add(name);
  change({ plot: plot.includes(name) ? plot : [...plot, name].slice(-PLOTTED_MAX) });
}

function choice(name, aside, properties) {
  return html("label", { title: name }, html("input", { type: "checkbox", name, ...properties }),
    span("", name), html("small", {}, aside));
}

// Renewing a list takes the focus from it, so that is done only if it differs.
function fillList(list, key, make) {
  if (list.dataset.key === JSON.stringify(key) && list.firstChild) return;
  const focused = list.contains(document.activeElement) ? document.activeElement.name : null;
  list.dataset.key = JSON.stringify(key);
  list.replaceChildren(...make());
  [...list.querySelectorAll("input")].find(({ name }) => name === focused)?.focus({ preventScroll: true });
}

export class Chooser {
  page = null; // The sensors that the search has found, or null while that is unknown.
  matching = 0;
  plotted = null; // The entries of `view.plot`, or null likewise.
  #dataset;
  #plottedNames;
  #mistake;

  constructor(render) {
    const forget = (field, panel) => () => {
      this[field] = null;
      this[panel].content.replaceChildren();
    };
    this.sensors = new Panel(byId("sensors"), {
      load: (query, signal) => readObject("sensors", query, signal),
      show: ({ sensors, matching }, { tag }) => {
        if (matching === 0 && tag.length && `${tag}` === `${searchFilter().tag}`) tagless = searchKey();
        Object.assign(this, { page: sensors, matching });
        render();
      },
      clear: forget("page", "sensors"),
    });
    this.channels = new Panel(byId("channels"), {
      load: async ({ derive, ...query }, signal) => (query.sensors.length === 0 ? { sensors: [] }
        : withDerived((more) => readObject("sensors", { ...query, ...more }, signal), derive)),
      show: ({ sensors, mistake }, query) => {
        this.#mistake = mistake;
        this.plotted = query.sensors.flatMap((name) => sensors.filter((each) => each.name === name));
        const fresh = channelsOfArrivals(this.plotted);
        if (view.channel && fresh.length) change({ channel: [...new Set([...view.channel, ...fresh])] }, { minor: true });
        else render();
      },
      clear: forget("plotted", "channels"),
    });

    let typing;
    byId("search").oninput = ({ target }) => {
      clearTimeout(typing);
      typing = setTimeout(() => change({ search: target.value, page: 1 }, { minor: true }), TYPING_MS);
    };
    byId("previous-page").onclick = () => change({ page: view.page - 1 }, { minor: true });
    byId("next-page").onclick = () => change({ page: view.page + 1 }, { minor: true });
    byId("all-channels").onclick = () => change({ channel: null });
    byId("no-channels").onclick = () => change({ channel: [] });
  }

  // `age` changes whenever the catalogue should be fetched again.
  update(age) {
    const { dataset } = view;
    if (dataset !== this.#dataset) this.page = null;
    if (dataset !== this.#dataset || view.channel === null) unticked.clear();
    this.#dataset = dataset;
    if (view.plot === null && this.page?.length) return change({ plot: [this.page[0].name] }, { minor: true });
    fill(byId("search"), view.search);
    const found = { dataset, ...searchFilter() };
    const page = { ...found, offset: (Math.ceil(view.page) - 1) * PAGE_SIZE, limit: PAGE_SIZE };
    const plotted = { dataset, sensors: (view.plot ?? []).slice(0, PLOTTED_MAX), derive: expressionsIn(view.derive) };
    showDefinitions(this.#mistake);
    if (this.#plottedNames !== JSON.stringify(plotted)) this.plotted = null;
    this.#plottedNames = JSON.stringify(plotted);
    this.sensors.update(page, age, page);
    this.channels.update(plotted, age, plotted);
    offerDownload("sensors", "sensors", found);
    if (this.page) this.#listSensors(page.offset);
    if (this.plotted) this.#listChannels();
  }

  #listSensors(offset) {
    const plot = view.plot ?? [];
    const full = plot.length >= PLOTTED_MAX;
    const rates = new Map(this.page.map(({ name, rate, retired }) => [name, retired ? "retired" : rate ? `${rate}/s` : ""]));
    const item = (name) => choice(name, rates.get(name) ?? "", {
      checked: plot.includes(name),
      disabled: full && !plot.includes(name),
      onchange: ({ target }) => (target.checked ? plotSensor(name) : change({ plot: plot.filter((each) => each !== name) })),
    });
    const elsewhere = plot.filter((name) => !rates.has(name));
    fillList(this.sensors.content, [plot, ...rates], () =>
      [...elsewhere.map(item), elsewhere.length ? html("hr", {}) : "", ...[...rates.keys()].map(item)]);
    const part = this.matching > PAGE_SIZE ? `${offset + 1}–${offset + this.page.length} of ` : "";
    say(this.sensors.note, `${part}${counted(this.matching, "sensor")}${full ? `; ${PLOTTED_MAX} can be plotted` : ""}`);
    byId("previous-page").disabled = offset === 0;
    byId("next-page").disabled = offset + PAGE_SIZE >= this.matching;
  }

  #listChannels() {
    const all = new Map();
    for (const channel of this.plotted.flatMap(({ channels }) => channels)) {
      all.set(channel.name, [...(all.get(channel.name) ?? []), channel]);
    }
    const numeric = [...all.keys()].filter((name) => all.get(name).some(isNumeric));
    const chosen = numeric.filter((name) => view.channel?.includes(name) ?? true);
    for (const name of numeric) unticked[chosen.includes(name) ? "delete" : "add"](name);
    // Channels that only other sensors have stay chosen, for when those are plotted again.
    const allBut = (name) => (view.channel ?? chosen).filter((each) => each !== name);
    const item = ([name, alike]) => choice(name, [...new Set(alike.map(unitOf))].join(", "), {
      checked: chosen.includes(name),
      disabled: !numeric.includes(name),
      onchange: ({ target }) => change({ channel: target.checked ? [...allBut(name), name] : allBut(name) }),
    });
    fillList(this.channels.content, [chosen, ...all], () => [...all].map(item));
    const unknown = (view.plot ?? []).filter((name) => !this.plotted.some((each) => each.name === name));
    if (unknown.length) say(this.channels.note, `Not plotted: ${unknown.join(", ")}`, "bad");
    else say(this.channels.note, `${chosen.length} of ${counted(all.size, "channel")} plotted`);
  }
}
