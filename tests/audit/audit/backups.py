"""Backs the cluster up while it fails, and at the end reads the last whole backup as a cluster."""

import dataclasses
import json
import random
import re
import signal
import subprocess
import time
from typing import Any

from .readers import perform
from .record import EXPIRED, REJECTIONS, Backup, Breach, Read, Record
from .scene import ClientScene
from .site import HUB, PATIENCE_S, Client, private_host
from .values import nanos
from .writers import Pipe, Tokens, line_of

REPEATS = 30


def _cuts(report: Any) -> dict[str, int]:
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
        if scene.record.backups and not site.operate("backup", "--check", site.folder / "vault"):
            scene.record.breaches.append(Breach("D27", "a killed backup spoilt the last whole one"))


def read_restored(site: Client, record: Record, seed: int) -> None:
    """Its answers go into the same record, so they are held to the same history."""
    if not record.backups:
        take_backup(site, record)
    folder, draw = site.folder / "restored", random.Random(seed)
    restored = Client(site.operator().program, folder / "cluster.toml", site.folder)
    try:
        restored.run("local", "up", "--dir", folder, "--groups", 1,
                     "--host", private_host()).check_returncode()
        checked = site.operator().run("backup", "--check", site.folder / "vault", "--json")
        cuts = {} if checked.returncode else _cuts(json.loads(checked.stdout))
        if not cuts or not _restore(site, restored, record, cuts, draw):
            record.breaches.append(Breach("D27", "the last whole backup cannot be restored"))
            return
        stalled = {name: nanos(revision) for name, revision in re.findall(
            r"'(\w+)' was stalled.* revisions up to (\S+Z)", checked.stderr.decode())}
        for fleet in record.fleets:
            _compare_digests(site, restored, record, fleet.dataset, cuts[fleet.dataset])
        for each in record, *record.others:
            cut = cuts[each.dataset]
            _read_again(restored, each, cut, stalled.get(each.dataset, cut), draw)
            _retry(restored, each, cut, draw)
    finally:
        restored.run("local", "down", "--dir", folder)


def _restore(site: Client, restored: Client, record: Record, cuts: dict[str, int],
             draw: random.Random) -> bool:
    """A first run is killed. If that had begun and not ended, the cluster must answer nothing."""
    command = "restore", "--from", site.folder / "vault"
    process = restored.spawn(HUB, *command, stdout=subprocess.DEVNULL)
    time.sleep(draw.choice([0.03, 0.1, 0.3, 1]))
    process.kill()
    site.note(f"a restore is killed: exit {process.wait()}")
    if process.returncode not in (0, -signal.SIGKILL):
        return False
    answering = [name for name, cut in cuts.items()
                 if (restored.operate("sensors", "--dataset", name) or {}).get("sensors")
                 and _digest(restored, name, cut, "2s").returncode == 0]
    for name in answering:
        _compare_digests(site, restored, record, name, cuts[name])
    return bool(answering or (process.returncode and restored.operate(*command)))


def _digest(client: Client, dataset: str, at: int,
            wait: str = "30s") -> subprocess.CompletedProcess[bytes]:
    return client.run("digest", f"@{at}", "--dataset", dataset, "--wait", wait, "--json")


def _compare_digests(site: Client, restored: Client, record: Record, dataset: str,
                     cut: int) -> None:
    done = [_digest(each, dataset, cut) for each in (site, restored)]
    digests = [each.stderr if each.returncode else json.loads(each.stdout) for each in done]
    may_expire = dataset == record.dataset and not record.keeps(cut, cut, time.time_ns())
    has_expired = may_expire and done[0].returncode == EXPIRED
    if done[1].returncode or (digests[0] != digests[1] and not has_expired):
        record.breaches.append(Breach("D27", f"'{dataset}' and its backup give {digests}"))


def _read_again(restored: Client, record: Record, cut: int, revision: int,
                draw: random.Random) -> None:
    if cut < record.backups[-1].cut:
        record.breaches.append(Breach("D27", f"{record.backups[-1]} was restored up to {cut}"))
    record.shared_revision = revision
    final = [read for read in record.reads if read.fingerprint and read.code == 0
             and read.end <= cut and read.kind != "late" and (read.revision or 0) <= revision]
    start = min(record.horizon(time.time_ns()), cut - 10**9)
    reads = [Read("range", cut, start), Read("range", cut, start, with_late=True),
             Read("gaps", cut, start), Read("late", 2 * cut, start if record.retention else 0),
             Read("digest", cut), *draw.sample(final, min(len(final), REPEATS)),
             *(Read("range", hold.end, hold.start) for hold in record.holds if hold.end <= cut)]
    record.reads += [perform(restored, record.dataset, dataclasses.replace(
        read, replica=None, server="", wait_s=PATIENCE_S / 3, final=True, restored=True))
        for read in reads]


def _retry(restored: Client, record: Record, cut: int, draw: random.Random) -> None:
    saved = [write for write in record.writes
             if write.seq and write.status == "saved" and (write.stamp or 0) <= cut][-20_000:]
    rejected = [write for write in record.writes if write.seq and write.status in REJECTIONS
                and write.answered < record.backups[-1].began][-2000:]
    pipe = Pipe(restored, HUB, record, Tokens())
    pipe.send([(write, line_of(write, [])) for each in (saved, rejected)
               for write in draw.sample(each, min(len(each), 100))])
    pipe.finish()
    if pipe.unanswered:
        record.breaches.append(Breach("D27", f"once restored, {pipe.unanswered[0]} has no answer"))
