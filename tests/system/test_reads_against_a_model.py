"""A move, a rename, a later sensor or the expiry of other data changes no answer.

Each seed draws a history, and holds `events`, `gaps`, `summary`, `late` and `extent` to a model.
"""

import json
import math
import random
import time
from collections.abc import Callable
from typing import Any

import pytest
from harness import Cluster, eventually
from read_model import Row, Sensor, Span
from served import Site
from usage import HOLD_LEAD, MS, SECOND, MakeCluster, Script, group_of, import_text, nanos, place

GROUPS = 3
HUGE = 2**62
CHANNELS = "open:bool,hz:float64,count:int64"
CONDITIONS: list[tuple[str, str | None, Callable[[Any], bool] | None]] = [
    ("open", None, None), ("hz", "hz < 59.5", lambda hz: bool(hz < 59.5)),
    ("count", f"count > {HUGE + 1}", lambda count: bool(count > HUGE + 1))]


class History:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.draw = cluster, random.Random(seed)
        self.sensors: list[Sensor] = []
        cluster("dataset", "set", "live", "--lateness", "300ms")
        self.start = time.time_ns()
        for number in range(4):
            self.add(f"bay-{number}", rate=20 * (number % 2))
        self.script = Script(cluster)

    def add(self, name: str, rate: int) -> None:
        self.cluster("sensors", name, "--add", CHANNELS, *(["--rate", rate] if rate else []))
        self.sensors.append(Sensor(rate, [(0, name)]))

    def values(self, sensor: Sensor) -> dict[str, Any]:
        """Mostly as before, so that most records are ones that a node may leave out."""
        fresh = {"open": self.draw.random() < 0.5, "hz": self.draw.choice([59.0, 60.0, math.nan]),
                 "count": HUGE + self.draw.randrange(4)}
        last = sensor.rows[-1].values if sensor.rows else fresh
        return {name: (fresh if self.draw.random() < 0.15 else last)[name] for name in fresh}

    def write(self, sensor: Sensor, instant: int, bad: bool = False) -> None:
        values = self.values(sensor)
        bad |= self.draw.random() < (0.8 if sensor.rows and sensor.rows[-1].bad else 0.05)
        sent = {**values, "hz": "NaN"} if math.isnan(values["hz"]) else values
        answer = self.script.write({"sensor": sensor.names[-1][1], "time": f"@{instant}",
                                    "values": sent, "flags": ["bad_data"] * bad})
        assert answer["status"] in ("saved", "late"), answer
        late = answer["status"] == "late"
        sensor.rows.append(Row(instant if late else nanos(answer["stamp"]), values, bad, late))

    def save_bad_data(self, sensor: Sensor) -> int:
        """A phase has as many records as the machine has time for, so chance may give none."""
        for _ in range(100):
            self.write(sensor, time.time_ns(), bad=True)
            if not sensor.rows[-1].late:
                return sensor.rows[-1].stamp
        pytest.fail("every record of the present is late")

    def past_of(self, sensor: Sensor) -> int | None:
        """An instant after its first saved record, and long since sealed."""
        saved, end = sensor.view(False), time.time_ns() - SECOND
        return self.draw.randrange(saved[0].stamp + MS, end) if (
            saved and saved[0].stamp + MS < end) else None

    def move(self, sensor: Sensor) -> None:
        name = sensor.names[-1][1]
        group = (group_of(self.cluster, name) + self.draw.randrange(1, GROUPS)) % GROUPS
        self.cluster("sensors", name, "--move-to", group)

    def reuse_name(self, sensor: Sensor) -> None:
        name, new_name = sensor.names[-1][1], f"bay-was-{len(self.sensors)}"
        self.script.close()  # It would go on writing the name to the old sensor.
        self.cluster("sensors", name, "--rename", new_name)
        after = eventually(lambda: self.cluster.json("audit", "--json")["changes"][-1][
            "in_force_after"])
        sensor.names.append((nanos(after), new_name))
        self.add(name, sensor.rate)
        self.sensors[-1].names = [(0, f"{name}~id{len(self.sensors) - 1}"), (nanos(after), name)]
        self.script = Script(self.cluster)
        time.sleep(max(nanos(after) / SECOND - time.time(), 0))

    def amend(self, sensor: Sensor) -> None:
        """That goes to its first group, wherever it is now."""
        if (instant := self.past_of(sensor)) and all(
                abs(row.stamp - instant) > 2000 for row in sensor.rows):
            # No record has this value. A row with a near record's values would be left out.
            values = {**self.values(sensor), "hz": 58.0 - len(sensor.rows) / 1024}
            line = ",".join(map(json.dumps, [instant, *values.values()]))
            done = import_text(self.cluster, "file.csv", f"time,open,hz,count\n{line}\n", "--amend",
                               "live", "--sensor", sensor.names[-1][1], "--json")
            assert json.loads(done.stdout)["already_saved"] == 0
            sensor.rows.append(Row(instant, values, False, True))

    def live(self, phases: int) -> None:
        for phase in range(phases):
            if phase == phases // 2:
                self.bad_at = self.save_bad_data(self.sensors[0])
            end = time.monotonic() + 1.2  # A writer hears of a move within a second.
            while time.monotonic() < end:
                sensor = self.draw.choice(self.sensors)
                past = self.past_of(sensor) if self.draw.random() < 0.03 else None
                self.write(sensor, past or time.time_ns())
                time.sleep(0.003)
            for sensor in self.draw.sample(self.sensors, 2):
                self.move(sensor)
                self.amend(sensor)
            if phase % 3 == 1:
                self.reuse_name(self.draw.choice(self.sensors))
        self.script.close()
        self.end = time.time_ns()


