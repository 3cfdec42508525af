"""Copies are as far apart as the running machines allow. Each machine is a loopback address."""

import json
import shutil
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import pytest
from harness import Cluster, eventually, private_host
from nodes import kill_nodes, page, start_nodes, status
from steady_load import SteadyLoad
from usage import import_text, save

MADE_BY_0_6_0 = Path(__file__).parent / "old_data" / "crowded-0.6.0.tar.xz"


class Machines(Cluster):
    """A cluster that `init` makes. Each place is a machine's number and a rack."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        folder.mkdir()
        self.network = private_host().rpartition(".")[0]
        self.lines: list[str] = []

    @property
    def nodes(self) -> range:
        return range(self.file.read_text().count("[[nodes]]"))

    def address(self, node: int) -> tuple[str, int]:
        host, port = status(self)["nodes"][node]["address"].split(":")
        return host, int(port)

    def add(self, places: Sequence[tuple[int, str]], spares: int = 0) -> None:
        first = len(self.lines)
        self.lines += [f"{self.network}.{machine} {rack}" for machine, rack in places]
        (hosts := self.dir / "hosts.txt").write_text("\n".join(self.lines))
        self("init", hosts, "--insecure")
        start_nodes(self, *range(first, len(self.lines)))
        self("init", hosts, "--create", "--spares", spares)

    def down(self) -> None:
        """The nodes were spawned, so they have been killed already."""

    def apart(self, by: str = "address", dataset: str = "live") -> bool:
        now = self.json("status", "--json", "--dataset", dataset)
        place = {node["id"]: node[by].split(":")[0] for node in now["nodes"]}
        return all(len({place[node] for node in group["members"]}) == 3 and not group["replacing"]
                   for group in [*now["groups"], now["directory"]])

    def crowded(self, node: int) -> dict[str, int]:
        """The node's metric, but for its zeros."""
        lines = page(self, node, "/metrics")[1].splitlines()
        series = dict(line.removeprefix("freezeframe_crowded_groups").split() for line in lines
                      if line.startswith("freezeframe_crowded_groups"))
        assert series
        return {labels: int(count) for labels, count in series.items() if count != "0"}


MakeMachines = Callable[[], Machines]
ONE_HALL = [(machine, "hall") for machine in (1, 2, 3) for _ in range(3)]


@pytest.fixture
def make_machines(tmp_path: Path) -> Iterator[MakeMachines]:
    made: list[Machines] = []

    def make() -> Machines:
        made.append(Machines(tmp_path / f"machines-{len(made)}"))
        return made[-1]

    yield make
    for cluster in made:
        cluster.close()


def spares(cluster: Cluster) -> list[Any]:
    return [node["id"] for node in status(cluster)["nodes"] if node["state"] == "spare"]


def test_every_new_group_is_on_three_hosts_from_the_start(make_machines: MakeMachines) -> None:
    cluster = make_machines()
    cluster.add(ONE_HALL, spares=3)
    cluster("replace", "--after", "never")
    cluster("dataset", "create", "west", "--groups", 2)
    import_text(cluster, "a.csv", "time,v\n2024-01-01T00:00:00Z,1\n", "--dataset", "faults")
    cluster("rebalance", "--add-groups", 1)
    for dataset in "live", "west", "faults":
        eventually(lambda: cluster.apart(dataset=dataset))
    assert not spares(cluster) and not status(cluster)["crowded"]


def test_a_restore_places_each_group_on_three_hosts(cluster: Cluster, tmp_path: Path,
                                                    make_machines: MakeMachines) -> None:
    save(cluster, "relay")
    cluster("backup", "--to", tmp_path / "vault")
    new = make_machines()
    new.add(ONE_HALL)
    new("replace", "--after", "never")
    new("restore", "--from", tmp_path / "vault")
    assert not status(new)["crowded"]
    eventually(new.apart)


