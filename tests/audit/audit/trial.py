"""One run: load, rounds of faults, recovery, and a last reading of everything."""

import contextlib
import math
import random
import signal
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from .asking import serving
from .backups import read_restored
from .bays import BAYS, bays, replace_watcher
from .bridges import BRIDGED, Bridges
from .chains import write_chains
from .classes import change_class, classes
from .expiry import outlive_records, start_rollups
from .faults import (BACKUPS, BAD_DISKS, CLIENT_FAULTS, CLOCK_FAULTS, ONE_REPLICA, OUTAGES,
                     SECOND_FAULTS, UNFELT, Fault, possible_faults)
from .fleet import Fleet
from .frames import ARRAYS, NEVER, PMUS, Failure
from .jobs import Worker, start, wait_for
from .lag import time_pictures
from .readers import Readers
from .record import Lags, Record
from .relays import CALLER, IDLER, RELAYS, VISITOR, Relays
from .retention_faults import LONG_RETENTION
from .scene import ClientScene, Scene
from .site import GATEWAYS, PATIENCE_S, Client, Site, roster_of
from .statuses import watch_status
from .tier_faults import give_tiers, has_files, lose_tier
from .triggers import list_last_firings, triggers
from .writers import Tokens, Writer

WRITERS = 3
SCRIPT_HOSTS = WRITERS + len([IDLER, VISITOR, CALLER])
NODES, SPARES = 10, 4  # Two groups, and enough spares for a third and for a replacement.
RETENTION_S = 12
CALM_S, FIRST_CALM_S = 2, 5
BUSY_DATASETS = ["live", PMUS, ARRAYS]
DATASETS = [*BUSY_DATASETS, RELAYS]

Clients = tuple[list[Writer], Fleet, Relays]


class Features(NamedTuple):
    """What a run turns on, beyond a plain cluster."""

    tier: bool = False
    classes: bool = False
    triggers: bool = False
    rollups: bool = False
    bridges: bool = False


@contextlib.contextmanager
def load(client: Client, record: Record, seed: int, period_s: float) -> Iterator[Clients]:
    """Writes and reads while the block runs, then reads everything back."""
    with serving(client, record) as server:
        yield from _load(client, record, seed, period_s, server)


def _load(client: Client, record: Record, seed: int, period_s: float,
          server: str) -> Iterator[Clients]:
    record.start()
    fleet, relays = Fleet(client, record, seed, period_s), Relays(client, record)
    tokens, stopping = Tokens(), threading.Event()
    writers = [Writer(client, n, record, tokens, seed, period_s) for n in range(WRITERS)]
    threads = [start(record, writer.run, stopping) for writer in writers]
    wait_for(record, "the first answers", lambda: all(w.pipes[-1].answered for w in writers))
    readers = Readers(client, record, tokens, [f"w{n}/" for n in range(WRITERS)], server)
    relay_readers = Readers(client, relays.record, relays.tokens, ["idle/", "visit/"], server)
    threads += [start(record, relays.idle, stopping, seed),
                start(record, relays.call, stopping, seed),
                start(record, watch_status, client, record, stopping),
                start(record, relay_readers.ask, stopping, f"{seed} relays", 0.2)]
    threads += [start(record, readers.ask, stopping, f"{seed} {n}", period_s) for n in range(3)]
    threads += [start(record, readers.watch, stopping, 20 * period_s, math.inf),
                start(record, readers.watch, stopping, 2 * period_s, 2),
                start(record, write_chains, client, record, tokens, stopping, seed, period_s)]
    threads += [start(record, readers.subscribe, stopping, 20)]
    threads += [start(record, readers.follow, stopping)] if record.retention else []
    timer = Worker(record, client.folder, time_pictures, client, BUSY_DATASETS, 4 * period_s)
    try:
        yield writers, fleet, relays
    finally:
        timed, lags = timer.finish() or Lags(), record.lags
        lags.answers, lags.overstays, lags.refusals = timed.answers, timed.overstays, timed.refusals
        stopping.set()
    client.note("the load ends")
    record.fleets = fleet.finish()
    client.note("the frames are read back")
    for thread in threads:
        thread.join(2 * PATIENCE_S)
        if thread.is_alive():
            record.troubles.append(f"a client is stuck in `{thread.name}`")
    readers.read_back(repeats=20)
    relay_readers.read_back(repeats=10)


def groups_of(statuses: dict[str, Any]) -> dict[str, list[int]]:
    return {name: [group["id"] for group in status["groups"]] for name, status in statuses.items()}


def rest(record: Record, calm_s: float) -> None:
    began = time.time_ns()
    time.sleep(calm_s)
    record.lags.calms.append((began, time.time_ns()))


