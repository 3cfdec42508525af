#!/usr/bin/python3
"""Measures the directory as one thing grows. Each size gets a new local cluster, in memory.

Usage: directory_scale.py CASE SIZE...

  rack GROUPS      kills one replica of each group, with a spare for each
  idle GROUPS      the writer's CPU and traffic
  clients COUNT    each asks the writer for news once a second, as a gateway does
  holds COUNT      what a retag costs beside so many holds
  sensors COUNT    a read, a write, `status`, a gateway and a failover among so many sensors
  reads COUNT      pictures of 30 names among so many sensors, live and a minute old
  sockets GROUPS   those of a subscriber to 30 neighbours, among 400 sensors for each group
  edits COUNT      a client's start, and the directory's memory and restart, after so many retags
                   of 10,000 sensors beside 800 holds
"""

import contextlib
import datetime
import importlib
import itertools
import json
import os
import random
import resource
import signal
import socket
import statistics
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

from node_scaling import PROGRAM, scrape

HOST = "127.6.6.7"
PORT = int(os.environ.get("FREEZEFRAME_PORT", 7400))
SAMPLE_S = 5
FLOAT64 = 1  # As a ChannelType.


def ff(*words: object) -> str:
    return subprocess.run([PROGRAM, *map(str, words)], check=True, capture_output=True,
                          text=True).stdout


@contextlib.contextmanager
def cluster(groups: int, spares: int = 0) -> Iterator[tuple[Path, list[Any]]]:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        os.environ["FREEZEFRAME_CLUSTER"] = f"{folder}/cluster.toml"
        try:
            ff("local", "up", "--dir", folder, "--groups", groups, "--spares", spares, "--host",
               HOST, "--port", PORT)
            yield Path(folder), json.loads(ff("status", "--json"))["nodes"]
        finally:
            ff("local", "down", "--dir", folder)


def cpu_s(pid: int) -> float:
    return time.clock_gettime((~pid << 3) | 2)


def proc(pid: int, file: str, key: str) -> int:
    return int(Path(f"/proc/{pid}/{file}").read_text().split(f"{key}:")[1].split()[0])


def writer_of(nodes: list[Any]) -> Any:
    return max(nodes[:3], key=lambda node: scrape(node["address"])["sent_messages_total"])


def logged_bytes(node: Any) -> float:
    with urllib.request.urlopen(f"http://{node['address']}/metrics") as page:
        after = page.read().decode().split('written_bytes_total{group="directory"}')[1]
    return float(after.split()[0])


def seconds(*words: object) -> float:
    start = time.monotonic()
    ff(*words)
    return time.monotonic() - start


def cost(*words: object) -> str:
    """Of the middle one of five runs."""
    runs = []
    for _ in range(5):
        with tempfile.NamedTemporaryFile("r") as peak:
            start = time.monotonic()
            subprocess.run(["/usr/bin/time", "-f%M", "-o", peak.name, PROGRAM, *map(str, words)],
                           check=True, capture_output=True)
            runs.append((time.monotonic() - start, int(peak.read())))
    took, kilobytes = sorted(runs)[2]
    return f"{1000 * took:.0f} ms and {kilobytes / 1024:.0f} MB"


def times_in_audit(what: str) -> list[float]:
    rows = next(iter(json.loads(ff("audit", "--json")).values()))
    return [datetime.datetime.fromisoformat(row["when"]).timestamp() for row in rows
            if row["what"] == what and row["who"] == "the directory"]


