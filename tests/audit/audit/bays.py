"""A dataset with a brief retention, whose faults only its triggers keep. Its sensors come, go, are
renamed, change class, turn NaN or do not fit, and each saved fault must be logged and held."""

import contextlib
import itertools
import json
import random
import subprocess
import threading
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from .jobs import start, wait_for
from .record import CLASSES, EXPIRED, HOLD_LEAD, HOLD_TRAIL, Breach, Record
from .scene import Scene
from .site import PATIENCE_S, Client, roster_of
from .values import nanos

BAYS = "bays"
NORMAL = 0
TRIGGERS = {"plain": ["--where", "v > 0.5"],
            "derived": ["--where", "p > 1", "--derive", "p = 2 * v"]}
HOLDS_LEFT = 30


@dataclass
class Faults:
    """Each has a value of its own."""

    saved: dict[int, int] = field(default_factory=dict)  # Their stamps.
    unanswered: set[int] = field(default_factory=set)
    fired: dict[str, list[int]] = field(default_factory=dict)
    held: dict[str, set[int]] = field(default_factory=dict)  # Read past the retention.

    def breaches(self) -> Iterator[Breach]:
        for name, fired in self.fired.items():
            if missed := self.saved.keys() - {*fired}:
                yield Breach("D81", f"the trigger '{name}' missed the faults {sorted(missed)}")
            if false := Counter(fired) - Counter([*self.saved, *self.unanswered]):
                yield Breach("D81", f"the trigger '{name}' made up the faults {sorted(false)}")
            if gone := {*fired} - self.held.get(name, set()):
                yield Breach("D82", f"the trigger '{name}' did not keep the faults {sorted(gone)}")


def first_unheld(at: int, spans: list[tuple[int, int]]) -> int:
    """The first instant from this one on that may expire, beside holds of those spans."""
    for first, last in sorted(spans):
        if first - HOLD_LEAD <= at <= last + HOLD_TRAIL:
            at = last + HOLD_TRAIL + 1
    return at


