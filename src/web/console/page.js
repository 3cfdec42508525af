// Making elements. A user's text enters the page only as text.

export const byId = (id) => document.getElementById(id);
export const themed = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`).trim();
export const counted = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;


export function html(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export const span = (className, ...children) => html("span", { className }, ...children);

export function say(element, text, tone = "") {
  element.textContent = text;
  for (const each of ["good", "warn", "bad"]) element.classList.toggle(each, each === tone);
}

export const row = (cells, className = "") =>
  html("tr", { className }, ...cells.map((cell) => html("td", {}, cell)));

export const table = (headings, rows) => rows.length === 0 ? "" :
  html("table", {}, html("tr", {}, ...headings.map((heading) => html("th", {}, heading))), ...rows);

// What a person is typing is left alone.
export function fill(input, text) {
  if (document.activeElement !== input) input.value = text;
}

export function swatch(colour) {
  const element = html("i", { className: "swatch" });
  element.style.background = colour;
  return element;
}