class Question:
    """One span and one selection, drawn within what is `kept`."""

    def __init__(self, history: History, site: Site, kept: Span, edge: int | None) -> None:
        draw = history.draw
        start, end = sorted(draw.randrange(*kept) for _ in range(2))
        self.site, self.edge, self.with_late = site, edge, draw.random() < 0.5
        self.span = kept[0] if draw.random() < 0.2 else start, end
        named = {sensor.name_at(end): sensor for sensor in history.sensors}
        glob = draw.choice([*named, "bay-*"])
        self.sensors = history.sensors if glob == "bay-*" else [named[glob]]
        self.query: dict[str, Any] = {
            "t0": f"@{self.span[0]}", "t1": f"@{end}", "sensors": glob, "wait": "60s"}
        if draw.random() < 0.3:
            self.query["replica"] = str(draw.randrange(3))
        self.view = {"with_late": "true"} if self.with_late else {}

    def __repr__(self) -> str:
        return repr(self.query | self.view)

    def ask(self, page: str, **more: Any) -> list[Any]:
        return list(map(json.loads, self.site.get(page, **self.query, **more).splitlines()))

    def expected(self, rows_of: Callable[[Sensor], Any]) -> list[Any]:
        return sorted((sensor.name_at(self.span[1]), *row)
                      for sensor in self.sensors for row in rows_of(sensor))

    def check_events(self, channel: str, text: str | None,
                     condition: Callable[[Any], bool] | None) -> None:
        more: dict[str, Any] = self.view | ({"where": text} if text else {})
        if self.edge and any(sensor.first_event_in_doubt(self.span, self.with_late, channel,
                                                         self.edge) for sensor in self.sensors):
            assert self.ask("events", expect=410, **more)[0]["error"] == "expired"
            return
        assert sorted((row["sensor"], nanos(row["stamp"]), row["begins"])
                      for row in self.ask("events", **more)) == self.expected(
            lambda sensor: sensor.events(self.span, self.with_late, channel, condition)), self

    def check_summary(self, channel: str) -> None:
        found = self.ask("summary", channels=channel, **self.view)
        assert sorted(tuple(row[key] for key in ("sensor", "count", "min", "max", "bad"))
                      for row in found) == self.expected(
            lambda sensor: filter(None, [sensor.summary(self.span, self.with_late, channel)])), self

    def check_late(self) -> None:
        assert sorted((row["sensor"], nanos(row["stamp"])) for row in self.ask("late")) == (
            self.expected(lambda sensor: zip(sensor.late(self.span)))), self

    def check_gaps(self) -> None:
        """A sensor with no rate has one only if a busy machine stalls its writer."""
        steady = {sensor.name_at(self.span[1]) for sensor in self.sensors if sensor.rate}
        assert sorted((row["sensor"], nanos(row["from"]), nanos(row["to"]), row.get("late_records"))
                      for row in self.ask("gaps", **self.view)
                      if row["sensor"] in steady) == self.expected(
            lambda sensor: sensor.gaps(self.span, self.with_late) if sensor.rate else []), self


def check(history: History, site: Site, kept: Span, edge: int | None = None) -> None:
    for _ in range(40):
        question = Question(history, site, kept, edge)
        for condition in CONDITIONS:
            question.check_events(*condition)
        for channel in "hz", "count":
            question.check_summary(channel)
        question.check_late()
        question.check_gaps()
    stamps = [row.stamp for sensor in history.sensors for row in sensor.view(False)]
    extent = history.cluster.json("extent", "--json", "--wait", "60s")
    assert nanos(extent["first"]) == min(stamp for stamp in stamps if stamp > kept[0])
    assert nanos(extent["last"]) == max(stamps)


@pytest.mark.parametrize("seed", [1, 2])
def test_reads_give_what_the_model_does(make_cluster: MakeCluster, seed: int) -> None:
    cluster = make_cluster(groups=GROUPS)
    history = History(cluster, seed)
    history.live(phases=7)
    site = Site(cluster)
    check(history, site, (history.start, history.end))

    # It starts amid bad data, so that a last good value has to be looked for, and may be gone.
    stamps = sorted(row.stamp for row in history.sensors[0].view(False) if row.bad)
    hold = min(stamps[len(stamps) // 3], history.bad_at) + 1, history.end - SECOND
    cluster("hold", "add", f"@{hold[0] + HOLD_LEAD}", f"@{hold[1]}", "--why", "a fault")
    cluster("dataset", "set", "live", "--retention", "1s", "--yes")
    for group in range(GROUPS):
        place(cluster, f"probe-{group}", group)
    eventually(lambda: all(
        cluster("at", f"@{history.end}", "--sensors", f"probe-{group}", "--replica", replica,
                expect=None).returncode == 4 for group in range(GROUPS) for replica in range(3)))
    check(history, site, hold, edge=hold[0])
