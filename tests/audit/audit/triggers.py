"""Two triggers that watch the scripts' levels, and what `trigger list` says of them."""

import contextlib
import json
import math
import threading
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
        trigger.skipped = [(nanos(each["from"]), nanos(each["to"])) for each in said["missed"]]
        if [listing] != trigger.listings[-1:]:
            trigger.listings.append(listing)
        # They are read and judged like an operator's, as if each had been there from the start.
        record.holds += [Hold(*span) for span in listing.holds if Hold(*span) not in record.holds]
    return True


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
        return _list(client, record) and not any(
            missed_firings(each, record, history) for each in record.triggers)

    history = History(record)
    wait_for(record, "every firing", has_all)
