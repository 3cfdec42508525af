"""Runs `gateway`, and checks what it kept against what its devices sent."""

import contextlib
import json
import re
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

from harness import Cluster, eventually
from pmu import RATE, Device

MakeDevice = Callable[..., Device]
METRICS_PORT = 7499


def settings(cluster: Cluster, text: str, file: str = "gateway.toml") -> Path:
    path = cluster.dir / file
    path.write_text(text)
    return path


def start(cluster: Cluster, text: str, file: str = "gateway.toml",
          **options: Any) -> subprocess.Popen[str]:
    gateway = cluster.spawn("gateway", settings(cluster, text, file), "--json", **options)
    assert gateway.stdout and gateway.stderr
    assert "ready" in gateway.stdout.readline(), gateway.stderr.read()
    return gateway


def stop(gateway: subprocess.Popen[str]) -> tuple[Any, str]:
    gateway.terminate()
    out, log = gateway.communicate()
    assert gateway.returncode == 0, log
    return json.loads(out), log


def wait_for_frames(device: Device, count: int = 25) -> None:
    wanted = len(device.sent) + count
    eventually(lambda: len(device.sent) >= wanted)


def stored(cluster: Cluster, sensor: str, end: str = "now", dataset: str = "live") -> list[Any]:
    done = cluster("range", "now-5m", end, "--sensors", sensor, "--dataset", dataset, "--json",
                   "--wait", "60s")
    return [json.loads(line) for line in done.stdout.splitlines()]


def number_of(record: Any) -> int:
    return round(datetime.fromisoformat(record["time"]).timestamp() * RATE)


def assert_none_missing(records: list[Any], device: Device, since: int, until: int) -> None:
    """The records are an unbroken run of what was sent, which covers sent[since:until]."""
    numbers = [number_of(record) for record in records]
    first = device.sent.index(numbers[0])
    assert numbers == device.sent[first:first + len(numbers)]
    assert first <= since and first + len(numbers) >= until


@contextlib.contextmanager
def checking(cluster: Cluster, *devices: Device, restarted: bool = False,
             dataset: str = "live") -> Iterator[None]:
    """Every frame that the devices send meanwhile must be stored once, with its values.

    So must those before, back to the first that is stored, unless the gateway was `restarted`.
    """
    since = [len(device.sent) for device in devices]
    yield
    until = [len(device.sent) for device in devices]
    end = f"@{time.time_ns()}"
    for device, first, last in zip(devices, since, until):
        records = stored(cluster, device.state[0].station, end, dataset)
        unbroken = [each for each in records
                    if not restarted or number_of(each) >= device.sent[first]]
        assert_none_missing(unbroken, device, first, last - RATE // 5)
        for record in records:
            assert record["values"] == {"VA.mag": number_of(record) % 0x10000, "VA.angle": -1.5,
                                        "frequency": 50.025, "rocof": 0}


def listing(*devices: Device) -> str:
    return f"devices = {json.dumps([device.address for device in devices])}\n"


def sensors(cluster: Cluster) -> dict[str, Any]:
    return {each["name"]: each for each in cluster.json("sensors", "--json")["sensors"]}


def kept(cluster: Cluster, sensor: str) -> list[int]:
    """The numbers of the reports that are stored or in the late log."""
    late = cluster("late", "now-5m", "now", "--sensors", sensor, "--all", "--json").stdout
    return sorted(map(number_of, [*stored(cluster, sensor), *map(json.loads, late.splitlines())]))


def assert_all_kept(cluster: Cluster, device: Device, until: int, sensor: str = "") -> None:
    """From the first that it ever sent."""
    def lacking() -> set[int]:
        return set(device.sent[:until]) - set(kept(cluster, sensor or device.state[0].station))

    with contextlib.suppress(AssertionError):
        eventually(lambda: not lacking(), 20)
    assert until > 0 and not lacking()


def with_metrics(cluster: Cluster, text: str) -> str:
    return f'metrics = "{cluster.host}:{METRICS_PORT}"\n{text}'


def metric(cluster: Cluster, name: str, device: str) -> float:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{cluster.host}:{METRICS_PORT}/metrics") as page:
        wanted = rf'freezeframe_device_{name}{{device="[^"]*{re.escape(device)}'
        [line] = [line for line in page.read().decode().splitlines() if re.match(wanted, line)]
    return float(line.split()[-1])
