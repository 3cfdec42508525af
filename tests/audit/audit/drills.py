"""Fixed sequences that drawn faults never make. Each has a dataset, and yields what went wrong."""

import contextlib
import json
import shutil
import socket
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

from .concentrator import Concentrator, Switch
from .frames import WIDTH, name_of
from .jobs import Worker, wait_for
from .pair import DEVICE_PORT
from .record import Record
from .site import DISK_BYTES, GATEWAYS, HUB, PATIENCE_S, Site, roster_of
from .trial import SPARES

RATE = 50


@contextlib.contextmanager
def _device(site: Site, record: Record, port: int, sent: Counter[int]) -> Iterator[Switch]:
    switch = Switch()
    with socket.create_server((site.address, port)) as server:
        worker = Worker(record, site.folder, Concentrator([server], RATE, switch).run)
    yield switch
    sent[port] = WIDTH * sum(bool(frame.sent_to) for frame in worker.finish())


@contextlib.contextmanager
def _gateway(site: Site, host: str, dataset: str, ports: list[int],
             totals: Counter[str], settings: str = "") -> Iterator[None]:
    config = site.folder / f"{host}-{dataset}.toml"
    devices = json.dumps([f"{site.address}:{port}" for port in ports])
    config.write_text(f'dataset = "{dataset}"\ndevices = {devices}\n{settings}')
    with site.spawn(host, "gateway", config, "--json", stdout=subprocess.PIPE) as process:
        assert process.stdout and json.loads(process.stdout.readline())["state"] == "ready"
        yield
        process.terminate()
        last = json.loads(process.stdout.readlines()[-1])
        totals.update({name: last[name] for name in ("saved", "rejected", "kept")})


def _kept(site: Site, dataset: str) -> int:
    reads = ("range", "@0", "stable"), ("late", "--all")
    return sum(site.run(*read, "--dataset", dataset, "--json").stdout.count(b"\n")
               for read in reads)


def _restart_deaf_gateway(site: Site, record: Record, dataset: str,
                          ports: list[int]) -> Iterator[str]:
    """Its spool has records that the group has too, and others that it lacks."""
    host, port = GATEWAYS[0], ports[-1]
    sent: Counter[int] = Counter()
    totals: Counter[str] = Counter()
    with contextlib.ExitStack() as cut:
        with _device(site, record, port, sent) as switch:
            with _gateway(site, host, dataset, [port], totals):
                cut.enter_context(site.deaf(host, site.nodes))
                time.sleep(2)
                switch.sends_to.value = 0
                switch.silent.wait(PATIENCE_S)
                time.sleep(0.5)
    assert totals["kept"], "nothing was left in the spool"
    with _gateway(site, host, dataset, ports, totals):
        wait_for(record, f"the spool of '{dataset}'", lambda: _kept(site, dataset) == sent[port])
        time.sleep(1)
    # One that the first run stored with no ack is a retry to the second, and is in neither's total.
    if totals["saved"] + totals["rejected"] > sent[port]:
        yield f"two runs heard {sent[port]} records, and counted {totals}"


def unacked_spool(site: Site, record: Record, dataset: str) -> Iterator[str]:
    return _restart_deaf_gateway(site, record, dataset, [DEVICE_PORT])


def new_least_address(site: Site, record: Record, dataset: str) -> Iterator[str]:
    return _restart_deaf_gateway(site, record, dataset, [DEVICE_PORT - 1, DEVICE_PORT + 1])


def twin_devices(site: Site, record: Record, dataset: str) -> Iterator[str]:
    """Two concentrators have the same stations and ids, and each has its own gateway."""
    for port, host in enumerate(GATEWAYS, DEVICE_PORT + 2):
        with _device(site, record, port, Counter()):
            with _gateway(site, host, dataset, [port], Counter()):
                time.sleep(1)
    if (count := len(site.operate("sensors", "--dataset", dataset)["sensors"])) != 2 * WIDTH:
        yield f"{2 * WIDTH} PMUs have {count} sensors"


def hand_over(site: Site, record: Record, dataset: str) -> Iterator[str]:
    """A concentrator moves to a gateway of another slot, and for a while both hear it."""
    port = DEVICE_PORT + 4
    sent: Counter[int] = Counter()
    totals: Counter[str] = Counter()
    with contextlib.ExitStack() as successor:
        with _device(site, record, port, sent):
            with _gateway(site, GATEWAYS[0], dataset, [port], totals, 'slot = "old"'):
                successor.enter_context(
                    _gateway(site, GATEWAYS[1], dataset, [port], totals, 'slot = "new"'))
                time.sleep(3)
            time.sleep(5)
        wait_for(record, "every frame", lambda: _kept(site, dataset) >= sent[port])
        time.sleep(1)
    if (kept := _kept(site, dataset)) != sent[port]:
        yield f"{kept} records are kept of {sent[port]}"


def _groups(site: Site, dataset: str) -> list[Any]:
    return list(site.status(dataset)["groups"])


def move_beside_a_rival(site: Site, record: Record, dataset: str) -> Iterator[str]:
    """Gateways of two slots hear one concentrator, whose sensors are then moved."""
    port = DEVICE_PORT + 5
    sent: Counter[int] = Counter()
    with contextlib.ExitStack() as gateways:
        with _device(site, record, port, sent):
            for host in GATEWAYS:
                gateways.enter_context(
                    _gateway(site, host, dataset, [port], Counter(), f'slot = "{host}"'))
            for group in _groups(site, dataset) * 2:
                site.operate("sensors", "a/1*", "--dataset", dataset, "--move-to", group["id"])
                time.sleep(2)
        wait_for(record, "every frame", lambda: _kept(site, dataset) >= sent[port])
        time.sleep(1)
    if (kept := _kept(site, dataset)) != sent[port]:
        yield f"{kept} records are kept of {sent[port]}"


