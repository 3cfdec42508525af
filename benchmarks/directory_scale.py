#!/usr/bin/python3
"""Measures the directory as one thing grows. Each size gets a new local cluster, in memory.

Usage: directory_scale.py CASE SIZE...

  rack GROUPS      kills one replica of each group, with a spare for each
  idle GROUPS      the writer's CPU and traffic
  clients COUNT    each asks the writer for news once a second, as a gateway does
  holds COUNT      what a retag costs beside so many holds
  sensors COUNT    a failover, and what another's edit costs a gateway
"""

import contextlib
import json
import os
import resource
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from node_scaling import PROGRAM, scrape

HOST = "127.6.6.7"
PORT = int(os.environ.get("FREEZEFRAME_PORT", 7400))
SAMPLE_S = 5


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


def rack(groups: int) -> str:
    with cluster(groups, spares=groups + 1) as (_, nodes):
        ff("replace", "--after", "2s")
        time.sleep(2)
        lost = {node["id"]: node["pid"] for node in nodes
                if node["rack"] == "rack-2" and node["state"] != "spare"}
        start, used = time.monotonic(), sum(cpu_s(node["pid"]) for node in nodes[:2])
        for pid in lost.values():
            os.kill(pid, signal.SIGKILL)
        whole, begun_s = 0, None
        while whole < groups and time.monotonic() < start + 30:
            time.sleep(1)
            page = subprocess.run([PROGRAM, "status", "--json"], capture_output=True).stdout
            shown = json.loads(page or "{}").get("groups", [])
            is_whole = [len(set(group["members"]) - set(lost)) == 3 for group in shown]
            whole = sum(is_whole)
            if shown and all(done or group["replacing"] for done, group in zip(is_whole, shown)):
                begun_s = begun_s or round(time.monotonic() - start, 1)
        used = sum(cpu_s(node["pid"]) for node in nodes[:2]) - used
        return (f"all begun within {begun_s} s, {whole} whole within "
                f"{time.monotonic() - start:.1f} s; {used:.2f} CPU s")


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


def clients(count: int) -> str:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with cluster(1) as (folder, nodes), contextlib.ExitStack() as stack:
        writer = writer_of(nodes)
        name = tomllib.loads((folder / "cluster.toml").read_text())["id"].encode()
        greeting = b"\xf1" + sized(sized(struct.pack("<H", 1), sized(name),
                                         struct.pack("<BBI", 0, 1, writer["id"])))
        # An AskEntries for those after the thousandth, as in docs/formats.md.
        ask = sized(struct.pack("<QB", 1, 2), sized(struct.pack("<BQ", 1, 1000)))
        poll = b"\xf3" + sized(sized(struct.pack("<IB", 0xFFFFFFFF, 4), ask))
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


def sensors(count: int) -> str:
    with cluster(2) as (folder, nodes), contextlib.ExitStack() as stack:
        def start(*words: object) -> subprocess.Popen[str]:
            child = subprocess.Popen([PROGRAM, *map(str, words)], stdin=subprocess.PIPE,
                                     stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
            stack.callback(child.wait)
            stack.callback(child.terminate)
            return child

        for first in range(0, count, 100_000):
            ff("sensors", *(f"p{nth}" for nth in range(first, min(first + 100_000, count))),
               "--add", "v")
        with open(folder / "gateway.toml", "w") as config:
            devices = subprocess.Popen([PROGRAM, "simulate", "--c37118", f"{HOST}:{PORT + 100}",
                                        "--devices", "20", "--rate", "30"], stdout=config,
                                       stderr=subprocess.DEVNULL)
        stack.callback(devices.wait)
        stack.callback(devices.terminate)
        time.sleep(1)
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
        script = start("write", "--wait", "60s")

        def register(name: str) -> float:
            assert script.stdin and script.stdout
            began = time.monotonic()
            print(json.dumps({"sensor": name, "values": {"v": 1}}), file=script.stdin, flush=True)
            script.stdout.readline()
            return time.monotonic() - began

        register("first")
        os.kill(writer_of(nodes)["pid"], signal.SIGKILL)
        failover = register("second")
    return (f"a gateway writes {written} bytes for a retag; a new sensor is saved {failover:.2f} s "
            "after the writer is killed")


CASES: dict[str, Callable[[int], str]] = {each.__name__: each
                                          for each in (rack, idle, clients, holds, sensors)}

if __name__ == "__main__":
    if len(sys.argv) < 3 or sys.argv[1] not in CASES:
        sys.exit(__doc__)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the cluster is stopped.
    for size in sys.argv[2:]:
        print(f"{sys.argv[1]} {size}: {CASES[sys.argv[1]](int(size))}", flush=True)