def visit(client: Client, seed: int, seconds: float, period_s: float,
          upgrade_to: Path | None) -> Record:
    """Loads a cluster whose machines are someone else's to fail. Only the clients fail here."""
    record, draw = Record(), random.Random(seed)
    client.superseded = upgrade_to is not None
    with load(client, record, seed, period_s) as (writers, fleet, relays):
        fleet.pair.failures += [Failure(n, 0, NEVER) for n in range(2)]  # Their links may be cut.
        groups = groups_of({name: client.status(name) for name in DATASETS})
        rest(record, FIRST_CALM_S)
        client.note("the machines may fail from now on")
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            scene = ClientScene(client, record, writers, fleet, relays, groups, draw)
            start(record, draw.choice(CLIENT_FAULTS), scene).join()
            time.sleep(draw.uniform(0, 2))
        if upgrade_to:  # The caller has upgraded the nodes by now.
            fleet.add_readers(Client(upgrade_to, client.cluster_file, client.folder))
            time.sleep(FIRST_CALM_S)
    return record


def is_whole(status: Any) -> bool:
    """Every replica has caught up, so that another disk may fail."""
    if not status or not status["groups"] or any(
            "damage" in each and not each.startswith("gateway") for each in status["warnings"]):
        return False
    working = {node["id"] for node in status["nodes"] if node["state"] in ("member", "learner")}
    return all(not group["replacing"] and len(working & set(roster_of(group))) == 3
               for group in (*status["groups"], status["directory"]))


