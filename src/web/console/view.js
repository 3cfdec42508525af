// What is being looked at. The address holds all of it, so it can be sent to somebody else.

import { formatInstant, parseInstant } from "./time.js";

const text = { read: ([first]) => first, write: (value) => [value] };
const oneOf = (...words) => ({ ...text, read: ([first]) => (words.includes(first) ? first : null) });
const flag = { read: () => true, write: () => ["1"] };
const instant = { read: ([first]) => parseInstant(first), write: (at) => [formatInstant(at)] };
const number = { read: ([first]) => (Number(first) > 0 && Number(first) < 1e10 ? Number(first) : null), write: (n) => [n] };
const names = { read: (all) => all.filter(Boolean), write: (all) => (all.length ? all : [""]) };

// Each field's kind, and what it is if the address leaves it out.
const FIELDS = {
  dataset: [text, null],
  tab: [oneOf("records", "cluster"), "records"],
  from: [instant, null],
  to: [instant, null],
  follow: [number, null], // Instead of those two: this many seconds, up to the frontier.
  at: [instant, null], // The picture's instant, or else the end of the window.
  plot: [names, null],
  channel: [names, null], // All, if null.
  derive: [text, ""], // Definitions of channels, between semicolons.
  search: [text, ""],
  page: [number, 1],
  list: [oneOf("picture", "phasors", "events", "firings", "gaps"), "picture"],
  where: [text, ""],
  late: [flag, false],
  revision: [text, null],
};

export const view = {};
export const damage = []; // The parts of the address that could not be used, until the next step.
let render = () => {};

function readAddress() {
  const given = new URLSearchParams(location.hash.slice(1));
  damage.length = 0;
  for (const [name, value] of given) if (!Object.hasOwn(FIELDS, name)) damage.push(value ? `${name}=${value}` : name);
  for (const [name, [kind, usual]] of Object.entries(FIELDS)) {
    const value = given.has(name) ? kind.read(given.getAll(name)) : usual;
    if (value === null && given.has(name)) damage.push(`${name}=${given.get(name)}`);
    view[name] = value ?? usual;
  }
  if ((view.from === null) !== (view.to === null) || (view.from !== null && view.to <= view.from)) {
    for (const end of ["from", "to"]) if (view[end] !== null) damage.push(`${end}=${given.get(end)}`);
    view.from = view.to = null;
  }
}

// A change that is `minor` is no step for the browser's Back button.
export function change(fields, { minor = false } = {}) {
  Object.assign(view, fields);
  if (!minor) damage.length = 0;
  const address = new URLSearchParams();
  for (const [name, [kind, usual]] of Object.entries(FIELDS)) {
    if (view[name] !== usual) for (const value of kind.write(view[name])) address.append(name, value);
  }
  const hash = `#${address}`.replaceAll("%3A", ":").replaceAll("%2F", "/");
  if (hash !== location.hash) history[minor ? "replaceState" : "pushState"](null, "", hash);
  render();
}

export function openDataset(dataset) {
  const usual = Object.entries(FIELDS).map(([name, [, value]]) => [name, value]);
  change({ ...Object.fromEntries(usual), dataset, tab: view.tab });
}

export function watchView(onChange) {
  render = onChange;
  readAddress();
  addEventListener("hashchange", () => {
    readAddress();
    render();
  });
}
