"""Feeds `freezeframe write`, and notes every line that goes in and comes out."""

import contextlib
import dataclasses
import itertools
import json
import math
import random
import subprocess
import threading
import time
from collections import deque

from .record import REJECTIONS, Record, Write
from .site import PATIENCE_S, Client
from .values import nanos, values_json

NARROW_SENSORS = 6
UNANSWERED_MAX = 4000
RIVAL_FADES_S = 1  # Its last batches may still be on their way.
MS = 1_000_000


class Tokens:
    """What clients pass to each other, such as what a writer may name as a cause."""

    def __init__(self) -> None:
        self.numbers = itertools.count(1)
        self.of_records: deque[tuple[int, str]] = deque(maxlen=50)
        self.of_read: tuple[int, str] | None = None
        self.late_time: int | None = None  # Of the last record that came very late.


class Pipe:
    """One run of `write`."""

    def __init__(self, client: Client, host: str, record: Record, tokens: Tokens,
                 wait_s: int = 20) -> None:
        self._client, self._began = client, time.monotonic()
        self._host, self._log = host, client.folder / f"{host}.log"
        self.process = client.spawn(host, "write", "--dataset", record.dataset,
                                    "--wait", f"{wait_s}s",
                                    stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.unanswered: deque[tuple[Write, str]] = deque()
        self.answered: deque[tuple[Write, str]] = deque(maxlen=1000)
        self.rivals: list[Pipe] = []  # Those that have run beside it.
        self.ended = math.inf
        self._regained: dict[str, float] = {}  # When each sensor's last judged record was sent.
        self._record = record
        self._tokens = tokens
        self.listener = threading.Thread(target=self._listen, daemon=True)
        self.listener.start()

    def send(self, lines: list[tuple[Write, str]]) -> None:
        for write, line in lines:
            sending = dataclasses.replace(write, sent=time.monotonic(), status=None, stamp=None,
                                          host=self._host, script_began=self._began, abandoned=0)
            self._record.writes.append(sending)
            self.unanswered.append((sending, line))
        assert self.process.stdin
        with contextlib.suppress(BrokenPipeError):
            self.process.stdin.write("".join(line for _, line in lines).encode())
            self.process.stdin.flush()

    def end_input(self) -> None:
        assert self.process.stdin
        with contextlib.suppress(BrokenPipeError):
            self.process.stdin.close()

    def finish(self) -> None:
        self.end_input()
        self.listener.join(PATIENCE_S)
        if self.listener.is_alive():
            self._record.troubles.append(f"`write` on {self._host} never finished")
            self.process.kill()

    def _is_rivalled(self, write: Write) -> bool:
        """Until it has the sensor again, since an outage may keep a dead rival's stream open."""
        alone_since = max((rival.ended for rival in self.rivals), default=-math.inf)
        regained = self._regained.get(write.sensor, -math.inf) > alone_since + RIVAL_FADES_S
        return write.sent < alone_since + PATIENCE_S / 3 and not regained

    def _listen(self) -> None:
        assert self.process.stdout
        for text in self.process.stdout:
            if not text.endswith(b"\n"):  # It was killed in mid-line.
                break
            answer = json.loads(text)
            write, line = self.unanswered.popleft()
            write.status, write.error = answer["status"], answer.get("error", "")
            write.answered, write.rivalled = time.monotonic(), self._is_rivalled(write)
            write.stamp = nanos(answer["stamp"]) if "stamp" in answer else None
            if write.status in ("saved", *REJECTIONS):
                self.answered.append((write, line))
                self._regained[write.sensor] = write.sent
                self._tokens.of_records.append((write.number, answer["token"]))
            if write.status == "late" and (write.time or 0) < time.time_ns() - 500 * MS:
                self._tokens.late_time = write.time
        self.ended = time.monotonic()
        for write, _ in list(self.unanswered):
            write.abandoned = self.ended
        # Exit 5 is a writer that gave up, 9 one with rejections, and -9 our own doing.
        if self.process.wait() not in (0, 5, 9, -9) and not self._gave_up_on_full_disks():
            self._record.troubles.append(f"`write` exited {self.process.returncode}")

    def _gave_up_on_full_disks(self) -> bool:
        return (self.process.returncode == 1 and self._client.had_full_disks()
                and b"no_space" in self._log.read_bytes()[-2000:])


class Writer:
    """Writes one family of sensors, through as many runs of `write` as it takes.

    A keyed writer sends again whatever had no answer. One with no keys leaves those in doubt.
    """

    def __init__(self, client: Client, index: int, record: Record, tokens: Tokens,
                 seed: int, period_s: float) -> None:
        self.host = f"writer-{index}"
        self.keyed = index != 1
        self._client, self._record, self._tokens = client, record, tokens
        self._random = random.Random(f"{seed} {self.host}")
        self._period_s = period_s
        self._family = f"w{index}"
        self._seqs = {f"{self._family}/{name}": itertools.count(1)
                      for name in ("wide", *range(NARROW_SENSORS))}
        self.pipes = [Pipe(client, self.host, record, tokens)]
        self.abandoned: Pipe | None = None  # Set to start a successor while this one still runs.
        self.doubled = False  # While set, a second script is sent the same records.
        self._double: Pipe | None = None

    def add_sensor(self, name: str) -> None:
        """From any thread."""
        self._seqs = {**self._seqs, f"{self._family}/{name}": itertools.count(1)}

    def run(self, stopping: threading.Event) -> None:
        while not stopping.wait(self._period_s):
            pipe = self._working_pipe()
            if len(pipe.unanswered) < UNANSWERED_MAX:
                new = list(map(self._new_record, self._seqs))
                pipe.send([*new, *self._old_keys(pipe)])
                self._send_to_double(new)
        self._working_pipe()
        for pipe in self.pipes:
            pipe.finish()
        if left := len(self.pipes[-1].unanswered):
            self._record.troubles.append(f"{left} records of {self.host} never had an answer")

    def _working_pipe(self) -> Pipe:
        old = self.pipes[-1]
        if old.listener.is_alive() and old is not self.abandoned:
            return old
        self.pipes.append(self._new_pipe())
        old.end_input()
        if self.keyed:
            in_doubt = list(old.unanswered)
            self.pipes[-1].send([*list(old.answered)[-20:], *in_doubt])
        return self.pipes[-1]

    def _new_pipe(self) -> Pipe:
        new = Pipe(self._client, self.host, self._record, self._tokens)
        for pipe in (pipe for pipe in self.pipes if pipe.listener.is_alive()):
            pipe.rivals.append(new)
            new.rivals.append(pipe)
        return new

    def _send_to_double(self, lines: list[tuple[Write, str]]) -> None:
        if self.doubled and not self._double:
            self._double = self._new_pipe()
            self.pipes.insert(-1, self._double)
        if self._double and self.doubled:
            self._double.send(lines)
        elif self._double:
            self._double.end_input()
            self._double = None

    def _new_record(self, sensor: str) -> tuple[Write, str]:
        draw = self._random
        write = Write(next(self._tokens.numbers), sensor)
        write.seq = next(self._seqs[sensor]) if self.keyed else None
        if sensor.endswith(("/0", "/1")):  # Around the seal, and now and then far from it.
            reach = draw.choices([(-5, 5), (-60, 20), (-3000, 300)], [80, 19, 1])[0]
            write.time = time.time_ns() + draw.randint(reach[0] * MS, reach[1] * MS)
        causes = []
        if sensor.endswith(("/1", "/2")) and draw.random() < 0.1:
            named = draw.choices(known, k=2) if (known := list(self._tokens.of_records)) else []
            write.causes = tuple(number for number, _ in named)
            causes = [token for _, token in named]
        if sensor.endswith(("/1", "/3")) and draw.random() < 0.1 and self._tokens.of_read:
            write.after_read, token = self._tokens.of_read
            causes.append(token)
        return write, line_of(write, causes)

    def _old_keys(self, pipe: Pipe) -> list[tuple[Write, str]]:
        """Now and then a needless retry, or a used key with other values."""
        if not self.keyed or not pipe.answered or self._random.random() > 0.05:
            return []
        old, line = self._random.choice(list(pipe.answered))
        if self._random.random() < 0.7:
            return [(old, line)]
        other = Write(next(self._tokens.numbers), old.sensor, old.seq, old.time, reuses_key=True)
        return [(other, line_of(other, []))]


def line_of(write: Write, causes: list[str]) -> str:
    fields = {"sensor": write.sensor, "seq": write.seq, "causes": causes,
              "time": write.time and f"@{write.time}"}
    head = json.dumps({name: value for name, value in fields.items() if value})[:-1]
    return f'{head}, "values": {values_json(write.sensor, write.number)}}}\n'
