// Reads this server's /v1 pages, and keeps a panel up to date with one.

import { say } from "./page.js";
import { formatInstant, readable } from "./time.js";

// A browser opens six connections to a server. Two are left for asking how it is.
const READS_MAX = 4;

export function urlOf(page, parameters) {
  const query = new URLSearchParams();
  for (const [name, given] of Object.entries(parameters)) {
    for (const value of [given].flat()) {
      if (value === null || value === undefined || value === false) continue;
      query.append(name, typeof value === "bigint" ? formatInstant(value) : value);
    }
  }
  return `v1/${page}?${query}`;
}

// By dataset. Each read takes a revision that is new enough for it, so only the newest covers them all.
export const newestRevisions = new Map();

async function open(page, parameters, signal) {
  const response = await fetch(urlOf(page, parameters), { signal }).catch(() => {
    throw new Error("the server does not answer");
  });
  const revision = response.headers.get("Freezeframe-Revision") ?? "";
  if (revision > (newestRevisions.get(parameters.dataset) ?? "")) newestRevisions.set(parameters.dataset, revision);
  if (response.ok) return response;
  const { error, message } = await response.json();
  if (error === "expired") dispatchEvent(new CustomEvent("expired", { detail: { page, ...parameters } }));
  throw Object.assign(new Error(readable(message)), { code: error });
}

export const probe = async (page, parameters, signal) => (await open(page, parameters, signal)).json();

let reads = 0;
const queued = [];

async function inTurn(read) {
  if (++reads > READS_MAX) await new Promise((resolve) => queued.push(resolve));
  try {
    return await read();
  } finally {
    --reads;
    queued.shift()?.();
  }
}

// Sets `lacksLate` to a warning, on an answer that late records would add to, or might.
// Likewise `inDoubt`, if some of its values may be wrong.
function withNotice(answer, { headers }) {
  const counts = (name) => Number(headers.get(`Freezeframe-Sensors-${name}`)) > 0;
  answer.inDoubt = [counts("In-Doubt") && "some values may have the wrong scale",
    counts("Out-Of-Date") && "some values are from before a lost span, and may be out of date"].filter(Boolean).join("; ") || false;
  const sensors = headers.get("Freezeframe-Sensors-With-Late-Records");
  if (sensors === "unknown") return Object.assign(answer, { lacksLate: "not checked for late records" });
  return Object.assign(answer, { lacksLate: Number(sensors) > 0 && "late records exist, and are not shown" });
}

// For `revive`. Numbers keep the server's digits, since a 64-bit integer may not fit a Number.
export const keepDigits = (_key, value, context) => (typeof value === "number" && context?.source) || value;

export const readObject = (page, parameters, signal, revive) => inTurn(async () => {
  const response = await open(page, parameters, signal);
  return withNotice(JSON.parse(await response.text(), revive), response);
});

// Gives up to `most` rows, and sets `more` on the array if there were others.
export const readRows = (page, parameters, signal, { most = Infinity, revive } = {}) => inTurn(async () => {
  const response = await open(page, parameters, signal);
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  const rows = withNotice([], response);
  for (let rest = ""; rows.length <= most;) {
    const { value, done } = await reader.read();
    if (done) return rows;
    const lines = (rest + value).split("\n");
    rest = lines.pop();
    for (const line of lines) rows.push(JSON.parse(line, revive));
  }
  await reader.cancel();
  return Object.assign(rows, { length: most, more: true });
});

export function offerDownload(name, page, parameters, extension = parameters?.format ?? "json") {
  const link = document.querySelector(`[data-download=${name}]`);
  if (!parameters) return link.removeAttribute("href");
  link.href = urlOf(page, parameters);
  link.download = `${parameters.dataset}-${name}.${extension}`;
}

const keyOf = (value) => JSON.stringify(value, (_, each) => (typeof each === "bigint" ? `${each}` : each));

// A part of the page that shows the answer to a read. It never keeps an answer whose successor failed.
export class Panel {
  #wanted = null;
  #age = null;
  #loading = null;

  // `clear` is called in place of `show` after a failure.
  constructor(element, { load, show, clear = () => this.content.replaceChildren() }) {
    Object.assign(this, { element, load, show, clear });
    this.content = element.querySelector(".content");
    this.note = element.querySelector(".note");
  }

  // A change of `wanted` abandons the load under way. A change of `age` waits for it.
  async update(wanted, age, ...given) {
    const changed = keyOf(wanted) !== this.#wanted;
    if (!changed && (this.#loading || keyOf(age) === this.#age)) return;
    this.#loading?.abort();
    const loading = new AbortController();
    this.#loading = loading;
    [this.#wanted, this.#age] = [keyOf(wanted), keyOf(age)];
    this.element.classList.add(changed ? "changing" : "renewing");
    try {
      const answer = await this.load(...given, loading.signal);
      if (!loading.signal.aborted) this.show(answer, ...given);
    } catch (error) {
      if (!loading.signal.aborted) this.fail(error.message);
    }
    if (loading.signal.aborted) return;
    this.#loading = null;
    this.element.classList.remove("changing", "renewing");
  }

  fail(why) {
    this.#age = null;
    this.clear();
    say(this.note, why, "bad");
  }

  // Shows only `why`, until the next update.
  rest(why, tone = "") {
    this.#loading?.abort();
    this.#wanted = this.#loading = null;
    this.element.classList.remove("changing", "renewing");
    this.clear();
    say(this.note, why, tone);
  }
}