def rack(groups: int) -> str:
    """It goes by the audit, since `status` of every node would be much of the load."""
    with cluster(groups, spares=groups + 1) as (_, nodes):
        ff("replace", "--after", "2s")
        time.sleep(2)
        lost = [node for node in nodes if node["rack"] == "rack-2" and node["state"] != "spare"]
        writer, rosters = writer_of(nodes), len(times_in_audit("roster"))
        start, used = time.time(), cpu_s(writer["pid"])
        for node in lost:
            os.kill(node["pid"], signal.SIGKILL)
        slowest = 0.0
        while len(times_in_audit("roster")) < rosters + groups + 1 and time.time() < start + 60:
            slowest = max(slowest, seconds("at", "now", "--wait", "60s"))
            time.sleep(0.5)
        begun, ended = times_in_audit("replacement"), times_in_audit("roster")[rosters:]
        used = cpu_s(writer["pid"]) - used
        sent = [scrape(node["address"])["sent_messages_total"] for node in nodes[:2]]
        return (f"{len(begun)} begun within {max(begun) - start:.1f} s, {len(ended)} done within "
                f"{max(ended) - start:.1f} s; the writer took {used:.2f} CPU s, and sent "
                f"{sent[writer['id']] / sum(sent):.0%} of two replicas' messages; the slowest "
                f"picture took {slowest:.2f} s")


def idle(groups: int) -> str:
    with cluster(groups) as (_, nodes):
        time.sleep(3)
        writer = writer_of(nodes)
        sent, used = scrape(writer["address"])["sent_bytes_total"], cpu_s(writer["pid"])
        time.sleep(2 * SAMPLE_S)
        used = cpu_s(writer["pid"]) - used
        sent = scrape(writer["address"])["sent_bytes_total"] - sent
        return f"{50 * used / SAMPLE_S:.1f}% of a core; {sent / SAMPLE_S / 2000:.0f} kB/s"


def sized(*fields: bytes) -> bytes:
    return struct.pack("<I", sum(map(len, fields))) + b"".join(fields)


def text(words: str) -> bytes:
    return sized(words.encode())


def greeting_to(node: Any, folder: Path) -> bytes:
    name = tomllib.loads((folder / "cluster.toml").read_text())["id"]
    return b"\xf1" + sized(sized(struct.pack("<H", 1), text(name),
                                 struct.pack("<BBI", 0, 1, node["id"])))


def to_the_directory(request: int, kind: int, body: bytes) -> bytes:
    """As in docs/formats.md."""
    return b"\xf3" + sized(sized(struct.pack("<IB", 0xFFFFFFFF, 4),
                                 sized(struct.pack("<QB", request, kind), body)))


def clients(count: int) -> str:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with cluster(1) as (folder, nodes), contextlib.ExitStack() as stack:
        writer = writer_of(nodes)
        greeting = greeting_to(writer, folder)
        poll = to_the_directory(1, 2, sized(struct.pack("<BQ", 1, 1000)))  # For later entries.
        served = []
        for _ in range(count):
            peer = stack.enter_context(socket.create_connection((HOST, PORT + writer["id"]), 10))
            with contextlib.suppress(OSError):
                peer.sendall(greeting)
                if peer.recv(1000)[:1] == b"\xf1":
                    served.append(peer)
        start, used = time.monotonic(), cpu_s(writer["pid"])
        for nth in range(SAMPLE_S * len(served)):
            time.sleep(max(0, start + nth / len(served) - time.monotonic()))
            served[nth % len(served)].sendall(poll)
        share = (cpu_s(writer["pid"]) - used) / (time.monotonic() - start)
        answered = sum(peer.recv(1) == b"\xf3" for peer in served)
    return f"{answered} answered; {100 * share:.0f}% of a core"


def retag(times: int) -> None:
    for nth in range(times):
        ff("sensors", "probe", "--add", "v", "--tag", f"revision={time.time_ns() + nth}")


def holds(count: int) -> str:
    with cluster(3) as (_, nodes):
        first = time.time_ns()
        for nth in range(count):
            start = first + nth * 10_000_000_017
            ff("hold", "add", f"@{start}", f"@{start + 3 * 10**9}", "--why", f"fault {nth}")
        retag(1)
        before = logged_bytes(nodes[1])
        retag(128)
        each = (logged_bytes(nodes[1]) - before) / 128
        memory = proc(writer_of(nodes)["pid"], "status", "RssAnon") / 1024
        return (f"a retag logs {each:.0f} bytes; the writer has {memory:.0f} MB; a new client "
                f"takes {min(seconds('hold', 'list') for _ in range(3)):.3f} s")


def point(nth: int) -> str:
    return f"sub-{nth // 1500:04}/point-{nth:07}"


