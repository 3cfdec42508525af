// Asks how the cluster is, and gives the verdict at the top of the page.

import { byId, counted, say } from "./page.js";
import { probe } from "./server.js";
import { describe, noteServerTime, parseInstant, readable, toMs } from "./time.js";
import { view } from "./view.js";

const POLL_MS = 1000;

// Asking a cluster whose nodes hang takes the server two seconds. Nothing older than this is shown.
const TRUSTED_MS = 4000;

// A frontier this far beyond the lateness has stalled, and a dataset this long without records is silent.
const STALLED_MS = 1000;
export const SILENT_MS = 3000;

const NODES_NAMED_MAX = 3;

// What is wrong with a node, by its state. A paused one is "down".
const AILMENTS = { down: "does not answer", learner: "is behind", recovering: "is recovering", failed: "has failed", full: "has a full disk" };

function ailing(nodes) {
  const all = nodes.filter(({ state }) => Object.hasOwn(AILMENTS, state));
  const named = all.slice(0, NODES_NAMED_MAX).map(({ id, state }) => `node ${id} ${AILMENTS[state]}`);
  return all.length > named.length ? [...named, `and ${counted(all.length - named.length, "other node")}`] : named;
}

// The latest answer to one question, asked again and again.
class Poll {
  value = null;
  error = null;
  #heardAt = Date.now();
  #asking = null;

  constructor(page, onAnswer, parameters = () => ({ dataset: view.dataset })) {
    Object.assign(this, { page, onAnswer, parameters });
  }

  get age() { return Math.abs(Date.now() - this.#heardAt); }
  get current() { return this.age < TRUSTED_MS && !this.error ? this.value : null; }

  async ask() {
    if (this.#asking) return;
    const asking = new AbortController();
    this.#asking = asking;
    const askedAt = Date.now();
    const giveUp = setTimeout(() => asking.abort(), 2 * TRUSTED_MS);
    const outcome = await probe(this.page, this.parameters(), asking.signal)
      .then((value) => ({ value, error: null }), (error) => ({ error }));
    clearTimeout(giveUp);
    if (asking !== this.#asking) return;
    this.#asking = null;
    Object.assign(this, outcome);
    // An answer that was long on its way may be as old as its question.
    if (outcome.value) this.#heardAt = Date.now() - askedAt < TRUSTED_MS ? Date.now() : askedAt;
    this.onAnswer();
  }

  restart() {
    this.#asking?.abort();
    this.value = this.error = this.#asking = null;
    this.#heardAt = Date.now();
    this.ask();
  }
}

export class Health {
  #dataset;

  constructor(render) {
    this.status = new Poll("status", () => {
      if (this.status.current) noteServerTime(parseInstant(this.status.current.now));
      if (this.status.error?.code === "not_found") this.usualStatus.ask();
      render();
    });
    this.usualStatus = new Poll("status", render, () => ({})); // Of the server's own dataset.
    this.extent = new Poll("extent", render);
    setInterval(() => {
      this.status.ask();
      this.extent.ask();
      render();
    }, POLL_MS);
    // A hidden tab's timers are slowed, so what it has is old.
    document.addEventListener("visibilitychange", render);
  }

  // Their names, even if the dataset that is asked for is not among them.
  get datasets() {
    return ((this.status.error?.code === "not_found" && this.usualStatus.value) || this.status.value)?.datasets;
  }

  get archive() {
    const status = this.status.value;
    return this.limited ? status.archive : status?.lateness_ms === null && status.groups.length > 0;
  }

  // The credential is for some sensors only, and shows nothing of the cluster.
  get limited() { return Boolean(this.status.value?.only_sensors); }

  // The dataset's first and last records, its frontier, and any separate spans, as last known.
  get bounds() {
    const { first, last, stable, spans } = this.extent.value ?? {};
    return stable && {
      first: parseInstant(first), last: parseInstant(last), stable: parseInstant(stable),
      spans: spans?.map((ends) => ends.map((end) => parseInstant(end))),
    };
  }

  update() {
    if (this.#dataset !== view.dataset) {
      this.#dataset = view.dataset;
      this.status.restart();
      this.extent.restart();
    }
    const [text, tone] = this.#verdict();
    say(byId("verdict"), text, tone);
    byId("verdict").title = text;
    document.body.classList.toggle("out-of-touch", tone === "bad" && !this.status.current);
  }

  #verdict() {
    const status = this.status.current;
    if (!status) {
      const { error, value, age } = this.status;
      if (!error && age < TRUSTED_MS) return ["Asking the cluster…", ""];
      const since = value ? `. Last heard ${describe(Math.round(age / 1000) * 1000)} ago` : "";
      return [`Not current: ${error?.message ?? "the server does not answer"}${since}`, "bad"];
    }
    const { held_by: held, lag_ms: lag, lateness_ms: lateness, warnings = [], nodes = [] } = status;
    const stalled = !this.archive && (lag === null || lag > lateness + STALLED_MS);
    if (stalled || ["replica", "lost", "disk"].includes(held?.kind)) {
      const by = lag === null ? "" : ` by ${describe(lag)}`;
      return [`Held back${by}: ${readable(held?.why ?? "the frontier has stopped")}`, stalled || this.archive || held.kind !== "replica" ? "bad" : "warn"];
    }
    if (held?.kind === "archive") return [held.why, "warn"];
    if (!this.extent.current) {
      const { error, age } = this.extent;
      if (!error && age < TRUSTED_MS) return ["Asking the cluster…", ""];
      return [`Records cannot be read: ${error?.message ?? "there is no answer"}`, "bad"];
    }
    const onTime = held?.kind === "sensor" && lag < lateness;
    const doubts = warnings.length + (held && !onTime ? 1 : 0);
    const also = [...ailing(nodes), ...(doubts ? [counted(doubts, "warning")] : [])].map((each) => ` · ${each}`).join("");
    if (this.archive) return [`A finished archive${also}`, also ? "warn" : ""];
    const { last, stable } = this.bounds;
    if (last === null) return [`No sensor has reported yet${also}`, "warn"];
    const silence = toMs(stable - last);
    if (silence > SILENT_MS) return [`No sensor has reported for ${describe(silence)}${also}`, "warn"];
    if (this.limited) return [`Live, for ${status.only_sensors.join(", ")}`, "good"];
    return [`Live, ${describe(lag)} behind${also}`, also ? "warn" : "good"];
  }
}