class Bays:
    def __init__(self, client: Client, record: Record, seed: int, has_classes: bool) -> None:
        self.faults = Faults()
        self.hindrance = ""  # Why the last review left a hold unread.
        self._steps = ["fault"] * 4 + ["NaN", "NaN", "rename", "rename", "retire", "misfit"]
        self._steps += ["move"] * 2 * has_classes
        self._client, self._record, self._draw = client, record, random.Random(seed)
        self._numbers = itertools.count(1)
        self._sensors: list[str] = []
        self._read: set[int] = set()  # Holds.

    def _operate(self, *args: object) -> Any:
        done = self._client.run(*args, "--dataset", BAYS, "--json")
        return json.loads(done.stdout) if done.returncode == 0 else None

    def _write(self, sensor: str, *records: dict[str, int | None]) -> list[int]:
        """Gives the stamps of those that were saved, up to the first that was not."""
        done = subprocess.run(
            [self._client.program, "write", "--dataset", BAYS], env=self._client.env, text=True,
            input="".join(json.dumps({"sensor": sensor, "values": each}) + "\n"
                          for each in records),
            capture_output=True, timeout=3 * PATIENCE_S)
        answers = map(json.loads, done.stdout.splitlines())
        return [nanos(each["stamp"])
                for each in itertools.takewhile(lambda each: each["status"] == "saved", answers)]

    def step(self) -> None:
        """A sensor is given up as soon as anything about it is in doubt."""
        number = next(self._numbers)
        self._draw.shuffle(self._sensors)
        is_new = len(self._sensors) < 3
        sensor = f"bay/{number}" if is_new else self._sensors.pop()
        what = "fault" if is_new else self._draw.choice(self._steps)
        if what == "fault":
            stamps = self._write(sensor, {"v": number}, {"v": NORMAL})
            if sensor.startswith("bay/") and stamps:
                self.faults.saved[number] = stamps[0]
            elif sensor.startswith("bay/"):
                self.faults.unanswered.add(number)
            self._sensors += [sensor] * (len(stamps) == 2)
        elif what == "NaN":
            self._sensors += [sensor] * len(self._write(sensor, {"v": None}))
        elif what == "rename":
            name = f"{self._draw.choice(['bay', 'bay', 'yard'])}/{number}"
            self._sensors += [name] * bool(self._operate("sensors", sensor, "--rename", name))
        elif what == "move":
            self._operate("sensors", sensor, "--move-to-class", self._draw.choice(CLASSES))
            self._sensors.append(sensor)
        elif what == "retire":
            self._operate("sensors", sensor, "--retire")
        else:
            self._write(f"bay/{number}", {"v": NORMAL, "p": NORMAL})
            self._sensors.append(sensor)

    def _ask(self, *read: str) -> subprocess.CompletedProcess[bytes]:
        return self._client.run(*read, "--dataset", BAYS, "--json")

    def review(self) -> bool:
        """Reads each hold that the retention has passed, and says whether that is all of them."""
        listed = self._operate("trigger", "list")
        self.hindrance = "" if listed else "`trigger list` failed"
        triggers = listed["triggers"] if listed else []
        spans = [(nanos(hold["from"]), nanos(hold["to"]))
                 for each in triggers for hold in each["holds"]]
        for each in triggers:
            self.hindrance += self._review(each, spans)
        return not self.hindrance

    def _review(self, trigger: Any, spans: list[tuple[int, int]]) -> str:
        """Gives what kept it from reading every hold."""
        name, holds = trigger["name"], trigger["holds"]
        factor = 2 if trigger["derive"] else 1
        self.faults.fired[name] = [round(each["value"] / factor) for each in trigger["firings"]]
        for hold in [hold for hold in holds if hold["id"] in self._read][:-HOLDS_LEFT]:
            self._operate("hold", "drop", hold["id"])
        for hold in (hold for hold in holds if hold["id"] not in self._read):
            read = self._ask("digest", f"@{first_unheld(nanos(hold['to']), spans)}")
            if has_passed := read.returncode == EXPIRED:
                read = self._ask("range", hold["from"], hold["to"])
            if not has_passed or read.returncode not in (0, EXPIRED):
                return (f"'{name}' has checked through {trigger['checked_through']}, and for "
                        f"{hold} {read.args[1:]} gave {read.returncode} {read.stderr!r}. ")
            self._read.add(hold["id"])
            self.faults.held.setdefault(name, set()).update(
                json.loads(line)["values"]["v"] for line in read.stdout.splitlines())
        return ""

    def has_room(self) -> bool:
        sent = len(self.faults.saved) + len(self.faults.unanswered)
        return all(sent - len(self.faults.unanswered | self.faults.held.get(name, set())) < 50
                   for name in TRIGGERS)


def replace_watcher(scene: Scene) -> None:
    status = scene.site.status(BAYS)
    if roster := status and roster_of(status["directory"]):
        scene.site.operate("replace", scene.draw.choice(roster), "--no-wait")


@contextlib.contextmanager
def bays(client: Client, record: Record, seed: int, has_classes: bool) -> Iterator[None]:
    def run() -> None:
        while not stopping.wait(0.3):
            if site.has_room():
                site.step()

    def follow() -> None:
        while not stopping.wait(2):
            site.review()

    client.run("dataset", "create", BAYS, "--groups", 2, "--retention", "3s").check_returncode()
    if has_classes:
        client.run("dataset", "set", BAYS, "--class", CLASSES[1], "--lateness",
                   "100ms").check_returncode()
    for name, condition in TRIGGERS.items():
        client.run("trigger", "add", name, *condition, "--sensors", "bay/*", "--before", "50ms",
                   "--after", "50ms", "--dataset", BAYS).check_returncode()
    site, stopping = Bays(client, record, seed, has_classes), threading.Event()
    threads = [start(record, run), start(record, follow)]
    try:
        yield
    finally:
        stopping.set()
        for thread in threads:
            thread.join()
    wait_for(record, "each bay's fault to be held",
             lambda: site.review() and site.faults.saved and not any(site.faults.breaches()))
    record.breaches += site.faults.breaches()
    if site.hindrance:
        record.troubles.append(f"some of the bays' holds were never read: {site.hindrance}")
    client.note(f"the bays had {len(site.faults.saved)} faults")