def register_points(count: int) -> None:
    for first in range(0, count, 30_000):
        ff("sensors", *map(point, range(first, min(first + 30_000, count))), "--add", "v", "--tag",
           f"area={first}", "--tag", "revision=0")


def some_names(count: int) -> list[str]:
    """The options for 30 points, each of which is given a record."""
    names = [point(nth) for nth in random.sample(range(count), 30)]
    lines = "".join(json.dumps({"sensor": name, "values": {"v": 1}}) + "\n" for name in names)
    subprocess.run([PROGRAM, "write"], input=lines, text=True, check=True, capture_output=True)
    return [f"--sensors={name}" for name in names]


def http_write_ms(name: str) -> float:
    body = json.dumps({"sensor": name, "values": {"v": 2}}).encode()
    request = urllib.request.Request(f"http://{HOST}:{PORT + 99}/v1/write", body,
                                     {"Content-Type": "application/x-ndjson"})
    start = time.monotonic()
    with urllib.request.urlopen(request) as answer:
        assert b"saved" in answer.read()
    return 1000 * (time.monotonic() - start)


def restart_s(folder: Path) -> float:
    """From the start of every node until a change is saved."""
    ff("local", "down", "--dir", folder)
    start = time.monotonic()
    ff("local", "up", "--dir", folder)
    ff("sensors", f"after-{time.time_ns()}", "--add", "v")
    return time.monotonic() - start


def sensors(count: int) -> str:
    with cluster(2) as (folder, nodes), contextlib.ExitStack() as stack:
        def start(*words: object, stdout: Any = subprocess.PIPE) -> subprocess.Popen[str]:
            child = subprocess.Popen([PROGRAM, *map(str, words)], stdin=subprocess.PIPE,
                                     stdout=stdout, stderr=subprocess.DEVNULL, text=True)
            stack.callback(child.wait)
            stack.callback(child.terminate)
            return child

        register_points(count)
        start("serve", "--allow-writes", "--listen", f"{HOST}:{PORT + 99}")
        with open(folder / "gateway.toml", "w") as config:
            start("simulate", "--c37118", f"{HOST}:{PORT + 100}", "--devices", 20, "--rate", 30,
                  stdout=config)
        time.sleep(5)
        writes = [http_write_ms(point(random.randrange(count))) for _ in range(21)]
        found = [f"`at` of 30 names takes {cost('at', 'now', *some_names(count))}",
                 f"of a pattern {cost('at', 'now', '--sensors', 'sub-0003/point-000450?')}",
                 f"an HTTP write {statistics.median(writes):.0f} ms", f"`status` {cost('status')}"]
        gateway = start("gateway", folder / "gateway.toml")
        assert gateway.stdout and any("ready" in line for line in gateway.stdout)
        retag(1)
        time.sleep(3)
        copy = next(folder.rglob("*.catalogue"))
        before = copy.stat()
        retag(1)
        time.sleep(3)
        after = copy.stat()
        written = after.st_size - (before.st_size if after.st_ino == before.st_ino else 0)
        writer = writer_of(nodes)
        found += [f"a gateway peaks at {proc(gateway.pid, 'status', 'VmHWM') / 1024:.0f} MB, and "
                  f"writes {written} bytes for a retag",
                  f"the writer has {proc(writer['pid'], 'status', 'RssAnon') / 1024:.0f} MB"]
        os.kill(writer["pid"], signal.SIGKILL)
        found.append(f"a failover takes {seconds('sensors', 'second', '--add', 'v'):.2f} s")
        stack.close()
        found.append(f"a restart {restart_s(folder):.1f} s")
    return "; ".join(found)