def late_script(site: Site, record: Record, dataset: str) -> Iterator[str]:
    """It sends only late records, to the group of a device whose pictures need no wait."""
    port, there = DEVICE_PORT + 6, ("--dataset", dataset)
    with _device(site, record, port, Counter()):
        with _gateway(site, GATEWAYS[0], dataset, [port], Counter()):
            site.operate("sensors", "relay", "--add", "n", *there)
            group = site.operate("sensors", name_of(1), *there)["sensors"][0]["group"]
            site.operate("sensors", "relay", "--move-to", group, *there)
            site.operate("dataset", "set", dataset, "--lateness", "60s")
            with site.spawn(HUB, "write", *there, stdin=subprocess.PIPE,
                            stdout=subprocess.DEVNULL) as script:
                def send_until(done: Callable[[], object]) -> None:
                    while script.stdin and not done():
                        late = {"sensor": "relay", "time": f"@{time.time_ns() - 600 * 10**9}"}
                        line = json.dumps({**late, "values": {"n": 1}})
                        script.stdin.write(f"{line}\n".encode())
                        script.stdin.flush()
                        time.sleep(0.1)

                send_until(lambda: site.run("late", *there, "--json").stdout.count(b"\n") > 20)
                read = site.spawn(HUB, "at", "now", "--sensors", name_of(1), "--wait", "20s",
                                  *there, stdout=subprocess.DEVNULL)
                send_until(lambda: read.poll() is not None)
    if read.returncode:
        yield f"beside the script, a picture of the device exited {read.returncode}"


@contextlib.contextmanager
def _full_disks(site: Site, record: Record, dataset: str) -> Iterator[None]:
    """Two of a group's disks fill under load, which goes on."""
    small = [site.nodes[node] for node in roster_of(_groups(site, dataset)[0])[1:]]
    for node in small:
        site.resize_disk(node, shutil.disk_usage(site.disk(node)).used + (200 << 20))
    (scenario := site.folder / "load.toml").write_text(
        'readers = []\n[cluster]\ngroups = 2\ngateways = 1\n'
        '[[sensors]]\nname = "pmu"\ncount = 800\nrate = 1000.0\n')
    load = site.spawn(GATEWAYS[0], "simulate", scenario, "--seconds", 600, "--dataset", dataset,
                      stdout=subprocess.DEVNULL)
    wait_for(record, "full disks",
             lambda: ((site.status(dataset) or {}).get("held_by") or {}).get("kind") == "disk")
    time.sleep(5)
    yield
    load.kill()
    for node in small:
        site.resize_disk(node, DISK_BYTES)


def free_full_disks(site: Site, record: Record, dataset: str) -> Iterator[str]:
    """The operator does as `status` says."""
    there = "--dataset", dataset
    digest = ("digest", f"@{time.time_ns() + 2 * 10**9}", *there, "--wait", "20s")
    with _full_disks(site, record, dataset):
        before = site.run(*digest)
        for command in (("hold", "add", digest[1], digest[1], "--why", "audit", *there),
                        ("dataset", "set", dataset, "--retention", "2s", "--yes")):
            if not site.operate(*command):
                yield f"on full disks, {command} failed"
        if site.run("at", "now", *there, "--wait", "60s").returncode:
            yield "a retention did not make the group go on"
        after = [site.run(*digest, "--replica", replica) for replica in range(3)]
    if any(done.returncode or done.stdout != before.stdout for done in (before, *after)):
        yield f"a held digest was {before}, and is {after}"


def drop_from_full_disks(site: Site, record: Record, dataset: str) -> Iterator[str]:
    """A script of another dataset has waited meanwhile, with a record for each group."""
    names = [f"waiting/{group['id']}" for group in _groups(site, "live")]
    for name in names:
        site.operate("sensors", name, "--add", "n")
        site.operate("sensors", name, "--move-to", name.split("/")[1])
    with _full_disks(site, record, dataset):
        script = site.spawn(HUB, "write", "--wait", "60s", stdin=subprocess.PIPE,
                            stdout=subprocess.DEVNULL)
        with script:
            assert script.stdin
            script.stdin.writelines(
                json.dumps({"sensor": name, "values": {"n": 1}}).encode() + b"\n" for name in names)
            script.stdin.flush()
            time.sleep(1)
            if not site.operate("dataset", "drop", dataset, "--yes"):
                yield "on full disks, a drop failed"
        site.run("at", "now", "--wait", "20s")
        if (kept := _kept(site, "live")) != len(names) or script.returncode:
            yield f"after a drop, a script exited {script.returncode}, and left {kept} records"


DRILLS = [unacked_spool, new_least_address, twin_devices, hand_over, move_beside_a_rival,
          late_script, free_full_disks, drop_from_full_disks]


def run_drills(site: Site, record: Record, only: list[str]) -> None:
    site.create(SPARES)
    for drill in (drill for drill in DRILLS if not only or drill.__name__ in only):
        site.run("dataset", "create", name := drill.__name__, "--groups", 2).check_returncode()
        troubles = [f"{name}: {trouble}" for trouble in drill(site, record, name)]
        record.troubles += troubles
