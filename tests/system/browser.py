"""The console in headless Chromium, and what it has drawn."""

import contextlib
import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, urlencode

import pytest
from harness import eventually
from served import TlsSite

# Each plot, from the plotting library's own list: its title, the ticks of its axis of time, and
# for each trace the runs of values that are joined by a line, on time and late.
DRAWN = """
const done = arguments[0];
import("./uplot.js").then(({ default: uPlot }) => done(uPlot.sync("plots").plots.map((chart) => {
  const runs = (ys) => ys.filter((y) => y !== undefined).reduce((all, y) =>
    (y === null ? all.push([]) : all.at(-1).push(y), all), [[]]).filter((run) => run.length);
  const series = (role) => chart.data.slice(1).filter((_, n) => n % 4 === role).map(runs);
  return { title: chart.root.parentNode.querySelector("b").textContent,
           ticks: chart.axes[0]._values, places: chart.axes[0]._splits,
           labels: chart.axes[1]._values,
           lines: series(0), late: series(1), lows: series(2) };
})));
"""

# How many of the first plot's columns of pixels have this colour of the theme.
COLUMNS_OF = """
const plot = document.querySelector("#plots canvas");
const canvas = new OffscreenCanvas(plot.width, plot.height);
canvas.getContext("2d").drawImage(plot, 0, 0);
const { data, width } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
const hex = getComputedStyle(document.body).getPropertyValue(`--${arguments[0]}`).trim();
const rgb = [1, 3, 5].map((at) => parseInt(hex.slice(at, at + 2), 16));
const columns = new Set();
for (let at = 0; at < data.length; at += 4) {
  const same = rgb.every((level, n) => Math.abs(data[at + n] - level) < 3);
  if (same && data[at + 3] > 100) columns.add(at / 4 % width);
}
return columns.size;
"""


class Console:
    def __init__(self, driver: Any) -> None:
        self.driver = driver

    def open(self, url: str, **view: object) -> None:
        self.driver.get("about:blank")
        self.driver.get(f"{url}#{urlencode(view, doseq=True)}")

    def view(self) -> dict[str, list[str]]:
        return parse_qs(self.driver.current_url.partition("#")[2])

    def find(self, selector: str) -> Any:
        return eventually(lambda: self.driver.find_elements("css selector", selector))[0]

    def click(self, selector: str) -> None:
        script = "const e = document.querySelector(arguments[0]); e?.click(); return Boolean(e)"
        eventually(lambda: self.driver.execute_script(script, selector))

    def type(self, selector: str, text: str) -> None:
        field = self.find(selector)
        self.driver.execute_script("arguments[0].focus(); arguments[0].select()", field)
        field.send_keys(text)

    def texts(self, selector: str) -> list[str]:
        """Of those that are not hidden."""
        return list(self.driver.execute_script(
            "return [...document.querySelectorAll(arguments[0])].filter(e => e.offsetParent || "
            "e.offsetWidth).map(e => e.textContent.trim())", selector))

    def text(self, selector: str) -> str:
        return " ".join(self.texts(selector))

    def settle(self) -> None:
        """Waits until each part shows the view that is wanted."""
        eventually(lambda: self.text("#plots .note") and not self.texts(".changing"))

    def plots(self) -> dict[str, Any]:
        self.settle()
        return {plot["title"]: plot for plot in self.driver.execute_async_script(DRAWN)}

    def columns_of(self, colour: str) -> int:
        return int(self.driver.execute_script(COLUMNS_OF, colour))

    def point(self, share: float, drag_to: float | None = None, shift: bool = False) -> Any:
        """Actions that move to this share of the first plot's width, and perhaps drag from it."""
        webdriver = pytest.importorskip("selenium.webdriver")
        area = self.find("#plots .u-over")
        width = area.size["width"]
        actions = webdriver.ActionChains(self.driver, duration=0)
        actions.move_to_element_with_offset(area, round((share - 0.5) * width), 0)
        if drag_to is None:
            return actions
        if shift:
            actions.key_down(webdriver.Keys.SHIFT)
        actions.click_and_hold().move_by_offset(round((drag_to - share) * width), 0).release()
        return actions.key_up(webdriver.Keys.SHIFT) if shift else actions

    def download(self, name: str) -> str:
        return str(self.driver.execute_async_script(
            "fetch(arguments[0]).then(answer => answer.text()).then(arguments[1])",
            self.find(f"[data-download={name}][href]").get_attribute("href")))


@contextlib.contextmanager
def chromium(*flags: str, home: str | None = None, **preferences: object) -> Iterator[Console]:
    webdriver = pytest.importorskip("selenium.webdriver")
    driver = shutil.which("chromedriver") or pytest.skip("needs chromium-driver")
    options = webdriver.ChromeOptions()
    for flag in ("headless", "disable-gpu", "disable-quic", "disable-background-networking",
                 "disable-component-update", "disable-sync", "window-size=1400,1100",
                 "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*, EXCLUDE localhost",
                 *(["no-sandbox"] if os.geteuid() == 0 else []), *flags):
        options.add_argument(f"--{flag}")
    options.add_experimental_option("prefs", preferences)
    env = os.environ | ({"HOME": home} if home else {})
    service = webdriver.chrome.service.Service(driver, env=env)
    with webdriver.Chrome(service=service, options=options) as chrome:
        yield Console(chrome)


def chromium_as(who: str, site: TlsSite, home: Path) -> contextlib.AbstractContextManager[Console]:
    """With that credential, as docs/http.md tells a person to. It saves in `home`/Downloads."""
    certificates = site.cluster.dir / "certs"
    subprocess.run(["bash", "-euc", f"""
        mkdir -p .pki/nssdb && certutil -d sql:.pki/nssdb -N --empty-password
        openssl pkcs12 -export -in {certificates}/{who}.pem -out own.p12 -passout pass:
        pk12util -d sql:.pki/nssdb -i own.p12 -W ''
        certutil -d sql:.pki/nssdb -A -n freezeframe -t C,, -i {certificates}/ca.pem
        """], cwd=home, check=True)
    unasked: Any = {f"{site.url.rstrip('/')},*": {"setting": {"filters": [{}]}}}
    settings = {"content_settings": {"exceptions": {"auto_select_certificate": unasked}}}
    return chromium(home=str(home), profile=settings)