def reads(count: int) -> str:
    sys.path.insert(0, str(Path(PROGRAM).parent / "python"))
    with cluster(2):
        register_points(count)
        names = [each.removeprefix("--sensors=") for each in some_names(count)]
        store = importlib.import_module("freezeframe").connect(warn=False)
        lines = "".join(json.dumps({"sensor": name, "values": {"v": 2}}) + "\n" for name in names)

        def p99_ms(age_s: int, tries: int) -> float:
            took = []
            for _ in range(tries):
                assert writer.stdin
                print(lines, end="", file=writer.stdin, flush=True)
                time.sleep(0.02)
                start = time.time_ns()
                assert len(store.at(start - age_s * 10**9, sensors=names, wait="5s")) == 30
                took.append((time.time_ns() - start) / 1e6)
            return statistics.quantiles(took, n=100)[98]

        with subprocess.Popen([PROGRAM, "write"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL,
                              text=True) as writer:
            live, old = p99_ms(0, 3000), p99_ms(60, 500)
    return f"the p99 is {live:.1f} ms live, and {old:.1f} ms a minute old"


def sockets(groups: int) -> str:
    with cluster(groups):
        register_points(400 * groups)
        names = [f"--sensors={point(nth)}" for nth in range(30)]
        with subprocess.Popen([PROGRAM, "watch", "--rate", "30", *names],
                              stdout=subprocess.DEVNULL) as watch:
            time.sleep(SAMPLE_S)
            held = [os.readlink(each) for each in Path(f"/proc/{watch.pid}/fd").iterdir()]
            watch.terminate()
    return f"{sum(each.startswith('socket:') for each in held)} sockets"


def ask_for_changes(changes: Iterable[bytes], writer: Any, folder: Path) -> None:
    """Eight are in flight at a time. A command for each would take hours."""
    with socket.create_connection((HOST, PORT + writer["id"]), 10) as peer:
        answers = peer.makefile("rb")

        def await_frame(kind: bytes) -> None:
            while True:
                header = answers.read(5)
                answers.read(struct.unpack("<I", header[1:])[0])
                if header[:1] == kind:
                    return

        peer.sendall(greeting_to(writer, folder))
        await_frame(b"\xf1")
        rest = iter(changes)
        while some := list(itertools.islice(rest, 8)):
            peer.sendall(b"".join(to_the_directory(random.getrandbits(64), 0, sized(each))
                                  for each in some))
            for _ in some:
                await_frame(b"\xf3")


def as_a_hold(start: int) -> bytes:
    return b"\x0b" + sized(text("live"), struct.pack("<qq", start, start + 3 * 10**9), text("why"))


def as_a_retag(name: str, revision: int) -> bytes:
    one = struct.pack("<I", 1)
    channel = sized(text("v"), sized(struct.pack("<BI", FLOAT64, 8)))
    tag = sized(text("revision"), text(str(revision)))
    return b"\x05" + sized(text("live"), one, sized(text(name), one, channel, one, tag))


def edits(count: int) -> str:
    with cluster(3) as (folder, nodes):
        register_points(10_000)
        names, writer = some_names(10_000), writer_of(nodes)
        ask_for_changes((as_a_hold(time.time_ns() + nth * 10**10) for nth in range(800)), writer,
                        folder)
        start, before = time.monotonic(), logged_bytes(nodes[1])
        ask_for_changes((as_a_retag(point(nth % 10_000), nth + 1) for nth in range(count)), writer,
                        folder)
        rate, each = count / (time.monotonic() - start), (logged_bytes(nodes[1]) - before) / count
        assert f"revision={count}" in ff("sensors", point((count - 1) % 10_000))
        memory = proc(writer["pid"], "status", "RssAnon") / 1024
        return (f"{rate:.0f} a second, of {each:.0f} bytes each; the writer has {memory:.0f} MB; "
                f"`at` of 30 names takes {cost('at', 'now', *names)}, and of all "
                f"{cost('at', 'now')}; a restart takes {restart_s(folder):.1f} s")


CASES: dict[str, Callable[[int], str]] = {
    each.__name__: each for each in (rack, idle, clients, holds, sensors, reads, sockets, edits)}

if __name__ == "__main__":
    if len(sys.argv) < 3 or sys.argv[1] not in CASES:
        sys.exit(__doc__)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the cluster is stopped.
    for size in sys.argv[2:]:
        print(f"{sys.argv[1]} {size}: {CASES[sys.argv[1]](int(size))}", flush=True)
