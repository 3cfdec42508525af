"""The console, in a real browser."""

import os
import shutil
from collections.abc import Iterator
from typing import Any

import pytest
from harness import Cluster, eventually
from served import MARKUP, Site, write_some


@pytest.fixture
def site(cluster: Cluster) -> Site:
    return Site(cluster)


@pytest.fixture
def browser() -> Iterator[Any]:
    webdriver = pytest.importorskip("selenium.webdriver")
    driver = shutil.which("chromedriver") or pytest.skip("needs chromium-driver")
    options = webdriver.ChromeOptions()
    for flag in ("headless", "disable-gpu", "disable-quic", "disable-background-networking",
                 "disable-component-update", "disable-sync", "window-size=1300,1200",
                 "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
                 *(["no-sandbox"] if os.geteuid() == 0 else [])):
        options.add_argument(f"--{flag}")
    service = webdriver.chrome.service.Service(driver)
    with webdriver.Chrome(service=service, options=options) as chrome:
        yield chrome


def test_the_console_shows_groups_a_picture_and_waveforms(site: Site, browser: Any) -> None:
    def texts(selector: str) -> list[str]:
        script = "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)"
        return list(browser.execute_script(script, selector))

    def pick(instant: str) -> None:
        field = browser.find_element("id", "instant")
        field.clear()
        field.send_keys(instant + "\n")

    end = write_some(site.cluster)
    site.cluster.run("at", end, "--wait", "60s")
    browser.get(site.url)
    eventually(lambda: texts(".group b") == ["0", "1", "directory"] and texts("#lag .trace"))
    pick(end)
    eventually(lambda: texts("#picture-note") == [f"3 sensors at {end}"])
    assert texts("#picture td:last-child") == ["49"] * 3
    assert MARKUP in texts("#picture button") and not texts("img")
    browser.find_element("xpath", "//button[.='south/meter']").click()
    eventually(lambda: texts("#waveforms-note") == ["south/meter around the instant"])
    assert texts("#waveforms figcaption") == ["amps"]
    assert browser.get_log("browser") == []

    pick("now+1h")
    eventually(lambda: "unstable" in texts("#picture-note")[0] and not texts("#picture td"))
    site.cluster.kill(4)
    site.cluster.kill(5)
    eventually(lambda: texts(".held .down") == ["4", "5"])
    assert "nodes 4 and 5" in texts("#verdict")[0]
    loaded = browser.execute_script(
        "return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert loaded and all(url.startswith(site.url) for url in loaded)


def test_the_console_opens_an_archive_at_its_last_record(site: Site, browser: Any) -> None:
    file = site.cluster.dir / "event.csv"
    file.write_text("time,volts\n2020-01-01T00:00:00Z,1\n2020-01-01T00:00:00.1Z,2\n")
    site.cluster.run("import", file, "--dataset", "event")
    browser.get(site.url)
    eventually(lambda: browser.find_elements("css selector", "option[value=event]"))[0].click()
    eventually(lambda: "00:00:00.100000000Z" in browser.find_element("id", "picture-note").text)
    eventually(lambda: browser.find_elements("css selector", "#waveforms .trace"))
