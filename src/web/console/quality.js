// Which values of records with bad data are still good. The server judges: an expression is NaN
// wherever its channel is bad.

import { channelsOf, inQuotes } from "./derived.js";

const EXPRESSIONS_MAX = 100;

export const isBad = ({ flags }) => flags.includes("bad_data");

// Sets `good` on each record, to the names of its good channels. `read` gives the same records again,
// with other channels.
export async function markGoodValues({ channels, derived = [] }, records, read) {
  if (!records.some(isBad)) return;
  const made = derived.flatMap(channelsOf);
  const stored = channels.map(({ name }) => name).filter((name) => !made.includes(name) && !(name.includes('"') && name.includes("'")));
  for (const record of records) record.good = new Set(made);
  while (stored.length) {
    const some = stored.splice(0, EXPRESSIONS_MAX);
    const judged = await read({ derive: some.map((name, n) => `"good ${n}" = ${inQuotes(name)}`), channels: "good *" });
    judged.forEach(({ values }, row) => {
      for (const [n, name] of some.entries()) if (Number.isFinite(Number(values[`good ${n}`]))) records[row]?.good.add(name);
    });
  }
}
