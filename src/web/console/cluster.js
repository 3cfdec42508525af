// The page of the cluster's own state.

import { byId, counted, html, row, say, span, table, themed } from "./page.js";
import { axis, uPlot } from "./plot.js";
import { offerDownload } from "./server.js";
import { describe } from "./time.js";
import { showWhy } from "./why.js";

const LAG_SECONDS = 120;
const SAMPLE_GAP_SECONDS = 4;
const REJECTIONS_MAX = 200;

let shown = null;
let lags = [];
let lagPlot = null;

function noteLag(status) {
  if (status.dataset !== shown?.dataset) lags = [];
  const now = Date.parse(status.now) / 1000;
  lags = lags.filter(([at]) => at >= now - LAG_SECONDS && at < now);
  if (lags.length && now - lags.at(-1)[0] > SAMPLE_GAP_SECONDS) lags.push([now - 1, null]);
  lags.push([now, status.lag_ms]);
}

function showLag({ lag_ms: lag, lateness_ms: lateness }) {
  say(byId("lag-now"), lag === null ? "not measured" : `${describe(lag)} now; lateness is ${describe(lateness)}`);
  const size = { width: byId("lag").clientWidth, height: 190 };
  if (!uPlot || size.width === 0) return;
  const labels = (scale) => (_, splits) => splits.map((value) => describe(value * scale));
  lagPlot ??= new uPlot({
    ...size, legend: { show: false }, cursor: { show: false },
    scales: { x: { time: false, range: [-LAG_SECONDS, 0] }, y: { range: (_, __, most) => [0, 1.2 * most || 1] } },
    axes: [axis({ values: labels(1000), incrs: [30], size: 26 }), axis({ values: labels(1), size: 64 })],
    series: [{}, { stroke: themed("accent"), width: 1.5 }],
  }, [[], []], byId("lag"));
  lagPlot.setSize(size);
  lagPlot.setData([lags.map(([at]) => at - lags.at(-1)[0]), lags.map(([, each]) => each)]);
}

function groupTile(group, nodes) {
  const replica = (id) => {
    const state = nodes.get(id)?.state;
    const look = ["down", "failed"].includes(state) ? "down" : group.members.includes(id) ? "member" : "learner";
    return html("span", { className: `replica ${look}`, title: `node ${id}: ${state}` }, id);
  };
  const title = group.held_by?.why ?? (group.lag_ms === null ? "" : `${describe(group.lag_ms)} behind`);
  return html("div", { className: group.held_by ? "group held" : "group", title },
    html("div", {}, html("b", {}, group.id), html("small", {}, `epoch ${group.term}.${group.view}`)),
    html("div", {}, ...[...group.members, ...group.learners].sort((a, b) => a - b).map(replica)));
}

function showSensors({ clocks, rejections }) {
  say(byId("clocks-note"), clocks.tracked ? `${clocks.tracked} tracked and corrected` : "none is being corrected");
  byId("clocks").replaceChildren(table(["Furthest off", "Offset", "Drift", "Uncertainty"],
    clocks.worst.map((clock) => row([clock.sensor, describe(clock.offset_ns / 1e6),
      `${clock.drift_ppm.toFixed(1)} ppm`, clock.uncertainty_ns === null ? "unknown" : describe(clock.uncertainty_ns / 1e6)]))));
  byId("rejected").hidden = rejections.length === 0;
  const cut = rejections.length > REJECTIONS_MAX ? `; the latest ${REJECTIONS_MAX} are shown` : "";
  say(byId("rejections-note"), `records of ${counted(rejections.length, "sensor")}${cut}`, "bad");
  byId("rejections").replaceChildren(table(["Sensor", "Records", "Why, and the remedy"],
    rejections.slice(0, REJECTIONS_MAX).map(({ sensor, count, error }) => row([sensor, span("bad", count), error]))));
}

// `status` is null unless it is current.
export function showCluster(status) {
  byId("cluster").classList.toggle("unknown", !status);
  if (!status) {
    byId("groups").replaceChildren();
    say(byId("lag-now"), "");
    return;
  }
  if (status !== shown) noteLag(status);
  shown = status;
  if (byId("cluster").hidden) return;
  offerDownload("status", "status", { dataset: status.dataset });
  const warnings = [...(status.held_by ? [status.held_by.why] : []), ...status.warnings];
  byId("warnings").replaceChildren(...warnings.map((warning) => html("li", {}, warning)));
  const nodes = new Map(status.nodes.map((node) => [node.id, node]));
  byId("groups").replaceChildren(...[...status.groups, status.directory].map((group) => groupTile(group, nodes)));
  showLag(status);
  showWhy(status);
  showSensors(status);
}
