#!/usr/bin/python3
"""Runs scenarios in turn, with each node, gateway and collector on a machine of its own.

Start the same command on every machine, each with its own `--me`:

    benchmarks/many_machines.py machines.txt --me NAME --groups 100 --dir /data --out results \\
        stolen scenarios/many-machines.toml scenarios/many-machines.toml,faults

Each line of the file is a machine's name and its role: reader, node, gateway or collector. Those
that a role has too many of stay idle. The machines wait for each other between runs. The reader
prints the results, and the first machine prints how busy all were. A run is one of these:

    stolen                  Each machine reports the time that its host keeps from it. From then on,
                            those of each role that have lost most are the ones that stay idle.
    floor[,KEY=VALUE...]    The program that `--floor` names, with twin collectors.
    FILE[,OPTION...]        `bench`, on a new cluster. The options are:
        faults              Nodes and collectors are paused and killed, one each second.
        kills               With `faults`: each is the kill of a node.
        rack                A third of the nodes, one of each group, are dead for 9 s.
        seconds=N           In place of `--seconds`.
        tls                 With the certificates that `init` has made in `--certificates`.
        trace               Each machine leaves its messages in `--out`, for lag_stages.py.
        collectors=N        In place of one for ten groups.
        watchers=N          So many idle machines, the last in the file, subscribe to every picture.
        program=PATH        Another build.
        NAME=VALUE          A variable for the environment of every process.
"""

import argparse
import json
import lzma
import os
import random
import re
import shutil
import signal
import socket
import statistics
import struct
import subprocess
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

EVENT = struct.Struct("<qqQIHBc")  # As in src/runtime/monitoring/event_ring.h.
NUMBER = struct.Struct("<q")
PORTS_PER_RUN = 400
RUN_SECONDS_MAX = 120
RACK_DEAD_SECONDS = 9
TRACED_NS = 5 * 10**9


class Load(NamedTuple):
    """What one machine has done since the last meeting, in cores."""

    busy: float
    stolen: float


