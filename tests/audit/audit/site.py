"""The machines of an audit: their processes, disks, links and clocks."""

import contextlib
import functools
import http.client
import importlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .record import Ill
from .values import nanos

PATIENCE_S = 90.0
DISK_BYTES = 2 << 30
FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
PORT = 7400
HUB = "hub"  # Where readers and the operator run.
GATEWAYS = ["gateway-0", "gateway-1"]
COLLECTORS = ["collector-0", "collector-1", "collector-2"]

Process = subprocess.Popen[bytes]


@contextlib.contextmanager
def outlasting_outages(client: "Client") -> Iterator[None]:
    """A call that has waited out its patience says why: no answer, or a full disk."""
    freezeframe = client.package()
    try:
        yield
    except freezeframe.Error as error:
        full = " is full" in str(error) and client.had_full_disks()
        if not isinstance(error, freezeframe.Unavailable) and not full:
            raise


def shell(words: str, script: str = "") -> None:
    subprocess.run(words.split(), input=script, text=True, check=True)


@functools.cache
def _preloadable(program: Path) -> Path | None:
    """A static program ignores a preloaded library, so 0.1's build has a twin that does not."""
    for each in (Path(f"{program}-dynamic"), program):
        if subprocess.run(["ldd", each], capture_output=True).returncode == 0:
            return each
    return None


@functools.cache
def release_of(program: Path) -> tuple[int, ...]:
    version = subprocess.check_output([program, "--version"]).split()[0]
    return tuple(map(int, version.split(b".")))


def private_host() -> str:
    return "127." + ".".join(str(byte % 250 + 1) for byte in os.urandom(3))


def roster_of(group: Any) -> list[int]:
    return sorted(group["members"] + group["learners"])


class Client:
    """Runs commands against a cluster."""

    def __init__(self, program: Path, cluster_file: Path, folder: Path) -> None:
        self.program = program
        self.cluster_file = cluster_file
        self.folder = folder
        self.upgraded: Client | None = None
        self.superseded = False  # The run upgrades from this program.
        self._locks: dict[str, threading.RLock] = defaultdict(threading.RLock)
        self.address = "127.0.0.1"  # Where gateways find the devices.
        self.env = {"FREEZEFRAME_REALTIME": "0", **os.environ,
                    "FREEZEFRAME_CLUSTER": str(cluster_file)}

    def __reduce__(self) -> tuple[Any, ...]:
        """Another process gets only a client, whatever this is."""
        return Client, (self.program, self.cluster_file, self.folder)

    def package(self) -> Any:
        """The Python package that was built with the program."""
        if (folder := str(self.program.parent / "python")) not in sys.path:
            sys.path.insert(0, folder)
        return importlib.import_module("freezeframe")

    def connect_to_time_reads(self) -> Any:
        """A store whose reads make no further requests for warnings, as none did before 0.9."""
        package = self.package()
        quiet = {"warn": False} if hasattr(package, "DataWarning") else {}
        return package.connect(self.cluster_file, **quiet)

    def note(self, what: str) -> None:
        with open(self.folder / "events.log", "a") as events:
            print(time.time_ns(), time.strftime("%T"), what, file=events)

    def launcher(self, host: str) -> list[str]:
        """The words that run the program on that host."""
        return [str(self.program)]

    def disk(self, host: str) -> Path:
        return self.folder / host

    def cut_power(self, host: str) -> None:
        """Of a host that runs nothing. Here its disk keeps all that it was given."""

    def had_full_disks(self) -> bool:
        """Now, or as lately as a client may have been waiting. Any process can ask."""
        return any(path.read_text() != str(DISK_BYTES) or time.time() - path.stat().st_mtime < 30
                   for path in self.folder.glob("node-*.size"))

    def turn(self, what: str) -> threading.RLock:
        return self._locks[what]

    def operator(self) -> "Client":
        """The operator takes up the new release once the cluster has."""
        return self.upgraded or self

    def spawn(self, host: str, *args: object, **options: Any) -> Process:
        words = [*self.launcher(host), *map(str, args)]
        env = {**self.env, "STATE_DIRECTORY": str(self.disk(host))}  # For a gateway's spool.
        with open(self.folder / f"{host}.log", "ab") as log:
            # Linux may share the cores out by session, and one share is too little for them all.
            return subprocess.Popen(words, env=env, stderr=log, start_new_session=True, **options)

    def run(self, *args: object) -> subprocess.CompletedProcess[bytes]:
        return subprocess.run([self.program, *map(str, args)], env=self.env, capture_output=True,
                              stdin=subprocess.DEVNULL, timeout=3 * PATIENCE_S)

    def operate(self, *args: object) -> Any:
        """Gives a command's report, or None if it was refused, as any may be during a fault."""
        done = self.operator().run(*args, "--json")
        self.note(f"{' '.join(map(str, args))}: exit {done.returncode} {done.stderr[-300:]!r}")
        return json.loads(done.stdout) if done.returncode == 0 else None

    def status(self, dataset: str) -> Any:
        done = self.run("status", "--json", "--dataset", dataset)
        return json.loads(done.stdout) if done.returncode == 0 else None