def test_a_new_machines_nodes_end_up_in_different_groups(make_machines: MakeMachines) -> None:
    cluster = make_machines()
    cluster.add([(1, "hall"), (2, "hall"), (3, "hall")] * 3)
    cluster("replace", "--after", "never")
    cluster.add([(4, "hall")] * 3)
    cluster("rebalance", "--add-groups", 1)
    eventually(cluster.apart)
    cluster("replace", "--after", "1s")
    eventually(lambda: not spares(cluster) and cluster.apart())


def test_copies_go_back_to_a_rack_that_returns(make_machines: MakeMachines) -> None:
    cluster = make_machines()
    cluster.add([(node + 1, f"rack-{node % 3}") for node in range(9)], spares=3)
    cluster("replace", "--after", "2s")
    with SteadyLoad(cluster):
        kill_nodes(cluster, 0, 3, 6)
        eventually(lambda: len(status(cluster)["crowded"]) == 3)
        assert "Only nodes that are down" in cluster("status").stdout
        eventually(lambda: cluster.crowded(1) == {'{shared="rack",better_nodes="down"}': 3})
        start_nodes(cluster, 0, 3, 6)
        eventually(lambda: cluster.apart("rack") and len(spares(cluster)) == 3)
    assert not status(cluster)["crowded"]
    eventually(lambda: not cluster.crowded(1))


def test_what_0_6_0_put_on_one_host_is_moved_under_load(make_machines: MakeMachines) -> None:
    """That release made it from ONE_HALL, with no spares and `replace --after never`. Each group
    has a sensor, and there is an archive."""
    cluster = make_machines()
    shutil.unpack_archive(MADE_BY_0_6_0, cluster.dir)
    cluster.file.write_text(cluster.file.read_text().replace("127.0.0.", cluster.network + "."))
    stamp, digest = json.loads((cluster.dir / "answer.json").read_text())
    start_nodes(cluster, *cluster.nodes)
    eventually(lambda: cluster.run("status", expect=None).returncode == 0)
    eventually(lambda: [each["shared"] for each in status(cluster)["crowded"]] == ["host"] * 5)
    assert (f"group 1 has all three copies on host '{cluster.network}.2', on nodes 3, 4 and 5. "
            "Nothing is moved until") in cluster("status").stdout
    eventually(lambda: cluster.crowded(8) == {'{shared="host",better_nodes="up"}': 5})

    with SteadyLoad(cluster, others=("a", "b", "c")):
        cluster("replace", "--after", "2s")
        eventually(lambda: cluster.apart() and cluster.apart(dataset="faults") and
                   not spares(cluster))
    cluster("replace", "--after", "never")
    for node in 0, 1, 2:
        cluster.wipe(node)
    assert cluster("digest", stamp, "--wait", "60s").stdout == digest
    save(cluster, "a")


def test_a_node_that_was_emptied_gets_nothing_back_until_it_restarts(
        make_machines: MakeMachines) -> None:
    cluster = make_machines()
    cluster.add([(1, "x"), (2, "y"), (3, "z"), (4, "x")], spares=1)
    cluster("replace", "--after", "1s")
    cluster("replace", 2)
    eventually(lambda: "Node 2 was emptied by `replace`" in cluster("status").stdout)
    cluster.kill(2)
    start_nodes(cluster, 2)
    eventually(lambda: cluster.apart("rack"))


def test_one_machine_under_two_spellings_is_one_host(make_machines: MakeMachines) -> None:
    cluster = make_machines()
    cluster.lines = [f"[::ffff:{cluster.network}.1]:7500 hall"]
    (hosts := cluster.dir / "hosts.txt").write_text(
        "\n".join(cluster.lines + [f"{cluster.network}.{n} hall" for n in (1, 2, 3)]))
    cluster("init", hosts, "--insecure")
    start_nodes(cluster, *cluster.nodes)
    cluster("init", hosts, "--create", "--spares", 1)
    eventually(lambda: {2, 3} < set(status(cluster)["groups"][0]["members"]))
    assert not status(cluster)["crowded"]