class Meeting:
    """Makes all machines wait for each other, and tells each how far its clock is ahead."""

    LOAD = struct.Struct("<dd")

    def __init__(self, port: int, me: str, names: list[str]) -> None:
        first = names[0]
        self.is_first = me == first
        self.lines: dict[str, socket.socket] = {}
        if not self.is_first:
            self.lines[first] = self.dial(first, port)
            self.lines[first].sendall(NUMBER.pack(names.index(me)))
            return
        with socket.create_server(("", port), backlog=len(names)) as listener:
            listener.settimeout(60)
            while len(self.lines) < len(names) - 1:
                try:
                    line, _ = listener.accept()
                except TimeoutError:
                    raise SystemExit(f"missing: {set(names) - set(self.lines) - {me}}") from None
                line.settimeout(RUN_SECONDS_MAX)
                self.lines[names[NUMBER.unpack(self.take(line, NUMBER.size))[0]]] = line

    @staticmethod
    def dial(host: str, port: int) -> socket.socket:
        deadline = time.monotonic() + RUN_SECONDS_MAX
        while True:
            try:
                line = socket.create_connection((host, port), timeout=5)
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.2)
            else:
                line.settimeout(None)
                return line

    @staticmethod
    def take(line: socket.socket, size: int) -> bytes:
        data = b""
        while len(data) < size:
            more = line.recv(size - len(data))
            if not more:
                raise ConnectionError("a machine has left")
            data += more
        return data

    def clock_ahead(self, line: socket.socket) -> int:
        trips = []
        for _ in range(20):
            before = time.time_ns()
            line.sendall(b"?")
            theirs: int = NUMBER.unpack(self.take(line, NUMBER.size))[0]
            after = time.time_ns()
            trips.append((after - before, theirs - (before + after) // 2))
        return min(trips)[1]

    def hold(self, load: Load = Load(0, 0), clock_of: str = "") -> tuple[int, dict[str, Load]]:
        """Gives how far this clock is ahead of that machine's. The first also gets each load."""
        if not self.is_first:
            (line,) = self.lines.values()
            line.sendall(self.LOAD.pack(*load))
            while self.take(line, 1) == b"?":
                line.sendall(NUMBER.pack(time.time_ns()))
            return NUMBER.unpack(self.take(line, NUMBER.size))[0], {}
        loads = {name: Load(*self.LOAD.unpack(self.take(line, self.LOAD.size)))
                 for name, line in self.lines.items()}
        with ThreadPoolExecutor(12) as pool:
            aheads = dict(zip(self.lines, pool.map(self.clock_ahead if clock_of else lambda _: 0,
                                                   self.lines.values())))
        for name, line in self.lines.items():
            line.sendall(b"!" + NUMBER.pack(aheads[name] - aheads.get(clock_of, 0)))
        return 0, loads

    def announce(self, figures: list[float]) -> list[float]:
        """Gives every machine the first one's figures."""
        layout = struct.Struct(f"<{len(figures)}d")
        for line in self.lines.values():
            if not self.is_first:
                return list(layout.unpack(self.take(line, layout.size)))
            line.sendall(layout.pack(*figures))
        return figures


class LoadMeter:
    """Gives the mean of the busier half of the seconds, which leaves out starting and stopping."""

    def __init__(self) -> None:
        self.seconds: list[Load] = []
        self.done = threading.Event()
        threading.Thread(target=self.sample, daemon=True).start()

    @staticmethod
    def totals() -> Load:
        ticks = [int(each) / 100 for each in Path("/proc/stat").read_text().split()[1:9]]
        return Load(sum(ticks[:3]) + sum(ticks[5:7]), ticks[7])

    def sample(self) -> None:
        before = self.totals()
        while not self.done.wait(1):
            now = self.totals()
            self.seconds.append(Load(now.busy - before.busy, now.stolen - before.stolen))
            before = now

    def stop(self) -> Load:
        self.done.set()
        busier = sorted(self.seconds)[len(self.seconds) // 2:] or [Load(0, 0)]
        return Load(statistics.mean(each.busy for each in busier),
                    statistics.mean(each.stolen for each in busier))


def doze(core: int) -> None:
    """A busy host shows when a core wakes. One that spins is hardly ever taken away."""
    os.sched_setaffinity(0, {core})
    end = time.monotonic() + 2.1
    while time.monotonic() < end:
        time.sleep(0.0003)


class Sitting:
    """This machine's part in the runs."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        lines = [line.split() for line in options.machines.read_text().splitlines()]
        self.roles = {name: role for name, role in lines if name not in options.without.split(",")}
        self.stolen = self.ranking = dict.fromkeys(self.roles, 0.0)
        self.choose(0)
        self.meeting = Meeting(options.port, options.me, list(self.roles))
        self.number = 0
        self.seconds: int = options.seconds
        self.processes: list[subprocess.Popen[bytes]] = []
        self.environment = dict(os.environ)

    def choose(self, collectors: int) -> None:
        groups, me = self.options.groups, self.options.me
        wanted = {"reader": 1, "node": 3 * groups, "gateway": (groups + 1) // 2,
                  "collector": collectors or max(2, groups // 10)}
        self.of: dict[str, list[str]] = {}
        for role, count in wanted.items():
            names = [name for name in self.roles if self.roles[name] == role]
            if len(names) < count:
                raise SystemExit(f"{groups} groups need these machines: {wanted}")
            quietest = sorted(names, key=lambda name: self.ranking[name])[:count]
            self.of[role] = [name for name in names if name in quietest]
        random.Random(0).shuffle(self.of["node"])  # Neighbours in the file may share a host.
        self.reader = self.of["reader"][0]
        self.role = self.roles[me] if me in self.of[self.roles[me]] else "idle"
        idle = [name for name, role in self.roles.items() if name not in self.of[role]]
        self.index = self.of.get(self.role, idle[::-1]).index(me)

    @property
    def port(self) -> int:
        return int(self.options.port) + PORTS_PER_RUN * (1 + self.number % 25)

    @property
    def folder(self) -> Path:
        return Path(self.options.dir, f"{self.options.me}-{self.number}")

    def output(self, suffix: str) -> Path:
        return Path(self.options.out, f"run-{self.number}.{self.role}-{self.index}.{suffix}")

    def start(self, *command: object) -> None:
        with self.output("out").open("ab") as out, self.output("log").open("ab") as log:
            self.processes.append(subprocess.Popen([str(word) for word in command], stdout=out,
                                                   stderr=log, env=self.environment))

    def start_floor(self, settings: list[str]) -> None:
        if self.role == "idle":
            return
        self.start(self.options.floor, "replica" if self.role == "node" else self.role, self.index,
                   f"groups={self.options.groups}", f"gateways={len(self.of['gateway'])}",
                   f"reader={self.reader}", f"dir={self.folder}", f"port={self.port}",
                   "hosts=" + ",".join(self.of["node"]),
                   "collectors=" + ",".join(self.of["collector"]),
                   "path=direct", "tick_us=3333", "sample=3", "bytes=34667", "picture=10400",
                   "reply=coded", "twins=1", f"seconds={self.seconds}", *settings)

    def write_cluster_file(self, tls: bool) -> Path:
        text = f'version = 1\nid = "{self.number + 1:016x}"\ninsecure = true\n'
        if tls:
            made = tomllib.loads((self.options.certificates / "cluster.toml").read_text())
            text = (f'version = 1\nid = "{made["id"]}"\n'
                    f'certificates = "{self.options.certificates.resolve()}/certs"\n')
        for role, step in (("node", 1), ("collector", -1)):
            for index, name in enumerate(self.of[role]):
                text += (f'[[{role}s]]\nid = {index}\nrack = "r{index % 3}"\n'
                         f'address = "{name}:{self.port + step * (index + 1)}"\n')
        (self.folder / "cluster.toml").write_text(text)
        return self.folder / "cluster.toml"

    def start_store(self, scenario: Path, program: str, tls: bool) -> None:
        cluster = ("--cluster", self.write_cluster_file(tls))
        join = ("--join", f"{self.reader}:{self.port}")
        if self.role == "reader":
            self.start(program, "bench", scenario, *cluster, "--groups", self.options.groups,
                       "--seconds", self.seconds, "--seed", random.randrange(1 << 30),
                       "--listen", f"0.0.0.0:{self.port}", "--json")
        elif self.role == "node":
            self.start(program, "node", *cluster, "--id", self.index, "--dir", self.folder / "data")
        elif self.role == "collector":
            self.start(program, "collector", *cluster, "--id", self.index)
        elif self.role == "gateway":
            self.start(program, "bench-gateway", *cluster, *join, "--id", self.index)
            if tomllib.loads(scenario.read_text())["cluster"].get("standby"):
                self.start(program, "bench-gateway", *cluster, *join, "--standby",
                           "--id", (self.index + 1) % len(self.of["gateway"]))

    def seconds_until_measured(self, scenario: Path) -> float:
        warmup = tomllib.loads(scenario.read_text()).get("warmup", "3s")
        return int(warmup.removesuffix("s")) + float(self.options.start_up)

    def start_again(self, process: subprocess.Popen[bytes]) -> None:
        assert isinstance(process.args, list)
        self.start(*process.args)

    def lose_rack(self, scenario: Path, ended: threading.Event) -> None:
        if self.options.me not in self.of["node"][::3]:
            return
        if ended.wait(self.seconds_until_measured(scenario) + 2):
            return
        self.processes[-1].kill()
        print(f"run {self.number}: killed at {time.time():.3f}")
        if not ended.wait(RACK_DEAD_SECONDS):
            self.start_again(self.processes[-1])

    def strike(self, scenario: Path, only_kills: bool, ended: threading.Event) -> None:
        """Every machine draws the same victims. Nodes are of one rack, so no group loses two."""
        draw = random.Random(self.number)
        nodes = draw.sample(self.of["node"][::3], len(self.of["node"][::3]))
        collectors = draw.sample(self.of["collector"], len(self.of["collector"]))
        first = time.monotonic() + self.seconds_until_measured(scenario)
        for turn in range(self.seconds - 2):
            spares_nodes = turn % 3 == 2 and not only_kills
            victims, place = (collectors, turn // 3) if spares_nodes else (nodes, turn)
            if victims[place % len(victims)] != self.options.me:
                continue
            if ended.wait(first + turn - time.monotonic()):
                return
            process = self.processes[-1]
            kills = only_kills or turn % 2 == 1
            process.send_signal(signal.SIGKILL if kills else signal.SIGSTOP)
            print(f"run {self.number}: {'killed' if kills else 'paused'} at {time.time():.3f}")
            time.sleep(0.5)
            if kills:
                self.start_again(process)
            else:
                process.send_signal(signal.SIGCONT)

    def watch(self, ended: threading.Event) -> None:
        """It is refused until the dataset exists."""
        size = 0
        while not ended.wait(0.5):
            with self.output("log").open("ab") as log:
                process = subprocess.Popen(
                    [self.options.program, "watch", "--cluster", self.folder / "cluster.toml",
                     "--rate", "100", "--format", "raw"], stdout=subprocess.DEVNULL, stderr=log)
            self.processes.append(process)
            while process.poll() is None and not ended.wait(0.2):
                size = int(Path(f"/proc/{process.pid}/io").read_text().split()[3])
        print(f"run {self.number}: watched {size / 1e6:.0f} MB of pictures")

    def keep_messages(self, rings: Path, clocks: list[tuple[int, int]]) -> None:
        """Keeps the last seconds in which there were live reads, by the reader's clock."""
        (start, first), (end, last) = clocks
        if self.role == "gateway":  # It keeps the reader's time already.
            first = last = 0
        for number, ring in enumerate(sorted(rings.glob("*.ring"))):
            events = sorted(event for event in EVENT.iter_unpack(ring.read_bytes())
                            if event[5] in (1, 2) and event[6] != b" ")
            live = [event[0] for event in events if event[6] in b"qa"]
            live = live or [event[0] - 2 * 10**9 for event in events if event[6] == b"b"]
            kept = b"".join(
                EVENT.pack((at - first - (last - first) * (at - start) // (end - start)) & ~1023,
                           *rest)
                for at, *rest in events if live and at > live[-1] - TRACED_NS)
            planes = b"".join(kept[byte::EVENT.size] for byte in range(EVENT.size))
            if kept:
                self.output(f"{number}.messages").write_bytes(lzma.compress(planes, preset=1))

    def report(self) -> None:
        text = self.output("out").read_text()
        if text.startswith("{"):
            print("lag p50 {answer_lag_ms[p50]} p99 {answer_lag_ms[p99]} max {answer_lag_ms[max]}"
                  " ms; ack p50 {ack_ms[p50]} p99 {ack_ms[p99]}; {records_per_s:.3g} records/s,"
                  " {on_time_rejected} on time rejected, {refused} refused, {wrong_answers} wrong;"
                  " {false_evictions} evictions, {two_member_share:.1%} on two members;"
                  " failures {failures}".format(**json.loads(text)))
        else:
            wanted = [line for line in text.splitlines() if re.search("any two|wake", line)]
            print("\n".join(wanted) or text + self.output("log").read_text()[-600:])

    def report_loads(self, run: str, loads: dict[str, Load]) -> None:
        for role, used in self.of.items():
            names = [name for name in loads if self.roles[name] == role]
            names = sorted(names if run == "stolen" else used, key=lambda name: -loads[name].stolen)
            print(f"  {role}: busy {statistics.median(loads[name].busy for name in names):.2f}"
                  f" to {max(loads[name].busy for name in names):.2f} cores,"
                  f" stolen {statistics.median(loads[name].stolen for name in names):.3f}; most:",
                  *(f"{name} {loads[name].stolen:.2f}" for name in names[:3]),
                  f"; {sum(loads[name].stolen > 1 / 8 for name in names)} of {len(names)}"
                  " lose over an eighth of a core")

    def run(self, number: int, run: str) -> None:
        self.number = number
        what, *settings = run.split(",")
        self.folder.mkdir(parents=True)
        rings = Path(f"/dev/shm/rings-{os.getpid()}")
        traced = "trace" in settings
        named = dict(each.split("=") for each in settings if "=" in each)
        self.environment = os.environ | named | {"FREEZEFRAME_TRACE": str(rings) if traced else ""}
        self.seconds = int(named.get("seconds", self.options.seconds))
        rings.mkdir()
        self.choose(int(named.get("collectors", 0)))
        ended = threading.Event()
        watches = self.role == "idle" and self.index < int(named.get("watchers", 0))
        helper = (threading.Thread(target=self.watch, args=(ended,)) if watches
                  else threading.Thread(target=self.lose_rack, args=(Path(what), ended))
                  if "rack" in settings
                  else threading.Thread(target=self.strike,
                                        args=(Path(what), "kills" in settings, ended)))
        try:
            clock_of = self.reader if traced else ""
            ahead = self.meeting.hold(clock_of=clock_of)[0]
            clocks = [(time.time_ns(), ahead)]
            meter = LoadMeter()
            if what == "stolen":
                with ThreadPoolExecutor() as pool:
                    pool.map(doze, sorted(os.sched_getaffinity(0))[:2])
            elif what == "floor":
                self.start_floor(settings)
            else:
                self.start_store(Path(what), named.get("program", self.options.program),
                                 "tls" in settings)
            if watches or "faults" in settings or "rack" in settings:
                helper.start()
            if self.role == "reader" and self.processes:
                limit = threading.Timer(self.seconds + 60, self.processes[0].kill)
                limit.start()
                self.processes[0].wait()
                limit.cancel()
            self.meeting.hold()
            load = meter.stop()
            ended.set()
            if helper.is_alive():
                helper.join()
            self.stop()
            ahead, loads = self.meeting.hold(load, clock_of)
            loads[self.options.me] = load
            if self.role == "reader" or self.meeting.is_first:
                print(f"== {self.number} {run}, until {time.time():.0f}")
            if self.role == "reader" and what != "stolen":
                self.report()
            if self.meeting.is_first:
                self.report_loads(run, loads)
                self.stolen = {name: before * 3 / 4 + loads[name].stolen
                               for name, before in self.stolen.items()}
            if what == "stolen":
                self.ranking = dict(zip(self.roles, self.meeting.announce([*self.stolen.values()])))
            self.keep_messages(rings, clocks + [(time.time_ns(), ahead)])
        finally:
            ended.set()
            self.stop()
            shutil.rmtree(rings)
            shutil.rmtree(self.folder)

    def stop(self) -> None:
        for process in self.processes:
            process.kill()
            if process.wait() < 0 and process.returncode != -signal.SIGKILL:
                print(f"run {self.number}: {self.role} {self.index} died of signal"
                      f" {-process.returncode}")
        self.processes = []


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("machines", type=Path)
    parser.add_argument("runs", nargs="+")
    parser.add_argument("--me", required=True, help="this machine's name in the file")
    parser.add_argument("--without", default="", metavar="NAME,NAME", help="machines to leave out")
    parser.add_argument("--groups", type=int, default=100)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--start-up", type=float, default=4, metavar="SECONDS",
                        help="how long a cluster takes to start, so that faults follow its warm-up")
    parser.add_argument("--dir", type=Path, required=True, help="on the disk to be measured")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--first", type=int, default=0, help="the number of the first run")
    parser.add_argument("--port", type=int, default=5000, help="and the 10,400 after it")
    parser.add_argument("--program", default="freezeframe")
    parser.add_argument("--floor", default="floor")
    parser.add_argument("--certificates", type=Path)
    options = parser.parse_intermixed_args()
    if options.me in options.without.split(","):
        return
    options.out.mkdir(parents=True, exist_ok=True)
    sitting = Sitting(options)
    for number, run in enumerate(options.runs, options.first):
        sitting.run(number, run)


if __name__ == "__main__":
    main()
