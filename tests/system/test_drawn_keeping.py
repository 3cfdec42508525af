"""Drawn sequences of an operator's commands, with kills among them. Whatever is then listed, in the
backup or in the tier, must be restored with the answers that its dataset gave.

A seed draws the commands, but not their timing. FREEZEFRAME_SEEDS=20 runs more of them.
"""

import os
import random
import time
from dataclasses import dataclass, field
from typing import Any

import pytest
from harness import Cluster, eventually
from nodes import settle, start_nodes
from test_tier_cuts import leave_tier
from tiers import SENSORS, Site, await_cut, fill, site
from usage import SECOND, nanos, now

__all__ = ["site"]
STEPS = 24
EXPIRED = 4


@dataclass
class Probe:
    """Some records, and what reads of them gave while they were new."""

    end: int
    answers: dict[tuple[object, ...], str]


@dataclass
class Dataset:
    probes: list[Probe] = field(default_factory=list)
    ever_expired: bool = False


def is_whole(cluster: Cluster, name: str, probe: Probe) -> bool:
    """Any answer must be the same. Only a span that the dataset has given up may be refused."""
    whole = True
    for read, before in probe.answers.items():
        done = cluster(*read, "--dataset", name, "--wait", "60s", expect=None)
        if done.returncode == 0:
            assert done.stdout == before, read
            continue
        whole = False
        [lost] = [each["lost"] for each in cluster.json("dataset", "list", "--json")["datasets"]
                  if each["name"] == name]
        assert "expired:" in done.stderr or any(
            nanos(span["after"]) < probe.end <= nanos(span["through"]) + 2 * SECOND
            for span in lost), done.stderr
    return whole


class Trial:
    def __init__(self, site: Site, seed: int) -> None:
        self.dice = random.Random(seed)
        self.store, self.vault = site.folder(), site.path / "vault"
        self.cluster = site.tiered(self.store)
        self.datasets = {"live": Dataset()}
        # Each was whole when a backup or a cut had passed it, so some copy there must have it.
        self.owed: dict[str, list[Probe]] = {str(self.vault): [], self.store.url: []}

    def set(self, name: str, *options: object) -> None:
        eventually(lambda: self.cluster("dataset", "set", name, *options, "--yes"))

    def write(self, name: str) -> None:
        early = nanos(fill(self.cluster, self.dice.choice((2, 36)), name).early)
        end = early - early % (SECOND // 10) + SECOND // 10
        span = f"@{end - SECOND // 5}", f"@{end}"
        chosen = "--sensors", SENSORS[0], "--channels", "v"
        probe = Probe(end, {})
        for read in (("digest", span[1]), ("range", *span, *chosen),
                     ("summary", *span, *chosen, "--points", 2)):
            done = self.cluster(*read, "--dataset", name, "--wait", "60s", expect=None)
            assert done.returncode in (0, EXPIRED), done.stderr
            if done.returncode == 0:
                probe.answers[read] = done.stdout
        self.datasets[name].probes.append(probe)

    def whole_in(self, name: str) -> list[Probe]:
        return [each for each in self.datasets[name].probes if is_whole(self.cluster, name, each)]

    def back_up(self, name: str) -> None:
        self.cluster("backup", "--to", self.vault)
        self.owed[str(self.vault)] += self.whole_in(name)

    def cut(self, name: str) -> None:
        await_cut(self.cluster, self.store, now(), len(self.datasets))
        if not self.datasets[name].ever_expired:
            self.owed[self.store.url] += self.whole_in(name)

    def interrupt(self, *command: object) -> bool:
        """Returns whether it had ended already."""
        process = self.cluster.spawn(*command)
        time.sleep(self.dice.uniform(0, 0.15))
        process.kill()
        return process.wait() == 0

    def kill_backup(self, _: str) -> None:
        self.interrupt("backup", "--to", self.vault)

    def kill_node(self, _: str) -> None:
        self.cluster.kill(node := self.dice.choice(self.cluster.nodes))
        start_nodes(self.cluster, node)
        settle(self.cluster)

    def drill(self, name: str) -> None:
        if len(self.datasets) == 3:
            return
        source = self.dice.choice((self.store.url, self.store.url, str(self.vault)))
        (self.cut if source == self.store.url else self.back_up)(name)
        heir = f"drill-{len(self.datasets)}"
        command = "restore", "--from", source, "--dataset", name, "--as", heir
        if not self.interrupt(*command):
            again = self.cluster(*command, expect=None)
            assert again.returncode == 0 or "has sensors here" in again.stderr
        time.sleep(1)  # It may not have waited out the span that it has lost.
        self.datasets[heir] = Dataset(list(self.datasets[name].probes),
                                      self.datasets[name].ever_expired)

    def add_hold(self, name: str) -> None:
        end = self.dice.choice(self.datasets[name].probes).end
        done = self.cluster("hold", "add", f"@{end - SECOND}", f"@{end}", "--why", "a fault",
                            "--dataset", name, expect=None)
        assert done.returncode in (0, EXPIRED), done.stderr

    def drop_hold(self, name: str) -> None:
        for hold in self.cluster.json("hold", "list", "--dataset", name, "--json")["holds"][:1]:
            self.cluster("hold", "drop", hold["id"], "--dataset", name)

    def shorten(self, name: str) -> None:
        self.datasets[name].ever_expired = True
        self.set(name, "--retention", "1s")
        time.sleep(1.5)
        self.set(name, "--retention", self.dice.choice(("5s", "1h", "forever")))

    def change_rollups(self, name: str) -> None:
        self.set(name, "--rollup", self.dice.choice(("100ms", "100ms", "none")))

    def leave_and_return(self, name: str) -> None:
        self.set(name, "--local-retention", "forever")
        leave_tier(self.cluster, name)
        self.set(name, "--tier", self.store.url, "--local-retention", "0s")

    def run(self) -> None:
        self.write("live")
        self.cut("live")
        steps = [self.write, self.write, self.back_up, self.back_up, self.kill_backup,
                 self.kill_node, self.drill, self.add_hold, self.drop_hold, self.shorten,
                 self.change_rollups, self.leave_and_return]
        for step in self.dice.choices(steps, k=STEPS):
            name = self.dice.choice(list(self.datasets))
            print(now(), step.__name__, name)
            step(name)
        self.back_up("live")
        self.cut("live")
        for name in self.datasets:
            self.whole_in(name)

    def check(self, new: Cluster, source: str) -> None:
        listed: Any = new.json("backup", "--list", source, "--json")
        found: list[Probe] = []
        for number, copy in enumerate(listed["datasets"] + listed["earlier"]):
            print(now(), source, copy)
            name = f"from-{'tier' if source == self.store.url else 'vault'}-{number}"
            [restored] = new.json(
                "restore", "--from", source, "--dataset", copy["name"], "--as", name, "--json",
                *(("--copy", copy["copy"]) if "copy" in copy else ()))["datasets"]
            found += [each for each in self.datasets[copy["name"]].probes
                      if each.end <= nanos(restored["at"]) and is_whole(new, name, each)]
        assert not [each.end for each in self.owed[source] if each not in found]


@pytest.mark.parametrize("seed", range(int(os.environ.get("FREEZEFRAME_SEEDS", 2))))
def test_every_listed_copy_is_restored_with_the_same_answers(site: Site, seed: int) -> None:
    trial = Trial(site, seed)
    trial.run()
    trial.cluster.close()
    new = site.cluster(trial.store)
    for source in trial.store.url, str(trial.vault):
        trial.check(new, source)
