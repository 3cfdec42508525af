"""Whoever reads values that may have the wrong scale is told so."""

import json
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from gateways import listing, sensors
from harness import Cluster, eventually
from nodes import paused
from pmu import RATE
from python_package import freezeframe as ff
from scripted_pmu import PERIOD_NS, Pmu, Scripted, config, data
from served import Site
from site_gateway import Gateway
from test_notices import warnings_of
from test_publish import publishing
from test_publish_meaning import Estimator

HEADER = "Freezeframe-Sensors-In-Doubt"
NOTICE = "1 sensor may have wrong values"


class Quiet(Scripted):
    """Of its two PMUs, North changes its scale with no sign, and it says so only when told to."""

    def __init__(self) -> None:
        self.scale = 2
        self.tells = False
        super().__init__(self._frames, lambda: config(Pmu("North", 1, self.scale), Pmu("South", 2)))

    def _frames(self, number: int, _: int) -> bytes:
        told, self.tells = self.describe() if self.tells else b"", False
        return told + data(number, (0, 240 // self.scale), (0, 240))

    def pass_some(self) -> int:
        """Gives the time of a report that had others before and after it."""
        count = len(self.sent_on[-1])
        eventually(lambda: len(self.sent_on[-1]) > count + 20)
        return self.sent_on[-1][count + 10] * PERIOD_NS

    def change(self) -> int:
        """Gives the time of a report that is misread."""
        self.scale = 4
        misread = self.pass_some()
        self.tells = True
        self.pass_some()
        return misread


@pytest.fixture
def quiet() -> Iterator[Quiet]:
    with Quiet() as device:
        yield device


def test_every_way_of_reading_gives_a_notice(trio: Cluster, quiet: Quiet, tmp_path: Path) -> None:
    trio("dataset", "set", "live", "--lateness", "1s")
    Gateway(trio, listing(quiet))
    store, site = ff.connect(trio.file), Site(trio)  # They have the catalogue from before.
    assert store.at(time.time_ns(), wait="30s").sensors_in_doubt == []
    site.get("at", t="now", wait="30s")
    wrong = quiet.change()
    eventually(lambda: "in_doubt" in sensors(trio)["North"]["tags"])
    sound = quiet.pass_some()
    trio("at", f"@{sound}", "--wait", "30s")

    for at, count in ((wrong, 1), (sound, 0)):
        names = ["North"] * count
        t0, t1 = f"@{at - PERIOD_NS}", f"@{at}"
        assert site.headers("range", t0=t0, t1=t1)[HEADER] == str(count)
        assert site.headers("at", t=t1)[HEADER] == str(count)
        assert store.range(at - PERIOD_NS, at).sensors_in_doubt == names
        assert store.at(at).sensors_in_doubt == names
        assert site.headers("export", t0=t0, t1=t1)[HEADER] == str(count)
        changes = trio("changes", "--from", t0, "--to", t1, "--json").stdout
        assert changes.count('"in_doubt": ["North"]') == count
        other, south = 'of("North", frequency) > 0', ("--sensors", "South")
        assert site.headers("events", t0=t0, t1=t1, sensors="South",
                            where=other)[HEADER] == str(count)
        assert store.events(at - PERIOD_NS, at, sensors="South",
                            where=other).sensors_in_doubt == names
        for command in (["events", t0, t1, *south, "--where", other],
                        ["at", t1, *south, "--derive", f"up = {other}"],
                        ["at", t1], ["range", t0, t1], ["summary", t0, t1],
                        ["changes", "--from", t0, "--to", t1],
                        ["export", t0, t1, "--out", f"{tmp_path}/files-{at}"],
                        ["export", t0, t1, "--bundle", f"{tmp_path}/bundle-{at}"]):
            assert (NOTICE in trio(*command).stderr) == bool(names), command
    assert NOTICE not in trio("at", f"@{wrong}", "--sensors", "South").stderr


def misread_and_sound(cluster: Cluster, quiet: Quiet) -> tuple[int, int]:
    cluster("dataset", "set", "live", "--lateness", "1s")
    Gateway(cluster, listing(quiet))
    wrong = quiet.change()
    eventually(lambda: "in_doubt" in sensors(cluster)["North"]["tags"])
    sound = quiet.pass_some()
    cluster("at", f"@{sound + PERIOD_NS}", "--wait", "30s")
    return wrong, sound


def test_so_does_every_replay_and_python_warns(trio: Cluster, quiet: Quiet) -> None:
    store = ff.connect(trio.file)
    for at, is_wrong in zip(misread_and_sound(trio, quiet), (True, False)):
        before = at - PERIOD_NS
        with publishing(trio, "--rate", RATE, "--from", f"@{before}", "--to", f"@{at}") as address:
            [parts] = Estimator(address).parts()
        assert [part.stat for part in parts] == [0x4000 if is_wrong else 0, 0]
        watch = trio("watch", "--rate", RATE, "--from", f"@{before}", "--count", 2)
        assert watch.stderr.count(NOTICE) == is_wrong
        for read in (lambda: store.at(at), lambda: store.range(before, at),
                     lambda: list(store.changes(start=before, to=at)),
                     lambda: next(store.subscribe(RATE, after=before))):
            assert (NOTICE in "".join(warnings_of(read))) == is_wrong


def test_so_does_sql(trio: Cluster, quiet: Quiet, capfd: pytest.CaptureFixture[str]) -> None:
    pytest.importorskip("duckdb", reason="Debian has no DuckDB")
    store = ff.connect(trio.file)
    for at, count in zip(misread_and_sound(trio, quiet), (1, 0)):
        span = f"{at - PERIOD_NS}, {at}"
        for source in f"at({at})", f"range({span})", f"summary({span})", f"events({span})":
            store.sql(f"from freezeframe_{source}").fetchall()
            assert capfd.readouterr().err.count(NOTICE) == count, source
        assert store.sql(f"select kind, sensor from freezeframe_notices({span})").fetchall() == [
            ("in_doubt", "North")] * count


def test_a_doubt_outlasts_an_outage_and_restarts(trio: Cluster, quiet: Quiet) -> None:
    trio("dataset", "set", "live", "--lateness", "1s")
    gateway = Gateway(trio, listing(quiet))
    with paused(trio):
        wrong = quiet.change()
        eventually(lambda: any(gateway.folder.rglob("doubts")))
        gateway.kill()
    for tags in ("", ', tags = { bay = "7" }'):
        gateway = Gateway(trio, f'devices = [{{ address = "{quiet.address}"{tags} }}]')
        eventually(lambda: not any(gateway.folder.rglob("doubts")))
        gateway.stop()
    assert sensors(trio)["North"]["tags"]["bay"] == "7"
    assert NOTICE in trio("range", f"@{wrong - PERIOD_NS}", f"@{wrong}", "--with-late").stderr


def test_streams_of_events_and_bundles_give_it_too(trio: Cluster, quiet: Quiet,
                                                   tmp_path: Path) -> None:
    wrong, sound = misread_and_sound(trio, quiet)
    t0, t1, site = f"@{wrong - PERIOD_NS}", f"@{sound}", Site(trio)
    command = trio.spawn("events", t0, "--follow", "--where", "frequency > 0")
    assert command.stderr and NOTICE in command.stderr.readline()
    with site.open(f"/v1/events?follow=true&t0={t0}&where=frequency%3E0") as followed:
        assert followed.headers[HEADER] == "1"
    assert NOTICE in site.get("watch", 200, rate=50, count=1, **{"from": t0}).decode()

    trio("export", t0, t1, "--bundle", tmp_path / "b")
    assert json.loads((tmp_path / "b/bundle.json").read_text())["in_doubt"] == ["North"]
    assert NOTICE in trio("verify", "--bundle", tmp_path / "b").stderr
