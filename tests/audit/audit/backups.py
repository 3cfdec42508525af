"""Backs the cluster up while it fails, and at the end reads the last whole backup as a cluster."""

import dataclasses
import json
import os
import random
import subprocess
import time

from .readers import perform
from .record import Backup, Breach, Read, Record
from .scene import ClientScene
from .site import HUB, PATIENCE_S, Client
from .values import nanos
from .writers import Pipe, Tokens, line_of

REPEATS = 30


def _cuts(report: object) -> dict[str, int]:
    assert isinstance(report, dict)
    return {each["name"]: nanos(each["at"]) for each in report["datasets"]}


def take_backup(site: Client, record: Record) -> None:
    with site.turn("vault"):
        began = time.monotonic()
        if report := site.operate("backup", "--to", site.folder / "vault"):
            for each in record, *record.others:
                each.backups.append(Backup(began, _cuts(report)[each.dataset]))


def back_up(scene: ClientScene) -> None:
    time.sleep(scene.draw.uniform(0, 1))  # For the other faults to take hold.
    take_backup(scene.site, scene.record)


def kill_backup(scene: ClientScene) -> None:
    with (site := scene.site).turn("vault"):
        process = site.operator().spawn(HUB, "backup", "--to", site.folder / "vault",
                                        stdout=subprocess.DEVNULL)
        time.sleep(scene.draw.choice([0.05, 0.3, 1]))
        process.kill()
        site.note(f"a backup is killed: exit {process.wait()}")


def read_restored(site: Client, record: Record, seed: int) -> None:
    """Its answers go into the same record, so they are held to the same history."""
    if not record.backups:
        take_backup(site, record)
    folder, draw = site.folder / "restored", random.Random(seed)
    restored = Client(site.operator().program, folder / "cluster.toml", site.folder)
    host = "127." + ".".join(str(byte % 250 + 1) for byte in os.urandom(3))
    try:
        restored.run("local", "up", "--dir", folder, "--groups", 1,
                     "--host", host).check_returncode()
        if not (report := restored.operate("restore", "--from", site.folder / "vault")):
            record.breaches.append(Breach("D27", "the last whole backup cannot be restored"))
            return
        cuts = _cuts(report)
        for fleet in record.fleets:
            _compare_digests([site, restored], record, fleet.dataset, cuts[fleet.dataset])
        for each in record, *record.others:
            _read_again(restored, each, cuts[each.dataset], draw)
            _retry(restored, each, cuts[each.dataset], draw)
    finally:
        restored.run("local", "down", "--dir", folder)


def _compare_digests(clients: list[Client], record: Record, dataset: str, cut: int) -> None:
    done = [each.run("digest", f"@{cut}", "--dataset", dataset, "--wait", "30s", "--json")
            for each in clients]
    digests = [each.stderr if each.returncode else json.loads(each.stdout) for each in done]
    if digests[0] != digests[1] or done[0].returncode:
        record.breaches.append(Breach("D27", f"'{dataset}' and its backup give {digests}"))


def _read_again(restored: Client, record: Record, cut: int, draw: random.Random) -> None:
    if cut < record.backups[-1].cut:
        record.breaches.append(Breach("D27", f"{record.backups[-1]} was restored up to {cut}"))
    final = [read for read in record.reads if read.fingerprint and read.code == 0
             and read.end <= cut and read.kind != "late" and not read.with_late]
    reads = [Read("range", cut, min(record.horizon(time.time_ns()), cut - 10**9)),
             Read("digest", cut), *draw.sample(final, min(len(final), REPEATS)),
             *(Read("range", hold.end, hold.start) for hold in record.holds if hold.end <= cut)]
    record.reads += [perform(restored, record.dataset, dataclasses.replace(
        read, replica=None, wait_s=PATIENCE_S / 3, final=True, restored=True)) for read in reads]


def _retry(restored: Client, record: Record, cut: int, draw: random.Random) -> None:
    saved = [write for write in record.writes
             if write.seq and write.status == "saved" and (write.stamp or 0) <= cut][-20_000:]
    pipe = Pipe(restored, HUB, record, Tokens())
    pipe.send([(write, line_of(write, [])) for write in draw.sample(saved, min(len(saved), 100))])
    pipe.finish()
    if pipe.unanswered:
        record.breaches.append(Breach("D27", f"once restored, {pipe.unanswered[0]} has no answer"))