class Site(Client):
    """A cluster whose nodes are our own children.

    If `isolated`, this process has network and mount namespaces to itself. Each host then gets
    its own network stack, and each node its own disk.
    """

    fills_disks = True

    def __init__(self, program: Path, folder: Path, nodes: int, writers: int,
                 isolated: bool) -> None:
        super().__init__(program, folder / "cluster.toml", folder)
        self.nodes = [f"node-{n}" for n in range(nodes)]
        self.hosts = [*self.nodes, *(f"writer-{n}" for n in range(writers)), *GATEWAYS, *COLLECTORS]
        self.collectors: list[str] = []
        self._collectors_file = self.cluster_file
        self.programs = dict.fromkeys(self.hosts, program)
        self.isolated = isolated
        self.replace_after = "30s"
        self.crashes: list[str] = []
        self.deaths: list[Ill] = []
        self._dead_since: dict[str, float] = {}
        self._running: dict[str, Process] = {}
        self._spawned: list[Process] = []
        subnet = "10.0.0" if isolated else f"127.{os.urandom(1)[0] % 250 + 1}.{os.urandom(1)[0]}"
        self.addresses = {host: f"{subnet}.{n}" for n, host in enumerate([HUB, *self.hosts], 1)}
        self.address = self.addresses[HUB]
        for host in self.hosts:
            self.set_clock(host, 0)
        for host in *self.nodes, *GATEWAYS:
            self.disk(host).mkdir()
        if isolated:
            self._build_machines()

    def _build_machines(self) -> None:
        shell("mount -t tmpfs run /run")
        shell("ip -batch -", "link set lo up\nlink add switch type bridge\nlink set switch up\n"
              f"address add {self.addresses[HUB]}/24 dev switch\n")
        for host in self.hosts:
            shell("ip -batch -", f"netns add {host}\n"
                  f"link add {host} master switch up type veth peer name wire netns {host}\n")
            shell(f"ip -n {host} -batch -", "link set lo up\nlink set wire up\n"
                  f"address add {self.addresses[host]}/24 dev wire\n")
        for host in *self.nodes, *GATEWAYS:
            self._make_disk(host)

    def _make_disk(self, node: str) -> None:
        shell(f"mount -t tmpfs -o size={DISK_BYTES} disk {self.disk(node)}")

    def create(self, spares: int) -> None:
        hosts = self.folder / "hosts.txt"
        hosts.write_text("".join(f"{self.addresses[node]}:{PORT} rack-{n % 3}\n"
                                 for n, node in enumerate(self.nodes)))
        self.run("init", hosts, "--insecure").check_returncode()
        for node in self.nodes:
            self.start(node)
        self.run("init", hosts, "--create", "--spares", spares).check_returncode()
        if self.steps_clocks(self.hosts[-1]):
            self._check_that_clocks_step(self.hosts[-1])

    def add_collectors(self, program: Path) -> Path:
        """Gives the cluster file that lists them. 0.1 refuses such a file, so it keeps its own."""
        if program != self.program:
            self._collectors_file = shutil.copy(self.cluster_file, self.folder / "upgraded.toml")
        hosts = self.folder / "hosts.txt"
        hosts.write_text(hosts.read_text() + "[collectors]\n" + "".join(
            f"{self.addresses[host]}:{PORT}\n" for host in COLLECTORS))
        subprocess.run([program, "init", hosts, "--cluster", self._collectors_file],
                       capture_output=True, check=True)
        self.collectors = COLLECTORS
        for host in COLLECTORS:
            self.programs[host] = program
            self.start(host)
        return self._collectors_file

    def steps_clocks(self, host: str) -> bool:
        return bool(FAKETIME) and _preloadable(Path(self.programs[host])) is not None

    def _check_that_clocks_step(self, host: str) -> None:
        self.set_clock(host, 86400)
        printed, _ = self.spawn(host, "status", "--json", stdout=subprocess.PIPE).communicate()
        self.set_clock(host, 0)
        assert nanos(json.loads(printed)["now"]) > time.time_ns(), "a step of a clock does nothing"

    def launcher(self, host: str) -> list[str]:
        if host == HUB:
            return super().launcher(host)
        preloaded = f"{self.env.get('LD_PRELOAD', '')} {FAKETIME}".strip()
        clock = ["env", f"LD_PRELOAD={preloaded}", "FAKETIME_DONT_FAKE_MONOTONIC=1",
                 "FAKETIME_FORCE_MONOTONIC_FIX=0", "FAKETIME_DISABLE_SHM=1", "NO_FAKE_STAT=1",
                 "FAKETIME_CACHE_DURATION=1", f"FAKETIME_TIMESTAMP_FILE={self.folder}/{host}.clock"]
        program = Path(self.programs[host])
        words = [*clock, str(_preloadable(program))] if self.steps_clocks(host) else [str(program)]
        return [*(self._enter(host).split() if self.isolated else []), *words]

    def spawn(self, host: str, *args: object, **options: Any) -> Process:
        process = super().spawn(host, *args, **options)
        if host != HUB:
            self._spawned.append(process)
        return process

    @staticmethod
    def _enter(host: str) -> str:
        return "" if host == HUB else f"nsenter --net=/run/netns/{host}"

    def start(self, node: str) -> None:
        with self._locks[node]:
            if node not in self._running:
                if node in self._dead_since:
                    self.deaths.append(Ill(node, self._dead_since.pop(node), time.monotonic()))
                kind, number = node.split("-")
                where = (["--dir", self.disk(node)] if kind == "node"
                         else ["--cluster", self._collectors_file])
                self._running[node] = self.spawn(node, kind, "--id", number, *where)

    def signal(self, node: str, which: signal.Signals) -> None:
        with self._locks[node]:
            if node in self._running:
                self._running[node].send_signal(which)

    def kill(self, node: str) -> None:
        with self._locks[node]:
            if process := self._running.pop(node, None):
                process.kill()
                if process.wait() != -signal.SIGKILL:
                    self.crashes.append(f"{node} ended by itself, with {process.returncode}")
                self._dead_since[node] = time.monotonic()

    def forget_notes(self, host: str) -> None:
        """A node's notes are in memory, so they outlive its process but not its machine's power."""
        for owner in Path(f"/dev/shm/freezeframe-notes-{os.geteuid()}").glob("*/data"):
            with contextlib.suppress(FileNotFoundError):  # Nodes clear away those of old runs.
                if owner.readlink() == self.disk(host).resolve():
                    shutil.rmtree(owner.parent)

    @contextlib.contextmanager
    def stopped(self, node: str) -> Iterator[Path]:
        """Gives the node's disk, while no other fault can start it."""
        with self._locks[node]:
            self.kill(node)
            yield self.disk(node)
            self.start(node)

    def restart_crashed(self) -> None:
        for node, process in list(self._running.items()):
            if process.poll() is not None:
                self.kill(node)
                self.start(node)

    def _page(self, host: str, path: str) -> str | None:
        connection = http.client.HTTPConnection(self.addresses[host], PORT, timeout=5)
        with contextlib.closing(connection), contextlib.suppress(OSError):
            connection.request("GET", path)
            response = connection.getresponse()
            return response.read().decode() if response.status == 200 else None
        return None

    def is_healthy(self, host: str) -> bool:
        return self._page(host, "/healthz") is not None

    def shares_gathered(self, collector: str) -> float:
        page = self._page(collector, "/metrics") or ""
        return sum(map(float, re.findall(r"^\w+_collector_gathered_total (.*)", page, re.M)))

    def set_clock(self, host: str, offset_s: float) -> None:
        draft = self.folder / f"{host}.clock-{threading.get_ident()}"
        draft.write_text(f"{offset_s:+f}\n")
        draft.replace(self.folder / f"{host}.clock")

    def resize_disk(self, node: str, size: int) -> None:
        (self.folder / f"{node}.size").write_text(str(size))
        subprocess.run(["mount", "-o", f"remount,size={size}", self.disk(node)], check=False)

    @contextlib.contextmanager
    def deaf(self, host: str, senders: list[str], percent: int = 100) -> Iterator[None]:
        """Drops that share of the packets that reach `host` from `senders`."""
        table = f"ip cut{os.urandom(4).hex()}"
        sources = ", ".join(self.addresses[sender] for sender in senders)
        shell(f"{self._enter(host)} nft -f -",
              f"table {table} {{ chain input {{ type filter hook input priority 0; "
              f"ip saddr {{ {sources} }} numgen random mod 100 <= {percent - 1} drop; }}; }}")
        try:
            yield
        finally:
            shell(f"{self._enter(host)} nft delete table {table}")

    @contextlib.contextmanager
    def throttled(self, host: str, megabits: float) -> Iterator[None]:
        """Caps what it sends each second."""
        shell(f"{self._enter(host)} tc qdisc add dev wire root tbf rate {megabits:.3f}mbit "
              "burst 4k latency 400ms")
        try:
            yield
        finally:
            shell(f"{self._enter(host)} tc qdisc delete dev wire root")

    def megabits_sent(self, host: str) -> float:
        """In the next second."""
        def so_far() -> int:
            shown = subprocess.check_output(["ip", "-n", host, "-j", "-s", "link", "show", "wire"])
            return int(json.loads(shown)[0]["stats64"]["tx"]["bytes"])
        before = so_far()
        time.sleep(1)
        return (so_far() - before) * 8 / 1e6

    def close(self) -> None:
        for node in *self.nodes, *self.collectors:
            self.kill(node)
        for process in self._spawned:
            process.kill()
            process.wait()
            # The clock's library removes these only at a clean exit.
            for name in (f"faketime_shm_{process.pid}", f"sem.faketime_sem_{process.pid}"):
                Path("/dev/shm", name).unlink(missing_ok=True)
