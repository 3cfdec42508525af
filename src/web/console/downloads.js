// The links that download a part of the page. A browser would not say why the server refuses one.

import { byId, html } from "./page.js";
import { readable } from "./time.js";

const SAVING_MS = 60_000;

// An export is made whole before it is sent, so it is fetched only once. Any other answer may be
// too large to hold, so the browser asks for it again once its start shows that it is not refused.
async function download({ href, download: name }) {
  const response = await fetch(href).catch(() => {
    throw new Error("the server does not answer");
  });
  if (!response.ok) throw new Error(readable((await response.json()).message));
  if (!name.endsWith(".zip")) {
    await response.body.cancel();
    return html("a", { href, download: name }).click();
  }
  const url = URL.createObjectURL(await response.blob());
  html("a", { href: url, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(url), SAVING_MS);
}

// It stays until it is dismissed, or another download is tried.
function showRefusal(text) {
  byId("refusal").hidden = !text;
  byId("refusal").firstElementChild.textContent = text;
}

byId("refusal").lastElementChild.onclick = () => showRefusal("");
for (const link of document.querySelectorAll("[data-download]")) {
  link.onclick = (event) => {
    event.preventDefault();
    if (!link.href) return;
    const name = link.download;
    showRefusal("");
    download(link).catch(({ message }) => showRefusal(`${name} was not downloaded: ${message}`));
  };
}
