"""Holds and retention, changed while other things fail. Each matters once it is confirmed."""

import time

from .frames import NEVER
from .record import Hold
from .scene import ClientScene, Scene, dead, full, paused
from .writers import MS

LONG_RETENTION = "12h"
AWAY_S = 4  # Longer than a span near the horizon would last.


def _hold(scene: ClientScene, start: int) -> None:
    end = start + scene.draw.randint(1, 1000 * MS)
    if report := scene.site.operate("hold", "add", f"@{start}", f"@{end}", "--why", "audit"):
        scene.record.holds.append(Hold(start, end, report["id"]))


def _near_horizon(scene: ClientScene, least_ms: int, most_ms: int) -> int:
    now = time.time_ns()
    oldest = scene.record.horizon(now) if scene.record.retention else now - 5000 * MS
    return oldest + scene.draw.randint(least_ms * MS, most_ms * MS)


def add_hold(scene: ClientScene) -> None:
    _hold(scene, time.time_ns() - scene.draw.randint(0, 6000 * MS))


def hold_what_is_expiring(scene: ClientScene) -> None:
    for _ in range(6):
        _hold(scene, _near_horizon(scene, -1700, 0))
        time.sleep(scene.draw.uniform(0, 0.2))


def drop_hold(scene: ClientScene) -> None:
    """Those that overlap it must stay whole."""
    if kept := [hold for hold in scene.record.holds if hold.number and hold.dropped == NEVER]:
        (hold := scene.draw.choice(kept)).dropped = time.time_ns()
        scene.site.operate("hold", "drop", hold.number)


def change_retention(scene: ClientScene) -> None:
    """From the short one to a long one, or back. One that fails has changed nothing."""
    record, site = scene.record, scene.site
    with site.turn("retention"):
        if not record.retention:
            return
        if not record.reprieves or record.reprieves[-1][1] != NEVER:
            if site.operate("dataset", "set", "live", "--retention", LONG_RETENTION):
                record.reprieves.append((time.time_ns(), NEVER))
            return
        record.reprieves[-1] = (began := record.reprieves[-1][0]), time.time_ns()
        if not site.operate("dataset", "set", "live", "--retention", f"{record.retention}ns",
                            "--yes"):
            record.reprieves[-1] = began, NEVER


def _keep_more_without(scene: Scene, nodes: list[str]) -> None:
    site = scene.site
    ways = [paused, dead, full] if site.isolated and site.fills_disks else [paused, dead]
    away = scene.draw.choice(ways)
    with away(scene, nodes):
        site.note(f"{nodes} are {away.__name__}, while more is to be kept")
        time.sleep(1)
        _hold(scene, _near_horizon(scene, 500, 2000))
        if scene.draw.random() < 0.5:
            change_retention(scene)
        time.sleep(AWAY_S)


def keep_more_without_a_replica(scene: Scene) -> None:
    _keep_more_without(scene, [scene.node()])


def keep_more_in_an_outage(scene: Scene) -> None:
    _keep_more_without(scene, scene.draw.sample(scene.roster, scene.draw.choice([2, 3])))