class Trial:
    def __init__(self, site: Site, seed: int, timed: bool, only: list[str],
                 without: list[str], clocks_apart: bool) -> None:
        self.site = site
        self.record = Record(timed=timed, deaths=site.deaths)
        self._seed = seed
        self._draw = random.Random(seed)
        self._only, self._without = only, without
        self._exclusive = [BAD_DISKS, CLOCK_FAULTS] if clocks_apart else [BAD_DISKS]
        self._faults_of_features: list[Fault] = []
        self._replica_faults = 0  # Since the cluster was last whole.
        self._datasets = [*DATASETS]
        self._deck: list[Fault] = []
        self._statuses: dict[str, Any] = {}

    def run(self, seconds: float, period_s: float, upgrade_to: Path | None,
            features: Features) -> None:
        """Goes on for that long, and until it has tried every kind of fault."""
        site, record = self.site, self.record
        site.superseded = upgrade_to is not None
        site.create(SPARES)
        site.add_collectors(site.program)
        if self._seed % 3 == 0:
            site.run("dataset", "set", "live", "--retention", f"{RETENTION_S}s").check_returncode()
            record.retention = RETENTION_S * 10**9
        if self._seed % 2 == 0:
            site.replace_after = "2s"
            site.run("replace", "--after", site.replace_after).check_returncode()
        with load(site, record, self._seed, period_s) as clients, contextlib.ExitStack() as extras:
            self._set_retentions()
            self._rest()
            if upgrade_to:
                self._upgrade(upgrade_to, clients)
            frontier = "majority" if self._seed % 4 >= 2 else "members"
            for dataset in () if upgrade_to else DATASETS:
                site.run("dataset", "set", dataset, "--frontier", frontier).check_returncode()
            self._turn_on(features, clients[0], extras)
            untried, deadline = set(self._possible()), time.monotonic() + seconds
            while (untried or time.monotonic() < deadline) and not record.troubles:
                untried -= set(self._round(clients))
            if not record.troubles:
                self._wait_until_whole()
                wait_for(record, "pictures through each collector",
                         lambda: all(map(site.shares_gathered, site.collectors)))
                wait_for(record, "a block in the tier",
                         lambda: not features.tier or has_files(site))
        if features.triggers:
            list_last_firings(site.operator(), record)
        if set(BACKUPS) & set(self._possible()) and not record.troubles:
            read_restored(site, record, self._seed)
        if (features.triggers or features.rollups) and not record.troubles:
            outlive_records(site.operator(), record, self._seed)

    def _turn_on(self, features: Features, writers: list[Writer],
                 extras: contextlib.ExitStack) -> None:
        operator, record = self.site.operator(), self.record
        if features.tier:
            give_tiers(self.site, DATASETS)
            self._faults_of_features += [lose_tier] * 3
        if features.rollups:
            start_rollups(operator, record)
        if features.triggers:
            extras.enter_context(triggers(operator, record, writers))
            extras.enter_context(bays(operator, record, self._seed, features.classes))
            self._datasets.append(BAYS)
            self._faults_of_features += [replace_watcher]
            self._wait_until_whole()
        if features.bridges:
            operator.run("dataset", "create", BRIDGED, "--groups", 2, "--lateness",
                         "500ms").check_returncode()
            extras.enter_context((bridges := Bridges(operator, record)).running())
            self._datasets.append(BRIDGED)
            self._faults_of_features += [bridges.kill_bridge] * 3
            self._wait_until_whole()
        if features.classes:
            extras.enter_context(classes(operator, record, self._seed))
            self._faults_of_features += [change_class] * 2
            self._wait_until_whole()

    def _set_retentions(self) -> None:
        """Of two seeds in three. These must take nothing: they are long, or all is held."""
        retentions = dict.fromkeys(DATASETS, LONG_RETENTION) if self._seed % 3 < 2 else {}
        for each in (self.record, *self.record.others) if retentions else ():
            each.origin = time.time_ns() - 600 * 10**9
        if self.record.retention:
            self.site.run("hold", "add", f"@{self.record.origin}", "now+7d", "--why", "audit",
                          "--dataset", PMUS).check_returncode()
            retentions[PMUS] = f"{RETENTION_S}s"
            del retentions["live"]
        for dataset, retention in retentions.items():
            self.site.run("dataset", "set", dataset, "--retention", retention,
                          "--yes").check_returncode()

    def _possible(self) -> list[Fault]:
        return [fault for fault in possible_faults(self.site) + self._faults_of_features
                if fault.__name__ in (self._only or [fault.__name__])
                and fault.__name__ not in self._without]

    def _round(self, clients: Clients) -> list[Fault]:
        faults = self._deal()
        if others := [fault for fault in faults if fault not in SECOND_FAULTS]:
            self._play(others, clients)
        for fault in (fault for fault in faults if fault in SECOND_FAULTS):
            self._wait_until_whole()
            self._play([fault], clients)
        if set(faults) & {*BAD_DISKS, *SECOND_FAULTS} or self._draw.random() < 0.3:
            self._rest()
        return faults

    def _rest(self) -> None:
        self._wait_until_whole()
        rest(self.record, CALM_S if self.record.timed else 0)

    def _upgrade(self, program: Path, clients: Clients) -> None:
        """As docs/deploy.md says, with faults between steps. Most old clients stay."""
        site, fleet = self.site, clients[1]
        for rack in range(3):
            with self._step(f"rack {rack} is upgraded"):
                for node in site.nodes[rack::3]:
                    with site.stopped(node):
                        site.programs[node] = program
            for _ in range(3):
                self._round(clients)
        for host in site.collectors:
            with self._step(f"{host} is upgraded"), site.stopped(host):
                site.programs[host] = program
        for host in GATEWAYS:
            with self._step(f"{host} is upgraded"), fleet.pair.turn():
                site.programs[host] = program
                fleet.pair.end([host], signal.SIGTERM)
        cluster_file = site.cluster_file if site.collectors else site.add_collectors(program)
        site.upgraded = Client(program, cluster_file, site.folder)
        fleet.add_readers(site.upgraded)
        for host in clients[0][-1].host, VISITOR:  # From their next start.
            site.programs[host] = program
        self._deck.clear()

    @contextlib.contextmanager
    def _step(self, what: str) -> Iterator[None]:
        self._wait_until_whole()
        time.sleep(5)
        self.site.note(what)
        began = time.monotonic()
        yield
        self._wait_until_whole()
        self.record.upgrades.append((began, time.monotonic()))
        self.record.lags.graces.append((self.record.wall(began), time.time_ns()))

    def _deal(self) -> list[Fault]:
        """Up to four faults to overlap, with one bad disk at most."""
        faults: list[Fault] = []
        for _ in range(self._draw.randint(2, 4)):
            if not self._deck:
                self._deck = self._possible()
                self._draw.shuffle(self._deck)
            if not any(self._deck[-1] in kind and set(faults) & set(kind)
                       for kind in self._exclusive):
                faults.append(self._deck.pop())
        return faults

    def _play(self, faults: list[Fault], clients: Clients) -> None:
        groups = [group for status in self._statuses.values() for group in status["groups"]]
        group = self._draw.choice([*groups, self._statuses["live"]["directory"]])
        roster = [self.site.nodes[node] for node in roster_of(group)]
        self.site.note(f"---- {[fault.__name__ for fault in faults]} on {roster}")
        threads, began = [], time.time_ns()
        for fault in faults:
            draw = random.Random(self._draw.random())
            scene = Scene(self.site, self.record, *clients, groups_of(self._statuses), draw, roster)
            threads.append(start(self.record, fault, scene))
            time.sleep(self._draw.choice([0, 0.005, 0.05, 0.4]))
        for thread in threads:
            thread.join()
        self._replica_faults += (on_replicas := sum(fault in ONE_REPLICA for fault in faults))
        if set(faults) & set(OUTAGES):
            self._replica_faults += 1  # Some replica may be left catching up.
        if set(faults) & set(OUTAGES) or (on_replicas and self._replica_faults > 1):
            self.record.lags.outages.append((began, time.time_ns()))
        if set(faults) - set(UNFELT):
            self.record.lags.graces.append((began, time.time_ns()))

    def _wait_until_whole(self) -> None:
        def whole() -> bool:
            self.site.restart_crashed()
            statuses = {name: self.site.status(name) for name in self._datasets}
            (self.site.folder / "status.txt").write_text(str(statuses))
            if not all(map(is_whole, statuses.values())):
                return False
            self._statuses = statuses
            return all(map(self.site.is_healthy, self.site.nodes + self.site.collectors))

        wait_for(self.record, "every replica to catch up", whole)
        self._replica_faults = 0
        self.site.note("whole")
