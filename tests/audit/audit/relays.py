"""A quiet dataset. One script runs throughout and is mostly idle; others come, write and go.

So its groups often have no writer, or only one, and nothing else vouches for the time.
"""

import itertools
import random
import threading
import time

from .record import Record, Write
from .site import Client
from .writers import Pipe, Tokens, line_of

RELAYS = "relays"
IDLER, VISITOR, CALLER = "writer-3", "writer-4", "writer-5"  # Only the second's clock goes wrong.
GROUPS = 2


class Relays:
    def __init__(self, client: Client, record: Record) -> None:
        self._client, self.record = client, record.beside(RELAYS)
        self.tokens = Tokens()
        self._turn = threading.Lock()
        self._visited = [f"visit/{group}" for group in range(GROUPS)]
        groups = client.operate("dataset", "create", RELAYS, "--groups", GROUPS,
                                "--lateness", "500ms")["groups"]
        for sensor, group in ("idle/0", groups[0]), *zip(self._visited, groups):
            for change in ("--add", "n,x"), ("--move-to", group):
                client.run("sensors", sensor, *change, "--dataset", RELAYS).check_returncode()

    def _record_of(self, sensor: str, timed: bool) -> Write:
        return Write(next(self.tokens.numbers), sensor, time=time.time_ns() if timed else None)

    def idle(self, stopping: threading.Event, seed: int) -> None:
        draw, seqs = random.Random(f"{seed} idle"), itertools.count(1)
        pipe = Pipe(self._client, IDLER, self.record, self.tokens)
        while not stopping.wait(draw.choice([0.05, 0.3, 1.5, 2.5])):
            if not pipe.listener.is_alive():
                pipe = Pipe(self._client, IDLER, self.record, self.tokens)
            write = self._record_of("idle/0", timed=True)
            write.seq, write.punctual = next(seqs), bool(pipe.answered)
            pipe.send([(write, line_of(write, []))])
        pipe.finish()

    def call(self, stopping: threading.Event, seed: int) -> None:
        draw = random.Random(f"{seed} call")
        while not stopping.wait(draw.uniform(0, 4)):
            self.visit(CALLER, timed=draw.random() < 0.3)

    def visit(self, host: str, timed: bool = False) -> None:
        """A script writes one record with no key to each group."""
        with self._turn:
            pipe = Pipe(self._client, host, self.record, self.tokens, wait_s=3)
            writes = [self._record_of(sensor, timed) for sensor in self._visited]
            pipe.send([(write, line_of(write, [])) for write in writes])
            pipe.finish()
