"""The console's firings, derived channels, phasors and COMTRADE, over TLS in a real browser."""

import zipfile
from pathlib import Path

import numpy as np
import pytest
from browser import Console, chromium_as
from harness import Cluster, eventually
from python_package import freezeframe as ff
from served import MARKUP, TlsSite
from substation import sample, sampled, write_capture
from usage import SECOND, MakeCluster, write

START = 1_700_000_000 * SECOND
WINDOW = {"from": "2023-11-14T22:13:20.05Z", "to": "2023-11-14T22:13:20.15Z"}
ENTER = "\ue007"


def load_bay(cluster: Cluster) -> None:
    """Phase A carries 3 kA, 80° behind its 76 kV, and the other phases nothing."""
    angles = 2 * np.pi * (np.arange(800) / 80 - np.array([[0], [1], [2]]) / 3)
    counts = np.zeros((8, 800))
    counts[0] = 3000e3 * 2**0.5 * np.cos(angles[0] - np.radians(80))
    counts[4:7] = 76e5 * 2**0.5 * np.cos(angles)
    packets = [(START + n * SECOND // 4000, sampled(sample(n, name, values=values)))
               for n, values in enumerate(np.rint(counts).astype(int).T.tolist())
               for name in ("MU", "secret")]
    cluster("import", write_capture(cluster.dir / "bay.pcap", packets), "--dataset", "bay")


def phasors(console: Console) -> dict[str, list[str]]:
    cells = console.texts("#phasors td")
    return {cells[at]: cells[at + 2:at + 5] for at in range(0, len(cells), 6)}


def assert_no_faults(console: Console) -> None:
    assert [each for each in console.driver.get_log("browser") if each["source"] != "network"] == []


def test_a_guest_derives_a_channel_sees_phasors_and_downloads_comtrade(
        make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(groups=1, tls=True)
    load_bay(cluster)
    cluster("cert", "nora", "--role", "reader", "--sensors", "MU")
    site = TlsSite(cluster)
    with chromium_as("nora", site, tmp_path) as console:
        console.open(site.url, list="phasors", channel=["Ia", "Ib", "Va", "Vb"], **WINDOW)
        eventually(lambda: console.text("#verdict") == "A finished archive")
        assert eventually(lambda: phasors(console)) == {
            "Ia": ["3000 A", "-80.0°", "-80.0°"], "Ib": ["0 A", "", ""],
            "Va": ["76000 V", "0.0°", "0.0°"], "Vb": ["76000 V", "-120.0°", "-120.0°"]}
        tip = console.driver.execute_script(
            "const { x, y } = document.querySelector('#phasors text').attributes;"
            "return [x.value, y.value].map(Number)")
        assert np.degrees(np.arctan2(-tip[1], tip[0])) == pytest.approx(-80, abs=0.01)
        assert "secret" not in console.driver.page_source
        assert not console.texts("[value=cluster], [value=firings]")

        console.type("#derive", "I0 = abs(zero(Ia, Ib, Ic)" + ENTER)
        eventually(lambda: "closing bracket" in console.text("#derive-mistake") and console.plots())
        console.type("#derive", "I0 = abs(zero(Ia, Ib, Ic))" + ENTER)
        eventually(lambda: len(console.plots()["A"]["lines"]) == 3)
        [line] = console.plots()["A"]["lines"][2]
        assert len(line) >= 400 and line == pytest.approx([1000] * len(line), abs=0.01)
        assert not console.text("#derive-mistake")

        console.click("[data-download=comtrade][href*=derive]")
        eventually(lambda: zipfile.is_zipfile(tmp_path / "Downloads/bay-comtrade.zip"))
        console.type("#derive", "I0 = zero(Ia, Ib, Ic); size = abs(I0)" + ENTER)
        assert eventually(lambda: phasors(console).get("I0")) == ["1000 A", "-80.0°", "-80.0°"]
        assert "size" not in phasors(console)
        assert_no_faults(console)
    cluster("export", *WINDOW.values(), "--dataset", "bay", "--sensors", "MU", "--channels",
            "[IV][ab]", "--derive", "I0 = abs(zero(Ia, Ib, Ic))", "--out", tmp_path / "out")
    with zipfile.ZipFile(tmp_path / "Downloads/bay-comtrade.zip") as archive:
        assert {name: archive.read(name) for name in archive.namelist()} == {
            path.name: path.read_bytes() for path in (tmp_path / "out").iterdir()}


def test_a_firing_leads_to_its_sensor_among_40_000(make_cluster: MakeCluster,
                                                   tmp_path: Path) -> None:
    cluster = make_cluster(groups=1, tls=True)
    names = [f"Station-{n // 100}/pmu-{n % 100}" for n in range(39_999)]
    with ff.connect(cluster.file).writer() as writer:
        writer.append_many(names, {"hz": np.full(len(names), 50.0)})
    cluster("trigger", "add", "sag", "--where", "V.mag < 200", "--before", "2s", "--after", "1s")
    [saved] = write(cluster, {"sensor": MARKUP, "values": {"V.mag": 150, "V.angle": 30},
                              "units": {"V.mag": "kV", "V.angle": "deg"}})
    store = ff.connect(cluster.file)
    eventually(lambda: list(store.firings()["sensor"]) == [MARKUP])
    assert f"{store.firings()['stamp'][0]}Z" == saved["stamp"]
    site = TlsSite(cluster)
    with chromium_as("reader", site, tmp_path) as console:
        console.open(site.url, list="firings", follow=600)
        eventually(lambda: console.texts("#firings td")[1:] == [
            "sag", MARKUP, "V.mag", "150", "held"])
        console.click("#firings td button")
        assert console.view()["at"] == [saved["stamp"]] and MARKUP in console.view()["plot"]
        eventually(lambda: "kV" in console.plots())
        console.click("[value=phasors]")
        eventually(lambda: phasors(console) == {"V": ["150 kV", "30.0°", "0.0°"]})
        assert_no_faults(console)
