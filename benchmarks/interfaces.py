"""Times `serve`, subscriptions and Python's `append` on a cluster of its own, with 40,000 sensors.

    PYTHONPATH=build/python python3 benchmarks/interfaces.py build/freezeframe
"""

import contextlib
import http.client
import itertools
import resource
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator

import numpy as np

import freezeframe

HOST, PORT = "127.0.0.73", 7380
SENSORS = [f"station-{n // 100}/pmu-{n % 100}" for n in range(40_000)]
CHANNELS = ("va", "vb", "vc", "hz")


def report(name: str, repeats: int, work: Callable[[], object], each: int = 1) -> None:
    times = []
    for _ in range(repeats):
        began = time.perf_counter()
        work()
        times.append((time.perf_counter() - began) / each)
    median = float(np.median(times))
    print(f"{name:40} {median * 1e3:9.3f} ms, worst {max(times) * 1e3:9.3f}; {1 / median:7.0f}/s")


def getter(target: str) -> Callable[[], bytes]:
    connection = http.client.HTTPConnection(HOST, PORT)

    def get() -> bytes:
        connection.request("GET", target)
        response = connection.getresponse()
        body = response.read()
        assert response.status == 200, body
        return body

    return get


@contextlib.contextmanager
def served_cluster(program: str) -> Iterator[str]:
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        local = [program, "local"]
        subprocess.run([*local, "up", "--dir", folder, "--host", HOST], capture_output=True,
                       check=True)
        stack.callback(lambda: subprocess.check_output([*local, "down", "--dir", folder]))
        file = f"{folder}/cluster.toml"
        server = subprocess.Popen([program, "serve", "--cluster", file, "--listen", HOST],
                                  stderr=subprocess.PIPE)
        stack.callback(server.kill)
        assert server.stderr and server.stderr.readline()
        yield file


def time_appends(writer: freezeframe.Writer, count: int) -> None:
    values = dict.fromkeys(CHANNELS, 59.98)
    for name in itertools.islice(itertools.cycle(SENSORS[:100]), count):
        writer.append(name, values)
    writer.flush()


def main(program: str) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with served_cluster(program) as file:
        store = freezeframe.connect(file)
        with store.writer() as writer:
            writer.declare(SENSORS, dict.fromkeys(CHANNELS, "float32"))
            random = np.random.default_rng()
            writer.append_many(SENSORS, {name: random.random(len(SENSORS)) for name in CHANNELS})
            report("Python's append", 3, lambda: time_appends(writer, 50_000), 50_000)
        at = f"{store.at('now', wait='10s').at}Z"
        report("/v1/at, one sensor", 1000, getter(f"/v1/at?t={at}&sensors={SENSORS[0]}"))
        report("/v1/at, all", 20, getter(f"/v1/at?t={at}"))
        with contextlib.ExitStack() as idle:
            for _ in range(1000):
                idle.enter_context(socket.create_connection((HOST, PORT)))
            report("/healthz behind 1,000 idle connections", 1, getter("/healthz"))
        if not hasattr(store, "subscribe"):  # A release before 0.2.0.
            return
        report("/v1/sensors, all", 5, getter("/v1/sensors"))
        report("/v1/sensors, a page of a search", 20, getter("/v1/sensors?sensors=*-1*&limit=50"))
        report("/v1/extent", 20, getter("/v1/extent"))
        report("Python's sensors().table()", 3, lambda: store.sensors().table())
        time.sleep(1)
        for form in ("json", "csv", "raw"):
            replay = getter(f"/v1/watch?rate=60&from={at}&count=60&format={form}")
            report(f"/v1/watch of all, a picture in {form}", 3, replay, 60)
        report("Python's subscribe, a picture", 3,
               lambda: list(itertools.islice(store.subscribe(60, after=at), 60)), 60)


if __name__ == "__main__":
    main(sys.argv[1])
