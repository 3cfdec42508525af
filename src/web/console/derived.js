// The channels that the server works out for this view, such as "I0 = abs(zero(Ia, Ib, Ic))".

import { byId, fill } from "./page.js";
import { change, view } from "./view.js";

// A semicolon between quotes is part of a name.
export const expressionsIn = (text) => (text.match(/(?:"[^"]*"|'[^']*'|[^;])+/g) ?? []).map((each) => each.trim()).filter(Boolean);

export const inQuotes = (name) => (name.includes('"') ? `'${name}'` : `"${name}"`);

// A phasor makes two.
export function channelsOf(definition) {
  const [, , quoted, plain] = /^(?:(["'])(.*?)\1|([^=\s]*))/.exec(definition);
  const name = quoted ?? plain;
  return [name, `${name}.mag`, `${name}.angle`];
}

// A read is refused if one of its definitions fits none of its sensors.
export const definitionsFor = (sensors) =>
  expressionsIn(view.derive).filter((each) => sensors.some(({ derived }) => derived?.includes(each)));

// Those of the definitions that fit some sensor, for a `read` that is refused otherwise.
export async function definitionsThatFit(read, definitions) {
  const fitting = [];
  for (const each of definitions) await read({ derive: [...fitting, each] }).then(() => fitting.push(each), () => {});
  return fitting;
}

// With any derived channel the server reads every record, which plain conditions do not need.
export function definitionsUsedBy(conditions) {
  const all = expressionsIn(view.derive);
  const words = (conditions.match(/"[^"]*"|'[^']*'|[\w.]+/g) ?? []).map((word) => word.replace(/^["']|["']$/g, ""));
  return all.slice(0, all.findLastIndex((each) => channelsOf(each).some((name) => words.includes(name))) + 1);
}

// Gives the sensors their derived channels, and sets `derived` on each to the definitions that fit
// it. If those are wrong, the sensors come without any, and `mistake` says why.
export async function withDerived(read, derive) {
  if (derive.length === 0) return read({});
  try {
    const { sensors } = await read({ derive });
    const fits = ({ channels }, definition) => channels.some(({ name }) => channelsOf(definition).includes(name));
    return { sensors: sensors.map((sensor) => ({ ...sensor, derived: derive.filter((each) => fits(sensor, each)) })) };
  } catch ({ message }) {
    return { ...await read({}), mistake: message };
  }
}

export function showDefinitions(mistake) {
  fill(byId("derive"), view.derive);
  byId("derive-mistake").hidden = !mistake;
  byId("derive-mistake").textContent = mistake ?? "";
}

byId("derive-form").onsubmit = (event) => {
  event.preventDefault();
  const derive = byId("derive").value.trim();
  change({ derive, channel: view.channel && [...new Set([...view.channel, ...expressionsIn(derive).flatMap(channelsOf)])] });
};
