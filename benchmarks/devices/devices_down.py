#!/usr/bin/python3
"""What one faulty device of 200 does to the lag of a healthy one's pictures.

    unshare --net benchmarks/devices/devices_down.py build/freezeframe

Each PMU has a TCP connection, and sends 50 frames a second, 5 ms after their times. The relay's
GOOSE goes on the loopback interface, which is why it takes a network of its own. Each fault is
measured from 2 s after it begins. Late frames are counted until 2 s after it has ended.
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import random
import select
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from datetime import datetime
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "system"))

from pmu import RATE, Layout  # noqa: E402
from substation import Publisher, breaker, goose  # noqa: E402

FAULTS = ("healthy", "loses 3% of its frames", "is silent", "is disconnected", "a GOOSE relay")
FIRST_PORT = 20_000
FAULTY = 9
DELAY_S = 0.005


class Fleet:
    def __init__(self, count: int) -> None:
        self.layouts = [Layout(f"PMU{number}") for number in range(count)]
        self.sockets: dict[int, tuple[socket.socket, int]] = {}  # By descriptor, with its PMU.
        self.listening: set[int] = set()
        self.started: set[int] = set()
        self.poller = select.epoll()
        for number in range(count):
            self.listen(number)

    def add(self, each: socket.socket, number: int) -> int:
        self.sockets[each.fileno()] = each, number
        self.poller.register(each, select.EPOLLIN)
        return each.fileno()

    def listen(self, number: int) -> None:
        self.listening.add(
            self.add(socket.create_server(("127.0.0.1", FIRST_PORT + number)), number))

    def close(self, descriptor: int) -> None:
        self.sockets.pop(descriptor)[0].close()
        self.listening.discard(descriptor)
        self.started.discard(descriptor)

    def answer(self, descriptor: int) -> None:
        each, number = self.sockets[descriptor]
        if descriptor in self.listening:
            connection = each.accept()[0]
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.add(connection, number)
        elif not (command := each.recv(18)):
            self.close(descriptor)
        elif command[15] == 5:
            each.send(self.layouts[number].config())
        elif command[15] == 2:
            self.started.add(descriptor)

    def report(self, report: int, fault: str) -> None:
        own = [each for each, (_, number) in self.sockets.items() if number == FAULTY]
        if fault == "is disconnected":
            for descriptor in own:
                self.close(descriptor)
        elif not own:
            self.listen(FAULTY)
        skips = fault == "is silent" or (fault.startswith("loses") and random.random() < 0.03)
        frame = self.layouts[0].data(report)
        for descriptor in self.started.difference(own if skips else ()):
            with contextlib.suppress(ConnectionError):
                self.sockets[descriptor][0].send(frame)


def serve(count: int, fault: Any) -> None:
    fleet = Fleet(count)
    report = int(time.time() * RATE)
    while True:
        for descriptor, _ in fleet.poller.poll(max(report / RATE + DELAY_S - time.time(), 0)):
            try:
                fleet.answer(descriptor)
            except ConnectionError:
                fleet.close(descriptor)
        if time.time() >= report / RATE + DELAY_S:
            fleet.report(report, FAULTS[fault.value])
            report += 1


def measure(options: argparse.Namespace, folder: Path) -> None:
    env = os.environ | {"FREEZEFRAME_CLUSTER": str(folder / "cluster.toml")}

    def run(*args: object) -> str:
        return subprocess.run([options.program, *map(str, args)], env=env, check=True, text=True,
                              capture_output=True).stdout

    def spawn(*args: object) -> subprocess.Popen[str]:
        process = stack.enter_context(subprocess.Popen(
            [options.program, *map(str, args)], env=env, text=True, stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL))
        stack.callback(process.kill)
        return process

    with contextlib.ExitStack() as stack:
        run("local", "up", "--dir", folder, "--groups", 1)
        stack.callback(run, "local", "down", "--dir", folder)
        fault: Any = multiprocessing.Value("i", 0)
        multiprocessing.Process(target=serve, args=(options.devices, fault), daemon=True).start()
        relay = stack.enter_context(contextlib.closing(Publisher("lo")))
        entries = [f'"127.0.0.1:{FIRST_PORT + number}"' for number in range(options.devices)]
        settings = 'slot = "pair"\nstandby = true\n' if options.pair else ""
        settings += f'devices = [{", ".join(entries)}, {{ protocol = "goose", interface = "lo" }}]'
        for file in [folder / f"gateway-{n}" / "devices.toml" for n in range(1 + options.pair)]:
            file.parent.mkdir()
            file.write_text(settings)
            gateway = spawn("gateway", file, "--json")
            assert gateway.stdout and "ready" in gateway.stdout.readline()
        for fault.value, name in enumerate(FAULTS):
            began = time.time_ns()
            if name == "a GOOSE relay":
                relay.send(goose(time.time_ns(), 1, breaker(False)))
            time.sleep(2)
            watch = spawn("watch", "--rate", RATE, "--json", "--sensors", "PMU0", "--count",
                          RATE * (options.seconds + 1))
            assert watch.stdout
            lags = [1e3 * (time.time() - datetime.fromisoformat(json.loads(line)["at"]).timestamp())
                    for line in watch.stdout][RATE:]
            why = run("status", "--why", f"{options.seconds}s") if options.why else ""
            fault.value = 0
            time.sleep(2)
            late = run("late", f"@{began}", "now", "--all", "--json", "--sensors", "PMU*")
            print(f"{name}: p50 {statistics.median(lags):.1f} and p99 "
                  f"{statistics.quantiles(lags, n=100)[98]:.1f} ms, {len(late.splitlines())} late\n"
                  f"{why}", end="", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--devices", type=int, default=200)
    parser.add_argument("--seconds", type=int, default=10, help="for each fault")
    parser.add_argument("--pair", action="store_true", help="run a pair of gateways")
    parser.add_argument("--why", action="store_true", help="also print `status --why`")
    options = parser.parse_args()
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        parser.error("it sends GOOSE, so run it under `unshare --net`")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as folder:
        measure(options, Path(folder))


if __name__ == "__main__":
    main()
