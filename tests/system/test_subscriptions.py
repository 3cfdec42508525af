"""`watch --rate`, /v1/watch and Python's `subscribe`: each frame once, and resuming."""

import contextlib
import http.client
import itertools
import json
import socket
import time
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
import pandas as pd
import pytest
from harness import Cluster, eventually
from python_package import freezeframe as ff
from served import PORT, Site

RATE = 60
SECOND = 10**9

# How devices round a report's time: to the microsecond, the millisecond, or 2^-24 s.
ROUNDINGS: dict[str, Callable[[int], int]] = {
    "us-down": lambda t: t // 1000 * 1000,
    "us-up": lambda t: -(-t // 1000) * 1000,
    "ms-down": lambda t: t // 10**6 * 10**6,
    "ms-up": lambda t: -(-t // 10**6) * 10**6,
    "binary": lambda t: (t * 2**24 + SECOND // 2) // SECOND * SECOND // 2**24,
}


def time_of(report: int) -> int:
    return report * SECOND // RATE


def frames(reports: range) -> pd.DataFrame:
    return pd.DataFrame([{"sensor": name, "time": rounded(time_of(report)), "report": report}
                         for report in reports for name, rounded in ROUNDINGS.items()])


def stream_frames(cluster: Cluster) -> range:
    """Two seconds of reports, sent ahead of their times so that a busy machine makes none late."""
    cluster.run("dataset", "set", "live", "--lateness", "30s", "--max-skew", "30s")
    first = time.time_ns() * RATE // SECOND + RATE
    table = frames(range(first, first + 2 * RATE))
    with ff.connect(cluster.file).writer() as writer:
        writer.declare(list(ROUNDINGS), {"report": "int64"}, rate=RATE)
        writer.append_many(list(table["sensor"]), {"report": table["report"]}, time=table["time"])
    cluster.run("dataset", "set", "live", "--lateness", "2ms")
    return range(first, first + 2 * RATE)


def reports_in(pictures: Iterable[Any]) -> list[int]:
    """Each picture must hold the same report of every device."""
    held = [[record["values"]["report"] for record in each["records"]] for each in pictures]
    assert all(each == [each[0]] * len(ROUNDINGS) for each in held)
    return [each[0] for each in held]


def parsed(text: Any) -> list[Any]:
    return [json.loads(line) for line in text.splitlines()]


def test_each_frame_is_in_one_picture_and_any_interface_resumes_another(cluster: Cluster) -> None:
    site, store = Site(cluster), ff.connect(cluster.file)
    reports = stream_frames(cluster)
    start = f"@{time_of(reports[0] - 1)}"
    whole = cluster.run("watch", "--rate", RATE, "--from", start, "--count", 120, "--json").stdout
    assert reports_in(parsed(whole)) == list(reports)

    def over_http(after: str, count: int, form: str = "json") -> bytes:
        return site.get("watch", 200, rate=RATE, count=count, format=form, **{"from": after})

    head = parsed(over_http(start, 31))
    middle = list(itertools.islice(store.subscribe(RATE, after=head[-1]["at"]), 40))
    tail = cluster.run("watch", "--rate", RATE, "--from", f"{middle[-1].time}Z", "--count", 49,
                       "--json").stdout
    in_python = [int(report) for each in middle for report in set(each["report"])]
    assert reports_in(head) + in_python + reports_in(parsed(tail)) == list(reports)
    assert middle[0].time == np.datetime64(time_of(reports[31]), "ns")
    for form in ("json", "csv", "raw"):
        assert over_http(start, 120, form) == cluster.run(
            "watch", "--rate", RATE, "--from", start, "--count", 120, "--format", form,
            text=False).stdout


def test_an_archive_is_replayed_from_its_first_frame_to_its_last(cluster: Cluster) -> None:
    store = ff.connect(cluster.file)
    reports = range(10**11 + 1, 10**11 + 50)
    store.import_table(frames(reports), dataset="event")
    pictures = parsed(cluster.run("watch", "--rate", RATE, "--dataset", "event", "--json").stdout)
    assert reports_in(pictures) == list(reports)
    assert len(list(store.subscribe(RATE, dataset="event", after=pictures[9]["at"]))) == 39
    assert list(store.subscribe(RATE, dataset="event", after=pictures[-1]["at"])) == []


def test_an_outage_delays_a_subscription_and_skips_nothing(cluster: Cluster) -> None:
    site = Site(cluster)
    command = cluster.spawn("watch", "--rate", 50, "--json")
    assert command.stdout and command.stderr
    sources = [command.stdout, site.open("/v1/watch?rate=50")]
    impatient = ff.connect(cluster.file).subscribe(50, wait="3s")
    instants = [[json.loads(source.readline())["at"]] for source in sources]
    in_python = [next(impatient).at]
    cluster.down()
    assert "waiting" in command.stderr.readline()
    with pytest.raises((ff.Unstable, ff.Unavailable)):
        for report in impatient:
            in_python.append(report.at)
    cluster.up()
    back = np.datetime64(time.time_ns(), "ns")
    cluster.run("at", "now", "--wait", "60s")
    while in_python[-1] < back:
        with contextlib.suppress(ff.Unstable, ff.Unavailable):
            in_python.append(next(impatient).at)
    for source, seen in zip(sources, instants):
        while seen[-1] < str(back):
            seen.append(json.loads(source.readline())["at"])
    for each in (in_python, *([np.datetime64(at[:-1]) for at in seen] for seen in instants)):
        assert set(np.diff(np.array(each)).astype(int)) == {SECOND // 50}


@pytest.mark.parametrize("version", ["1.0", "1.1"])
def test_a_stream_that_gives_up_is_never_taken_for_whole(cluster: Cluster, version: str) -> None:
    response = Site(cluster).open("/v1/watch?rate=10&wait=3s", version)
    cluster.down()
    with pytest.raises((ConnectionResetError, http.client.IncompleteRead)):
        response.read()


def test_subscribers_are_bounded_and_forgotten_when_they_leave(cluster: Cluster) -> None:
    site = Site(cluster)
    assert b"a rate must be" in site.get("watch", 400, rate=0)
    clients = [socket.create_connection((cluster.host, PORT)) for _ in range(256)]
    for client in clients:
        client.sendall(b"GET /v1/watch?rate=1&from=now%2B1h HTTP/1.1\r\n\r\n")
    eventually(lambda: b"http_reads_in_progress 256\n" in site.request("/metrics")[1])
    assert b"overloaded" in site.get("at", 429, t="stable")
    assert site.request("/healthz")[0] == 200
    for client in clients:
        client.close()
    eventually(lambda: b"http_reads_in_progress 0\n" in site.request("/metrics")[1])
