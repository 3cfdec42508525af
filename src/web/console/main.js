// The console. Whatever happens, `render` works out the scene and offers it to each part, which
// reads again only if its own share has changed.

import { Chooser } from "./chooser.js";
import { showCluster } from "./cluster.js";
import "./downloads.js";
import { Firings } from "./firings.js";
import { Health } from "./health.js";
import { Lists } from "./lists.js";
import { byId } from "./page.js";
import { Phasors } from "./phasors.js";
import { Picture } from "./picture.js";
import { Plots } from "./plots.js";
import { noteExpired, readableParts } from "./readable.js";
import { newestRevisions } from "./server.js";
import { floorTo, fromMs, greatest, least, roundStep, SECOND } from "./time.js";
import { change, damage, openDataset, view, watchView } from "./view.js";
import { chooseWindow, EARLIEST, Window } from "./window.js";

// The catalogue and the late log may change at any time, and are read again this often.
const SLOW_RENEWAL_MS = 5000;

watchView(render);
const health = new Health(render);
const chooser = new Chooser(render);
const timeWindow = new Window();
const plots = new Plots();
const picture = new Picture(render);
const lists = new Lists();
const phasors = new Phasors();
const firings = new Firings();

const slowAge = () => Math.floor(Date.now() / SLOW_RENEWAL_MS);

function sceneIn(bounds) {
  const { archive } = health;
  const length = view.follow && greatest(fromMs(1000 * view.follow), 1000n);
  const to = length ? floorTo(archive ? bounds.last ?? 0n : bounds.stable, least(roundStep(length, 10_000), SECOND)) : view.to;
  const from = length ? greatest(to - length, EARLIEST) : view.from;
  const { parts, unread, cut } = readableParts(from, to, bounds);
  const read = { dataset: view.dataset, current_names: true };
  const late = view.late ? { with_late: true, revision: view.revision } : {};
  return {
    bounds, archive, from, to, parts, unread, cut, read, late, slowAge: slowAge(),
    at: view.at ?? parts.at(-1)?.t1 ?? least(to, bounds.stable),
    wanted: [read, late, view.follow ?? [from, to]],
    age: [parts, !(view.late && view.revision) && slowAge()], // Without late records, the notice of them may change.
  };
}

function showLateSwitch() {
  byId("late").checked = view.late;
  byId("pin").hidden = !view.late || !(view.revision ?? newestRevisions.get(view.dataset));
  byId("pin").textContent = view.revision ? `as logged by ${view.revision}; show the latest` : "keep to this revision";
}

function showRecords() {
  const { bounds } = health;
  const hasWindow = view.follow || (view.from !== null && view.to > view.from);
  if (bounds && !hasWindow) return chooseWindow(bounds, health.archive);
  chooser.update(slowAge());
  showLateSwitch();
  const scene = bounds ? sceneIn(bounds) : null;
  timeWindow.update(scene);
  if (!scene) {
    const why = health.extent.error?.message ?? "";
    for (const { panel } of [plots, picture, phasors, firings, lists.events, lists.gaps]) panel.rest(why, "bad");
    return;
  }
  plots.update(scene, chooser.plotted);
  picture.update(scene, chooser, view.list === "picture");
  lists.update(scene);
  phasors.update(scene, chooser.plotted);
  firings.update(scene);
}

// A dataset that the address names is shown even if there is none such, but cannot be chosen.
function showChoices(datasets) {
  const select = byId("dataset");
  const names = [...new Set([...datasets, view.dataset ?? []].flat())];
  if (select.dataset.key !== JSON.stringify([datasets, names])) {
    select.dataset.key = JSON.stringify([datasets, names]);
    select.replaceChildren(...names.map((name) => Object.assign(new Option(name, name), { disabled: !datasets.includes(name) })));
  }
  if (select.value !== view.dataset) select.value = view.dataset;
  for (const field of ["tab", "list"]) {
    for (const button of document.querySelectorAll(`[data-sets=${field}] button`)) {
      button.ariaPressed = button.value === view[field];
      button.onclick = () => change({ [field]: button.value });
    }
    for (const part of document.querySelectorAll(`[data-${field}]`)) part.hidden = part.dataset[field] !== view[field];
  }
}

let datasets = [];

function render() {
  health.update();
  const status = health.status.value;
  if (status && view.dataset === null) return change({ dataset: status.dataset }, { minor: true });
  datasets = health.datasets ?? datasets;
  showChoices(datasets);
  byId("damage").hidden = damage.length === 0;
  byId("damage").textContent = `This link is damaged, so the view may not be the one that was sent. Not used: ${damage.join(", ")}`;
  document.title = `${view.dataset ?? ""} · freezeframe`;
  for (const part of document.querySelectorAll("[data-sets=tab], button[value=firings]")) part.hidden = health.limited;
  if (health.limited && view.tab !== "records") return change({ tab: "records" }, { minor: true });
  showCluster(health.limited ? null : health.status.current);
  if (view.tab === "records" && view.dataset !== null && (status || health.status.error)) showRecords();
}

byId("late").onchange = ({ target }) => change({ late: target.checked, revision: null });
byId("pin").onclick = () => change({ revision: view.revision ? null : newestRevisions.get(view.dataset) });
byId("verdict").onclick = () => change({ tab: "cluster" });
byId("dataset").onchange = ({ target }) => openDataset(target.value);

addEventListener("expired", ({ detail }) => noteExpired(detail) && render());

addEventListener("keydown", (event) => {
  const typing = event.target.matches("input:not([type=checkbox]), select");
  if (typing || event.ctrlKey || event.altKey || event.metaKey || view.tab !== "records") return;
  const button = {
    ArrowLeft: event.shiftKey ? "earlier" : "step-back",
    ArrowRight: event.shiftKey ? "later" : "step-on",
    "+": "zoom-in", "=": "zoom-in", "-": "zoom-out",
  }[event.key];
  if (!button) return;
  event.preventDefault();
  byId(button).click();
});

render();
