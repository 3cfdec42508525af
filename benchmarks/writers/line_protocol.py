#!/usr/bin/python3
"""Times line protocol into `serve` and a group of three nodes, and into VictoriaMetrics.

Each of a few agents posts the readings of its own bays, a body at a time. A few bays report far
more often than the rest. Every value is counted back. Run it under `taskset`, so that the servers
and the agents share the same cores.
"""

import argparse
import contextlib
import http.client
import json
import random
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FIELDS = ("va", "vb", "vc", "ia", "ib", "ic", "mw", "mvar", "hz", "temperature")
TARGET = "/api/v2/write?bucket=live"


def bodies_of(agent: int, options: argparse.Namespace, start: int) -> list[bytes]:
    """The first has every bay once."""
    draw = random.Random(agent)
    bays = range(options.bays // options.agents)
    weights = [1 / (1 + bay) ** 0.7 for bay in bays]
    levels = [[draw.uniform(10, 400) for _ in FIELDS] for _ in bays]
    reports = [0 for _ in bays]

    def line(bay: int) -> str:
        levels[bay] = [level + draw.gauss(0, 0.05) for level in levels[bay]]
        reports[bay] += 1
        values = ",".join(f"{name}={level:.2f}" for name, level in zip(FIELDS, levels[bay]))
        return (f"bay,agent=a{agent},bay=b{bay},kv=230,region=north,station=s{bay // 10} "
                f"{values} {start + reports[bay] * 10**6}\n")

    count = options.values // options.agents // options.lines // len(FIELDS)
    chosen = [list(bays), *(draw.choices(bays, weights, k=options.lines) for _ in range(count))]
    return ["".join(map(line, each)).encode() for each in chosen]


def ask(port: int, target: str) -> bytes:
    for _ in range(600):
        with contextlib.suppress(ConnectionError):
            connection = http.client.HTTPConnection("127.0.0.1", port)
            connection.request("GET", target)
            return connection.getresponse().read()
        time.sleep(0.1)
    raise RuntimeError("the server does not start")


def post_all(port: int, agents: list[list[bytes]]) -> float:
    """Gives the seconds taken."""
    def post(bodies: list[bytes]) -> None:
        connection = http.client.HTTPConnection("127.0.0.1", port)
        for body in bodies:
            connection.request("POST", TARGET, body)
            response = connection.getresponse()
            assert (response.status, response.read()) == (204, b"")
            assert response.headers.get("Freezeframe-Late-Values", "0") == "0"

    began = time.monotonic()
    with ThreadPoolExecutor(len(agents)) as pool:
        list(pool.map(post, agents))
    return time.monotonic() - began


@contextlib.contextmanager
def serving(port: int, *command: object) -> Iterator[None]:
    with subprocess.Popen(list(map(str, command)), stderr=subprocess.DEVNULL) as server:
        try:
            ask(port, "/ping")
            yield
        finally:
            server.terminate()


def time_writes(name: str, port: int, agents: list[list[bytes]]) -> int:
    """Gives how many values were sent."""
    def values_in(part: list[list[bytes]]) -> int:
        return sum(body.count(b"\n") for bodies in part for body in bodies) * len(FIELDS)

    first, rest = [each[:1] for each in agents], [each[1:] for each in agents]
    print(f"{name}: {values_in(first)} new series in {post_all(port, first):.2f} s, "
          f"then {values_in(rest) / post_all(port, rest) / 1e6:.2f} M values/s", flush=True)
    return values_in(agents)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default=Path(__file__).parents[2] / "build" / "freezeframe")
    parser.add_argument("--dir", help="where the servers keep their data")
    for name, default in (("port", 7600), ("agents", 4), ("bays", 1000), ("lines", 1000),
                          ("values", 8_000_000)):
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    port = options.port + 9

    def run(*args: object) -> str:
        return subprocess.check_output([options.program, *map(str, args)], text=True)

    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        cluster = ["--cluster", f"{folder}/c/cluster.toml"]
        run("local", "up", "--dir", f"{folder}/c", "--groups", 1, "--port", options.port)
        try:
            run("dataset", "set", "live", "--lateness", "1h", *cluster)
            start = time.time_ns() // 10**6 * 10**6
            agents = [bodies_of(agent, options, start) for agent in range(options.agents)]
            last = max(int(line.split()[-1]) for each in agents for line in each[-1].splitlines())
            time.sleep(max(last / 1e9 - time.time(), 0))
            with serving(port, options.program, "serve", "--port", port, "--allow-writes",
                         "--spool", f"{folder}/spool", *cluster):
                sent = time_writes("freezeframe", port, agents)
                run("dataset", "set", "live", "--lateness", "2ms", *cluster)
                digest = json.loads(run("digest", f"@{time.time_ns()}", "--wait", "60s", "--json",
                                        *cluster))
                assert digest["records"] == sent, digest
        finally:
            run("local", "down", "--dir", f"{folder}/c")
        if peer := shutil.which("victoria-metrics"):
            with serving(port, peer, f"-storageDataPath={folder}/peer",
                         f"-httpListenAddr=127.0.0.1:{port}"):
                sent = time_writes("VictoriaMetrics", port, agents)
                assert f'vm_rows_inserted_total{{type="influx"}} {sent}\n'.encode() in ask(
                    port, "/metrics")


if __name__ == "__main__":
    main()
