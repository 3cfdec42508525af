// The console. It reads only this server's /v1 pages, and puts text in the page only as text.

const POLL_MS = 1000;
const LAG_SECONDS = 120;
const PICTURE_ROWS_MAX = 200;
const PICTURE_COLUMNS_MAX = 24;
const WAVEFORMS_MAX = 12;
const WAVEFORM_POINTS = 400;

const byId = (id) => document.getElementById(id);
const state = { dataset: null, status: null, lags: [], picture: null, sensor: null };

// ---- Elements ----

function build(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

const html = (tag, attributes, ...children) =>
  build(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

function fillTable(id, headings, rows) {
  const row = (tag, cells) => html("tr", {}, ...cells.map((cell) => html(tag, {}, cell)));
  byId(id).replaceChildren(
    ...(rows.length ? [row("th", headings), ...rows.map((cells) => row("td", cells))] : []));
}

function say(id, text, tone = "") {
  Object.assign(byId(id), { textContent: text, className: tone });
}

// ---- Time. An instant is a BigInt of nanoseconds, since a Number would round it ----

const nanoseconds = (text) =>
  BigInt(Date.parse(`${text.slice(0, 19)}Z`)) * 1_000_000n + BigInt(text.slice(20, 29));
const millisecondsBetween = (from, to) => Number(nanoseconds(to) - nanoseconds(from)) / 1e6;

function describe(ms) {
  const units = [[86_400_000, "d"], [3_600_000, "h"], [60_000, "min"], [1000, "s"], [1, "ms"]];
  const [size, unit] = units.find(([each]) => Math.abs(ms) >= each) ?? [0.001, "µs"];
  return ms === 0 ? "0" : `${Number((ms / size).toPrecision(3))} ${unit}`;
}

// ---- The server ----

async function fetchText(page, parameters = {}) {
  const query = new URLSearchParams(parameters);
  if (state.dataset !== null) query.set("dataset", state.dataset);
  const response = await fetch(`v1/${page}?${query}`);
  if (response.ok) return response.text();
  const { error, message } = await response.json();
  throw new Error(`${error}: ${message}`);
}

// Runs `task`, and gives its outcome to `show` or `fail` unless a later call has overtaken it.
function latestOnly(task, show, fail) {
  let calls = 0;
  return async () => {
    const call = ++calls;
    try {
      const result = await task();
      if (call === calls) show(result);
    } catch (error) {
      if (call === calls) fail(error);
    }
  };
}

// ---- Charts ----

// Points are {x, y}, and may have a band from `low` to `high`. x is in milliseconds.
function chart(points, { from, to, height, floor, label }) {
  const [width, left, right, top, bottom] = [560, 72, 550, 8, height - 22];
  const values = points.flatMap(({ y, low = y, high = y }) => [low, high]);
  let [least, most] = values.length ? [floor ?? Math.min(...values), Math.max(...values)] : [0, 1];
  if (least === most) [least, most] = [floor ?? least - 1, most + 1];
  const xOf = (x) => (left + ((x - from) / (to - from)) * (right - left)).toFixed(1);
  const yOf = (y) => (bottom - ((y - least) / (most - least)) * (bottom - top)).toFixed(1);
  const trace = (key) => points.map((point) => `${xOf(point.x)},${yOf(point[key] ?? point.y)}`);

  const parts = [least, (least + most) / 2, most].flatMap((y) => [
    svg("line", { class: "grid", x1: left, x2: right, y1: yOf(y), y2: yOf(y) }),
    svg("text", { x: left - 6, y: yOf(y), dy: 4, "text-anchor": "end" }, label(y)),
  ]);
  for (const [x, anchor] of [[from, "start"], [(from + to) / 2, "middle"], [to, "end"]]) {
    parts.push(svg("text", { x: xOf(x), y: height - 4, "text-anchor": anchor }, describe(x)));
  }
  if (to > 0) parts.push(svg("line", { class: "mark", x1: xOf(0), x2: xOf(0), y1: top, y2: bottom }));
  const line = trace("y");
  parts.push(
    svg("polygon", { class: "band", points: [...trace("high"), ...trace("low").reverse()].join(" ") }),
    // The first point is repeated, so that a lone one shows as a dot.
    svg("polyline", { class: "trace", points: [...line.slice(0, 1), ...line].join(" ") }));
  return svg("svg", { viewBox: `0 0 ${width} ${height}`, role: "img" }, ...parts);
}

// ---- Status ----

const isFinished = (status) => status?.lateness_ms === null && status.frontier !== null;

function showLag(status) {
  const now = Date.parse(status.now);
  if (status.lag_ms !== null) state.lags.push({ at: now, lag: status.lag_ms });
  state.lags = state.lags.filter(({ at }) => at >= now - LAG_SECONDS * 1000);
  say("lag-now", status.lag_ms === null ? "not measured"
    : `${describe(status.lag_ms)} now; lateness is ${describe(status.lateness_ms)}`);
  const points = state.lags.map(({ at, lag }) => ({ x: at - now, y: lag }));
  byId("lag").replaceChildren(
    chart(points, { from: -LAG_SECONDS * 1000, to: 0, height: 165, floor: 0, label: describe }));
}

function groupTile(group, nodes) {
  const replica = (id) => {
    const node = nodes.get(id);
    const role = group.members.includes(id) ? "member" : "learner";
    const look = ["down", "failed"].includes(node?.state) ? "down" : role;
    return html("span", { class: `replica ${look}`, title: `node ${id}: ${node?.state}` }, id);
  };
  const lag = group.lag_ms === null ? "" : `${describe(group.lag_ms)} behind`;
  return html("div", { class: group.held_by ? "group held" : "group", title: group.held_by?.why ?? lag },
    html("div", {}, html("b", {}, group.id), html("small", {}, `epoch ${group.term}.${group.view}`)),
    html("div", {}, ...[...group.members, ...group.learners].sort((a, b) => a - b).map(replica)));
}

function showClocks({ clocks, rejections }) {
  say("clocks-note", clocks.tracked ? `${clocks.tracked} tracked and corrected` : "all trusted");
  byId("rejected").hidden = rejections.length === 0;
  say("rejections-note", `records of ${rejections.length} sensors`, "bad");
  fillTable("rejections", ["Sensor", "Records", "Why, and the remedy"],
    rejections.slice(0, PICTURE_ROWS_MAX).map(({ sensor, count, error }) => [sensor, count, error]));
  fillTable("clocks", ["Furthest off", "Offset", "Drift", "Uncertainty"],
    clocks.worst.map((clock) => [clock.sensor, describe(clock.offset_ns / 1e6),
      `${clock.drift_ppm.toFixed(1)} ppm`,
      clock.uncertainty_ns === null ? "unknown" : describe(clock.uncertainty_ns / 1e6)]));
}

function showStatus(status) {
  state.status = status;
  state.dataset = status.dataset;
  if (byId("dataset").length !== status.datasets.length) {
    byId("dataset").replaceChildren(...status.datasets.map((name) => new Option(name, name)));
    byId("dataset").value = status.dataset;
  }
  say("frontier",
    isFinished(status) ? "A finished archive" : `Stable up to ${status.frontier ?? "no instant"}`);
  if (status.held_by) say("verdict", `Held back: ${status.held_by.why}.`, "bad");
  else say("verdict", "Nothing holds the frontier back.", "good");
  byId("warnings").replaceChildren(...status.warnings.map((warning) => html("li", {}, warning)));
  const nodes = new Map(status.nodes.map((node) => [node.id, node]));
  byId("groups").replaceChildren(
    ...[...status.groups, status.directory].map((group) => groupTile(group, nodes)));
  showLag(status);
  showClocks(status);
}

const refreshStatus = latestOnly(
  async () => JSON.parse(await fetchText("status")),
  showStatus,
  (error) => say("verdict", `No status: ${error.message}`, "bad"));

// ---- The picture, and the waveforms around it ----

// Numbers keep the server's digits, since a 64-bit integer may not fit a Number.
const keepDigits = (key, value, context) =>
  (typeof value === "number" && context?.source) || value;

function sensorButton(name) {
  const button = html("button", { type: "button" }, name);
  button.onclick = () => {
    state.sensor = name;
    showPicture(state.picture);
  };
  return button;
}

function showPicture(picture) {
  state.picture = picture;
  const records = picture.records.slice(0, PICTURE_ROWS_MAX);
  if (!records.some(({ sensor }) => sensor === state.sensor)) state.sensor = records[0]?.sensor ?? null;
  const channels = [...new Set(records.flatMap(({ values }) => Object.keys(values)))]
    .slice(0, PICTURE_COLUMNS_MAX);
  fillTable("picture", ["Sensor", "Age", "State", ...channels], records.map((record) => [
    sensorButton(record.sensor),
    describe(millisecondsBetween(record.stamp, picture.at)),
    html("span", { class: record.state }, [record.state, ...record.flags].join(" ")),
    ...channels.map((name) => (Object.hasOwn(record.values, name) ? `${record.values[name]}` : "")),
  ]));
  byId("picture").rows[records.findIndex(({ sensor }) => sensor === state.sensor) + 1]
    ?.classList.add("chosen");
  const cut = records.length < picture.records.length ? `; the first ${records.length} are shown` : "";
  say("picture-note", `${picture.records.length} sensors at ${picture.at}${cut}`);
  refreshWaveforms();
}

async function fetchPicture(t = byId("instant").value.trim()) {
  const sensors = byId("sensors").value.trim();
  const picture = JSON.parse(await fetchText("at", { t, ...(sensors && { sensors }) }), keepDigits);
  // A finished archive is stable to the end of time, but its last record is what is wanted.
  const last = picture.records.reduce((most, { stamp }) => (stamp > most ? stamp : most), "");
  return t === "stable" && last && isFinished(state.status) ? fetchPicture(last) : picture;
}

const refreshPicture = latestOnly(
  fetchPicture,
  showPicture,
  (error) => {
    showPicture({ records: [] });
    say("picture-note", error.message, "bad");
  });

async function fetchWaveforms() {
  const { sensor, picture: { at } } = state;
  if (sensor === null) return { channels: new Map() };
  const span = Number(byId("span").value);
  const [middle, reach] = [nanoseconds(at), BigInt(span) * 1_000_000n];
  // What comes after the frontier cannot be read yet, but the picture's own instant can.
  await refreshStatus();
  const frontier = state.status?.frontier ? nanoseconds(state.status.frontier) : middle;
  const end = frontier < middle ? middle : frontier < middle + reach ? frontier : middle + reach;
  const text = await fetchText("summary",
    { t0: `@${middle - reach}`, t1: `@${end}`, points: WAVEFORM_POINTS, sensors: sensor });
  const channels = new Map();
  for (const cell of text.split("\n").filter(Boolean).map((line) => JSON.parse(line))) {
    if (![cell.min, cell.mean, cell.max].every(Number.isFinite)) continue;
    if (!channels.has(cell.channel)) channels.set(cell.channel, []);
    const x = (millisecondsBetween(at, cell.from) + millisecondsBetween(at, cell.to)) / 2;
    channels.get(cell.channel).push({ x, y: cell.mean, low: cell.min, high: cell.max });
  }
  return { sensor, span, channels };
}

function showWaveforms({ sensor, span, channels }) {
  const label = (y) => `${Number(y.toPrecision(6))}`;
  byId("waveforms").replaceChildren(...[...channels].slice(0, WAVEFORMS_MAX).map(([name, points]) =>
    html("figure", {}, html("figcaption", {}, name),
      chart(points, { from: -span, to: span, height: 130, label }))));
  const what = channels.size ? "around the instant" : "has no record in that span";
  say("waveforms-note", sensor === undefined ? "" : `${sensor} ${what}`);
}

const refreshWaveforms = latestOnly(fetchWaveforms, showWaveforms, (error) => {
  byId("waveforms").replaceChildren();
  say("waveforms-note", error.message, "bad");
});

// ---- Start ----

function showLatest() {
  byId("instant").value = "stable";
  refreshPicture();
}

byId("picker").onsubmit = (event) => {
  event.preventDefault();
  refreshPicture();
};
byId("span").onchange = refreshWaveforms;
byId("latest").onclick = showLatest;
byId("dataset").onchange = async () => {
  Object.assign(state, { dataset: byId("dataset").value, lags: [] });
  await refreshStatus();
  showLatest();
};

await refreshStatus();
showLatest();
for (;;) {
  await new Promise((resolve) => setTimeout(resolve, POLL_MS));
  await refreshStatus();
}
