// Who has held the frontier back, and for how much of the time it was how far behind.

import { byId, counted, html, row, say, table } from "./page.js";
import { offerDownload, probe } from "./server.js";
import { describe } from "./time.js";

const ASK_EVERY_MS = 2000;
const BAR_PIXELS = 130;
const HOLDERS_MAX = 50;

let asked = null;

const percent = (share) => `${(100 * share).toFixed(share < 0.0995 ? 1 : 0)}%`;

function bar({ up_to_ms: bound, share }, tallest) {
  const fill = html("i", {});
  fill.style.height = `${Math.ceil((BAR_PIXELS * share) / tallest)}px`;
  const label = bound === null ? "more" : bound < 1000 ? `${bound}` : `${bound / 1000} s`;
  const title = `${percent(share)} of the time: ${bound === null ? "more than that" : `up to ${describe(bound)}`}`;
  return html("div", { title }, share > 0 ? percent(share) : "", fill, label);
}

function show({ histogram, holders, max_lag_ms: worst, watched_ms: watched, span_ms: span, unwatched_groups: unwatched }) {
  const tallest = Math.max(...histogram.map(({ share }) => share));
  byId("lag-histogram").replaceChildren(...(tallest > 0 ? histogram.map((bucket) => bar(bucket, tallest)) : []));
  say(byId("lag-spread-note"), tallest > 0 ? `up to so many ms; ${describe(worst)} at worst` : "not measured");
  byId("holders").replaceChildren(table(["Held by", "Kind", "Group", "Share", "Mean lag", "Worst", "Why"],
    holders.slice(0, HOLDERS_MAX).map((each) => row([each.name, each.kind, each.group, percent(each.share),
      describe(each.mean_lag_ms), describe(each.max_lag_ms), each.why]))));
  say(byId("why-note"), [
    tallest > 0 && holders.length === 0 && "nothing, by over 10 ms",
    tallest > 0 && watched < 0.9 * span && `only ${describe(watched)} was watched`,
    unwatched.length > 0 && `nothing is known of ${counted(unwatched.length, "group")}`,
  ].filter(Boolean).join("; "));
}

function clear(note, tone) {
  byId("lag-histogram").replaceChildren();
  byId("holders").replaceChildren();
  say(byId("lag-spread-note"), "");
  say(byId("why-note"), note, tone);
}

// Call it often while the page of the cluster is shown.
export function showWhy(status) {
  const isLive = status.lateness_ms !== null;
  byId("why").hidden = byId("lag-spread").hidden = !isLive;
  if (!isLive) return;
  byId("why-span").onchange = () => showWhy(status);
  const parameters = { dataset: status.dataset, why: byId("why-span").value };
  const isSame = asked?.dataset === parameters.dataset && asked.why === parameters.why;
  if (isSame && (asked.pending || Math.abs(Date.now() - asked.at) < ASK_EVERY_MS)) return;
  if (!isSame) clear("");
  offerDownload("why", "status", parameters);
  const own = { ...parameters, at: Date.now(), pending: true };
  asked = own;
  probe("status", parameters, AbortSignal.timeout(5 * ASK_EVERY_MS))
    .then((ranking) => asked === own && show(ranking), (error) => asked === own && clear(error.message, "bad"))
    .finally(() => { own.pending = false; });
}
