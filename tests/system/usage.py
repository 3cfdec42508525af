"""Everyday writes and reads, for tests whose subject is what happens between them."""

import contextlib
import json
import subprocess
import time
from collections.abc import Callable, Mapping, Sequence
from datetime import datetime
from typing import Any

from harness import PATIENCE_S, Cluster, eventually

MS = 10**6
SECOND = 10**9

# What a hold keeps before and after its span.
HOLD_LEAD = 250 * MS
HOLD_TRAIL = MS

MakeCluster = Callable[..., Cluster]
Record = dict[str, Any]


def now(plus_s: float = 0) -> str:
    return f"@{time.time_ns() + int(plus_s * SECOND)}"


def nanos(instant: str) -> int:
    """Of an instant as the program prints it, or as `now` does."""
    if instant.startswith("@"):
        return int(instant[1:])
    second = int(datetime.fromisoformat(instant[:19] + "Z").timestamp())
    return second * SECOND + int(instant[20:29])


def shifted(instant: str, by_ns: int) -> str:
    return f"@{nanos(instant) + by_ns}"


def sleep_until(instant: str, plus_s: float = 0) -> None:
    time.sleep(max(nanos(instant) / SECOND + plus_s - time.time(), 0))


def within(seconds: float, check: Callable[[], Any]) -> bool:
    """Whether `check` comes true in that time."""
    with contextlib.suppress(AssertionError):
        return bool(eventually(check, seconds))
    return False


def record(sensor: str, value: object = 1, **fields: object) -> Record:
    return {"sensor": sensor, "values": {"v": value}, **fields}


def write(cluster: Cluster, *records: Record, args: Sequence[object] = (),
          env: Mapping[str, str] | None = None) -> list[Any]:
    """One run of `write`. For a record with no answer, the `status` is the command's error."""
    done = cluster("write", *args, input="".join(json.dumps(each) + "\n" for each in records),
                   env=env, expect=None)
    answers = list(map(json.loads, done.stdout.splitlines()))
    return answers + [{"status": done.stderr}] * (len(records) - len(answers))


def verdict(cluster: Cluster, one: Record, *args: object,
            env: Mapping[str, str] | None = None) -> str:
    return str(write(cluster, one, args=args, env=env)[0]["status"])


def save(cluster: Cluster, sensor: str, value: object = 1, **fields: object) -> str:
    """Gives its stamp."""
    [answer] = write(cluster, record(sensor, value, **fields))
    assert answer["status"] == "saved", answer
    return str(answer["stamp"])


def save_apart(cluster: Cluster, sensor: str, value: object = 1) -> str:
    """As `save`, but no hold of a later record keeps this one too."""
    stamp = save(cluster, sensor, value)
    cluster("at", shifted(stamp, HOLD_LEAD + 50 * MS), "--wait", "60s")
    return stamp


class Script:
    """A `write` that stays running."""

    def __init__(self, cluster: Cluster, *args: object, wait: str = "60s",
                 **options: Any) -> None:
        self.process = cluster.spawn("write", "--wait", wait, *args, **options)

    def send(self, one: Record) -> None:
        print(json.dumps(one), file=self.process.stdin, flush=True)

    def answer(self) -> Any:
        assert self.process.stdout and self.process.stderr
        line = self.process.stdout.readline()
        assert line, self.process.stderr.read()
        return json.loads(line)

    def write(self, one: Record) -> Any:
        self.send(one)
        return self.answer()

    def save(self, sensor: str, value: object = 1, **fields: object) -> str:
        """Gives its stamp."""
        answer = self.write(record(sensor, value, **fields))
        assert answer["status"] == "saved", answer
        return str(answer["stamp"])

    def keep_saving(self, seconds: float, *sensors: str, value: object = 1) -> None:
        for _ in range(int(seconds * 20)):
            for sensor in sensors:
                self.save(sensor, value)
            time.sleep(0.05)

    def close(self) -> None:
        self.process.communicate(timeout=PATIENCE_S)


def load(cluster: Cluster, sensors: int = 20, rate: float = 100, seconds: int = 900,
         dataset: str = "live", more: str = "") -> subprocess.Popen[Any]:
    """Starts one simulated gateway. `more` has further settings of its sensors."""
    scenario = cluster.dir / "load.toml"
    scenario.write_text(f'readers = []\n[cluster]\ngroups = {cluster.groups}\ngateways = 1\n'
                        f'[[sensors]]\nname = "pmu"\ncount = {sensors}\nrate = {rate:f}\n{more}')
    return cluster.spawn("simulate", scenario, "--seconds", seconds, "--dataset", dataset,
                         stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def loaded(cluster: Cluster, **shape: Any) -> subprocess.Popen[Any]:
    """A `load`, once its records are being stored."""
    before = records_stored(cluster)
    process = load(cluster, **shape)
    eventually(lambda: records_stored(cluster) > before)
    return process


def rows(cluster: Cluster, *read: object) -> list[Any]:
    return list(map(json.loads, cluster(*read, "--json", "--wait", "60s").stdout.splitlines()))


def picture(cluster: Cluster, instant: str, *args: object) -> list[Any]:
    return list(rows(cluster, "at", instant, *args)[0]["records"])


def records_stored(cluster: Cluster, instant: str = "now", *args: object) -> int:
    return int(rows(cluster, "digest", instant, *args)[0]["records"])


def digest(cluster: Cluster, instant: str, *args: object, wait: str = "20s") -> str:
    """Or the exit code of its refusal, as in EXPIRED."""
    done = cluster("digest", instant, "--wait", wait, *args, expect=None)
    return str(done.stdout.split()[0]) if done.returncode == 0 else f"exit {done.returncode}"


EXPIRED = "exit 4"


def digests(cluster: Cluster, instant: str, wait: str = "20s") -> list[str]:
    """From each replica."""
    return [digest(cluster, instant, "--replica", replica, wait=wait) for replica in range(3)]


def agreed_digests(cluster: Cluster, instant: str) -> list[str]:
    found = digests(cluster, instant)
    assert len(set(found)) == 1 and not found[0].startswith("exit"), found
    return found


def group_of(cluster: Cluster, sensor: str) -> int:
    return int(cluster.json("sensors", sensor, "--json")["sensors"][0]["group"])


def place(cluster: Cluster, sensor: str, group: int, channels: str = "v") -> None:
    cluster("sensors", sensor, "--add", channels)
    if group_of(cluster, sensor) != group:
        cluster("sensors", sensor, "--move-to", group)


def import_text(cluster: Cluster, name: str, content: str | bytes, *args: object,
                expect: int | None = 0) -> subprocess.CompletedProcess[str]:
    file = cluster.dir / name
    file.write_bytes(content.encode() if isinstance(content, str) else content)
    return cluster("import", file, *args, expect=expect)


def archived(cluster: Cluster, dataset: str) -> list[Any]:
    """None if there is no such archive, as after an import that was refused."""
    done = cluster("range", "1990-01-01T00:00:00Z", "2100-01-01T00:00:00Z", "--dataset", dataset,
                   "--json", "--wait", "60s", expect=None)
    return list(map(json.loads, done.stdout.splitlines()))
