"""Fixed sequences that drawn faults never make. Each has a dataset, and yields what went wrong."""

import contextlib
import json
import socket
import subprocess
import time
from collections import Counter
from collections.abc import Iterator

from .concentrator import Concentrator, Switch
from .frames import WIDTH
from .jobs import Worker, wait_for
from .pair import DEVICE_PORT
from .record import Record
from .site import GATEWAYS, PATIENCE_S, Site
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


def run_drills(site: Site, record: Record) -> None:
    site.create(SPARES)
    for drill in unacked_spool, new_least_address, twin_devices, hand_over:
        site.run("dataset", "create", name := drill.__name__).check_returncode()
        troubles = [f"{name}: {trouble}" for trouble in drill(site, record, name)]
        record.troubles += troubles
