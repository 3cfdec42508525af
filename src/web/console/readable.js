// The parts of a window that can be read. Time between held spans may have expired or been lost,
// and the server refuses a whole read that touches any of that.

import { greatest, least, MS, SECOND } from "./time.js";
import { view } from "./view.js";

// Expiry moves in steps of up to a minute, and may take one while a read is on its way.
const MARGIN_MAX = 70n * SECOND;
const RETREATS_MAX = 3n;

// Each part costs a few reads.
const PARTS_MAX = 20;

// A derived channel needs the cycle before its first record, and outside a hold that may have expired.
export const CYCLE_ROOM = 50n * MS;

const expiring = new Set(); // The datasets of which a read has been refused as expired.

// What the refusals of one window's reads have shown:
//   endsAtLast  The time after the last record may have expired, as it does after a held span.
//   refusedEnd  Of the reads that showed that. More of them may yet be refused.
//   retreats    By the index of a span: how often expiry has overtaken its reads.
//   parts       Those that were first read after the latest change to these, and `last` as it was then.
let edge = { window: null };

// Gives `parts`, each with the `t0` and `t1` of a read. They are the nearest to the picture's
// instant, and `unread` has any others. `cut` says why the window has more than those, if it does.
// Unless some time has expired, late records may lie before the first record.
export function readableParts(from, to, { first, last, stable, spans: listed }) {
  const spans = listed ?? [[(first ?? stable) - 1n, last ?? stable]];
  const window = `${view.dataset} ${view.follow ?? [from, to]} ${spans.length} ${view.derive}`;
  if (window !== edge.window) edge = { window, endsAtLast: false, retreats: [], parts: null };
  const hasExpired = expiring.has(view.dataset);
  const trimmed = spans.map(([start, spanEnd], index) => {
    const end = index + 1 < spans.length || spanEnd < (last ?? spanEnd) || edge.endsAtLast ? spanEnd : stable;
    const t1 = least(to, end);
    if (index === 0 && !hasExpired) return { index, t0: from, t1 };
    // Each retreat leaves out half of the rest, up to what is about to expire.
    const length = end - start;
    const retreat = least(length - (length >> (edge.retreats[index] ?? 0n)), MARGIN_MAX);
    const safe = start + greatest(retreat, view.derive ? least(CYCLE_ROOM, length / 4n) : 0n);
    const t0 = greatest(from, safe < to || listed ? safe : start);
    return { index, t0, t1, retreated: retreat > 0n && start < to && t0 > greatest(from, start) };
  });
  const all = trimmed.filter(({ t0, t1 }) => t0 < t1);

  const near = view.at ?? to;
  const distance = ({ t0, t1 }) => Number(greatest(greatest(t0 - near, near - t1), 0n));
  const nearest = new Set([...all].sort((a, b) => distance(a) - distance(b)).slice(0, PARTS_MAX));
  const parts = all.filter((part) => nearest.has(part));
  if (hasExpired && !edge.parts) Object.assign(edge, { parts, last });
  const isWhole = from >= stable || (all.length === 1 && all[0].t0 === from && all[0].t1 === least(to, stable));
  const cut = !isWhole && (trimmed.some(({ retreated }) => retreated) ? "grey: expired, or about to" : "grey: no records are kept");
  return { parts: parts.map(({ t0, t1 }) => ({ t0, t1 })), unread: all.filter((part) => !nearest.has(part)), cut };
}

// Gives the parts that `read` could read, and its answers. One that has just expired does not hide the others.
export async function readEach(parts, read) {
  const outcomes = await Promise.allSettled(parts.map(read));
  const failures = outcomes.filter(({ status }) => status === "rejected").map(({ reason }) => reason);
  const failure = failures.length === parts.length ? failures[0] : failures.find(({ code }) => code !== "expired");
  if (failure) throw failure;
  const isRead = (_, index) => outcomes[index].status === "fulfilled";
  return { parts: parts.filter(isRead), answers: outcomes.filter(isRead).map(({ value }) => value), leftOut: failures[0]?.message };
}

// For a scene that has no part.
export const whyNoParts = ({ cut }) => (cut ? "No records of this window are kept." : "The dataset has no stable records in this window.");

// Takes note of a read that was refused as expired. Gives whether the parts may have changed.
export function noteExpired({ page, dataset, t0, t1 }) {
  if (!expiring.has(dataset)) return Boolean(expiring.add(dataset));
  // Events are also refused for a value from before the window, and a picture for its own instant.
  if (dataset !== view.dataset || page === "events") return false;
  // A read that began before the latest change says nothing new.
  const part = edge.parts?.findLast((each) => t0 >= each.t0);
  if (!part || (part !== edge.parts.at(-1) && t0 >= part.t1)) return false;
  const retreats = edge.retreats[part.index] ?? 0n;
  if (!edge.endsAtLast && edge.last !== null && part.t1 > edge.last) Object.assign(edge, { endsAtLast: true, refusedEnd: t1 });
  else if (retreats < RETREATS_MAX && t1 !== edge.refusedEnd) edge.retreats[part.index] = retreats + 1n;
  else return false;
  edge.parts = null;
  return true;
}
