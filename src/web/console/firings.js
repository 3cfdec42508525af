// The latest firings of the dataset's triggers, whatever the window. Each leads to its span.

import { plotSensor } from "./chooser.js";
import { byId, counted, html, row, say, span, table } from "./page.js";
import { showNumber } from "./plot.js";
import { offerDownload, Panel, readRows } from "./server.js";
import { least, MS, parseInstant, showInstant } from "./time.js";
import { view } from "./view.js";

const ROWS_MAX = 500;

// A derived channel needs the cycle before the window, and outside a hold that may have expired.
const CYCLE_ROOM = 50n * MS;

function firingRow({ trigger, stamp, sensor, channel, value, held, ...ends }) {
  const [at, start, end] = [stamp, ends.from, ends.to].map((each) => parseInstant(each));
  const from = start + least(CYCLE_ROOM, (at - start) / 2n);
  const window = from < end ? { from, to: end } : { from: at - MS, to: at + MS };
  const onclick = () => plotSensor(sensor, { ...window, at, follow: null, channel: null });
  return row([html("button", { type: "button", title: "Plot its span", onclick }, showInstant(at)), trigger, sensor, channel,
    showNumber(Number(value)), held ? "held" : span("faint", "no longer held")], at === view.at ? "chosen" : "");
}

export class Firings {
  constructor() {
    this.panel = new Panel(byId("firings"), {
      load: (dataset, signal) => readRows("firings", { dataset, limit: ROWS_MAX + 1 }, signal, { most: ROWS_MAX }),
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
