"""The heavy part of the load: two datasets of sensors that report in step, and their readers."""

import contextlib
import json
import os
import socket
import threading
import time

from .array_writer import write_arrays
from .concentrator import SPOOLED_PROMISED_S, SPOOLED_WITHIN_S, Concentrator
from .frame_readers import read_frames, read_frames_back
from .frames import (ARRAYS, PMU_LATENESS, PMUS, WIDTH, Frame, FrameRecord, Rename,
                     may_be_renamed, name_of)
from .jobs import Flag, Worker, start, wait_for
from .pair import DEVICE_PORT, Pair
from .record import Record
from .site import GATEWAYS, Client
from .values import nanos

GROUPS = 3  # A picture of fewer would not go through the collectors.


def rate_for(period_s: float) -> int:
    """Frames a second. Their times are whole microseconds."""
    return min((50, 100, 250, 500, 1000), key=lambda rate: abs(rate - 2.5 / period_s))


def run_device(concentrator: Concentrator, stopping: Flag) -> list[Frame]:
    """In the session of the audit's busy readers, it could wait so long that gateways hung up."""
    os.setsid()
    return concentrator.run(stopping)


class Fleet:
    def __init__(self, client: Client, record: Record, seed: int, period_s: float) -> None:
        self._client, self._record, self._seed = client, record, seed
        self._stopping = threading.Event()
        self._renames: dict[int, Rename] = {}
        self._renamer: threading.Thread | None = None
        self._readers: list[Worker] = []
        client.run("dataset", "create", ARRAYS, "--groups", GROUPS).check_returncode()
        client.run("dataset", "create", PMUS, "--groups", GROUPS,
                   "--lateness", f"{PMU_LATENESS}ns").check_returncode()
        self._rate = rate = rate_for(period_s)
        self.pair = Pair(client, record)
        with contextlib.ExitStack() as stack:
            servers = [stack.enter_context(socket.create_server((client.address, DEVICE_PORT + n)))
                       for n in range(len(GATEWAYS))]
            concentrator = Concentrator(servers, rate, self.pair.switch,
                                        SPOOLED_PROMISED_S if record.timed else SPOOLED_WITHIN_S)
            self.writers = {PMUS: Worker(record, client.folder, run_device, concentrator),
                            ARRAYS: Worker(record, client.folder, write_arrays, client, rate)}
        self._threads = [start(record, self.pair.keep_running, host) for host in GATEWAYS]
        wait_for(record, "the first frames", lambda: self.pair.is_ready() and all(
            client.run("at", "now", "--dataset", name, "--sensors", name_of(last)).returncode == 0
            for name, last in ((ARRAYS, WIDTH), (PMUS, WIDTH - 1))))
        for name in self.writers:  # Sensors that are declared together start in one group.
            client.run("rebalance", "--dataset", name).check_returncode()
        self._began = time.time_ns()
        self.add_readers(client)

    def add_readers(self, client: Client) -> None:
        """The last that are added also read everything back."""
        self._client = client
        self._readers += [Worker(self._record, client.folder, read_frames, client, name,
                                 self._began, self._seed, self._rate) for name in self.writers]
        if not self._renamer:
            self._threads.append(renamer := start(self._record, self._rename))
            self._renamer = renamer

    def _rename(self) -> None:
        for sensor in filter(may_be_renamed, range(WIDTH)):
            if self._stopping.wait(1.5):
                return
            began = time.time_ns()
            done = self._client.run("sensors", name_of(sensor), "--rename", f"b/{sensor}",
                                    "--dataset", ARRAYS).returncode == 0
            self._renames[sensor] = Rename(began, done)

    def finish(self) -> list[FrameRecord]:
        self._stopping.set()
        for reader in self._readers:
            reader.stopping.set()
        live = [each for reader in self._readers if (each := reader.finish())]
        sent = [FrameRecord(name, writer.finish(), self._record.origin)
                for name, writer in self.writers.items()]
        end = time.time_ns() + PMU_LATENESS
        last = [Worker(self._record, self._client.folder, read_frames_back, self._client, each,
                       self._began, self._seed, end) for each in sent if each.frames]
        records: list[FrameRecord] = list(filter(None, [reader.finish() for reader in last]))
        self.pair.stop()
        for thread in self._threads:
            thread.join()
        for record in records:
            for each in (each for each in live if each.dataset == record.dataset):
                record.reads += each.reads
                record.subscriptions += each.subscriptions
                record.refusals += each.refusals
            self._explain(record)
        return records

    def _explain(self, record: FrameRecord) -> None:
        if record.dataset == PMUS:
            record.failures, record.spans_reported = self.pair.failures, self.pair.spans_reported()
            record.splits, record.kills = self.pair.splits, self.pair.kills
            record.period = 10**9 // self._rate
            return
        record.renames = self._renames
        done = self._client.run("audit", "--dataset", ARRAYS, "--json")
        record.renamed_after = {
            int(change["after"][2:]): nanos(change["in_force_after"])
            for change in json.loads(done.stdout)["changes"]
            if (change["after"] or "").startswith("b/")}
