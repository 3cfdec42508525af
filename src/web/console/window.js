// The span of time that is shown: its fields, its buttons and keys, and its place in the dataset.

import { SILENT_MS } from "./health.js";
import { byId, fill } from "./page.js";
import { DAY, floorTo, fromMs, greatest, HOUR, least, parseInstant, roundStep, SECOND, showInstant, toMs } from "./time.js";
import { change, view } from "./view.js";

const LENGTH_MIN = 1000n;
export const [EARLIEST, LATEST] = [parseInstant("1824-01-01T00:00Z"), parseInstant("2116-01-01T00:00Z")];
const FOLLOWED_SECONDS = 10;
const FOLLOWED_SECONDS_MAX = 6e9;

// Its ends are rounded outwards, to what a person would type.
export function showWindow(from, to, fields = {}, options = {}) {
  const step = roundStep(greatest(to - from, LENGTH_MIN), 2000);
  const start = greatest(floorTo(from, step), EARLIEST);
  const end = least(floorTo(greatest(to, start + LENGTH_MIN) - 1n, step) + step, LATEST);
  change({ from: start, to: end, follow: null, ...fields }, options);
}

export function zoom({ from, to }, factor, middle = null) {
  if (view.follow && middle === null) return change({ follow: Math.min(Number((view.follow * factor).toPrecision(3)), FOLLOWED_SECONDS_MAX) });
  const centre = middle ?? (view.at !== null && view.at > from && view.at < to ? view.at : (from + to) / 2n);
  const scaled = (at) => centre + fromMs(toMs(at - centre) * factor);
  showWindow(scaled(from), scaled(to));
}

function pan({ from, to }, direction) {
  const shift = least(greatest(direction * (to - from) / 2n, EARLIEST - from), LATEST - to);
  change({ from: from + shift, to: to + shift, follow: null });
}

// Takes the picture there, and brings it into the window if it is not.
export function showInstantIn({ from, to }, at, options) {
  const start = at >= from && at <= to ? from : at - (to - from) / 2n;
  change({ at, from: start, to: start + to - from, follow: null }, options);
}

// For an address that names no window: an archive whole, or else the latest records.
export function chooseWindow({ first, last, stable }, archive) {
  const recent = BigInt(FOLLOWED_SECONDS) * SECOND;
  const start = archive ? first : first && greatest(first, last - recent);
  if (start !== null && (archive || stable - last > recent)) showWindow(start - 1n, last, {}, { minor: true });
  else change({ follow: FOLLOWED_SECONDS }, { minor: true });
}

const isTimeOfDay = (input) => /^\d\d:/.test(input.value.trim());

// `at` is a time of day on the date that is shown. The day before or after is meant instead if that
// is in the window or a few hours from it, or if `at` is well past the dataset's end.
function onLikelyDay(at, { from, to, bounds: { first, last, stable }, archive }) {
  const distance = (each) => greatest(greatest(from - each, each - to), 0n);
  if (distance(at) === 0n) return at;
  const near = [at - DAY, at + DAY].find((each) => distance(each) === 0n || distance(each) + DAY / 2n < distance(at));
  const end = (archive && last) || stable;
  return near ?? (first !== null && at > end + HOUR && at - DAY > first - HOUR && at - DAY <= end ? at - DAY : at);
}

// An instant typed into a field, or null if the field has been marked wrong. A time of day is taken
// on the date of `near`, and then `place` may move it to another.
export function typedInstant(input, scene, near, place = onLikelyDay) {
  const typed = parseInstant(input.value.trim(), near);
  const at = typed !== null && isTimeOfDay(input) ? place(typed, scene) : typed;
  const fits = at !== null && at >= EARLIEST && at <= LATEST;
  input.setCustomValidity(fits ? "" : "Give a time in UTC, such as 2027-01-04 14:02:07.000350, 14:02:07 or now-5s");
  input.oninput = input.onblur = () => input.setCustomValidity("");
  return input.reportValidity() ? at : null;
}

export class Window {
  #scene = null;
  #dragFrom = null;

