"""What a fault may act on, and the harms that several kinds share."""

import contextlib
import os
import random
import signal
import time
from collections.abc import Iterator
from dataclasses import dataclass

from .fleet import Fleet
from .record import Ill, Record
from .relays import Relays
from .site import DISK_BYTES, Client, Site
from .writers import Writer


@dataclass
class ClientScene:
    """What a fault may act on in any cluster."""

    site: Client
    record: Record
    writers: list[Writer]
    fleet: Fleet
    relays: Relays
    groups: dict[str, list[int]]  # Of each dataset.
    draw: random.Random

    def lasts(self, what: str) -> None:
        seconds = self.draw.choice([0.01, 0.05, 0.2, 0.6, 1.5, 3]) * self.draw.uniform(0.7, 1.3)
        self.site.note(f"{what}, for {seconds:.3f} s")
        time.sleep(seconds)


@dataclass
class Scene(ClientScene):
    """And in our own. The faults of one round aim at one group, so that they meet."""

    site: Site
    roster: list[str]

    def node(self) -> str:
        return self.draw.choice(self.roster)


@contextlib.contextmanager
def paused(scene: Scene, hosts: list[str]) -> Iterator[None]:
    for host in hosts:
        scene.site.signal(host, signal.SIGSTOP)
    yield
    for host in hosts:
        scene.site.signal(host, signal.SIGCONT)


@contextlib.contextmanager
def dead(scene: Scene, nodes: list[str]) -> Iterator[None]:
    for node in nodes:  # So that they all stop at nearly the same instant.
        scene.site.signal(node, signal.SIGSTOP)
    for node in nodes:
        scene.site.kill(node)
    yield
    for node in nodes:
        scene.site.start(node)
        time.sleep(scene.draw.choice([0, 0, 0.1]))


@contextlib.contextmanager
def full(scene: Scene, nodes: list[str]) -> Iterator[None]:
    room = scene.draw.choice([0, 0, 1 << 20, 65 << 20])
    for node in nodes:
        disk = os.statvfs(scene.site.disk(node))
        scene.site.resize_disk(node, (disk.f_blocks - disk.f_bfree + 8) * disk.f_frsize + room)
    scene.site.note(f"{nodes} have {room} bytes free")
    yield
    for node in nodes:
        scene.site.resize_disk(node, DISK_BYTES)


def fill(scene: Scene, nodes: list[str]) -> None:
    with full(scene, nodes):
        scene.lasts("they stay so")


@contextlib.contextmanager
def wrong_clocks(scene: Scene, hosts: list[str], offset_s: float | None = None) -> Iterator[None]:
    """They are all wrong alike, as on one machine or with one bad source of time."""
    draw, began = scene.draw, time.monotonic()
    offset_s = offset_s or draw.choice([0.005, 0.02, 0.09, 0.5, 30, 86400]) * draw.choice([-1, 1])
    for host in hosts:
        scene.site.set_clock(host, offset_s)
    scene.site.note(f"the clocks of {hosts} are {offset_s} s off")
    time.sleep(1)  # A process looks at its offset once a second.
    yield
    for host in hosts:
        scene.site.set_clock(host, 0)
    scene.record.wrong_clocks += [Ill(host, began, time.monotonic() + 1) for host in hosts]
