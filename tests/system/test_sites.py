"""Clusters in three sites and in two, and what `status` says that a cluster survives."""

import time

import pytest
from gateways import assert_all_kept, listing, wait_for_frames
from harness import Cluster, eventually
from nodes import kill_nodes, page, paused, start_nodes, status
from pmu import Device
from site_gateway import Gateway
from sites import far_apart
from steady_load import SteadyLoad
from test_spreading import Machines, MakeMachines, make_machines
from usage import digest, digests, import_text, now, place, rows, save

__all__ = ["make_machines"]

THREE_SITES = [(node + 1, f"{'abc'[node // 3]}/{node % 3}") for node in range(9)]


def survives(cluster: Cluster) -> tuple[str, str]:
    now = status(cluster)
    return now["survives"], now["survives_at_best"]


def metrics_of_survival(cluster: Machines, node: int) -> list[str]:
    return [line.split()[1] for line in page(cluster, node, "/metrics")[1].splitlines()
            if line.startswith("freezeframe_survives")]


@pytest.mark.parametrize("places, survived", [
    ([(1, "a"), (1, "b"), (1, "c")], "node"),
    ([(1, ""), (2, ""), (3, "")], "host"),
    ([(1, "a"), (2, "a"), (3, "b")], "host"),
    ([(1, "a"), (2, "b"), (3, "c")], "rack"),
    ([(1, "a/1"), (2, "a/2"), (3, "b/1")], "rack")])
def test_status_says_what_is_survived(make_machines: MakeMachines, places: list[tuple[int, str]],
                                      survived: str) -> None:
    cluster = make_machines()
    cluster.add(places)
    eventually(lambda: survives(cluster) == (survived, survived))
    assert f"survives the loss of any one {survived}." in cluster("status").stdout
    cluster.kill(2)
    assert survives(cluster) == ("nothing", survived)


def test_a_site_is_lost_under_load_and_gets_its_copies_back(make_machines: MakeMachines) -> None:
    cluster = make_machines()
    cluster.add(THREE_SITES, spares=3)
    eventually(lambda: survives(cluster) == ("site", "site"))
    with far_apart(cluster, {"ab": 0.002, "ac": 0.03, "bc": 0.03}) as sites, SteadyLoad(cluster):
        cluster("replace", "--after", "3s")
        kill_nodes(cluster, *sites.nodes("a"))
        eventually(lambda: survives(cluster) == ("rack", "site"))
        eventually(lambda: metrics_of_survival(cluster, sites.nodes("b")[0]) == ["3", "4"])
        assert {each["shared"] for each in status(cluster)["crowded"]} == {"site"}
        sites.start("a")
        eventually(lambda: survives(cluster) == ("site", "site") and cluster.apart())
        cluster("replace", "--after", "never")


@pytest.mark.alone
def test_far_members_stay_until_their_site_is_cut_off(make_machines: MakeMachines) -> None:
    cluster = make_machines()
    cluster.add(THREE_SITES[::3])
    device = Device(f"{cluster.network}.20", 4712)
    text = f'slot = "pair"\nstandby = true\n{listing(device)}'
    with far_apart(cluster, {"ab": 0.002, "ac": 0.03, "bc": 0.03}) as sites:
        writer = Gateway(cluster, text, "writer", env=sites.env("a"))
        Gateway(cluster, text, "standby", env=sites.env("b"))
        with open(cluster.dir / "pictures", "w") as pictures:
            cluster.spawn("watch", "--rate", 50, env=sites.env("b"), stdout=pictures)
        wait_for_frames(device, 100)
        eventually(cluster.apart)
        before = status(cluster)["groups"][0]["epoch"]
        time.sleep(3)
        assert status(cluster)["groups"][0]["epoch"] - before <= 4  # A busy machine may stall.

        with paused(cluster, *sites.nodes("a")), writer.paused():
            wait_for_frames(device, 100)
            assert_all_kept(cluster, device, len(device.sent))
    device.close()


def test_recover_goes_on_from_the_smaller_of_two_sites(make_machines: MakeMachines) -> None:
    cluster = make_machines()
    cluster.add([(1, "a/1"), (2, "a/2"), (3, "b/1"), (4, "a/1"), (5, "a/2"), (6, "b/1")])
    cluster.add([(7, "b/1"), (8, "b/1")])
    for group in 0, 1:
        place(cluster, f"relay-{group}", group)
        instant = save(cluster, f"relay-{group}")
    import_text(cluster, "a.csv", "time,v\n2024-01-01T00:00:00Z,1\n", "--dataset", "faults")
    answer = digest(cluster, instant)
    assert digests(cluster, instant) == [answer] * 3
    lost = [node["id"] for node in status(cluster)["nodes"] if node["rack"].startswith("a")]
    kill_nodes(cluster, *lost)

    assert "really down" in cluster("recover", expect=8).stderr
    cluster("recover", "--trust-disks", "--yes")
    assert digest(cluster, instant) == answer
    assert len(rows(cluster, "at", "2024-01-02T00:00:00Z", "--dataset", "faults")) == 1
    with SteadyLoad(cluster, others=("relay-0", "relay-1"), since=now()):
        eventually(lambda: survives(cluster)[0] == "host")
        start_nodes(cluster, *lost)
        cluster("replace", "--after", "2s")
        eventually(lambda: survives(cluster)[0] == "rack" and not status(cluster)["crowded"])
        cluster("replace", "--after", "never")
        eventually(cluster.apart)
    assert digests(cluster, instant) == [answer] * 3


def test_verify_succeeds_after_the_recovery_from_a_lost_site(make_machines: MakeMachines) -> None:
    cluster = make_machines()
    cluster.add([(node + 1, f"{'ab'[node % 2]}/hall") for node in range(6)])
    instant = save(cluster, "relay")
    answer = digest(cluster, instant)
    assert digests(cluster, instant) == [answer] * 3
    kill_nodes(cluster, *(node["id"] for node in status(cluster)["nodes"]
                          if node["rack"] == "a/hall"))
    cluster("recover", "--trust-disks", "--yes")
    eventually(lambda: cluster("verify", instant, answer, expect=None).returncode == 0, 30)
