"""Two triggers that watch the scripts' levels, and what `trigger list` says of them."""

import contextlib
import json
import math
import threading
import time
from collections.abc import Iterator

from .history import History
from .jobs import start, wait_for
from .record import Firing, Hold, Listing, Record, Trigger
from .site import Client
from .trigger_checker import missed_firings
from .values import nanos
from .writers import MS, Writer


def _add(client: Client, trigger: Trigger) -> bool:
    """An earlier try that was given up may have added it."""
    done = client.run("trigger", "add", trigger.name, "--where", trigger.where,
                      "--sensors", "*/level", "--before", f"{trigger.before}ns",
                      "--after", f"{trigger.after}ns")
    return done.returncode == 0 or b"already" in done.stderr


def _list(client: Client, record: Record) -> bool:
    done = client.run("trigger", "list", "--json")
    if done.returncode:
        return False
    listed = {each["name"]: each for each in json.loads(done.stdout)["triggers"]}
    for trigger in record.triggers:
        said = listed[trigger.name]
        listing = Listing([Firing(nanos(each["stamp"]), each["sensor"], each["value"])
                           for each in said["firings"]],
                          [(nanos(each["from"]), nanos(each["to"])) for each in said["holds"]])
        if [listing] != trigger.listings[-1:]:
            trigger.listings.append(listing)
    _take_holds(client, record)
    return True


def _take_holds(client: Client, record: Record) -> None:
    """Those that were in force in time are then read and judged like an operator's.

    No command says when the groups have a trigger's hold. But they have it once they have a later
    one, so under a short retention this adds one that keeps nothing.
    """
    def in_time(hold: Hold) -> bool:
        return hold.start >= record.horizon(time.time_ns())

    listed = [Hold(*span) for trigger in record.triggers for span in trigger.listings[-1].holds]
    new = [hold for hold in listed if hold not in record.holds and in_time(hold)]
    far = f"@{time.time_ns() + 86400 * 10**9}"
    if new and (not record.retention or client.operate("hold", "add", far, far, "--why", "audit")):
        record.holds += filter(in_time, new)


def _take_skips(client: Client, record: Record) -> None:
    events = [json.loads(line) for log in client.folder.glob("node-*.log")
              for line in log.read_bytes().splitlines() if b'"trigger_skipped"' in line]
    for trigger in record.triggers:
        spans = [each["span"].split(" to ") for each in events if each["trigger"] == trigger.name]
        trigger.skipped = [(nanos(first), nanos(last)) for first, last in spans]


@contextlib.contextmanager
def triggers(client: Client, record: Record, writers: list[Writer]) -> Iterator[None]:
    """The nodes that store the records find the first's firings, and a reader the second's."""
    def follow() -> None:
        while not stopping.wait(1):
            _list(client, record)

    record.triggers = [Trigger("high", "v > 300", (300, math.inf), 200 * MS, 100 * MS),
                       Trigger("low", "abs(v) < 100", (-100, 100), 0, 50 * MS)]
    for each in record.triggers:
        wait_for(record, "a trigger", lambda: _add(client, each))
    for writer in writers:
        writer.add_sensor("level")
    stopping = threading.Event()
    follower = start(record, follow)
    try:
        yield
        wait_for(record, "a firing of each trigger", lambda: all(
            each.listings and each.listings[-1].firings for each in record.triggers))
    finally:
        stopping.set()
        follower.join()


def list_last_firings(client: Client, record: Record) -> None:
    """Once the load has ended, and all that it stored is known."""
    def has_all() -> bool:
        _take_skips(client, record)
        return _list(client, record) and not any(
            missed_firings(each, record, history) for each in record.triggers)

    history = History(record)
    wait_for(record, "every firing", has_all)