  constructor() {
    const withScene = (act) => (event) => this.#scene && act(this.#scene, event);
    const actions = {
      earlier: (scene) => pan(scene, -1n),
      later: (scene) => pan(scene, 1n),
      "zoom-in": (scene) => zoom(scene, 0.5),
      "zoom-out": (scene) => zoom(scene, 2),
      whole: ({ bounds: { first, last } }) => first !== null && showWindow(first - 1n, last),
      follow: ({ from, to }) => (view.follow ? showWindow(from, to)
        : change({ follow: Number((toMs(to - from) / 1000).toPrecision(2)), from: null, to: null, at: null })),
    };
    for (const [id, act] of Object.entries(actions)) byId(id).onclick = withScene(act);
    byId("window").onsubmit = (event) => {
      event.preventDefault();
      withScene((scene) => this.#takeFields(scene))();
    };
    const track = byId("track");
    track.onpointerdown = ({ pointerId, clientX }) => {
      track.setPointerCapture(pointerId);
      this.#dragFrom = clientX;
    };
    track.onpointermove = withScene((_scene, { clientX }) =>
      this.#dragFrom !== null && this.#placeThumb(...this.#dragged(clientX)));
    track.onpointerup = withScene(({ from, to }, { clientX }) => {
      if (this.#dragFrom === null) return;
      const [start, end] = this.#dragged(clientX);
      const half = Math.abs(clientX - this.#dragFrom) < 4 ? (to - from) / 2n : 0n;
      this.#dragFrom = null;
      showWindow(start - half, (half ? start : end) + half);
    });
  }

  // From 23:59 to 00:01 crosses midnight. Otherwise, if one end lies past the other, the window
  // keeps its length.
  #takeFields(scene) {
    const from = typedInstant(byId("from"), scene, scene.from);
    const afterFrom = (at) => {
      const length = at - from - floorTo(at - from - 1n, DAY);
      return at > from || isTimeOfDay(byId("from")) || length < DAY / 2n ? from + length : at;
    };
    const to = from === null ? null : typedInstant(byId("to"), scene, from, afterFrom);
    if (to === null) return;
    const length = scene.to - scene.from;
    const typedFrom = document.activeElement === byId("from");
    document.activeElement.blur();
    change({ follow: null, ...(from < to ? { from, to } : typedFrom ? { from, to: from + length } : { from: to - length, to }) });
  }

  #ends() {
    const { first, last, stable } = this.#scene.bounds;
    return [first ?? stable, this.#scene.archive ? last ?? stable : stable];
  }

  #dragged(clientX) {
    const [first, last] = this.#ends();
    const { left, width } = byId("track").getBoundingClientRect();
    return [this.#dragFrom, clientX].sort((a, b) => a - b)
      .map((x) => first + fromMs(toMs(last - first) * Math.min(1, Math.max(0, (x - left) / width))));
  }

  #placeThumb(from, to) {
    const [first, last] = this.#ends();
    const [left, right] = [from, to].map((at) => Math.min(100, Math.max(0, 100 * Number(at - first) / (Number(last - first) || 1))));
    Object.assign(byId("thumb").style, { left: `min(${left}%, 100% - 4px)`, width: `${right - left}%` });
  }

  update(scene) {
    this.#scene = scene;
    const { first, last, stable } = scene?.bounds ?? {};
    byId("first").textContent = !scene ? "" : first === null ? "No records" : `First ${showInstant(first)}`;
    // A live dataset's track ends at the frontier, however long ago its last record was.
    const quiet = scene && !scene.archive && last !== null && toMs(stable - last) > SILENT_MS;
    byId("last").textContent = !scene || last === null ? ""
      : quiet ? `Now ${showInstant(floorTo(stable, SECOND))} (last record ${showInstant(last)})` : `Last ${showInstant(last)}`;
    byId("thumb").hidden = !scene;
    if (!scene) return;
    // While one end is being typed, the other must not move on.
    if (!byId("window").querySelector("#from:focus, #to:focus")) {
      fill(byId("from"), showInstant(scene.from));
      fill(byId("to"), showInstant(scene.to));
    }
    byId("follow").ariaPressed = Boolean(view.follow);
    byId("follow").disabled = scene.archive;
    if (this.#dragFrom === null) this.#placeThumb(scene.from, scene.to);
  }
}
