"""Beside a dead replica, the proof that a disk is sound outlasts further restarts."""

import contextlib
import os
import signal
import time
from pathlib import Path

from disks import fill, make_room, small_disks
from harness import Cluster, eventually
from namespaces import dropping
from nodes import page, settle, start_nodes, status
from usage import record, save, verdict


def listens(cluster: Cluster, node: int) -> bool:
    with contextlib.suppress(ConnectionError):
        return bool(page(cluster, node, "/healthz"))
    return False


def lose_node_0(cluster: Cluster) -> None:
    settle(cluster)
    cluster.kill(0)
    save(cluster, "relay")


def goes_on(cluster: Cluster) -> bool:
    return verdict(cluster, record("relay"), "--wait", "30s") == "saved"


def test_a_group_goes_on_after_crashes_in_a_row(trio: Cluster) -> None:
    lose_node_0(trio)
    with trio.paused(2):
        for _ in range(3):
            trio.kill(1)
            start_nodes(trio, 1)
            eventually(lambda: listens(trio, 1))
    assert goes_on(trio)


def test_a_group_goes_on_though_a_farewell_is_lost(isolated: Cluster) -> None:
    lose_node_0(isolated)
    port = isolated.address(2)[1]
    with dropping(f"tcp dport {port}"):
        isolated.kill(1, signal.SIGTERM)
        start_nodes(isolated, 1)
        time.sleep(20)  # Until the kernel has given up sending it.
    settle(isolated, 1, 2)
    assert goes_on(isolated)


def test_notes_are_written_once_there_is_room_again(trio: Cluster) -> None:
    owners = Path(f"/dev/shm/freezeframe-notes-{os.geteuid()}").glob("*/data")
    [notes] = [each.parent for each in owners if each.resolve() == trio.data_dir(1).resolve()]
    trio.kill(1)
    with small_disks({notes: 1}):
        notes.chmod(0o700)
        fill(notes, leaving=0)
        start_nodes(trio, 1)
        eventually(lambda: "no room for its note" in str(status(trio)["warnings"]), 30)
        make_room(notes)
        eventually(lambda: "no room for its note" not in str(status(trio)["warnings"]))

        lose_node_0(trio)
        trio.kill(1)
        start_nodes(trio, 1)
        assert goes_on(trio)
