"""The heavy part of the load: two datasets of sensors that report in step, and their readers."""

import socket
import threading
import time

from .array_writer import write_arrays
from .concentrator import Concentrator
from .frame_readers import read_frames, read_frames_back
from .frames import ARRAYS, NEVER, PMU_LATENESS, PMUS, WIDTH, FrameRecord, may_be_renamed, name_of
from .jobs import Worker, start, wait_for
from .pair import Pair
from .record import Record
from .site import GATEWAYS, Client

DEVICE_PORT = 4712


def rate_for(period_s: float) -> int:
    """Frames a second. Their times are whole microseconds."""
    return min((50, 100, 250, 500, 1000), key=lambda rate: abs(rate - 2.5 / period_s))


class Fleet:
    def __init__(self, client: Client, record: Record, seed: int, period_s: float) -> None:
        self._client, self._record, self._seed = client, record, seed
        self._stopping = threading.Event()
        self._renames: dict[int, tuple[int, int]] = {}
        self.cuts: list[tuple[int, int]] = []
        client.run("dataset", "create", ARRAYS, "--groups", 2).check_returncode()
        client.run("dataset", "create", PMUS, "--groups", 2,
                   "--lateness", f"{PMU_LATENESS}ns").check_returncode()
        rate = rate_for(period_s)
        self.pair = Pair(client, record, f"{client.address}:{DEVICE_PORT}", rate)
        with socket.create_server((client.address, DEVICE_PORT)) as server:
            self.writers = {
                PMUS: Worker(record, client.folder, Concentrator(server, rate).run),
                ARRAYS: Worker(record, client.folder, write_arrays, client, rate)}
        self._threads = [start(record, self.pair.keep_running, host) for host in GATEWAYS]
        wait_for(record, "the first frames", lambda: self.pair.is_redundant() and client.run(
            "at", "now", "--dataset", ARRAYS, "--sensors", name_of(WIDTH)).returncode == 0)
        for name in self.writers:  # Sensors that are declared together start in one group.
            client.run("rebalance", "--dataset", name).check_returncode()
        self._began = time.time_ns()
        self._readers = {name: Worker(record, client.folder, read_frames, client, name,
                                      self._began, seed, rate) for name in self.writers}
        self._threads.append(start(record, self._rename))

    def _rename(self) -> None:
        for sensor in filter(may_be_renamed, range(WIDTH)):
            if self._stopping.wait(1.5):
                return
            began = time.time_ns()
            done = self._client.run("sensors", name_of(sensor), "--rename", f"b/{sensor}",
                                    "--dataset", ARRAYS).returncode == 0
            self._renames[sensor] = began, time.time_ns() if done else NEVER

    def finish(self) -> list[FrameRecord]:
        self._stopping.set()
        for reader in self._readers.values():
            reader.stopping.set()
        live = {name: reader.finish() for name, reader in self._readers.items()}
        frames = {name: writer.finish() for name, writer in self.writers.items()}
        end = time.time_ns() + PMU_LATENESS
        last = {name: Worker(self._record, self._client.folder, read_frames_back, self._client,
                             name, self._began, self._seed, end) for name in self.writers}
        records = {name: reader.finish() for name, reader in last.items()}
        self.pair.stop()
        for thread in self._threads:
            thread.join()
        for name, record in records.items():
            if record and frames[name]:
                record.frames = frames[name]
                record.reads += live[name].reads if live[name] else []
                record.refusals = live[name].refusals if live[name] else {}
                self._explain(record)
        return [record for record in records.values() if record and record.frames]

    def _explain(self, record: FrameRecord) -> None:
        if record.dataset == ARRAYS:
            record.renames = self._renames
            return
        record.cuts = self.cuts
        for frame in record.frames:  # A gateway that starts only measures the first frames.
            frame.owed &= frame.sent > self._began
