"""Groups move to spares that work, and clients that were idle meanwhile follow them."""

import contextlib
import os
import signal
import time

import pytest
from disks import MB, fill, make_room
from harness import Cluster, eventually, pause_process
from nodes import dead, start_nodes, status
from python_package import freezeframe as ff
from usage import MakeCluster, save


def test_a_spare_with_a_full_disk_is_given_up_for_another(make_cramped: MakeCluster) -> None:
    cluster = make_cramped({3: 200}, spares=2)  # Node 3 is in the rack of node 0.
    cluster("replace", "--after", "2s")
    save(cluster, "relay")
    fill(cluster.data_dir(3), leaving=10)
    cluster.kill(0)
    eventually(lambda: sorted(status(cluster)["groups"][0]["members"]) == [1, 2, 4])


def test_a_quiet_group_takes_no_spare_that_is_full(make_cramped: MakeCluster) -> None:
    cluster = make_cramped({3: 200}, spares=2)
    cluster("replace", "--after", "2s")
    save(cluster, "relay")
    fill(cluster.data_dir(3), leaving=50 * MB)  # It can fetch, but takes no records.
    cluster.kill(0)
    eventually(lambda: sorted(status(cluster)["groups"][0]["members"]) == [1, 2, 4])


def test_replace_passes_over_a_spare_that_is_full(make_cramped: MakeCluster) -> None:
    cluster = make_cramped({3: 200}, spares=2)
    save(cluster, "relay")
    fill(cluster.data_dir(3), leaving=10)
    cluster("replace", 0)
    eventually(lambda: sorted(status(cluster)["groups"][0]["members"]) == [1, 2, 4])


def test_replace_gives_up_a_spare_that_the_copy_fills(make_cramped: MakeCluster) -> None:
    cluster = make_cramped({3: 200}, spares=2)
    cluster("replace", "--after", "2s")
    with ff.connect(cluster.file).writer() as writer:
        writer.declare(["camera"], {"frame": "V65536"})
        for _ in range(400):
            writer.append("camera", {"frame": os.urandom(65536)})
    fill(cluster.data_dir(3), leaving=70 * MB)  # The 25 MB fit, but leave too little.
    assert "disk of node 3" in cluster("replace", 0, "--with", 3, expect=5).stderr
    cluster("replace", "--after", "1m")
    cluster("replace", 0)
    eventually(lambda: sorted(status(cluster)["groups"][0]["members"]) == [1, 2, 4])


def test_no_spare_is_given_a_copy_that_it_has_no_room_for(make_cramped: MakeCluster) -> None:
    cluster = make_cramped({3: 200}, spares=1)
    save(cluster, "relay")
    with dead(cluster, 3):  # It measures its room as it starts.
        fill(cluster.data_dir(3), leaving=50 * MB)
    cluster.kill(0)
    eventually(lambda: "room" in cluster("replace", 0, expect=8).stderr)
    eventually(lambda: "room" in cluster("replace", 0, "--with", 3, expect=8).stderr)
    cluster("replace", "--after", "1s")
    for _ in range(8):
        assert status(cluster)["groups"][0]["replacing"] is None
        time.sleep(0.5)
    make_room(cluster.data_dir(3))
    eventually(lambda: sorted(status(cluster)["groups"][0]["members"]) == [1, 2, 3])


@pytest.mark.parametrize("old_nodes", ["off", "empty"])
def test_idle_readers_find_nodes_that_were_added_since(trio: Cluster, old_nodes: str) -> None:
    stamp = save(trio, "relay")
    store = ff.connect(trio.file)
    store.at(stamp, wait="60s")
    watch = trio.spawn("watch", "--every", "1s", "--json")
    assert watch.stdout and watch.stdout.readline()
    pause_process(watch.pid)
    began = time.monotonic()

    trio.spares = 3
    trio.up()
    for node in range(3):
        trio("replace", node, "--with", node + 3)
    for node in range(3):
        trio.kill(node)
        if old_nodes == "empty":
            trio.wipe(node)
            start_nodes(trio, node)

    watch.send_signal(signal.SIGCONT)
    for _ in range(int(time.monotonic() - began) + 3):
        assert watch.stdout.readline(), watch.communicate()

    def read() -> list[float]:
        with contextlib.suppress(ff.Unavailable):
            return list(store.at(stamp)["v"])
        return []

    assert eventually(read) == [1]
