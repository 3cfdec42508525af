// The latest firings of the dataset's triggers, whatever the window. Each leads to its span.

import { definitionsThatFit, expressionsIn } from "./derived.js";
import { byId, counted, html, row, say, span, table } from "./page.js";
import { showNumber } from "./plot.js";
import { CYCLE_ROOM } from "./readable.js";
import { offerDownload, Panel, readObject, readRows } from "./server.js";
import { least, MS, parseInstant, showInstant } from "./time.js";
import { change, view } from "./view.js";

const ROWS_MAX = 500;

// The sensor is plotted alone, since another's scale could hide the fault. The console goes by
// present names, and the one that the sensor had when it fired may be another's now.
async function plotFiring({ current_name: name, derive }, at, window) {
  const { dataset } = view;
  let definitions = expressionsIn(derive);
  if (definitions.length > 1) {
    definitions = await definitionsThatFit((more) => readObject("sensors", { dataset, sensors: name, ...more }), definitions);
  }
  if (view.dataset !== dataset) return;
  change({ ...window, at, follow: null, plot: [name], channel: null, derive: definitions.join("; ") || view.derive });
}

function firingRow(firing) {
  const { trigger, sensor, current_name: name, channel, value, held } = firing;
  const [at, start, end] = [firing.stamp, firing.from, firing.to].map((each) => parseInstant(each));
  const from = start + least(CYCLE_ROOM, (at - start) / 2n);
  const onclick = () => plotFiring(firing, at, from < end ? { from, to: end } : { from: at - MS, to: at + MS });
  return row([html("button", { type: "button", title: "Plot its span", onclick }, showInstant(at)), trigger,
    span("", name, span("faint", name === sensor ? "" : ` (then ${sensor})`)), channel,
    showNumber(Number(value)), held ? "held" : span("faint", "no longer held")], at === view.at ? "chosen" : "");
}

export class Firings {
  constructor() {
    this.panel = new Panel(byId("firings"), {
      load: (dataset, signal) => readRows("firings", { dataset, details: true, limit: ROWS_MAX + 1 }, signal, { most: ROWS_MAX }),
      show: (firings) => {
        this.panel.content.replaceChildren(table(["Fired", "Trigger", "Sensor", "Channel", "Value", "Its span"], firings.map(firingRow)));
        say(this.panel.note, firings.length === 0 ? "No trigger has fired. `freezeframe trigger add` makes one."
          : `${firings.more ? "The latest " : ""}${counted(firings.length, "firing")}`);
      },
    });
  }

  update({ read: { dataset }, slowAge }) {
    offerDownload("firings", "firings", { dataset, format: "csv" });
    if (view.list === "firings") this.panel.update([dataset, view.at], slowAge, dataset);
    else this.panel.rest("");
  }
}
