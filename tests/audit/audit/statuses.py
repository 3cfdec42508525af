"""Asks for `status` while things fail, and holds what it says to what was so."""

import json
import threading
import time
from collections.abc import Iterator

from .record import AHEAD_MAX, UNAVAILABLE, Breach, Record, Status
from .site import Client
from .values import nanos


def watch_status(client: Client, record: Record, stopping: threading.Event) -> None:
    while not stopping.wait(0.3):
        began = time.monotonic()
        done = client.operator().run("status", "--json", "--dataset", record.dataset)
        record.statuses.append(status := Status(began, time.monotonic(), done.returncode))
        if done.returncode == 0:
            said = json.loads(done.stdout)
            status.frontier = nanos(said["frontier"]) if said["frontier"] else 0
            status.states = {f"node-{node['id']}": node["state"] for node in said["nodes"]}
            status.held_by = [group["held_by"] for group in (*said["groups"], said["directory"])
                              if group["held_by"]]


def check_statuses(record: Record) -> Iterator[Breach]:
    for status in record.statuses:
        if status.code not in (0, UNAVAILABLE):
            yield Breach("D35", f"`status` exited {status.code}")
        if status.frontier > record.wall(status.ended) + AHEAD_MAX:
            yield Breach("P9", f"{status} has a frontier ahead of {record.wall(status.ended)}")
        for death in record.deaths:
            if (death.began < status.began and status.ended < death.ended
                    and status.states.get(death.host, "down") != "down"):
                yield Breach("D35", f"{status} does not say that {death.host} is down")
        if any(cause["kind"] == "lost" for cause in status.held_by):
            yield Breach("D25", f"{status} calls a group lost, though only one disk went bad")
